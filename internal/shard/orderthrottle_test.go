package shard

import (
	"errors"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
)

// logModel is a throttle with orders that are finalized a second after their admission, and a log with rounds.
type logModel struct {
	throttle             orderThrottle
	now                  time.Duration
	finalized, certified uint64
	validating           [10]uint64 // by step
	roundEnd             uint64     // the entries of the round in progress
}

// run offers orders at rate to a log with capacity, both per second, and returns how many were rejected and certified.
func (m *logModel) run(duration, roundTime time.Duration, rate, capacity int) (rejectedCount, certifiedCount int) {
	const step = 100 * time.Millisecond
	firstCertified := m.certified
	for range duration / step {
		m.now += step
		admitted := &m.validating[int(m.now/step)%len(m.validating)]
		m.finalized += *admitted
		*admitted = 0
		for range rate / 10 {
			if m.throttle.hasCredit() {
				m.throttle.countOrder()
				*admitted++
			} else {
				rejectedCount++
			}
		}
		if m.now%roundTime == 0 && capacity > 0 {
			if m.roundEnd > m.certified {
				m.certified = m.roundEnd
				m.throttle.recordCertification(m.finalized, m.certified, m.now)
			}
			m.roundEnd = min(m.finalized, m.certified+uint64(float64(capacity)*roundTime.Seconds()))
		}
	}
	return rejectedCount, int(m.certified - firstCertified)
}

func TestOverloadedLogKeepsItsRateAndAShortBacklog(t *testing.T) {
	const capacity = 1000
	for _, roundTime := range []time.Duration{100 * time.Millisecond, 700 * time.Millisecond} {
		for _, rate := range []int{1100, 1500, 2000, 5000} {
			var m logModel
			m.run(time.Minute, roundTime, rate, capacity)
			for range 10 {
				if _, count := m.run(7*time.Second, roundTime, rate, capacity); count < 7*capacity*95/100 || m.finalized-m.certified > 5*capacity {
					t.Errorf("at %d/s in rounds of %v, %d entries were certified in 7 s and %d wait", rate, roundTime, count, m.finalized-m.certified)
				}
			}
			m.run(10*time.Second, roundTime, capacity*8/10, capacity)
			if count, _ := m.run(time.Minute, roundTime, capacity*8/10, capacity); count > 0 {
				t.Errorf("10 s after %d/s in rounds of %v, %d orders were rejected", rate, roundTime, count)
			}
		}
	}
}

func TestOutagesAndLongRoundsThrottleNoOrder(t *testing.T) {
	const rate = 1000
	for _, roundTime := range []time.Duration{100 * time.Millisecond, 700 * time.Millisecond, 5 * time.Second} {
		var m logModel
		for _, outage := range []time.Duration{0, 2 * time.Second, 10 * time.Second, time.Minute} {
			during, _ := m.run(outage, roundTime, rate, 0)
			if after, _ := m.run(5*time.Minute, roundTime, rate, rate*5/4); during+after > 0 {
				t.Errorf("with rounds of %v and an outage of %v, %d orders were rejected", roundTime, outage, during+after)
			}
		}
	}
}

func TestSlowSequencerLimitsNewOrders(t *testing.T) {
	f := newFixture(t)
	f.createReadyOrder("a.test")
	f.maxSpanSize = 25 // 100 entries a second
	for range 20 * 200 {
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
	if finalized, certified := f.shard.state.Streams.CountEntries(); certified < 1700 || finalized-certified > 500 {
		t.Errorf("%d of %d entries are certified after 20 s, expected at least 1700 and a backlog of at most 500", certified, finalized)
	}
}
