package mirror

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const (
	minQueryRetryDelay = 50 * time.Millisecond
	maxQueryRetryDelay = 500 * time.Millisecond
	// minimumSizeRefreshInterval separates the queries of a mirror that has a minimum size, and is below it.
	minimumSizeRefreshInterval = 2 * time.Second
	// queryWarningAttempt is the failed query that is logged; earlier ones are normal at start-up.
	queryWarningAttempt = 20
)

var (
	errMinimumSizeUnknown = errors.New("waiting for the log's operator to report its size, or for a peer")
	errUnpublished        = errors.New("the log's operator serves no checkpoint, although a mirror has one")
	// errConfirmedByPeers replaces errMinimumSizeUnknown once the mirror may serve reads (confirmCheckpoint).
	errConfirmedByPeers = fmt.Errorf("%w; serving the checkpoint that the peers have confirmed", errMinimumSizeUnknown)
)

// minimumSize is the tree that a restarted mirror must reach before it signs. It has only ever signed checkpoints
// that the log signed first, so a size that is read after the restart covers all of them.
type minimumSize struct {
	size        uint64
	checkpoints []mtc.Checkpoint // signed by the log and published by others; none exceeds size
	// isAbandoned means that size is beyond a later sealed size, so only a peer can supply the entries.
	isAbandoned bool
}

func (m *minimumSize) addCheckpoint(checkpoint *mtc.SignedCheckpoint) {
	if checkpoint != nil && checkpoint.Size > 0 {
		m.size, m.checkpoints = max(m.size, checkpoint.Size), append(m.checkpoints, checkpoint.Checkpoint)
	}
}

// check returns nil if the first size entries of the view's storage reach the minimum size.
func (m *minimumSize) check(view *logView, size uint64) error {
	if size < m.size {
		return fmt.Errorf("the mirror has size %d, below its floor of %d", size, m.size)
	}
	storage := view.storage
	for _, checkpoint := range m.checkpoints {
		// All that the mirror may have forgotten extends its cosigned checkpoint, so it need not wait for the archive.
		if checkpoint.Size < view.getCosignedSize() && storage.store.IsRootArchived(checkpoint.Size) {
			continue
		}
		if err := checkRoot(storage.store, checkpoint); errors.Is(err, tilestore.ErrConflict) {
			return fmt.Errorf("the log has signed another branch, which a peer stores: %w", err)
		} else if err != nil && !storage.isExpired(err) { // A stale peer may be below the minimum index.
			return fmt.Errorf("the stored root of size %d is unreadable", checkpoint.Size)
		}
	}
	return nil
}

// minimumSizeResolver determines the minimum size of a log that has just been opened, from its sources and peers.
type minimumSizeResolver struct {
	loop  eventloop.Loop
	log   *mirroredLog
	peers peerSet
}

func newMinimumSizeResolver(log *mirroredLog) *minimumSizeResolver {
	peers := peerSet{loop: log.config.Loop, transports: log.Peers, path: log.path, origin: log.Origin, verifier: log.Verifier}
	return &minimumSizeResolver{loop: log.config.Loop, log: log, peers: peers}
}

// query asks the log's sources in turn until one responds. It runs on the loop.
func (r *minimumSizeResolver) query(attempt int) {
	if r.log.view.Load().minimumSizeError == nil {
		return // overridden or closed
	}
	retry := func(err error) {
		if attempt == 0 {
			r.confirmCheckpoint()
		}
		if attempt == queryWarningAttempt {
			r.log.logger.Warn("cannot determine the minimum size; retrying", "error", err)
		}
		r.loop.After(min(minQueryRetryDelay*time.Duration(1+attempt), maxQueryRetryDelay), func() { r.query(attempt + 1) })
	}
	source := r.log.Sources[attempt%len(r.log.Sources)]
	if r.log.FloorFromCheckpoint {
		mirrorclient.FetchCheckpoint(r.loop, source, r.log.SourcePath, r.log.Origin, r.log.Verifier, func(published *mtc.SignedCheckpoint, err error) {
			if err != nil && !errors.Is(err, mirrorclient.ErrForbidden) {
				retry(err)
				return
			}
			responses := make(peerResponses)
			r.queryPendingCheckpoints(responses, func(result *minimumSize) {
				// A gateway's 404, or a bucket's 403, is credible for a log that no mirror stores.
				if published == nil && result.size > 0 && (err != nil || !r.canReplacePublished(responses)) {
					retry(cmp.Or(err, errUnpublished))
					return
				}
				result.addCheckpoint(published)
				r.loop.Go(func() { r.log.setMinimumSize(result) }, func() {})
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
		responses := make(peerResponses)
		r.peers.query(responses, r.peers.fetchCosignedCheckpoint, func() {
			minimum := r.peers.mergeResponses(responses, size)
			for _, checkpoint := range r.log.inheritedCheckpoints {
				if !slices.Contains(minimum.checkpoints, checkpoint) {
					minimum.addCheckpoint(&mtc.SignedCheckpoint{Checkpoint: checkpoint})
				}
			}
			r.refresh(minimum, 0)
		})
	})
}

// canReplacePublished reports whether responses bound the minimum size of a log that the CA reports as empty. It may need this
// mirror for its first checkpoint.
func (r *minimumSizeResolver) canReplacePublished(responses peerResponses) bool {
	if len(r.peers.transports) < minConfirmingPeerCount {
		return r.log.view.Load().getCosignedSize() == 0
	}
	return r.peers.checkQuorum(responses, true) == nil || r.peers.haveAllResponded(responses)
}

func (r *minimumSizeResolver) fetchSealedSize(source mirrorclient.Transport, done func(uint64, error)) {
	var nonce mirrorapi.Nonce
	if _, err := io.ReadFull(cmp.Or(r.log.config.Random, rand.Reader), nonce[:]); err != nil {
		done(0, err)
		return
	}
	mirrorclient.FetchSealedSize(r.loop, source, r.log.SourcePath, r.log.Origin, r.log.Verifier, nonce, done)
}

// refresh sets the minimum size to current, and lowers it if the sealed size falls before the mirror reaches it. That happens
// if the log loses a seal that it never signed. Every response since the start is an equally valid minimum size. It runs on the loop.
func (r *minimumSizeResolver) refresh(current *minimumSize, attempt int) {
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
	r.loop.Go(func() { r.log.setMinimumSize(current) }, func() {
		r.loop.After(minimumSizeRefreshInterval, func() {
			if r.log.view.Load().minimumSizeError != nil {
				r.fetchSealedSize(r.log.Sources[attempt%len(r.log.Sources)], onResponse)
			}
		})
	})
}

// confirmCheckpoint lets the mirror serve reads before it knows its minimum size, once a peer quorum serves no checkpoint beyond its
// own or on another branch. It permits no signature. It runs on the loop, and repeats while the minimum size is unknown.
func (r *minimumSizeResolver) confirmCheckpoint() {
	isUnconfirmed := func(view *logView) bool {
		return errors.Is(view.minimumSizeError, errMinimumSizeUnknown) && !errors.Is(view.minimumSizeError, errConfirmedByPeers)
	}
	if len(r.peers.transports) < minConfirmingPeerCount || !isUnconfirmed(r.log.view.Load()) {
		return
	}
	responses := make(peerResponses)
	r.peers.query(responses, r.peers.fetchCosignedCheckpoint, func() {
		r.loop.Go(func() {
			r.log.mutex.Lock()
			defer r.log.mutex.Unlock()
			view, served := *r.log.view.Load(), r.peers.mergeResponses(responses, 0)
			if isUnconfirmed(&view) && view.isLoaded && !view.isIncomplete &&
				r.peers.checkQuorum(responses, max(served.size, view.getPendingSize()) > 0) == nil && served.check(&view, view.getCosignedSize()) == nil {
				view.minimumSizeError = errConfirmedByPeers
				r.log.view.Store(&view)
			}
		}, func() { r.loop.After(minimumSizeRefreshInterval, r.confirmCheckpoint) })
	})
}

// queryPendingCheckpoints calls done with the minimum size of the pending checkpoints of all peers, or else of a peer quorum. It adds
// the mirror's own, which covers a cosignature that was lost with the newest slot of the state file. It runs on the loop.
func (r *minimumSizeResolver) queryPendingCheckpoints(responses peerResponses, done func(*minimumSize)) {
	r.peers.query(responses, r.peers.fetchPendingCheckpoint, func() {
		view, result := r.log.view.Load(), r.peers.mergeResponses(responses, 0)
		if view.minimumSizeError == nil {
			return // overridden or closed
		}
		result.addCheckpoint(view.pending)
		err := view.checkLoaded()
		if err == nil && len(responses) < len(r.peers.transports) {
			err = r.peers.checkQuorum(responses, result.size > 0)
		}
		if err == nil {
			done(result)
			return
		}
		r.log.rejectionLogLimiter.Do(func() { r.log.logger.Warn("cannot determine the minimum size; retrying", "error", err) })
		for index := range r.peers.transports {
			if responses.isEmpty(index) {
				delete(responses, index) // The log may upload to that peer meanwhile.
			}
		}
		r.loop.After(maxQueryRetryDelay, func() { r.queryPendingCheckpoints(responses, done) })
	})
}

// listUnreachedCheckpoints returns the peers' cosigned checkpoints while the log is below its minimum size. They may show another branch,
// and those peers may not respond again. FloorFromCheckpoint has pending checkpoints instead, which an operator can discard.
func (l *mirroredLog) listUnreachedCheckpoints() []mtc.Checkpoint {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.view.Load().minimumSizeError == nil || l.FloorFromCheckpoint:
		return nil
	case l.minimumSize == nil:
		return l.inheritedCheckpoints
	}
	return l.minimumSize.checkpoints
}

func (l *mirroredLog) setMinimumSize(minimum *minimumSize) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.minimumSize = minimum
	view := *l.view.Load()
	l.updateMinimumSizeStatusAtCosigned(&view)
	if view.abandonedMinimumSize = 0; minimum.isAbandoned {
		view.abandonedMinimumSize = minimum.size
	}
	l.view.Store(&view)
	if minimum.isAbandoned && view.storage == nil && view.failure == nil {
		_ = l.saveView(view) // No upload will create the store. After a failure, the next refresh tries again.
	}
}

// updateMinimumSizeStatusAtCosigned checks the minimum size against what the mirror has already cosigned. The
// caller holds mutex.
func (l *mirroredLog) updateMinimumSizeStatusAtCosigned(view *logView) {
	if view.isIncomplete || !view.isLoaded {
		l.updateMinimumSizeStatus(view, 0)
	} else {
		l.updateMinimumSizeStatus(view, view.getCosignedSize())
	}
}

// updateMinimumSizeStatus checks the minimum size against the first size entries. The caller holds mutex.
func (l *mirroredLog) updateMinimumSizeStatus(view *logView, size uint64) {
	previous := view.minimumSizeError
	if previous == nil || l.minimumSize == nil {
		return
	}
	view.minimumSizeError = l.minimumSize.check(view, size)
	if errors.Is(view.minimumSizeError, tilestore.ErrConflict) && !errors.Is(previous, tilestore.ErrConflict) {
		l.logger.Error("not cosigning", "error", view.minimumSizeError)
	}
}
