package mirror

import (
	"cmp"
	"errors"
	"fmt"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/mtc"
)

// A restarted mirror may have lost checkpoints that it cosigned. A certificate needs a majority of all mirrors, so each such
// checkpoint behind a certificate is also on a majority less one of the peers. A peer quorum is a set that intersects all
// of those sets: 3 of 4 peers. It has two uses (journal/mirror-peer-quorum.md).
//
//   - Reads while the log's sources are unreachable. Only peers that serve their own checkpoint count, and those have passed
//     a minimum size or this check themselves. So the result is valid however many mirrors have old disks.
//   - The minimum size with FloorFromCheckpoint. Peers count even below their minimum sizes, or two restarted mirrors would wait for each other
//     while a third is down. A conflicting cosignature then needs the log to fork, and to hide its first checkpoint, while every
//     peer that stores it has an old disk too, or is one of those that the quorum omits.

// minConfirmingPeerCount keeps an empty or incomplete list of peers from confirming anything.
const minConfirmingPeerCount = 2

// peerResponses contains, by index in Peers, the checkpoint of each peer that has responded. One of size 0 means that the peer has
// none. nil stands for status 404, which a gateway may have sent in its place.
type peerResponses map[int]*mtc.SignedCheckpoint

func (r peerResponses) isEmpty(index int) bool { return r[index] == nil || r[index].Size == 0 }

type peerQuery func(peer mirrorclient.Transport, done func(*mtc.SignedCheckpoint, error))

// peerSet is the other mirrors of one log.
type peerSet struct {
	loop       eventloop.Loop
	transports []mirrorclient.Transport // LogConfig.Peers
	path       string                   // of the log on each peer
	origin     string
	verifier   *mtc.Verifier
}

// query runs query for all peers that are not in responses, adds the results, and then calls done. It runs on the loop.
func (p *peerSet) query(responses peerResponses, query peerQuery, done func()) {
	remaining := 1
	finishOne := func() {
		if remaining--; remaining == 0 {
			done()
		}
	}
	for index, peer := range p.transports {
		if _, hasResponded := responses[index]; hasResponded {
			continue
		}
		remaining++
		query(peer, func(checkpoint *mtc.SignedCheckpoint, err error) {
			if err == nil {
				responses[index] = checkpoint
			}
			finishOne()
		})
	}
	finishOne()
}

func (p *peerSet) fetchCosignedCheckpoint(peer mirrorclient.Transport, done func(*mtc.SignedCheckpoint, error)) {
	mirrorclient.FetchCheckpoint(p.loop, peer, p.path, p.origin, p.verifier, func(checkpoint *mtc.SignedCheckpoint, err error) {
		if errors.Is(err, mirrorclient.ErrForbidden) {
			err = nil // A bucket's status for a missing key. checkQuorum trusts it no more than a 404.
		}
		done(checkpoint, err)
	})
}

func (p *peerSet) fetchPendingCheckpoint(peer mirrorclient.Transport, done func(*mtc.SignedCheckpoint, error)) {
	mirrorclient.FetchPendingCheckpoint(p.loop, peer, p.origin, p.verifier, func(checkpoint *mtc.SignedCheckpoint, err error) {
		if errors.Is(err, errors.ErrUnsupported) {
			p.fetchCosignedCheckpoint(peer, done)
			return
		}
		done(cmp.Or(checkpoint, new(mtc.SignedCheckpoint)), err)
	})
}

// mergeResponses returns the minimum size of responses, with at least size.
func (p *peerSet) mergeResponses(responses peerResponses, size uint64) *minimumSize {
	merged := &minimumSize{size: size}
	for index := range p.transports {
		merged.addCheckpoint(responses[index])
	}
	return merged
}

// checkQuorum returns nil if responses has a peer quorum. In a log that isUsed, a peer without a checkpoint does not
// count, because a gateway may have responded in its place.
func (p *peerSet) checkQuorum(responses peerResponses, isUsed bool) error {
	mirrorCount, responseCount := len(p.transports)+1, 0
	for index := range responses {
		if !responses.isEmpty(index) || !isUsed {
			responseCount++
		}
	}
	if quorum := min(len(p.transports), mirrorCount-mirrorCount/2); responseCount < quorum {
		return fmt.Errorf("%d of %d peers have reported their checkpoints, expected %d", responseCount, len(p.transports), quorum)
	}
	return nil
}

// haveAllResponded reports whether responses has a response of each peer itself.
func (p *peerSet) haveAllResponded(responses peerResponses) bool {
	for index := range p.transports {
		if responses[index] == nil {
			return false
		}
	}
	return true
}
