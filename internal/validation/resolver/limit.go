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
	// A longer path raises the lookups in progress once, within settlingDuration. In an overload they then grow by minBacklogGrowth.
	settlingDuration, minBacklogGrowth = 750 * time.Millisecond, 1.5
	// After a delay of steadyDuration without it, that growth must last for drainDuration, in which the backlog of a pause ends.
	steadyDuration, drainDuration = 5 * time.Second, 3 * time.Second
	// A delay that lasts for baselineDuration at minLimit becomes the baseline. That outlasts the backlogs of the resolvers' other clients.
	baselineDuration = 30 * time.Second
	// So does one that stays below probeTimeout for measuredBaselineDuration. Such a backlog would lose a probe or delay it further.
	measuredBaselineDuration = 3 * time.Second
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

// limitController contains the state of adjustLimit.
type limitController struct {
	maxCount int64 // 0 means no limit
	// delayDuration is the time for which the delay has been high without a limit, or at minLimit. idleDuration is that without a need for the limit.
	delayDuration, idleDuration time.Duration
	measuredDuration            time.Duration // the end of delayDuration at minLimit in which the delay was below probeTimeout
	growthDuration              time.Duration // for which the lookups in progress have exceeded settledCount by minBacklogGrowth
	settledCount                int64         // the lookups in progress after settlingDuration
}

// limitSample describes one interval of minProbeInterval.
type limitSample struct {
	delay                time.Duration
	pendingCount         int64
	hasAnswer, isReached bool
}

// adjustLimit moves the limit towards the one at which queries wait for targetQueueDelay, until Close.
func (c *Client) adjustLimit() {
	var controller limitController
	for l := &c.limit; timeutil.Sleep(c.ctx, minProbeInterval) == nil; {
		sample := limitSample{c.getQueueDelay(), l.pendingCount.Load(), l.hasAnswer.Swap(false), l.isReached.Swap(false)}
		if controller.maxCount == 0 {
			controller.detectOverload(sample)
		} else {
			controller.updateLimit(sample)
		}
		l.maxCount.Store(controller.maxCount)
		l.admittedCount.Store(0)
		hasNewBaseline := controller.maxCount > 0 && controller.delayDuration == baselineDuration
		hasMeasuredBaseline := controller.measuredDuration == measuredBaselineDuration
		for _, m := range c.monitors {
			if hasNewBaseline || hasMeasuredBaseline && m.getHealth().latency < probeTimeout {
				m.resetMinLatency()
			}
			if controller.maxCount > 0 || controller.delayDuration > 0 {
				m.requestProbe()
			}
		}
		if hasNewBaseline || hasMeasuredBaseline {
			controller.delayDuration, controller.measuredDuration = 0, 0
		}
	}
}

func (c *limitController) detectOverload(sample limitSample) {
	isDelayed := sample.delay >= 2*targetQueueDelay && sample.pendingCount >= minStartCount
	if isDelayed && !sample.hasAnswer { // That may be an outage, or a gap between the bursts of an overloaded resolver.
		return
	}
	c.delayDuration = extendDuration(c.delayDuration, isDelayed)
	if c.delayDuration == settlingDuration {
		c.settledCount = sample.pendingCount
	}
	hasGrown := c.delayDuration >= overloadDuration && float64(sample.pendingCount) >= minBacklogGrowth*float64(c.settledCount)
	c.growthDuration = extendDuration(c.growthDuration, hasGrown)
	if hasGrown && (c.delayDuration < steadyDuration || c.growthDuration >= drainDuration) {
		*c = limitController{maxCount: sample.pendingCount / maxReduction}
	}
}

func (c *limitController) updateLimit(sample limitSample) {
	ratio := min(max(float64(targetQueueDelay)/float64(sample.delay+1), 1.0/maxReduction), maxGrowth)
	isDraining := sample.pendingCount > 2*c.maxCount
	if ratio > 1 && sample.isReached || ratio < 1 && !isDraining {
		c.maxCount = max(int64(float64(c.maxCount)*math.Pow(ratio, minProbeInterval.Seconds())), minLimit)
	}
	if isAtMinimum := ratio < 1 && c.maxCount == minLimit; !isAtMinimum || sample.hasAnswer && sample.pendingCount < minStartCount {
		c.delayDuration = extendDuration(c.delayDuration, isAtMinimum)
		c.measuredDuration = extendDuration(c.measuredDuration, isAtMinimum)
	}
	if sample.delay >= probeTimeout {
		c.measuredDuration = 0
	}
	if c.idleDuration = extendDuration(c.idleDuration, !sample.isReached && ratio >= 1); c.idleDuration >= overloadDuration {
		*c = limitController{}
	}
}

// extendDuration returns how long a condition has been true, after one more interval.
func extendDuration(duration time.Duration, isTrue bool) time.Duration {
	if !isTrue {
		return 0
	}
	return duration + minProbeInterval
}

// getQueueDelay returns the time that a query waits at the least loaded usable resolver. No subscriber can influence it, except by a real overload.
func (c *Client) getQueueDelay() time.Duration {
	delay := probeTimeout
	for _, server := range *c.servers.Load() {
		h := c.monitors[server].getHealth()
		isBeyondRange := h.latency >= probeTimeout && h.minLatency < probeTimeout
		// A working resolver is in an outage if it drops most recursions.
		if !isBeyondRange && (h.state != Working || !h.isInOutage) {
			delay = min(delay, max(h.latency-h.minLatency, 0))
		}
	}
	return delay
}
