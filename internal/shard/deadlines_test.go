package shard

import (
	"errors"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
)

// delayedLoop runs each posted callback after a second.
type delayedLoop struct{ eventloop.Loop }

func (l delayedLoop) Post(callback func()) { l.After(time.Second, callback) }

func TestRequestWhoseCallerHasLeftIsNotProposed(t *testing.T) {
	for name, getLoop := range map[string]func(*Shard) *eventloop.Loop{
		"event loop": func(s *Shard) *eventloop.Loop { return &s.loop },
		"read queue": func(s *Shard) *eventloop.Loop { return &s.reads.loop },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			loop := getLoop(f.shard)
			*loop = delayedLoop{*loop}
			expired := f.newOrderRequest("expired.test")
			var err error
			shardapi.CreateOrder.Go(f.caller, expired, 500*time.Millisecond, func(_ *shardapi.OrderReply, callError error) { err = callError })
			f.environment.Run(10 * time.Second)
			if !errors.Is(err, rpc.ErrUnavailable) {
				t.Fatalf("the call ended with %v, expected a timeout", err)
			}
			if call(f, shardapi.GetOrder, &shardapi.OrderRequest{ID: expired.Order.ID}).State != nil {
				t.Error("the shard has stored an order whose call had timed out in a queue")
			}
			f.createOrder("in-time.test")
		})
	}
}
