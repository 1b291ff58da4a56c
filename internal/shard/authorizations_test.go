package shard

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
)

func TestStartedChallengeAcceptsNoResultOfAnotherType(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} { // Without a delay, the start has not been applied yet.
		f := newFixture(t)
		id := f.createOrder("a.test").AuthorizationID(0)
		started := &shardapi.ValidationRequest{ID: id, Validation: shardapi.Validation{Stage: shardapi.ValidationStarted, Type: acme.ChallengeHTTP01}}
		shardapi.RecordValidation.Go(f.caller, started, time.Second, func(*shardapi.AuthorizationReply, error) {})
		f.environment.Run(delay)
		failed := &shardapi.ValidationRequest{ID: id, Validation: shardapi.Validation{Stage: shardapi.ValidationFailed, Type: acme.ChallengeDNS01}}
		if stored := call(f, shardapi.RecordValidation, failed).Validation; stored.Stage != shardapi.ValidationStarted || stored.Type != acme.ChallengeHTTP01 {
			t.Errorf("after %v the validation is %+v, expected the started one", delay, stored)
		}
		if stage := f.recordValidation(id, shardapi.ValidationSucceeded); stage != shardapi.ValidationSucceeded {
			t.Errorf("stage is %d, expected the result of the started challenge", stage)
		}
	}
}

func TestDeactivationLeavesEarlierAuthorizationsInEffect(t *testing.T) {
	f := newFixture(t)
	var ids []shardapi.AuthorizationID
	for range 4 {
		ids = append(ids, f.createOrder("a.test").AuthorizationID(0))
	}
	for _, id := range ids {
		f.recordValidation(id, shardapi.ValidationSucceeded)
	}
	for _, step := range []struct{ deactivated, expected int }{{2, 3}, {3, 1}, {1, 0}, {0, -1}} {
		f.recordValidation(ids[step.deactivated], shardapi.ValidationDeactivated)
		order := f.createOrder("a.test")
		control := call(f, shardapi.GetControl, &shardapi.ControlRequest{Account: testAccount, Identifiers: order.Identifiers})
		if isValid := step.expected >= 0; isValid != (control.Times[0] != 0) || isValid != (order.Reused != nil) || isValid && order.Reused[0] != ids[step.expected] {
			t.Errorf("after step %+v the order reuses %v and the control time is %d", step, order.Reused, control.Times[0])
		}
	}
}

func TestShardIsEstablishedOnceItsFirstOrderNoLongerCountsForRenewals(t *testing.T) {
	f := newFixture(t)
	for _, step := range []struct {
		hourCount int
		expected  bool
	}{{0, false}, {10 * 24, false}, {26, true}} {
		f.advanceExpiry(time.Duration(step.hourCount) * time.Hour)
		if reply := call(f, shardapi.CreateOrder, f.newOrderRequest("a.test")); reply.IsEstablished != step.expected {
			t.Errorf("IsEstablished is %t after step %+v", reply.IsEstablished, step)
		}
	}
}

func TestOrderThatArrivesDuringARestartReusesAuthorizations(t *testing.T) {
	for delay := 100 * time.Microsecond; delay < 100*time.Millisecond; delay *= 2 {
		f := newFixture(t)
		f.createReadyOrder("a.test")
		f.machine.CutPower()
		f.machine.Start()
		f.environment.Run(delay)
		if f.shard.leader != nil {
			break
		}
		var reply *shardapi.OrderReply
		caller, isDone := rpc.LocalCaller{Mux: f.machine.Process().Mux, Role: rpc.RoleFrontend}, false
		// The request is read now, and waits for the loop until the replica leads.
		loop := &delayingLoop{Loop: f.shard.loop}
		f.shard.loop = loop
		shardapi.CreateOrder.Go(caller, f.newOrderRequest("a.test"), time.Second, func(result *shardapi.OrderReply, _ error) { reply, isDone = result, true })
		f.shard.loop = loop.Loop
		f.environment.Run(time.Second)
		for _, callback := range loop.callbacks {
			f.shard.loop.Post(callback)
		}
		f.environment.RunUntil(time.Minute, func() bool { return isDone })
		if reply != nil && reply.State.Order.Reused == nil {
			t.Fatalf("an order that arrived %v after the start reuses no authorization", delay)
		}
		if f.createOrder("a.test").Reused == nil {
			t.Fatal("the repeated request reuses no authorization")
		}
	}
}

// delayingLoop collects the callbacks of Post.
type delayingLoop struct {
	eventloop.Loop
	callbacks []func()
}

func (l *delayingLoop) Post(callback func()) { l.callbacks = append(l.callbacks, callback) }
