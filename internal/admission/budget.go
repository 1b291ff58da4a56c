package admission

import (
	"math"
	"time"
)

const (
	tickInterval = 10 * time.Millisecond

	// The initial budget is admitted before any delay is known, so it does not grow with the CPU count.
	minBudget, initialBudget = 4 * time.Millisecond, 32 * time.Millisecond
	// maxBudgetPerCPU keeps work that is cheaper than its estimate from inflating the budget.
	maxBudgetPerCPU = 16 * tickInterval

	// targetDelay is the mean wait for the CPU under overload. An order waits about ten times.
	targetDelay = 40 * time.Millisecond
	// A longer delay is mostly a pause, such as a collection, for which the long tick has already made room.
	maxDelaySample = 3 * targetDelay
	// smoothingTime spans a certification round, whose certificates all need the CPU at once.
	smoothingTime = 250 * time.Millisecond
	// A tick that is late by less than idleDelay shows an idle CPU, whatever a pause has added to the mean.
	idleDelay = 4 * time.Millisecond
	// growthFactor is the factor by which an idle CPU raises the budget in one tick.
	growthFactor = 1.05
	// A process that uses less than fullShare of its CPUs during a late tick is being denied CPU time. The rest may be the
	// usual work of the kernel and of other processes (journal/severe-cpu-shortage.md).
	fullShare = 0.5
	// Admitting less does not shorten the pauses of a host, so a delay is weighted by the availability, but at least by minDelayWeight.
	minDelayWeight = 1.0 / 3
	// Above maxMeanShortage the process is starved.
	maxMeanShortage = 0.4
)

// budget is the cost that a Controller admits per tick.
type budget struct {
	size, maxSize time.Duration
	// balance is what is left in this tick. A negative balance is taken from later ticks.
	balance time.Duration
}

func (b *budget) isHalfUsed() bool { return b.balance <= b.size/2 }

func (b *budget) getGrowthFactor() float64 {
	return growthFactor + float64(time.Millisecond)/float64(b.size)
}

// refill multiplies the size by factor, and starts a tick.
func (b *budget) refill(factor float64) {
	b.size = min(max(time.Duration(float64(b.size)*factor), minBudget), b.maxSize)
	b.balance = min(b.balance, 0) + b.size
}

// cpuBudget follows the wait for the CPU. A tick lasts longer by that wait, so a constant size already lowers
// the rate as the CPU's queue grows. The size only corrects the mean, slowly enough not to oscillate, although
// most of an order's work comes half a second after its admission.
type cpuBudget struct {
	budget
	meanDelay time.Duration
	// meanShortage is 1 minus the mean availability.
	meanShortage float64
}

func (b *cpuBudget) isStarved() bool { return b.meanShortage > maxMeanShortage }

// estimateAvailability returns the fraction of their usual time that cpuCount CPUs have given the process, which
// has used cpuTime in a tick that was late by delay.
func estimateAvailability(delay, cpuTime time.Duration, cpuCount int64) float64 {
	if delay < tickInterval { // The process may have needed no more, and the kernel counts CPU time too coarsely.
		return 1
	}
	return min(cpuTime.Seconds()/(fullShare*float64(cpuCount)*(tickInterval+delay).Seconds()), 1)
}

// renew starts a tick after one that was late by delay. target is the mean delay to aim at, and availability is from estimateAvailability.
func (b *cpuBudget) renew(delay, target time.Duration, availability float64) {
	elapsed := (tickInterval + delay).Seconds()
	sample := min(time.Duration(float64(delay)*max(availability, minDelayWeight)), maxDelaySample)
	weight := elapsed / (smoothingTime.Seconds() + elapsed)
	b.meanDelay += time.Duration(float64(sample-b.meanDelay) * weight)
	b.meanShortage += (1 - availability - b.meanShortage) * weight
	// In one second the size changes by the ratio of target to the mean delay.
	factor := math.Pow(float64(target)/float64(max(b.meanDelay, idleDelay)), min(elapsed, 1))
	switch {
	case b.balance > 0:
		factor = min(factor, 1)
	case delay < idleDelay:
		factor = b.getGrowthFactor()
	case b.balance < -b.size: // This tick admits nothing in any case, and a smaller size would outlast the debt.
		factor = max(factor, 1)
	}
	b.refill(factor)
}
