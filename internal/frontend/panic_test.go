package frontend

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/httpsserver"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/validation"
)

// panickingValidator panics in http-01 validations.
type panickingValidator struct{ acceptingValidator }

func (panickingValidator) Validate(_ context.Context, request validation.Request) ([]byte, *acme.Problem) {
	if request.Type == acme.ChallengeHTTP01 {
		panic("injected")
	}
	return nil, nil
}

// testAccount sends signed requests to a frontend whose shard is newStatelessShard.
type testAccount struct {
	frontend  *Frontend
	client    *acmeclient.Client
	account   *acmeclient.Account
	address   netip.Addr
	userAgent string
}

func newTestAccount(t testing.TB, changes ...func(*Config)) *testAccount {
	key := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	frontend := newTestFrontend(t, newStatelessShard(testutil.Must(x509.MarshalPKIXPublicKey(key.Public()))), changes...)
	account := testutil.Must(acmeclient.NewAccount(key))
	account.URL = frontend.urls.formatAccount(pathAccount, shardapi.AccountID{})
	client := &acmeclient.Client{Transport: directTransport{frontend}, Directory: &acme.Directory{NewNonce: testBaseURL + pathNewNonce}}
	return &testAccount{frontend, client, account, netip.IPv6Loopback(), ""}
}

func (a *testAccount) post(t testing.TB, path, payload string) *httpsserver.Response {
	request, _, err := a.client.SignRequest(t.Context(), a.account, testBaseURL+path, []byte(payload))
	testutil.RequireNoError(t, err)
	var response httpsserver.Response
	a.frontend.Serve(&httpsserver.Request{
		Method: request.Method, Path: path, ContentType: acme.MediaTypeJOSE, Body: request.Body, Address: a.address, UserAgent: a.userAgent,
	}, &response)
	return &response
}

func TestPanicInAJobFailsOnlyItsRequest(t *testing.T) {
	subscriber := newTestAccount(t)
	subscriber.frontend.setValidator(panickingValidator{})
	challenge := pathChallenge + "/" + shardapi.NewOrderID(0, time.Now()).String() + "/0/"
	for range 2 * subscriber.frontend.config.MaxJobCount { // A panic that leaked its slot would cause status 503.
		response := subscriber.post(t, challenge+"http-01", "{}")
		if response.Status != http.StatusInternalServerError || strings.Contains(string(response.Body), "injected") {
			t.Fatalf("status %d and body %s, expected 500 without the cause", response.Status, response.Body)
		}
	}
	if response := subscriber.post(t, challenge+"dns-01", "{}"); response.Status != http.StatusOK {
		t.Errorf("the next validation has status %d, expected 200", response.Status)
	}
}
