package admission

import (
	"encoding/binary"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"
)

// simulateBacklog offers orders at 80% of the capacity. After 5 s the CPUs need stallTime for other work, as when a
// sequencer resumes. A rejected client observes Retry-After. It returns the fraction of the next 10 s of arrivals
// that were admitted within 6 s, which leaves 4 s for the order itself.
func simulateBacklog(stallTime time.Duration, sampleClient func(*rand.Rand) Client) float64 {
	const cost, arrivalInterval = 2 * orderCost, 1250 * time.Microsecond
	s := &simulation{controller: NewController(testCPUCount), start: time.Unix(1e9, 0)}
	s.now = s.start
	stallStart, random := s.start.Add(5*time.Second), rand.New(rand.NewPCG(1, 1))
	retries := map[time.Time][]func(){}
	var orderCount, measuredCount, onTimeCount int
	startOrder := func() {
		orderCount++
		work := Work{Client: sampleClient(random), Cost: cost, IsOrder: true, Path: "/new-order", Payload: binary.AppendVarint(nil, int64(orderCount))}
		arrivalTime := s.now
		isMeasured := !arrivalTime.Before(stallStart) && arrivalTime.Sub(stallStart) < 10*time.Second
		if isMeasured {
			measuredCount++
		}
		var attempt func()
		var attemptTime time.Time
		finish := funcWaiter(func(admitted bool) {
			if !admitted {
				retryTime := s.now.Add(time.Duration(work.SelectRetryAfter(s.now.Sub(attemptTime), random.Uint32())) * time.Second)
				retries[retryTime] = append(retries[retryTime], attempt)
				return
			}
			s.backlog, s.completed = s.backlog+cost, append(s.completed, work)
			if isMeasured && s.now.Sub(arrivalTime) <= 6*time.Second {
				onTimeCount++
			}
		})
		attempt = func() {
			work.Kind, attemptTime = Request, s.now
			if result := s.controller.Submit(&work, finish, s.now); result != Queued {
				finish(result == Admitted)
			}
		}
		attempt()
	}
	for s.now.Sub(stallStart) < 20*time.Second {
		for time.Duration(orderCount)*arrivalInterval < s.now.Sub(s.start) {
			startOrder()
		}
		for _, attempt := range retries[s.now] {
			attempt()
		}
		if elapsed := s.now.Sub(stallStart); elapsed >= 0 && elapsed < stallTime {
			s.backlog += testCPUCount * time.Millisecond * 9 / 10
		}
		s.runFor(time.Millisecond)
	}
	return float64(onTimeCount) / float64(measuredCount)
}

func TestBacklogMakesFewArrivalsLate(t *testing.T) {
	sampleAccount := func(random *rand.Rand) uint64 { return 1 + rand.NewZipf(random, 1.01, 1, 999).Uint64() }
	for name, sampleClient := range map[string]func(*rand.Rand) Client{
		"one network": func(random *rand.Rand) Client { return Client{1, sampleAccount(random)} },
		"subscribers behind one address": func(random *rand.Rand) Client {
			if random.IntN(100) < 40 {
				return Client{1, SelectAnonymousAccount(strconv.Itoa(random.Int()))}
			}
			return Client{1, 1<<32 + sampleAccount(random)}
		},
		"many networks": func(random *rand.Rand) Client { return Client{random.Uint64(), 1} },
		"providers and subscribers": func(random *rand.Rand) Client {
			if random.IntN(100) < 45 {
				return Client{random.Uint64N(32), sampleAccount(random)}
			}
			return Client{random.Uint64(), 1}
		},
	} {
		const expected = 0.985
		if fraction := simulateBacklog(4*time.Second, sampleClient); fraction < expected {
			t.Errorf("with %s, %.3f of the orders were admitted in time, expected %.2f", name, fraction, expected)
		}
	}
}

func TestBurstIsAbsorbedWithoutARejectionUnlessTheOverloadLasts(t *testing.T) {
	orders := newOrderSource(ordersPerSecond/2, 1, 1, 1000)
	orders.completesOrders = true
	result := simulate(orders)
	result.backlog += 3 * time.Second * testCPUCount
	if result.runFor(20 * time.Second); orders.rejectedCount > 0 {
		t.Errorf("%d orders were rejected after 3 s of other work, expected none", orders.rejectedCount)
	}
	orders.costFactor = 3
	result.runFor(30 * time.Second)
	orders.longestWait = 0
	if result.runFor(10 * time.Second); orders.longestWait > maxWait+4*targetDelay {
		t.Errorf("at 1.5 times the capacity an order waited for %v, expected at most %v", orders.longestWait, maxWait)
	}
}

func TestLargestAccountDoesNotBearTheWholeWaitOfABurst(t *testing.T) {
	largest, others := newOrderSource(ordersPerSecond/5, 1, 1, 1), newOrderSource(ordersPerSecond*3/5, 100, 10_000, 1)
	largest.completesOrders, others.completesOrders = true, true
	result := simulate(largest, others)
	largest.costFactor, others.costFactor = 1.6, 1.6
	result.runFor(8 * time.Second)
	largest.costFactor, others.costFactor = 1, 1
	if result.runFor(20 * time.Second); largest.rejectedCount+others.rejectedCount > 0 {
		t.Errorf("%d orders of the largest account and %d others were rejected, expected none", largest.rejectedCount, others.rejectedCount)
	}
}

func TestFloodStartsFewOrdersDuringAStallOfTheShard(t *testing.T) {
	flood := newOrderSource(5*ordersPerSecond, 1, 1, 1)
	result := simulate(flood)
	flood.admittedCount, flood.costFactor = 0, 0.01 // The CPU is idle.
	for begunCount, end := 0, result.now.Add(5*time.Second); result.now.Before(end); result.runFor(time.Millisecond) {
		for ; begunCount < flood.admittedCount; begunCount++ {
			result.controller.BeginOrder(Client{1, 1})
		}
	}
	if flood.admittedCount > ordersPerSecond {
		t.Errorf("the flood started %d orders during a stall of 5 s, expected at most the %d of a second", flood.admittedCount, ordersPerSecond)
	}
}
