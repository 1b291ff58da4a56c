package frontend

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/validation"
)

// withStatus returns a change of the settings after which change edits the status of every certificate.
func withStatus(change func(*readerapi.SerialStatus)) func(*Settings) {
	return func(settings *Settings) {
		log, mux := settings.CAs[0].Readers, rpc.NewMux()
		respondWith(mux, readerapi.GetEntry, func(request *readerapi.EntryRequest) readerapi.EntryReport {
			return *testutil.Must(readerapi.GetEntry.Call(log, request, call.ResponseTimeout))
		})
		respondWith(mux, readerapi.GetStatus, func(request *readerapi.StatusRequest) readerapi.SerialStatus {
			status := testutil.Must(readerapi.GetStatus.Call(log, request, call.ResponseTimeout))
			change(status)
			return *status
		})
		respondWith(mux, readerapi.ListBlockedKeys, func(request *readerapi.BlockedKeysRequest) readerapi.BlockedKeys {
			return *testutil.Must(readerapi.ListBlockedKeys.Call(log, request, call.ResponseTimeout))
		})
		settings.CAs[0].Readers = rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}
	}
}

func markRevoked(status *readerapi.SerialStatus) {
	status.Revoked, status.RevokedAt = true, time.Now().Unix()
}

func openWindow(status *readerapi.SerialStatus) {
	status.RenewalWindow = &sequencerapi.RenewalWindow{WindowStart: time.Now().Unix() - 200, WindowEnd: time.Now().Unix() - 100}
}

// withOrderLimits sets every limit that an order can reach to count events a day.
func withOrderLimits(count int64) func(*Settings) {
	return func(settings *Settings) {
		limit, limits := quota.Limit{Count: count, PeriodHours: 24}, &settings.Limits
		limits.OrdersPerAccount, limits.CertificatesPerDomain, limits.CertificatesPerNameSet, limits.FailedValidations = limit, limit, limit, limit
	}
}

// failChallenge makes the first challenge of order fail.
func (n *testNode) failChallenge(owner *acmeclient.Account, order *acmeclient.Order) {
	n.t.Helper()
	defer n.setValidator(n.getValidator())
	n.setValidator(scriptedValidator{validate: func(validation.Request) *acme.Problem { return acme.NewProblem(acme.Unauthorized, "wrong") }})
	testutil.RequireNoError(n.t, n.post(owner, n.findChallenge(owner, order.Authorizations[0], acme.ChallengeHTTP01).URL, struct{}{}, nil))
	n.waitForOrder(order, acme.StatusInvalid)
}

func TestDueReplacementPassesEveryLimit(t *testing.T) {
	const a, b, c, d = "a.site.test", "b.site.test", "c.site.test", "d.site.test"
	for cause, makeDue := range map[string]func(*readerapi.SerialStatus){"window": openWindow, "revocation": markRevoked} {
		t.Run(cause, func(t *testing.T) {
			node, _ := startNodes(t, 3, withStatus(makeDue))
			owner, changes := node.registerAccount(generateKey()), [][]string{{a, b}, {a, b, c, d}, {b, c}, {a, b, c}}
			var certificates []string
			for range changes {
				certificates = append(certificates, node.obtain(owner, a, b, c))
			}
			node.changeSettings(withOrderLimits(int64(len(changes)) + 1))
			node.failChallenge(owner, node.createOrder(owner, newOrderRequest(d)))
			node.changeSettings(withOrderLimits(1))
			node.obtain(node.registerAccount(generateKey()), "other.test")
			_ = node.postOrder(owner, newOrderRequest("last.test")) // It takes what is left of the account's allowance.
			checkProblem(t, node.postOrder(owner, newOrderRequest("rejected.test")), acme.RateLimited)
			for i, names := range changes {
				node.complete(owner, node.validateOrder(owner, node.createOrder(owner, newReplacement(certificates[i], names...))))
			}
		})
	}
}

func TestRevocationLoopWithNewNamesEndsAtTheDomainLimit(t *testing.T) {
	node, _ := startNodes(t, 2, withStatus(markRevoked), withOrderLimits(1))
	owner := node.registerAccount(generateKey())
	first := node.obtain(owner, "a.site.test")
	second := node.complete(owner, node.validateOrder(owner, node.createOrder(owner, newReplacement(first, "a.site.test", "b.site.test"))))
	checkProblem(t, node.postOrder(owner, newReplacement(second, "a.site.test", "c.site.test")), acme.RateLimited)
}

func TestRevocationLoopWithNewDomainsEndsAtTheAccountLimit(t *testing.T) {
	node, _ := startNodes(t, 2, withStatus(markRevoked), func(settings *Settings) { settings.Limits.OrdersPerAccount = quota.Limit{Count: 2, PeriodHours: 24} })
	owner := node.registerAccount(generateKey())
	certificate := node.obtain(owner, "a.test")
	for _, names := range [][]string{{"a.test", "b.test"}, {"b.test", "c.test"}} { // The first is charged, and the second passes the limit.
		certificate = node.complete(owner, node.validateOrder(owner, node.createOrder(owner, newReplacement(certificate, names...))))
	}
	checkProblem(t, node.postOrder(owner, newReplacement(certificate, "c.test", "d.test")), acme.RateLimited)
}

// A renewal of those names would be a certificate whose revocation passes the limit again.
func TestNamesThatPassedTheDomainLimitByARevocationAreNoRenewal(t *testing.T) {
	node, _ := startNodes(t, 2, withStatus(markRevoked), withOrderLimits(5), func(settings *Settings) { settings.Limits.CertificatesPerDomain.Count = 1 })
	owner, names := node.registerAccount(generateKey()), []string{"a.site.test", "b.site.test"}
	first := node.obtain(owner, names[0])
	second := node.complete(owner, node.validateOrder(owner, node.createOrder(owner, newReplacement(first, names...))))
	checkProblem(t, node.postOrder(owner, newOrderRequest(names...)), acme.RateLimited)

	node.changeSettings(withStatus(openWindow))
	third := node.complete(owner, node.validateOrder(owner, node.createOrder(owner, newReplacement(second, names...))))
	third = node.complete(owner, node.validateOrder(owner, node.createOrder(owner, newReplacement(third, names...))))
	checkProblem(t, node.postOrder(owner, newOrderRequest(names...)), acme.RateLimited)

	// The first replacement that the domain has room for is charged, and makes the names a renewal.
	node.changeSettings(func(settings *Settings) { settings.Limits.CertificatesPerDomain.Count = 2 })
	node.complete(owner, node.validateOrder(owner, node.createOrder(owner, newReplacement(third, names...))))
	checkProblem(t, node.postOrder(owner, newOrderRequest("new.site.test")), acme.RateLimited)
	node.obtain(owner, names...)
}

func TestDueReplacementIsARenewalAfterAShardIsAdded(t *testing.T) {
	for cause, makeDue := range map[string]func(*readerapi.SerialStatus){"window": openWindow, "revocation": markRevoked} {
		t.Run(cause, func(t *testing.T) {
			node, _ := startNodes(t, 2, withStatus(makeDue), withOrderLimits(2), func(settings *Settings) { settings.AccountShardCount, settings.OrderShardCount = 1, 1 })
			owner, name := node.registerAccount(generateKey()), node.findName("a", 1)
			due := node.obtain(owner, name)
			node.changeSettings(func(settings *Settings) { settings.OrderShardCount = 2 })
			node.complete(owner, node.validateOrder(owner, node.createOrder(owner, newReplacement(due, name))))
			node.obtain(owner, "new.site.test")
		})
	}
}

// countUntilLimited calls send until a rate limit rejects it, at most 50 times, and returns the number of successes.
func countUntilLimited(t *testing.T, send func() error) (count int) {
	t.Helper()
	for ; count < 50; count++ {
		if err := send(); err != nil {
			checkProblem(t, err, acme.RateLimited)
			break
		}
	}
	return count
}

func TestNoLoopOfUnfinishedOrdersIsFree(t *testing.T) {
	const limit, renewalAttemptCount, replacementAttemptCount = 4, 3, 5
	for name, test := range map[string]struct {
		isOtherAccount, isReplacement, deactivates bool
		expectedCount                              int
	}{
		"abandoned":       {expectedCount: limit - 1 + renewalAttemptCount},
		"deactivated":     {deactivates: true, expectedCount: limit - 1 + renewalAttemptCount},
		"replacement":     {isReplacement: true, deactivates: true, expectedCount: limit - 1 + renewalAttemptCount + replacementAttemptCount},
		"another account": {isOtherAccount: true, expectedCount: limit + limit/2},
	} {
		t.Run(name, func(t *testing.T) {
			node, _ := startNodes(t, 2, withStatus(openWindow), withOrderLimits(limit))
			owner, request := node.registerAccount(generateKey()), newOrderRequest("a.test")
			if certificate := node.obtain(owner, "a.test"); test.isReplacement {
				request.Replaces = certificate
			}
			if test.isOtherAccount {
				owner = node.registerAccount(generateKey())
			}
			count := countUntilLimited(t, func() error {
				order, err := node.client.CreateOrder(t.Context(), owner, request)
				if err == nil && test.deactivates {
					err = node.post(owner, order.Authorizations[0], map[string]acme.Status{"status": acme.StatusDeactivated}, nil)
				}
				return err
			})
			if count != test.expectedCount {
				t.Errorf("%d orders were accepted, expected %d", count, test.expectedCount)
			}
		})
	}
}

func TestUnfinishedReplacementsAreBoundedOverAllShards(t *testing.T) {
	const shardCount, replacementAttemptCount = 2, 5
	node, _ := startNodes(t, shardCount, withStatus(openWindow), withOrderLimits(1))
	owner := node.registerAccount(generateKey())
	certificate, count := node.obtain(owner, "z.test"), 0
	for shard := range uint16(shardCount) {
		request := newReplacement(certificate, node.findName("a", shard), "z.test")
		count += countUntilLimited(t, func() error {
			order, err := node.client.CreateOrder(t.Context(), owner, request)
			if err != nil {
				return err
			}
			return node.post(owner, order.Authorizations[0], map[string]acme.Status{"status": acme.StatusDeactivated}, nil)
		})
	}
	if count != replacementAttemptCount {
		t.Errorf("%d unfinished replacements were exempt, expected %d", count, replacementAttemptCount)
	}
}

func TestRejectedReplacementOnAnotherShardUsesNoAttempt(t *testing.T) {
	node, _ := startNodes(t, 2, withStatus(openWindow), withOrderLimits(1))
	owner, kept := node.registerAccount(generateKey()), node.findName("z", 0)
	request := newReplacement(node.obtain(owner, kept), node.findName("a", 1), kept)
	first := node.createOrder(owner, request)
	for range 10 {
		checkProblem(t, node.postOrder(owner, request), acme.AlreadyReplaced)
	}
	testutil.RequireNoError(t, node.post(owner, first.Authorizations[0], map[string]acme.Status{"status": acme.StatusDeactivated}, nil))
	node.createOrder(owner, request)
}

func TestDueReplacementsDoNotMultiplyTheNameSetsOfAFullDomain(t *testing.T) {
	node, _ := startNodes(t, 2, withStatus(openWindow), withOrderLimits(5), func(settings *Settings) { settings.Limits.CertificatesPerDomain.Count = 1 })
	owner, count := node.registerAccount(generateKey()), 0
	nameSets := [][]string{{"a.site.test"}}
	for _, added := range []string{"b.site.test", "c.site.test"} {
		certificate, names := node.obtain(owner, "a.site.test"), []string{"a.site.test", added}
		node.complete(owner, node.validateOrder(owner, node.createOrder(owner, newReplacement(certificate, names...))))
		nameSets = append(nameSets, names)
	}
	checkProblem(t, node.postOrder(owner, newOrderRequest("new.site.test")), acme.RateLimited)
	for _, names := range nameSets {
		if err := node.postOrder(owner, newOrderRequest(names...)); err != nil {
			checkProblem(t, err, acme.RateLimited)
		} else {
			count++
		}
	}
	if count != 1 {
		t.Errorf("%d name sets are exempt as renewals, expected the 1 that was charged to the domain", count)
	}
}

func TestConcurrentRenewalOrdersShareTheirExemption(t *testing.T) {
	node, _ := startNodes(t, 2, withOrderLimits(2))
	owner := node.registerAccount(generateKey())
	node.obtain(owner, "a.test")
	if count := countSuccesses(30, func(int) error { return node.postOrder(owner, newOrderRequest("a.test")) }); count != 4 {
		t.Errorf("%d orders were accepted, expected 3 that are exempt and 1 that is charged", count)
	}
}

func TestFinalizedRenewalsNeverUseUpTheirExemption(t *testing.T) {
	node, _ := startNodes(t, 2, withOrderLimits(1), func(settings *Settings) { settings.Limits.CertificatesPerNameSet.Count = 100 })
	owner := node.registerAccount(generateKey())
	for range 8 {
		node.obtain(owner, "a.test")
	}
}

func TestIssuedNamesPassTheLimitsForAnotherAccount(t *testing.T) {
	node, _ := startNodes(t, 3, withOrderLimits(3))
	first, second := node.registerAccount(generateKey()), node.registerAccount(generateKey())
	for i := range 3 {
		node.obtain(first, fmt.Sprint("a", i, ".site.test"))
		node.createOrder(second, newOrderRequest("unfinished.test"))
	}
	checkProblem(t, node.postOrder(second, newOrderRequest("other.test")), acme.RateLimited)
	for i := range 3 {
		node.obtain(second, fmt.Sprint("a", i, ".site.test"))
		node.obtain(first, fmt.Sprint("a", i, ".site.test"))
	}
	checkProblem(t, node.postOrder(node.registerAccount(generateKey()), newOrderRequest("new.site.test")), acme.RateLimited)
}

// callCounter counts the calls by method.
type callCounter struct {
	mutex  sync.Mutex
	counts map[uint16]int
}

type countedCaller struct {
	rpc.Caller
	*callCounter
}

func (c countedCaller) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	c.mutex.Lock()
	c.counts[method]++
	c.mutex.Unlock()
	c.Caller.Send(method, request, timeout, done)
}

func TestRenewalMakesNoCallForTheLimits(t *testing.T) {
	node, _ := startNodes(t, 3, withOrderLimits(50))
	const siteCount = 6
	owner := node.registerAccount(generateKey())
	requests := make([]acme.OrderRequest, siteCount)
	for i := range requests {
		names := []string{fmt.Sprint("site", i, ".test"), fmt.Sprint("www.site", i, ".test")}
		order := node.prepareOrder(owner, names...)
		if certificate := node.complete(owner, order); i%2 == 0 {
			requests[i].Replaces = certificate
		}
		requests[i].Identifiers = order.Identifiers
		for _, url := range order.Authorizations { // The renewal must validate again.
			testutil.RequireNoError(t, node.post(owner, url, map[string]acme.Status{"status": acme.StatusDeactivated}, nil))
		}
	}
	counter := node.countCalls()
	for _, request := range requests {
		node.complete(owner, node.validateOrder(owner, node.createOrder(owner, request)))
	}
	counter.checkCounts(t, map[uint16]int{
		shardapi.CreateOrder.ID(): siteCount, shardapi.RecordValidation.ID(): 2 * siteCount,
		shardapi.ApplyEvents.ID(): 0, shardapi.CheckEvents.ID(): 0, shardapi.GetControl.ID(): 0,
	})
}

func TestRenewalOfAnOrderThatWasPlacedByAccountIsNotCharged(t *testing.T) {
	node := startLoneNode(t, 2, func(limits *quota.Limits) { limits.CertificatesPerDomain = quota.Limit{Count: 1, PeriodHours: 24} })
	node.view.RecordEstablishedShard(1)
	owner := node.registerAccount(generateKey())
	id, _ := node.urls.parseAccount(owner.URL)
	var name string
	for i := 0; name == "" || shardapi.PlaceByAccount(id, acme.Identifier{Value: name}).SelectShard(2) != 1; i++ {
		name = node.findName(fmt.Sprint("a", i, "-"), 0)
	}
	upgraded := rpc.NewMux()
	respondWith(upgraded, shardapi.GetAccount, func(*shardapi.AccountRequest) shardapi.AccountReply {
		return shardapi.AccountReply{HasOrdersPlacedByAccount: true}
	})
	respondWith(upgraded, shardapi.GetControl, func(request *shardapi.ControlRequest) (reply shardapi.ControlReply) {
		if request.Identifiers[0].Value == name {
			reply.Precedent = shardapi.PrecedentSameAccount
		}
		return reply
	})
	node.setSecondShard(rpc.LocalCaller{Mux: upgraded, Role: rpc.RoleFrontend})
	testutil.WaitUntil(t, time.Minute, func() error {
		if route := node.view.Load().Routes; route[0].MayHaveOrdersPlacedByAccount() || !route[1].HasResponded() || !route[1].MayHaveOrdersPlacedByAccount() {
			return rpc.ErrUnavailable
		}
		return nil
	})
	node.complete(owner, node.validateOrder(owner, node.createOrder(owner, newOrderRequest(name))))
	node.setSecondShard(node.shards[1])
	node.obtain(owner, "new.site.test")
}
