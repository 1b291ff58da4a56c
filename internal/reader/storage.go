package reader

import (
	"errors"
	"io/fs"
	"syscall"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/logstore"
)

var errStorageLost = errors.New("files of the reader are deleted or unreadable")

// Store returns the reader's log store. The reader may close and replace it.
func (r *Reader) Store() *logstore.Store { return r.store.Load() }

func (r *Reader) getStoreOptions() logstore.Options {
	return logstore.Options{Tiles: r.config.Tiles, GetArchive: r.config.GetArchive, Logger: r.config.Logger}
}

// startStorage is the first openStorage. If the disk refuses writes, it only reads what the sequencer's rollback
// check waits for, and the follower tries again.
func (r *Reader) startStorage() error {
	failure := r.openStorage()
	if !errors.Is(failure, syscall.EROFS) && !errors.Is(failure, syscall.EIO) && !durablefile.IsDiskFull(failure) {
		return failure
	}
	store := logstore.NewClosedStore(r.getStoreOptions())
	head, err := store.ReadHead()
	if err != nil {
		return errors.Join(failure, err)
	}
	loaded := &view{head: sequencerapi.Head{Logs: head.Logs}}
	if r.readOnlyEvents, err = store.ReadEvents(func(list *sequencerapi.EventList) { r.addEvents(loaded, list) }); err != nil {
		return errors.Join(failure, err)
	}
	// A disk whose reads fail too must not pass for one without evidence.
	if errors.Is(failure, syscall.EIO) && (len(head.Logs) == 0 || loaded.head.NextEvent < head.NextEvent) {
		return failure
	}
	r.config.Logger.Error("opening the log store failed; retrying", "error", failure)
	r.failure.Store(&failure)
	r.store.Store(store)
	r.view.Store(loaded)
	return nil
}

// openStorage opens the reader's files, and replaces the view by one of their contents that is not ready.
func (r *Reader) openStorage() error {
	store, err := logstore.Open(r.getStoreOptions())
	if err != nil {
		return err
	}
	head, err := store.ReadHead()
	if err != nil {
		return errors.Join(err, store.Close())
	}
	if previous := r.view.Load(); previous != nil { // Its checkpoints are evidence of a rollback, and may be in no file.
		head = &previous.head
	}
	loaded := &view{head: sequencerapi.Head{Logs: head.Logs}}
	events, err := store.OpenEventFile(func(list *sequencerapi.EventList) { r.addEvents(loaded, list) })
	if err != nil {
		return errors.Join(err, store.Close())
	}
	r.deleteExpiredRevocations(loaded)
	r.store.Store(store)
	r.events.Store(events)
	r.view.Store(loaded)
	r.isStorageOpen = true
	return nil
}

func (r *Reader) readStoredEvents(start, end sequencerapi.EventPosition) (*sequencerapi.EventList, error) {
	if events := r.events.Load(); events != nil {
		return events.Read(start, end)
	}
	return r.readOnlyEvents.Read(start, end)
}

func (r *Reader) closeStorage() error {
	if !r.isStorageOpen {
		return nil
	}
	r.isStorageOpen = false
	return errors.Join(r.events.Load().Close(), r.Store().Close())
}

func (r *Reader) isStorageLost() bool { return !r.isStorageOpen || r.events.Load().IsLost() }

// recoverStorage makes the files writable again. If some are lost, the reader catches up as after a restart.
func (r *Reader) recoverStorage() error {
	cause := errStorageLost
	if !r.isStorageLost() {
		if cause = r.Store().Recover(); !errors.Is(cause, fs.ErrNotExist) {
			return cause
		}
	}
	r.storageMutex.Lock()
	defer r.storageMutex.Unlock()
	if r.isStorageOpen {
		r.config.Logger.Error("opening the log store again", "error", cause)
	}
	r.publishView(view{head: r.view.Load().head})
	_ = r.closeStorage() // Nothing relies on its unsynchronized writes.
	return r.openStorage()
}

func (r *Reader) repairStore() error {
	r.storageMutex.Lock()
	defer r.storageMutex.Unlock()
	return r.runCopier((*logstore.Copier).Repair)
}

// deleteEvents makes the reader unready, and its next recoverStorage start with no events.
func (r *Reader) deleteEvents() error {
	r.storageMutex.Lock()
	defer r.storageMutex.Unlock()
	r.publishView(view{head: r.view.Load().head})
	return r.Store().DeleteEventFile()
}
