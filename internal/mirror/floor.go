package mirror

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"time"

	"heliotrope.example/mtca/internal/mirror/mirrorapi"
	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const (
	minFloorRetryDelay = 50 * time.Millisecond
	maxFloorRetryDelay = 500 * time.Millisecond
	// floorRefreshInterval separates the queries of a mirror that has a floor, and is below it.
	floorRefreshInterval = 2 * time.Second
	// floorWarningAttempt is the failed query that is logged; earlier ones are normal at start-up.
	floorWarningAttempt = 20
)

var errFloorUnknown = errors.New("waiting for the log's operator to report its size, or for a peer")

// floor is what a restarted mirror must hold before it signs. It has only ever signed checkpoints
// that the log signed first, so a size that is read after the restart covers all of them.
type floor struct {
	size        uint64
	checkpoints []mtc.Checkpoint // signed by the log and published by others; none exceeds size
	// isAbandoned means that size is beyond a later sealed size, so only a peer can supply the entries.
	isAbandoned bool
}

func (f *floor) addCheckpoint(checkpoint *mtc.SignedCheckpoint) {
	if checkpoint != nil && checkpoint.Size > 0 {
		f.size, f.checkpoints = max(f.size, checkpoint.Size), append(f.checkpoints, checkpoint.Checkpoint)
	}
}

// check returns nil if the first size entries of the view's storage reach the floor.
func (f *floor) check(view *logView, size uint64) error {
	if f == nil {
		return errFloorUnknown
	}
	if size < f.size {
		return fmt.Errorf("the mirror has size %d, below its floor of %d", size, f.size)
	}
	storage := view.storage
	for _, checkpoint := range f.checkpoints {
		// All that the mirror may have forgotten extends its cosigned checkpoint, so it need not wait for the archive.
		if checkpoint.Size < view.getCosignedSize() && storage.store.IsRootArchived(checkpoint.Size) {
			continue
		}
		if err := checkRoot(storage.store, checkpoint); errors.Is(err, tilestore.ErrConflict) {
			return fmt.Errorf("the log has signed another branch, which a peer holds: %w", err)
		} else if err != nil && !storage.isExpired(err) { // A stale peer may be below the minimum index.
			return fmt.Errorf("the stored root of size %d is unreadable", checkpoint.Size)
		}
	}
	return nil
}

// queryFloor asks the log's sources in turn until one answers. It runs on the loop.
func (l *mirroredLog) queryFloor(attempt int) {
	if l.view.Load().floorError == nil {
		return // overridden or closed
	}
	var result floor
	onAnswer := func(err error) {
		if err == nil {
			l.queryPeers(&result)
			return
		}
		if attempt == floorWarningAttempt {
			l.logger.Warn("cannot determine the floor; retrying", "error", err)
		}
		l.config.Loop.After(min(minFloorRetryDelay*time.Duration(1+attempt), maxFloorRetryDelay), func() { l.queryFloor(attempt + 1) })
	}
	source := l.Sources[attempt%len(l.Sources)]
	if l.FloorFromCheckpoint {
		mirrorclient.FetchCheckpoint(l.config.Loop, source, l.SourcePath, l.Origin, l.Verifier, func(checkpoint *mtc.SignedCheckpoint, err error) {
			result.addCheckpoint(checkpoint)
			onAnswer(err)
		})
		return
	}
	l.fetchSealedSize(source, func(size uint64, err error) {
		result.size = size
		onAnswer(err)
	})
}

func (l *mirroredLog) fetchSealedSize(source mirrorclient.Transport, done func(uint64, error)) {
	var nonce mirrorapi.Nonce
	if _, err := io.ReadFull(cmp.Or(l.config.Random, rand.Reader), nonce[:]); err != nil {
		done(0, err)
		return
	}
	mirrorclient.FetchSealedSize(l.config.Loop, source, l.SourcePath, l.Origin, l.Verifier, nonce, done)
}

// refreshFloor sets the floor to current, and lowers it if the sealed size falls before the mirror reaches it. That happens
// if the log loses a seal that it never signed. Every answer since the start is an equally valid floor. It runs on the loop.
func (l *mirroredLog) refreshFloor(current *floor, attempt int) {
	onAnswer := func(sealedSize uint64, err error) {
		next := *current
		if err == nil {
			next.size = min(next.size, sealedSize)
			for _, checkpoint := range next.checkpoints {
				next.size = max(next.size, checkpoint.Size)
			}
			next.isAbandoned = next.size > sealedSize
		}
		l.refreshFloor(&next, attempt+1)
	}
	l.config.Loop.Go(func() { l.setFloor(current) }, func() {
		l.config.Loop.After(floorRefreshInterval, func() {
			if l.view.Load().floorError != nil {
				l.fetchSealedSize(l.Sources[attempt%len(l.Sources)], onAnswer)
			}
		})
	})
}

// queryPeers completes result with the checkpoints of the peers. A sealed size comes from a log that
// has ruled out its own rollback, so silent peers are skipped. A published checkpoint proves no such
// thing and may lag, so with FloorFromCheckpoint every peer must answer, and pending checkpoints count.
func (l *mirroredLog) queryPeers(result *floor) {
	if l.FloorFromCheckpoint {
		l.queryPendingCheckpoints(result, l.Peers)
		return
	}
	remaining := len(l.Peers) + 1
	finishOne := func() {
		if remaining--; remaining == 0 {
			l.refreshFloor(result, 0)
		}
	}
	for _, peer := range l.Peers {
		mirrorclient.FetchCheckpoint(l.config.Loop, peer, l.path, l.Origin, l.Verifier, func(checkpoint *mtc.SignedCheckpoint, err error) {
			if err == nil {
				result.addCheckpoint(checkpoint)
			}
			finishOne()
		})
	}
	finishOne()
}

// queryPendingCheckpoints adds the pending checkpoint of each of peers to result, and then the mirror's
// own, which covers a cosignature that was lost with the newest slot of the state file.
func (l *mirroredLog) queryPendingCheckpoints(result *floor, peers []mirrorclient.Transport) {
	onAnswer := func(checkpoint *mtc.SignedCheckpoint, err error) {
		if err != nil {
			l.rejectionLogLimiter.Do(func() { l.logger.Warn("cannot determine the floor; retrying", "error", err) })
			l.config.Loop.After(maxFloorRetryDelay, func() { l.queryPendingCheckpoints(result, peers) })
			return
		}
		result.addCheckpoint(checkpoint)
		l.queryPendingCheckpoints(result, peers[1:])
	}
	switch view := l.view.Load(); {
	case view.floorError == nil: // overridden or closed
	case !view.isLoaded:
		onAnswer(nil, errNotLoaded)
	case len(peers) == 0:
		result.addCheckpoint(view.pending)
		l.config.Loop.Go(func() { l.setFloor(result) }, func() {})
	default:
		mirrorclient.FetchPendingCheckpoint(l.config.Loop, peers[0], l.Origin, l.Verifier, func(checkpoint *mtc.SignedCheckpoint, err error) {
			if errors.Is(err, errors.ErrUnsupported) {
				mirrorclient.FetchCheckpoint(l.config.Loop, peers[0], l.path, l.Origin, l.Verifier, onAnswer)
				return
			}
			onAnswer(checkpoint, err)
		})
	}
}

func (l *mirroredLog) setFloor(floor *floor) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.floor = floor
	view := *l.view.Load()
	l.updateFloorStatusAtCosigned(&view)
	if view.abandonedFloor = 0; floor.isAbandoned {
		view.abandonedFloor = floor.size
	}
	l.view.Store(&view)
	if floor.isAbandoned && view.storage == nil && view.failure == nil {
		_ = l.saveView(view) // No upload will create the store. After a failure, the next refresh tries again.
	}
}

// updateFloorStatusAtCosigned checks the floor against what the mirror has already cosigned. The
// caller holds mutex.
func (l *mirroredLog) updateFloorStatusAtCosigned(view *logView) {
	if view.isIncomplete || !view.isLoaded {
		l.updateFloorStatus(view, 0)
	} else {
		l.updateFloorStatus(view, view.getCosignedSize())
	}
}

// updateFloorStatus checks the floor against the first size entries. The caller holds mutex.
func (l *mirroredLog) updateFloorStatus(view *logView, size uint64) {
	previous := view.floorError
	if previous == nil {
		return
	}
	view.floorError = l.floor.check(view, size)
	if errors.Is(view.floorError, tilestore.ErrConflict) && !errors.Is(previous, tilestore.ErrConflict) {
		l.logger.Error("not cosigning", "error", view.floorError)
	}
}
