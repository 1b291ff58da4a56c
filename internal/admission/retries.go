package admission

import (
	"hash/maphash"
	"time"
)

const (
	retryTableSize = 1 << 18
	// A second rejection makes an order late, so retries get retryWeight turns for one of first attempts, and their
	// queue is retryCapacityFactor times as long (journal/backlog.md).
	retryWeight, retryCapacityFactor = 16, 4
	// One client's retries go ahead for 1/retryShareDivisor of the cost of all admitted requests, in bursts of
	// retryBurstPerCPU. More would let a flood starve first attempts.
	retryShareDivisor, retryBurstPerCPU = 5, 200 * time.Millisecond
	// From lateAge after its first attempt an order cannot finish within 10 s, and no longer goes ahead. After
	// maxAttemptAge it counts as new (journal/fixes/overload/late-orders-sustained-the-backlog.md).
	lateAge, maxAttemptAge = 7 * time.Second, time.Minute
)

// retryTable recognizes a request that has met an exhausted budget before. It is direct-mapped by the hash of
// a requestKey. A displaced request counts as new.
type retryTable struct {
	// hashKey has a random seed, except in tests that must be reproducible.
	hashKey func(requestKey) uint64
	entries [retryTableSize]firstAttempt
	// admittedCost is the sum over all requests and retries. repaidAt is its value at which a client's share is whole
	// again, by the hash of that client.
	admittedCost time.Duration
	repaidAt     [counterCount]time.Duration
}

type firstAttempt struct{ tag, unixSeconds uint32 }

type requestKey struct {
	client  Client
	path    string
	payload []byte
}

func newKeyHasher() func(requestKey) uint64 {
	type digest struct {
		client      Client
		path        string
		payloadHash uint64
	}
	seed := maphash.MakeSeed()
	return func(key requestKey) uint64 {
		return maphash.Comparable(seed, digest{key.client, key.path, maphash.Bytes(seed, key.payload)})
	}
}

// recordAttempt reports whether the same request was recorded before, and the time since then.
func (t *retryTable) recordAttempt(work *Work, now time.Time) (isRetry bool, age time.Duration) {
	hash := t.hashKey(requestKey{work.Client, work.Path, work.Payload})
	entry, attempt := &t.entries[hash%retryTableSize], firstAttempt{uint32(hash >> 32), uint32(now.Unix())}
	work.attempt, age = entry, time.Duration(attempt.unixSeconds-entry.unixSeconds)*time.Second
	if entry.tag != attempt.tag || age > maxAttemptAge {
		*entry = attempt
		return false, 0
	}
	return true, age
}

// shouldDeferOrder reports whether a rejection makes an order late, so that an early retry would only make others late too.
func (c *Controller) shouldDeferOrder(client Client, isRepeated bool) bool {
	if c.ceiling.isActive() && !c.majority.isOther(client) {
		return true
	}
	retryCount := c.queues[retry].root.size
	return retryCount >= retryCapacityFactor*c.queueLength/2 || isRepeated && retryCount+c.queues[Request].root.size >= c.queueLength/8
}

// promoteRetry reports whether work repeats a request and may go ahead of first attempts. Anybody can repeat
// one, so a network without a reward pays from its allowance, and only while few of its requests wait.
func (c *Controller) promoteRetry(work *Work, now time.Time) bool {
	if work.Kind != Request || work.Path == "" {
		return false
	}
	var age time.Duration
	work.IsRepeated, age = c.retries.recordAttempt(work, now)
	work.isDeferred = work.IsOrder && c.shouldDeferOrder(work.Client, work.IsRepeated)
	if !work.IsRepeated || work.IsOrder && age >= lateAge {
		return false
	}
	hasReward := *c.findReward(work.Client) > 0
	if !hasReward && (work.IsInCommonShare() || c.queues[Request].getNetworkSize(work.Client)+c.queues[retry].getNetworkSize(work.Client) >= minRetryBacklog) {
		return false
	}
	client := work.Client
	if c.hasOtherNetworks(client) {
		client.Account = 0
	}
	burst := retryBurstPerCPU * time.Duration(c.cpuCount)
	return c.retries.spendShare(client, work.Cost, burst) && (hasReward || c.priorities.spendAllowance(work, now))
}

// spendShare reports false if the retries of client have exceeded their part of the admitted requests by burst.
func (t *retryTable) spendShare(client Client, cost, burst time.Duration) bool {
	repaidAt := &t.repaidAt[t.hashKey(requestKey{client: client})%counterCount]
	if *repaidAt-t.admittedCost >= burst*retryShareDivisor {
		return false
	}
	*repaidAt = max(*repaidAt, t.admittedCost) + cost*retryShareDivisor
	return true
}

// SelectRetryAfter returns the seconds after which a client should repeat work, which was rejected after waitTime. sample is
// a random number that spreads the retries. A first rejection delays a request by 2 to 4 s in all, which leaves an order
// time for slow sites. Further ones show a lasting overload, in which frequent retries would only take CPU time.
// A deferred order stays away for 10 to 30 s, in which the backlog can drain.
func (w *Work) SelectRetryAfter(waitTime time.Duration, sample uint32) int {
	if w.isDeferred {
		return 10 + int(sample%21)
	}
	if w.IsRepeated {
		return 2 + int(sample%4)
	}
	return max(2+int(sample%3)-int(waitTime/time.Second), 1)
}
