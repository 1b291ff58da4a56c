package quota

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/rpc"
)

const (
	// ownerCount is the number of frontends that count each subject, so that the loss of one loses no count.
	ownerCount = 2
	// A frontend sends this many charges per second at once, and collects the others in lists.
	promptChargeRate, promptChargeBurst = 100, 1000
	// maxChargeWait bounds the time for which a request waits for the owners of a prompt charge.
	maxChargeWait = time.Second
	// chargeInterval is the shortest mean time between a frontend's lists, to all peers together.
	// Their cost therefore does not grow with the cluster (journal/rpc-and-quotas.md).
	chargeInterval = 4 * time.Millisecond
	callTimeout    = 2 * time.Second
)

// peer is a frontend that counts some subjects.
type peer struct {
	number   uint16
	caller   rpc.Caller
	settings *settings // which list this peer
	// hasTimedOut is true if the last call took maxChargeWait. Requests then do not wait for this peer.
	hasTimedOut atomic.Bool

	mutex   sync.Mutex
	pending []charge
}

// computeWeight orders the frontends for the subject with key (rendezvous hashing), so that adding or removing one
// leaves each subject at least one of its owners. The mixer of SplitMix64 is a bijection, so weights are distinct.
func computeWeight(key uint64, number uint16) uint64 {
	weight := key + uint64(number)*0x9e3779b97f4a7c15
	weight = (weight ^ weight>>30) * 0xbf58476d1ce4e5b9
	weight = (weight ^ weight>>27) * 0x94d049bb133111eb
	return weight ^ weight>>31
}

// findOwner returns the frontend that has rank, from 0, for the subject with key. rank must be below their number.
func (s *settings) findOwner(key uint64, rank int) (owner *peer) {
	limit := uint64(math.MaxUint64)
	for range rank + 1 {
		var highest uint64
		for _, frontend := range s.frontends {
			if weight := computeWeight(key, frontend.number); weight >= highest && weight <= limit {
				owner, highest = frontend, weight
			}
		}
		limit = highest - 1
	}
	return owner
}

// isOwner reports whether the frontend with number counts the subject with key while all are reachable.
func (s *settings) isOwner(key uint64, number uint16) bool {
	rank, weight := 0, computeWeight(key, number)
	for i := 0; i < len(s.frontends) && rank < ownerCount; i++ {
		if computeWeight(key, s.frontends[i].number) > weight {
			rank++
		}
	}
	return rank < ownerCount
}

// promptResult receives one element for each copy of a charge that a request waits for.
type promptResult struct{ settled chan struct{} }

func newPromptResult(copyCount int) *promptResult {
	return &promptResult{make(chan struct{}, copyCount)}
}

// settleCopy and wait do nothing on a nil result.
func (r *promptResult) settleCopy() {
	if r != nil {
		r.settled <- struct{}{}
	}
}

func (r *promptResult) wait() {
	if r == nil {
		return
	}
	timeout := time.After(maxChargeWait)
	for range cap(r.settled) {
		select {
		case <-r.settled:
		case <-timeout:
			return
		}
	}
}

// sendCharge sends added to the frontend of its rank, if there is one: at once if result is not nil, or else in a list.
func (s *settings) sendCharge(added charge, result *promptResult) {
	if added.rank >= len(s.frontends) {
		result.settleCopy()
		return
	}
	owner := s.findOwner(added.Key, added.rank)
	if result != nil {
		if owner.hasTimedOut.Load() {
			result.settleCopy()
			result = newPromptResult(1)
		}
		owner.sendList([]charge{added}, result)
		return
	}
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	owner.pending = append(owner.pending, added)
	if len(owner.pending) == 1 {
		time.AfterFunc(time.Duration(len(s.frontends))*chargeInterval, owner.sendPending)
	}
}

func (p *peer) sendPending() {
	p.mutex.Lock()
	charges := p.pending
	p.pending = make([]charge, 0, len(charges))
	p.mutex.Unlock()
	p.sendList(charges, nil)
}

// sendList passes the charges that p does not acknowledge to later ranks. The copies of a charge use disjoint ranks,
// so no frontend counts it twice, and one copy reaches at least the sender itself. With a result, charges has one element.
func (p *peer) sendList(charges []charge, result *promptResult) {
	startTime := time.Now()
	chargeSubjects.Go(p.caller, &chargeList{charges}, callTimeout, func(reply *chargeReply, err error) {
		p.hasTimedOut.Store(time.Since(startTime) >= maxChargeWait)
		if err != nil {
			for _, failed := range charges {
				failed.rank += ownerCount
				p.settings.sendCharge(failed, result)
			}
			return
		}
		for i := range reply.Blocks {
			p.settings.limiter.applyBlock(&reply.Blocks[i])
		}
		result.settleCopy()
	})
}
