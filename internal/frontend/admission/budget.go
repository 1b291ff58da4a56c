package admission

import (
	"math"
	"time"
)

const (
	minBudget = 4
	// The initial CPU budget is admitted before any delay is known, so it does not grow with the CPU count.
	initialCPUBudget = 32
	// The backend sets no limit before its first congestion.
	initialBackendBudget = math.MaxInt32

	// targetDelay is the mean wait for the CPU under overload. An order waits about ten times.
	targetDelay = 40 * time.Millisecond
	// smoothingTime spans a certification round, whose certificates all need the CPU at once.
	smoothingTime = 250 * time.Millisecond
	// In one adjustmentTime the CPU budget changes by the ratio of targetDelay to the mean delay.
	adjustmentTime = time.Second
	// A tick that is late by less than idleDelay shows an idle CPU, whatever a pause has added to the mean.
	idleDelay = 4 * time.Millisecond

	// The factors by which a budget changes in one tick.
	congestionFactor, growthFactor = 0.85, 1.05
)

// budget is a number of admissions per tick.
type budget struct {
	size float64
	// tokens is what is left in this tick. A negative number is taken from later ticks.
	tokens int
}

func newBudget(size int) budget { return budget{size: float64(size), tokens: size} }

func (b *budget) isHalfUsed() bool { return float64(b.tokens) <= b.size/2 }

// refill sets the size, and replaces the unused tokens.
func (b *budget) refill(size float64) {
	b.size = max(size, minBudget)
	b.tokens = min(b.tokens, 0) + int(b.size)
}

// cpuBudget follows the wait for the CPU. A tick lasts longer by that wait, so a constant size
// already lowers the rate as the CPU's queue grows. The size only corrects the mean, slowly enough
// not to oscillate, although most of an order's work comes half a second after its admission.
type cpuBudget struct {
	budget
	meanDelay time.Duration
}

// renew starts a tick, with a size of at least minSize, after one that was late by delay.
func (b *cpuBudget) renew(delay time.Duration, minSize int) {
	elapsed := (tickInterval + delay).Seconds()
	b.meanDelay += time.Duration(float64(delay-b.meanDelay) * elapsed / (smoothingTime.Seconds() + elapsed))
	size, factor := b.size, math.Pow(float64(targetDelay)/float64(max(b.meanDelay, idleDelay)), min(elapsed/adjustmentTime.Seconds(), 1))
	switch {
	case b.tokens <= 0 && delay < idleDelay:
		size = size*growthFactor + 1
	case b.tokens <= 0 || factor < 1:
		size *= factor
	}
	b.refill(max(size, float64(minSize)))
}

// backendBudget follows the congestion of the shards and validations.
type backendBudget struct {
	budget
	congested bool // during this tick
}

func (b *backendBudget) renew() {
	size := b.size
	switch {
	case b.congested:
		// A size far above the demand would take many ticks to have an effect.
		size = min(size*congestionFactor, 2*(size-float64(b.tokens)))
	case b.isHalfUsed():
		size = size*growthFactor + 1
	}
	b.congested = false
	b.refill(size)
}
