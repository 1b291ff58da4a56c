package e2e

import (
	"bufio"
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"encoding/json/jsontext"
	"encoding/pem"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

func TestBadInputGetsAProblemAndNoLeaf(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t)
	owner := s.newAccount(t)
	issued, ready := owner.obtain(t, "issued.test"), owner.prepare(t, "a.test", "b.test")
	s.runInParallel(t, map[string]func(*testing.T, *acmeServer){
		"JWS":              func(t *testing.T, s *acmeServer) { checkBadJWS(t, s, owner, ready) },
		"CSRs":             func(t *testing.T, s *acmeServer) { checkBadCSRs(t, s, owner, ready) },
		"ownership":        func(t *testing.T, s *acmeServer) { checkOwnership(t, s, owner, issued, ready) },
		"methods and URLs": func(t *testing.T, s *acmeServer) { checkMethodsAndURLs(t, s, owner, issued) },
		"account keys":     checkBadAccountKeys,
		"identifiers":      checkBadOrders,
		"order states":     checkFinalizeInOtherStates,
	})
	s.post(t, owner.signer, ready.URL, nil).checkObjectStatus(t, acme.StatusReady)
	checkOneEntryPerCertificate(t, s.Cluster, []*testcluster.Certificate{issued, owner.complete(t, ready)})
}

// checkBadJWS sends a finalize request that would succeed without the edit.
func checkBadJWS(t *testing.T, s *acmeServer, owner *account, order *acmeclient.Order) {
	payload := newFinalizeRequest(generateKey(t), "a.test", "b.test")
	setPayload := func(text string) func(*signedRequest) { return func(r *signedRequest) { r.payload = []byte(text) } }
	for _, test := range []struct {
		edit    func(*signedRequest)
		status  int
		problem acme.ProblemType
		detail  string
	}{
		{setHTTPHeader("Content-Type", "application/json"), 415, acme.Malformed, "Content-Type"},
		{func(r *signedRequest) { r.key = generateKey(t) }, 400, acme.Malformed, "signature"},
		{func(r *signedRequest) { r.key = s.newAccount(t).key }, 400, acme.Malformed, "signature"},
		{setMember("signature", ""), 400, acme.Malformed, "signature"},
		{setMember("signature", encodeBase64URL(make([]byte, 64))), 400, acme.Malformed, "signature"},
		{setMember("signatures", []any{}), 400, acme.Malformed, "flattened"},
		{setMember("header", map[string]any{}), 400, acme.Malformed, "unprotected"},
		{setMember("payload", nil), 400, acme.Malformed, "payload"},
		{setMember("payload", "e30="), 400, acme.Malformed, "base64url"},
		{setMember("protected", "bm90IEpTT04"), 400, acme.Malformed, "protected"},
		{setProtected("b64", false), 400, acme.Malformed, "b64"},
		{setProtected("crit", []string{"exp"}), 400, acme.Malformed, "crit"},
		{setProtected("alg", "none"), 400, acme.BadSignatureAlgorithm, "none"},
		{setProtected("alg", "HS256"), 400, acme.BadSignatureAlgorithm, "HS256"},
		{setProtected("alg", "PS256"), 400, acme.BadSignatureAlgorithm, "PS256"},
		{setProtected("alg", nil), 400, acme.BadSignatureAlgorithm, "algorithm"},
		{setProtected("alg", "RS256"), 400, acme.Malformed, "ES256"},
		{setProtected("jwk", encodeJWK(owner.key.Public())), 400, acme.Malformed, "exactly one"},
		{setProtected("kid", nil), 400, acme.Malformed, "exactly one"},
		{func(r *signedRequest) { r.protected["jwk"] = encodeJWK(owner.key.Public()); delete(r.protected, "kid") }, 400, acme.Malformed, "kid"},
		{setProtected("kid", s.baseURL+"/account/AAAAAAAAAAAAAAAA"), 400, acme.AccountDoesNotExist, "account"},
		{setProtected("kid", s.baseURL+"/account/________________"), 400, acme.AccountDoesNotExist, "account"},
		{setProtected("kid", strings.Replace(owner.url, "localhost", "other.test", 1)), 400, acme.AccountDoesNotExist, "other.test"},
		{setProtected("url", order.URL), 403, acme.Unauthorized, "url"},
		{setProtected("url", order.Finalize+"?"), 403, acme.Unauthorized, "url"},
		{setProtected("url", strings.Replace(order.Finalize, "localhost", "other.test", 1)), 403, acme.Unauthorized, "url"},
		{setProtected("url", nil), 400, acme.Malformed, "url"},
		{setProtected("nonce", nil), 400, acme.BadNonce, "nonce"},
		{setProtected("nonce", "unknown"), 400, acme.BadNonce, "nonce"},
		{setProtected("nonce", strings.Repeat("A", 24)), 400, acme.BadNonce, "nonce"},
		{setProtected("nonce", strings.Repeat("_", 24)), 400, acme.BadNonce, "nonce"},
		{setProtected("nonce", "not+base64url="), 400, acme.Malformed, "nonce"},
		{setPayload(""), 400, acme.Malformed, "payload"},
		{setPayload("null"), 400, acme.Malformed, "payload"},
		{setPayload("[]"), 400, acme.Malformed, "payload"},
		{setPayload(`{"csr":1}`), 400, acme.Malformed, "csr"},
		{setPayload(`{"csr":"\xff"}`), 400, acme.Malformed, "payload"},
		{setPayload(fmt.Sprintf(`{"csr":"","csr":%q}`, payload.CSR)), 400, acme.Malformed, "duplicate"},
	} {
		t.Run(test.detail, func(t *testing.T) {
			for range s.transports {
				problem := s.post(t, owner.signer, order.Finalize, payload, test.edit).checkProblem(t, test.status, test.problem, test.detail)
				checkEqual(t, "the problem lists algorithms", len(problem.Algorithms) > 0, test.problem == acme.BadSignatureAlgorithm)
			}
		})
	}
	for _, body := range []string{"", "{}", "[]", "null", "e30.e30.AAAA", "\xff"} {
		s.send(t, http.MethodPost, order.Finalize, http.Header{"Content-Type": {acme.MediaTypeJOSE}}, []byte(body)).checkProblem(t, 400, acme.Malformed, "JWS")
	}
	s.post(t, owner.signer, s.directory.NewAccount, "{}").checkProblem(t, 400, acme.Malformed, "jwk")
}

func generateEd25519Key() crypto.Signer {
	return ed25519.NewKeyFromSeed([]byte(rand.Text() + "000000"))
}

func checkBadAccountKeys(t *testing.T, s *acmeServer) {
	register := func(key crypto.Signer, edits ...func(*signedRequest)) *acmeResponse {
		return s.post(t, signer{key: key}, s.directory.NewAccount, "{}", edits...)
	}
	register(generateEd25519Key()).checkProblem(t, 400, acme.BadSignatureAlgorithm, "EdDSA")
	register(testutil.Must(ecdsa.GenerateKey(elliptic.P521(), rand.Reader))).checkProblem(t, 400, acme.BadSignatureAlgorithm, "ES512")
	weakKey := testutil.Must(rsa.GenerateKey(rand.Reader, 1024))
	register(weakKey).checkProblem(t, 400, acme.BadPublicKey, "1024")
	for _, bitCount := range []uint{512, 4104, 200_000} {
		modulus := new(big.Int).Lsh(big.NewInt(1), bitCount)
		jwk := encodeJWK(&rsa.PublicKey{N: modulus.Sub(modulus, big.NewInt(1)), E: 65537})
		register(weakKey, setProtected("jwk", jwk)).checkProblem(t, 400, acme.BadPublicKey, "RSA")
	}
	coordinate := encodeBase64URL(bytes.Repeat([]byte{1}, 32))
	for _, jwk := range []string{`{}`, `"key"`, `{"kty":"oct","k":"AAAA"}`, fmt.Sprintf(`{"kty":"EC","crv":"P-256","x":%q,"y":%q}`, coordinate, coordinate)} {
		register(generateKey(t), setProtected("jwk", jsontext.Value(jwk))).checkProblem(t, 400, acme.BadPublicKey, "JWK")
	}
}

func listNames(count int, suffix string) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("n%03d.%s", index, suffix))
	}
	return names
}

func checkBadOrders(t *testing.T, s *acmeServer) {
	owner := s.newAccount(t)
	post := func(payload any) *acmeResponse { return s.post(t, owner.signer, s.directory.NewOrder, payload) }
	for _, name := range []string{
		"", "test", "example.com", "a..test", ".a.test", "a.test.", "-a.test", "a_b.test", "a b.test", "a\x00.test", "a.test\n", "bücher.test", "xn--a.test",
		"*.test", "*.*.a.test", "a.*.test", "a*.b.test", "127.0.0.1", "a.test:443", strings.Repeat("a", 64) + ".test", strings.Repeat("a.", 125) + "test",
	} {
		problem := post(newOrderRequest("good.test", name)).checkProblem(t, 400, acme.RejectedIdentifier, "cannot issue")
		if len(problem.Subproblems) != 1 || problem.Subproblems[0].Identifier.Value != name {
			t.Errorf("the subproblems for %q are %v", name, problem.Subproblems)
		}
	}
	checkEqual(t, "subproblems", len(post(newOrderRequest("a_1.test", "good.test", "a_2.test")).checkProblem(t, 400, acme.RejectedIdentifier, "1 more").Subproblems), 2)
	for _, address := range []string{"10.0.0.1", "::1", "127.0.0.01", "a.test"} {
		post(fmt.Sprintf(`{"identifiers":[{"type":"ip","value":%q}]}`, address)).checkProblem(t, 400, acme.RejectedIdentifier, address)
	}
	post(`{"identifiers":[{"type":"email","value":"a@a.test"}]}`).checkProblem(t, 400, acme.UnsupportedIdentifier, "email")
	post(`{"identifiers":[{"type":"dns","value":"a.test"}],"profile":"unknown"}`).checkProblem(t, 400, acme.InvalidProfile, "unknown")
	post(`{"identifiers":[{"type":"dns","value":"a.test"}],"notAfter":"2030-01-01T00:00:00Z"}`).checkProblem(t, 400, acme.Malformed, "notAfter")
	post(`{"identifiers":[{"type":"dns","value":"a.test"}],"replaces":"x"}`).checkProblem(t, 400, acme.Malformed, "certificate identifier")
	post(`{"identifiers":"a.test"}`).checkProblem(t, 400, acme.Malformed, "identifiers")
	post(`{}`).checkProblem(t, 400, acme.Malformed, "0 identifiers")
	post(newOrderRequest(listNames(101, "test")...)).checkProblem(t, 400, acme.Malformed, "101 identifiers")
	urls, _ := s.listOrders(t, owner)
	checkEqual(t, "stored orders", len(urls), 0)
}

func checkBadCSRs(t *testing.T, s *acmeServer, owner *account, order *acmeclient.Order) {
	key, names := generateKey(t), []string{"a.test", "b.test"}
	good := createCSR(key, names...)
	encode := func(template x509.CertificateRequest) string {
		template.DNSNames = names
		return encodeBase64URL(testutil.Must(x509.CreateCertificateRequest(rand.Reader, &template, key)))
	}
	for _, test := range []struct{ csr, detail string }{
		{encodeBase64URL(createCSR(key, "a.test")), "b.test"},
		{encodeBase64URL(createCSR(key)), "a.test"},
		{encodeBase64URL(createCSR(key, "a.test", "b.test", "c.test")), "c.test"},
		{encodeBase64URL(createCSR(key, "a.test", "*.b.test")), "*.b.test"},
		{encode(x509.CertificateRequest{Subject: pkix.Name{CommonName: "c.test"}}), "c.test"},
		{encode(x509.CertificateRequest{IPAddresses: []net.IP{{127, 0, 0, 1}}}), "127.0.0.1"},
		{encode(x509.CertificateRequest{EmailAddresses: []string{"a@a.test"}}), ""},
		{encode(x509.CertificateRequest{SignatureAlgorithm: x509.ECDSAWithSHA1}), "signature algorithm"},
		{encodeBase64URL(createCSR(owner.key, names...)), "account"},
		{encodeBase64URL(createCSR(generateEd25519Key(), names...)), "key"},
		{encodeBase64URL(createCSR(testutil.Must(ecdsa.GenerateKey(elliptic.P521(), rand.Reader)), names...)), "key"},
		{encodeBase64URL(append(bytes.Clone(good[:len(good)-1]), good[len(good)-1]^1)), "signature"},
		{encodeBase64URL(good[:len(good)-1]), ""},
		{encodeBase64URL(append(bytes.Clone(good), 0)), ""},
		{encodeBase64URL(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: good})), ""},
		{base64.RawURLEncoding.EncodeToString(good) + "=", "base64url"},
		{"", ""},
	} {
		s.post(t, owner.signer, order.Finalize, acme.FinalizeRequest{CSR: test.csr}).checkProblem(t, 400, acme.BadCSR, test.detail)
	}
}

func checkFinalizeInOtherStates(t *testing.T, s *acmeServer) {
	owner := s.newAccount(t)
	owner.prepare(t, "valid.state.test")
	order := owner.createOrder(t, newOrderRequest("pending.state.test", "valid.state.test"))
	request := newFinalizeRequest(generateKey(t), "pending.state.test", "valid.state.test")
	for range s.transports {
		s.post(t, owner.signer, order.Finalize, request).checkProblem(t, 403, acme.OrderNotReady, "pending")
	}
	s.post(t, owner.signer, strings.Replace(order.URL, "/order/", "/cert/", 1), nil).checkProblem(t, 404, acme.Malformed, "certificate")
	s.failValidation(t, owner, order)
	for range s.transports {
		s.post(t, owner.signer, order.Finalize, request).checkProblem(t, 403, acme.OrderNotReady, "invalid")
	}
}

func checkOwnership(t *testing.T, s *acmeServer, owner *account, issued *testcluster.Certificate, ready *acmeclient.Order) {
	var object acme.Account
	s.post(t, owner.signer, owner.url, nil).decode(t, http.StatusOK, &object)
	other, orderOwner := s.newAccount(t), s.newAccount(t)
	pending := orderOwner.createOrder(t, newOrderRequest("pending.test"))
	challenge := s.fetchChallenge(t, orderOwner, pending, acme.ChallengeDNS01)
	const deactivation = `{"status":"deactivated"}`
	for url, payloads := range map[string][]any{
		owner.url: {nil, deactivation}, object.Orders: {nil}, ready.URL: {nil}, issued.Order.Certificate: {nil},
		s.post(t, owner.signer, issued.Order.Certificate, nil).findLink("acme-optional-alternate"): {nil},
		ready.Finalize: {newFinalizeRequest(generateKey(t), "a.test", "b.test")}, ready.Authorizations[0]: {nil, deactivation},
		pending.Authorizations[0]: {deactivation}, challenge.URL: {nil, "{}"},
	} {
		for _, payload := range payloads {
			for range s.transports {
				s.post(t, other.signer, url, payload).checkProblem(t, 403, acme.Unauthorized, "another account")
			}
		}
	}
	s.post(t, orderOwner.signer, challenge.URL, nil).checkObjectStatus(t, acme.StatusPending)
	checkEqual(t, "order of another account for validated names", other.createOrder(t, newOrderRequest("a.test", "b.test")).Status, acme.StatusPending)
}

func checkMethodsAndURLs(t *testing.T, s *acmeServer, owner *account, issued *testcluster.Certificate) {
	order, d := issued.Order, s.directory
	challengeURL := s.fetchChallenge(t, owner, order, acme.ChallengeDNS01).URL
	for _, view := range []*acmeServer{s, s.selectHTTP1(t)} {
		for _, url := range []string{d.NewAccount, d.NewOrder, d.KeyChange, d.RevokeCert, owner.url, order.URL, order.Finalize, order.Certificate, order.Authorizations[0], challengeURL} {
			response := view.get(t, url)
			response.checkProblem(t, 405, acme.Malformed, "GET")
			checkEqual(t, "Allow", response.Header.Get("Allow"), "POST")
		}
		for _, method := range []string{http.MethodPut, http.MethodDelete, http.MethodPatch} {
			view.send(t, method, s.ACMEDirectory, nil, nil).checkProblem(t, 405, acme.Malformed, method)
		}
		for _, path := range []string{"/", "/unknown", "/order", "/directory/", "/new-order/x", "//directory", "/%ff", "/../directory"} {
			view.get(t, s.baseURL+path).checkProblem(t, 404, acme.Malformed, "not found")
		}
	}
	for _, url := range []string{
		order.URL + "A", s.baseURL + "/order/" + strings.Repeat("A", 22), s.baseURL + "/order/___" + strings.Repeat("A", 19), order.Certificate + "/",
		order.Authorizations[0] + "0", order.Authorizations[0] + "1", order.Authorizations[0] + "/", challengeURL + "1", s.baseURL + "/challenge/", s.baseURL + "/orders/x",
	} {
		s.post(t, owner.signer, url, nil).checkProblem(t, 404, acme.Malformed, "not found")
	}
	for _, url := range []string{order.URL, order.Certificate} {
		s.post(t, owner.signer, url, "{}").checkProblem(t, 400, acme.Malformed, "POST-as-GET")
	}
	s.post(t, owner.signer, order.Authorizations[0], `{"status":"valid"}`).checkProblem(t, 400, acme.Malformed, "status")
	s.post(t, owner.signer, challengeURL, "[]").checkProblem(t, 400, acme.Malformed, "payload")
}

// sendIncomplete writes text, which is the start of an HTTP/1.1 request, and waits for the response.
func (s *acmeServer) sendIncomplete(address, text string) (*acmeResponse, error) {
	connection, err := tls.Dial("tcp", address, s.newTLSConfig())
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	if err := connection.SetDeadline(time.Now().Add(testcluster.Timeout)); err != nil {
		return nil, err
	}
	if _, err := io.WriteString(connection, text); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return &acmeResponse{response, body}, err
}

func TestOversizedNestedAndSlowRequestsAreRejectedInBoundedMemory(t *testing.T) {
	t.Parallel()
	const requestCount, maxPeakKiB = 64, 256 << 10
	s := startACMEServer(t)
	owner := s.newAccount(t)
	checkAll := func(status int, detail string, post func(*acmeServer, int) (*acmeResponse, error)) func(*testing.T, *acmeServer) {
		return func(t *testing.T, s *acmeServer) {
			views := []*acmeServer{s, s.selectHTTP1(t)}
			for _, response := range postConcurrently(t, requestCount, func(index int) (*acmeResponse, error) { return post(views[index%2], index) }) {
				response.checkProblem(t, status, acme.Malformed, detail)
			}
		}
	}
	incomplete := func(text string) func(*acmeServer, int) (*acmeResponse, error) {
		return func(s *acmeServer, index int) (*acmeResponse, error) {
			return s.sendIncomplete(s.FrontendAddresses[index%2], "POST /new-order HTTP/1.1\r\nHost: localhost\r\n"+text)
		}
	}
	post := func(body []byte) func(*acmeServer, int) (*acmeResponse, error) {
		return func(s *acmeServer, _ int) (*acmeResponse, error) {
			return s.sendRequest(t.Context(), http.MethodPost, s.directory.NewOrder, http.Header{"Content-Type": {acme.MediaTypeJOSE}}, body)
		}
	}
	nested := `{"x":` + strings.Repeat("[", 40_000) + strings.Repeat("]", 40_000) + "}"
	s.runInParallel(t, map[string]func(*testing.T, *acmeServer){
		"large body":      checkAll(413, "exceeds", post(make([]byte, 129<<10))),
		"declared length": checkAll(413, "exceeds", incomplete("Content-Length: 10000000000\r\n\r\n")),
		"large chunk":     checkAll(413, "exceeds", incomplete("Transfer-Encoding: chunked\r\n\r\nfffffff\r\n")),
		"large header":    checkAll(431, "exceeds", incomplete("X: "+strings.Repeat("a", 20<<10))),
		"slow header":     checkAll(408, "arrive", incomplete("X: a")),
		"slow body":       checkAll(408, "arrive", incomplete("Content-Length: 130000\r\n\r\n{")),
		"nested JWS":      checkAll(400, "JWS", post([]byte(nested))),
		"nested payload": checkAll(400, "payload", func(s *acmeServer, _ int) (*acmeResponse, error) {
			return s.postRequest(t.Context(), owner.signer, s.directory.NewOrder, nested)
		}),
		"nested header": checkAll(400, "protected", func(s *acmeServer, _ int) (*acmeResponse, error) {
			return s.postRequest(t.Context(), owner.signer, s.directory.NewOrder, nil, setMember("protected", encodeBase64URL([]byte(nested))))
		}),
	})
	owner.obtain(t, "afterwards.test")
	for _, name := range s.ListNames(config.RoleFrontend) {
		status := testutil.Must(os.ReadFile(fmt.Sprintf("/proc/%d/status", s.GetNode(name).PID)))
		peakKiB := testutil.Must(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1])))
		if t.Logf("%s used at most %d KiB", name, peakKiB); peakKiB > maxPeakKiB {
			t.Errorf("%s used %d KiB, expected at most %d", name, peakKiB, maxPeakKiB)
		}
	}
}
