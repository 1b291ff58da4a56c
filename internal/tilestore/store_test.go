package tilestore

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func TestRandomOperationsMatchReference(t *testing.T) {
	log := newReferenceLog(5000)
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		options := getTestOptions(vfs.NewMem())
		options.SegmentHeight = TileHeight + int(seed%4)
		store := openStore(t, options)
		for size := uint64(0); size < 4000; size = store.Size() {
			switch tileStart := size - size%TileWidth; random.IntN(6) {
			case 0:
				bundle, _ := log.readBundle(size / TileWidth)
				testutil.RequireNoError(t, store.AppendBundle(tileStart, bundle, log.levels[0][tileStart:][:TileWidth]))
			case 1:
				testutil.RequireNoError(t, store.Sync())
			case 2:
				testutil.RequireNoError(t, errors.Join(store.Sync(), store.Close()))
				if store = openStore(t, options); store.Size() != size {
					t.Fatalf("seed %d: size is %d after reopening, expected %d", seed, store.Size(), size)
				}
			default:
				start, end := size-min(size, random.Uint64N(300)), size+random.Uint64N(1<<random.IntN(11))
				testutil.RequireNoError(t, store.Append(start, log.entries[start:min(end, 5000)], log.levels[0][start:min(end, 5000)]))
			}
			if err := log.compare(store); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
	}
}

// newCountingFS counts the operations of one kind.
func newCountingFS(fs vfs.FS, count *int, kinds ...errorfs.OpKind) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if slices.Contains(kinds, op.Kind) {
			*count++
		}
		return nil
	}))
}

func TestProofsMatchReferenceWithinReadLimits(t *testing.T) {
	const size = 2<<DefaultSegmentHeight + 700
	log, readCount := newReferenceLog(size), 0
	options := Options{FS: newCountingFS(vfs.NewMem(), &readCount, errorfs.OpFileReadAt), Directory: testDirectory}
	store := createStore(t, options, log)
	testutil.RequireNoError(t, log.compare(store))
	random := rand.New(rand.NewPCG(1, 0))
	for range 5000 {
		end := max(1, (1+random.Uint64N(size))&^(1<<random.IntN(17)-1))
		subtree, right := mtc.CoverInterval(random.Uint64N(end)>>random.IntN(18), end)
		if right.Size() > 0 && random.IntN(2) == 0 {
			subtree = right
		}
		index, treeSize := subtree.Start+random.Uint64N(subtree.Size()), subtree.End+random.Uint64N(size-subtree.End+1)
		check := func(name string, readLimit int, actual []mtc.Hash, err error, expected []mtc.Hash) {
			if err != nil || !slices.Equal(actual, expected) || readCount > readLimit {
				t.Fatalf("%s of %v, index %d, tree size %d: %d reads, equal %t, error %v",
					name, subtree, index, treeSize, readCount, slices.Equal(actual, expected), err)
			}
			readCount = 0
		}
		readCount = 0
		proof, err := store.ProveInclusion(subtree, index)
		expected, _ := mtc.ProveInclusion(log, subtree, index)
		check("inclusion proof", 2, proof, err, expected)
		neighbor := min(index^random.Uint64N(1<<random.IntN(18)), subtree.End-1) // often in the same peak, whose suffix is now cached
		proof, err = store.ProveInclusion(subtree, neighbor)
		if expected, expectedErr := mtc.ProveInclusion(log, subtree, neighbor); expectedErr == nil {
			check("inclusion proof of a neighbor", 2, proof, err, expected)
		} else if err == nil {
			t.Fatalf("index %d is outside %v, but has a proof", neighbor, subtree)
		}
		proof, err = store.ProveInclusion(subtree, index)
		check("repeated inclusion proof", 1, proof, err, expected)
		proof, err = store.ProveConsistency(subtree, treeSize)
		expected, _ = mtc.ProveConsistency(log, subtree, treeSize)
		check("consistency proof", 3, proof, err, expected)
		hash, err := store.HashSubtree(subtree)
		expectedHash, _ := mtc.HashSubtree(log, subtree)
		check("hash", 1, []mtc.Hash{hash}, err, []mtc.Hash{expectedHash})
		level := random.IntN(17)
		hash, err = store.ReadHash(level, index/2>>level)
		check("node", 1, []mtc.Hash{hash}, err, log.levels[level][index/2>>level:][:1])
	}
}

func TestSyncWithinSegmentIsOneFsync(t *testing.T) {
	log, syncCount := newReferenceLog(testSegmentSize), 0
	store := openStore(t, getTestOptions(newCountingFS(vfs.NewMem(), &syncCount, errorfs.OpFileSync, errorfs.OpFileSyncData)))
	testutil.RequireNoError(t, store.Sync())
	for _, step := range []struct{ size, expectedSyncCount int }{{0, 0}, {1, 1}, {256, 1}, {256, 0}, {1023, 1}} {
		syncCount = 0
		testutil.RequireNoError(t, errors.Join(log.appendTo(store, uint64(step.size)), store.Sync()))
		if syncCount != step.expectedSyncCount {
			t.Errorf("Sync at size %d made %d fsync calls, expected %d", step.size, syncCount, step.expectedSyncCount)
		}
	}
}

func TestOpenReadsNoSegment(t *testing.T) {
	fs, readCount := vfs.NewMem(), 0
	createStore(t, getTestOptions(fs), newReferenceLog(5*testSegmentSize+10))
	store := openStore(t, getTestOptions(newCountingFS(fs, &readCount, errorfs.OpFileReadAt)))
	if store.Size() != 5*testSegmentSize+10 || readCount != 0 {
		t.Errorf("size is %d after %d segment reads", store.Size(), readCount)
	}
}

func TestStoreOpensWithoutSegmentsDirectory(t *testing.T) {
	options, log := getTestOptions(vfs.NewMem()), newReferenceLog(1<<testSegmentHeight+1)
	testutil.RequireNoError(t, openStore(t, options).Close())
	testutil.RequireNoError(t, options.FS.RemoveAll(options.FS.PathJoin(testDirectory, segmentsDirectoryName)))
	testutil.RequireNoError(t, log.compare(createStore(t, options, log)))
}

func TestInvalidCallsChangeNothing(t *testing.T) {
	const size = testSegmentSize + 300
	log := newReferenceLog(size)
	store := createStore(t, getTestOptions(vfs.NewMem()), log)
	other := slices.Repeat([][]byte{[]byte("other")}, TileWidth)
	otherHashes, otherBundle := HashEntries(other), AppendGzipMember(nil, EncodeBundle(nil, other))
	getError := func(_ any, err error) error { return err }
	for name, test := range map[string]struct {
		err      error
		expected string
	}{
		"sealed conflict":    {store.Append(5, other, otherHashes), ErrConflict.Error()},
		"tail conflict":      {store.Append(size-1, other, otherHashes), ErrConflict.Error()},
		"bundle conflict":    {store.AppendBundle(size-size%TileWidth, otherBundle, otherHashes), ErrConflict.Error()},
		"unaligned bundle":   {store.AppendBundle(size, otherBundle, otherHashes), "not a full tile"},
		"gap":                {store.Append(size+1, other, otherHashes), ErrOutOfRange.Error()},
		"missing hashes":     {store.Append(size, other, nil), "0 leaf hashes"},
		"oversized entry":    {store.Append(size, [][]byte{nil, make([]byte, MaxEntrySize+1)}, otherHashes[:2]), "65536 bytes"},
		"entries beyond end": {getError(store.ReadEntries(0, size+1)), ErrOutOfRange.Error()},
		"reversed range":     {getError(store.ReadLeafHashes(2, 1)), ErrOutOfRange.Error()},
		"partial bundle":     {getError(store.ReadBundle(size / TileWidth)), ErrOutOfRange.Error()},
		"largest bundle":     {getError(store.ReadBundle(math.MaxUint64)), ErrOutOfRange.Error()},
		"incomplete node":    {getError(store.ReadHash(9, 2)), ErrOutOfRange.Error()},
		"root beyond end":    {getError(store.Root(size + 1)), ErrOutOfRange.Error()},
		"proof beyond end":   {getError(store.ProveInclusion(mtc.Subtree{End: size + 1}, size)), ErrOutOfRange.Error()},
	} {
		if !strings.Contains(fmt.Sprint(test.err), test.expected) {
			t.Errorf("%s: error is %v, expected %q", name, test.err, test.expected)
		}
	}
	if store.Size() != size {
		t.Errorf("size is %d, expected %d", store.Size(), size)
	}
	testutil.RequireNoError(t, log.compare(store))
}

func TestLargestIncompressibleEntriesAreStored(t *testing.T) {
	options := getTestOptions(vfs.NewMem())
	options.SegmentHeight = TileHeight
	store, source := openStore(t, options), rand.NewChaCha8([32]byte{})
	entries := make([][]byte, TileWidth)
	for i := range entries {
		entries[i] = make([]byte, MaxEntrySize)
		_, _ = source.Read(entries[i])
	}
	testutil.RequireNoError(t, errors.Join(store.Append(0, entries, HashEntries(entries)), store.Sync()))
	stored, err := store.ReadEntries(0, TileWidth)
	if err != nil || !slices.EqualFunc(stored, entries, bytes.Equal) {
		t.Errorf("stored entries differ, error %v", err)
	}
}

func TestReadsAreCorrectDuringAppendAndSync(t *testing.T) {
	const size = 8 * testSegmentSize
	log, store := newReferenceLog(size), openStore(t, getTestOptions(vfs.NewMem()))
	var group sync.WaitGroup
	for _, step := range []func() error{store.Sync, func() error { return log.compare(store) }, func() error { return log.compare(store) }} {
		group.Go(func() {
			for store.Size() < size {
				if err := step(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for end := uint64(64); end <= size; end += 64 {
		testutil.RequireNoError(t, errors.Join(log.appendTo(store, end), log.compare(store)))
	}
	group.Wait()
}
