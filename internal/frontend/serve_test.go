package frontend

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/prometheus/client_golang/prometheus"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/frontend/httpsserver"
	"heliotrope.example/mtca/internal/frontend/orders"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/validation"
	"heliotrope.example/mtca/mtc"
)

const testBaseURL = "https://ca.test"

type acceptingValidator struct{}

func (acceptingValidator) Validate(context.Context, validation.Request) ([]byte, *acme.Problem) {
	return nil, nil
}

func (acceptingValidator) AdmitOrder() bool { return true }

func (acceptingValidator) StartAddressLookups(acme.Identifier) *validation.AddressLookups { return nil }

func (acceptingValidator) CheckCAA(context.Context, string, []validation.CAAName) ([]byte, *acme.Problem) {
	return nil, nil
}

type unavailableCaller struct{}

func (unavailableCaller) Send(_ uint16, _ []byte, _ time.Duration, done func([]byte, error)) {
	done(nil, rpc.ErrUnavailable)
}

func respondWith[Request, Reply any](mux *rpc.Mux, method *rpc.Method[Request, Reply], build func(*Request) Reply) {
	method.Handle(mux, func(request *Request, reply func(*Reply, error)) { reply(new(build(request)), nil) })
}

// newStatelessShard accepts every write and forgets it, so that one input of a fuzzer does not affect the next. Every
// account has publicKeyInfo, and every order is ready.
func newStatelessShard(publicKeyInfo []byte) rpc.Caller {
	mux, identifier := rpc.NewMux(), acme.Identifier{Type: acme.IdentifierDNS, Value: "a.test"}
	newState := func(id shardapi.OrderID) *shardapi.OrderState {
		return &shardapi.OrderState{
			Order:       shardapi.Order{ID: id, Identifiers: []acme.Identifier{identifier}},
			Validations: []shardapi.Validation{{Stage: shardapi.ValidationSucceeded, Time: time.Now().Unix()}},
		}
	}
	respondWith(mux, shardapi.GetAccount, func(r *shardapi.AccountRequest) shardapi.AccountReply {
		return shardapi.AccountReply{Account: &shardapi.Account{ID: r.ID, PublicKeyInfo: publicKeyInfo}}
	})
	respondWith(mux, shardapi.UpdateAccount, func(r *shardapi.Account) shardapi.AccountReply { return shardapi.AccountReply{Account: r} })
	respondWith(mux, shardapi.GetKeyClaim, func(*shardapi.KeyRequest) shardapi.KeyClaim { return shardapi.KeyClaim{} })
	respondWith(mux, shardapi.ClaimKey, func(r *shardapi.ClaimRequest) shardapi.KeyClaim { return r.Claim })
	respondWith(mux, shardapi.ApplyEvents, func(r *shardapi.EventsRequest) shardapi.EventsReply {
		return shardapi.EventsReply{Rejections: make([]*shardapi.Rejection, len(r.Events))}
	})
	respondWith(mux, shardapi.ListOrders, func(*shardapi.ListOrdersRequest) shardapi.ListOrdersReply { return shardapi.ListOrdersReply{} })
	respondWith(mux, shardapi.CreateOrder, func(r *shardapi.CreateOrderRequest) shardapi.OrderReply {
		return shardapi.OrderReply{State: &shardapi.OrderState{Order: r.Order, Validations: make([]shardapi.Validation, len(r.Order.Identifiers))}}
	})
	respondWith(mux, shardapi.GetOrder, func(r *shardapi.OrderRequest) shardapi.OrderReply { return shardapi.OrderReply{State: newState(r.ID)} })
	respondWith(mux, shardapi.FinalizeOrder, func(r *shardapi.FinalizeRequest) shardapi.OrderReply {
		state := newState(r.Issuance.Order)
		state.Serial = mtc.NewSerial(1, 0)
		return shardapi.OrderReply{State: state}
	})
	respondWith(mux, shardapi.GetAuthorization, func(r *shardapi.AuthorizationID) shardapi.AuthorizationReply {
		return shardapi.AuthorizationReply{Order: &newState(r.Order).Order, Identifier: identifier}
	})
	respondWith(mux, shardapi.RecordValidation, func(r *shardapi.ValidationRequest) shardapi.AuthorizationReply {
		return shardapi.AuthorizationReply{Order: &newState(r.ID.Order).Order, Identifier: identifier, Validation: r.Validation}
	})
	return rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}
}

// replaceableValidator lets a test change the validator of a running frontend, while no check is in progress.
type replaceableValidator struct{ orders.Validator }

func (f *Frontend) getValidator() orders.Validator {
	return f.config.Validator.(*replaceableValidator).Validator
}

func (f *Frontend) setValidator(validator orders.Validator) {
	f.config.Validator.(*replaceableValidator).Validator = validator
}

func newTestFrontend(t testing.TB, shard rpc.Caller, changes ...func(*Config)) *Frontend {
	return newNumberedFrontend(t, shard, 0, changes...)
}

func newNumberedFrontend(t testing.TB, shard rpc.Caller, number uint16, changes ...func(*Config)) *Frontend {
	caID, mux := testutil.Must(mtc.ParseTrustAnchorID("32473.1")), rpc.NewMux()
	log, verifier := newFakeLog(), testutil.Must(mtc.NewSigner(caID, testutil.Must(mtc.GenerateKey(mtc.SchemeEd25519Padded)))).Verifier()
	config := Config{
		Recorder: testutil.Must(audit.NewRecorder(audit.RecorderConfig{SpoolDirectory: t.TempDir(), Now: time.Now, Logger: slog.New(slog.DiscardHandler)})),
		Number:   number, WaitForCPU: runtime.Gosched,
		BaseURL:   testBaseURL,
		Validator: &replaceableValidator{acceptingValidator{}}, MaxJobCount: 16, MaxSocketCount: 64,
		Mux: mux, Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry(),
	}
	for _, change := range changes {
		change(&config)
	}
	frontend, err := New(config, Settings{
		Shards: []rpc.Caller{shard}, AccountShardCount: 1, OrderShardCount: 1, CAs: []CA{{ID: caID, Verifier: verifier, Sequencer: log, Readers: log}},
		Frontends: slices.Repeat([]rpc.Caller{rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}}, int(number)+1), Limits: quota.NewLoadTestLimits(),
		Policy: testutil.Must(profile.New(profile.Config{CAID: caID, AllowedSuffixes: []string{"test"}})),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(frontend.Close)
	testutil.WaitUntil(t, time.Minute, frontend.CheckBlockedKeys)
	return frontend
}

// directTransport passes requests to a frontend, and fails on a response that no input may cause.
type directTransport struct{ frontend *Frontend }

func (d directTransport) RoundTrip(_ context.Context, request acmeclient.Request) (*acmeclient.Response, error) {
	var response httpsserver.Response
	d.frontend.Serve(&httpsserver.Request{
		Method: request.Method, Path: strings.TrimPrefix(request.URL, testBaseURL), ContentType: acme.MediaTypeJOSE,
		Body: request.Body, Address: netip.IPv6Loopback(),
	}, &response)
	var problem acme.Problem
	isProblem := json.Unmarshal(response.Body, &problem) == nil && problem.Status == response.Status && problem.Detail != ""
	switch {
	case response.Status < http.StatusOK || response.Status == http.StatusInternalServerError,
		response.Status >= http.StatusBadRequest && (!isProblem || response.Nonce == ""),
		len(response.Body) > 0 && response.ContentType != acme.MediaTypeChain && !jsontext.Value(response.Body).IsValid(),
		strings.ContainsAny(response.Location+strings.Join(response.Links, ""), "\r\n\x00 "):
		return nil, fmt.Errorf("status %d, location %q, links %q, body %s", response.Status, response.Location, response.Links, response.Body)
	}
	return &acmeclient.Response{StatusCode: response.Status, Nonce: response.Nonce, Location: response.Location, Body: response.Body}, nil
}

// FuzzServe sends each input as a GET, as a request body, and as the payload of requests that an account and a key sign.
func FuzzServe(f *testing.F) {
	key := generateKey()
	frontend := newTestFrontend(f, newStatelessShard(testutil.Must(x509.MarshalPKIXPublicKey(key.Public()))))
	client := &acmeclient.Client{Transport: directTransport{frontend}, Directory: &acme.Directory{NewNonce: testBaseURL + pathNewNonce}}
	registered, unregistered := testutil.Must(acmeclient.NewAccount(key)), testutil.Must(acmeclient.NewAccount(generateKey()))
	registered.URL = frontend.urls.formatAccount(pathAccount, shardapi.AccountID{})
	send := func(t testing.TB, request acmeclient.Request) int {
		response, err := client.Transport.RoundTrip(t.Context(), request)
		if err != nil {
			t.Fatalf("%s %q: %v", request.Method, request.URL, err)
		}
		return response.StatusCode
	}
	sign := func(t testing.TB, account *acmeclient.Account, path string, payload []byte) acmeclient.Request {
		request, _, err := client.SignRequest(t.Context(), account, testBaseURL+path, payload)
		if err != nil {
			t.Fatal(err)
		}
		return request
	}

	accountID, order := "/"+shardapi.AccountID{}.String(), "/"+shardapi.NewOrderID(0, time.Now()).String()
	csr := testutil.Must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: []string{"a.test"}}, generateKey()))
	for _, seed := range []struct {
		path, payload  string
		expectedStatus int // if the account signs; it shows that the seed gets past authentication
	}{
		{pathDirectory, "", 200},
		{pathNewAccount, `{"contact":["mailto:a@a.test"],"externalAccountBinding":null}`, 400},
		{pathAccount + accountID, `{"status":"deactivated","contact":[]}`, 200},
		{pathOrderList + accountID + order, "", 200},
		{pathKeyChange, string(sign(f, unregistered, pathKeyChange, []byte(`{"account":"","oldKey":{}}`)).Body), 400},
		{pathNewOrder, `{"identifiers":[{"type":"dns","value":"*.a.test"}],"profile":"short"}`, 201},
		{pathNewOrder, `{"identifiers":[{"type":"dns","value":"a.test"}],"replaces":"gf1ZAQ.AQAAAAAAAA"}`, 503},
		{pathOrder + order, "", 200},
		{pathAuthorization + order + "/0", `{"status":"deactivated"}`, 200},
		{pathChallenge + order + "/0/dns-01", "{}", 200},
		{pathFinalize + order, `{"csr":"` + base64.RawURLEncoding.EncodeToString(csr) + `"}`, 200},
		{pathCertificate + order, "", 404},
		{pathLandmark + order, "", 404},
		{pathRevoke, `{"certificate":"MAA","reason":1}`, 400},
		{pathRenewalInfo + "/gf1ZAQ.AQAAAAAAAA", "", 503},
	} {
		f.Add(seed.path, []byte(seed.payload))
		if status := send(f, sign(f, registered, seed.path, []byte(seed.payload))); status != seed.expectedStatus {
			f.Errorf("%s has status %d, expected %d", seed.path, status, seed.expectedStatus)
		}
	}
	f.Fuzz(func(t *testing.T, path string, body []byte) {
		send(t, acmeclient.Request{Method: http.MethodGet, URL: testBaseURL + path})
		send(t, acmeclient.Request{Method: http.MethodPost, URL: testBaseURL + path, Body: body})
		if utf8.ValidString(path) {
			send(t, sign(t, registered, path, body))
			send(t, sign(t, unregistered, path, body))
		}
	})
}
