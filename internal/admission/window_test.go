package admission

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/testutil"
)

const (
	backendCapacity   = 200 // orders per second
	backendCallCount  = 6   // of one order
	backendTimeout    = 3 * time.Second
	windowWaitTimeout = 4500 * time.Millisecond
)

// modelBackend serves calls in order, also those whose callers have left, and replies after a further delay.
type modelBackend struct {
	window *Window

	mutex    sync.Mutex
	idleTime time.Time
	delay    time.Duration
}

// call reports whether the reply has arrived within backendTimeout.
func (b *modelBackend) call() bool {
	b.mutex.Lock()
	b.idleTime = time.Now().Add(max(time.Until(b.idleTime), 0) + time.Second/(backendCapacity*backendCallCount))
	latency := time.Until(b.idleTime) + b.delay
	b.mutex.Unlock()
	time.Sleep(min(latency, backendTimeout))
	return latency <= backendTimeout
}

func (b *modelBackend) change(stall, delay time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.idleTime, b.delay = time.Now().Add(max(time.Until(b.idleTime), 0)+stall), delay
}

type orderCounts struct{ offered, rejected, failed, late, onTime int }

func (b *modelBackend) performOrder(client Client, counts *orderCounts) {
	arrivalTime, count := time.Now(), &counts.rejected
	if b.window.Acquire(client, 1, windowWaitTimeout) {
		startTime, result := time.Now(), CallCompleted
		succeeded := b.call()
		if !succeeded {
			result = CallFailed
		}
		b.window.Release(startTime, result)
		for index := 1; index < backendCallCount && succeeded; index++ {
			time.Sleep(100 * time.Millisecond)
			succeeded = b.call()
		}
		switch {
		case !succeeded:
			count = &counts.failed
		case time.Since(arrivalTime) > 10*time.Second:
			count = &counts.late
		default:
			count = &counts.onTime
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	counts.offered++
	*count++
}

// offerOrders returns after duration. Its result is complete once orders has no goroutine left.
func (b *modelBackend) offerOrders(orders *sync.WaitGroup, client Client, rate int, duration time.Duration) *orderCounts {
	counts := new(orderCounts)
	for range rate * int(duration/time.Second) {
		orders.Go(func() { b.performOrder(client, counts) })
		time.Sleep(time.Second / time.Duration(rate))
	}
	return counts
}

func runWithBackend(t *testing.T, name string, test func(*testing.T, *modelBackend, *sync.WaitGroup)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			test(t, &modelBackend{window: NewWindow(), delay: 20 * time.Millisecond}, new(sync.WaitGroup))
		})
	})
}

func TestWindowKeepsTheCapacityOfAnOverloadedBackend(t *testing.T) {
	for _, factor := range []int{2, 5} {
		runWithBackend(t, fmt.Sprint(factor, " times"), func(t *testing.T, backend *modelBackend, orders *sync.WaitGroup) {
			backend.offerOrders(orders, Client{}, backendCapacity/2, 5*time.Second)
			start := backend.offerOrders(orders, Client{}, factor*backendCapacity, 10*time.Second)
			var other *orderCounts
			orders.Go(func() { other = backend.offerOrders(orders, Client{Network: 1}, 5, 30*time.Second) })
			overload := backend.offerOrders(orders, Client{}, factor*backendCapacity, 30*time.Second)
			backend.offerOrders(orders, Client{}, backendCapacity*8/10, 10*time.Second)
			after := backend.offerOrders(orders, Client{}, backendCapacity*8/10, 10*time.Second)
			orders.Wait()
			if expected := 30 * backendCapacity * 9 / 10; overload.onTime < expected || start.failed+overload.failed+overload.late > 0 {
				t.Errorf("the overload had %+v after %+v, expected %d orders on time and no failure", *overload, *start, expected)
			}
			if other.onTime != other.offered || after.onTime != after.offered {
				t.Errorf("another client had %+v, and later orders had %+v, expected all on time", *other, *after)
			}
		})
	}
}

func TestWindowShrinksUnderCongestionAndGrowsWithinThreeSeconds(t *testing.T) {
	// runCallers keeps callerCount calls with the given latency and result in progress, and returns the last size.
	runCallers := func(window *Window, callerCount int, duration, latency time.Duration, result CallResult) int {
		var callers sync.WaitGroup
		endTime := time.Now().Add(duration)
		for range callerCount {
			callers.Go(func() {
				for time.Now().Before(endTime) {
					if !window.Acquire(Client{}, 1, time.Until(endTime)) {
						time.Sleep(10 * time.Millisecond)
						continue
					}
					startTime := time.Now()
					time.Sleep(latency)
					window.Release(startTime, result)
				}
			})
		}
		callers.Wait()
		return int(window.size)
	}
	for name, test := range map[string]struct {
		callerCount int
		result      CallResult
	}{"waiting calls": {2 * initialWindowSize, CallCompleted}, "failures": {minWindowSize, CallFailed}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				window := NewWindow()
				if size := runCallers(window, test.callerCount, 20*time.Second, 2*time.Second, test.result); size > initialWindowSize/8 {
					t.Errorf("the size is %d under congestion, expected at most %d", size, initialWindowSize/8)
				}
				if size := runCallers(window, initialWindowSize, 3*time.Second, 20*time.Millisecond, CallCompleted); size < initialWindowSize/2 {
					t.Errorf("the size is %d after 3 s without congestion, expected at least %d", size, initialWindowSize/2)
				}
			})
		})
	}
}

func TestNoOrderWaitsThreeSecondsAfterCongestion(t *testing.T) {
	for _, duration := range []time.Duration{3 * time.Second, 20 * time.Second} {
		for name, fault := range map[string]struct{ stall, delay time.Duration }{"stall": {stall: duration}, "delay": {delay: 2 * time.Second}} {
			runWithBackend(t, fmt.Sprint(name, " for ", duration), func(t *testing.T, backend *modelBackend, orders *sync.WaitGroup) {
				offerOrdersAndCountWaiters := func(duration time.Duration) int {
					backend.offerOrders(orders, Client{}, backendCapacity/2, duration)
					backend.window.mutex.Lock()
					defer backend.window.mutex.Unlock()
					return backend.window.queue.Len()
				}
				usualDelay := backend.delay
				offerOrdersAndCountWaiters(15 * time.Second)
				backend.change(fault.stall, usualDelay+fault.delay)
				if offerOrdersAndCountWaiters(duration) == 0 {
					t.Error("no order waits under congestion")
				}
				backend.change(0, usualDelay)
				if count := offerOrdersAndCountWaiters(3 * time.Second); count > 0 {
					t.Errorf("%d orders still wait 3 s after the congestion, expected none", count)
				}
				after := backend.offerOrders(orders, Client{}, backendCapacity/2, 10*time.Second)
				if orders.Wait(); after.onTime != after.offered {
					t.Errorf("later orders had %+v, expected all on time", *after)
				}
			})
		}
	}
}

func TestWindowRecoversFromAStall(t *testing.T) {
	for stall, allowsRejections := range map[time.Duration]bool{1500 * time.Millisecond: false, 20 * time.Second: true} {
		runWithBackend(t, stall.String(), func(t *testing.T, backend *modelBackend, orders *sync.WaitGroup) {
			backend.offerOrders(orders, Client{}, backendCapacity*8/10, 5*time.Second)
			backend.change(stall, backend.delay)
			during := backend.offerOrders(orders, Client{}, backendCapacity*8/10, stall+10*time.Second)
			after := backend.offerOrders(orders, Client{}, backendCapacity*8/10, 10*time.Second)
			orders.Wait()
			if !allowsRejections && during.onTime != during.offered || after.onTime != after.offered {
				t.Errorf("the orders had %+v, and from 10 s after the stall %+v", *during, *after)
			}
		})
	}
}

// For 8 s the backend has half of its capacity, which leaves a backlog of 3 s.
func TestWindowAbsorbsAShortSlowdownAtPeakLoad(t *testing.T) {
	for _, networkCount := range []uint64{1, 35, 100_000} {
		runWithBackend(t, fmt.Sprint(networkCount, " networks"), func(t *testing.T, backend *modelBackend, orders *sync.WaitGroup) {
			const rate, stallInterval = backendCapacity * 8 / 10, 100 * time.Millisecond
			random, counts := rand.New(rand.NewPCG(1, 1)), new(orderCounts)
			accounts := rand.NewZipf(random, 1.01, 1, 2999)
			for elapsed := time.Duration(0); elapsed < 40*time.Second; elapsed += time.Second / rate {
				if elapsed%stallInterval == 0 && elapsed >= 5*time.Second && elapsed < 13*time.Second {
					backend.change(stallInterval/2, backend.delay)
				}
				client := Client{random.Uint64N(networkCount), accounts.Uint64()}
				orders.Go(func() { backend.performOrder(client, counts) })
				time.Sleep(time.Second / rate)
			}
			if orders.Wait(); counts.onTime != counts.offered {
				t.Errorf("the orders had %+v, expected all on time", *counts)
			}
		})
	}
}

func TestWindowRejectsNothingAtOrdinaryLoadWhenTheBackendBecomesSlow(t *testing.T) {
	runWithBackend(t, "800 ms", func(t *testing.T, backend *modelBackend, orders *sync.WaitGroup) {
		backend.offerOrders(orders, Client{}, 50, 5*time.Second)
		backend.change(0, 800*time.Millisecond)
		counts := backend.offerOrders(orders, Client{}, 50, 60*time.Second)
		orders.Wait()
		if counts.onTime != counts.offered {
			t.Errorf("the orders had %+v, expected all on time", *counts)
		}
	})
}

func TestKnownIssueWindowRejectsOrdersWhileItAdaptsToASlowBackend(t *testing.T) {
	runWithBackend(t, "800 ms", func(t *testing.T, backend *modelBackend, orders *sync.WaitGroup) {
		backend.offerOrders(orders, Client{}, backendCapacity/2, 5*time.Second)
		backend.change(0, 800*time.Millisecond)
		counts := backend.offerOrders(orders, Client{}, backendCapacity/2, 30*time.Second)
		orders.Wait()
		var violation error
		if counts.rejected > 0 {
			violation = fmt.Errorf("%d of 3000 orders were rejected below the capacity", counts.rejected)
		}
		testutil.ExpectFailure(t, violation, `(\d+) of 3000 orders were rejected below the capacity`, testutil.Severity{Min: 1000, Max: 1600})
	})
}

func TestWindowDoesNotLimitABackendThatIsSlowWithoutAQueue(t *testing.T) {
	runWithBackend(t, "800 ms", func(t *testing.T, backend *modelBackend, orders *sync.WaitGroup) {
		backend.offerOrders(orders, Client{}, backendCapacity/2, 5*time.Second)
		backend.change(0, 800*time.Millisecond)
		backend.offerOrders(orders, Client{}, backendCapacity/2, 30*time.Second)
		counts := backend.offerOrders(orders, Client{}, backendCapacity/2, 60*time.Second)
		orders.Wait()
		if counts.onTime != counts.offered {
			t.Errorf("the orders had %+v, expected all on time", *counts)
		}
	})
}
