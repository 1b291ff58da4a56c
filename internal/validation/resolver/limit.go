package resolver

import (
	"math"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/timeutil"
)

const (
	// targetQueueDelay is below the delays at which a stream closes and a query is retransmitted, which both add load.
	targetQueueDelay = 150 * time.Millisecond
	// In one second the limit changes by the ratio of targetQueueDelay to the observed delay, within these factors.
	maxReduction, maxGrowth = 3, 2
	// The limit starts after overloadDuration with twice targetQueueDelay, and with at least minStartCount lookups in progress.
	// It ends after overloadDuration in which it was never reached.
	overloadDuration        = 2 * time.Second
	minStartCount, minLimit = 512, 64
)

// lookupLimit is the number of lookups in progress from which the resolvers can take no new work. Lookups themselves never wait
// for it, so that admitted orders finish (journal/fixes/overload/resolver-overload-collapse.md).
type lookupLimit struct {
	pendingCount atomic.Int64
	maxCount     atomic.Int64 // 0 means no limit
	// These describe the time since the last adjustment.
	hasAnswer, isReached atomic.Bool
	admittedCount        atomic.Int64
}

func (l *lookupLimit) recordResult(err error) {
	l.pendingCount.Add(-1)
	if err == nil && !l.hasAnswer.Load() {
		l.hasAnswer.Store(true)
	}
}

// AdmitWork reports whether the resolvers can take one more job of a few lookups. An outage of the resolvers alone never makes that false.
func (c *Client) AdmitWork() bool {
	l := &c.limit
	maxCount := l.maxCount.Load()
	// Neither the jobs that have yet to start their lookups nor, without a usable resolver, the failed ones show in pendingCount.
	if maxCount == 0 || l.pendingCount.Load() < maxCount && len(*c.servers.Load()) > 0 && l.admittedCount.Add(1) <= maxCount {
		return true
	}
	l.isReached.Store(true)
	return false
}

// adjustLimit moves the limit towards the one at which queries wait for targetQueueDelay, until Close.
func (c *Client) adjustLimit() {
	var duration time.Duration // of an overload without a limit, or of a limit that is not reached
	for l := &c.limit; timeutil.Sleep(c.ctx, minProbeInterval) == nil; {
		delay, hasAnswer, isReached := c.getQueueDelay(), l.hasAnswer.Swap(false), l.isReached.Swap(false)
		pendingCount, maxCount := l.pendingCount.Load(), l.maxCount.Load()
		isChangeDue := !isReached && delay <= targetQueueDelay
		if maxCount == 0 {
			isChangeDue = delay >= 2*targetQueueDelay && hasAnswer && pendingCount >= minStartCount
		}
		if duration += minProbeInterval; !isChangeDue {
			duration = 0
		}
		ratio := min(max(float64(targetQueueDelay)/float64(delay+1), 1.0/maxReduction), maxGrowth)
		switch {
		case duration >= overloadDuration && maxCount == 0:
			maxCount, duration = pendingCount/maxReduction, 0
		case duration >= overloadDuration:
			maxCount, duration = 0, 0
		case maxCount > 0 && (ratio > 1 && isReached || ratio < 1 && pendingCount <= 2*maxCount): // A larger backlog is still draining.
			maxCount = max(int64(float64(maxCount)*math.Pow(ratio, minProbeInterval.Seconds())), minLimit)
		}
		l.maxCount.Store(maxCount)
		l.admittedCount.Store(0)
		if maxCount > 0 || duration > 0 {
			for _, m := range c.monitors {
				m.requestProbe()
			}
		}
	}
}

// getQueueDelay returns the time that a query waits at the least loaded usable resolver. No subscriber can influence it, except by a real overload.
func (c *Client) getQueueDelay() time.Duration {
	delay := probeTimeout
	for _, server := range *c.servers.Load() {
		// A working resolver is in an outage if it drops most recursions.
		if h := c.monitors[server].getHealth(); h.state != Working || !h.isInOutage {
			delay = min(delay, max(h.latency-h.minLatency, 0))
		}
	}
	return delay
}
