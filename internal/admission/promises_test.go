package admission

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
)

const modelFaultStart = 20 * time.Second

// The errors of checkOnTimeFraction and checkDeliveredFraction.
const (
	latePattern        = `([\d.]+) of the orders finished within 10 s, expected 0\.99`
	undeliveredPattern = `([\d.]+) of the capacity was delivered, expected 0\.85`
)

var measuredMinute = interval{start: 15 * time.Second, end: 75 * time.Second}

func newFault(duration time.Duration) interval {
	return interval{start: modelFaultStart, end: modelFaultStart + duration}
}

func newFloodModel() *frontendModel {
	return &frontendModel{load: 0.5, floodLoad: 4.5, measured: measuredMinute}
}

func newPeakLoadModel() *frontendModel {
	return &frontendModel{load: 0.8, isRetrying: true, measured: measuredMinute}
}

// runRepeatedFailovers leaves 75% of the capacity for a load of 80%.
var runRepeatedFailovers = sync.OnceValue(func() *frontendModel {
	model := newPeakLoadModel()
	model.measured.end += time.Minute
	model.shardOutage = newFault(2500 * time.Millisecond)
	model.shardOutage.period = 10 * time.Second
	model.run()
	return model
})

func (m *frontendModel) checkOnTimeFraction(expected float64) error {
	if fraction := m.getOnTimeFraction(); !(fraction >= expected) {
		return fmt.Errorf("%.4f of the orders finished within 10 s, expected %v", fraction, expected)
	}
	return nil
}

func checkDeliveredFraction(fraction float64) error {
	if !(fraction >= 0.85) {
		return fmt.Errorf("%.3f of the capacity was delivered, expected 0.85", fraction)
	}
	return nil
}

func (m *frontendModel) checkRequestTime() error {
	if m.longestRequest > 6*time.Second {
		return fmt.Errorf("a request was without a response for %v, expected at most 6 s", m.longestRequest)
	}
	return nil
}

func TestFloodDisplacesNoOtherAccountAfterAStall(t *testing.T) {
	t.Parallel()
	for name, addFault := range map[string]func(*frontendModel){
		"shard": func(m *frontendModel) { m.shardOutage = newFault(1500 * time.Millisecond) },
		"CPU":   func(m *frontendModel) { m.cpuShortage = newFault(time.Second) },
	} {
		model := newFloodModel()
		addFault(model)
		model.run()
		if err := model.checkOnTimeFraction(0.99); err != nil {
			t.Errorf("after a stall of the %s: %v", name, err)
		}
	}
}

func TestLateOrdersDoNotSustainABacklog(t *testing.T) {
	t.Parallel()
	testutil.RequireNoError(t, runRepeatedFailovers().checkOnTimeFraction(0.85))
}

func TestNewConnectionsOfABacklogAreServedWithinSixSeconds(t *testing.T) {
	t.Parallel()
	model := newPeakLoadModel()
	model.cpuShortage = newFault(7 * time.Second)
	model.run()
	testutil.RequireNoError(t, model.checkRequestTime())
}

func TestKnownIssueRepeatedFailoversAtPeakLoadMakeOrdersLate(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, runRepeatedFailovers().checkOnTimeFraction(0.99), latePattern, testutil.Severity{Min: 0.93, Max: 0.98})
}

func TestKnownIssueBacklogOfAnOutageMakesLaterOrdersLate(t *testing.T) {
	t.Parallel()
	model := newPeakLoadModel()
	model.shardOutage = newFault(10 * time.Second)
	model.measured.start = model.shardOutage.end
	model.run()
	testutil.ExpectFailure(t, model.checkOnTimeFraction(0.99), latePattern, testutil.Severity{Min: 0.8, Max: 0.86})
}

// The scenario mirror-backlog misses by less, because a renewal costs more beside its download than an order of the model.
var runLongOutageOfTheLog = sync.OnceValue(func() *frontendModel {
	model := newPeakLoadModel()
	model.sequencerOutage, model.pollPeriod, model.orderTimeout = newFault(30*time.Second), 24*time.Second, 90*time.Second
	model.measured = interval{start: model.sequencerOutage.end, end: model.sequencerOutage.end + 30*time.Second}
	model.run()
	return model
})

func TestKnownIssueDownloadsAfterALongOutageMakeLaterOrdersLate(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, runLongOutageOfTheLog().checkOnTimeFraction(0.99), latePattern, testutil.Severity{Min: 0.85, Max: 0.89})
}

func TestKnownIssueRequestsAreRejectedWhileABacklogDrains(t *testing.T) {
	t.Parallel()
	model := runLongOutageOfTheLog()
	var violation error
	if model.rejectedOrderCount+model.rejectedStepCount > 0 {
		violation = fmt.Errorf("%d new orders and %d steps were rejected, and %d orders were never admitted",
			model.rejectedOrderCount, model.rejectedStepCount, int(model.startedCount)-model.admittedCount)
	}
	testutil.ExpectFailure(t, violation, `(\d+) new orders and 0 steps were rejected, and 0 orders were never admitted`, testutil.Severity{Min: 25_000, Max: 40_000})
}

// As in the storm mix, 30% of the orders have their own connection. stormMixCapacity is relative to that for pooled orders.
const (
	stormMixOwnConnectionShare = 0.3
	ownConnectionOrderCost     = modelRejectionCost + modelHandshakeCost + orderCost*ownConnectionRequestCount/modelRequestCount
	stormMixCapacity           = 1 / (1 + stormMixOwnConnectionShare*(float64(ownConnectionOrderCost)/float64(orderCost)-1))
)

func newStormMixModel(load float64) *frontendModel {
	return &frontendModel{load: load * stormMixCapacity, ownConnectionShare: stormMixOwnConnectionShare, measured: newFault(10 * time.Second)}
}

func TestKnownIssueCostlyOrdersDisplaceCheaperOnesInAnOverload(t *testing.T) {
	t.Parallel()
	nearCapacity, overload := newStormMixModel(0.97), newStormMixModel(1.5)
	nearCapacity.run()
	testutil.RequireNoError(t, nearCapacity.checkOnTimeFraction(1))
	overload.run()
	testutil.ExpectFailure(t, checkDeliveredFraction(overload.getDeliveredFraction()/stormMixCapacity), undeliveredPattern, testutil.Severity{Min: 0.68, Max: 0.76})
}

// runOverloadWithCPUShortage has a host that withholds CPU time, as that of most measured overloads did.
var runOverloadWithCPUShortage = sync.OnceValue(func() *frontendModel {
	model := newStormMixModel(1.5)
	model.cpuShortage, model.cpuShortageDivisor = newFault(5*time.Second), 4
	model.run()
	return model
})

func TestKnownIssueOverloadRejectsStepsOfAdmittedOrders(t *testing.T) {
	t.Parallel()
	model := runOverloadWithCPUShortage()
	var violation error
	if model.rejectedStepCount > 0 {
		violation = fmt.Errorf("%.4f of the admitted orders had a step rejected", float64(model.rejectedStepCount)/float64(model.admittedCount))
	}
	testutil.ExpectFailure(t, violation, `([\d.]+) of the admitted orders had a step rejected`, testutil.Severity{Min: 0.004, Max: 0.01})
}

func TestKnownIssueWaitsForTheCPUExtendRequestsBeyondSixSeconds(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, runOverloadWithCPUShortage().checkRequestTime(),
		`a request was without a response for ([\d.]+)s, expected at most 6 s`, testutil.Severity{Min: 6.2, Max: 7.5})
}

func TestRequestAfterALateHandshakeGetsAResponseWithinSixSeconds(t *testing.T) {
	t.Parallel()
	model := newPeakLoadModel()
	model.load, model.cpuShortage = 1, newFault(20*time.Second) // The handshakes of all arrivals would take 120% of the CPU.
	model.run()
	testutil.RequireNoError(t, model.checkRequestTime())
	testutil.RequireNoError(t, runRepeatedFailovers().checkRequestTime())
}

func TestKnownIssueRejectionsTakeOverFifteenPercentOfTheCapacity(t *testing.T) {
	t.Parallel()
	model := &frontendModel{load: 5, measured: newFault(10 * time.Second)}
	model.run()
	testutil.ExpectFailure(t, checkDeliveredFraction(model.getDeliveredFraction()), undeliveredPattern, testutil.Severity{Min: 0.8, Max: 0.84})
}

func TestKnownIssueFloodDisplacesOtherAccountsAfterALongStall(t *testing.T) {
	t.Parallel()
	model := newFloodModel()
	model.shardOutage = newFault(5 * time.Second)
	model.run()
	testutil.ExpectFailure(t, model.checkOnTimeFraction(0.99), latePattern, testutil.Severity{Min: 0.88, Max: 0.95})
}

// A client that times out closes its connection, so its next order also needs a handshake.
func TestShortClientTimeoutsSustainNoBacklog(t *testing.T) {
	t.Parallel()
	model := newPeakLoadModel()
	model.orderTimeout, model.cpuShortage = 2*time.Second, newFault(5*time.Second)
	model.measured = interval{start: model.cpuShortage.end + 5*time.Second, end: model.cpuShortage.end + 15*time.Second}
	model.run()
	testutil.RequireNoError(t, model.checkOnTimeFraction(0.99))
}

// This is how the scenario slow-mirror misses its p99. The model needs no mirror for it.
func TestKnownIssueShortCPUShortageAtPeakLoadRaisesTheP99(t *testing.T) {
	t.Parallel()
	model := newPeakLoadModel()
	model.cpuShortage = newFault(4 * time.Second)
	model.run()
	var violation error
	if 100*model.undelayedCount < 99*model.orderCount {
		violation = fmt.Errorf("%d of %d orders finished within 2 s, expected 99%%", model.undelayedCount, model.orderCount)
	}
	testutil.ExpectFailure(t, violation, `(\d+) of 96000 orders finished within 2 s, expected 99%`, testutil.Severity{Min: 78_000, Max: 86_000})
}

// Waiting requests occupy their connections, so clients open more. At 3.2 times the remaining capacity, those handshakes and the rejections take half of it.
func TestKnownIssueHandshakesDisplaceOrdersInASevereCPUShortage(t *testing.T) {
	t.Parallel()
	model := newPeakLoadModel()
	model.cpuShortage, model.cpuShortageDivisor = newFault(15*time.Second), 4
	model.measured = interval{start: model.cpuShortage.start + 5*time.Second, end: model.cpuShortage.end}
	model.run()
	fractionOfRemainingCapacity := model.getDeliveredFraction() * float64(model.cpuShortageDivisor)
	testutil.ExpectFailure(t, checkDeliveredFraction(fractionOfRemainingCapacity), undeliveredPattern, testutil.Severity{Min: 0.38, Max: 0.48})
}

// checkOrdersBesideGreedyNetworks offers 60% of the capacity to a machine that has become 1.5 times slower. As in the scenario
// greedy-all, a fifth of the orders come from one address.
func checkOrdersBesideGreedyNetworks(networkCount uint64) error {
	subscribers, provider := newOrderSource(ordersPerSecond*48/100, 100, 10_000, 1), newOrderSource(ordersPerSecond*12/100, 99, 1, 1000)
	provider.completesOrders = true // The others need no reward, and theirs would depend on the seed of a hash.
	sources := []*source{subscribers, provider}
	for network := range networkCount {
		sources = append(sources, newGreedySource(1+network, [...]Kind{Request, Handshake, Input}[network%3], modelHandshakeEstimate))
	}
	for _, source := range sources {
		source.costFactor = 1.5
	}
	simulate(sources...)
	if fraction := 0.8*subscribers.getAdmittedFraction() + 0.2*provider.getAdmittedFraction(); !(fraction >= 0.99) {
		return fmt.Errorf("%.4f of the orders were admitted, expected 0.99", fraction)
	}
	return nil
}

func TestManyGreedyClientsDisplaceNoOrdersOnASlowerMachine(t *testing.T) {
	t.Parallel()
	testutil.RequireNoError(t, checkOrdersBesideGreedyNetworks(1))
	testutil.RequireNoError(t, checkOrdersBesideGreedyNetworks(24))
}
