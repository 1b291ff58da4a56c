package frontend

import (
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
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
