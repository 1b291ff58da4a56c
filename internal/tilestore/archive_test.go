package tilestore

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heliotrope.example/mtca/internal/testutil"
)

// The tile handler chooses by that index whether a request queues behind reads of the archive.
func TestFirstLocalIndexFollowsTheFilesDuringAnOutage(t *testing.T) {
	log := newReferenceLog(5 * testSegmentSize)
	options, archive := getArchiveOptions(vfs.NewMem())
	store := createStore(t, options, newReferenceLog(2*testSegmentSize))
	testutil.RequireNoError(t, errors.Join(store.Offload(t.Context(), 0), log.appendTo(store, 5*testSegmentSize), store.Sync()))
	archive.err = errors.New("unavailable")
	if store.Offload(t.Context(), 0) == nil {
		t.Error("Offload succeeded during an outage")
	}
	for name, store := range map[string]*Store{"running": store, "restarted": openStore(t, options)} {
		if index := store.FirstLocalIndex(); index != 2*testSegmentSize {
			t.Errorf("the %s store has first local index %d, expected %d", name, index, 2*testSegmentSize)
		}
	}
}

// fillDisk returns fs, on which no file can be created from the call of fill until a segment is removed.
func fillDisk(fs vfs.FS) (_ vfs.FS, fill func()) {
	var isFull atomic.Bool
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, segmentSuffix) {
			isFull.Store(false)
		} else if op.Kind == errorfs.OpCreate && isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	})), func() { isFull.Store(true) }
}

func TestOffloadAndPruneFreeAFullDisk(t *testing.T) {
	const size = 4*testSegmentSize + 10
	for name, freeSpace := range map[string]func(*Store) error{
		"Offload": func(store *Store) error { return store.Offload(t.Context(), 0) },
		"Prune":   func(store *Store) error { return store.Prune(t.Context(), 2*testSegmentSize) },
	} {
		log, disk := newReferenceLog(size), vfs.NewCrashableMem()
		fs, fill := fillDisk(disk)
		options, _ := getArchiveOptions(fs)
		store := createStore(t, options, newReferenceLog(3*testSegmentSize))
		fill()
		if err := errors.Join(log.appendTo(store, size), store.Sync(), store.Recover()); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("error is %v, expected ENOSPC", err)
		}
		if err := errors.Join(freeSpace(store), store.Recover()); err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		options.FS = disk.CrashClone(vfs.CrashCloneCfg{})
		if store = openStore(t, options); store.Size() != size || log.compare(store) != nil {
			t.Errorf("%s: size is %d after a crash, error %v", name, store.Size(), log.compare(store))
		}
	}
}

func TestCrashWhilePruningAFullDiskKeepsTheLaterEntries(t *testing.T) {
	const size = 3*testSegmentSize + 10
	log, disk, isPruning := newReferenceLog(size), vfs.NewCrashableMem(), false
	fs, fill := fillDisk(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		if isPruning {
			store := openStore(t, getTestOptions(disk.CrashClone(vfs.CrashCloneCfg{})))
			if err := errors.Join(store.Prune(t.Context(), 2*testSegmentSize), log.compare(store)); err != nil || store.Size() != size {
				t.Errorf("size is %d after a crash, error %v", store.Size(), err)
			}
		}
		return nil
	})))
	store := createStore(t, getTestOptions(fs), log)
	fill()
	isPruning = true
	testutil.RequireNoError(t, store.Prune(t.Context(), 2*testSegmentSize))
	isPruning = false
}

// closingArchive closes a store during each upload.
type closingArchive struct {
	Archive
	store *Store
}

func (a *closingArchive) Put(context.Context, string, *io.SectionReader) error {
	return a.store.Close()
}

// The owner may have put another store in the same directory.
func TestOffloadRemovesNoFileAfterClose(t *testing.T) {
	options, archive := getTestOptions(vfs.NewMem()), &closingArchive{Archive: new(memoryArchive)}
	options.Archive = archive
	archive.store = createStore(t, options, newReferenceLog(testSegmentSize))
	if err := archive.store.Offload(t.Context(), 0); !errors.Is(err, ErrClosed) {
		t.Errorf("error is %v, expected ErrClosed", err)
	}
	requireLocalSegments(t, archive.store, 0)
}
