package tilestore

import (
	"errors"
	"fmt"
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
	for _, segment := range store.unsealed {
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

func TestDamagedSpilledBundleIsRepairedWithItsSegment(t *testing.T) {
	log, fs := newReferenceLog(testSegmentSize+10), vfs.NewMem()
	store := openStore(t, getSpillOptions(fs))
	testutil.RequireNoError(t, errors.Join(log.appendTo(store, 3*TileWidth), store.Sync()))
	flipBit(t, fs, tailName, int(store.unsealed[0].bundles[1].spill.offset)+20)
	testutil.RequireNoError(t, store.Recover())
	if _, err := store.ReadBundle(1); err == nil {
		t.Error("a damaged bundle was read")
	}
	if size := openStore(t, getSpillOptions(fs)).Size(); size != TileWidth {
		t.Errorf("size is %d after a restart, expected the entries before the damage", size)
	}
	testutil.RequireNoError(t, errors.Join(log.appendTo(store, testSegmentSize+10), store.Sync()))
	if numbers := store.CorruptSegments(); !slices.Equal(numbers, []uint64{0}) {
		t.Errorf("the corrupt segments are %v, expected segment 0", numbers)
	}
	if _, err := store.ReadBundle(1); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error is %v, expected ErrCorrupt", err)
	}
	testutil.RequireNoError(t, errors.Join(store.RepairSegment(0, log.readBundle), log.compare(store)))
}

func TestDamagedSpilledBundleIsRepairedBeforeItsSegmentIsComplete(t *testing.T) {
	const tileIndex = testSegmentSize/TileWidth + 1
	log, fs := newReferenceLog(2*testSegmentSize), vfs.NewMem()
	store := openStore(t, getSpillOptions(fs))
	testutil.RequireNoError(t, errors.Join(log.appendTo(store, testSegmentSize+3*TileWidth), store.Sync()))
	flipBit(t, fs, tailName, int(store.unsealed[0].bundles[1].spill.offset)+20)
	if _, err := store.ReadBundle(tileIndex); err == nil || !slices.Equal(store.CorruptBundles(), []uint64{tileIndex}) {
		t.Fatalf("error is %v and the corrupt bundles are %v, expected bundle %d", err, store.CorruptBundles(), tileIndex)
	}
	if err := store.RepairBundle(tileIndex, testutil.Must(log.readBundle(0))); !errors.Is(err, ErrConflict) {
		t.Errorf("error is %v for the entries of another tile, expected ErrConflict", err)
	}
	testutil.RequireNoError(t, errors.Join(store.RepairBundle(tileIndex, testutil.Must(log.readBundle(tileIndex))), log.compare(store)))
	testutil.RequireNoError(t, errors.Join(log.appendTo(store, 2*testSegmentSize), store.Sync(), store.CheckSegment(1)))
}

func TestKnownIssueArchivingHoldsAWholeSegmentInMemory(t *testing.T) {
	options := getSpillOptions(vfs.NewMem())
	file, err := createStore(t, options, newReferenceLog(testSegmentSize)).readVerifiedSegment(0)
	testutil.RequireNoError(t, err)
	if int64(len(file)) > options.ResidentBytes {
		err = fmt.Errorf("the upload holds %d bytes, more than ResidentBytes", len(file))
	}
	testutil.ExpectFailure(t, err, "more than ResidentBytes")
}
