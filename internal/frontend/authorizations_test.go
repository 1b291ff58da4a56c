package frontend

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/validation"
)

func TestResumedChallengeKeepsItsKeyAuthorization(t *testing.T) {
	first, second := startNodes(t, 1)
	owner, next := first.registerAccount(generateKey()), testutil.Must(acmeclient.NewAccount(generateKey()))
	order := first.createOrder(owner, newOrderRequest("a.test"))
	first.setValidator(scriptedValidator{validate: func(validation.Request) *acme.Problem {
		<-t.Context().Done()
		return nil
	}})
	second.setValidator(scriptedValidator{validate: func(request validation.Request) *acme.Problem {
		if request.KeyAuthorization != owner.KeyAuthorization(request.Token) {
			return acme.NewProblem(acme.Unauthorized, "wrong key authorization")
		}
		return nil
	}})
	first.validateOrder(owner, order)
	testutil.RequireNoError(t, first.client.ChangeKey(t.Context(), owner, next))
	testutil.WaitUntil(t, time.Minute, func() error {
		if challenge := second.findChallenge(next, order.Authorizations[0], acme.ChallengeHTTP01); challenge.Status == acme.StatusProcessing {
			return acme.NewProblem(acme.Malformed, "challenge is %s", challenge.Status)
		}
		return nil
	})
	second.waitForOrder(order, acme.StatusReady)
}

// prefetchingValidator counts the early lookups, and requires them in each validation.
type prefetchingValidator struct {
	acceptingValidator
	lookupCount *atomic.Int32
}

func (v prefetchingValidator) StartAddressLookups(acme.Identifier) *validation.AddressLookups {
	v.lookupCount.Add(1)
	return new(validation.AddressLookups)
}

func (prefetchingValidator) Validate(_ context.Context, request validation.Request) ([]byte, *acme.Problem) {
	if request.Lookups == nil {
		return nil, acme.NewProblem(acme.Unauthorized, "the early lookups are missing")
	}
	return nil, nil
}

func TestLookupsAndReservationOverlapTheReadOfAChallenge(t *testing.T) {
	node, _ := startNodes(t, 1)
	validator, owner := prefetchingValidator{lookupCount: new(atomic.Int32)}, node.registerAccount(generateKey())
	node.setValidator(validator)
	order := node.createOrder(owner, newOrderRequest("a.test"))
	url, reserved := node.findChallenge(owner, order.Authorizations[0], acme.ChallengeHTTP01).URL, make(chan struct{})
	node.shards[0].interceptOnce(shardapi.ApplyEvents.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
		close(reserved)
		return forward()
	})
	node.shards[0].interceptOnce(shardapi.GetAuthorization.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
		select {
		case <-reserved:
		case <-time.After(time.Minute):
			t.Error("the reservation waits for the read")
		}
		return forward()
	})
	testutil.RequireNoError(t, node.post(owner, url, struct{}{}, nil))
	node.waitForOrder(order, acme.StatusReady)
}

func TestUnusedPreparationIsRefundedAndNotRepeated(t *testing.T) {
	first, second := startNodes(t, 1)
	validator, owner := prefetchingValidator{lookupCount: new(atomic.Int32)}, first.registerAccount(generateKey())
	first.setValidator(validator)
	order := first.createOrder(owner, newOrderRequest("a.test"))
	url := first.findChallenge(owner, order.Authorizations[0], acme.ChallengeHTTP01).URL
	testutil.RequireNoError(t, second.post(owner, order.Authorizations[0], map[string]acme.Status{"status": acme.StatusDeactivated}, nil))
	counter := first.countCalls()
	first.shards[0].interceptOnce(shardapi.GetAuthorization.ID(), func(func() ([]byte, error)) ([]byte, error) { return nil, rpc.ErrUnavailable })
	checkProblem(t, first.post(owner, url, struct{}{}, nil), acme.ServerInternal)
	checkProblem(t, first.post(owner, url, struct{}{}, nil), acme.Malformed)
	testutil.WaitUntil(t, time.Minute, func() error {
		counter.mutex.Lock()
		defer counter.mutex.Unlock()
		if count := counter.counts[shardapi.ApplyEvents.ID()]; count != 2 {
			return fmt.Errorf("%d calls of ApplyEvents, expected a reservation and its refund", count)
		}
		return nil
	})
	if count := validator.lookupCount.Load(); count != 1 {
		t.Errorf("the lookups started %d times, expected 1", count)
	}
}

func TestFailedChallengeIsNotTriedAgainAtAnotherFrontend(t *testing.T) {
	first, second := startNodes(t, 1)
	owner := first.registerAccount(generateKey())
	var validationCount atomic.Int32
	first.setValidator(scriptedValidator{validate: func(validation.Request) *acme.Problem {
		validationCount.Add(1)
		return acme.NewProblem(acme.Unauthorized, "wrong key authorization")
	}})
	second.setValidator(first.getValidator())
	order := first.createOrder(owner, newOrderRequest("a.test"))
	url := second.findChallenge(owner, order.Authorizations[0], acme.ChallengeHTTP01).URL
	for _, node := range []*testNode{second, first} {
		testutil.RequireNoError(t, node.post(owner, url, struct{}{}, nil))
	}
	if count := validationCount.Load(); count != 1 {
		t.Errorf("the challenge was tried %d times, expected 1", count)
	}
}
