package tilestore

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
)

// getSpillOptions keeps only the first bundle of a tail file in memory.
func getSpillOptions(fs vfs.FS) Options {
	options := getTestOptions(fs)
	options.ResidentBytes = tileRecordPrefixSize + 1
	return options
}

func countResidentBundles(store *Store) (count int) {
	for _, segment := range store.segments.unsealed {
		for _, bundle := range segment.bundles {
			if bundle.raw != nil || bundle.compressed != nil {
				count++
			}
		}
	}
	return count
}

func TestBundlesBeyondTheLimitLeaveMemory(t *testing.T) {
	log, fs := newReferenceLog(2*testSegmentSize), vfs.NewCrashableMem()
	store := openStore(t, getSpillOptions(fs))
	for size := uint64(100); size < 2*testSegmentSize; size += 300 {
		testutil.RequireNoError(t, errors.Join(log.appendTo(store, size), store.Sync()))
		restarted := openStore(t, getSpillOptions(fs.CrashClone(vfs.CrashCloneCfg{})))
		for _, store := range []*Store{store, restarted} {
			if count := countResidentBundles(store); count > 1 || store.Size() != size {
				t.Fatalf("size is %d, expected %d, with %d bundles in memory", store.Size(), size, count)
			}
			testutil.RequireNoError(t, log.compare(store))
		}
		testutil.RequireNoError(t, errors.Join(restarted.Recover(), log.compare(restarted)))
	}
}

func TestSpilledBundlesStayReadableWhileTheTailFileIsReplaced(t *testing.T) {
	const size = 20 * testSegmentSize
	log, store := newReferenceLog(size), openStore(t, getSpillOptions(vfs.NewMem()))
	var isDone atomic.Bool
	var readers sync.WaitGroup
	readers.Go(func() {
		for !isDone.Load() {
			if count := store.Size() / TileWidth; count > 0 {
				if _, err := store.ReadBundle(count - 1); err != nil {
					t.Error(err)
					return
				}
			}
		}
	})
	for end := uint64(150); end < size; end += 150 {
		if err := errors.Join(log.appendTo(store, end), store.Sync(), store.Recover()); err != nil {
			t.Error(err)
		}
	}
	isDone.Store(true)
	readers.Wait()
}

func TestCorruptSpilledBundleIsRepairedWithItsSegment(t *testing.T) {
	log, fs := newReferenceLog(testSegmentSize+10), vfs.NewMem()
	store := openStore(t, getSpillOptions(fs))
	testutil.RequireNoError(t, errors.Join(log.appendTo(store, 3*TileWidth), store.Sync()))
	flipBit(t, fs, tailName, int(store.segments.unsealed[0].bundles[1].spill.offset)+20)
	testutil.RequireNoError(t, store.Recover())
	if _, err := store.ReadBundle(1); err == nil {
		t.Error("a corrupt bundle was read")
	}
	if size := openStore(t, getSpillOptions(fs)).Size(); size != TileWidth {
		t.Errorf("size is %d after a restart, expected the entries before the corruption", size)
	}
	testutil.RequireNoError(t, errors.Join(log.appendTo(store, testSegmentSize+10), store.Sync()))
	if numbers := store.Repairer.CorruptSegments(); !slices.Equal(numbers, []uint64{0}) {
		t.Errorf("the corrupt segments are %v, expected segment 0", numbers)
	}
	if _, err := store.ReadBundle(1); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error is %v, expected ErrCorrupt", err)
	}
	testutil.RequireNoError(t, errors.Join(store.Repairer.RepairSegment(0, log.readBundle), log.compare(store)))
}

func TestCorruptSpilledBundleIsRepairedBeforeItsSegmentIsComplete(t *testing.T) {
	const tileIndex = testSegmentSize/TileWidth + 1
	log, fs := newReferenceLog(2*testSegmentSize), vfs.NewMem()
	store := openStore(t, getSpillOptions(fs))
	testutil.RequireNoError(t, errors.Join(log.appendTo(store, testSegmentSize+3*TileWidth), store.Sync()))
	flipBit(t, fs, tailName, int(store.segments.unsealed[0].bundles[1].spill.offset)+20)
	if _, err := store.ReadBundle(tileIndex); err == nil || !slices.Equal(store.Repairer.CorruptBundles(), []uint64{tileIndex}) {
		t.Fatalf("error is %v and the corrupt bundles are %v, expected bundle %d", err, store.Repairer.CorruptBundles(), tileIndex)
	}
	if err := store.Repairer.RepairBundle(tileIndex, testutil.Must(log.readBundle(0))); !errors.Is(err, ErrConflict) {
		t.Errorf("error is %v for the entries of another tile, expected ErrConflict", err)
	}
	testutil.RequireNoError(t, errors.Join(store.Repairer.RepairBundle(tileIndex, testutil.Must(log.readBundle(tileIndex))), log.compare(store)))
	testutil.RequireNoError(t, errors.Join(log.appendTo(store, store.Size()+10), store.Sync()))
	if size := openStore(t, getSpillOptions(fs)).Size(); size != store.Size() {
		t.Errorf("size is %d after a restart, expected %d", size, store.Size())
	}
	testutil.RequireNoError(t, errors.Join(log.appendTo(store, 2*testSegmentSize), store.Sync(), store.CheckSegment(1)))
}

// A segment of large entries has 64 incompressible bundles of 1 MiB.
const largeSegmentHeight, largeSegmentBytes = TileHeight + 6, 64 << 20

func generateLargeEntries(tileIndex uint64) [][]byte {
	data := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{byte(tileIndex)}).Read(data)
	return slices.Collect(slices.Chunk(data, len(data)/TileWidth))
}

// observedArchive calls beforePut at the start of each upload.
type observedArchive struct {
	memoryArchive
	beforePut func()
}

func (a *observedArchive) Put(ctx context.Context, name string, data *io.SectionReader) error {
	a.beforePut()
	return a.memoryArchive.Put(ctx, name, data)
}

// It measures the heap, so it must not run in parallel.
func TestRepairAndArchivingKeepNoWholeSegmentInMemory(t *testing.T) {
	archive := &observedArchive{memoryArchive: memoryArchive{objects: map[string][]byte{}}}
	options := Options{FS: vfs.Default, Directory: t.TempDir(), SegmentHeight: largeSegmentHeight, ResidentBytes: 2 << 20, Archive: archive}
	store := openStore(t, options)
	for store.Size() < store.SegmentSize() {
		entries := generateLargeEntries(store.Size() / TileWidth)
		testutil.RequireNoError(t, store.Append(store.Size(), entries, HashEntries(entries)))
	}
	testutil.RequireNoError(t, store.Sync())
	path := store.segments.files.directory.join(formatSegmentName(0))
	expected, baseline := testutil.Must(os.ReadFile(path)), testutil.ReadLiveHeapBytes()
	checkHeap := func(operation string) {
		if growth := testutil.ReadLiveHeapBytes() - baseline; growth > largeSegmentBytes/4 {
			t.Errorf("%s keeps %d bytes for a segment of %d", operation, growth, largeSegmentBytes)
		}
	}
	testutil.RequireNoError(t, store.Repairer.RepairSegment(0, func(tileIndex uint64) ([]byte, error) {
		if (tileIndex+1)*TileWidth == store.SegmentSize() {
			checkHeap("the repair")
		}
		return AppendGzipMember(nil, EncodeBundle(nil, generateLargeEntries(tileIndex))), nil
	}))
	if leftovers := testutil.Must(filepath.Glob(store.writer.directory.join("*" + temporarySuffix))); len(leftovers) > 0 {
		t.Errorf("the repair leaves %q", leftovers)
	}
	archive.beforePut = func() { checkHeap("the upload") }
	testutil.RequireNoError(t, store.Offload(t.Context(), 0))
	if !bytes.Equal(archive.objects[formatSegmentName(0)], expected) {
		t.Error("the object differs from the segment's first file")
	}
}

func TestSegmentThatIsCorruptedDuringItsUploadIsNotArchived(t *testing.T) {
	fs := vfs.NewMem()
	options, archive := getTestOptions(fs), &observedArchive{memoryArchive: memoryArchive{objects: map[string][]byte{}}}
	options.Archive = archive
	store := createStore(t, options, newReferenceLog(testSegmentSize))
	layout := segmentLayout{store.segments.height}
	archive.beforePut = func() {
		flipBit(t, fs, segmentsDirectoryName+"/"+formatSegmentName(0), layout.locateTile(layout.tileCount())+20)
		testutil.RequireNoError(t, store.segments.files.evict(0)) // flipBit replaces the file.
	}
	if err := store.Offload(t.Context(), 0); !errors.Is(err, ErrCorrupt) || len(archive.objects) > 0 || len(store.Repairer.CorruptSegments()) != 1 {
		t.Errorf("error is %v with %d objects and the corrupt segments %v", err, len(archive.objects), store.Repairer.CorruptSegments())
	}
}
