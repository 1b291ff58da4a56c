// Package admission decides which new work an overloaded frontend accepts. Requests of accepted
// orders bypass it, so they get the CPU first.
package admission

import (
	"container/list"
	"context"
	"hash/maphash"
	"math"
	"runtime"
	"sync"
	"time"
)

const (
	// MaxWait is the longest time for which a request waits for admission.
	MaxWait = 2 * time.Second
	// Requests that have waited without a break for MaxWait show overload, not a burst. Waiting then
	// only makes clients open more connections, so it is cut to overloadWait.
	overloadWait = 200 * time.Millisecond

	tickInterval = 10 * time.Millisecond
	// A tick that is later than targetDelay shows that requests queue for the CPU. An order passes
	// through that queue about ten times.
	targetDelay = 50 * time.Millisecond

	// The budget is the number of admissions per tick.
	minBudget           = 4
	initialBudgetPerCPU = 32
	// A decrease is in proportion to the delay, within these bounds.
	minDecreaseFactor, maxDecreaseFactor = 0.5, 0.85
	increaseFactor                       = 1.05

	queueCount     = 1024
	maxWaiterCount = 4096
)

type waiter struct {
	startTime time.Time
	admitted  chan bool
}

// Gate limits the admission rate to what the process and the shards can finish, and divides that
// rate evenly between the clients that have requests waiting. It is safe for concurrent use.
type Gate struct {
	seed maphash.Seed
	wake chan struct{}

	mutex     sync.Mutex
	budget    float64
	tokens    int // positive only while no request waits
	congested bool
	// Clients share queues by hash. active holds the indexes of the non-empty ones, in serving order.
	queues        [queueCount][]waiter
	active        list.List
	waiterCount   int
	lastEmptyTime time.Time // when waiterCount was last 0
	longest       int       // a queue that is close to the longest
}

// NewGate returns a gate, which needs a call of Run.
func NewGate() *Gate {
	budget := initialBudgetPerCPU * runtime.GOMAXPROCS(0)
	return &Gate{seed: maphash.MakeSeed(), wake: make(chan struct{}, 1), budget: float64(budget), tokens: budget}
}

// Admit reports, within about MaxWait, whether a request of client may proceed.
func (g *Gate) Admit(client string) bool {
	g.mutex.Lock()
	if float64(g.tokens) <= g.budget/2 {
		select {
		case g.wake <- struct{}{}:
		default:
		}
	}
	if g.tokens > 0 {
		g.tokens--
		g.mutex.Unlock()
		return true
	}
	admitted := g.enqueue(g.selectQueue(client))
	g.mutex.Unlock()
	return admitted != nil && <-admitted
}

func (g *Gate) selectQueue(client string) int {
	return int(maphash.String(g.seed, client) % queueCount)
}

// enqueue returns nil if the request is refused at once. When all slots are taken, a request
// displaces the newest one of a longer queue, so a flooding client only loses its own requests.
func (g *Gate) enqueue(index int) chan bool {
	if g.waiterCount >= maxWaiterCount {
		longest := g.queues[g.longest]
		if len(longest) <= len(g.queues[index])+1 {
			return nil
		}
		longest[len(longest)-1].admitted <- false
		g.queues[g.longest] = longest[:len(longest)-1]
		g.waiterCount--
	}
	if len(g.queues[index]) == 0 {
		g.active.PushBack(index)
	}
	added := waiter{time.Now(), make(chan bool, 1)}
	if g.waiterCount == 0 {
		g.lastEmptyTime = added.startTime
	}
	g.queues[index] = append(g.queues[index], added)
	g.waiterCount++
	if len(g.queues[index]) > len(g.queues[g.longest]) {
		g.longest = index
	}
	return added.admitted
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

// grantBudget adjusts the budget to delay, spends it, and reports whether requests still wait.
func (g *Gate) grantBudget(delay time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case delay > targetDelay || g.congested:
		factor := min(max(float64(targetDelay)/float64(max(delay, 1)), minDecreaseFactor), maxDecreaseFactor)
		// A budget far above the demand would take many ticks to have an effect.
		g.budget = max(min(g.budget*factor, 2*(g.budget-float64(g.tokens))), minBudget)
	case g.waiterCount > 0:
		g.budget = g.budget*increaseFactor + 1
	}
	g.congested = false

	now, wait := time.Now(), MaxWait
	if now.Sub(g.lastEmptyTime) > MaxWait {
		wait = overloadWait + max(delay, 0)
	}
	for element := g.active.Front(); element != nil; {
		current, index := element, element.Value.(int)
		element = element.Next()
		for len(g.queues[index]) > 0 && now.Sub(g.queues[index][0].startTime) >= wait {
			g.answerOldest(current, false)
		}
		if len(g.queues[index]) > len(g.queues[g.longest]) {
			g.longest = index
		}
	}
	for g.tokens = int(g.budget); g.tokens > 0 && g.waiterCount > 0; g.tokens-- {
		element := g.active.Front()
		g.active.MoveToBack(element)
		g.answerOldest(element, true)
	}
	return g.waiterCount > 0
}

func (g *Gate) answerOldest(element *list.Element, admitted bool) {
	queue := &g.queues[element.Value.(int)]
	(*queue)[0].admitted <- admitted
	g.waiterCount--
	if *queue = (*queue)[1:]; len(*queue) == 0 {
		*queue = nil
		g.active.Remove(element)
	}
}

// stop refuses the waiting requests and admits all later ones, which then meet the closed frontend.
func (g *Gate) stop() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for g.waiterCount > 0 {
		g.answerOldest(g.active.Front(), false)
	}
	g.tokens = math.MaxInt
}
