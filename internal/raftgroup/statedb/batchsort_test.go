package statedb

import (
	"errors"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestSortedCommitHasTheEffectOfTheBatch(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	random, expected := rand.New(rand.NewPCG(1, 0)), make(map[byte]byte)
	for round := range 500 {
		batch := db.NewIndexedBatch()
		for value := range byte(30) {
			switch key, kind := byte(random.IntN(16)), random.IntN(60); {
			case round%2 == 0 && kind == 0:
				err = errors.Join(err, batch.DeleteRange([]byte{key}, []byte{key + 4}, nil))
				maps.DeleteFunc(expected, func(other, _ byte) bool { return other >= key && other < key+4 })
			case round%2 == 0 && kind < 20:
				err = errors.Join(err, batch.Delete([]byte{key}, nil))
				delete(expected, key)
			default:
				err = errors.Join(err, batch.Set([]byte{key}, []byte{value}, nil))
				expected[key] = value
			}
		}
		err = errors.Join(err, commitSorted(db, batch), batch.Close())
		iterator, iteratorErr := db.NewIter(nil)
		stored := make(map[byte]byte)
		for iterator.First(); iterator.Valid(); iterator.Next() {
			stored[iterator.Key()[0]] = iterator.Value()[0]
		}
		if err := errors.Join(err, iteratorErr, iterator.Close()); err != nil || !maps.Equal(stored, expected) {
			t.Fatalf("state = %v, error = %v; expected %v", stored, err, expected)
		}
	}
}
