package e2e

import (
	"bytes"
	"context"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// acmeServer sends each request to the next frontend of a cluster, and checks on every response what holds for all.
// Unlike acmeclient, it can build invalid requests.
type acmeServer struct {
	*testcluster.Cluster
	directory  acme.Directory
	baseURL    string
	transports []*http.Transport // by frontend
	// requestCount selects the frontend.
	requestCount *atomic.Int64
	t            *testing.T
}

func startACMEServer(t *testing.T, flags ...string) *acmeServer {
	t.Helper()
	s := &acmeServer{Cluster: testcluster.Start(t, flags...), requestCount: new(atomic.Int64), t: t}
	s.baseURL = strings.TrimSuffix(s.ACMEDirectory, "/directory")
	for _, address := range s.FrontendAddresses {
		transport := &http.Transport{
			TLSClientConfig: s.newTLSConfig(), ForceAttemptHTTP2: true,
			DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, network, address)
			},
		}
		t.Cleanup(transport.CloseIdleConnections)
		s.transports = append(s.transports, transport)
	}
	s.get(t, s.ACMEDirectory).decode(t, http.StatusOK, &s.directory)
	return s
}

func (s *acmeServer) newTLSConfig() *tls.Config {
	return &tls.Config{RootCAs: testutil.Must(acmeclient.ReadTLSRoots(s.TLSRoot)), ServerName: "localhost"}
}

// selectFrontend returns a view of s that uses only the frontend at index.
func (s *acmeServer) selectFrontend(index int) *acmeServer {
	view := *s
	view.transports = s.transports[index : index+1]
	return &view
}

// selectHTTP1 returns a view of s that uses HTTP/1.1 instead of HTTP/2.
func (s *acmeServer) selectHTTP1(t *testing.T) *acmeServer {
	view := *s
	view.transports = nil
	for _, original := range s.transports {
		transport := &http.Transport{TLSClientConfig: s.newTLSConfig(), DialContext: original.DialContext}
		t.Cleanup(transport.CloseIdleConnections)
		view.transports = append(view.transports, transport)
	}
	return &view
}

// RoundTrip implements http.RoundTripper. A nonce comes from another frontend than the next request goes to.
func (s *acmeServer) RoundTrip(request *http.Request) (*http.Response, error) {
	count := s.requestCount.Load()
	if request.Method != http.MethodHead {
		count = s.requestCount.Add(1)
	}
	startTime := time.Now()
	response, err := s.transports[count%int64(len(s.transports))].RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	if err := s.checkResponse(request, &acmeResponse{response, body}, time.Since(startTime)); err != nil {
		s.t.Errorf("%s %s: %v\n%v\n%s", request.Method, request.URL, err, response.Header, body)
	}
	return response, nil
}

func (s *acmeServer) checkResponse(request *http.Request, r *acmeResponse, elapsed time.Duration) error {
	var object map[string]any
	_ = json.Unmarshal(r.body, &object) // Only some responses are JSON.
	problemType, _ := object["type"].(string)
	isError, location := r.StatusCode >= http.StatusBadRequest, r.Header.Get("Location")
	mustWait := object["status"] == "processing" || slices.Contains([]int{202, 429, 503}, r.StatusCode)
	switch {
	case r.StatusCode == http.StatusInternalServerError:
		return errors.New("internal error")
	case (request.Method == http.MethodPost || isError) && r.Header.Get("Replay-Nonce") == "":
		return errors.New("no Replay-Nonce")
	case mustWait && r.getRetryAfter() < time.Second:
		return errors.New("no Retry-After of at least 1")
	case object["status"] == "processing" && elapsed < 4*time.Second:
		return errors.New("the response was not held for the final result")
	case location != "" && !strings.HasPrefix(location, s.baseURL+"/"):
		return errors.New("the Location is not absolute")
	case request.URL.String() != s.ACMEDirectory && r.findLink("index") != s.ACMEDirectory:
		return errors.New("no link to the directory")
	case r.findLink("alternate") != "":
		return errors.New("a link with the relation alternate")
	case !isError || request.Method == http.MethodHead:
		return nil
	case r.Header.Get("Content-Type") != acme.MediaTypeProblem || !strings.HasPrefix(problemType, "urn:ietf:params:acme:error:"):
		return errors.New("not an ACME problem document")
	case object["identifier"] != nil || object["detail"] == nil || object["status"] != float64(r.StatusCode):
		return errors.New("the problem has an identifier, no detail, or another status")
	}
	return nil
}

type acmeResponse struct {
	*http.Response
	body []byte
}

func (r *acmeResponse) getRetryAfter() time.Duration {
	seconds, _ := strconv.Atoi(r.Header.Get("Retry-After"))
	return time.Duration(seconds) * time.Second
}

func (r *acmeResponse) findLink(relation string) string {
	for _, link := range r.Header.Values("Link") {
		if url, found := strings.CutSuffix(link, `>;rel="`+relation+`"`); found {
			return url[1:]
		}
	}
	return ""
}

// decode requires expectedStatus, and decodes the body into result unless that is nil.
func (r *acmeResponse) decode(t *testing.T, expectedStatus int, result any) *acmeResponse {
	t.Helper()
	if r.StatusCode != expectedStatus {
		t.Fatalf("status %d, expected %d: %s", r.StatusCode, expectedStatus, r.body)
	}
	if result != nil {
		testutil.RequireNoError(t, json.Unmarshal(r.body, result))
	}
	return r
}

// checkObjectStatus requires an account, order, authorization or challenge with the status expected.
func (r *acmeResponse) checkObjectStatus(t *testing.T, expected acme.Status) *acmeResponse {
	t.Helper()
	var object struct {
		Status acme.Status `json:"status"`
	}
	if r.decode(t, http.StatusOK, &object); object.Status != expected {
		t.Fatalf("the object is %s, expected %s: %s", object.Status, expected, r.body)
	}
	return r
}

func (r *acmeResponse) checkProblem(t *testing.T, expectedStatus int, expectedType acme.ProblemType, expectedDetail string) acme.Problem {
	t.Helper()
	var problem acme.Problem
	r.decode(t, expectedStatus, &problem)
	checkRejection(t, &problem, expectedType, expectedDetail)
	return problem
}

func (s *acmeServer) sendRequest(ctx context.Context, method, url string, header http.Header, body []byte) (*acmeResponse, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if header != nil {
		request.Header = header
	}
	response, err := s.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return &acmeResponse{response, body}, err
}

func (s *acmeServer) send(t *testing.T, method, url string, header http.Header, body []byte) *acmeResponse {
	t.Helper()
	response, err := s.sendRequest(t.Context(), method, url, header, body)
	testutil.RequireNoError(t, err)
	return response
}

func (s *acmeServer) get(t *testing.T, url string) *acmeResponse {
	t.Helper()
	return s.send(t, http.MethodGet, url, nil, nil)
}

// account is a subscriber that also signs requests of the test's own making.
type account struct {
	*testcluster.Subscriber
	signer
}

func (s *acmeServer) registerAccount(t *testing.T, key crypto.Signer) *account {
	t.Helper()
	subscriber := s.RegisterSubscriber(t, key, &http.Client{Transport: s, Timeout: testcluster.Timeout})
	return &account{subscriber, signer{key, subscriber.Account.URL}}
}

func (s *acmeServer) newAccount(t *testing.T) *account {
	t.Helper()
	return s.registerAccount(t, generateKey(t))
}

func (a *account) obtain(t *testing.T, names ...string) *testcluster.Certificate {
	t.Helper()
	certificate, err := a.ObtainCertificate(t.Context(), names...)
	testutil.RequireNoError(t, err)
	return certificate
}

func (a *account) prepare(t *testing.T, names ...string) *acmeclient.Order {
	t.Helper()
	order, err := a.PrepareOrder(t.Context(), names...)
	testutil.RequireNoError(t, err)
	return order
}

func (a *account) createOrder(t *testing.T, request acme.OrderRequest) *acmeclient.Order {
	t.Helper()
	order, err := a.Client.CreateOrder(t.Context(), a.Account, request)
	testutil.RequireNoError(t, err)
	return order
}

// complete validates and finalizes order.
func (a *account) complete(t *testing.T, order *acmeclient.Order) *testcluster.Certificate {
	t.Helper()
	testutil.RequireNoError(t, a.Client.Authorize(t.Context(), a.Account, order, a.Solver))
	certificate, err := a.CompleteOrder(t.Context(), order)
	testutil.RequireNoError(t, err)
	return certificate
}

func newOrderRequest(names ...string) (request acme.OrderRequest) {
	for _, name := range names {
		request.Identifiers = append(request.Identifiers, acme.Identifier{Type: acme.IdentifierDNS, Value: name})
	}
	return request
}

func createCSR(key crypto.Signer, names ...string) []byte {
	return testutil.Must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: names}, key))
}

func newFinalizeRequest(key crypto.Signer, names ...string) *acme.FinalizeRequest {
	return acmeclient.NewFinalizeRequest(createCSR(key, names...))
}

// fetchChallenge returns a challenge of the first authorization of order.
func (s *acmeServer) fetchChallenge(t *testing.T, owner *account, order *acmeclient.Order, challengeType acme.ChallengeType) acme.Challenge {
	t.Helper()
	var authorization acme.Authorization
	s.post(t, owner.signer, order.Authorizations[0], nil).decode(t, http.StatusOK, &authorization)
	index := slices.IndexFunc(authorization.Challenges, func(challenge acme.Challenge) bool { return challenge.Type == challengeType })
	if index < 0 {
		t.Fatalf("the authorization has no %s challenge: %+v", challengeType, authorization)
	}
	return authorization.Challenges[index]
}

// pollUntil polls url until its object has the status expected.
func (s *acmeServer) pollUntil(t *testing.T, owner *account, url string, expected acme.Status) {
	t.Helper()
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		var object map[string]any
		if s.post(t, owner.signer, url, nil).decode(t, http.StatusOK, &object); object["status"] != string(expected) {
			return fmt.Errorf("%s is %v, expected %s", url, object, expected)
		}
		return nil
	})
}

// failValidation makes order invalid by responding to its first challenge without a DNS record.
func (s *acmeServer) failValidation(t *testing.T, owner *account, order *acmeclient.Order) {
	t.Helper()
	s.post(t, owner.signer, s.fetchChallenge(t, owner, order, acme.ChallengeDNS01).URL, "{}").decode(t, http.StatusOK, nil)
	s.pollUntil(t, owner, order.URL, acme.StatusInvalid)
}

// runInParallel runs all checks at once, as subtests, and returns when they have ended. They share one cluster, so
// -parallel does not limit them.
func (s *acmeServer) runInParallel(t *testing.T, checks map[string]func(*testing.T, *acmeServer)) {
	var subtests sync.WaitGroup
	defer subtests.Wait()
	for name, check := range checks {
		subtests.Go(func() {
			t.Run(name, func(t *testing.T) {
				view := *s
				view.requestCount, view.t = new(atomic.Int64), t
				check(t, &view)
			})
		})
	}
}
