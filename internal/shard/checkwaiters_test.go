package shard

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
)

// startAwait returns where the reply of a call will be stored.
func startAwait[Request, Reply any](f *fixture, method *rpc.Method[Request, Reply], request *Request) **Reply {
	result := new(*Reply)
	method.Go(f.caller, request, 10*time.Second, func(reply *Reply, err error) {
		testutil.RequireNoError(f.T, err)
		*result = reply
	})
	f.environment.Run(500 * time.Millisecond)
	return result
}

func TestReadWaitsOnlyForAStartedValidation(t *testing.T) {
	f := newFixture(t)
	order := f.createOrder("a.test")
	request := &shardapi.AwaitRequest{ID: order.AuthorizationID(0), WaitMilliseconds: 60_000}
	if *startAwait(f, shardapi.AwaitValidation, request) == nil {
		t.Fatal("the read of a pending authorization is delayed")
	}
	f.recordValidation(request.ID, shardapi.ValidationStarted)
	expired := startAwait(f, shardapi.AwaitValidation, request)
	if f.environment.Run(shardapi.MaxWait); *expired == nil || (*expired).Validation.Stage != shardapi.ValidationStarted {
		t.Fatalf("reply after MaxWait is %+v, expected a started validation", *expired)
	}

	authorization := startAwait(f, shardapi.AwaitValidation, request)
	state := startAwait(f, shardapi.AwaitChecks, &shardapi.OrderRequest{ID: order.ID, WaitMilliseconds: 60_000})
	if *authorization != nil || *state != nil {
		t.Fatal("the read of a started validation is not delayed")
	}
	f.recordValidation(request.ID, shardapi.ValidationSucceeded)
	f.environment.Run(100 * time.Millisecond)
	if *authorization == nil || (*authorization).Validation.Stage != shardapi.ValidationSucceeded || *state == nil || (*state).State.HasRunningCheck() {
		t.Fatalf("replies are %+v and %+v, expected the result", *authorization, *state)
	}
	if f.environment.Run(shardapi.MaxWait); f.shard.leader.checkWaiters.count != 0 || len(f.shard.leader.checkWaiters.byOrder) != 0 {
		t.Errorf("waiters are %+v, expected none", f.shard.leader.checkWaiters)
	}
}

func TestReadWaitsForAStartedCAACheck(t *testing.T) {
	f := newFixture(t)
	order := f.createReadyOrder("a.test")
	call(f, shardapi.FinalizeOrder, f.newFinalizeRequest(order, shardapi.FinalizationStarted, "key"))
	state := startAwait(f, shardapi.AwaitChecks, &shardapi.OrderRequest{ID: order.ID, WaitMilliseconds: 2000})
	if *state != nil {
		t.Fatal("the read of a started finalization is not delayed")
	}
	f.finalize(order, "key")
	if f.environment.Run(100 * time.Millisecond); *state == nil || (*state).State.Finalization.Stage != shardapi.FinalizationSequenced {
		t.Fatalf("reply is %+v, expected a sequenced order", *state)
	}
}
