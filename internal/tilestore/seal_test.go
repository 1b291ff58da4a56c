package tilestore

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heliotrope.example/mtca/internal/testutil"
)

// sealQueue runs a deferred seal in call number delay of advance. A delay of 0 defers no seal.
type sealQueue struct {
	delay, remaining int
	seal             func()
}

func (q *sealQueue) getOptions(fs vfs.FS) Options {
	options := getTestOptions(fs)
	if q.remaining = 0; q.delay > 0 {
		options.ScheduleSeal = func(seal func()) { q.seal, q.remaining = seal, q.delay }
	}
	return options
}

func (q *sealQueue) advance() {
	if q.remaining--; q.remaining == 0 {
		q.seal()
	}
}

func runWithEachSealMode(t *testing.T, check func(*testing.T, *sealQueue)) {
	for _, delay := range []int{0, 1, 2, 4} {
		t.Run(fmt.Sprintf("seal delay %d", delay), func(t *testing.T) {
			t.Parallel()
			check(t, &sealQueue{delay: delay})
		})
	}
}

func TestSyncProceedsWhileDeferredSealWritesSegment(t *testing.T) {
	log, fs, seals := newReferenceLog(1500), vfs.NewCrashableMem(), &sealQueue{delay: 1}
	var store *Store
	store = openStore(t, seals.getOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, segmentSuffix) {
			return errors.Join(log.appendTo(store, 1500), store.Sync())
		}
		return nil
	}))))
	testutil.RequireNoError(t, errors.Join(store.Sync(), log.appendTo(store, 1100), store.Sync()))
	if count := len(store.SegmentRoots()); count != 0 {
		t.Fatalf("Sync sealed %d segments, expected 0", count)
	}
	seals.advance()
	recovered := openStore(t, getTestOptions(fs.CrashClone(vfs.CrashCloneCfg{})))
	testutil.RequireNoError(t, errors.Join(store.Err(), log.compare(recovered)))
	if count := len(recovered.SegmentRoots()); count != 1 || recovered.Size() != 1500 {
		t.Errorf("%d segments are sealed and the size is %d, expected 1 and 1500", count, recovered.Size())
	}
	if record, _ := parseTailRecord(readTestFile(t, fs, tailName)); record.firstIndex != testSegmentSize {
		t.Errorf("the tail file starts at index %d, expected %d", record.firstIndex, testSegmentSize)
	}
}

func TestDeferredSealWritesNothingAfterClose(t *testing.T) {
	log, fs, seals := newReferenceLog(1100), vfs.NewMem(), &sealQueue{delay: 1}
	store := openStore(t, seals.getOptions(fs))
	testutil.RequireNoError(t, errors.Join(store.Sync(), log.appendTo(store, 1100), store.Sync(), store.Close()))
	seals.advance()
	if numbers, err := store.files.list(); err != nil || len(numbers) != 0 {
		t.Errorf("segment files are %v, error %v, expected none", numbers, err)
	}
}

func TestConcurrentSealsLoseNoEntry(t *testing.T) {
	const size = 40 * testSegmentSize
	log, fs := newReferenceLog(size), vfs.NewCrashableMem()
	var group sync.WaitGroup
	options := getTestOptions(fs)
	options.ScheduleSeal = group.Go
	store := openStore(t, options)
	for store.Size() < size {
		testutil.RequireNoError(t, errors.Join(log.appendTo(store, min(size, store.Size()+333)), store.Sync()))
	}
	group.Wait()
	recovered := openStore(t, getTestOptions(fs.CrashClone(vfs.CrashCloneCfg{})))
	if err := errors.Join(store.Err(), log.compare(store), log.compare(recovered)); err != nil || recovered.Size() != size {
		t.Errorf("size is %d after a crash, error %v, expected %d", recovered.Size(), err, size)
	}
}
