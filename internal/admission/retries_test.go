package admission

import (
	"testing"
	"time"
)

func TestRetryingFloodDisplacesNoFirstAttempt(t *testing.T) {
	for name, test := range map[string]struct {
		firstNetwork, networkCount, accountCount uint64
		completesOrders                          bool
	}{
		"an account of the same network": {100, 1, 1, true},
		"an issuing network":             {1, 1, 1000, true},
		"two issuing networks":           {1, 2, 1000, true},
		"networks that issue nothing":    {1, 20, 1, false},
	} {
		flood := newOrderSource(5*ordersPerSecond, test.firstNetwork, test.networkCount, test.accountCount)
		newOrder := flood.newWork
		flood.completesOrders, flood.newWork = test.completesOrders, func(index uint64) Work {
			work := newOrder(index)
			work.Client.Account += 1 << 32
			work.Path, work.Payload = "/new-order", []byte("the same order")
			return work
		}
		orders := newOrderSource(ordersPerSecond/2, 100, 10_000, 1)
		if test.firstNetwork == 100 {
			orders = newOrderSource(ordersPerSecond/2, 100, 1, 10_000)
		}
		result := simulate(flood, orders)
		// The effect of a stall, in which all queues fill, must not last.
		result.backlog += 3 * time.Second * testCPUCount
		result.runFor(10 * time.Second)
		orders.rejectedCount, orders.longestWait = 0, 0
		result.runFor(5 * time.Second)
		if orders.rejectedCount > 0 || orders.longestWait > maxWait/2 {
			t.Errorf("beside %s, %d orders were rejected and one waited %v", name, orders.rejectedCount, orders.longestWait)
		}
	}
}

// newRetryingSource overloads the controller with one issuing network, whose accounts repeat their orders.
func newRetryingSource() *source {
	orders := newOrderSource(3*ordersPerSecond, 1, 1, 1000)
	newOrder := orders.newWork
	orders.completesOrders, orders.newWork = true, func(index uint64) Work {
		work := newOrder(index)
		work.Path = "/new-order"
		return work
	}
	return orders
}

func TestHandshakesYieldToTheRetriesOfTheirNetwork(t *testing.T) {
	orders := newRetryingSource()
	result := simulate(orders)
	handshakes := newGreedySource(1, Handshake, orderCost/unproductiveFactor)
	orders.admittedCount, result.sources = 0, append(result.sources, handshakes)
	result.runFor(2 * time.Second)
	if ratio := float64(handshakes.admittedCount) / float64(orders.admittedCount); ratio < 0.25 || ratio > 0.4 {
		t.Errorf("%.2f handshakes per order, expected a third", ratio)
	}
}

func TestLookupsDoNotWaitBehindRetries(t *testing.T) {
	lookups := &source{rate: ordersPerSecond / 2, newWork: func(index uint64) Work {
		return Work{Client: Client{1, 1 + index%anonymousAccountCount}, Kind: Lookup, Cost: orderCost / 8}
	}}
	if simulate(newRetryingSource(), lookups); lookups.rejectedCount > 0 || lookups.longestWait > maxWait/4 {
		t.Errorf("%d lookups were rejected and one waited %v", lookups.rejectedCount, lookups.longestWait)
	}
}

func TestFewRetriesOfANetworkWithoutCertificatesGoAhead(t *testing.T) {
	controller, now := NewController(testCPUCount), time.Unix(1e9, 0)
	controller.Submit(&Work{Cost: time.Hour}, ignoringWaiter{}, now)
	for range 1000 {
		controller.Submit(&Work{Client: Client{Network: 1}, Cost: 150 * time.Microsecond, Path: "/order"}, ignoringWaiter{}, now)
	}
	if count := controller.queues[retry].Len(); count == 0 || count > minRetryBacklog {
		t.Errorf("%d retries went ahead, expected 1 to %d", count, minRetryBacklog)
	}
}
