package mirror

import (
	"errors"
	"fmt"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/mtc"
)

// A restarted mirror may have lost checkpoints that it cosigned. A certificate needs a majority of all mirrors, so each such
// checkpoint behind a certificate is also on a majority less one of the peers. A peer quorum is a set that intersects all
// of those sets: 3 of 4 peers. It has two uses (journal/mirror-peer-quorum.md).
//
//   - Reads while the log's sources are unreachable. Only peers that serve their own checkpoint count, and those have passed
//     a floor or this check themselves. So the result holds however many mirrors have old disks.
//   - The floor with FloorFromCheckpoint. Peers count even below their floors, or two restarted mirrors would wait for each other
//     while a third is down. A conflicting cosignature then needs the log to fork, and to hide its first checkpoint, while every
//     peer that holds it has an old disk too, or is one of those that the quorum omits.

// minConfirmingPeerCount keeps an empty or incomplete list of peers from confirming anything.
const minConfirmingPeerCount = 2

// peerResponses holds, by index in Peers, the checkpoint of each peer that has responded. nil means that the peer has none.
type peerResponses map[int]*mtc.SignedCheckpoint

type peerQuery func(peer mirrorclient.Transport, done func(*mtc.SignedCheckpoint, error))

// queryPeers runs query for all peers that answers lacks, adds the results, and then calls done. It runs on the loop.
func (l *mirroredLog) queryPeers(answers peerResponses, query peerQuery, done func()) {
	remaining := 1
	finishOne := func() {
		if remaining--; remaining == 0 {
			done()
		}
	}
	for index, peer := range l.Peers {
		if _, hasResponded := answers[index]; hasResponded {
			continue
		}
		remaining++
		query(peer, func(checkpoint *mtc.SignedCheckpoint, err error) {
			if err == nil {
				answers[index] = checkpoint
			}
			finishOne()
		})
	}
	finishOne()
}

func (l *mirroredLog) fetchCosignedCheckpoint(peer mirrorclient.Transport, done func(*mtc.SignedCheckpoint, error)) {
	mirrorclient.FetchCheckpoint(l.config.Loop, peer, l.path, l.Origin, l.Verifier, func(checkpoint *mtc.SignedCheckpoint, err error) {
		if errors.Is(err, mirrorclient.ErrForbidden) {
			err = nil // A bucket's status for a missing key. checkPeerQuorum trusts it no more than a 404.
		}
		done(checkpoint, err)
	})
}

func (l *mirroredLog) fetchPendingCheckpoint(peer mirrorclient.Transport, done func(*mtc.SignedCheckpoint, error)) {
	mirrorclient.FetchPendingCheckpoint(l.config.Loop, peer, l.Origin, l.Verifier, func(checkpoint *mtc.SignedCheckpoint, err error) {
		if errors.Is(err, errors.ErrUnsupported) {
			l.fetchCosignedCheckpoint(peer, done)
			return
		}
		done(checkpoint, err)
	})
}

// mergeResponses returns the floor of answers, with at least size.
func (l *mirroredLog) mergeResponses(answers peerResponses, size uint64) *floor {
	merged := &floor{size: size}
	for index := range l.Peers {
		merged.addCheckpoint(answers[index])
	}
	return merged
}

// checkPeerQuorum returns nil if answers has a peer quorum. In a log that isUsed, a peer without a checkpoint does not
// count, because a gateway may have responded in its place.
func (l *mirroredLog) checkPeerQuorum(answers peerResponses, isUsed bool) error {
	mirrorCount, responseCount := len(l.Peers)+1, 0
	for _, checkpoint := range answers {
		if checkpoint != nil || !isUsed {
			responseCount++
		}
	}
	if quorum := min(len(l.Peers), mirrorCount-mirrorCount/2); responseCount < quorum {
		return fmt.Errorf("%d of %d peers have reported their checkpoints, expected %d", responseCount, len(l.Peers), quorum)
	}
	return nil
}

// queryPendingCheckpoints calls done with the floor of the pending checkpoints of all peers, or else of a peer quorum. It adds
// the mirror's own, which covers a cosignature that was lost with the newest slot of the state file. It runs on the loop.
func (l *mirroredLog) queryPendingCheckpoints(answers peerResponses, done func(*floor)) {
	l.queryPeers(answers, l.fetchPendingCheckpoint, func() {
		view, result := l.view.Load(), l.mergeResponses(answers, 0)
		if view.floorError == nil {
			return // overridden or closed
		}
		result.addCheckpoint(view.pending)
		err := view.checkLoaded()
		if err == nil && len(answers) < len(l.Peers) {
			err = l.checkPeerQuorum(answers, result.size > 0)
		}
		if err == nil {
			done(result)
			return
		}
		l.rejectionLogLimiter.Do(func() { l.logger.Warn("cannot determine the floor; retrying", "error", err) })
		for index := range l.Peers {
			if answers[index] == nil {
				delete(answers, index) // The log may upload to that peer meanwhile.
			}
		}
		l.config.Loop.After(maxFloorRetryDelay, func() { l.queryPendingCheckpoints(answers, done) })
	})
}

// confirmCheckpoint lets the mirror serve reads before it knows its floor, once a peer quorum serves no checkpoint beyond its
// own or on another branch. It permits no signature. It runs on the loop, and repeats while the floor is unknown.
func (l *mirroredLog) confirmCheckpoint() {
	isUnconfirmed := func(view *logView) bool {
		return errors.Is(view.floorError, errFloorUnknown) && !errors.Is(view.floorError, errConfirmedByPeers)
	}
	if len(l.Peers) < minConfirmingPeerCount || !isUnconfirmed(l.view.Load()) {
		return
	}
	answers := make(peerResponses)
	l.queryPeers(answers, l.fetchCosignedCheckpoint, func() {
		l.config.Loop.Go(func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			view, served := *l.view.Load(), l.mergeResponses(answers, 0)
			if isUnconfirmed(&view) && view.isLoaded && !view.isIncomplete &&
				l.checkPeerQuorum(answers, max(served.size, view.getPendingSize()) > 0) == nil && served.check(&view, view.getCosignedSize()) == nil {
				view.floorError = errConfirmedByPeers
				l.view.Store(&view)
			}
		}, func() { l.config.Loop.After(floorRefreshInterval, l.confirmCheckpoint) })
	})
}
