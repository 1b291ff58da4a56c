package raftgroup

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// batchSorter commits a batch in key order and without overwritten keys. A memtable finds the
// position of a key far faster after its neighbor (journal/raft-write-path.md).
type batchSorter struct{ writes []pointWrite }

type pointWrite struct {
	key, value []byte
	order      int32
	isDelete   bool
}

func (b *batchSorter) commit(db *pebble.DB, batch *pebble.Batch) error {
	b.writes = b.writes[:0]
	for reader := batch.Reader(); len(reader) > 0; {
		kind, key, value, _, err := reader.Next()
		if err != nil {
			return err
		}
		if kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindDelete {
			return batch.Commit(pebble.NoSync) // A range deletion depends on its position in the batch.
		}
		b.writes = append(b.writes, pointWrite{key, value, int32(len(b.writes)), kind == pebble.InternalKeyKindDelete})
	}
	slices.SortFunc(b.writes, func(x, y pointWrite) int {
		if order := bytes.Compare(x.key, y.key); order != 0 {
			return order
		}
		return cmp.Compare(y.order, x.order)
	})
	sorted := db.NewBatch()
	defer sorted.Close()
	for i, write := range b.writes {
		var err error
		switch {
		case i > 0 && bytes.Equal(write.key, b.writes[i-1].key):
		case write.isDelete:
			err = sorted.Delete(write.key, nil)
		default:
			err = sorted.Set(write.key, write.value, nil)
		}
		if err != nil {
			return err
		}
	}
	return sorted.Commit(pebble.NoSync)
}
