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

	// A waiting request occupies an HTTP/1.1 connection, so its client opens another one, whose
	// handshake costs as much as an order. The queue therefore holds under a second of work.
	queueLengthPerCPU, maxQueueLength = 512, 4096
	// Waiting handshakes count against that length, but leave 1/reservedDivisor of it to requests.
	reservedDivisor = 8
	// maxHandshakeQueueLength exceeds the connections that arrive during a leader election.
	maxHandshakeQueueLength = 32768

	// A burst of handshakes gets maxHandshakeRun turns for each of a request: pooled clients stop
	// opening connections only once some of them carry refusals.
	handshakeBurstPerCPU, maxHandshakeRun = 2048, 3
	// After the burst, an admitted request earns handshakes at least this fraction of a turn.
	minHandshakeShare = 1.0 / 8

	// A refusal costs about a twentieth of an order. Admitting one request for this many keeps half of
	// the CPU for orders under any flood.
	maxRefusalsPerAdmission = 16
)

// Gate limits the rate of new requests and TLS handshakes to what the process and the shards can
// finish, and divides it evenly between the clients that are waiting. It is safe for concurrent use.
type Gate struct {
	queueLength        int
	maxHandshakeCredit float64
	wake               chan struct{}

	mutex sync.Mutex
	// A handshake takes a token of cpu, and a request one of each. Nobody waits while theirs are left.
	cpu                  cpuBudget
	backend              backendBudget
	requests, handshakes fairQueue
	// handshakeCredit is the number of handshakes that may go ahead of waiting requests.
	handshakeCredit float64
	handshakeRun    int // handshakes admitted since the last request
}

// NewGate returns a gate, which needs a call of Run.
func NewGate() *Gate { return newGate(runtime.GOMAXPROCS(0)) }

func newGate(cpuCount int) *Gate {
	burst := float64(handshakeBurstPerCPU * cpuCount)
	g := &Gate{
		queueLength: min(queueLengthPerCPU*cpuCount, maxQueueLength), wake: make(chan struct{}, 1),
		maxHandshakeCredit: burst, handshakeCredit: burst,
	}
	g.cpu.budget, g.backend.budget = newBudget(initialCPUBudget), newBudget(initialBackendBudget)
	g.requests.seed, g.handshakes.seed = maphash.MakeSeed(), maphash.MakeSeed()
	return g
}

// AdmitRequest reports, within about 2 s, whether a request of client may start new work.
func (g *Gate) AdmitRequest(client string) bool {
	g.mutex.Lock()
	g.scheduleTick()
	if g.cpu.tokens <= 0 || g.backend.tokens <= 0 {
		return g.unlockAndWait(&g.requests, client, g.getRequestQueueLength())
	}
	g.payForRequest()
	g.mutex.Unlock()
	return true
}

// AdmitHandshake reports, within about 10 s, whether a TLS handshake of client may start.
func (g *Gate) AdmitHandshake(client string) bool {
	g.mutex.Lock()
	g.scheduleTick()
	if g.cpu.tokens <= 0 {
		return g.unlockAndWait(&g.handshakes, client, maxHandshakeQueueLength)
	}
	g.cpu.tokens--
	g.mutex.Unlock()
	return true
}

func (g *Gate) getRequestQueueLength() int {
	return max(g.queueLength-g.handshakes.length, g.queueLength/reservedDivisor)
}

// scheduleTick wakes Run once half of a budget is used.
func (g *Gate) scheduleTick() {
	if g.cpu.isHalfUsed() || g.backend.isHalfUsed() {
		select {
		case g.wake <- struct{}{}:
		default:
		}
	}
}

func (g *Gate) unlockAndWait(queue *fairQueue, client string, maxLength int) bool {
	admitted := queue.push(queue.selectBucket(client), maxLength)
	g.mutex.Unlock()
	return admitted != nil && <-admitted
}

// payForRequest takes a request's tokens. The credit that it adds gives each client with a waiting
// handshake as many turns as each with a waiting request, and all of them at most half.
func (g *Gate) payForRequest() {
	g.cpu.tokens--
	g.backend.tokens--
	share := float64(g.handshakes.countClients()) / float64(max(g.requests.countClients(), 1))
	g.handshakeCredit = min(g.handshakeCredit+min(max(share, minHandshakeShare), 1), g.maxHandshakeCredit)
	g.handshakeRun = 0
}

// Charge counts an admitted request as count further ones, once it is known to start that much work.
// Otherwise even the minimum budget of large orders could exceed the capacity.
func (g *Gate) Charge(count int) {
	if count <= 0 {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.cpu.tokens -= count
	g.backend.tokens -= count
}

// ReportCongestion lowers the rate of requests because a shard or the validations cannot keep up.
func (g *Gate) ReportCongestion() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.backend.congested = true
}

// IsOverloaded reports whether new work waits for admission. Optional work then yields.
func (g *Gate) IsOverloaded() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.requests.length+g.handshakes.length > 0
}

// EstimateCPUDelay returns how long the CPU budget needs to admit all waiters, or 0 if it has tokens left.
func (g *Gate) EstimateCPUDelay() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.cpu.tokens > 0 {
		return 0
	}
	return time.Duration(float64(g.requests.length+g.handshakes.length) / g.cpu.size * float64(tickInterval))
}

// Run grants new budgets at each tick until ctx ends, and sleeps while the last ones are hardly used.
// waitForCPU blocks for as long as a request that arrives now would wait to be read.
func (g *Gate) Run(ctx context.Context, waitForCPU func()) {
	for {
		select {
		case <-ctx.Done():
			g.stop()
			return
		case <-g.wake:
		}
		for busy := true; busy && ctx.Err() == nil; {
			startTime := time.Now()
			time.Sleep(tickInterval)
			waitForCPU()
			busy = g.grantBudgets(time.Since(startTime) - tickInterval)
		}
	}
}

// grantBudgets renews the budgets after a tick that was late by delay, spends them on the waiters,
// and reports whether one is used up.
func (g *Gate) grantBudgets(delay time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.cpu.renew(delay, g.requests.takeRefusalCount()/maxRefusalsPerAdmission)
	g.backend.renew()
	g.handshakes.refuseExcess(maxHandshakeWait, maxHandshakeQueueLength)
	g.admitWaiters(time.Now())
	g.requests.refuseExcess(maxRequestWait, g.getRequestQueueLength())
	return g.cpu.tokens <= 0 || g.backend.tokens <= 0
}

func (g *Gate) admitWaiters(now time.Time) {
	for g.cpu.tokens > 0 {
		hasRequest, hasHandshake := g.requests.length > 0 && g.backend.tokens > 0, g.handshakes.length > 0
		switch {
		case hasRequest && (!hasHandshake || g.handshakeCredit < 1 || g.handshakeRun >= maxHandshakeRun):
			g.payForRequest()
			g.requests.admitNext(now)
		case hasHandshake:
			if hasRequest {
				g.handshakeCredit--
				g.handshakeRun++
			}
			g.cpu.tokens--
			g.handshakes.admitNext(now)
		default:
			return
		}
	}
}

// stop refuses all waiters and admits all later arrivals, which then meet the closed frontend.
func (g *Gate) stop() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.requests.refuseExcess(0, 0)
	g.handshakes.refuseExcess(0, 0)
	g.cpu.tokens, g.backend.tokens = math.MaxInt, math.MaxInt
}
