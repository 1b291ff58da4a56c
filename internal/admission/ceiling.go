package admission

import "time"

const (
	// An overload is sustained once less than half of the offered work was admitted in each of sustainedSampleCount samples.
	ceilingSampleInterval, sustainedSampleCount = time.Second, 5
	// The ceiling is ceilingFactor times the peak rate, which loses peakDecayFactor in each sample.
	ceilingFactor, peakDecayFactor = 1.1, 0.97
	// ceilingBurstTime spans a certification round, during a part of which the CPU budget admits nothing.
	ceilingBurstTime = smoothingTime
)

// rateCeiling keeps the rate of requests near its recent peak during a sustained overload. When a shard or the sequencer
// stalls, the CPU is idle, and its budget would admit all that is offered. The later steps of those orders
// would then displace the new orders of every client for seconds (journal/fixes/overload/flood-after-a-stall.md).
type rateCeiling struct {
	sampleStart, lastTick     time.Time
	admittedCost, offeredCost time.Duration // since sampleStart
	overloadedCount           int           // consecutive samples
	peakRate                  float64       // admitted cost per time
	refundedCost              time.Duration // since lastTick
	balance                   time.Duration
}

func (c *rateCeiling) isActive() bool { return c.overloadedCount >= sustainedSampleCount }

func (c *rateCeiling) hasBalance() bool { return !c.isActive() || c.balance > 0 }

func (c *rateCeiling) spend(cost time.Duration) {
	c.admittedCost += cost
	if c.isActive() {
		c.balance -= cost
	}
}

// ReportCertification returns the cost of a certified order to the ceiling. It shows that nothing stalls, so an idle CPU is spare capacity.
func (c *Controller) ReportCertification(cost time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ceiling.isActive() {
		c.ceiling.refundedCost += cost
	}
}

func (c *rateCeiling) renew(now time.Time) {
	if elapsed := now.Sub(c.sampleStart); elapsed >= ceilingSampleInterval {
		if c.overloadedCount++; c.offeredCost <= 2*c.admittedCost {
			c.overloadedCount = 0
		}
		c.peakRate = max(c.peakRate*peakDecayFactor, float64(c.admittedCost)/float64(elapsed))
		c.sampleStart, c.admittedCost, c.offeredCost = now, 0, 0
	}
	rate := ceilingFactor * c.peakRate
	c.balance = min(c.balance+c.refundedCost+time.Duration(rate*float64(min(now.Sub(c.lastTick), ceilingBurstTime))), time.Duration(rate*float64(ceilingBurstTime)))
	c.lastTick, c.refundedCost = now, 0
}
