package writebuffer

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heliotrope.example/mtca/internal/testutil"
)

// openFileBuffer returns a buffer whose lookups read files directly. They have filters and two levels of index blocks.
func openFileBuffer(t testing.TB, fs vfs.FS, path string, blockBytes int) *Buffer {
	options := &pebble.Options{
		FS: fs, DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6, MemTableSize: 1 << 20, CacheSize: 16 << 20,
		DisableAutomaticCompactions: true, EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	options.Levels[0].FilterPolicy, options.Levels[0].BlockSize = bloom.FilterPolicy(10), blockBytes
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	options.EnsureDefaults()
	buffer := New(testutil.Must(pebble.Open(path, options)), options, path)
	t.Cleanup(func() {
		buffer.Close()
		testutil.RequireNoError(t, buffer.db.Close())
	})
	testutil.RequireNoError(t, buffer.LoadBounds())
	return buffer
}

func flushUpdate(t testing.TB, buffer *Buffer, write func()) {
	testutil.RequireNoError(t, buffer.Update(func() error {
		write()
		return nil
	}))
	testutil.RequireNoError(t, buffer.Flush())
}

func TestFilesServeLookupsLikeTheDatabase(t *testing.T) {
	const keyCount = 4000
	// Keys with the same quotient differ only after the abbreviated part, and fill up to several blocks.
	for _, divisor := range []uint64{1, 7, 200} {
		random, expected := rand.New(rand.NewPCG(divisor, 0)), model{}
		buffer := openFileBuffer(t, vfs.NewMem(), "db", 256)
		makeKey := func(number uint64) []byte {
			return binary.BigEndian.AppendUint64(makeNumberKey('a', number/divisor*0x9e3779b97f4a7c15), number)
		}
		for round := range 12 {
			flushUpdate(t, buffer, func() {
				for range 500 {
					if key := makeKey(random.Uint64N(keyCount)); random.IntN(4) == 0 {
						buffer.Delete(key)
						delete(expected, string(key))
					} else {
						expected[string(key)] = strings.Repeat(fmt.Sprint(round), random.IntN(4))
						buffer.Set(key, []byte(expected[string(key)]))
					}
				}
			})
			if round%5 == 4 {
				testutil.RequireNoError(t, buffer.db.Compact(context.Background(), []byte("a"), []byte("b"), false))
			}
			directCount := 0
			for number := range uint64(keyCount) {
				key := makeKey(number)
				expectedValue, exists := expected[string(key)]
				if actual, err := buffer.Get(key); err != nil || (actual != nil) != exists || string(actual) != expectedValue {
					t.Fatalf("round %d: key %x has the value %q and error %v, expected %q, existing: %v", round, key, actual, err, expectedValue, exists)
				}
				if _, err := buffer.layers.Load().files.findValue(key); err == nil {
					directCount++
				}
			}
			if divisor == 1 && directCount != keyCount {
				t.Fatalf("round %d: the files have served %d lookups, expected all %d", round, directCount, keyCount)
			}
		}
	}
}

func TestLookupReadsOneBlockAndVerifiesIt(t *testing.T) {
	var readCount atomic.Int64
	fs := vfs.NewMem()
	buffer := openFileBuffer(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	})), "db", 256)
	flushUpdate(t, buffer, func() {
		for number := range uint64(1000) {
			buffer.Set(makeNumberKey('a', number), []byte("value"))
		}
	})
	testutil.Must(buffer.Get(makeNumberKey('a', 0)))
	file := buffer.layers.Load().files.runs['a'][0][0]
	readCount.Store(0)
	if value := testutil.Must(buffer.Get(makeNumberKey('a', 500))); string(value) != "value" || readCount.Load() > maxCandidateBlocks {
		t.Fatalf("the lookup returns %q after %d reads, expected the value after at most %d", value, readCount.Load(), maxCandidateBlocks)
	}
	corrupted := testutil.Must(fs.OpenReadWrite(file.path, vfs.WriteCategoryUnspecified))
	testutil.Must(corrupted.WriteAt([]byte("xx"), int64(file.index.offsets[1])+40))
	testutil.RequireNoError(t, corrupted.Close())
	if value, err := buffer.Get(makeNumberKey('a', file.index.separators[1]>>48-1)); !pebble.IsCorruptionError(err) {
		t.Fatalf("a corrupt block gives the value %q and error %v, expected corruption", value, err)
	}
	buffer.CloseFile(file.path)
	if loadedCount, byteCount := buffer.catalog.loadedCount.Load(), buffer.catalog.indexBytes.Load(); loadedCount != 0 || byteCount != 0 {
		t.Fatalf("%d indexes with %d bytes stay loaded after the deletion of their file", loadedCount, byteCount)
	}
}

func TestFullCatalogUnloadsOnlyUnusedIndexes(t *testing.T) {
	buffer := openFileBuffer(t, vfs.NewMem(), "db", 256)
	flushUpdate(t, buffer, func() {
		for _, key := range []string{"a", "b", "c"} {
			buffer.Set([]byte(key), []byte(key))
		}
	})
	lookUp := func(keys ...string) {
		for _, key := range keys {
			if value, err := buffer.Get([]byte(key)); string(value) != key {
				t.Fatalf("key %q has the value %q and error %v", key, value, err)
			}
		}
	}
	lookUp("a", "b")
	buffer.catalog.loadedCount.Add(int64(buffer.options.MaxOpenFiles/2) - 2)
	buffer.refreshFiles()
	lookUp("a", "c")
	buffer.refreshFiles()
	lookUp("c")
	for firstByte, expected := range map[byte]bool{'a': true, 'b': false, 'c': true} {
		if isLoaded := buffer.layers.Load().files.runs[firstByte][0][0].index != nil; isLoaded != expected {
			t.Errorf("the index of table %c is loaded: %v, expected %v", firstByte, isLoaded, expected)
		}
	}
}

// BenchmarkLookup reads random records of 700 bytes, of which half compress, from files that are 20 times as large as the block cache.
func BenchmarkLookup(b *testing.B) {
	const recordCount, recordsPerFlush = 500_000, 20_000
	buffer, random := openFileBuffer(b, vfs.Default, b.TempDir(), 2<<10), rand.NewChaCha8([32]byte{})
	value := bytes.Repeat([]byte("v"), 700)
	for first := uint64(0); first < recordCount; first += recordsPerFlush {
		flushUpdate(b, buffer, func() {
			for number := range uint64(recordsPerFlush) {
				testutil.Must(random.Read(value[:350]))
				buffer.Set(makeNumberKey('i', first+number), value)
			}
		})
	}
	for name, view := range map[string]View{"files": buffer.Latest(), "Pebble": {Flushed: buffer.db}} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				testutil.Must(view.Get(makeNumberKey('i', rand.Uint64N(recordCount))))
			}
		})
	}
}
