package logstore

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
)

func TestCopySkipsRecordsThatHaveExpiredSinceItsTarget(t *testing.T) {
	const expiredSize = 2*recordsPerFile + 10
	source, sourceLog := openStore(t, vfs.NewMem())
	targets := []Target{extendLog(t, sourceLog, "entry", 10), extendLog(t, sourceLog, "entry", recordsPerFile+100)}
	testutil.RequireNoError(t, sourceLog.Batches.DeleteBefore(expiredSize))
	for _, target := range targets {
		destination, log := openStore(t, vfs.NewMem())
		testutil.RequireNoError(t, copyTarget(source, destination, target))
		checkBatches(t, log, expiredSize, target.Size)
		if end := log.Batches.End(); end < target.CertifiedSize || destination.NeedsRepair() {
			t.Errorf("the records end at %d for the target %d; needs repair: %t", end, target.CertifiedSize, destination.NeedsRepair())
		}
	}
}

func TestCopyReportsAPrunedTarget(t *testing.T) {
	source, sourceLog := openStore(t, vfs.NewMem())
	target := extendLog(t, sourceLog, "entry", 100)
	extendLog(t, sourceLog, "entry", 500)
	testutil.RequireNoError(t, errors.Join(source.Sync(), sourceLog.Tiles.Prune(t.Context(), 512)))
	destination, _ := openStore(t, vfs.NewMem())
	if err := copyTarget(source, destination, target); !errors.Is(err, tilestore.ErrPruned) {
		t.Errorf("error is %v, expected ErrPruned", err)
	}
}

// Nodes that began at different indexes have other file boundaries.
func TestRepairOfAFileWhoseStartHasExpired(t *testing.T) {
	for _, recordCount := range []int{100, recordsPerFile + 10} { // The corrupt file is the last one, or not.
		const expiredSize = 20
		original, originalLog := openStore(t, vfs.NewMem())
		target, fs := extendLog(t, originalLog, "entry", recordCount), vfs.NewMem()
		destination, log := openStore(t, fs)
		testutil.RequireNoError(t, copyTarget(original, destination, target))
		source, _ := openStore(t, vfs.NewMem())
		target.ExpiredSize = expiredSize
		testutil.RequireNoError(t, copyTarget(original, source, target))

		flipBit(t, fs, log.Batches.formatPath(0), log.Batches.files[0].frames[50].nextOffset()-1)
		if _, err := log.Batches.Read(100); !errors.Is(err, tilestore.ErrCorrupt) {
			t.Fatalf("error is %v, expected ErrCorrupt", err)
		}
		testutil.RequireNoError(t, runCopier(source, destination, (*Copier).Repair))
		checkBatches(t, log, expiredSize, extendLog(t, log, "entry", 1).Size)
		_, log = openStore(t, fs)
		checkBatches(t, log, expiredSize, target.Size)
	}
}

func TestPrunedSegmentBlocksNoOtherRepair(t *testing.T) {
	source, sourceLog := openStore(t, vfs.NewMem())
	target, fs := extendLog(t, sourceLog, "entry", 1000), vfs.NewMem()
	destination, log := openStore(t, fs)
	testutil.RequireNoError(t, errors.Join(source.Sync(), copyTarget(source, destination, target), sourceLog.Tiles.Prune(t.Context(), 512)))
	testutil.RequireNoError(t, sourceLog.Batches.DeleteBefore(512))
	for number := range uint64(3) {
		flipBit(t, fs, fmt.Sprintf("/logs/log-1/tiles/segments/%013d.seg", number), 100)
		_ = log.Tiles.CheckSegment(number)
	}
	flipBit(t, fs, log.Batches.formatPath(0), log.Batches.files[0].frames[300].nextOffset()-1)
	if _, err := log.Batches.Read(600); !errors.Is(err, tilestore.ErrCorrupt) || len(log.Tiles.Repairer.CorruptSegments()) != 3 {
		t.Fatalf("error is %v and the corrupt segments are %v", err, log.Tiles.Repairer.CorruptSegments())
	}
	for range 8 {
		_ = runCopier(source, destination, (*Copier).Repair)
	}
	if numbers := log.Tiles.Repairer.CorruptSegments(); !slices.Equal(numbers, []uint64{0}) {
		t.Errorf("the corrupt segments are %v, expected only the pruned one", numbers)
	}
	checkBatches(t, log, 512, target.Size)
}

func TestCopyAcceptsRecordsOfPrunedEntries(t *testing.T) {
	source, sourceLog := openStore(t, vfs.NewMem())
	target := extendLog(t, sourceLog, "entry", 500)
	testutil.RequireNoError(t, errors.Join(source.Sync(), sourceLog.Tiles.Prune(t.Context(), 512)))
	destination, log := openStore(t, vfs.NewMem())
	testutil.RequireNoError(t, copyTarget(source, destination, target))
	checkBatches(t, log, 512, target.Size)
}
