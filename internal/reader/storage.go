package reader

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/logstore"
)

var errStorageLost = errors.New("files of the reader are deleted or unreadable")

// diskStorage is the reader's files, with the index of the revocations in them.
type diskStorage struct {
	config *Config
	client *sequencerClient
	views  *viewPublisher

	// The follower replaces store and events under mutex, which other writers hold.
	mutex  sync.Mutex
	isOpen bool
	store  atomic.Pointer[logstore.Store]
	events atomic.Pointer[logstore.EventFile]
	// readOnlyEvents replaces events while that is nil. Only start sets it.
	readOnlyEvents *logstore.ReadOnlyEventFile
	revocations    revocationTable
}

func (s *diskStorage) getStore() *logstore.Store { return s.store.Load() }

func (s *diskStorage) getStoreOptions() logstore.Options {
	return logstore.Options{Tiles: s.config.Tiles, GetArchive: s.config.GetArchive, Logger: s.config.Logger}
}

// start is the first open. If the disk fails all writes, it only reads what the sequencer's rollback
// check waits for, and the follower tries again.
func (s *diskStorage) start() error {
	failure := s.open()
	if !errors.Is(failure, syscall.EROFS) && !errors.Is(failure, syscall.EIO) && !durablefile.IsDiskFull(failure) {
		return failure
	}
	store := logstore.NewClosedStore(s.getStoreOptions())
	head, err := store.ReadHead()
	if err != nil {
		return errors.Join(failure, err)
	}
	loaded := &view{head: sequencerapi.Head{Logs: head.Logs}}
	if s.readOnlyEvents, err = store.ReadEvents(func(list *sequencerapi.EventList) { s.addEvents(loaded, list) }); err != nil {
		return errors.Join(failure, err)
	}
	// A disk whose reads fail too must not pass for one without evidence.
	if errors.Is(failure, syscall.EIO) && (len(head.Logs) == 0 || loaded.head.NextEvent < head.NextEvent) {
		return failure
	}
	s.config.Logger.Error("opening the log store failed; retrying", "error", failure)
	s.views.failure.Store(&failure)
	s.store.Store(store)
	s.views.current.Store(loaded)
	return nil
}

// open opens the reader's files, and replaces the view by one of their contents that is not ready.
func (s *diskStorage) open() error {
	store, err := logstore.Open(s.getStoreOptions())
	if err != nil {
		return err
	}
	head, err := store.ReadHead()
	if err != nil {
		return errors.Join(err, store.Close())
	}
	if previous := s.views.current.Load(); previous != nil { // Its checkpoints are evidence of a rollback, and may be in no file.
		head = &previous.head
	}
	loaded := &view{head: sequencerapi.Head{Logs: head.Logs}}
	events, err := store.OpenEventFile(func(list *sequencerapi.EventList) { s.addEvents(loaded, list) })
	if err != nil {
		return errors.Join(err, store.Close())
	}
	s.deleteExpiredRevocations(loaded)
	s.store.Store(store)
	s.events.Store(events)
	s.views.current.Store(loaded)
	s.isOpen = true
	return nil
}

func (s *diskStorage) readEvents(start, end sequencerapi.EventPosition) (*sequencerapi.EventList, error) {
	if events := s.events.Load(); events != nil {
		return events.Read(start, end)
	}
	return s.readOnlyEvents.Read(start, end)
}

func (s *diskStorage) close() error {
	if !s.isOpen {
		return nil
	}
	s.isOpen = false
	return errors.Join(s.events.Load().Close(), s.getStore().Close())
}

func (s *diskStorage) isLost() bool { return !s.isOpen || s.events.Load().IsLost() }

// recoverFiles makes the files writable again. If some are lost, the reader catches up as after a restart.
func (s *diskStorage) recoverFiles() error {
	cause := errStorageLost
	if !s.isLost() {
		if cause = s.getStore().Recover(); !errors.Is(cause, fs.ErrNotExist) {
			return cause
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isOpen {
		s.config.Logger.Error("opening the log store again", "error", cause)
	}
	s.views.publish(view{head: s.views.current.Load().head})
	_ = s.close() // Nothing relies on its unsynchronized writes.
	return s.open()
}

func (s *diskStorage) repairStore() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.runCopier((*logstore.Copier).Repair)
}

// deleteEvents makes the reader unready, and its next recoverFiles start with no events.
func (s *diskStorage) deleteEvents() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.views.publish(view{head: s.views.current.Load().head})
	return s.getStore().DeleteEventFile()
}

// runCopier runs operation on the loop and waits for it.
func (s *diskStorage) runCopier(operation func(copier *logstore.Copier, done func(error))) error {
	copier := &logstore.Copier{Loop: s.config.Loop, Source: s.config.Sequencer, Store: s.getStore()}
	defer s.config.Loop.Post(copier.Cancel)
	return s.client.awaitOperation(func(done func(error)) { s.config.Loop.Post(func() { operation(copier, done) }) })
}
