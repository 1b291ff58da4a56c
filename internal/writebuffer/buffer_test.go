package writebuffer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/testutil"
)

func openBuffer(t *testing.T, fs vfs.FS) *Buffer {
	// The small size gives long hash chains.
	options := &pebble.Options{FS: fs, DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6, MemTableSize: 4 << 10}
	options.EnsureDefaults()
	db, err := pebble.Open("db", options)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, db.Close()) })
	return New(db, options, "db")
}

// model is the expected contents of a Reader.
type model map[string]string

// sampleKey returns a short key, or one of several that share a hash chain.
func sampleKey(random *rand.Rand, table byte) string {
	key := fmt.Sprintf("%c%02d", table, random.IntN(30))
	if random.IntN(2) == 0 {
		key += fmt.Sprint(strings.Repeat("-", prefixBytes), random.IntN(5))
	}
	return key
}

// update makes the same random writes to m and to buffer. The keys of table 's' ascend with step.
func (m model) update(random *rand.Rand, buffer *Buffer, step int) {
	for range random.IntN(8) {
		table := "abs"[random.IntN(3)]
		key, value := sampleKey(random, table), strings.Repeat(fmt.Sprint(step), random.IntN(3))
		switch choice := random.IntN(200); {
		case choice < 10:
			upper := sampleKey(random, table)
			buffer.DeleteRange([]byte(key), []byte(upper))
			maps.DeleteFunc(m, func(candidate, _ string) bool { return key <= candidate && candidate < upper })
			continue
		case choice >= 170:
			buffer.Delete([]byte(key))
			delete(m, key)
			continue
		case choice == 10:
			value = strings.Repeat("v", chunkBytes-40+random.IntN(60))
		case table == 's':
			key = fmt.Sprintf("s%04d", step)
		}
		if _, exists := m[key]; exists || random.IntN(4) == 0 {
			buffer.Set([]byte(key), []byte(value))
		} else {
			buffer.Insert([]byte(key), []byte(value))
		}
		m[key] = value
	}
}

func (m model) check(t *testing.T, random *rand.Rand, reader Reader) {
	t.Helper()
	keys := slices.Sorted(maps.Keys(m))
	for _, table := range []byte("abs") {
		key := sampleKey(random, table)
		expected, exists := m[key]
		if actual, err := reader.Get([]byte(key)); err != nil || (actual != nil) != exists || string(actual) != expected {
			t.Fatalf("key %q has the value %.20q and error %v, expected %.20q, existing: %v", key, actual, err, expected, exists)
		}
		bound, err := reader.FindKeyBound(table)
		if err != nil || slices.ContainsFunc(keys, func(key string) bool { return key[0] == table && key > string(bound) }) {
			t.Fatalf("table %c has a key above the bound %q, or the error %v", table, bound, err)
		}
		chain := key[:3] + strings.Repeat("-", prefixBytes)
		for _, bounds := range [][2]string{{key[:1], "z"}, {key, sampleKey(random, table)}, {chain + "1", chain + "4"}} {
			remaining := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return key[0] != table || key < bounds[0] || key >= bounds[1] })
			err := reader.Scan([]byte(bounds[0]), []byte(bounds[1]), func(key, value []byte) (bool, error) {
				if len(remaining) == 0 || string(key) != remaining[0] || string(value) != m[remaining[0]] {
					return false, fmt.Errorf("unexpected key %q with the value %.20q", key, value)
				}
				remaining = remaining[1:]
				return true, nil
			})
			if err != nil || len(remaining) > 0 {
				t.Fatalf("the scan of %q has the error %v, and did not visit %q", bounds, err, remaining)
			}
		}
	}
}

func TestReadsMatchAModel(t *testing.T) {
	for seed := range uint64(40) {
		random, current, step := rand.New(rand.NewPCG(seed, 0)), model{}, 0
		var duringFlush func()
		buffer := openBuffer(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpMkdirAll && duringFlush != nil {
				duringFlush()
			}
			return nil
		})))
		runUpdates := func() {
			for range random.IntN(20) {
				previous := maps.Clone(current)
				testutil.RequireNoError(t, buffer.Update(func() error {
					step++
					current.update(random, buffer, step)
					current.check(t, random, buffer)
					previous.check(t, random, buffer.Latest())
					return nil
				}))
			}
		}
		duringFlush = runUpdates
		for round := range uint64(10) {
			if runUpdates(); round == seed%10 {
				testutil.RequireNoError(t, buffer.LoadBounds())
			}
			testutil.RequireNoError(t, buffer.ReadSnapshot(func(view View) error {
				atSnapshot := maps.Clone(current)
				runUpdates()
				atFlush := maps.Clone(current)
				err := buffer.Flush()
				atFlush.check(t, random, View{Flushed: buffer.db})
				atSnapshot.check(t, random, view)
				return err
			}))
		}
	}
}

func TestLargeUnsortedTableIsSorted(t *testing.T) {
	random, expected, buffer := rand.New(rand.NewPCG(1, 0)), model{}, openBuffer(t, vfs.NewMem())
	testutil.RequireNoError(t, buffer.Update(func() error {
		for step := range 20_000 {
			key := make([]byte, 1+random.IntN(inlineKeyBytes+4))
			key[random.IntN(len(key))], key[0] = byte(random.IntN(256)), 'a'
			expected[string(key)] = fmt.Sprint(step)
			buffer.Set(key, []byte(expected[string(key)]))
		}
		return nil
	}))
	expected.check(t, random, buffer)
}

func makeNumberKey(table byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{table}, number)
}

func TestSnapshotsAreAtomicDuringUpdatesAndFlushes(t *testing.T) {
	checkSnapshotsAreAtomic(t, openBuffer(t, vfs.NewMem()))
}

func TestSnapshotsThatReadFilesDirectlyAreAtomic(t *testing.T) {
	buffer := openBuffer(t, vfs.NewMem())
	testutil.RequireNoError(t, buffer.LoadBounds())
	checkSnapshotsAreAtomic(t, buffer)
}

func checkSnapshotsAreAtomic(t *testing.T, buffer *Buffer) {
	var group errgroup.Group
	var isDone atomic.Bool
	repeat := func(action func() error) {
		group.Go(func() (err error) {
			for err == nil && !isDone.Load() {
				err = action()
			}
			return err
		})
	}
	repeat(buffer.Flush)
	repeat(func() error {
		return buffer.ReadSnapshot(func(view View) error {
			first, firstErr := view.Get([]byte("a"))
			second, secondErr := view.Get([]byte("b"))
			if !bytes.Equal(first, second) {
				return fmt.Errorf("a snapshot has the values %x and %x", first, second)
			}
			return errors.Join(firstErr, secondErr)
		})
	})
	for number := range uint64(200_000) {
		testutil.RequireNoError(t, buffer.Update(func() error {
			buffer.Set([]byte("a"), makeNumberKey(0, number))
			buffer.Set([]byte("b"), makeNumberKey(0, number))
			return nil
		}))
	}
	isDone.Store(true)
	testutil.RequireNoError(t, group.Wait())
}

func TestLateWritesDoNotKeepAscendingKeysFromTheLowestLevel(t *testing.T) {
	const flushCount, keyCount = 3, 10_000
	buffer := openBuffer(t, vfs.NewMem())
	for flush := range uint64(flushCount) {
		testutil.RequireNoError(t, buffer.Update(func() error {
			for i := range uint64(keyCount) {
				buffer.Set(makeNumberKey('a', flush*keyCount+i), nil)
			}
			buffer.Set(makeNumberKey('a', flush), []byte("late"))
			return nil
		}))
		testutil.RequireNoError(t, buffer.Flush())
	}
	levels, err := buffer.db.SSTables(pebble.WithProperties())
	var lowestCount uint64
	for _, table := range levels[len(levels)-1] {
		lowestCount += table.Properties.NumEntries
	}
	if err != nil || lowestCount != flushCount*keyCount {
		t.Errorf("the lowest level has %d keys and error %v, expected %d", lowestCount, err, flushCount*keyCount)
	}
}

func TestFlushedDeletionFreesTheDisk(t *testing.T) {
	const flushCount, keyCount = 10, 1000
	buffer := openBuffer(t, vfs.NewMem())
	for flush := range uint64(flushCount + 1) {
		testutil.RequireNoError(t, errors.Join(buffer.Update(func() error {
			for i := range uint64(keyCount) {
				buffer.Set(makeNumberKey('a', flush*keyCount+i), nil)
			}
			if flush == flushCount {
				buffer.DeleteRange([]byte{'a'}, makeNumberKey('a', flush*keyCount-keyCount/2))
			}
			return nil
		}), buffer.Flush()))
	}
	testutil.WaitUntil(t, time.Minute, func() error {
		if fileCount := buffer.db.Metrics().Total().TablesCount; fileCount > 3 {
			return fmt.Errorf("%d files remain", fileCount)
		}
		return nil
	})
}

func TestFailedFlushKeepsWritesReadableAndIsNotSkipped(t *testing.T) {
	var isFull atomic.Bool
	buffer := openBuffer(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && isFull.Swap(false) {
			return syscall.ENOSPC
		}
		return nil
	})))
	isFull.Store(true)
	for _, key := range []string{"a", "b"} {
		testutil.RequireNoError(t, buffer.Update(func() error {
			buffer.Set([]byte(key), []byte("value"))
			return nil
		}))
		if buffer.Flush() == nil {
			t.Errorf("the flush of %q succeeded", key)
		}
		if value, err := buffer.Get([]byte("a")); string(value) != "value" {
			t.Errorf("the value is %q with error %v", value, err)
		}
	}
}
