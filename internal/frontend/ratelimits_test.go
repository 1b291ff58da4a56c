package frontend

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"sync"
	"sync/atomic"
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
	"heliotrope.example/mtca/internal/validation"
)

func TestConcurrentRequestsDoNotPassALimit(t *testing.T) {
	const requestCount, limitCount = 6, 2
	// prepare returns a request that counts against the limit.
	type prepare func(node *testNode, owner *acmeclient.Account, index int) func() error
	finalizeNames := func(formatName func(int) string) prepare {
		return func(node *testNode, owner *acmeclient.Account, index int) func() error {
			order := node.prepareOrder(owner, formatName(index))
			return func() error { return node.finalize(owner, order, generateKey()) }
		}
	}
	for kind, test := range map[quota.Kind]struct {
		selectLimit func(*quota.Limits) *quota.Limit
		prepare     prepare
	}{
		quota.AccountsPerAddress: {
			func(l *quota.Limits) *quota.Limit { return &l.AccountsPerAddress },
			func(node *testNode, _ *acmeclient.Account, _ int) func() error {
				return func() error {
					return node.post(testutil.Must(acmeclient.NewAccount(generateKey())), testBaseURL+pathNewAccount, struct{}{}, nil)
				}
			},
		},
		quota.OrdersPerAccount: {
			func(l *quota.Limits) *quota.Limit { return &l.OrdersPerAccount },
			func(node *testNode, owner *acmeclient.Account, _ int) func() error {
				return func() error { return node.postOrder(owner, newOrderRequest("a.test")) }
			},
		},
		quota.CertificatesPerDomain: {
			func(l *quota.Limits) *quota.Limit { return &l.CertificatesPerDomain },
			finalizeNames(func(index int) string { return fmt.Sprint("a", index, ".site.test") }),
		},
		quota.CertificatesPerNameSet: {
			func(l *quota.Limits) *quota.Limit { return &l.CertificatesPerNameSet },
			finalizeNames(func(int) string { return "a.test" }),
		},
		quota.FailedValidations: {
			func(l *quota.Limits) *quota.Limit { return &l.FailedValidations },
			func(node *testNode, owner *acmeclient.Account, _ int) func() error {
				node.setValidator(scriptedValidator{validate: func(validation.Request) *acme.Problem {
					time.Sleep(100 * time.Millisecond)
					return acme.NewProblem(acme.Unauthorized, "wrong key authorization")
				}})
				url := node.findChallenge(owner, node.createOrder(owner, newOrderRequest("a.test")).Authorizations[0], acme.ChallengeHTTP01).URL
				return func() error {
					var challenge acme.Challenge
					if err := node.post(owner, url, struct{}{}, &challenge); err != nil || challenge.Status == acme.StatusInvalid {
						return err
					}
					return fmt.Errorf("the challenge is %s, so it was not tried", challenge.Status)
				}
			},
		},
	} {
		t.Run(string(kind), func(t *testing.T) {
			first, second := startNodes(t, 1)
			nodes, owner := []*testNode{first, second}, first.registerAccount(generateKey())
			var requests []func() error
			for index := range requestCount {
				requests = append(requests, test.prepare(nodes[index%2], owner, index))
			}
			for _, node := range nodes {
				node.changeSettings(func(settings *Settings) {
					*test.selectLimit(&settings.Limits) = quota.Limit{Count: limitCount, PeriodHours: 24}
				})
			}
			if count := countSuccesses(requestCount, func(index int) error { return requests[index]() }); count != limitCount {
				t.Errorf("%d of %d requests were accepted, expected %d", count, requestCount, limitCount)
			}
		})
	}
}

func TestChallengeIsProcessingWhileOthersReserveItsAllowance(t *testing.T) {
	node := startLoneNode(t, 1, func(limits *quota.Limits) { limits.FailedValidations = quota.Limit{Count: 1, PeriodHours: 1} })
	owner := node.registerAccount(generateKey())
	order := node.createOrder(owner, newOrderRequest("a.test"))
	url := node.findChallenge(owner, order.Authorizations[0], acme.ChallengeHTTP01).URL
	other := node.view.Limiter.NewValidation(shardapi.AuthorizationID{}, owner.URL, order.Identifiers[0])
	testutil.Must(other.ApplyRemote(shardapi.ExemptionNone, call.ResponseTimeout))
	var challenge acme.Challenge
	if err := node.post(owner, url, struct{}{}, &challenge); err != nil || challenge.Status != acme.StatusProcessing {
		t.Fatalf("the challenge is %q with the error %v, expected processing", challenge.Status, err)
	}
	other.Refund()
	testutil.WaitUntil(t, time.Minute, func() error {
		if err := node.post(owner, url, nil, &challenge); err != nil || challenge.Status == acme.StatusValid {
			return err
		}
		return fmt.Errorf("the challenge is %s", challenge.Status)
	})
}

func TestRetryOfTheLastPermittedRegistrationFindsItsAccount(t *testing.T) {
	first, second := startNodes(t, 1, func(settings *Settings) { settings.Limits.AccountsPerAddress = quota.Limit{Count: 1, PeriodHours: 3} })
	owner := testutil.Must(acmeclient.NewAccount(generateKey()))
	first.shards[0].interceptOnce(shardapi.GetKeyClaim.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
		reply, err := forward()
		if _, err := second.client.Register(t.Context(), new(*owner), acme.AccountRequest{}); err != nil {
			t.Error(err)
		}
		return reply, err
	})
	if isCreated, err := first.client.Register(t.Context(), owner, acme.AccountRequest{}); err != nil || isCreated {
		t.Errorf("created: %t, error %v; expected the existing account", isCreated, err)
	}
	_, err := first.client.Register(t.Context(), testutil.Must(acmeclient.NewAccount(generateKey())), acme.AccountRequest{})
	checkProblem(t, err, acme.RateLimited)
}

// countSuccesses calls send concurrently with each index below requestCount.
func countSuccesses(requestCount int, send func(index int) error) int {
	var successCount atomic.Int32
	var running sync.WaitGroup
	for index := range requestCount {
		running.Go(func() {
			if send(index) == nil {
				successCount.Add(1)
			}
		})
	}
	running.Wait()
	return int(successCount.Load())
}

// startCutOffNode starts a frontend without any state, which reaches the shards of n but no other frontend.
func (n *testNode) startCutOffNode(number uint16) *testNode {
	frontend := newNumberedFrontend(n.t, n.shards[0], number)
	started := &testNode{Frontend: frontend, t: n.t, client: &acmeclient.Client{Transport: directTransport{frontend}}, shards: n.shards}
	started.changeSettings(func(settings *Settings) {
		*settings = n.view.Load().Settings
		settings.Frontends = []rpc.Caller{unavailableCaller{}, unavailableCaller{}}
		settings.Frontends[number] = rpc.LocalCaller{Mux: frontend.config.Mux, Role: rpc.RoleFrontend}
	})
	testutil.RequireNoError(n.t, started.client.FetchDirectory(n.t.Context(), testBaseURL+pathDirectory))
	return started
}

func TestLimitsApplyAcrossPartitionsAndCrashesOfFrontends(t *testing.T) {
	const limit = 5
	for kind, send := range map[quota.Kind]func(node *testNode, owner *acmeclient.Account, index int) error{
		quota.AccountsPerAddress: func(node *testNode, _ *acmeclient.Account, _ int) error {
			return node.post(testutil.Must(acmeclient.NewAccount(generateKey())), testBaseURL+pathNewAccount, struct{}{}, nil)
		},
		quota.OrdersPerAccount: func(node *testNode, owner *acmeclient.Account, index int) error {
			return node.postOrder(owner, newOrderRequest(fmt.Sprint("a", index, ".test")))
		},
	} {
		t.Run(string(kind), func(t *testing.T) {
			original, _ := startNodes(t, 3)
			owner := original.registerAccount(generateKey())
			original.changeSettings(func(settings *Settings) {
				settings.Limits.AccountsPerAddress = quota.Limit{Count: limit, PeriodHours: 24}
				settings.Limits.OrdersPerAccount = settings.Limits.AccountsPerAddress
			})
			// Each pair of frontends replaces the last one, and gets concurrent requests at once.
			for _, step := range []struct{ requestCount, expectedCount int }{{2, 2}, {20, limit - 2}, {20, 0}} {
				nodes := []*testNode{original.startCutOffNode(0), original.startCutOffNode(1)}
				if count := countSuccesses(step.requestCount, func(index int) error { return send(nodes[index%2], owner, index) }); count != step.expectedCount {
					t.Fatalf("%d of %d requests were accepted, expected %d", count, step.requestCount, step.expectedCount)
				}
			}
		})
	}
}

func TestFailuresOfANameCountOnEveryShard(t *testing.T) {
	const limit = 2
	node, _ := startNodes(t, 3, func(settings *Settings) {
		settings.Limits.FailedValidations = quota.Limit{Count: limit, PeriodHours: 1}
	})
	owner := node.registerAccount(generateKey())
	var attemptCount atomic.Int32
	node.setValidator(scriptedValidator{validate: func(validation.Request) *acme.Problem {
		attemptCount.Add(1)
		time.Sleep(100 * time.Millisecond)
		return acme.NewProblem(acme.Unauthorized, "wrong key authorization")
	}})
	var requests []acme.OrderRequest
	var challenges []string
	for index := range 12 {
		requests = append(requests, newOrderRequest(fmt.Sprint("a", index, ".test"), "shared.test"))
		challenges = append(challenges, node.findChallenge(owner, node.createOrder(owner, requests[index]).Authorizations[1], acme.ChallengeHTTP01).URL)
	}
	countSuccesses(len(challenges), func(index int) error { return node.post(owner, challenges[index], struct{}{}, nil) })
	if count := attemptCount.Load(); count != limit {
		t.Errorf("the name was validated %d times, expected %d", count, limit)
	}
	for _, request := range requests {
		testutil.WaitUntil(t, time.Minute, func() error { // A slow shard counts after the response.
			if node.postOrder(owner, request) == nil {
				return fmt.Errorf("the order for %v was accepted", request.Identifiers)
			}
			return nil
		})
		checkProblem(t, node.postOrder(owner, request), acme.RateLimited)
	}
}

func TestRejectedRequestUsesNoOtherAllowance(t *testing.T) {
	node, _ := startNodes(t, 3, func(settings *Settings) {
		settings.Limits.CertificatesPerDomain = quota.Limit{Count: 1, PeriodHours: 24}
		settings.Limits.OrdersPerAccount = quota.Limit{Count: 13, PeriodHours: 24}
	})
	owner := node.registerAccount(generateKey())
	var early []*acmeclient.Order
	for index := range 6 {
		early = append(early, node.prepareOrder(owner, fmt.Sprint("a.other", index, ".test"), "b.full.test"))
	}
	node.obtain(owner, "a.full.test")
	for _, order := range early {
		checkProblem(t, node.finalize(owner, order, generateKey()), acme.RateLimited)
		checkProblem(t, node.postOrder(owner, acme.OrderRequest{Identifiers: order.Identifiers}), acme.RateLimited)
		node.obtain(owner, order.Identifiers[0].Value)
	}
}

func TestRepeatedChargeCountsOnce(t *testing.T) {
	node, _ := startNodes(t, 2, func(settings *Settings) { settings.Limits.AccountsPerAddress = quota.Limit{Count: 2, PeriodHours: 24} })
	for _, shard := range node.shards {
		shard.interceptOnce(shardapi.ApplyEvents.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
			_, _ = forward() // The reply is lost in a change of leader.
			return forward()
		})
	}
	if count := countUntilLimited(t, func() error {
		return node.post(testutil.Must(acmeclient.NewAccount(generateKey())), testBaseURL+pathNewAccount, struct{}{}, nil)
	}); count != 2 {
		t.Errorf("%d accounts were created, expected 2", count)
	}
}

func TestFinalizationPassesWithTheChargesOfItsEarlierAttempt(t *testing.T) {
	node, _ := startNodes(t, 3, func(settings *Settings) {
		settings.Limits.CertificatesPerDomain = quota.Limit{Count: 1, PeriodHours: 24}
	})
	var names []string
	for index := range 12 { // Every shard counts one of these domains.
		names = append(names, fmt.Sprint("site", index, ".test"))
	}
	owner := node.registerAccount(generateKey())
	order := node.prepareOrder(owner, names...)
	interrupted := node.view.Limiter.NewCertificate(&shardapi.Order{ID: getOrderID(order), Identifiers: order.Identifiers}, owner.URL, shardapi.ExemptionNone, quota.SearchComplete)
	if rejection := testutil.Must(interrupted.ApplyRemote(shardapi.ExemptionNone, call.ResponseTimeout)); rejection != nil {
		t.Fatalf("the first attempt was rejected by %s", rejection.Kind)
	}
	node.complete(owner, order)
}

func TestFinalizationThatALimitHasRejectedIssuesNothingLater(t *testing.T) {
	node := startLoneNode(t, 1, func(limits *quota.Limits) { limits.CertificatesPerDomain = quota.Limit{Count: 1, PeriodHours: 24} })
	owner := node.registerAccount(generateKey())
	order := node.prepareOrder(owner, "a.site.test")
	node.obtain(owner, "b.site.test")
	released := make(chan struct{})
	node.setValidator(scriptedValidator{checkCAA: func() { <-released }})
	checkProblem(t, node.finalize(owner, order, generateKey()), acme.RateLimited)
	node.changeSettings(func(settings *Settings) { settings.Limits.CertificatesPerDomain.Count = 100 })
	close(released)
	time.Sleep(time.Second)
	reply := testutil.Must(shardapi.GetOrder.Call(node.view.GetShard(0), &shardapi.OrderRequest{ID: getOrderID(order)}, time.Minute))
	if status := reply.State.CurrentStatus(); status != acme.StatusReady {
		t.Errorf("the order is %s, expected ready", status)
	}
}

// finalizeWithoutTimeout has a start time that keeps the long poll from ending before the CAA check.
func (n *testNode) finalizeWithoutTimeout(accountURL string, id shardapi.OrderID, name string) error {
	ctx := &call.Context{StartTime: time.Now().Add(time.Minute), AccountID: new(testutil.Must(shardapi.ParseAccountReference(accountURL))), Admission: n.controller}
	csr := testutil.Must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: []string{name}}, generateKey()))
	_, err := n.orderHandler.service.Finalize(ctx, testutil.Must(n.store.FetchByReference(accountURL)), id, base64.RawURLEncoding.EncodeToString(csr))
	return err
}

func TestFinalizationWhoseStartIsDelayedIsNotRejectedByALimit(t *testing.T) {
	first, second := startNodes(t, 2, func(settings *Settings) {
		settings.AccountShardCount = 1 // The counters are on the first shard.
		settings.Limits.CertificatesPerDomain = quota.Limit{Count: 1, PeriodHours: 24}
	})
	owner, name := first.registerAccount(generateKey()), first.findName("a", 1)
	id, other := getOrderID(first.prepareOrder(owner, name)), second.prepareOrder(owner, "b.site.test")
	sent, released, stored := make(chan struct{}), make(chan struct{}), make(chan struct{})
	first.shards[1].interceptOnce(shardapi.FinalizeOrder.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
		defer close(stored)
		close(sent)
		<-released
		return forward()
	})
	first.setValidator(scriptedValidator{checkCAA: func() {
		<-sent
		if err := second.finalize(owner, other, generateKey()); err != nil {
			t.Error(err)
		}
	}})
	err := first.finalizeWithoutTimeout(owner.URL, id, name)
	close(released)
	<-stored
	testutil.RequireNoError(t, err)
	if status := testutil.Must(shardapi.GetOrder.Call(second.view.GetShard(1), &shardapi.OrderRequest{ID: id}, time.Minute)).State.CurrentStatus(); status != acme.StatusProcessing {
		t.Errorf("the order is %s, expected processing", status)
	}
}

func TestSlowFinalizationBeyondALimitKeepsItsOrder(t *testing.T) {
	for expectedStatus, isReachedBeforeRequest := range map[acme.Status]bool{acme.StatusReady: true, acme.StatusProcessing: false} {
		t.Run(string(expectedStatus), func(t *testing.T) {
			first, second := startNodes(t, 1, func(settings *Settings) {
				settings.Limits.CertificatesPerDomain = quota.Limit{Count: 1, PeriodHours: 24}
			})
			owner := first.registerAccount(generateKey())
			order, other := first.prepareOrder(owner, "a.site.test"), second.prepareOrder(owner, "b.site.test")
			getStatus := func() acme.Status {
				return testutil.Must(shardapi.GetOrder.Call(first.view.GetShard(0), &shardapi.OrderRequest{ID: getOrderID(order)}, time.Minute)).State.CurrentStatus()
			}
			if isReachedBeforeRequest {
				second.complete(owner, other)
			}
			first.setValidator(scriptedValidator{checkCAA: func() {
				time.Sleep(2 * orders.SlowCheckDelay)
				for !isReachedBeforeRequest && getStatus() == acme.StatusReady {
					time.Sleep(10 * time.Millisecond)
				}
				if err := second.finalize(owner, other, generateKey()); err != nil {
					t.Error(err)
				}
			}})
			err := first.finalizeWithoutTimeout(owner.URL, getOrderID(order), "a.site.test")
			if status := getStatus(); status != expectedStatus {
				t.Errorf("the order is %s, expected %s", status, expectedStatus)
			}
			if !isReachedBeforeRequest { // The order keeps its key, so a rejection would be wrong.
				testutil.RequireNoError(t, err)
				return
			}
			checkProblem(t, err, acme.RateLimited)
			if toProblem(err).RetryAfterSeconds == 0 {
				t.Error("the rejection has no Retry-After")
			}
		})
	}
}
