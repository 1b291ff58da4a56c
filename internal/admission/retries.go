package admission

import (
	"hash/maphash"
	"time"
)

const (
	retryTableSize = 1 << 18
	// A second refusal makes an order late, so retries get retryWeight turns for one of first attempts, and their
	// queue is retryCapacityFactor times as long (journal/backlog.md).
	retryWeight, retryCapacityFactor = 16, 4
	// One client's retries go ahead for 1/retryShareDivisor of the cost of all admitted requests, in bursts of
	// retryBurstPerCPU. More would let a flood starve first attempts.
	retryShareDivisor, retryBurstPerCPU = 5, 200 * time.Millisecond
)

// retryTable recognizes a request that has met an exhausted budget before. It is direct-mapped by the hash of
// a requestKey. A displaced request counts as new.
type retryTable struct {
	seed maphash.Seed
	tags [retryTableSize]uint32
	// admittedCost is the sum over all requests and retries. repaidAt is its value at which a client's share is whole
	// again, by the hash of that client.
	admittedCost time.Duration
	repaidAt     [counterCount]time.Duration
}

type requestKey struct {
	client      Client
	path        string
	payloadHash uint64
}

// recordAttempt reports whether the same request was recorded before.
func (t *retryTable) recordAttempt(work *Work) (isRetry bool) {
	hash := maphash.Comparable(t.seed, requestKey{work.Client, work.Path, maphash.Bytes(t.seed, work.Payload)})
	entry, tag := &t.tags[hash%retryTableSize], uint32(hash>>32)
	isRetry, *entry = *entry == tag, tag
	return isRetry
}

// promoteRetry reports whether work repeats a request and may go ahead of first attempts. Anybody can repeat
// one, so a network without a reward pays from its allowance.
func (g *Gate) promoteRetry(work *Work, now time.Time) bool {
	work.IsRepeated = work.Kind == Request && work.Path != "" && g.retries.recordAttempt(work)
	if !work.IsRepeated {
		return false
	}
	holder := work.Client
	if g.hasOtherNetworks(holder) {
		holder.Account = 0
	}
	burst := retryBurstPerCPU * time.Duration(g.cpuCount)
	return g.retries.spendShare(holder, work.Cost, burst) && (*g.findReward(work.Client) > 0 || g.priorities.spendAllowance(work, now))
}

// spendShare reports false if the retries of holder have exceeded their part of the admitted requests by burst.
func (t *retryTable) spendShare(holder Client, cost, burst time.Duration) bool {
	repaidAt := &t.repaidAt[maphash.Comparable(t.seed, holder)%counterCount]
	if *repaidAt-t.admittedCost >= burst*retryShareDivisor {
		return false
	}
	*repaidAt = max(*repaidAt, t.admittedCost) + cost*retryShareDivisor
	return true
}

// SelectRetryAfter returns the seconds after which a client should repeat work, which was refused after waitTime. draw is
// a random number that spreads the retries. A first refusal delays a request by 2 to 4 s in all, which leaves an order
// time for slow sites. Further ones show a lasting overload, in which frequent retries would only take CPU time.
func (w *Work) SelectRetryAfter(waitTime time.Duration, draw uint32) int {
	if w.IsRepeated {
		return 2 + int(draw%4)
	}
	return max(2+int(draw%3)-int(waitTime/time.Second), 1)
}
