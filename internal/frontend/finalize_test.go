package frontend

import (
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/orders"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/validation"
)

// scriptedValidator runs the functions that a test has set, and otherwise accepts.
type scriptedValidator struct {
	acceptingValidator
	validate func(validation.Request) *acme.Problem
	checkCAA func()
}

func (v scriptedValidator) Validate(_ context.Context, request validation.Request) ([]byte, *acme.Problem) {
	if v.validate == nil {
		return nil, nil
	}
	return nil, v.validate(request)
}

func (v scriptedValidator) CheckCAA(context.Context, string, []validation.CAAName) ([]byte, *acme.Problem) {
	if v.checkCAA != nil {
		v.checkCAA()
	}
	return nil, nil
}

func newOrderRequest(names ...string) (request acme.OrderRequest) {
	for _, name := range names {
		request.Identifiers = append(request.Identifiers, acme.Identifier{Type: acme.IdentifierDNS, Value: name})
	}
	return request
}

func (n *testNode) createOrder(owner *acmeclient.Account, request acme.OrderRequest) *acmeclient.Order {
	n.t.Helper()
	order, err := n.client.CreateOrder(n.t.Context(), owner, request)
	testutil.RequireNoError(n.t, err)
	return order
}

func (n *testNode) findChallenge(owner *acmeclient.Account, authorizationURL string, challengeType acme.ChallengeType) (found acme.Challenge) {
	n.t.Helper()
	var authorization acme.Authorization
	testutil.RequireNoError(n.t, n.post(owner, authorizationURL, nil, &authorization))
	for _, challenge := range authorization.Challenges {
		if challenge.Type == challengeType {
			found = challenge
		}
	}
	return found
}

func (n *testNode) validateOrder(owner *acmeclient.Account, order *acmeclient.Order) *acmeclient.Order {
	n.t.Helper()
	for _, url := range order.Authorizations {
		testutil.RequireNoError(n.t, n.post(owner, n.findChallenge(owner, url, acme.ChallengeHTTP01).URL, struct{}{}, nil))
	}
	return order
}

func (n *testNode) prepareOrder(owner *acmeclient.Account, names ...string) *acmeclient.Order {
	n.t.Helper()
	return n.validateOrder(owner, n.createOrder(owner, newOrderRequest(names...)))
}

func (n *testNode) finalize(owner *acmeclient.Account, order *acmeclient.Order, key *ecdsa.PrivateKey) error {
	var template x509.CertificateRequest
	for _, identifier := range order.Identifiers {
		template.DNSNames = append(template.DNSNames, identifier.Value)
	}
	return n.post(owner, order.Finalize, acmeclient.NewFinalizeRequest(testutil.Must(x509.CreateCertificateRequest(rand.Reader, &template, key))), nil)
}

func getOrderID(order *acmeclient.Order) shardapi.OrderID {
	id, _ := shardapi.ParseOrderID(filepath.Base(order.URL))
	return id
}

// waitForOrder returns the order's state once it is not processing, without resuming it.
func (n *testNode) waitForOrder(order *acmeclient.Order, expected acme.Status) (state *shardapi.OrderState) {
	n.t.Helper()
	id := getOrderID(order)
	testutil.WaitUntil(n.t, time.Minute, func() error {
		state = testutil.Must(shardapi.GetOrder.Call(n.view.GetShard(id.Shard()), &shardapi.OrderRequest{ID: id}, call.ResponseTimeout)).State
		if status := state.Status(time.Now()); status == acme.StatusProcessing {
			return fmt.Errorf("order is %s", status)
		}
		return nil
	})
	if status := state.Status(time.Now()); status != expected {
		n.t.Fatalf("order is %s, expected %s", status, expected)
	}
	return state
}

func (n *testNode) reloadBlocklists(names, keys string) {
	config := profile.Config{CAID: n.getFirstIssuer().ID, AllowedSuffixes: []string{"test"}}
	config.BlockedNamesFile, config.BlockedKeysFile = filepath.Join(n.t.TempDir(), "names"), filepath.Join(n.t.TempDir(), "keys")
	testutil.RequireNoError(n.t, os.WriteFile(config.BlockedNamesFile, []byte(names+"\n"), 0o600))
	testutil.RequireNoError(n.t, os.WriteFile(config.BlockedKeysFile, []byte(keys+"\n"), 0o600))
	n.changeSettings(func(settings *Settings) { settings.Policy = testutil.Must(profile.New(config)) })
}

func encodeKey(key *ecdsa.PrivateKey) []byte {
	return testutil.Must(x509.MarshalPKIXPublicKey(key.Public()))
}

func TestFinalizationInProgressMeetsLaterRestrictions(t *testing.T) {
	type subjects struct {
		node                       *testNode
		owner                      *acmeclient.Account
		accountKey, certificateKey *ecdsa.PrivateKey
	}
	blockKey := func(node *testNode, key *ecdsa.PrivateKey) {
		node.reloadBlocklists("", fmt.Sprintf("%x", sha256.Sum256(encodeKey(key))))
	}
	restrictions := map[string]func(subjects){
		"none":                func(subjects) {},
		"blocked name":        func(s subjects) { s.node.reloadBlocklists("a.test", "") },
		"blocked key":         func(s subjects) { blockKey(s.node, s.certificateKey) },
		"blocked account key": func(s subjects) { blockKey(s.node, s.accountKey) },
		"new account's key":   func(s subjects) { s.node.registerAccount(s.certificateKey) },
		"deactivation": func(s subjects) {
			testutil.RequireNoError(s.node.t, s.node.post(s.owner, s.owner.URL, acme.AccountRequest{Status: acme.StatusDeactivated}, nil))
		},
	}
	// Each delay arranges for pause to run between the finalize request and the storing of its entry.
	delays := map[string]func(node *testNode, pause func()){
		"slow CAA check": func(node *testNode, pause func()) { node.setValidator(scriptedValidator{checkCAA: pause}) },
		"failed write": func(node *testNode, pause func()) {
			node.shards[0].interceptOnce(shardapi.FinalizeOrder.ID(), func(func() ([]byte, error)) ([]byte, error) {
				pause()
				return nil, rpc.ErrUnavailable
			})
		},
	}
	for delayName, delay := range delays {
		for name, restrict := range restrictions {
			t.Run(delayName+"/"+name, func(t *testing.T) {
				node, _ := startNodes(t, 1)
				s := subjects{node: node, accountKey: generateKey(), certificateKey: generateKey()}
				s.owner = node.registerAccount(s.accountKey)
				order, paused, released, finished := node.prepareOrder(s.owner, "a.test"), make(chan struct{}), make(chan struct{}), make(chan error)
				delay(node, func() {
					close(paused)
					<-released
				})
				go func() { finished <- node.finalize(s.owner, order, s.certificateKey) }()
				<-paused
				time.Sleep(orders.SlowCheckDelay)
				restrict(s)
				close(released)
				t.Log(<-finished)
				if name == "none" {
					node.waitForOrder(order, acme.StatusValid)
				} else {
					node.waitForOrder(order, acme.StatusInvalid)
				}
			})
		}
	}
}

func TestResumedFinalizationChecksItsKey(t *testing.T) {
	first, second := startNodes(t, 1)
	owner, key := first.registerAccount(generateKey()), generateKey()
	order := first.prepareOrder(owner, "a.test")
	testutil.Must(shardapi.FinalizeOrder.Call(first.view.GetShard(0), &shardapi.FinalizeRequest{
		Stage: shardapi.FinalizationStarted, Issuance: shardapi.Issuance{Order: getOrderID(order), PublicKeyInfo: encodeKey(key)},
	}, call.ResponseTimeout))
	first.registerAccount(key)
	testutil.RequireNoError(t, second.post(owner, order.URL, nil, nil))
	checkProblem(t, first.waitForOrder(order, acme.StatusInvalid).Finalization.Problem, acme.BadCSR)
}

func TestKeyOfAnAccountFromAnotherFrontendIsNotCertified(t *testing.T) {
	first, second := startNodes(t, 1)
	owner := second.registerAccount(generateKey())
	order := second.prepareOrder(owner, "a.test")
	for range 20 {
		key := generateKey()
		first.registerAccount(key)
		checkProblem(t, second.finalize(owner, order, key), acme.BadCSR)
	}
	testutil.RequireNoError(t, second.finalize(owner, order, generateKey()))
	second.waitForOrder(order, acme.StatusValid)
}

func TestCAACheckOverlapsTheKeyCheckButStoresNothingBeforeIt(t *testing.T) {
	node, _ := startNodes(t, 1)
	owner, key, hasCheckedCAA := node.registerAccount(generateKey()), generateKey(), make(chan struct{})
	order := node.prepareOrder(owner, "a.test")
	node.registerAccount(key)
	node.setValidator(scriptedValidator{checkCAA: sync.OnceFunc(func() { close(hasCheckedCAA) })})
	node.shards[0].interceptOnce(shardapi.GetKeyClaim.ID(), func(send func() ([]byte, error)) ([]byte, error) {
		select {
		case <-hasCheckedCAA:
			time.Sleep(2 * orders.SlowCheckDelay)
		case <-time.After(call.LongPollTimeout):
			t.Error("the CAA check waits for the check of the key")
		}
		return send()
	})
	checkProblem(t, node.finalize(owner, order, key), acme.BadCSR)
	testutil.RequireNoError(t, node.finalize(owner, order, generateKey()))
	node.waitForOrder(order, acme.StatusValid)
}

func TestRepeatingARejectedCSRCausesNoFurtherCAACheck(t *testing.T) {
	node, _ := startNodes(t, 1)
	key := generateKey()
	owner := node.registerAccount(key)
	order := node.prepareOrder(owner, "a.test")
	var checkCount atomic.Int32
	node.setValidator(scriptedValidator{checkCAA: func() { checkCount.Add(1) }})
	for range 10 {
		checkProblem(t, node.finalize(owner, order, key), acme.BadCSR)
	}
	if checkCount.Load() > 1 {
		t.Errorf("10 rejected requests have caused %d CAA checks, expected at most 1", checkCount.Load())
	}
}

func TestEntryInFlightDoesNotOutliveADeactivation(t *testing.T) {
	node, _ := startNodes(t, 1)
	owner := node.registerAccount(generateKey())
	for _, expected := range []acme.Status{acme.StatusValid, acme.StatusInvalid} {
		order, forwarded := node.prepareOrder(owner, "a.test"), make(chan error, 1)
		node.shards[0].interceptOnce(shardapi.FinalizeOrder.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
			var deactivationError error
			if expected == acme.StatusValid {
				time.Sleep(shardapi.AccountLease)
			} else {
				deactivationError = node.post(owner, owner.URL, acme.AccountRequest{Status: acme.StatusDeactivated}, nil)
			}
			defer func() { forwarded <- deactivationError }()
			return forward()
		})
		t.Log(node.finalize(owner, order, generateKey()))
		testutil.RequireNoError(t, <-forwarded)
		node.waitForOrder(order, expected)
	}
}

func TestOnlyALaterPolicyMakesAnOrderInvalid(t *testing.T) {
	first, second := startNodes(t, 1)
	allowSuffixes := func(node *testNode, suffixes ...string) {
		node.changeSettings(func(settings *Settings) {
			settings.Policy = testutil.Must(profile.New(profile.Config{CAID: settings.CAs[0].ID, AllowedSuffixes: suffixes}))
		})
	}
	owner := first.registerAccount(generateKey())
	allowSuffixes(first, "test", "internal")
	time.Sleep(time.Millisecond) // the resolution of an order's time
	accepted, withdrawn := first.prepareOrder(owner, "a.internal"), first.prepareOrder(owner, "b.internal")
	checkProblem(t, second.finalize(owner, accepted, generateKey()), acme.ServerInternal)
	first.complete(owner, accepted)

	allowSuffixes(first, "test")
	checkProblem(t, first.finalize(owner, withdrawn, generateKey()), acme.RejectedIdentifier)
	first.waitForOrder(withdrawn, acme.StatusInvalid)
}

// blockedPathValidator fails every check as one that passes only at the perspectives.
type blockedPathValidator struct{ acceptingValidator }

func (blockedPathValidator) Validate(context.Context, validation.Request) ([]byte, *acme.Problem) {
	problem := call.NewUnavailable("only the perspectives reach the site")
	problem.Subproblems = []*acme.Problem{acme.NewProblem(acme.DNS, "timeout")}
	return nil, problem
}

func (v blockedPathValidator) CheckCAA(ctx context.Context, _ string, _ []validation.CAAName) ([]byte, *acme.Problem) {
	return v.Validate(ctx, validation.Request{})
}

// laterClock is ahead by validation.MaxPathOutage.
type laterClock struct{ eventloop.SystemClock }

func (laterClock) Now() time.Time { return time.Now().Add(validation.MaxPathOutage) }

func TestCheckThatPassesOnlyAtThePerspectivesBecomesFinalAtAnyFrontend(t *testing.T) {
	first, later := startConfiguredNodes(t, 1, func(config *Config, _ []rpc.Caller) {
		if config.Number == 1 {
			config.Clock = laterClock{}
		}
	})
	owner := first.registerAccount(generateKey())
	finalized, validated := first.prepareOrder(owner, "a.test"), first.createOrder(owner, newOrderRequest("b.test"))
	first.setValidator(blockedPathValidator{})
	later.setValidator(blockedPathValidator{})
	testutil.RequireNoError(t, first.finalize(owner, finalized, generateKey()))
	testutil.RequireNoError(t, first.post(owner, first.findChallenge(owner, validated.Authorizations[0], acme.ChallengeHTTP01).URL, struct{}{}, nil))
	for _, url := range []string{finalized.URL, validated.URL} {
		var order acme.Order
		if err := first.post(owner, url, nil, &order); err != nil || order.Status == acme.StatusInvalid {
			t.Fatalf("the first poll of the order for %v gives %s and the error %v, expected an open order", order.Identifiers, order.Status, err)
		}
		if err := later.post(owner, url, nil, &order); err != nil || order.Status != acme.StatusInvalid || order.Error.Type != acme.DNS {
			t.Errorf("the later poll of the order for %v gives %s with %v and the error %v, expected invalid by the timeout", order.Identifiers, order.Status, order.Error, err)
		}
	}
}
