// Package admission decides which new work an overloaded frontend accepts. Requests of accepted
// orders bypass it, so they get the CPU first. journal/admission-control.md explains the constants.
package admission

import (
	"context"
	"hash/maphash"
	"math"
	"runtime"
	"sync"
	"time"
)

const (
	// maxRequestWait and maxHandshakeWait are the longest waits for admission.
	maxRequestWait   = 2 * time.Second
	maxHandshakeWait = 10 * time.Second

	tickInterval = 10 * time.Millisecond
	// A tick that is later than targetDelay shows that requests queue for the CPU. An order passes
	// through that queue about ten times.
	targetDelay = 50 * time.Millisecond

	// The budget is the number of requests that are admitted per tick.
	minBudget = 4
	// The initial budget is admitted before any delay is known, so it does not grow with the CPU count.
	initialBudget = 32
	// A decrease is in proportion to the delay, within these bounds.
	minDecreaseFactor, maxDecreaseFactor = 0.5, 0.85
	increaseFactor                       = 1.05

	// More handshakes than requests are admitted, so that some new connections get a refusal and
	// carry their client's next request. The minimum applies when a shard has lowered the budget and
	// the CPU has time; it is more than a saturated CPU can do.
	handshakesPerRequest = 2
	minHandshakesPerCPU  = 16

	// A waiting request occupies an HTTP/1.1 connection, so its client opens another one, whose
	// handshake costs half as much as an order. The queue therefore holds under a second of work.
	queueLengthPerCPU, maxQueueLength = 512, 4096
	// Waiting handshakes count against that length, but leave 1/reservedDivisor of it to requests.
	reservedDivisor = 8
	// maxHandshakeQueueLength exceeds the connections that arrive during a leader election.
	maxHandshakeQueueLength = 32768
)

// Gate limits the rate of new requests and TLS handshakes to what the process and the shards can
// finish, and divides it evenly between the clients that are waiting. It is safe for concurrent use.
type Gate struct {
	queueLength, minHandshakeBudget int
	wake                            chan struct{}

	mutex                sync.Mutex
	budget               float64
	debt                 int // tokens that Charge has taken from later ticks
	congested            bool
	requests, handshakes fairQueue
}

// NewGate returns a gate, which needs a call of Run.
func NewGate() *Gate { return newGate(runtime.GOMAXPROCS(0)) }

func newGate(cpuCount int) *Gate {
	g := &Gate{
		queueLength: min(queueLengthPerCPU*cpuCount, maxQueueLength), minHandshakeBudget: minHandshakesPerCPU * cpuCount,
		wake: make(chan struct{}, 1), budget: initialBudget,
	}
	g.requests.seed, g.handshakes.seed = maphash.MakeSeed(), maphash.MakeSeed()
	g.requests.tokens, g.handshakes.tokens = initialBudget, handshakesPerRequest*initialBudget
	return g
}

// AdmitRequest reports, within about 2 s, whether a request of client may start new work.
func (g *Gate) AdmitRequest(client string) bool {
	g.mutex.Lock()
	return g.unlockAndWait(&g.requests, client, g.getRequestQueueLength())
}

// AdmitHandshake reports, within about 10 s, whether a TLS handshake of client may start.
func (g *Gate) AdmitHandshake(client string) bool {
	g.mutex.Lock()
	return g.unlockAndWait(&g.handshakes, client, maxHandshakeQueueLength)
}

func (g *Gate) getRequestQueueLength() int {
	return max(g.queueLength-g.handshakes.length, g.queueLength/reservedDivisor)
}

func (g *Gate) unlockAndWait(queue *fairQueue, client string, maxLength int) bool {
	if float64(queue.tokens) <= g.budget/2 {
		select {
		case g.wake <- struct{}{}:
		default:
		}
	}
	if queue.tokens > 0 {
		queue.tokens--
		g.mutex.Unlock()
		return true
	}
	admitted := queue.push(queue.selectBucket(client), maxLength)
	g.mutex.Unlock()
	return admitted != nil && <-admitted
}

// Charge counts an admitted request as count further ones, once it is known to start that much work.
// Otherwise even the minimum budget of large orders could exceed the capacity.
func (g *Gate) Charge(count int) {
	if count <= 0 {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	paid := min(count, g.requests.tokens)
	g.requests.tokens -= paid
	g.debt += count - paid
}

// ReportCongestion lowers the rate because a shard or the validations cannot keep up.
func (g *Gate) ReportCongestion() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.congested = true
}

// Run grants a new budget at each tick until ctx ends, and sleeps while the last one is hardly used.
// waitForCPU blocks for as long as a request that arrives now would wait to be read.
func (g *Gate) Run(ctx context.Context, waitForCPU func()) {
	for {
		select {
		case <-ctx.Done():
			g.stop()
			return
		case <-g.wake:
		}
		for waiting := true; waiting && ctx.Err() == nil; {
			startTime := time.Now()
			time.Sleep(tickInterval)
			waitForCPU()
			waiting = g.grantBudget(time.Since(startTime) - tickInterval)
		}
	}
}

// grantBudget adjusts the budget to delay, spends it, and reports whether waiters or debt remain.
func (g *Gate) grantBudget(delay time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case delay > targetDelay || g.congested:
		factor := min(max(float64(targetDelay)/float64(max(delay, 1)), minDecreaseFactor), maxDecreaseFactor)
		// A budget far above the demand would take many ticks to have an effect.
		g.budget = max(min(g.budget*factor, 2*(g.budget-float64(g.requests.tokens))), minBudget)
	case g.requests.length+g.handshakes.length > 0:
		g.budget = g.budget*increaseFactor + 1
	}
	g.congested = false

	g.handshakes.refuseExcess(maxHandshakeWait, maxHandshakeQueueLength)
	handshakeBudget := handshakesPerRequest * int(g.budget)
	if delay < tickInterval {
		handshakeBudget = max(handshakeBudget, g.minHandshakeBudget)
	}
	g.handshakes.grantTokens(handshakeBudget)
	g.requests.refuseExcess(maxRequestWait, g.getRequestQueueLength())
	paid := min(g.debt, int(g.budget))
	g.debt -= paid
	g.requests.grantTokens(int(g.budget) - paid)
	return g.requests.length+g.handshakes.length+g.debt > 0
}

// stop refuses all waiters and admits all later arrivals, which then meet the closed frontend.
func (g *Gate) stop() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, queue := range []*fairQueue{&g.requests, &g.handshakes} {
		queue.refuseExcess(0, 0)
		queue.tokens = math.MaxInt
	}
}
