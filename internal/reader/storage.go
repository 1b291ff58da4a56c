package reader

import (
	"errors"
	"io/fs"

	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
)

var errStorageLost = errors.New("files of the reader are deleted or unreadable")

// Store returns the reader's log store. The reader may close and replace it.
func (r *Reader) Store() *logstore.Store { return r.store.Load() }

// openStorage opens the reader's files, and replaces the view by one of their contents that is not ready.
func (r *Reader) openStorage() error {
	store, err := logstore.Open(logstore.Options{Tiles: r.config.Tiles, GetArchive: r.config.GetArchive, Logger: r.config.Logger})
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
	r.revocations.deleteExpired(loaded.head.Logs)
	r.store.Store(store)
	r.events.Store(events)
	r.view.Store(loaded)
	r.isStorageOpen = true
	return nil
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
