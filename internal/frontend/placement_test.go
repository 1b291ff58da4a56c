package frontend

import (
	"encoding/base64"
	"errors"
	"fmt"
	"math/big"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/orders"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
)

// obtain returns the RFC 9773 identifier of a new certificate for names.
func (n *testNode) obtain(owner *acmeclient.Account, names ...string) string {
	n.t.Helper()
	return n.complete(owner, n.prepareOrder(owner, names...))
}

func (n *testNode) complete(owner *acmeclient.Account, order *acmeclient.Order) string {
	n.t.Helper()
	testutil.RequireNoError(n.t, n.finalize(owner, order, generateKey()))
	serial := new(big.Int).SetUint64(uint64(n.waitForOrder(order, acme.StatusValid).Serial))
	return base64.RawURLEncoding.EncodeToString([]byte(n.getFirstIssuer().ID)) + "." + base64.RawURLEncoding.EncodeToString(serial.Bytes())
}

func newReplacement(certificateID string, names ...string) acme.OrderRequest {
	request := newOrderRequest(names...)
	request.Replaces = certificateID
	return request
}

// findName returns a name that starts with prefix, and whose orders go to shard if there are two.
func (n *testNode) findName(prefix string, shard uint16) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint(prefix, i, ".site.test"); shardapi.PlaceByName(acme.Identifier{Value: name}).SelectShard(max(2, int(shard)+1)) == shard {
			return name
		}
	}
}

func (n *testNode) postOrder(owner *acmeclient.Account, request acme.OrderRequest) error {
	return n.post(owner, testBaseURL+pathNewOrder, request, nil)
}

func TestReplacementReusesAuthorizationsAndIsUniqueAcrossShards(t *testing.T) {
	node, _ := startNodes(t, 2)
	owner := node.registerAccount(generateKey())
	kept, added := node.findName("z", 0), node.findName("a", 1)
	old := node.obtain(owner, kept)
	node.prepareOrder(owner, added, kept)
	order := node.createOrder(owner, newReplacement(old, added, kept))
	if order.Status != acme.StatusReady {
		t.Fatalf("the replacement is %s, expected ready", order.Status)
	}
	checkProblem(t, node.postOrder(owner, newReplacement(old, kept)), acme.AlreadyReplaced)
	checkProblem(t, node.postOrder(owner, newReplacement(old, added, kept)), acme.AlreadyReplaced)
	testutil.RequireNoError(t, node.post(owner, order.Authorizations[0], map[string]acme.Status{"status": acme.StatusDeactivated}, nil))
	node.createOrder(owner, newReplacement(old, kept))
	checkProblem(t, node.postOrder(owner, newReplacement(old, added, kept)), acme.AlreadyReplaced)
}

func TestClaimOfAReplacementThatWasNeverStoredExpires(t *testing.T) {
	node, _ := startNodes(t, 2)
	owner := node.registerAccount(generateKey())
	name := node.findName("a", 0)
	request := newReplacement(node.obtain(owner, name), name)
	record := testutil.Must(node.certificateHandler.records.FetchByCertificateID(&call.Context{StartTime: time.Now()}, request.Replaces))
	testutil.RequireNoError(t, node.certificateHandler.records.LoadIssuance(record, call.ResponseTimeout))
	claim := shardapi.ReplacementClaim{Replaced: record.Issuance.Order}
	storeClaim := func(createdAt time.Time) {
		claim.Previous, claim.Replacement = claim.Replacement, shardapi.NewOrderID(1, createdAt)
		testutil.Must(shardapi.ClaimReplacement.Call(node.view.GetShard(0), &claim, call.ResponseTimeout))
	}
	storeClaim(time.Now().Add(time.Hour))
	checkProblem(t, node.postOrder(owner, request), acme.ServerInternal)
	storeClaim(time.Now().Add(-orders.ReplacementClaimLifetime))
	node.createOrder(owner, request)
	late := shardapi.Order{ID: claim.Replacement, Identifiers: request.Identifiers, Replaces: request.Replaces}
	if testutil.Must(shardapi.CreateOrder.Call(node.view.GetShard(1), &shardapi.CreateOrderRequest{Order: late}, call.ResponseTimeout)).State != nil {
		t.Error("an order was stored after it had lost its claim")
	}
}

func TestReplacementBeforeItsWindowMeetsTheNameSetLimit(t *testing.T) {
	node, _ := startNodes(t, 1, func(settings *Settings) {
		settings.Limits.CertificatesPerNameSet = quota.Limit{Count: 1, PeriodHours: 1}
	})
	owner := node.registerAccount(generateKey())
	order := node.createOrder(owner, newReplacement(node.obtain(owner, "a.test", "b.test"), "a.test"))
	node.obtain(owner, "a.test")
	checkProblem(t, node.finalize(owner, order, generateKey()), acme.RateLimited)
}

func TestStandbyShardThatHasNotStartedFailsNoRequest(t *testing.T) {
	node, _ := startNodes(t, 1, func(settings *Settings) {
		settings.Shards = append(settings.Shards, rpc.Caller(unavailableCaller{}))
		settings.Limits.CertificatesPerDomain = quota.Limit{Count: 1, PeriodHours: 1}
	})
	owner := node.registerAccount(generateKey())
	node.obtain(owner, "a.site.test")
	node.obtain(owner, "a.site.test")
	checkProblem(t, node.postOrder(owner, newOrderRequest("b.site.test")), acme.RateLimited)
	var account acme.Account
	var list acme.OrderList
	testutil.RequireNoError(t, node.post(owner, owner.URL, nil, &account))
	if err := node.post(owner, account.Orders, nil, &list); err != nil || len(list.Orders) != 2 {
		t.Errorf("the orders list is %q with the error %v, expected 2 orders", list.Orders, err)
	}

	// A shard that has received orders is needed, even if it is a standby again.
	for _, count := range []int{2, 1} {
		node.changeSettings(func(settings *Settings) { settings.OrderShardCount = count })
	}
	checkProblem(t, node.post(owner, account.Orders, nil, nil), acme.ServerInternal)
}

func TestRenewalIsNotChargedAfterAShardIsAdded(t *testing.T) {
	node, _ := startNodes(t, 2, func(settings *Settings) {
		settings.AccountShardCount, settings.OrderShardCount = 1, 1
		settings.Limits.OrdersPerAccount = quota.Limit{Count: 2, PeriodHours: 1}
		settings.Limits.CertificatesPerDomain = settings.Limits.OrdersPerAccount
	})
	owner := node.registerAccount(generateKey())
	name := node.findName("a", 1)
	node.obtain(owner, name)
	node.changeSettings(func(settings *Settings) { settings.OrderShardCount = 2 })
	node.obtain(owner, name)
	node.obtain(owner, "new.site.test")
	checkProblem(t, node.postOrder(owner, newOrderRequest("third.site.test")), acme.RateLimited)
}

func TestRenewalIsNotChargedAfterItsShardReturnsToStandby(t *testing.T) {
	node := startLoneNode(t, 2, func(limits *quota.Limits) { limits.CertificatesPerDomain = quota.Limit{Count: 2, PeriodHours: 24} })
	owner := node.registerAccount(generateKey())
	name := node.findName("a", 1)
	node.obtain(owner, name)
	testutil.WaitUntil(t, time.Minute, func() error {
		node.createOrder(owner, newOrderRequest(name)) // This advances the shard's time.
		if node.view.Load().Routes[1].GetOrderAge() == 0 {
			return errors.New("no probe has reported the shard's orders")
		}
		return nil
	})
	node.changeSettings(func(settings *Settings) { settings.OrderShardCount = 1 })
	node.obtain(owner, name)
	node.obtain(owner, "new.site.test")
}

func TestRevocationLoopEndsAtTheNameSetLimit(t *testing.T) {
	node, _ := startNodes(t, 1, func(settings *Settings) {
		settings.Limits.CertificatesPerNameSet = quota.Limit{Count: 1, PeriodHours: 24}
	}, withStatus(markRevoked))
	owner := node.registerAccount(generateKey())
	second := node.complete(owner, node.createOrder(owner, newReplacement(node.obtain(owner, "a.test"), "a.test")))
	checkProblem(t, node.postOrder(owner, newReplacement(second, "a.test")), acme.RateLimited)
}

func TestNewOrdersAvoidOrRelayAroundAnUnreachableShard(t *testing.T) {
	first, second := startNodes(t, 2, func(settings *Settings) { settings.AccountShardCount = 1 })
	owner := first.registerAccount(generateKey())
	name := first.findName("a", 1)
	for _, step := range []struct {
		cutOff        *testNode
		expectedShard uint16
	}{{first, 1}, {second, 0}} {
		step.cutOff.changeSettings(func(settings *Settings) { settings.Shards = []rpc.Caller{settings.Shards[0], unavailableCaller{}} })
		var order *acmeclient.Order
		testutil.WaitUntil(t, 30*time.Second, func() (err error) {
			order, err = first.client.CreateOrder(t.Context(), owner, newOrderRequest(name))
			return err
		})
		if shard := getOrderID(order).Shard(); shard != step.expectedShard {
			t.Errorf("the order is on shard %d, expected %d", shard, step.expectedShard)
		}
		first.complete(owner, first.validateOrder(owner, order))
	}
}

func TestCountsPersistAfterAShardIsAdded(t *testing.T) {
	node, _ := startNodes(t, 2, func(settings *Settings) {
		settings.AccountShardCount, settings.OrderShardCount = 1, 1
		settings.Limits.CertificatesPerNameSet = quota.Limit{Count: 2, PeriodHours: 24}
		settings.Limits.FailedValidations = quota.Limit{Count: 1, PeriodHours: 1}
	})
	owner, issued, failed := node.registerAccount(generateKey()), node.findName("a", 1), node.findName("b", 1)
	early := node.prepareOrder(owner, issued)
	node.obtain(owner, issued)
	node.failChallenge(owner, node.createOrder(owner, newOrderRequest(failed)))
	node.changeSettings(func(settings *Settings) { settings.OrderShardCount = 2 })
	node.obtain(owner, issued)
	checkProblem(t, node.postOrder(owner, newOrderRequest(issued)), acme.RateLimited)
	checkProblem(t, node.finalize(owner, early, generateKey()), acme.RateLimited)
	checkProblem(t, node.postOrder(owner, newOrderRequest(failed)), acme.RateLimited)
}

func TestFailuresCountOnAShardThatDidNotExistYet(t *testing.T) {
	var shards []rpc.Caller
	node, _ := startNodes(t, 2, func(settings *Settings) {
		shards, settings.Shards = settings.Shards, settings.Shards[:1]
		settings.AccountShardCount, settings.OrderShardCount = 1, 1
		settings.Limits.FailedValidations = quota.Limit{Count: 1, PeriodHours: 1}
	})
	owner, name := node.registerAccount(generateKey()), node.findName("a", 1)
	url := node.findChallenge(owner, node.createOrder(owner, newOrderRequest(name)).Authorizations[0], acme.ChallengeHTTP01).URL
	node.failChallenge(owner, node.createOrder(owner, newOrderRequest(name)))
	node.changeSettings(func(settings *Settings) { settings.Shards, settings.OrderShardCount = shards, 2 })
	checkProblem(t, node.postOrder(owner, newOrderRequest(name)), acme.RateLimited)
	checkProblem(t, node.post(owner, url, struct{}{}, nil), acme.RateLimited)
}
