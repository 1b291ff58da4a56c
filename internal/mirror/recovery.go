package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/tilehttp"
)

const (
	storeName = "tiles"
	// discardedStoreName is the directory of the last store that was replaced, for the operator to examine.
	discardedStoreName = "tiles.discarded"
)

// startRecovery retries storage that has failed. It runs on the loop.
func (l *mirroredLog) startRecovery() {
	if l.view.Load().getFailure() != nil && !l.isRecovering {
		l.isRecovering = true
		l.config.Loop.Go(l.recoverStorage, func() { l.isRecovering = false })
	}
}

// getFailure also finds a failed write of maintenance, which no upload reveals in a frozen or idle log.
func (v *logView) getFailure() error {
	if v.failure == nil && v.storage != nil {
		return v.storage.store.Err()
	}
	return v.failure
}

// recoverStorage loads the log if need be, and makes all of its state durable. Nothing that was
// written before a failure or a restart is assumed to have reached the disk.
func (l *mirroredLog) recoverStorage() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	view := *l.view.Load()
	if view.failure = view.getFailure(); view.failure == nil || errors.Is(view.failure, errClosed) {
		return
	}
	previousFailure := view.failure
	if !view.isLoaded {
		if err := l.load(&view); err != nil {
			_ = l.recordFailure(err)
			return
		}
		l.updateMinimumSizeStatusAtCosigned(&view)
		loaded := view
		l.view.Store(&loaded) // reads work even if the writes below fail
	}
	view.failure = nil
	if view.storage == nil {
		l.view.Store(&view)
	} else if err := view.storage.store.Recover(); err != nil {
		l.unloadDeletedStore(view, err)
		_ = l.recordFailure(err)
		return
	} else if l.saveView(view) != nil {
		return
	}
	if !errors.Is(previousFailure, errNotLoaded) {
		l.logger.Info("storage recovered")
	}
}

// unloadDeletedStore makes the next recovery open the store again, if cause shows that one of its directories is gone.
func (l *mirroredLog) unloadDeletedStore(view logView, cause error) {
	if errors.Is(cause, fs.ErrNotExist) {
		_ = view.storage.store.Close() // the CA uploads what is missing again
		view.isLoaded, view.storage, view.failure = false, nil, errNotLoaded
		l.view.Store(&view)
	}
}

// load reads the log's directory, if it exists, into view. The state file is read only once:
// afterwards memory is the better copy, and an older state would not be covered by the minimum size.
func (l *mirroredLog) load(view *logView) (err error) {
	stateFile := l.stateFile
	if stateFile == nil {
		if stateFile, err = l.readState(view); err != nil {
			return err
		}
	}
	if _, err := l.config.FS.Stat(l.directory); view.pending != nil || !errors.Is(err, fs.ErrNotExist) {
		store, err := l.storeDirectory.openVerified(view.cosigned)
		if err != nil {
			return err
		}
		view.storage, view.isIncomplete = l.newStorage(store), store.Size() < view.getCosignedSize()
	}
	l.stateFile, view.isLoaded = stateFile, true
	return nil
}

func (l *mirroredLog) readState(view *logView) (*stateFile, error) {
	stateFile, state, err := openStateFile(l.config.FS, l.directory, l.logger)
	if err != nil {
		return nil, err
	}
	view.pending, view.discarded = state.pending, state.discarded
	if state.cosigned != nil {
		if _, err := l.config.Signer.Verifier().VerifyCheckpoint(state.cosigned); err != nil {
			return nil, fmt.Errorf("directory %s belongs to a mirror with another ID or key: %w", l.directory, err)
		}
		view.cosigned = newCosignedCheckpoint(state.cosigned)
	}
	return stateFile, nil
}

func (l *mirroredLog) newStorage(store *tilestore.Store) *storage {
	publishedSize := func() uint64 { return min(l.view.Load().getCosignedSize(), store.Size()) }
	return &storage{store: store, tiles: tilehttp.NewHandler(store, publishedSize), ticketKey: newTicketKey()}
}

// resolveConflict sets aside stored entries that contradict proven ones. It keeps the cosigned entries, unless load finds that
// the conflict is among them. It returns the error for the upload in progress. The caller holds mutex.
func (l *mirroredLog) resolveConflict(view logView, cause error) error {
	store, size := view.storage.store, view.getCosignedSize()
	return cmp.Or(l.reloadStore(&view, func() error {
		if size <= store.MinimumIndex() || size >= store.Size() {
			return l.storeDirectory.discard(cause)
		}
		return l.storeDirectory.discardFrom(size, store.SegmentSize(), cause)
	}), errSuperseded)
}

// reloadStore closes the store of view, calls changeFiles, and loads the result into view. The caller holds mutex.
func (l *mirroredLog) reloadStore(view *logView, changeFiles func() error) error {
	_ = view.storage.store.Close() // cosigned entries are durable already
	view.isLoaded, view.storage = false, nil
	err := changeFiles()
	if err == nil {
		err = l.load(view)
	}
	if err != nil {
		view.failure = errNotLoaded
		l.view.Store(new(*view))
		return l.recordFailure(err)
	}
	l.view.Store(new(*view))
	return nil
}
