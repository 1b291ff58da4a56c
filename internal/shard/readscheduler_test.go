package shard

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/writebuffer"
	"heliotrope.example/mtca/mtc"
)

func TestPollsOfOlderOrdersAreNotReadOnTheLoop(t *testing.T) {
	f := newFixture(t)
	ready := f.createReadyOrder("a.test")
	valid, pending := f.createOrder("a.test"), f.createOrder("b.test")
	f.finalize(valid, "key")
	f.environment.Run(time.Second)
	poll := func() (encoded []byte) {
		for order, status := range map[*shardapi.Order]acme.Status{ready: acme.StatusReady, valid: acme.StatusValid, pending: acme.StatusPending} {
			f.checkStatus(order, status)
		}
		for _, order := range []*shardapi.Order{ready, valid, pending} {
			current := call(f, shardapi.GetOrder, &shardapi.OrderRequest{ID: order.ID}).State
			current.Time -= f.shard.state.GetMetadata().Time
			authorization := call(f, shardapi.GetAuthorization, new(order.AuthorizationID(0)))
			authorization.Time -= f.shard.state.GetMetadata().Time
			encoded = append(append(encoded, rpc.Encode(current)...), rpc.Encode(authorization)...)
		}
		return append(encoded, rpc.Encode(call(f, shardapi.ListOrders, &shardapi.ListOrdersRequest{Account: testAccount}))...)
	}
	expected := poll()
	f.shard.loop.Post(func() { _ = f.shard.state.Load(f.shard.replica.BufferedState()) })
	if actual := poll(); !bytes.Equal(actual, expected) {
		t.Errorf("without the cache the replies are %q, expected %q", actual, expected)
	}
	for _, order := range []*shardapi.Order{ready, valid, pending} {
		if f.shard.state.Orders.IsCached(order.ID) { // Every read on the loop fills the cache.
			t.Errorf("order %v was read on the loop", order.ID)
		}
	}
}

// slowLoop lets simulated time pass within the work of Go, and delays each completion by loopDelay, as a busy loop does.
type slowLoop struct {
	eventloop.Loop
	loopDelay, workTime time.Duration
}

func (l *slowLoop) Monotonic() time.Duration { return l.Loop.Monotonic() + l.workTime }

func (l *slowLoop) Go(work, done func()) {
	work()
	l.After(l.workTime+l.loopDelay, done)
	l.workTime = 0
}

func TestReadsOfNewOrdersKeepTheirThroughputAndEndInTime(t *testing.T) {
	const rate, duration = 8000, 10 * time.Second
	for _, test := range []struct {
		name                string
		readTime, loopDelay time.Duration
		expectedRate        int
	}{
		{"busy loop", 100 * time.Microsecond, 200 * time.Millisecond, rate},
		{"slow disk", 4 * time.Millisecond, time.Millisecond, maxRunningBatches * 250},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			loop := &slowLoop{Loop: f.shard.loop, loopDelay: test.loopDelay}
			f.shard.reads.loop = loop
			var readCount int
			var maxDelay time.Duration
			for range rate * duration / time.Second {
				startTime := loop.Monotonic()
				f.shard.reads.queueNewOrderRead(0, func(writebuffer.Reader) error {
					loop.workTime += test.readTime
					return nil
				}, func(err error) {
					maxDelay = max(maxDelay, loop.Monotonic()-startTime)
					if err == nil {
						readCount++
					} else if !errors.Is(err, rpc.ErrOverloaded) {
						t.Fatalf("a read failed with %v, expected an overload", err)
					}
				})
				f.environment.Run(time.Second / rate)
			}
			f.environment.Run(time.Minute)
			if expected := test.expectedRate * int(duration/time.Second); readCount < expected || maxDelay > maxReadWait*3/2 {
				t.Errorf("%d reads succeeded and one took %v, expected at least %d and about %v", readCount, maxDelay, expected, maxReadWait)
			}
			f.createOrder("a.test") // An expired read is no fault of the disk.
		})
	}
}

// The reads have the timeout of a first attempt, and a reply after it is lost.
func TestReadsOfOlderOrdersKeepTheirThroughputInAnOverload(t *testing.T) {
	const capacity, seconds, callTimeout = 1000, 20, 3 * time.Second
	for _, rate := range []int{2 * capacity, 5 * capacity} {
		f := newFixture(t)
		loop := &slowLoop{Loop: f.shard.loop, loopDelay: 20 * time.Millisecond}
		reads := &f.shard.reads
		reads.loop = loop
		var readCount, lateCount, searchCount int
		for i := range rate * seconds {
			deadline := loop.Monotonic() + callTimeout
			reads.setCallDeadline(deadline)
			queueOrderRead(reads, func(*state.State, writebuffer.Reader) (*rpc.Empty, error) {
				loop.workTime += maxRunningBatches * time.Second / capacity
				return &rpc.Empty{}, nil
			}, func(_ *rpc.Empty, err error) {
				switch {
				case loop.Monotonic() > deadline:
					lateCount++
				case err == nil:
					readCount++
				case !errors.Is(err, rpc.ErrOverloaded):
					t.Fatalf("a read failed with %v, expected an overload", err)
				}
			})
			if i%rate == 0 { // An operator's searches for the certificates of an incident, and for blocked entries.
				countSearch := func(err error) {
					if err == nil && loop.Monotonic() <= deadline {
						searchCount++
					}
				}
				_ = reads.respondWithOrigins(&shardapi.OriginsRequest{Serials: []mtc.Serial{1}}, func(_ *shardapi.OriginList, err error) { countSearch(err) })
				_ = f.shard.respondWithBlockedEntry(&shardapi.BlockedEntryRequest{}, func(_ *shardapi.BlockedEntryReply, err error) { countSearch(err) })
			}
			reads.setCallDeadline(0)
			f.environment.Run(time.Second / time.Duration(rate))
		}
		f.environment.Run(time.Minute)
		if expected := capacity * seconds * 85 / 100; readCount < expected || lateCount > 0 || searchCount != 2*seconds {
			t.Errorf("at %d/s, %d reads succeeded, %d replies were late and %d searches succeeded, expected at least %d, 0 and %d",
				rate, readCount, lateCount, searchCount, expected, 2*seconds)
		}
	}
}
