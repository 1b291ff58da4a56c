package frontend

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/httpsserver"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/validation"
)

// hangingValidator blocks in http-01 validations until release is closed.
type hangingValidator struct {
	acceptingValidator
	started, release chan struct{}
}

func (v hangingValidator) Validate(_ context.Context, request validation.Request) ([]byte, *acme.Problem) {
	if request.Type == acme.ChallengeHTTP01 {
		v.started <- struct{}{}
		<-v.release
	}
	return nil, nil
}

func TestHangingSitesDelayOnlyTheirOwnOrders(t *testing.T) {
	hanging := newTestAccount(t)
	validator := hangingValidator{started: make(chan struct{}), release: make(chan struct{})}
	hanging.frontend.setValidator(validator)
	var blocked sync.WaitGroup
	defer blocked.Wait()
	defer close(validator.release)
	newOrderPath := func() string { return "/" + shardapi.NewOrderID(0, time.Now()).String() }
	check := func(subject string, response *httpsserver.Response, status int, text string) {
		t.Helper()
		if response.Status != status || !strings.Contains(string(response.Body), text) {
			t.Errorf("%s: status %d and body %s, expected %d and %q", subject, response.Status, response.Body, status, text)
		}
	}

	for isFull := false; !isFull; {
		responses := make(chan *httpsserver.Response, 1)
		blocked.Go(func() { responses <- hanging.post(t, pathChallenge+newOrderPath()+"/0/http-01", "{}") })
		select {
		case <-validator.started:
		case response := <-responses:
			check("a challenge without a slot", response, http.StatusOK, `"processing"`)
			isFull = true
		}
	}
	const newOrder = `{"identifiers":[{"type":"dns","value":"a.test"}]}`
	check("a further order", hanging.post(t, pathNewOrder, newOrder), http.StatusServiceUnavailable, "too many validations")
	key := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	csr := testutil.Must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: []string{"a.test"}}, key))
	check("a validated order", hanging.post(t, pathFinalize+newOrderPath(), `{"csr":"`+base64.RawURLEncoding.EncodeToString(csr)+`"}`), http.StatusOK, `"valid"`)

	other := *hanging
	other.address = netip.MustParseAddr("192.0.2.1")
	check("an order from another address", other.post(t, pathNewOrder, newOrder), http.StatusCreated, `"pending"`)
	check("a challenge from another address", other.post(t, pathChallenge+newOrderPath()+"/0/dns-01", "{}"), http.StatusOK, `"valid"`)
}

func TestSlowChallengeIsProcessingIfItsShardFailsAtTheEndOfTheLongPoll(t *testing.T) {
	node, _ := startNodes(t, 1)
	validator := hangingValidator{started: make(chan struct{}, 1), release: make(chan struct{})}
	defer close(validator.release)
	node.setValidator(validator)
	owner := node.registerAccount(generateKey())
	url := node.findChallenge(owner, node.createOrder(owner, newOrderRequest("a.test")).Authorizations[0], acme.ChallengeHTTP01).URL
	node.shards[0].interceptOnce(shardapi.RecordValidation.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
		node.shards[0].interceptOnce(shardapi.RecordValidation.ID(), func(func() ([]byte, error)) ([]byte, error) { return nil, rpc.ErrUnavailable })
		return forward()
	})
	var challenge acme.Challenge
	testutil.RequireNoError(t, node.post(owner, url, struct{}{}, &challenge))
	if challenge.Status != acme.StatusProcessing {
		t.Errorf("the challenge is %s, expected processing", challenge.Status)
	}
}

// hangingCAAValidator blocks in CAA checks until release is closed.
type hangingCAAValidator struct {
	acceptingValidator
	startedCount, canceledCount *atomic.Int64
	release                     chan struct{}
}

func (v hangingCAAValidator) CheckCAA(ctx context.Context, _ string, _ []validation.CAAName) ([]byte, *acme.Problem) {
	v.startedCount.Add(1)
	select {
	case <-v.release:
	case <-ctx.Done():
		v.canceledCount.Add(1)
		<-v.release
	}
	return nil, nil
}

func TestCAAChecksTakeSlotsForTheirLookups(t *testing.T) {
	const orderCount, slotCount = 20, 256
	node, _ := startConfiguredNodes(t, 1, func(config *Config, _ []rpc.Caller) { config.MaxJobCount = slotCount })
	owner, validator := node.registerAccount(generateKey()), hangingCAAValidator{startedCount: new(atomic.Int64), canceledCount: new(atomic.Int64), release: make(chan struct{})}
	checkProblem(t, node.postOrder(owner, newOrderRequest(strings.Repeat("a.", 20)+"test")), acme.RejectedIdentifier)
	var names []string
	for index := range 12 {
		names = append(names, fmt.Sprint(strings.Repeat("a.", 17), index, ".deep.test"))
	}
	var orders []*acmeclient.Order
	for range orderCount {
		orders = append(orders, node.prepareOrder(owner, names...))
	}
	node.setValidator(validator)
	var requests sync.WaitGroup
	for _, order := range orders {
		csr := testutil.Must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: names}, generateKey()))
		requests.Go(func() {
			_ = node.post(owner, order.Finalize, acme.FinalizeRequest{CSR: base64.RawURLEncoding.EncodeToString(csr)}, nil)
		})
	}
	requests.Wait()
	if count := validator.startedCount.Load(); count == 0 || count > slotCount/16 {
		t.Errorf("%d checks of 240 labels each run at once in %d slots, expected 1 to %d", count, slotCount, slotCount/16)
	}
	defer close(validator.release)
	testutil.WaitUntil(t, time.Minute, func() error {
		if validator.canceledCount.Load() == 0 {
			return errors.New("slow checks keep all slots of the account")
		}
		return nil
	})
}

// overloadedValidator has resolvers that take no further order.
type overloadedValidator struct{ acceptingValidator }

func (overloadedValidator) AdmitOrder() bool { return false }

func TestOverloadedResolversRejectOnlyNewOrders(t *testing.T) {
	subscriber := newTestAccount(t)
	subscriber.frontend.setValidator(overloadedValidator{})
	response := subscriber.post(t, pathNewOrder, `{"identifiers":[{"type":"dns","value":"a.test"}]}`)
	if response.Status != http.StatusServiceUnavailable || !strings.Contains(string(response.Body), "resolvers are overloaded") {
		t.Errorf("a new order: status %d and body %s, expected 503 for the resolvers", response.Status, response.Body)
	}
	response = subscriber.post(t, pathChallenge+"/"+shardapi.NewOrderID(0, time.Now()).String()+"/0/http-01", "{}")
	if response.Status != http.StatusOK {
		t.Errorf("a challenge: status %d and body %s, expected 200", response.Status, response.Body)
	}
}
