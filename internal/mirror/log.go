package mirror

import (
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

var (
	errNotLoaded = errors.New("storage is not open yet")
	errClosed    = errors.New("the mirror is shutting down")
	errFrozen    = newStatusError(http.StatusServiceUnavailable, "the mirror's copy of this log is frozen")
)

// mirroredLog is the copy of one log.
type mirroredLog struct {
	LogConfig
	config         *Config
	path           string // "/<origin hash>", on this mirror and its peers
	directory      string
	storeDirectory storeDirectory
	logger         *slog.Logger

	rejectionLogLimiter rate.Sometimes
	subtreeLimiter      *rate.Limiter // shared by the logs of one CA
	isOverDiskShare     atomic.Bool

	// view is replaced only under mutex, and read without it, so reads never wait for the disk.
	view atomic.Pointer[logView]
	// announcedSize is that of the largest checkpoint with the log's signature in a request, accepted or not.
	announcedSize atomic.Uint64

	// mutex serializes writes. It is never held while waiting for a client.
	mutex       sync.Mutex
	stateFile   *stateFile    // guarded by mutex
	minimumSize *minimumSize  // guarded by mutex; nil until known
	viewSaved   chan struct{} // guarded by mutex; the next saveView closes and replaces it
	// inheritedCheckpoints are those that peers had cosigned before a reload opened the log again. It is immutable.
	inheritedCheckpoints []mtc.Checkpoint

	seals     *logstore.SealStore
	sealMutex sync.Mutex // serializes addSeal

	isRecovering bool // used on the loop only
}

// logView is an immutable snapshot of a log's state.
type logView struct {
	// isLoaded is false while the state on disk is unknown; failure then says why.
	isLoaded bool
	storage  *storage // nil until the first checkpoint

	// These two survive a restart. cosigned is a prefix of pending; either may be nil.
	pending  *mtc.SignedCheckpoint // carries only the log's signature
	cosigned *cosignedCheckpoint
	// discarded is a former pending checkpoint, until pending has reached its size. It also survives a
	// restart, and keeps a restored log from signing a second root for that size.
	discarded *mtc.SignedCheckpoint

	isFrozen             bool   // the current value of LogConfig.IsFrozen
	isIncomplete         bool   // the store has lost entries of cosigned, and awaits their upload or copy
	minimumSizeError     error  // why the mirror is below its minimum size; once nil it stays nil
	abandonedMinimumSize uint64 // minimumSize.size if it isAbandoned, or 0
	failure              error  // a storage error that recoverStorage has not yet overcome
}

// storage is an open tile store. Its identity marks a period in which all pending checkpoints
// and stored entries are consistent: an upload or ticket from another period is rejected.
type storage struct {
	store     *tilestore.Store
	tiles     http.Handler
	ticketKey ticketKey
	// Corruption in the first toleratedCount segments, which the CA has pruned, does not stop signatures.
	toleratedCount atomic.Uint64
	repair         atomic.Pointer[uploadRepair] // nil outside RepairFromUpload
}

func newMirroredLog(config *Config, logConfig LogConfig, subtreeLimiter *rate.Limiter) *mirroredLog {
	originHash := mtc.OriginHash(logConfig.Origin)
	l := &mirroredLog{
		LogConfig:      logConfig,
		config:         config,
		viewSaved:      make(chan struct{}),
		subtreeLimiter: subtreeLimiter,
		path:           "/" + originHash,
		directory:      config.FS.PathJoin(config.Directory, originHash),
		seals:          logstore.NewSealStore(config.FS, config.FS.PathJoin(config.Directory, logstore.SealDirectoryName, originHash)),
		logger:         config.Logger.With("origin", logConfig.Origin),
	}
	l.storeDirectory = newStoreDirectory(config, &logConfig, l.logger)
	l.rejectionLogLimiter.Interval = faultLogInterval
	l.view.Store(&logView{minimumSizeError: errMinimumSizeUnknown, failure: errNotLoaded, isFrozen: logConfig.IsFrozen})
	return l
}

// beginWrite locks the log and returns a copy of its view, unless its storage cannot be written.
// After a nil error the caller calls endWrite.
func (l *mirroredLog) beginWrite() (logView, error) {
	l.mutex.Lock()
	view := l.view.Load()
	err := view.checkWriting()
	if err != nil {
		l.mutex.Unlock()
	}
	return *view, err
}

// checkWriting returns nil if the mirror may store checkpoints, entries and seals.
func (v *logView) checkWriting() error {
	if v.isFrozen {
		return errFrozen
	}
	return v.failure
}

func (l *mirroredLog) endWrite() { l.mutex.Unlock() }

// saveView makes the checkpoints of view durable and then current. The caller holds mutex.
func (l *mirroredLog) saveView(view logView) error {
	if view.storage == nil {
		store, err := l.storeDirectory.open()
		if err != nil {
			return l.recordFailure(err)
		}
		current := *l.view.Load()
		current.storage = l.newStorage(store)
		l.view.Store(&current)
		view.storage = current.storage
	}
	state := durableState{pending: view.pending, discarded: view.discarded}
	if view.cosigned != nil {
		state.cosigned = view.cosigned.SignedCheckpoint
	}
	if err := l.stateFile.write(state); err != nil {
		return l.recordFailure(err)
	}
	l.view.Store(&view)
	close(l.viewSaved)
	l.viewSaved = make(chan struct{})
	return nil
}

// recordFailure stops writes and signatures until recoverStorage succeeds, and returns err. The
// caller holds mutex.
func (l *mirroredLog) recordFailure(err error) error {
	view := *l.view.Load()
	if view.failure == nil || view.failure.Error() != err.Error() {
		l.logger.Error("storage failed; not cosigning until it recovers", "error", err)
	}
	view.failure = err
	l.view.Store(&view)
	return err
}

// discardPending makes the mirror checkpoint the pending one. Entries beyond it may belong to the
// abandoned branch, so they are deleted.
func (l *mirroredLog) discardPending() error {
	view, err := l.beginWrite()
	if err != nil {
		return err
	}
	defer l.endWrite()
	if view.storage == nil {
		return nil
	}
	// Recovery: after a crash the operator repeats the operation. The entries go first, since the next upload could conflict with them.
	// The store is opened again in any case, which rejects the entries that were proven against the abandoned branch.
	if err := l.truncateStore(&view); err != nil {
		return err
	}
	if view.getPendingSize() > view.getCosignedSize() && view.discarded == nil {
		view.discarded = view.pending
	}
	view.pending = nil
	if view.cosigned != nil {
		view.pending = view.cosigned.withoutCosignature()
	}
	return l.saveView(view)
}

// truncateStore shortens the store of view to at most the cosigned size, and loads it again. The caller holds mutex.
func (l *mirroredLog) truncateStore(view *logView) error {
	size, segmentSize := view.getCosignedSize(), view.storage.store.SegmentSize()
	return l.reloadStore(view, func() error { return l.storeDirectory.truncate(size, segmentSize) })
}

func (l *mirroredLog) close() error {
	l.sealMutex.Lock()
	defer l.sealMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if storage := l.view.Swap(&logView{failure: errClosed}).storage; storage != nil {
		return storage.store.Close()
	}
	return nil
}

func (l *mirroredLog) getStore() *tilestore.Store {
	if storage := l.view.Load().storage; storage != nil {
		return storage.store
	}
	return nil
}

func (l *mirroredLog) getStatus() LogStatus {
	view := l.view.Load()
	status := LogStatus{Origin: l.Origin, CosignedSize: view.getCosignedSize(), PendingSize: view.getPendingSize(), IsServing: view.checkServing() == nil, IsFrozen: view.isFrozen}
	if view.storage != nil {
		status.NextEntry = view.storage.store.Size()
	}
	if err := l.checkReady(view); err != nil {
		status.Reason = err.Error()
	}
	return status
}

// checkReady returns nil if the mirror does all that it should for the log.
func (l *mirroredLog) checkReady(view *logView) error {
	switch {
	case view.isFrozen:
		return view.checkServing()
	case l.isOverDiskShare.Load():
		return errOverDiskShare
	}
	return view.checkCosigning()
}

func (v *logView) getPendingSize() uint64 {
	if v.pending == nil {
		return 0
	}
	return v.pending.Size
}

// setPending replaces the pending checkpoint by one that extends it.
func (v *logView) setPending(checkpoint *mtc.SignedCheckpoint) {
	v.pending = checkpoint
	if v.discarded != nil && v.discarded.Size <= checkpoint.Size {
		v.discarded = nil
	}
}

func (v *logView) getCosignedSize() uint64 {
	if v.cosigned == nil {
		return 0
	}
	return v.cosigned.Size
}

func (v *logView) checkLoaded() error {
	if !v.isLoaded {
		return v.failure
	}
	return nil
}

// checkServing returns nil if the mirror may present cosigned as its latest checkpoint. A frozen log can never reach its minimum size.
func (v *logView) checkServing() error {
	if (v.isFrozen || errors.Is(v.minimumSizeError, errConfirmedByPeers)) && v.isLoaded && !v.isIncomplete {
		return nil
	}
	return v.checkCurrent()
}

// isConfirmedUnused reports whether neither the mirror nor a peer quorum has a checkpoint. A CA without its sequencer cannot confirm that.
func (v *logView) isConfirmedUnused() bool {
	return errors.Is(v.minimumSizeError, errConfirmedByPeers) && v.failure == nil && v.getPendingSize() == 0
}

// checkCurrent returns nil if cosigned is the latest checkpoint that the mirror has ever signed,
// and the mirror stores its entries.
func (v *logView) checkCurrent() error {
	switch {
	case !v.isLoaded:
		return v.failure
	case v.minimumSizeError != nil && !v.isFrozen:
		return newStatusError(http.StatusServiceUnavailable, "catching up after a restart: %v", v.minimumSizeError)
	case v.isIncomplete:
		return newStatusError(http.StatusServiceUnavailable, "catching up after corruption of storage: %d of %d entries are present",
			v.storage.store.Size(), v.cosigned.Size)
	}
	return nil
}

// checkCosigning returns nil if the mirror may sign.
func (v *logView) checkCosigning() error {
	if err := v.checkWriting(); err != nil {
		return err
	}
	if v.storage != nil {
		// No entry after such a bundle is durable. This comes first, because a seal turns it into a corrupt segment.
		if indexes := v.storage.store.Repairer.CorruptBundles(); len(indexes) > 0 {
			return newStatusError(http.StatusServiceUnavailable, "repairing %d damaged bundles, from tile %d", len(indexes), indexes[0])
		}
		if numbers := v.storage.listBlockingSegments(); len(numbers) > 0 {
			return newStatusError(http.StatusServiceUnavailable, "repairing %d damaged segments, from number %d", len(numbers), numbers[0])
		}
	}
	return v.checkCurrent()
}

// findCheckpoint returns the checkpoint that upload_end refers to, or nil if it is not acceptable.
func (v *logView) findCheckpoint(uploadEnd uint64, ticket []byte) *mtc.SignedCheckpoint {
	if uploadEnd == v.pending.Size {
		return v.pending
	}
	if v.cosigned != nil && uploadEnd == v.cosigned.Size {
		return v.cosigned.withoutCosignature()
	}
	if past := v.storage.ticketKey.open(ticket); past != nil && past.Size == uploadEnd && uploadEnd >= v.getCosignedSize() {
		return past
	}
	return nil
}

// acceptsUpload reports whether checkpoint, found while storage was current, can still be cosigned.
func (v *logView) acceptsUpload(storage *storage, checkpoint *mtc.SignedCheckpoint) bool {
	return v.storage == storage && checkpoint.Size >= v.getCosignedSize()
}
