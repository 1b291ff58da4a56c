package maintenance

import (
	"context"
	"errors"
	"path"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
)

// pruningNode has 35 days of retention and 4 segments, which expire on the days 7, 17, 27 and 37.
type pruningNode struct {
	t          *testing.T
	log        Log
	maintainer *Maintainer
	disk       *vfs.MemFS
	monotonic  time.Duration
	// While isFull, no file grows. The deletion of a segment ends that.
	isFull bool
}

func startPruningNode(t *testing.T) *pruningNode {
	n := &pruningNode{t: t, disk: vfs.NewCrashableMem(), log: Log{PublishedSize: 4 * segmentSize}}
	n.start(newDatedEntries(t, 4*segmentSize))
	return n
}

// start loses the unsynchronized writes and the monotonic clock, as a power loss does.
func (n *pruningNode) start(entries [][]byte) {
	n.disk = n.disk.CrashClone(vfs.CrashCloneCfg{})
	fs := errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		n.isFull = n.isFull && (operation.Kind != errorfs.OpRemove || path.Ext(operation.Path) != ".seg")
		if n.isFull && operation.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	options := tilestore.Options{FS: fs, Directory: storetest.Directory}
	if entries != nil {
		n.log.Store = storetest.Create(n.t, options, entries)
	} else {
		n.log.Store = testutil.Must(tilestore.Open(options))
	}
	n.maintainer, n.monotonic = newMaintainer(Policy{Retention: 35 * day}), 1000*day
	n.maintainer.readMonotonic = func() time.Duration { return n.monotonic }
}

// runPass runs maintenance after runningTime, and requires prunedCount pruned segments.
func (n *pruningNode) runPass(runningTime time.Duration, now time.Time, prunedCount uint64) error {
	n.t.Helper()
	n.monotonic += runningTime
	err := n.maintainer.maintainLog(n.t.Context(), n.log, now)
	if index := n.log.Store.MinimumIndex(); index != prunedCount*segmentSize {
		n.t.Fatalf("the minimum index is %d, expected %d; error %v", index, prunedCount*segmentSize, err)
	}
	return err
}

func TestClocksAheadOfTheRetentionPruneNoUnexpiredEntry(t *testing.T) {
	n, wrongTime := startPruningNode(t), getTime(400)
	testutil.RequireNoError(t, n.runPass(0, getTime(30), 0))
	testutil.RequireNoError(t, n.runPass(day, wrongTime, 0))
	var entries [][]byte // The CA's clocks are as far ahead.
	for index := range segmentSize {
		entries = append(entries, storetest.NewEntry(t, index, wrongTime.Add(-50*day)))
	}
	testutil.RequireNoError(t, errors.Join(n.log.Store.Append(n.log.PublishedSize, entries, tilestore.HashEntries(entries)), n.log.Store.Sync()))
	n.log.PublishedSize += segmentSize
	testutil.RequireNoError(t, errors.Join(n.runPass(day, wrongTime, 0), n.runPass(40*day-time.Hour, wrongTime, 0)))
	n.start(nil)
	testutil.RequireNoError(t, errors.Join(n.runPass(0, wrongTime, 0), n.runPass(time.Hour, wrongTime, 4), n.runPass(2*day, wrongTime, 5)))
}

func TestStoreWithoutARetentionFileWaitsForAWholePeriod(t *testing.T) {
	n := startPruningNode(t)
	testutil.RequireNoError(t, errors.Join(n.runPass(0, getTime(0), 0), n.runPass(41*day, getTime(41), 0)))
	testutil.RequireNoError(t, n.disk.Remove(storetest.Directory+"/retention"))
	testutil.RequireNoError(t, testutil.Must(n.disk.OpenDir(storetest.Directory)).Sync())
	n.start(nil)
	testutil.RequireNoError(t, errors.Join(n.runPass(0, getTime(90), 0), n.runPass(41*day, getTime(90), 0)))
	n.start(nil)
	testutil.RequireNoError(t, errors.Join(n.runPass(0, getTime(90), 0), n.runPass(day, getTime(90), 4)))
}

func TestFullDiskIsPrunedWithoutAnotherCopy(t *testing.T) {
	n := startPruningNode(t)
	testutil.RequireNoError(t, n.runPass(0, getTime(30), 0))
	n.isFull = true
	next := storetest.NewEntries(t, 1)
	if err := errors.Join(n.log.Store.Append(n.log.PublishedSize, next, tilestore.HashEntries(next)), n.log.Store.Sync()); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("error is %v, expected ENOSPC", err)
	}
	testutil.RequireNoError(t, n.runPass(30*day, getTime(60), 0))
	n.start(nil)
	testutil.RequireNoError(t, errors.Join(n.runPass(0, getTime(60), 0), n.runPass(12*day, getTime(71), 3), n.log.Store.Recover()))
}

func TestOwnerThatCannotFlushIsPrunedUpToItsLastLandmark(t *testing.T) {
	n := startPruningNode(t)
	n.log.LandmarkSize = 2*segmentSize + 10
	n.log.ReleaseEntries = func(context.Context) (uint64, error) {
		if n.isFull {
			return 0, syscall.ENOSPC
		}
		return 2*segmentSize + 10, nil
	}
	testutil.RequireNoError(t, n.runPass(0, getTime(30), 0))
	n.isFull, n.log.LandmarkSize = true, 0
	n.start(nil)
	if err := errors.Join(n.runPass(0, getTime(30), 0), n.runPass(60*day, getTime(90), 2)); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("error is %v, expected that of the flush", err)
	}
}
