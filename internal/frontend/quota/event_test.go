package quota

import (
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
)

const roundTripTime = 10 * time.Millisecond

// fakeShard grants every event after roundTripTime, unless it is unresponsive.
type fakeShard struct {
	isUnresponsive, isDown atomic.Bool
	callCount, eventCount  atomic.Int64
	lastKey                atomic.Uint64
}

func (s *fakeShard) IsDown() bool               { return s.isDown.Load() }
func (s *fakeShard) GetOrderAge() time.Duration { return 0 }

func (s *fakeShard) Send(_ uint16, encoded []byte, timeout time.Duration, done func([]byte, error)) {
	events := testutil.Must(rpc.Decode[shardapi.EventsRequest](encoded)).Events
	s.callCount.Add(1)
	s.eventCount.Add(int64(len(events)))
	s.lastKey.Store(events[0].QuotaRequests[0].Key)
	if s.isUnresponsive.Load() {
		time.AfterFunc(timeout, func() { done(nil, rpc.ErrUnavailable) })
		return
	}
	time.AfterFunc(roundTripTime, func() {
		done(rpc.Encode(&shardapi.EventsReply{Rejections: make([]*shardapi.Rejection, len(events))}), nil)
	})
}

// newTestLimiter returns a function that charges one address, whose counter is on the first of the returned shards.
func newTestLimiter() (charge func(timeout time.Duration) error, own, other *fakeShard) {
	limiter, shards := new(Limiter), []*fakeShard{{}, {}}
	limiter.Reload(Settings{Limits: NewDefaultLimits(), Shards: []Shard{shards[0], shards[1]}, AccountShardCount: 2, OrderShardCount: 2})
	newEvent := func() *Event {
		return limiter.NewRegistration(netip.IPv6Loopback(), shardapi.Thumbprint{}, shardapi.KeyClaim{})
	}
	number := newEvent().quotaRequests[0].shard
	return func(timeout time.Duration) error {
		_, err := newEvent().ApplyRemote(shardapi.ExemptionNone, timeout)
		return err
	}, shards[number], shards[1-number]
}

func TestBusySubjectCostsOneCallPerBatchInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const eventCount = 5000 // in 100 ms
		charge, own, _ := newTestLimiter()
		var charges sync.WaitGroup
		for range eventCount {
			charges.Go(func() {
				startTime := time.Now()
				if err := charge(time.Second); err != nil || time.Since(startTime) > batchInterval+roundTripTime {
					t.Errorf("the charge took %v, with the error %v", time.Since(startTime), err)
				}
			})
			time.Sleep(20 * time.Microsecond)
		}
		if charges.Wait(); own.eventCount.Load() != eventCount || own.callCount.Load() > 52 {
			t.Errorf("%d calls have carried %d events, expected at most 52 for %d", own.callCount.Load(), own.eventCount.Load(), eventCount)
		}
	})
}

func TestWaitingEventMovesOnceItsShardCountsAsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		charge, own, other := newTestLimiter()
		own.isUnresponsive.Store(true)
		time.AfterFunc(2*time.Second, func() { own.isDown.Store(true) })
		startTime := time.Now()
		if err := charge(5 * time.Second); !errors.Is(err, ErrShardDown) || time.Since(startTime) > 2*time.Second+OutageCheckInterval {
			t.Fatalf("the error is %v after %v, expected ErrShardDown after 2s", err, time.Since(startTime))
		}
		if err := charge(time.Second); err != nil || other.lastKey.Load() != ^own.lastKey.Load() {
			t.Errorf("the error is %v, expected a charge to the second allowance on the other shard", err)
		}
		synctest.Sleep(time.Minute)
	})
}

// occupyQueue starts maxCallCount calls to an unresponsive shard, and returns a function that waits for their timeout.
func occupyQueue(charge func(time.Duration) error, timeout time.Duration) (wait func()) {
	var calls sync.WaitGroup
	for range maxCallCount {
		calls.Go(func() { _ = charge(timeout) })
		synctest.Sleep(batchInterval)
	}
	return calls.Wait
}

func TestEventIsNotSentAfterItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		charge, own, _ := newTestLimiter()
		own.isUnresponsive.Store(true)
		occupyQueue(charge, 5*time.Second)
		if err := charge(time.Second); !errors.Is(err, rpc.ErrUnavailable) {
			t.Errorf("the error is %v, expected a timeout", err)
		}
		own.isUnresponsive.Store(false)
		synctest.Sleep(time.Minute)
		if err := charge(time.Second); err != nil || own.eventCount.Load() != maxCallCount+1 {
			t.Errorf("%d events were sent, expected the first %d and the last, whose error is %v", own.eventCount.Load(), maxCallCount, err)
		}
	})
}

func TestEventBehindASlowCallEndsAtItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		charge, own, _ := newTestLimiter()
		own.isUnresponsive.Store(true)
		waitForSlowCalls := occupyQueue(charge, time.Minute)
		for _, timeout := range []time.Duration{-time.Second, OutageCheckInterval / 2, OutageCheckInterval * 3 / 2} {
			startTime := time.Now()
			if err := charge(timeout); !errors.Is(err, rpc.ErrUnavailable) || time.Since(startTime) != max(timeout, 0) {
				t.Errorf("with a timeout of %v, the error after %v is %v, expected ErrUnavailable", timeout, time.Since(startTime), err)
			}
		}
		waitForSlowCalls()
		time.Sleep(time.Second)
	})
}
