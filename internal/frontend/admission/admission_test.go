package admission

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// TestGateUnderOverload models a CPU that serves admitted requests in order, at 1,000 per second.
func TestGateUnderOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost, duration = time.Millisecond, 20 * time.Second
		var mutex sync.Mutex
		var busyUntil time.Time
		getBacklog := func(added time.Duration) time.Duration {
			mutex.Lock()
			defer mutex.Unlock()
			backlog := max(time.Until(busyUntil), 0) + added
			busyUntil = time.Now().Add(backlog)
			return backlog
		}
		gate := newGate(2)
		ctx, cancel := context.WithCancel(t.Context())
		var runner sync.WaitGroup
		defer runner.Wait()
		defer cancel()
		runner.Go(func() { gate.Run(ctx, func() { time.Sleep(getBacklog(0)) }) })

		var requests sync.WaitGroup
		var admittedCount, refusedOthersCount atomic.Int64
		send := func(client string) {
			requests.Go(func() {
				startTime := time.Now()
				admitted := gate.AdmitRequest(client)
				if time.Since(startTime) > maxRequestWait+time.Second {
					t.Errorf("Admit took %v", time.Since(startTime))
				}
				switch {
				case admitted:
					admittedCount.Add(1)
					if backlog := getBacklog(cost); backlog > 10*targetDelay {
						t.Errorf("CPU backlog is %v", backlog)
					}
				case client != "flood":
					refusedOthersCount.Add(1)
				}
			})
		}
		// Four other clients, none of which shares the flood's queue, offer half of the capacity.
		var others []string
		for i := 0; len(others) < 4; i++ {
			if client := fmt.Sprint(i); gate.requests.selectBucket(client) != gate.requests.selectBucket("flood") {
				others = append(others, client)
			}
		}
		for i := range int(duration / (2 * cost)) {
			send(others[i%len(others)])
			for range 9 {
				send("flood")
			}
			time.Sleep(2 * cost)
		}
		if capacity := int64(duration / cost); admittedCount.Load() < capacity*90/100 || refusedOthersCount.Load() > 0 {
			t.Errorf("admitted %d of a capacity of %d, and refused %d requests of other clients", admittedCount.Load(), capacity, refusedOthersCount.Load())
		}
		requests.Wait()
	})
}

func TestCongestionLowersOnlyTheRequestBudgetAndDemandRaisesIt(t *testing.T) {
	gate := newGate(2)
	for range 100 {
		gate.ReportCongestion()
		gate.grantBudgets(0)
	}
	if gate.backend.tokens != minBudget || gate.cpu.tokens != initialCPUBudget {
		t.Fatalf("%d backend and %d CPU tokens, expected %d and %d", gate.backend.tokens, gate.cpu.tokens, minBudget, initialCPUBudget)
	}
	gate.ReportCongestion()
	gate.cpu.meanDelay = targetDelay // keeps the size
	requestCount, handshakeCount := runTicks(gate, 1, targetDelay, waiters{clientCount: 1, length: 100}, waiters{clientCount: 1, length: 100})
	if requestCount != minBudget || handshakeCount != initialCPUBudget-minBudget {
		t.Errorf("a congested shard left %d requests and %d handshakes in a tick, expected %d and %d", requestCount, handshakeCount, minBudget, initialCPUBudget-minBudget)
	}
	gate.cpu.meanDelay = 0
	for range 150 {
		requestCount, _ = runTicks(gate, 1, 0, waiters{clientCount: 1, length: maxQueueLength}, waiters{})
	}
	if requestCount < 1000 {
		t.Errorf("a tick admitted %d requests after 1.5 s of demand, expected at least 1000", requestCount)
	}
}

func TestChargeIsPaidFromLaterTicks(t *testing.T) {
	gate := newGate(1)
	gate.Charge(2*initialCPUBudget + 3)
	if expected := initialBackendBudget - 2*initialCPUBudget - 3; gate.backend.tokens != expected {
		t.Errorf("%d backend tokens, expected %d", gate.backend.tokens, expected)
	}
	for tick, expected := range []int{0, initialCPUBudget - 3, initialCPUBudget} {
		gate.cpu.meanDelay = targetDelay // keeps the size
		if admittedCount, _ := runTicks(gate, 1, targetDelay, waiters{clientCount: 1, length: 100}, waiters{}); admittedCount != expected {
			t.Errorf("tick %d admitted %d requests, expected %d", tick, admittedCount, expected)
		}
	}
}

// waiters describes a queue of length waiters, from clientCount clients.
type waiters struct{ clientCount, length int }

// runTicks fills the queues before each tick, and returns the numbers of admissions.
func runTicks(gate *Gate, tickCount int, delay time.Duration, requests, handshakes waiters) (requestCount, handshakeCount int) {
	fill := func(queue *fairQueue, added waiters) (answers []chan bool) {
		queue.refuseExcess(0, 0)
		for i := range added.length {
			answers = append(answers, queue.push(i%added.clientCount, added.length))
		}
		return answers
	}
	countAdmitted := func(answers []chan bool) (count int) {
		for _, answer := range answers {
			if len(answer) == 1 && <-answer {
				count++
			}
		}
		return count
	}
	for range tickCount {
		requestAnswers, handshakeAnswers := fill(&gate.requests, requests), fill(&gate.handshakes, handshakes)
		gate.grantBudgets(delay)
		requestCount, handshakeCount = requestCount+countAdmitted(requestAnswers), handshakeCount+countAdmitted(handshakeAnswers)
	}
	return requestCount, handshakeCount
}

func TestHandshakesShareTheCPUWithRequests(t *testing.T) {
	const length = 4 * initialCPUBudget
	for _, test := range []struct {
		name                 string
		hasCredit            bool
		requests, handshakes waiters
		expectedShare        float64
	}{
		{"first burst", true, waiters{length, length}, waiters{1, length}, 0.75},
		{"backlog of many accounts", false, waiters{length, length}, waiters{1, length}, 1.0 / 9},
		{"one flooding account", false, waiters{1, length}, waiters{1, length}, 0.5},
		{"many addresses", false, waiters{1, length}, waiters{length, length}, 0.5},
		{"no request waits", false, waiters{}, waiters{1, length}, 1},
	} {
		gate := newGate(2)
		if gate.cpu.meanDelay = targetDelay; !test.hasCredit {
			gate.handshakeCredit = 0
		}
		const tickCount = 100
		requestCount, handshakeCount := runTicks(gate, tickCount, targetDelay, test.requests, test.handshakes)
		total := requestCount + handshakeCount
		if share := float64(handshakeCount) / float64(total); total != tickCount*initialCPUBudget || math.Abs(share-test.expectedShare) > 0.01 {
			t.Errorf("%s: handshakes got %.3f of %d admissions, expected %.3f of %d", test.name, share, total, test.expectedShare, tickCount*initialCPUBudget)
		}
	}
}

// Refusals that saturate the CPU must not reduce the admissions to the minimum.
func TestRefusalsKeepAShareOfAdmissions(t *testing.T) {
	gate := newGate(1)
	runTicks(gate, 10, time.Second, waiters{}, waiters{})
	if gate.cpu.tokens != minBudget {
		t.Fatalf("%d tokens after late ticks, expected %d", gate.cpu.tokens, minBudget)
	}
	const expected = 100
	for range expected * maxRefusalsPerAdmission {
		gate.requests.push(0, 0)
	}
	if gate.grantBudgets(time.Second); gate.cpu.tokens != expected {
		t.Errorf("%d tokens, expected %d", gate.cpu.tokens, expected)
	}
}

func TestFullQueueDisplacesTheLongestBucket(t *testing.T) {
	const maxLength = 100
	var queue fairQueue
	var newest chan bool
	for range maxLength {
		newest = queue.push(0, maxLength)
	}
	if queue.push(0, maxLength) != nil || queue.push(1, maxLength) == nil || len(newest) != 1 || <-newest {
		t.Error("expected the other client to displace the newest waiter of the long bucket")
	}
}

func TestStaleBucketServesItsNewestWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue fairQueue
		first, second, third := queue.push(0, 3), queue.push(0, 3), queue.push(0, 3)
		queue.admitNext(time.Now())
		time.Sleep(staleAge + time.Millisecond)
		queue.admitNext(time.Now())
		if len(first) != 1 || len(second) != 0 || len(third) != 1 {
			t.Errorf("answers = %d, %d, %d, expected 1, 0, 1", len(first), len(second), len(third))
		}
	})
}

// Refused requests free their connections, so that clients stop opening new ones.
func TestWaitingHandshakesShortenTheRequestQueue(t *testing.T) {
	gate := newGate(1)
	for range queueLengthPerCPU - 1 {
		gate.requests.push(0, queueLengthPerCPU)
	}
	other := gate.requests.push(1, queueLengthPerCPU)
	const handshakeCount = 10 * queueLengthPerCPU
	for range handshakeCount {
		gate.handshakes.push(0, handshakeCount)
	}
	for range 10 {
		gate.cpu.renew(time.Second, 0)
	}
	for range 2 {
		gate.grantBudgets(time.Second)
	}
	if gate.requests.length > queueLengthPerCPU/reservedDivisor || len(other) != 1 || !<-other {
		t.Errorf("%d requests wait, expected at most %d and the other client to be admitted", gate.requests.length, queueLengthPerCPU/reservedDivisor)
	}
	if admittedCount := handshakeCount - gate.handshakes.length; admittedCount != 2*maxHandshakeRun {
		t.Errorf("two late ticks admitted %d handshakes, expected %d", admittedCount, 2*maxHandshakeRun)
	}
}

func TestPoolReservesHalfForOtherClients(t *testing.T) {
	pool := NewPool(640)
	acquireAll := func(client string) (slots []Slot) {
		for slot, ok := pool.Acquire(client); ok; slot, ok = pool.Acquire(client) {
			slots = append(slots, slot)
		}
		return slots
	}
	greedy, otherCount := acquireAll("greedy"), 0
	for i := range 1000 {
		otherCount += len(acquireAll(fmt.Sprint(i)))
	}
	for _, slot := range greedy {
		slot.Release()
	}
	if len(greedy) != 320 || otherCount != 320 || pool.total.Load() != 320 {
		t.Errorf("greedy client got %d slots, others %d, and %d remain; expected 320 each", len(greedy), otherCount, pool.total.Load())
	}
}

func TestPoolWaitsForAReleasedSlotUntilTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(1)
		held, _ := pool.Acquire("first")
		time.AfterFunc(1500*time.Millisecond, held.Release)
		for _, expected := range []bool{false, true} {
			if _, ok := pool.AcquireWithin("second", time.Second); ok != expected {
				t.Errorf("AcquireWithin = %t, expected %t", ok, expected)
			}
		}
	})
}

// A pause, such as a collection, must not limit the admissions while the CPU is idle again.
func TestPunctualTicksRaiseTheBudgetDespiteAPause(t *testing.T) {
	gate := newGate(32)
	demand := waiters{clientCount: 1, length: maxQueueLength}
	runTicks(gate, 1, 300*time.Millisecond, demand, waiters{})
	if expected := time.Duration(float64(gate.requests.length) / gate.cpu.size * float64(tickInterval)); expected < time.Second || gate.EstimateCPUDelay() != expected {
		t.Errorf("EstimateCPUDelay = %v, expected %v and at least 1s", gate.EstimateCPUDelay(), expected)
	}
	runTicks(gate, 20, 0, demand, waiters{})
	if gate.cpu.meanDelay < targetDelay || gate.cpu.size < 2*initialCPUBudget {
		t.Errorf("the budget is %.0f at a mean delay of %v, expected at least %d and %v", gate.cpu.size, gate.cpu.meanDelay, 2*initialCPUBudget, targetDelay)
	}
	if runTicks(gate, 1, 0, waiters{}, waiters{}); gate.EstimateCPUDelay() != 0 {
		t.Errorf("EstimateCPUDelay = %v without waiters, expected 0", gate.EstimateCPUDelay())
	}
}
