package quota

import (
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/rpc"
)

const (
	// ownerCount is the number of frontends that count each subject, so that the loss of one loses no count.
	ownerCount = 2
	// A frontend sends this many settlements per second at once, and collects the others in lists.
	promptChargeRate, promptChargeBurst = 100, 200
	// chargeInterval is the shortest mean time between a frontend's lists, to all peers together.
	// Their cost therefore does not grow with the cluster (journal/rpc-and-quotas.md).
	chargeInterval = 4 * time.Millisecond
	callTimeout    = time.Second
)

// peer is a frontend that counts some subjects, possibly this one.
type peer struct {
	number uint16
	caller rpc.Caller
	// isFailing is set from a failed call, after which the peer may lack counts, until it has refreshed them.
	isFailing, isRefreshing atomic.Bool
	// isSlow is set permanently once a batch of pages has failed. Pages are then copied in sequence.
	isSlow atomic.Bool
	// isCopied is set once this frontend has copied its counts from the peer.
	isCopied         atomic.Bool
	failedProbeCount int // only Run uses it

	mutex   sync.Mutex
	pending []settlement
}

// computeWeight orders the frontends for the subject with key (rendezvous hashing), so that adding or removing one
// leaves each subject at least one of its owners. The mixer of SplitMix64 is a bijection, so weights are distinct.
func computeWeight(key uint64, number uint16) uint64 {
	weight := key + uint64(number)*0x9e3779b97f4a7c15
	weight = (weight ^ weight>>30) * 0xbf58476d1ce4e5b9
	weight = (weight ^ weight>>27) * 0x94d049bb133111eb
	return weight ^ weight>>31
}

// findOwners returns the frontends with the highest weights for key among those that do not fail, the highest first. The rest is nil.
func (s *settings) findOwners(key uint64) (owners [ownerCount]*peer) {
	for _, candidate := range s.frontends {
		if candidate.isFailing.Load() {
			continue
		}
		for rank := 0; rank < ownerCount && candidate != nil; rank++ {
			if owners[rank] == nil || computeWeight(key, candidate.number) > computeWeight(key, owners[rank].number) {
				owners[rank], candidate = candidate, owners[rank]
			}
		}
	}
	return owners
}

// hasRankOf reports whether the frontend with number has at least the weight of last, which may be nil, for the subject with key.
func hasRankOf(key uint64, number uint16, last *peer) bool {
	return last == nil || computeWeight(key, number) >= computeWeight(key, last.number)
}

// addSettlement sends added within delay.
func (l *Limiter) addSettlement(p *peer, added settlement, delay time.Duration) {
	if delay == 0 || p.number == l.number {
		l.sendSettlements(p, []settlement{added})
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pending = append(p.pending, added); len(p.pending) == 1 {
		time.AfterFunc(delay, func() {
			p.mutex.Lock()
			list := p.pending
			p.pending = make([]settlement, 0, len(list))
			p.mutex.Unlock()
			l.sendSettlements(p, list)
		})
	}
}

func (l *Limiter) sendSettlements(p *peer, list []settlement) {
	if p.number == l.number {
		l.ledger.settle(list)
		return
	}
	settleSubjects.Go(p.caller, &settlementList{list}, callTimeout, func(_ *rpc.Empty, err error) {
		if err != nil {
			p.isFailing.Store(true)
		}
	})
}
