package admission

import (
	"cmp"
	"context"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"
)

const (
	testCPUCount = 2
	orderCost    = time.Millisecond
	// The capacity of the simulated CPUs.
	ordersPerSecond = testCPUCount * int(time.Second/orderCost)
)

// source submits work at a constant rate, or without a pause on a number of connections.
type source struct {
	rate, connectionCount int
	newWork               func(index uint64) Work
	// costFactor is the ratio of the real cost to the estimate, or 0 for 1.
	costFactor      float64
	completesOrders bool

	submittedCount                             uint64
	waitingCount, admittedCount, rejectedCount int
	longestWait                                time.Duration
}

func (s *source) getAdmittedFraction() float64 {
	return float64(s.admittedCount) / float64(s.admittedCount+s.rejectedCount)
}

// simulation runs a Controller in front of CPUs with one FIFO queue, in virtual time.
type simulation struct {
	controller     *Controller
	start, now     time.Time
	nextTick       time.Time
	delay          time.Duration // of the current tick
	backlog        time.Duration // CPU time that was admitted and has not run
	longestBacklog time.Duration
	usedTime       time.Duration
	completed      []Work // not yet reported
	sources        []*source
}

// simulate returns the results of 10 s after 5 s of warm-up.
func simulate(sources ...*source) *simulation {
	s := &simulation{controller: NewController(testCPUCount), start: time.Unix(1e9, 0), sources: sources}
	s.now = s.start
	s.runFor(5 * time.Second)
	s.longestBacklog, s.usedTime = 0, 0
	for _, source := range sources {
		source.admittedCount, source.rejectedCount, source.longestWait = 0, 0, 0
	}
	s.runFor(10 * time.Second)
	return s
}

func (s *simulation) getUtilization() float64 { return s.usedTime.Seconds() / (10 * testCPUCount) }

func (s *simulation) runFor(duration time.Duration) {
	for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(time.Millisecond) {
		for _, source := range s.sources {
			for source.submittedCount < uint64(float64(source.rate)*s.now.Sub(s.start).Seconds()) {
				s.submit(source)
			}
			for range min(source.connectionCount-source.waitingCount, 50) {
				s.submit(source)
			}
		}
		for _, order := range s.completed {
			s.controller.ReportCompletion(order.Client, order.Cost)
			s.controller.ReportCertification(order.Cost)
		}
		s.completed = nil
		used := min(s.backlog, testCPUCount*time.Millisecond)
		s.backlog, s.usedTime, s.longestBacklog = s.backlog-used, s.usedTime+used, max(s.longestBacklog, s.backlog/testCPUCount)
		if !s.now.Before(s.nextTick) {
			s.controller.Tick(s.delay, testCPUCount*(tickInterval+s.delay), s.now)
			s.delay = max(s.backlog/testCPUCount-tickInterval, 0)
			s.nextTick = s.now.Add(tickInterval + s.delay)
		}
	}
}

func (s *simulation) submit(source *source) {
	work, startTime := source.newWork(source.submittedCount), s.now
	source.submittedCount++
	source.waitingCount++
	finish := funcWaiter(func(admitted bool) {
		source.waitingCount--
		source.longestWait = max(source.longestWait, s.now.Sub(startTime))
		if !admitted {
			source.rejectedCount++
			return
		}
		source.admittedCount++
		if source.completesOrders {
			s.completed = append(s.completed, work)
		}
		s.backlog += time.Duration(float64(work.Cost) * cmp.Or(source.costFactor, 1))
	})
	if result := s.controller.Submit(&work, finish, s.now); result != Queued {
		finish(result == Admitted)
	}
}

// newOrderSource spreads its orders evenly over the networks from firstNetwork, and over their accounts.
func newOrderSource(rate int, firstNetwork, networkCount, accountCount uint64) *source {
	return &source{rate: rate, newWork: func(index uint64) Work {
		return Work{Client: Client{firstNetwork + index%networkCount, 1 + index/networkCount%accountCount}, Cost: orderCost, IsOrder: true}
	}}
}

// newGreedySource sends work from one network, with a new account and a new order ID each time.
func newGreedySource(network uint64, kind Kind, cost time.Duration) *source {
	return &source{connectionCount: 5000, newWork: func(index uint64) Work {
		work := Work{Client: Client{Network: network}, Kind: kind, Cost: cost}
		if kind == Request || kind == Priority {
			work.Client.Account = index
			binary.BigEndian.PutUint64(work.Step.Order[:], index)
		}
		return work
	}}
}

func TestAdmissionControllerUnderOverload(t *testing.T) {
	for _, costFactor := range []float64{0.25, 1, 3} {
		orders := newOrderSource(5*int(float64(ordersPerSecond)/costFactor), 1, 1, 1000)
		orders.costFactor = costFactor
		result := simulate(orders)
		if result.controller.EstimateCPUDelay() < tickInterval {
			t.Errorf("the estimated delay is %v, although the queue is full", result.controller.EstimateCPUDelay())
		}
		if result.getUtilization() < 0.95 || result.longestBacklog > 4*targetDelay || orders.longestWait > maxWait+4*targetDelay {
			t.Errorf("at %v times the estimated cost: utilization %.2f, CPU backlog %v, wait %v",
				costFactor, result.getUtilization(), result.longestBacklog, orders.longestWait)
		}
	}
}

func TestControllerShedsOnlyWhileItRejectsOrdinaryClients(t *testing.T) {
	overload := newOrderSource(5*ordersPerSecond, 1, 1, 1000)
	overload.completesOrders = true
	_, _, _, newConnections := simulateNewConnections(1, 0)
	for name, test := range map[string]struct {
		result   *simulation
		expected bool
	}{
		"peak load":         {simulate(newOrderSource(ordersPerSecond*8/10, 100, 10_000, 1)), false},
		"greedy requests":   {simulate(newOrderSource(ordersPerSecond/2, 100, 10_000, 1), newGreedySource(1, Request, orderCost)), false},
		"greedy handshakes": {simulate(newOrderSource(ordersPerSecond/2, 100, 10_000, 1), newGreedySource(1, Handshake, orderCost)), false},
		"pooled orders":     {simulate(overload), true},
		"new connections":   {newConnections, true},
	} {
		controller, now := test.result.controller, test.result.now
		if during, after := controller.IsShedding(now), controller.IsShedding(now.Add(overloadTime)); during != test.expected || after {
			t.Errorf("%s: IsShedding is %t during the load and %t after it, expected %t and false", name, during, after, test.expected)
		}
	}
}

func TestOneAddressIsNotLimitedWhileThereIsRoom(t *testing.T) {
	provider, others := newOrderSource(ordersPerSecond*6/10, 1, 1, 1), newOrderSource(ordersPerSecond*3/10, 100, 10_000, 1)
	if simulate(provider, others); provider.rejectedCount > 0 || provider.longestWait > 2*tickInterval {
		t.Errorf("%d orders were rejected and one waited %v", provider.rejectedCount, provider.longestWait)
	}
}

func TestGreedyClientsGetOnlyWhatIsLeft(t *testing.T) {
	newGreedySources := func() []*source {
		return []*source{
			newGreedySource(1, Request, 100*time.Microsecond), newGreedySource(2, Request, 90*time.Millisecond),
			newGreedySource(3, Priority, 600*time.Microsecond), newGreedySource(4, Handshake, time.Millisecond),
			newGreedySource(5, Input, 200*time.Microsecond), newGreedySource(7, Lookup, 150*time.Microsecond),
			newOrderSource(5*ordersPerSecond, 6, 1, 10_000),
		}
	}
	for index := range len(newGreedySources()) + 1 {
		greedy := newGreedySources()
		if index < len(greedy) { // Otherwise all run at once.
			greedy = greedy[index : index+1]
		}
		orders, handshakes := newOrderSource(ordersPerSecond/2, 100, 10_000, 1), newOrderSource(ordersPerSecond/10, 100, 10_000, 1)
		handshakes.newWork = func(index uint64) Work {
			return Work{Client: Client{Network: 100 + index}, Kind: Handshake, Cost: orderCost}
		}
		result := simulate(append(greedy, orders, handshakes)...)
		if rejectedCount, wait := orders.rejectedCount+handshakes.rejectedCount, max(orders.longestWait, handshakes.longestWait); rejectedCount > 0 || wait > time.Second {
			t.Errorf("beside client %d, %d orders and handshakes were rejected and one waited %v", index, rejectedCount, wait)
		}
		if result.getUtilization() < 0.9 {
			t.Errorf("beside client %d, the utilization is %.2f", index, result.getUtilization())
		}
	}
}

func TestProviderThatCompletesOrdersOutweighsClientsThatDoNot(t *testing.T) {
	provider := newOrderSource(ordersPerSecond/3, 1, 1, 1000)
	provider.completesOrders = true
	sources := []*source{provider}
	for network := range uint64(5) {
		sources = append(sources, newOrderSource(ordersPerSecond, 10+network, 1, 1000),
			newGreedySource(20+network, Handshake, time.Millisecond), newGreedySource(30+network, Input, time.Millisecond))
	}
	if simulate(sources...); provider.rejectedCount > 0 {
		t.Errorf("%d of the provider's orders were rejected", provider.rejectedCount)
	}

	flood, others := newOrderSource(5*ordersPerSecond, 1, 1, 1000), newOrderSource(ordersPerSecond*6/10, 100, 10_000, 1)
	flood.completesOrders = true
	if simulate(flood, others); others.rejectedCount > 0 || others.longestWait > time.Second {
		t.Errorf("beside a flood that completes its orders, %d were rejected and one waited %v", others.rejectedCount, others.longestWait)
	}
}

func TestLargeOrderDoesNotPostponeTheRequestsOfOthers(t *testing.T) {
	large, orders := newGreedySource(1, Request, 85*time.Millisecond), newOrderSource(0, 100, 10_000, 1)
	handshakes := &source{connectionCount: 1000, newWork: func(index uint64) Work {
		return Work{Client: Client{Network: 2 + index%16}, Kind: Handshake, Cost: time.Millisecond}
	}}
	result := simulate(large, orders, handshakes)
	for large.admittedCount = 0; large.admittedCount == 0; {
		result.runFor(time.Millisecond)
	}
	for range 100 {
		result.submit(orders)
	}
	if result.runFor(200 * time.Millisecond); orders.admittedCount < 80 {
		t.Errorf("%d of 100 orders were admitted in the 200 ms after a large one", orders.admittedCount)
	}
}

func TestInputOfAnIssuingNetworkWaitsOnlyForOthersOrBeyondItsReward(t *testing.T) {
	controller, issuing := NewController(1), Client{Network: 1}
	submit := func(client Client, kind Kind, cost time.Duration) Result {
		return controller.Submit(&Work{Client: client, Kind: kind, Cost: cost}, ignoringWaiter{}, time.Unix(1e9, 0))
	}
	submit(issuing, Request, time.Hour)
	controller.ReportCompletion(issuing, time.Second)
	for index, expected := range []Result{Admitted, Admitted, Admitted, Queued} {
		if result := submit(issuing, Input, time.Second); result != expected {
			t.Errorf("payment %d has the result %d, expected %d", index, result, expected)
		}
	}
	controller.ReportCompletion(issuing, time.Second)
	submit(Client{Network: 2}, Request, time.Millisecond)
	if result := submit(issuing, Input, time.Second); result != Queued {
		t.Errorf("beside another network the result is %d, expected %d", result, Queued)
	}
}

func TestStepsOfAnIssuingNetworkDoNotWaitBesideOtherNetworks(t *testing.T) {
	controller, issuing, now := NewController(1), Client{Network: 1}, time.Unix(1e9, 0)
	controller.Submit(&Work{Cost: time.Hour}, ignoringWaiter{}, now)
	controller.Submit(&Work{Client: Client{Network: 2}, Cost: orderCost}, ignoringWaiter{}, now)
	controller.GrantCredit([16]byte{1}, 0)
	controller.ReportCompletion(issuing, orderCost)
	for index, expected := range []Result{Admitted, Admitted, Admitted, Queued} { // The reward bounds them.
		step := Work{Client: issuing, Kind: Priority, Cost: orderCost, Step: Step{Order: [16]byte{1}}}
		if result := controller.Submit(&step, ignoringWaiter{}, now); result != expected {
			t.Errorf("step %d has the result %d, expected %d", index, result, expected)
		}
	}
}

func TestLookupOutlastsAStallAsOtherRequestsDo(t *testing.T) {
	controller, now := NewController(1), time.Unix(1e9, 0)
	controller.Submit(&Work{Cost: time.Hour}, ignoringWaiter{}, now)
	for range burstFactor * queueLengthPerCPU {
		controller.Submit(&Work{Kind: Lookup, Cost: orderCost}, ignoringWaiter{}, now)
	}
	controller.Tick(0, 0, now.Add(maxBurstWait-tickInterval))
	if count := controller.queues[Lookup].rejectedCount; count > 0 {
		t.Errorf("%d lookups were rejected, expected none", count)
	}
}

func TestFloodingAccountLosesOnlyItsOwnOrders(t *testing.T) {
	flood, others := newOrderSource(5*ordersPerSecond, 1, 1, 1), newOrderSource(ordersPerSecond/2, 1, 1, 1000)
	flood.newWork = func(uint64) Work { return Work{Client: Client{1, 0}, Cost: orderCost, IsOrder: true} }
	if simulate(flood, others); others.rejectedCount > 0 {
		t.Errorf("%d orders of other accounts at the same address were rejected", others.rejectedCount)
	}
}

func TestHandshakesAndInputLeaveAShareToOrders(t *testing.T) {
	for _, kind := range []Kind{Handshake, Input, Priority, Lookup} {
		orders := newOrderSource(ordersPerSecond, 1, 1, 1000)
		orders.completesOrders = true
		flood := &source{connectionCount: 4000, newWork: func(index uint64) Work {
			return Work{Client: Client{Network: 100 + index}, Kind: kind, Cost: time.Millisecond}
		}}
		if simulate(orders, flood); orders.getAdmittedFraction() < 0.4 {
			t.Errorf("beside 4,000 networks with work of kind %d, orders got %.2f of the CPU", kind, orders.getAdmittedFraction())
		}
	}
}

func TestBurstOfHandshakesGetsMostTurnsAndABacklogHalf(t *testing.T) {
	const cost = orderCost / unproductiveFactor
	orders := newOrderSource(5*ordersPerSecond, 1, 1, 1000)
	orders.completesOrders = true
	result := simulate(orders)
	handshakes := newGreedySource(1, Handshake, cost)
	result.sources = append(result.sources, handshakes)
	for _, expected := range []float64{unproductiveFactor, 1} {
		orders.admittedCount, handshakes.admittedCount = 0, 0
		result.runFor(time.Second)
		if ratio := float64(handshakes.admittedCount) / float64(orders.admittedCount); ratio < 0.9*expected || ratio > 1.1*expected {
			t.Errorf("%.2f handshakes per order, expected %v", ratio, expected)
		}
		result.runFor(time.Second)
	}
}

func TestHandshakesYieldToABacklogOfRequestsFromManyNetworks(t *testing.T) {
	orders := newOrderSource(2*ordersPerSecond, 1, 2000, 1)
	orders.completesOrders = true
	handshakes := &source{rate: ordersPerSecond, newWork: func(index uint64) Work {
		return Work{Client: Client{Network: 1<<32 + index}, Kind: Handshake, Cost: orderCost / unproductiveFactor}
	}}
	simulate(orders, handshakes)
	if ratio := float64(handshakes.admittedCount) / float64(orders.admittedCount); ratio < 0.1 || ratio > 0.2 {
		t.Errorf("%.2f handshakes per order, expected 0.1 to 0.2", ratio)
	}
}

func TestRevocationGoesAheadOfAStorm(t *testing.T) {
	revocations := &source{rate: 3, newWork: func(uint64) Work { return Work{Client: Client{1, 1}, Kind: Priority, Cost: 600 * time.Microsecond} }}
	simulate(revocations, newOrderSource(5*ordersPerSecond, 1, 100_000, 1))
	if revocations.rejectedCount > 0 || revocations.longestWait > 0 {
		t.Errorf("%d revocations were rejected and one waited %v", revocations.rejectedCount, revocations.longestWait)
	}
}

// countPriorityRequests returns how many consecutive requests keep their priority. confirms plays a request of the order's account.
func countPriorityRequests(controller *Controller, confirms bool, getStep func(index int) Step) (count int) {
	for ; count < 5000; count++ {
		work := Work{Client: Client{Network: 1}, Kind: Priority, Cost: 100 * time.Microsecond, Step: getStep(count)}
		if controller.Submit(&work, ignoringWaiter{}, time.Unix(1e9, 0)); work.Kind != Priority {
			break
		}
		if confirms {
			controller.ConfirmStep(&work)
		}
	}
	return count
}

func TestCreditOfAnOrderIsBoundedAndNeedsNoSharedState(t *testing.T) {
	getSameStep := func(int) Step { return Step{Order: [16]byte{1}, Number: 2} }
	getNewStep := func(index int) Step { return Step{Order: [16]byte{2}, Number: index} }
	controller := NewController(1)
	controller.GrantCredit([16]byte{1}, 2)
	if count := countPriorityRequests(controller, false, getNewStep); count != int(allowanceBurst/(100*time.Microsecond)) {
		t.Errorf("%d requests for unknown orders went ahead, expected those of allowanceBurst", count)
	}
	if count := countPriorityRequests(controller, true, getSameStep); count != stepCredit {
		t.Errorf("%d requests of an admitted order went ahead, expected %d", count, stepCredit)
	}
	if count := countPriorityRequests(NewController(1), true, getSameStep); count != 1+stepCredit {
		t.Errorf("%d requests went ahead on another frontend, expected %d", count, 1+stepCredit)
	}
	if count := countPriorityRequests(NewController(1), true, getNewStep); count != 5000 {
		t.Errorf("only %d steps of different orders went ahead on another frontend", count)
	}
}

func TestRateCeilingDelaysOnlyRequests(t *testing.T) {
	controller, now := NewController(1), time.Now()
	controller.ceiling.overloadedCount = sustainedSampleCount
	if result := controller.Submit(&Work{Kind: Request, Cost: time.Millisecond}, ignoringWaiter{}, now); result != Queued {
		t.Errorf("a request has the result %v, expected it to wait for the ceiling", result)
	}
	if result := controller.Submit(&Work{Kind: Handshake, Cost: time.Millisecond}, ignoringWaiter{}, now); result != Admitted || controller.EstimateCPUDelay() > 0 {
		t.Errorf("a handshake has the result %v at a CPU delay of %v, expected its admission and none", result, controller.EstimateCPUDelay())
	}
}

func TestRunAdmitsWaitersAndRejectsThemAtItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		controller := NewController(1)
		go controller.Run(ctx, func() {})
		start := time.Now()
		if !controller.Wait(&Work{Cost: initialBudget}) || !controller.Wait(&Work{Cost: time.Minute}) || time.Since(start) != tickInterval {
			t.Errorf("expected an admission at once and one at the next tick, not after %v", time.Since(start))
		}
		time.AfterFunc(time.Second, cancel)
		if controller.Wait(&Work{Cost: 1}) || time.Since(start) >= maxWait || !controller.Wait(&Work{Cost: 1}) {
			t.Error("expected a rejection at the end of Run, and no wait after it")
		}
	})
}

func TestNetworksWithoutOrdersCauseLittleWaitForTheCPU(t *testing.T) {
	orders := newOrderSource(ordersPerSecond/2, 100, 10_000, 1)
	result := simulate(orders, newGreedySource(1, Request, 150*time.Microsecond), newGreedySource(2, Input, 200*time.Microsecond))
	if delay := result.controller.cpu.meanDelay; delay > targetDelay/2 || orders.rejectedCount > 0 {
		t.Errorf("the mean wait for the CPU is %v and %d orders were rejected, expected at most %v and none", delay, orders.rejectedCount, targetDelay/2)
	}
}
