package mirror

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/eventloop"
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

var (
	errFloorUnknown = errors.New("waiting for the log's operator to report its size, or for a peer")
	// errConfirmedByPeers replaces errFloorUnknown once the mirror may serve reads (confirmCheckpoint).
	errConfirmedByPeers = fmt.Errorf("%w; serving the checkpoint that the peers have confirmed", errFloorUnknown)
)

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

// minimumSizeResolver determines the floor of a log that has just been opened, from its sources and peers.
type minimumSizeResolver struct {
	loop  eventloop.Loop
	log   *mirroredLog
	peers peerSet
}

func newMinimumSizeResolver(log *mirroredLog) *minimumSizeResolver {
	peers := peerSet{loop: log.config.Loop, transports: log.Peers, path: log.path, origin: log.Origin, verifier: log.Verifier}
	return &minimumSizeResolver{loop: log.config.Loop, log: log, peers: peers}
}

// query asks the log's sources in turn until one answers. It runs on the loop.
func (r *minimumSizeResolver) query(attempt int) {
	if r.log.view.Load().floorError == nil {
		return // overridden or closed
	}
	retry := func(err error) {
		if attempt == 0 {
			r.confirmCheckpoint()
		}
		if attempt == floorWarningAttempt {
			r.log.logger.Warn("cannot determine the floor; retrying", "error", err)
		}
		r.loop.After(min(minFloorRetryDelay*time.Duration(1+attempt), maxFloorRetryDelay), func() { r.query(attempt + 1) })
	}
	source := r.log.Sources[attempt%len(r.log.Sources)]
	if r.log.FloorFromCheckpoint {
		mirrorclient.FetchCheckpoint(r.loop, source, r.log.SourcePath, r.log.Origin, r.log.Verifier, func(published *mtc.SignedCheckpoint, err error) {
			if err != nil && !errors.Is(err, mirrorclient.ErrForbidden) {
				retry(err)
				return
			}
			r.queryPendingCheckpoints(make(peerResponses), func(result *floor) {
				if err != nil && result.size > 0 { // A bucket's 403 for a missing key is credible only for a log that no mirror holds.
					retry(err)
					return
				}
				result.addCheckpoint(published)
				r.loop.Go(func() { r.log.setFloor(result) }, func() {})
			})
		})
		return
	}
	r.fetchSealedSize(source, func(size uint64, err error) {
		if err != nil {
			retry(err)
			return
		}
		// The log has ruled out its own rollback before it signed size, so peers that do not respond are skipped.
		answers := make(peerResponses)
		r.peers.query(answers, r.peers.fetchCosignedCheckpoint, func() { r.refresh(r.peers.mergeResponses(answers, size), 0) })
	})
}

func (r *minimumSizeResolver) fetchSealedSize(source mirrorclient.Transport, done func(uint64, error)) {
	var nonce mirrorapi.Nonce
	if _, err := io.ReadFull(cmp.Or(r.log.config.Random, rand.Reader), nonce[:]); err != nil {
		done(0, err)
		return
	}
	mirrorclient.FetchSealedSize(r.loop, source, r.log.SourcePath, r.log.Origin, r.log.Verifier, nonce, done)
}

// refresh sets the floor to current, and lowers it if the sealed size falls before the mirror reaches it. That happens
// if the log loses a seal that it never signed. Every answer since the start is an equally valid floor. It runs on the loop.
func (r *minimumSizeResolver) refresh(current *floor, attempt int) {
	onResponse := func(sealedSize uint64, err error) {
		next := *current
		if err == nil {
			next.size = min(next.size, sealedSize)
			for _, checkpoint := range next.checkpoints {
				next.size = max(next.size, checkpoint.Size)
			}
			next.isAbandoned = next.size > sealedSize
		}
		r.refresh(&next, attempt+1)
	}
	r.loop.Go(func() { r.log.setFloor(current) }, func() {
		r.loop.After(floorRefreshInterval, func() {
			if r.log.view.Load().floorError != nil {
				r.fetchSealedSize(r.log.Sources[attempt%len(r.log.Sources)], onResponse)
			}
		})
	})
}

// confirmCheckpoint lets the mirror serve reads before it knows its floor, once a peer quorum serves no checkpoint beyond its
// own or on another branch. It permits no signature. It runs on the loop, and repeats while the floor is unknown.
func (r *minimumSizeResolver) confirmCheckpoint() {
	isUnconfirmed := func(view *logView) bool {
		return errors.Is(view.floorError, errFloorUnknown) && !errors.Is(view.floorError, errConfirmedByPeers)
	}
	if len(r.peers.transports) < minConfirmingPeerCount || !isUnconfirmed(r.log.view.Load()) {
		return
	}
	answers := make(peerResponses)
	r.peers.query(answers, r.peers.fetchCosignedCheckpoint, func() {
		r.loop.Go(func() {
			r.log.mutex.Lock()
			defer r.log.mutex.Unlock()
			view, served := *r.log.view.Load(), r.peers.mergeResponses(answers, 0)
			if isUnconfirmed(&view) && view.isLoaded && !view.isIncomplete &&
				r.peers.checkQuorum(answers, max(served.size, view.getPendingSize()) > 0) == nil && served.check(&view, view.getCosignedSize()) == nil {
				view.floorError = errConfirmedByPeers
				r.log.view.Store(&view)
			}
		}, func() { r.loop.After(floorRefreshInterval, r.confirmCheckpoint) })
	})
}

// queryPendingCheckpoints calls done with the floor of the pending checkpoints of all peers, or else of a peer quorum. It adds
// the mirror's own, which covers a cosignature that was lost with the newest slot of the state file. It runs on the loop.
func (r *minimumSizeResolver) queryPendingCheckpoints(answers peerResponses, done func(*floor)) {
	r.peers.query(answers, r.peers.fetchPendingCheckpoint, func() {
		view, result := r.log.view.Load(), r.peers.mergeResponses(answers, 0)
		if view.floorError == nil {
			return // overridden or closed
		}
		result.addCheckpoint(view.pending)
		err := view.checkLoaded()
		if err == nil && len(answers) < len(r.peers.transports) {
			err = r.peers.checkQuorum(answers, result.size > 0)
		}
		if err == nil {
			done(result)
			return
		}
		r.log.rejectionLogLimiter.Do(func() { r.log.logger.Warn("cannot determine the floor; retrying", "error", err) })
		for index := range r.peers.transports {
			if answers[index] == nil {
				delete(answers, index) // The log may upload to that peer meanwhile.
			}
		}
		r.loop.After(maxFloorRetryDelay, func() { r.queryPendingCheckpoints(answers, done) })
	})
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
	if previous == nil || l.floor == nil {
		return
	}
	view.floorError = l.floor.check(view, size)
	if errors.Is(view.floorError, tilestore.ErrConflict) && !errors.Is(previous, tilestore.ErrConflict) {
		l.logger.Error("not cosigning", "error", view.floorError)
	}
}
