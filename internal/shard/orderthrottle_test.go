package shard

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
)

// outageDetectionTime is the interval of the sequencer's probes, the time after which one is overdue, and the interval of runs.
const outageDetectionTime = 2500 * time.Millisecond

// logModel is a throttle with orders that are finalized a second after their admission, and a log with rounds.
type logModel struct {
	// A round takes fixedTime, and 1/capacity seconds for each of its entries, which are at most maxRoundSize unless that is 0.
	fixedTime    time.Duration
	capacity     int
	maxRoundSize uint64
	isStopped    bool
	isDiskStall  bool // The sequencer does not detect isStopped.
	hasIdleLinks bool // The sequencer reports no BusyTime.
	// Unless it is 0, only one of finalizationDivisor admitted orders is finalized.
	finalizationDivisor int

	throttle             orderThrottle
	now                  time.Duration
	finalized, certified uint64
	validating           [20]uint64 // by step
	admittedCount        int
	// The round in progress certifies the entries below roundEnd at roundEndTime.
	roundEnd     uint64
	roundEndTime time.Duration
	age          backlogAge // without its throttle
	// stoppedTime is how long the log has been stopped. The sequencer reports an outage after outageDetectionTime.
	stoppedTime time.Duration
}

// run offers rate orders a second, and returns how many were rejected and certified, and the longest backlog.
func (m *logModel) run(duration time.Duration, rate int) (rejectedCount, certifiedCount, maxLength int) {
	const step = time.Second / time.Duration(len(m.validating))
	firstCertified := m.certified
	for range duration / step {
		m.now += step
		admitted := &m.validating[int(m.now/step)%len(m.validating)]
		m.finalized += *admitted
		*admitted = 0
		for range rate / len(m.validating) {
			if m.throttle.admitOrder(m.finalized-m.certified, m.now) {
				m.throttle.countOrder()
				if m.admittedCount++; m.admittedCount%max(m.finalizationDivisor, 1) == 0 {
					*admitted++
				}
			} else {
				rejectedCount++
			}
		}
		maxLength = max(maxLength, int(m.finalized-m.certified))
		if m.stoppedTime += step; !m.isStopped {
			m.stoppedTime = 0
		} else if m.stoppedTime >= outageDetectionTime && !m.isDiskStall {
			m.throttle.recordOutage(m.now)
		}
		if m.finalized > m.certified {
			m.age.recordGrowth(m.finalized, m.now)
			if m.stoppedTime <= time.Second && !m.hasIdleLinks { // The mirrors' last acknowledgment is recent.
				m.throttle.checkRound(m.finalized-m.certified, m.age.marks[0].time, m.now, m.now)
			}
		}
		if m.now >= m.roundEndTime && !m.isStopped {
			if m.roundEnd > m.certified {
				m.certified = m.roundEnd
				m.age.dropMarks(m.certified)
				m.throttle.recordCertification(m.finalized, m.certified, m.now)
			}
			size := min(m.finalized-m.certified, cmp.Or(m.maxRoundSize, math.MaxUint64))
			m.roundEnd = m.certified + size
			m.roundEndTime = m.now + m.fixedTime + time.Duration(size)*time.Second/time.Duration(m.capacity)
		}
	}
	return rejectedCount, int(m.certified - firstCertified), maxLength
}

// Without maxRoundSize, each round of an overloaded log is longer than the last.
func TestOverloadedLogKeepsItsRateAndAShortBacklog(t *testing.T) {
	const capacity = 1000
	for _, maxRoundSize := range []uint64{100, 700, 0} {
		for _, rate := range []int{1100, 1500, 2000, 5000} {
			m := logModel{capacity: capacity, maxRoundSize: maxRoundSize}
			m.run(time.Minute, capacity/2)
			m.run(2*time.Minute, rate)
			if _, count, maxLength := m.run(2*time.Minute, rate); count < 120*capacity*95/100 || maxLength > 14*capacity {
				t.Errorf("at %d/s in rounds of up to %d, %d entries were certified in 120 s, and up to %d waited", rate, maxRoundSize, count, maxLength)
			}
			m.run(20*time.Second, capacity*8/10)
			if count, _, _ := m.run(time.Minute, capacity*8/10); count > 0 {
				t.Errorf("20 s after %d/s in rounds of up to %d, %d orders were rejected", rate, maxRoundSize, count)
			}
		}
	}
}

func TestThrottleEndsAlthoughMostOrdersAreNeverFinalized(t *testing.T) {
	const finalizationRate = 200
	for _, divisor := range []int{1, 3, 10, 100} {
		m := logModel{fixedTime: 100 * time.Millisecond, capacity: finalizationRate / 3, maxRoundSize: 100, finalizationDivisor: divisor}
		if count, _, _ := m.run(time.Minute, finalizationRate*divisor); count == 0 {
			t.Fatalf("with the divisor %d, the slow log caused no rejection", divisor)
		}
		m.capacity, m.maxRoundSize = 100*finalizationRate, 0
		m.run(10*time.Second, finalizationRate*divisor)
		if count, _, _ := m.run(time.Minute, finalizationRate*divisor); count > 0 {
			t.Errorf("with the divisor %d, %d orders were rejected over 10 s after the log had recovered", divisor, count)
		}
	}
}

// The orders of maxBusyWait and of the second of their validation precede the throttle, and some are admitted while they drain.
func TestSuddenOverloadOfTheLogIsThrottledWithinARound(t *testing.T) {
	const capacity = 1000
	for rate := 2 * capacity; rate <= 5*capacity; rate += capacity / 10 {
		m := logModel{capacity: capacity}
		m.run(time.Minute, capacity/2)
		_, _, maxLength := m.run(2*time.Minute, rate)
		if maxLength > rate*13/2 {
			t.Errorf("at %d/s the backlog needed %d s", rate, maxLength/capacity)
		}
	}
}

func TestKnownIssueSuddenOverloadOfTheLogIsThrottledLate(t *testing.T) {
	const capacity = 1000
	m := logModel{capacity: capacity}
	m.run(time.Minute, capacity/2)
	var violation error
	if _, _, maxLength := m.run(2*time.Minute, 3*capacity); maxLength > 10*capacity {
		violation = fmt.Errorf("the backlog needed %d s", maxLength/capacity)
	}
	testutil.ExpectFailure(t, violation, `the backlog needed (\d+) s`, testutil.Severity{Min: 15, Max: 17})
}

func TestKnownIssueSuddenOverloadWithIdleLinksIsThrottledAfterTwoRounds(t *testing.T) {
	const capacity = 1000
	m := logModel{capacity: capacity, hasIdleLinks: true}
	m.run(time.Minute, capacity/2)
	var violation error
	if _, _, maxLength := m.run(2*time.Minute, 3*capacity); maxLength > 10*capacity {
		violation = fmt.Errorf("the backlog needed %d s", maxLength/capacity)
	}
	testutil.ExpectFailure(t, violation, `the backlog needed (\d+) s`, testutil.Severity{Min: 30, Max: 120})
}

// runRepeatedStalls returns how many orders are rejected in four stalls, with one certification between each two.
func runRepeatedStalls(firstStall time.Duration, isDiskStall bool) (rejectedCount int) {
	const rate = 100
	m := logModel{fixedTime: 100 * time.Millisecond, capacity: 100 * rate, isDiskStall: isDiskStall, hasIdleLinks: isDiskStall}
	m.run(time.Minute, rate)
	for _, extension := range []time.Duration{0, time.Second, 2 * time.Second, 2 * time.Second} {
		m.isStopped = true
		during, _, _ := m.run(firstStall+extension, rate)
		m.isStopped = false
		between, _, _ := m.run(50*time.Millisecond, rate) // One round ends.
		rejectedCount += during + between
	}
	return rejectedCount
}

func TestRepeatedStallsOfTheLogThrottleNoOrder(t *testing.T) {
	for firstStall := time.Second; firstStall <= 12*time.Second; firstStall += time.Second / 2 {
		if rejectedCount := runRepeatedStalls(firstStall, false); rejectedCount > 0 {
			t.Errorf("%d orders were rejected in stalls from %v", rejectedCount, firstStall)
		}
	}
}

func TestKnownIssueRepeatedDiskStallsStartTheThrottle(t *testing.T) {
	var violation error
	if rejectedCount := runRepeatedStalls(7*time.Second, true); rejectedCount > 0 {
		violation = fmt.Errorf("%d orders were rejected", rejectedCount)
	}
	testutil.ExpectFailure(t, violation, `(\d+) orders were rejected`, testutil.Severity{Min: 500, Max: 2000})
}

func TestOutageThrottlesNoOrder(t *testing.T) {
	const rate = 1000
	for _, maxRoundSize := range []uint64{1000, 0} {
		m := logModel{fixedTime: 100 * time.Millisecond, capacity: 3 * rate / 2, maxRoundSize: maxRoundSize}
		for _, outage := range []time.Duration{0, 2 * time.Second, 10 * time.Second, time.Minute} {
			m.isStopped = true
			during, _, _ := m.run(outage, rate)
			m.isStopped = false
			if after, _, _ := m.run(5*time.Minute, rate); during+after > 0 {
				t.Errorf("in rounds of up to %d and after an outage of %v, %d orders were rejected", maxRoundSize, outage, during+after)
			}
		}
	}
}

func TestSlowStartOfASequencerLeaderThrottlesNoOrder(t *testing.T) {
	const rate = 1000
	m := logModel{fixedTime: 100 * time.Millisecond, capacity: 3 * rate}
	m.run(time.Minute, rate)
	m.isStopped = true
	m.run(2*time.Second, rate)
	m.throttle.recordOutage(m.now) // A new leader reports its start.
	m.isStopped, m.maxRoundSize = false, rate/40
	during, _, _ := m.run(4*time.Second, rate)
	m.maxRoundSize = 0
	if after, _, _ := m.run(time.Minute, rate); during+after > 0 {
		t.Errorf("%d orders were rejected", during+after)
	}
}

func TestLogWithLongRoundsAndSpareCapacityIsNotThrottledForLong(t *testing.T) {
	m := logModel{fixedTime: 5 * time.Second, capacity: 100_000}
	for rate := 200; rate <= 2000; rate += 200 { // The backlog grows in each round.
		m.run(5*time.Second, rate)
	}
	m.run(time.Minute, 2000)
	if count, _, _ := m.run(time.Minute, 2000); count > 0 {
		t.Errorf("%d orders were rejected", count)
	}
}

// offerOrdersToASlowSequencer returns the counts after 30 s with twice as many orders as the sequencer certifies.
func offerOrdersToASlowSequencer(t *testing.T, timeSinceOutage time.Duration) (finalized, certified uint64) {
	f := newFixture(t)
	f.createReadyOrder("a.test")
	f.maxSpanSize = 25 // 100 entries a second
	f.timeSinceOutage = timeSinceOutage
	for range 30 * 200 {
		shardapi.CreateOrder.Go(f.caller, f.newOrderRequest("a.test"), 10*time.Second, func(reply *shardapi.OrderReply, err error) {
			if errors.Is(err, rpc.ErrOverloaded) {
				return
			}
			testutil.RequireNoError(t, err)
			request := f.newFinalizeRequest(&reply.State.Order, shardapi.FinalizationSequenced, "key")
			shardapi.FinalizeOrder.Go(f.caller, request, 10*time.Second, func(_ *shardapi.OrderReply, err error) { testutil.RequireNoError(t, err) })
		})
		f.environment.Run(time.Second / 200)
	}
	return f.shard.state.Streams.CountEntries()
}

func TestSequencerThatReportsOutagesLimitsNoOrder(t *testing.T) {
	if finalized, _ := offerOrdersToASlowSequencer(t, 0); finalized < 5900 {
		t.Errorf("%d of 6000 orders are finalized, expected at least 5900", finalized)
	}
}

func TestSlowSequencerLimitsNewOrders(t *testing.T) {
	if finalized, certified := offerOrdersToASlowSequencer(t, time.Hour); certified < 2550 || finalized-certified > 800 {
		t.Errorf("%d of %d entries are certified after 30 s, expected at least 2550 and a backlog of at most 800", certified, finalized)
	}
}
