package frontend

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/rpc"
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
		if isDown := n.view.Load().Routes[1].IsDown(); isDown != expectedDown {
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
	name := node.findName("a", 1)
	node.obtain(owner, name)
	node.setSecondShard(unavailableCaller{})
	node.waitForSecondShard(true)
	node.obtain(owner, name)
	node.obtain(owner, node.findName("b", 1))
	checkProblem(t, node.postOrder(owner, newOrderRequest(node.findName("c", 1))), acme.ServerInternal)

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
	first, second := node.prepareOrder(owner, node.findName("a", 1)), node.prepareOrder(owner, node.findName("b", 1))
	third := node.prepareOrder(owner, node.findName("c", 1))
	node.complete(owner, first)

	node.setSecondShard(node.shards[1])
	node.waitForSecondShard(false)
	node.complete(owner, second)
	checkProblem(t, node.finalize(owner, third, generateKey()), acme.RateLimited)
}

func TestDivertedOrderHasNoSeparateAllowanceOnceItsShardHasReturned(t *testing.T) {
	node := startLoneNode(t, 2, func(limits *quota.Limits) { limits.CertificatesPerDomain = quota.Limit{Count: 1, PeriodHours: 24} })
	owner := node.registerAccount(generateKey())
	node.setSecondShard(unavailableCaller{})
	node.waitForSecondShard(true)
	first, second := node.prepareOrder(owner, node.findName("a", 1)), node.prepareOrder(owner, node.findName("b", 1))
	node.setSecondShard(node.shards[1])
	node.waitForSecondShard(false)
	node.complete(owner, first)
	checkProblem(t, node.finalize(owner, second, generateKey()), acme.RateLimited)
}

// findMovedName returns a name below domain that selects the second of 2 shards, and the third of 3.
func findMovedName(prefix, domain string) string {
	for index := 0; ; index++ {
		name := fmt.Sprint(prefix, index, ".", domain)
		if placement := shardapi.PlaceByName(acme.Identifier{Value: name}); placement.SelectShard(2) == 1 && placement.SelectShard(3) == 2 {
			return name
		}
	}
}

// findUnmovedName returns a name below site.test that selects the first shard of up to 3.
func findUnmovedName(prefix string) string {
	for index := 0; ; index++ {
		name := fmt.Sprint(prefix, index, ".site.test")
		if shardapi.PlaceByName(acme.Identifier{Value: name}).SelectShard(3) == 0 {
			return name
		}
	}
}

// setFormerShard replaces the second of 3 shards, and waits until the frontend has noticed whether it is down.
func (n *testNode) setFormerShard(caller rpc.Caller) {
	n.changeSettings(func(settings *Settings) { settings.Shards = []rpc.Caller{n.shards[0], caller, n.shards[2]} })
	n.waitForSecondShard(caller == unavailableCaller{})
}

// runWithMovedName runs test on a frontend with limits of 2, and with a name whose certificate is on the second shard, but that selects the third.
func runWithMovedName(t *testing.T, test func(t *testing.T, node *testNode, owner *acmeclient.Account, name string)) {
	runInVirtualTime(t, 3, func(t *testing.T, node, _ *testNode) {
		name := findMovedName("a", "site.test")
		node.changeSettings(func(settings *Settings) { settings.Frontends, settings.OrderShardCount = settings.Frontends[:1], 2 })
		owner := node.registerAccount(generateKey())
		node.obtain(owner, name)
		node.changeSettings(func(settings *Settings) { settings.OrderShardCount = 3 })
		test(t, node, owner, name)
	}, func(settings *Settings) {
		settings.AccountShardCount, settings.Limits.CertificatesPerDomain = 1, quota.Limit{Count: 2, PeriodHours: 24}
		settings.Limits.OrdersPerAccount = settings.Limits.CertificatesPerDomain
	})
}

func TestRenewalIsNotChargedWhileItsFormerShardFails(t *testing.T) {
	for testName, test := range map[string]func(*testing.T, *testNode, *acmeclient.Account, string){
		"failover": func(_ *testing.T, node *testNode, owner *acmeclient.Account, name string) {
			node.shards[1].interceptOnce(shardapi.GetControl.ID(), func(func() ([]byte, error)) ([]byte, error) { return nil, rpc.ErrUnavailable })
			node.obtain(owner, name)
			node.obtain(owner, "new.site.test")
		},
		"order in the outage": func(_ *testing.T, node *testNode, owner *acmeclient.Account, name string) {
			node.setFormerShard(unavailableCaller{})
			order := node.prepareOrder(owner, name)
			node.setFormerShard(node.shards[1])
			node.complete(owner, order)
			node.obtain(owner, "new.site.test")
		},
		"finalization in the outage": func(t *testing.T, node *testNode, owner *acmeclient.Account, name string) {
			node.setFormerShard(unavailableCaller{})
			node.obtain(owner, name)
			checkProblem(t, node.postOrder(owner, newOrderRequest(findUnmovedName("other"))), acme.ServerInternal)
			node.setFormerShard(node.shards[1])
			node.obtain(owner, "new.site.test")
		},
		"new name ordered before the outage": func(_ *testing.T, node *testNode, owner *acmeclient.Account, name string) {
			node.changeSettings(func(settings *Settings) { settings.Limits.OrdersPerAccount.Count = 100 })
			order := node.prepareOrder(owner, findUnmovedName("new"))
			node.setFormerShard(unavailableCaller{})
			node.obtain(owner, name)
			node.setFormerShard(node.shards[1])
			node.complete(owner, order)
		},
	} {
		t.Run(testName, func(t *testing.T) {
			runWithMovedName(t, func(t *testing.T, node *testNode, owner *acmeclient.Account, name string) {
				test(t, node, owner, name)
				checkProblem(t, node.postOrder(owner, newOrderRequest("third.site.test")), acme.RateLimited)
			})
		})
	}
}

func TestOutageOfAFormerShardKeepsTheLimits(t *testing.T) {
	runWithMovedName(t, func(t *testing.T, node *testNode, owner *acmeclient.Account, _ string) { // The counters are on the first shard, which never fails.
		node.changeSettings(func(settings *Settings) { settings.Limits.OrdersPerAccount.Count = 100 })
		index, certificateCount := 0, 0
		for _, caller := range []rpc.Caller{unavailableCaller{}, node.shards[1]} {
			node.setFormerShard(caller)
			for range 2 {
				name := findMovedName(fmt.Sprint("b", index, "-"), "other.test")
				if index++; node.postOrder(owner, newOrderRequest(name)) == nil {
					node.obtain(owner, name)
					certificateCount++
				}
			}
		}
		if certificateCount != 2 {
			t.Errorf("the domain has %d certificates under a limit of 2", certificateCount)
		}
		checkProblem(t, node.postOrder(owner, newOrderRequest("new.other.test")), acme.RateLimited)
	})
}

func TestLaterRenewalRefundsNoProvisionalCharge(t *testing.T) {
	runWithMovedName(t, func(t *testing.T, node *testNode, owner *acmeclient.Account, _ string) {
		name := findMovedName("b", "site.test")
		node.setFormerShard(unavailableCaller{})
		node.obtain(owner, name)
		node.setFormerShard(node.shards[1])
		time.Sleep(5 * time.Second)
		node.changeSettings(func(settings *Settings) { settings.OrderShardCount = 2 })
		node.obtain(owner, name)
		checkProblem(t, node.postOrder(owner, newOrderRequest("third.site.test")), acme.RateLimited)
	})
}

func TestKnownIssueOutagesOfTwoShardsTripleALimit(t *testing.T) {
	node, _ := startNodes(t, 2, func(settings *Settings) {
		settings.Limits.CertificatesPerDomain = quota.Limit{Count: 1, PeriodHours: 24}
	})
	node.changeSettings(func(settings *Settings) { settings.Frontends = settings.Frontends[:1] })
	owners := []*acmeclient.Account{node.registerAccount(node.generateKeyOnShard(0)), node.registerAccount(node.generateKeyOnShard(1))}
	certificateCount := 0
	for phase, shards := range [][]rpc.Caller{{node.shards[0], unavailableCaller{}}, {unavailableCaller{}, node.shards[1]}, {node.shards[0], node.shards[1]}} {
		node.changeSettings(func(settings *Settings) { settings.Shards = shards })
		testutil.WaitUntil(t, time.Minute, func() error {
			for number, caller := range shards {
				if isDown := node.view.Load().Routes[number].IsDown(); isDown != (caller == unavailableCaller{}) {
					return fmt.Errorf("IsDown is %t for shard %d", isDown, number)
				}
			}
			return nil
		})
		workingShard := uint16(phase % 2)
		for index := range 2 { // The second order exceeds the allowance of the phase.
			owner, name := owners[workingShard], node.findName(fmt.Sprint("a", phase, "-", index, "-"), 1-workingShard)
			if node.postOrder(owner, newOrderRequest(name)) == nil {
				order := node.prepareOrder(owner, name)
				testutil.RequireNoError(t, node.finalize(owner, order, node.generateKeyOnShard(workingShard)))
				node.waitForOrder(order, acme.StatusValid)
				certificateCount++
			}
		}
	}
	var violation error
	if certificateCount > 2 {
		violation = fmt.Errorf("the domain has %d certificates under a limit of 1", certificateCount)
	}
	testutil.ExpectFailure(t, violation, "the domain has 3 certificates under a limit of 1")
}

func TestFrontendThatStartsDuringAnOutageKeepsTheLimitsOfWorkingShards(t *testing.T) {
	node, _ := startNodes(t, 2, func(settings *Settings) {
		settings.AccountShardCount, settings.Shards[1] = 1, unavailableCaller{}
		settings.Limits.CertificatesPerDomain = quota.Limit{Count: 1, PeriodHours: 24}
	})
	node.changeSettings(func(settings *Settings) { settings.Frontends = settings.Frontends[:1] })
	node.waitForSecondShard(true)
	testutil.WaitUntil(t, time.Minute, func() error {
		if !node.view.Load().Routes[0].HasResponded() {
			return errors.New("the first shard has responded to no probe")
		}
		return nil
	})
	owner := node.registerAccount(generateKey())
	accountID := testutil.Must(shardapi.ParseAccountReference(owner.URL))
	identifier := acme.Identifier{Type: acme.IdentifierDNS}
	for index := 0; index == 0 || shardapi.PlaceByName(identifier).SelectShard(2) != 0 || shardapi.PlaceByAccount(accountID, identifier).SelectShard(2) != 1; index++ {
		identifier.Value = fmt.Sprint("a", index, ".site.test")
	}
	node.obtain(owner, identifier.Value)
	node.setSecondShard(node.shards[1])
	node.waitForSecondShard(false)
	checkProblem(t, node.postOrder(owner, newOrderRequest(node.findName("b", 0))), acme.RateLimited)
}

func TestRenewalOfADivertedOrderIsNotCharged(t *testing.T) {
	node := startLoneNode(t, 2, func(limits *quota.Limits) { limits.CertificatesPerDomain = quota.Limit{Count: 1, PeriodHours: 24} })
	owner := node.registerAccount(generateKey())
	node.setSecondShard(unavailableCaller{})
	node.waitForSecondShard(true)
	node.view.RecordEstablishedShard(1) // Otherwise the first shard is asked because the second was added.
	name := node.findName("a", 1)
	node.obtain(owner, name)

	node.setSecondShard(node.shards[1])
	node.waitForSecondShard(false)
	testutil.WaitUntil(t, time.Minute, func() error {
		if len(node.view.Load().Routes[0].ListDiversions()) == 0 {
			return errors.New("no probe has reported the diversion")
		}
		return nil
	})
	node.obtain(owner, name)
	node.obtain(owner, node.findName("b", 1))
}

func TestReplacementThatFailsOnADeadShardClaimsNothing(t *testing.T) {
	node := startLoneNode(t, 2, func(*quota.Limits) {})
	owner := node.registerAccount(generateKey())
	kept := node.findName("z", 0)
	old := node.obtain(owner, kept)
	mux := rpc.NewMux() // The shard responds only to probes, so it never counts as down.
	respondWith(mux, shardapi.GetAccount, func(*shardapi.AccountRequest) (reply shardapi.AccountReply) { return reply })
	node.setSecondShard(rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend})
	checkProblem(t, node.postOrder(owner, newReplacement(old, node.findName("a", 1), kept)), acme.ServerInternal)
	node.createOrder(owner, newReplacement(old, kept))
}

func TestKnownIssueReplacementFailsWhileTheShardOfItsCertificateIsDown(t *testing.T) {
	node := startLoneNode(t, 2, func(*quota.Limits) {})
	owner, name := node.registerAccount(generateKey()), node.findName("a", 1)
	certificateID := node.obtain(owner, name)
	node.setSecondShard(unavailableCaller{})
	node.waitForSecondShard(true)
	node.createOrder(owner, newOrderRequest(name)) // Without replaces, the renewal is diverted to the first shard.
	violation := node.postOrder(owner, newReplacement(certificateID, name))
	if problem, ok := errors.AsType[*acme.Problem](violation); ok {
		violation = fmt.Errorf("the renewal has status %d: %s", problem.Status, problem.Detail)
	}
	testutil.ExpectFailure(t, violation, "the renewal has status 503: a part of the service is unavailable; retry later")
}

func TestResumedCheckFailsOnceItsLimitIsReached(t *testing.T) {
	node := startLoneNode(t, 1, func(limits *quota.Limits) {
		limits.CertificatesPerNameSet = quota.Limit{Count: 1, PeriodHours: 24}
		limits.FailedValidations = limits.CertificatesPerNameSet
	})
	owner := node.registerAccount(generateKey())
	finalized, validated := node.prepareOrder(owner, "a.test"), node.createOrder(owner, newOrderRequest("b.test"))
	testutil.Must(shardapi.FinalizeOrder.Call(node.view.GetShard(0), &shardapi.FinalizeRequest{
		Stage: shardapi.FinalizationStarted, Issuance: shardapi.Issuance{Order: getOrderID(finalized), PublicKeyInfo: encodeKey(generateKey())},
	}, call.ResponseTimeout))
	testutil.Must(shardapi.RecordValidation.Call(node.view.GetShard(0), &shardapi.ValidationRequest{
		ID: shardapi.AuthorizationID{Order: getOrderID(validated)}, Validation: shardapi.Validation{Stage: shardapi.ValidationStarted, Type: acme.ChallengeHTTP01},
	}, call.ResponseTimeout))
	node.obtain(owner, "a.test")
	node.failChallenge(owner, node.createOrder(owner, newOrderRequest("b.test")))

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
		remainingCount := call.CommitAttemptCount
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

// Only the shard that is down knows whether its authorization was deactivated.
func TestDivertedOrderValidatesItsNamesAgain(t *testing.T) {
	node := startLoneNode(t, 2, func(*quota.Limits) {})
	owner := node.registerAccount(generateKey())
	name := node.findName("a", 1)
	earlier := node.prepareOrder(owner, name)
	node.setSecondShard(unavailableCaller{})
	node.waitForSecondShard(true)
	order := node.createOrder(owner, newOrderRequest(name))
	if order.Status != acme.StatusPending || order.Authorizations[0] == earlier.Authorizations[0] {
		t.Fatalf("the second order is %s with the authorizations %q, expected pending with a new one", order.Status, order.Authorizations)
	}
	node.complete(owner, node.validateOrder(owner, order))
}

func TestCallsToTheSequencerAreRelayed(t *testing.T) {
	first, _ := startNodes(t, 1)
	owner := first.registerAccount(generateKey())
	first.changeSettings(func(settings *Settings) { settings.CAs[0].Sequencer = unavailableCaller{} })
	testutil.WaitUntil(t, time.Minute, func() error {
		return first.post(owner, owner.URL, acme.AccountRequest{Status: acme.StatusDeactivated}, nil)
	})
}

func TestDeadShardOfACounterStopsNoOrderAndAllowsOneMoreBurst(t *testing.T) {
	node, _ := startNodes(t, 2, func(settings *Settings) {
		settings.Limits.CertificatesPerDomain = quota.Limit{Count: 1, PeriodHours: 24}
	})
	node.changeSettings(func(settings *Settings) { settings.Frontends = settings.Frontends[:1] })
	owner := node.registerAccount(node.generateKeyOnShard(0))
	// TestKnownIssueFrontendThatStartsDuringAnOutageDoublesALimit has the case without this wait.
	testutil.WaitUntil(t, time.Minute, func() error {
		if node.view.Load().Routes[1].MayHaveOrdersPlacedByAccount() {
			return errors.New("the second shard has not responded to a probe")
		}
		return nil
	})
	node.setSecondShard(unavailableCaller{})
	node.waitForSecondShard(true)
	// Half of the counters are on each shard.
	for domain := range 8 {
		formatName := func(prefix string) (name string) {
			for i := 0; name == "" || shardapi.PlaceByName(acme.Identifier{Value: name}).SelectShard(2) != 0; i++ {
				name = fmt.Sprint(prefix, i, ".site", domain, ".test")
			}
			return name
		}
		first, second := node.prepareOrder(owner, formatName("a")), node.prepareOrder(owner, formatName("b"))
		testutil.RequireNoError(t, node.finalize(owner, first, node.generateKeyOnShard(0)))
		checkProblem(t, node.finalize(owner, second, node.generateKeyOnShard(0)), acme.ServerInternal) // The dead shard may know it as a renewal.
	}
}

func TestFrontendIsIsolatedWithoutShardsAndOtherFrontends(t *testing.T) {
	node, _ := startNodes(t, 1)
	testutil.RequireNoError(t, node.CheckAccountShards())
	node.changeSettings(func(settings *Settings) {
		settings.Shards, settings.Frontends = []rpc.Caller{unavailableCaller{}}, []rpc.Caller{settings.Frontends[0], unavailableCaller{}}
	})
	waitForIsolation := func(expected bool) {
		testutil.WaitUntil(t, time.Minute, func() error {
			if warnings, isIsolated := node.InspectShards(); isIsolated != expected || len(warnings) == 0 {
				return fmt.Errorf("isIsolated is %t with the warnings %q", isIsolated, warnings)
			}
			return nil
		})
	}
	waitForIsolation(true)
	if err := node.CheckAccountShards(); err == nil {
		t.Error("CheckAccountShards succeeds although the only shard is down")
	}
	other := newNumberedFrontend(t, unavailableCaller{}, 1)
	node.changeSettings(func(settings *Settings) {
		settings.Frontends = []rpc.Caller{settings.Frontends[0], rpc.LocalCaller{Mux: other.config.Mux, Role: rpc.RoleFrontend}}
	})
	waitForIsolation(false)
}

// stalledCreations delays the calls of CreateOrder until released is closed.
type stalledCreations struct {
	rpc.Caller
	released chan struct{}
}

func (s stalledCreations) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	go func() {
		if method == shardapi.CreateOrder.ID() {
			<-s.released
		}
		s.Caller.Send(method, request, timeout, done)
	}()
}

func TestSlowShardRejectsOnlyItsOwnNewOrders(t *testing.T) {
	const orderCount = 200
	runInVirtualTime(t, 2, func(t *testing.T, node, _ *testNode) {
		owner, slowShard := node.registerAccount(generateKey()), stalledCreations{node.shards[1], make(chan struct{})}
		node.setSecondShard(slowShard)
		results := make(chan error, orderCount)
		var requests sync.WaitGroup
		for index := range orderCount {
			request := newOrderRequest(node.findName(fmt.Sprint("slow", index), 1))
			requests.Go(func() { results <- node.postOrder(owner, request) })
		}
		select {
		case err := <-results:
			if problem, _ := errors.AsType[*acme.Problem](err); problem == nil || problem.Status != http.StatusServiceUnavailable || !strings.Contains(problem.Detail, "shard") {
				t.Errorf("the first result is %v, expected status 503 for an overloaded shard", err)
			}
		case <-time.After(time.Minute):
			t.Errorf("all %d orders were sent to a shard that completes none", orderCount)
		}
		node.obtain(owner, node.findName("fast", 0))
		close(slowShard.released)
		requests.Wait()
		close(results)
		storedCount := 0
		for err := range results {
			if err == nil {
				storedCount++
			}
		}
		if storedCount == 0 {
			t.Error("none of the admitted orders was stored after the shard had resumed")
		}
		node.obtain(owner, node.findName("later", 1))
	}, func(settings *Settings) { settings.AccountShardCount = 1 })
}

func TestShardWithoutAccountsStoresTheRules(t *testing.T) {
	node := startLoneNode(t, 2, func(*quota.Limits) {})
	testutil.Must(node.operator.changeRules(t.Context(), &RuleChange{Rules: []shardapi.Rule{{Kind: shardapi.RuleBlockedName, Subject: "bank.test"}}}))
	if list := testutil.Must(shardapi.GetRules.Call(node.shards[1], &rpc.Empty{}, time.Minute)); len(list.Rules) != 1 {
		t.Errorf("the shard has the rules %v, expected the block, which it must apply to its backlog", list.Rules)
	}
}
