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
		gate := NewGate()
		gate.budget, gate.tokens = 64, 64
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
				admitted := gate.Admit(client)
				if time.Since(startTime) > MaxWait+time.Second {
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
			if client := fmt.Sprint(i); gate.selectQueue(client) != gate.selectQueue("flood") {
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
	gate := NewGate()
	for range 100 {
		gate.ReportCongestion()
		gate.grantBudget(0)
	}
	if gate.tokens != minBudget {
		t.Fatalf("tokens = %d, expected %d", gate.tokens, minBudget)
	}
	for range 100 {
		gate.enqueue(0)
		gate.grantBudget(0)
	}
	if gate.tokens < 1000 {
		t.Errorf("tokens = %d after a second of demand, expected at least 1000", gate.tokens)
	}
}

func TestFullGateDisplacesTheLongestQueue(t *testing.T) {
	gate := NewGate()
	var newest chan bool
	for range maxWaiterCount {
		newest = gate.enqueue(0)
	}
	if gate.enqueue(0) != nil || gate.enqueue(1) == nil || len(newest) != 1 || <-newest {
		t.Error("expected the other client to displace the newest request of the long queue")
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
