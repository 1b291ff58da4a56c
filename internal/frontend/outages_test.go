package frontend

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/testutil"
)

// startLoneNode starts a frontend that no other one relays for, with its accounts on the first shard.
func startLoneNode(t *testing.T, shardCount int, setLimits func(*quota.Limits)) *testNode {
	node, _ := startNodes(t, shardCount, func(settings *Settings) {
		settings.AccountShardCount = 1
		setLimits(&settings.Limits)
	})
	node.changeSettings(func(settings *Settings) { settings.Frontends = settings.Frontends[:1] })
	return node
}

func (n *testNode) setSecondShard(caller rpc.Caller) {
	n.changeSettings(func(settings *Settings) { settings.Shards = []rpc.Caller{n.shards[0], caller} })
}

func (n *testNode) waitForSecondShard(expectedDown bool) {
	testutil.WaitUntil(n.t, time.Minute, func() error {
		if isDown := n.settings.Load().routes[1].IsDown(); isDown != expectedDown {
			return fmt.Errorf("IsDown is %t", isDown)
		}
		return nil
	})
}

func TestOrdersThatAvoidTheirShardHaveASeparateAllowance(t *testing.T) {
	node := startLoneNode(t, 2, func(limits *quota.Limits) {
		limits.CertificatesPerDomain = quota.Limit{Count: 2, PeriodHours: 24}
		limits.OrdersPerAccount = limits.CertificatesPerDomain
	})
	owner := node.registerAccount(generateKey())
	name := node.findName(owner, "a", 1)
	node.obtain(owner, name)
	node.setSecondShard(unavailableCaller{})
	node.waitForSecondShard(true)
	node.obtain(owner, name)
	node.obtain(owner, node.findName(owner, "b", 1))
	checkProblem(t, node.postOrder(owner, newOrderRequest(node.findName(owner, "c", 1))), acme.ServerInternal)

	node.setSecondShard(node.shards[1])
	node.waitForSecondShard(false)
	node.obtain(owner, "new.site.test")
	checkProblem(t, node.postOrder(owner, newOrderRequest("third.site.test")), acme.RateLimited)
}

func TestDivertedOrderUsesTheUsualAllowanceOnceItsShardHasReturned(t *testing.T) {
	node := startLoneNode(t, 2, func(limits *quota.Limits) { limits.CertificatesPerDomain = quota.Limit{Count: 1, PeriodHours: 24} })
	owner := node.registerAccount(generateKey())
	node.setSecondShard(unavailableCaller{})
	node.waitForSecondShard(true)
	first, second := node.prepareOrder(owner, node.findName(owner, "a", 1)), node.prepareOrder(owner, node.findName(owner, "b", 1))
	third := node.prepareOrder(owner, node.findName(owner, "c", 1))
	node.complete(owner, first)

	node.setSecondShard(node.shards[1])
	node.waitForSecondShard(false)
	node.complete(owner, second)
	checkProblem(t, node.finalize(owner, third, generateKey()), acme.RateLimited)
}

func TestRenewalOfADivertedOrderIsNotCharged(t *testing.T) {
	node := startLoneNode(t, 2, func(limits *quota.Limits) { limits.CertificatesPerDomain = quota.Limit{Count: 1, PeriodHours: 24} })
	owner := node.registerAccount(generateKey())
	node.setSecondShard(unavailableCaller{})
	node.waitForSecondShard(true)
	node.establishedShardCount.Store(2) // Otherwise the first shard is asked because the second was added.
	name := node.findName(owner, "a", 1)
	node.obtain(owner, name)

	node.setSecondShard(node.shards[1])
	node.waitForSecondShard(false)
	testutil.WaitUntil(t, time.Minute, func() error {
		if len(node.settings.Load().routes[0].ListDiversions()) == 0 {
			return errors.New("no probe has reported the diversion")
		}
		return nil
	})
	node.obtain(owner, name)
	node.obtain(owner, node.findName(owner, "b", 1))
}

func TestReplacementThatFailsOnADeadShardClaimsNothing(t *testing.T) {
	node := startLoneNode(t, 2, func(*quota.Limits) {})
	owner := node.registerAccount(generateKey())
	kept := node.findName(owner, "z", 0)
	old := node.obtain(owner, kept)
	mux := rpc.NewMux() // The shard answers only probes, so it never counts as down.
	answerWith(mux, shardapi.GetAccount, func(*shardapi.AccountRequest) (reply shardapi.AccountReply) { return reply })
	node.setSecondShard(rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend})
	checkProblem(t, node.postOrder(owner, newReplacement(old, node.findName(owner, "a", 1), kept)), acme.ServerInternal)
	node.createOrder(owner, newReplacement(old, kept))
}

func TestResumedCheckFailsOnceItsLimitIsReached(t *testing.T) {
	node := startLoneNode(t, 1, func(limits *quota.Limits) {
		limits.CertificatesPerNameSet = quota.Limit{Count: 1, PeriodHours: 24}
		limits.FailedValidations = limits.CertificatesPerNameSet
	})
	owner := node.registerAccount(generateKey())
	finalized, validated := node.prepareOrder(owner, "a.test"), node.createOrder(owner, newOrderRequest("b.test"))
	testutil.Must(shardapi.FinalizeOrder.Call(node.getShard(0), &shardapi.FinalizeRequest{
		Stage: shardapi.FinalizationStarted, Issuance: shardapi.Issuance{Order: getOrderID(finalized), PublicKeyInfo: encodeKey(generateKey())},
	}, responseTimeout))
	testutil.Must(node.recordValidation(shardapi.AuthorizationID{Order: getOrderID(validated)},
		shardapi.Validation{Stage: shardapi.ValidationStarted, Type: acme.ChallengeHTTP01}, nil, responseTimeout))
	node.obtain(owner, "a.test")
	reservation, _ := node.limiter.Reserve([]quota.Demand{{
		Kind: quota.FailedValidations, Subject: quota.FormatValidation(owner.URL, validated.Identifiers[0]),
	}}, responseTimeout)
	reservation.Settle(true)

	for _, url := range []string{finalized.URL, validated.URL} {
		var order acme.Order
		testutil.RequireNoError(t, node.post(owner, url, nil, &order))
		if order.Status != acme.StatusInvalid || order.Error.Type != acme.RateLimited {
			t.Errorf("the order for %v is %s with the error %v, expected invalid by a rate limit", order.Identifiers, order.Status, order.Error)
		}
	}
}

func TestCertificateIsCountedAfterItsRepliesWereLost(t *testing.T) {
	node := startLoneNode(t, 1, func(limits *quota.Limits) { limits.CertificatesPerNameSet = quota.Limit{Count: 1, PeriodHours: 24} })
	owner := node.registerAccount(generateKey())
	for _, isStored := range []bool{false, true} {
		remainingCount := commitAttemptCount
		var loseReply callHook
		loseReply = func(forward func() ([]byte, error)) ([]byte, error) {
			if remainingCount--; remainingCount > 0 {
				node.shards[0].interceptOnce(shardapi.FinalizeOrder.ID(), loseReply)
			}
			if isStored {
				_, _ = forward() // The reply is lost.
			}
			return nil, rpc.ErrUnavailable
		}
		order := node.prepareOrder(owner, "a.test")
		testutil.WaitUntil(t, time.Minute, func() error { // The hold of the earlier order ends.
			reservation, refusal := node.limiter.Reserve([]quota.Demand{{Kind: quota.CertificatesPerNameSet, Subject: "a.test"}}, responseTimeout)
			if refusal != nil {
				return fmt.Errorf("refusal %+v", refusal)
			}
			reservation.Settle(false)
			return nil
		})
		node.shards[0].interceptOnce(shardapi.FinalizeOrder.ID(), loseReply)
		t.Log(node.finalize(owner, order, generateKey()))
	}
	testutil.WaitUntil(t, 30*time.Second, func() error {
		err := node.postOrder(owner, newOrderRequest("a.test"))
		if problem, ok := errors.AsType[*acme.Problem](err); !ok || problem.Status != http.StatusTooManyRequests {
			return fmt.Errorf("a new order has the error %w", err)
		}
		return nil
	})
}

func TestKnownIssueDivertedOrderReusesNoAuthorization(t *testing.T) {
	node := startLoneNode(t, 2, func(*quota.Limits) {})
	owner := node.registerAccount(generateKey())
	name := node.findName(owner, "a", 1)
	node.prepareOrder(owner, name)
	node.setSecondShard(unavailableCaller{})
	node.waitForSecondShard(true)
	var violation error
	if order := node.createOrder(owner, newOrderRequest(name)); order.Status != acme.StatusReady {
		violation = fmt.Errorf("the second order is %s", order.Status)
	}
	testutil.ExpectFailure(t, violation, "is pending")
}

func TestCallsToTheSequencerAreRelayed(t *testing.T) {
	first, _ := startNodes(t, 1)
	owner := first.registerAccount(generateKey())
	first.changeSettings(func(settings *Settings) { settings.Sequencer = unavailableCaller{} })
	testutil.WaitUntil(t, time.Minute, func() error {
		return first.post(owner, owner.URL, acme.AccountRequest{Status: acme.StatusDeactivated}, nil)
	})
}
