package tilestore

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

const (
	testDirectory     = "node/log"
	testSegmentHeight = 10
	testSegmentSize   = 1 << testSegmentHeight
)

// referenceLog is a log in memory that shares no code with the store.
type referenceLog struct {
	entries [][]byte
	levels  [][]mtc.Hash
}

func newReferenceLog(size int) *referenceLog {
	log := &referenceLog{levels: make([][]mtc.Hash, 1)}
	for i := range size {
		entry := fmt.Appendf(nil, "entry %d %s", i, bytes.Repeat([]byte{byte(i)}, i%40))
		if i%97 == 0 {
			entry = []byte{}
		}
		log.entries = append(log.entries, entry)
		log.levels[0] = append(log.levels[0], mtc.HashLeaf(entry))
	}
	for children := log.levels[0]; len(children) > 1; children = log.levels[len(log.levels)-1] {
		parents := make([]mtc.Hash, len(children)/2)
		for i := range parents {
			parents[i] = mtc.HashChildren(children[2*i], children[2*i+1])
		}
		log.levels = append(log.levels, parents)
	}
	return log
}

func (l *referenceLog) ReadHash(level int, index uint64) (mtc.Hash, error) {
	return l.levels[level][index], nil
}

func (l *referenceLog) readBundle(tileIndex uint64) ([]byte, error) {
	return AppendGzipMember(nil, EncodeBundle(nil, l.entries[tileIndex*TileWidth:][:TileWidth])), nil
}

// appendTo extends store to size.
func (l *referenceLog) appendTo(store *Store, size uint64) error {
	start := store.Size()
	return store.Append(start, l.entries[start:size], l.levels[0][start:size])
}

// compare returns an error if a read of the unpruned part of store fails or gives a wrong result.
func (l *referenceLog) compare(store *Store) error {
	start, size := store.MinimumIndex(), store.Size()
	entries, err := store.ReadEntries(start, size)
	if err != nil {
		return err
	}
	if !slices.EqualFunc(entries, l.entries[start:size], bytes.Equal) {
		return fmt.Errorf("entries [%d, %d) differ", start, size)
	}
	for level := 0; size>>level > 0; level += TileHeight {
		hashes, err := store.ReadTileHashes(level/TileHeight, start>>level, size>>level)
		if err != nil {
			return err
		}
		if !bytes.Equal(hashes, AppendHashes(nil, l.levels[level][start>>level:size>>level])) {
			return fmt.Errorf("hashes of level %d differ at size %d", level, size)
		}
	}
	for index := start; index < size; index += 37 {
		proof, err := store.ProveInclusion(mtc.Subtree{End: size}, index)
		if err != nil {
			return err
		}
		if expected, _ := mtc.ProveInclusion(l, mtc.Subtree{End: size}, index); !slices.Equal(proof, expected) {
			return fmt.Errorf("proof of index %d differs at size %d", index, size)
		}
	}
	return nil
}

func getTestOptions(fs vfs.FS) Options {
	return Options{FS: fs, Directory: testDirectory, SegmentHeight: testSegmentHeight, OpenFileLimit: 2}
}

func openStore(t testing.TB, options Options) *Store {
	t.Helper()
	store, err := Open(options)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

// createStore returns a synchronized store with all entries of log.
func createStore(t testing.TB, options Options, log *referenceLog) *Store {
	t.Helper()
	store := openStore(t, options)
	testutil.RequireNoError(t, log.appendTo(store, uint64(len(log.entries))))
	testutil.RequireNoError(t, store.Sync())
	return store
}

func readTestFile(t testing.TB, fs vfs.FS, name string) []byte {
	t.Helper()
	data, err := directory{fs, testDirectory}.readFile(name)
	testutil.RequireNoError(t, err)
	return data
}

func writeTestFile(t testing.TB, fs vfs.FS, name string, data []byte) {
	t.Helper()
	file, err := fs.Create(fs.PathJoin(testDirectory, name), writeCategory)
	testutil.RequireNoError(t, err)
	_, err = io.Copy(file, bytes.NewReader(bytes.Clone(data)))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, file.Close())
}

func flipBit(t testing.TB, fs vfs.FS, name string, offset int) {
	t.Helper()
	data := readTestFile(t, fs, name)
	data[offset] ^= 1 << (offset % 8)
	writeTestFile(t, fs, name, data)
}

func getSegmentPath(number uint64) string {
	return segmentsDirectoryName + "/" + formatSegmentName(number)
}
