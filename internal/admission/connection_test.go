package admission

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
)

// simulateNewConnections offers 5 times the capacity from one address. Each order has its own connection, and arrives 1 s after the
// admission of its handshake. A client makes up to attemptCount connections, and each reset takes resetCost. It returns the counts of the last 10 of 30 s.
func simulateNewConnections(attemptCount int, resetCost time.Duration) (handshakes *source, admittedOrderCount, rejectedOrderCount int, result *simulation) {
	const handshakeCost, orderDelay = orderCost / 3, time.Second
	s := &simulation{controller: NewController(testCPUCount), start: time.Unix(1e9, 0)}
	s.now, handshakes = s.start, new(source)
	dueOrders := map[time.Time][]*Connection{}
	type attempt struct {
		orderTime      time.Time
		remainingCount int
	}
	var attempts []attempt
	submit := func(work *Work, finish funcWaiter) {
		if result := s.controller.Submit(work, finish, s.now); result != Queued {
			finish(result == Admitted)
		}
	}
	for ; s.now.Sub(s.start) < 30*time.Second; s.runFor(time.Millisecond) {
		if s.now.Sub(s.start) == 20*time.Second {
			*handshakes, admittedOrderCount, rejectedOrderCount, s.usedTime, s.longestBacklog = source{}, 0, 0, 0, 0
		}
		for range 5 * ordersPerSecond * 3 / 4 / 1000 {
			attempts = append(attempts, attempt{s.now, attemptCount})
		}
		due := attempts
		attempts = nil
		for _, current := range due {
			connection := new(Connection)
			submit(&Work{Client: Client{Network: 1}, Kind: Handshake, Cost: handshakeCost, Connection: connection}, func(admitted bool) {
				if handshakes.longestWait = max(handshakes.longestWait, s.now.Sub(current.orderTime)); admitted {
					s.backlog += handshakeCost
					dueOrders[s.now.Add(orderDelay)] = append(dueOrders[s.now.Add(orderDelay)], connection)
					return
				}
				if s.backlog += resetCost; current.remainingCount > 1 {
					attempts = append(attempts, attempt{current.orderTime, current.remainingCount - 1})
				}
			})
		}
		for _, connection := range dueOrders[s.now] {
			work := Work{Client: Client{1, 1}, Cost: orderCost, IsOrder: true, Connection: connection}
			submit(&work, func(admitted bool) {
				if !admitted {
					rejectedOrderCount++
					return
				}
				admittedOrderCount++
				s.backlog, s.completed = s.backlog+orderCost, append(s.completed, work)
			})
		}
		delete(dueOrders, s.now)
	}
	return handshakes, admittedOrderCount, rejectedOrderCount, s
}

func TestOverloadWithNewConnectionsWastesNoHandshake(t *testing.T) {
	handshakes, admittedCount, rejectedCount, result := simulateNewConnections(1, 0)
	if capacity := 10 * ordersPerSecond * 3 / 4; rejectedCount > 0 || admittedCount < capacity*85/100 {
		t.Errorf("%d orders were admitted and %d rejected after their handshake, expected 85%% of %d and none", admittedCount, rejectedCount, capacity)
	}
	if handshakes.longestWait > 6*time.Second || result.longestBacklog > time.Second {
		t.Errorf("a handshake waited for %v and the CPU's backlog reached %v, expected at most 6 s and 1 s", handshakes.longestWait, result.longestBacklog)
	}
}

// The generator makes four attempts, and a reset has taken 16 µs in profiles.
func simulateReconnectingClients() (longestWait time.Duration, deliveredFraction float64) {
	handshakes, admittedCount, _, _ := simulateNewConnections(4, 16*time.Microsecond)
	return handshakes.longestWait, float64(admittedCount) / float64(10*ordersPerSecond*3/4)
}

func TestClientThatReconnectsInAnOverloadHasItsResultWithinSixSeconds(t *testing.T) {
	if longestWait, _ := simulateReconnectingClients(); longestWait > 6*time.Second {
		t.Errorf("the attempts of an order took %v, expected at most 6 s", longestWait)
	}
}

func TestKnownIssueResetsTakeOverFifteenPercentOfTheCapacity(t *testing.T) {
	_, fraction := simulateReconnectingClients()
	testutil.ExpectFailure(t, checkDeliveredFraction(fraction), undeliveredPattern, testutil.Severity{Min: 0.76, Max: 0.8})
}

func TestHandshakesOfAPoolContinueWithoutABudgetAndPrepayNothing(t *testing.T) {
	controller, now := NewController(1), time.Unix(1e9, 0)
	controller.Submit(&Work{Cost: time.Hour}, ignoringWaiter{}, now)
	pool, reused := Client{Network: 1}, new(Connection)
	controller.ReportCompletion(pool, time.Second)
	var connections []*Connection
	admittedCount := 0
	submitHandshakes := func() {
		for range 100 {
			connections = append(connections, new(Connection))
			controller.Submit(&Work{Client: pool, Kind: Handshake, Cost: orderCost, Connection: connections[len(connections)-1]}, funcWaiter(func(admitted bool) {
				if admitted {
					admittedCount++
				}
			}), now)
		}
		for range 100 {
			now = now.Add(tickInterval)
			controller.Tick(0, 0, now)
		}
	}
	if submitHandshakes(); admittedCount > 0 {
		t.Fatalf("%d handshakes were admitted without a budget, expected none before a connection is reused", admittedCount)
	}
	now = now.Add(maxHandshakeWait)
	controller.Tick(0, 0, now)
	for range 20 {
		controller.Submit(&Work{Client: pool, Cost: orderCost, IsOrder: true, Connection: reused}, ignoringWaiter{}, now)
	}
	if submitHandshakes(); admittedCount != 100 || connections[len(connections)-1].prepaidCost > 0 {
		t.Errorf("%d of 100 handshakes of a pool were admitted, and the last prepaid %v", admittedCount, connections[len(connections)-1].prepaidCost)
	}
}
