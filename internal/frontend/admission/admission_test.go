package admission

import (
	"context"
	"fmt"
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

func TestCongestionLowersTheBudgetAndDemandRaisesIt(t *testing.T) {
	gate := newGate(2)
	for range 100 {
		gate.ReportCongestion()
		gate.grantBudget(0)
	}
	if gate.requests.tokens != minBudget || gate.handshakes.tokens != 2*minHandshakesPerCPU {
		t.Fatalf("%d request and %d handshake tokens, expected %d and %d", gate.requests.tokens, gate.handshakes.tokens, minBudget, 2*minHandshakesPerCPU)
	}
	for range 100 {
		gate.requests.push(0, 1)
		gate.grantBudget(0)
	}
	if gate.requests.tokens < 1000 {
		t.Errorf("tokens = %d after a second of demand, expected at least 1000", gate.requests.tokens)
	}
}

func TestChargeIsPaidFromLaterTicks(t *testing.T) {
	gate := newGate(1)
	gate.Charge(2*initialBudget + 3)
	for tick, expected := range []int{0, 0, initialBudget - 3, initialBudget} {
		if gate.requests.tokens != expected {
			t.Errorf("tokens = %d in tick %d, expected %d", gate.requests.tokens, tick, expected)
		}
		gate.grantBudget(0)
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
		queue.grantTokens(1)
		time.Sleep(staleAge + time.Millisecond)
		queue.grantTokens(1)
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
	gate.grantBudget(time.Second)
	if gate.requests.length > queueLengthPerCPU/reservedDivisor || len(other) != 1 || !<-other {
		t.Errorf("%d requests wait, expected at most %d and the other client to be admitted", gate.requests.length, queueLengthPerCPU/reservedDivisor)
	}
	if admittedCount := handshakeCount - gate.handshakes.length; admittedCount != handshakesPerRequest*minBudget {
		t.Errorf("a late tick admitted %d handshakes, expected %d", admittedCount, handshakesPerRequest*minBudget)
	}
	waitingCount := gate.handshakes.length
	gate.ReportCongestion()
	gate.grantBudget(0)
	if admittedCount := waitingCount - gate.handshakes.length; admittedCount != minHandshakesPerCPU {
		t.Errorf("a congested shard left %d handshakes in a tick, expected %d", admittedCount, minHandshakesPerCPU)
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

func TestProbeReturnsWhileOpenAndAfterClose(t *testing.T) {
	probe, err := NewProbe()
	if err != nil {
		t.Fatal(err)
	}
	probe.WaitForCPU()
	if err := probe.Close(); err != nil {
		t.Fatal(err)
	}
	probe.WaitForCPU()
	if _, open := <-probe.received; open {
		t.Error("the probe's goroutine is still running")
	}
}
