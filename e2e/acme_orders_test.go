package e2e

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/mldsa"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json/v2"
	"encoding/pem"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/frontend"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

func TestOrders(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t, "--landmark-interval=24h")
	// The first entry gets the day's landmark at once, and checkDownloadFormats needs a certificate without one.
	s.newAccount(t).obtain(t, "first.test")
	waitForCondition(t, "the log has a landmark", func() bool {
		return !bytes.HasPrefix(fetchBody(t, http.DefaultClient, s.LogURL+"/landmarks"), []byte("0\n"))
	})
	s.runInParallel(t, map[string]func(*testing.T, *acmeServer){
		"objects over HTTP2":         func(t *testing.T, s *acmeServer) { checkOrderObjects(t, s, 2) },
		"objects over HTTP1":         func(t *testing.T, s *acmeServer) { checkOrderObjects(t, s.selectHTTP1(t), 1) },
		"key types":                  checkKeyTypes,
		"100 names":                  checkLargestOrder,
		"wildcards":                  checkWildcards,
		"CSR forms":                  checkCSRForms,
		"failed challenge":           checkFailedChallenge,
		"authorization reuse":        checkAuthorizationReuse,
		"authorization deactivation": checkAuthorizationDeactivation,
		"download formats":           checkDownloadFormats,
		"evidence":                   checkEvidence,
	})
}

func checkOrderObjects(t *testing.T, s *acmeServer, httpVersion int) {
	owner, name := s.newAccount(t), fmt.Sprint("http", httpVersion, ".test")
	var order acmeclient.Order
	created := s.post(t, owner.signer, s.directory.NewOrder, newOrderRequest(strings.ToUpper(name), name)).decode(t, http.StatusCreated, &order.Order)
	checkEqual(t, "HTTP version", created.ProtoMajor, httpVersion)
	checkEqual(t, "identifiers", fmt.Sprint(order.Identifiers), fmt.Sprint(newOrderRequest(name).Identifiers))
	order.URL = created.Header.Get("Location")
	checkEqual(t, "order by POST-as-GET", string(s.post(t, owner.signer, order.URL, nil).checkObjectStatus(t, acme.StatusPending).body), string(created.body))

	challenge := s.fetchChallenge(t, owner, &order, acme.ChallengeDNS01)
	checkEqual(t, "token length", len(challenge.Token), 43)
	s.post(t, owner.signer, challenge.URL, nil).checkObjectStatus(t, acme.StatusPending) // A read starts no validation.
	presentChallenge(t, owner, name, challenge)
	checkEqual(t, "up link", s.post(t, owner.signer, challenge.URL, `{"unknown":1}`).decode(t, http.StatusOK, nil).findLink("up"), order.Authorizations[0])
	s.pollUntil(t, owner, order.URL, acme.StatusReady)
	var authorization acme.Authorization
	response := s.post(t, owner.signer, order.Authorizations[0], nil).decode(t, http.StatusOK, &authorization)
	if authorization.Status != acme.StatusValid || time.Until(authorization.Expires) < 7*time.Hour || len(authorization.Challenges) != 1 ||
		authorization.Challenges[0].Validated.IsZero() || bytes.Contains(response.body, []byte("wildcard")) {
		t.Fatalf("the authorization is %s", response.body)
	}

	response = s.post(t, owner.signer, order.Finalize, newFinalizeRequest(generateKey(t), name)).decode(t, http.StatusOK, nil)
	checkEqual(t, "Location of finalize", response.Header.Get("Location"), order.URL)
	leaf := s.downloadCertificate(t, owner, order.URL, name).Certificate
	checkEqual(t, "validity period", leaf.NotAfter.Sub(leaf.NotBefore), 168*time.Hour-time.Second)
	checkEqual(t, "authority key identifier", string(leaf.AuthorityKeyId), string(s.NewVerifier(t).Policy().CA().ID))
}

func presentChallenge(t *testing.T, owner *account, name string, challenge acme.Challenge) {
	t.Helper()
	_, err := owner.Solver.Present(t.Context(), acme.Identifier{Value: name}, challenge.Token, owner.Account.KeyAuthorization(challenge.Token))
	testutil.RequireNoError(t, err)
}

// downloadCertificate waits for the order at url, and verifies that its certificate is for names.
func (s *acmeServer) downloadCertificate(t *testing.T, owner *account, url string, names ...string) *testcluster.Certificate {
	t.Helper()
	s.pollUntil(t, owner, url, acme.StatusValid)
	order := &acmeclient.Order{URL: url}
	s.post(t, owner.signer, url, nil).decode(t, http.StatusOK, &order.Order)
	chain := s.post(t, owner.signer, order.Certificate, nil).decode(t, http.StatusOK, nil).body
	result, err := testcluster.VerifyPEM(s.NewVerifier(t), chain, names...)
	testutil.RequireNoError(t, err)
	return &testcluster.Certificate{Result: result, PEM: chain, Order: order}
}

// checkKeyTypes also revokes each certificate with its key.
func checkKeyTypes(t *testing.T, s *acmeServer) {
	generateP384 := func() crypto.Signer { return testutil.Must(ecdsa.GenerateKey(elliptic.P384(), rand.Reader)) }
	generateRSA := func(bitCount int) crypto.Signer { return testutil.Must(rsa.GenerateKey(rand.Reader, bitCount)) }
	owners := []*account{s.newAccount(t), s.registerAccount(t, generateP384()), s.registerAccount(t, generateRSA(2048)), s.registerAccount(t, generateRSA(4096))}
	for index, key := range []crypto.Signer{
		generateRSA(4096), generateRSA(3072), generateRSA(2048), generateKey(t), generateP384(), testutil.Must(mldsa.GenerateKey(mldsa.MLDSA44())),
		testutil.Must(mldsa.GenerateKey(mldsa.MLDSA65())), testutil.Must(mldsa.GenerateKey(mldsa.MLDSA87())),
	} {
		owner := owners[index%len(owners)]
		order := owner.prepare(t, "keys.test")
		testutil.RequireNoError(t, owner.Client.Finalize(t.Context(), owner.Account, order, createCSR(key, "keys.test")))
		certificate := s.downloadCertificate(t, owner, order.URL, "keys.test")
		testutil.RequireNoError(t, acmeclient.CheckCertificate(certificate.Certificate, []string{"keys.test"}, testutil.Must(x509.MarshalPKIXPublicKey(key.Public()))))
		s.post(t, signer{key: key}, s.directory.RevokeCert, newRevocationRequest(certificate, 0)).decode(t, http.StatusOK, nil)
	}
}

func checkLargestOrder(t *testing.T, s *acmeServer) {
	label := strings.Repeat("a", 60)
	owner, names := s.newAccount(t), listNames(100, strings.Repeat(label+".", 3)+"test")
	order := owner.prepare(t, names...)
	testutil.RequireNoError(t, owner.Client.Finalize(t.Context(), owner.Account, order, createCSR(testutil.Must(mldsa.GenerateKey(mldsa.MLDSA87())), names...)))
	certificate := s.downloadCertificate(t, owner, order.URL, names...)
	s.post(t, owner.signer, s.directory.RevokeCert, newRevocationRequest(certificate, 0)).decode(t, http.StatusOK, nil)
}

func checkWildcards(t *testing.T, s *acmeServer) {
	owner := s.newAccount(t)
	owner.prepare(t, "wild.test")
	order := owner.createOrder(t, newOrderRequest("*.wild.test"))
	var authorization acme.Authorization
	s.post(t, owner.signer, order.Authorizations[0], nil).checkObjectStatus(t, acme.StatusPending).decode(t, http.StatusOK, &authorization)
	checkEqual(t, "identifier", authorization.Identifier.Value, "wild.test")
	checkEqual(t, "wildcard", authorization.Wildcard, true)
	for _, challenge := range authorization.Challenges {
		checkEqual(t, string(challenge.Type)+" uses DNS", strings.HasPrefix(string(challenge.Type), "dns-"), true)
	}
	httpURL := strings.TrimSuffix(authorization.Challenges[0].URL, string(authorization.Challenges[0].Type)) + string(acme.ChallengeHTTP01)
	s.post(t, owner.signer, httpURL, "{}").checkProblem(t, http.StatusNotFound, acme.Malformed, "challenge")
	owner.complete(t, order)
	owner.obtain(t, "*.both.test", "both.test", "www.both.test")
}

func checkCSRForms(t *testing.T, s *acmeServer) {
	owner, key := s.newAccount(t), generateKey(t)
	isCA := pkix.Extension{Id: []int{2, 5, 29, 19}, Critical: true, Value: []byte{0x30, 3, 1, 1, 0xff}}
	for _, template := range []x509.CertificateRequest{
		{DNSNames: []string{"B.form.test", "a.form.test", "a.form.test"}},
		{DNSNames: []string{"a.form.test"}, Subject: pkix.Name{CommonName: "b.form.test"}},
		{DNSNames: []string{"a.form.test", "b.form.test"}, Subject: pkix.Name{CommonName: "a.form.test", Organization: []string{"Unverified"}}, ExtraExtensions: []pkix.Extension{isCA}},
	} {
		order := owner.prepare(t, "a.form.test", "b.form.test")
		testutil.RequireNoError(t, owner.Client.Finalize(t.Context(), owner.Account, order, testutil.Must(x509.CreateCertificateRequest(rand.Reader, &template, key))))
		if leaf := s.downloadCertificate(t, owner, order.URL, "a.form.test", "b.form.test").Certificate; leaf.IsCA || len(leaf.Subject.Names) > 0 {
			t.Errorf("the certificate has the subject %q and cA %v", leaf.Subject, leaf.IsCA)
		}
	}
}

func checkFailedChallenge(t *testing.T, s *acmeServer) {
	owner := s.newAccount(t)
	order := owner.createOrder(t, newOrderRequest("failed.test"))
	s.failValidation(t, owner, order)
	challenge := s.fetchChallenge(t, owner, order, acme.ChallengeDNS01)
	s.post(t, owner.signer, order.URL, nil).decode(t, http.StatusOK, &order.Order)
	if challenge.Error == nil || order.Error == nil || order.Error.Subproblems[0].Identifier.Value != "failed.test" {
		t.Fatalf("the errors of the challenge and the order are %v and %v", challenge.Error, order.Error)
	}
	presentChallenge(t, owner, "failed.test", challenge)
	for range s.transports {
		s.post(t, owner.signer, challenge.URL, "{}").checkObjectStatus(t, acme.StatusInvalid)
	}
	s.post(t, owner.signer, order.Authorizations[0], `{"status":"deactivated"}`).checkProblem(t, http.StatusBadRequest, acme.Malformed, "invalid")
	owner.obtain(t, "failed.test")
}

func checkAuthorizationReuse(t *testing.T, s *acmeServer) {
	owner := s.newAccount(t)
	first, second := owner.prepare(t, "a.reuse.test"), owner.createOrder(t, newOrderRequest("a.reuse.test"))
	checkEqual(t, "second order", second.Status, acme.StatusReady)
	checkEqual(t, "its authorization", second.Authorizations[0], first.Authorizations[0])
	larger := owner.createOrder(t, newOrderRequest("a.reuse.test", "b.reuse.test"))
	checkEqual(t, "order with another name", larger.Status, acme.StatusPending)
	checkEqual(t, "its first authorization", larger.Authorizations[0], first.Authorizations[0])
	owner.complete(t, second)
	owner.complete(t, larger)
}

func checkAuthorizationDeactivation(t *testing.T, s *acmeServer) {
	owner, name := s.newAccount(t), "deactivate.test"
	issued := owner.obtain(t, name)
	reusing := []*acmeclient.Order{owner.prepare(t, name), owner.prepare(t, name)}
	for range 2 {
		s.post(t, owner.signer, issued.Order.Authorizations[0], `{"status":"deactivated"}`).checkObjectStatus(t, acme.StatusDeactivated)
	}
	for _, order := range reusing { // The frontend that created an order has cached it as ready.
		for range s.transports {
			s.post(t, owner.signer, order.Finalize, newFinalizeRequest(generateKey(t), name)).checkProblem(t, http.StatusForbidden, acme.OrderNotReady, "invalid")
		}
	}
	s.downloadCertificate(t, owner, issued.Order.URL, name)

	for index := range s.transports {
		pending := owner.createOrder(t, newOrderRequest(name))
		checkEqual(t, "order after the deactivation", pending.Status, acme.StatusPending)
		var created acmeclient.Order
		s.selectFrontend(index).post(t, owner.signer, s.directory.NewOrder, newOrderRequest(name)).decode(t, http.StatusCreated, &created.Order)
		challenge := s.selectFrontend(index).fetchChallenge(t, owner, &created, acme.ChallengeDNS01)
		presentChallenge(t, owner, name, challenge)
		s.selectFrontend(1-index).post(t, owner.signer, created.Authorizations[0], `{"status":"deactivated"}`).checkObjectStatus(t, acme.StatusDeactivated)
		s.selectFrontend(index).post(t, owner.signer, challenge.URL, "{}").checkProblem(t, http.StatusBadRequest, acme.Malformed, "deactivated")
		s.post(t, owner.signer, created.Authorizations[0], nil).checkObjectStatus(t, acme.StatusDeactivated)
	}
}

// listBlockTypes requires that text has nothing but PEM blocks in the strict encoding of RFC 7468.
func listBlockTypes(t *testing.T, text []byte) string {
	t.Helper()
	var types []string
	var encoded []byte
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		types, encoded = append(types, block.Type), append(encoded, pem.EncodeToMemory(block)...)
	}
	checkEqual(t, "PEM text", string(text), string(encoded))
	return strings.Join(types, ",")
}

func checkDownloadFormats(t *testing.T, s *acmeServer) {
	const certbot, plain, withProperties = "CertbotACMEClient/2.1.0", acme.MediaTypeChain, acme.MediaTypeChainWithProperties
	owner := s.newAccount(t)
	certificate := owner.obtain(t, "formats.test")
	var response *acmeResponse
	for _, test := range []struct{ userAgent, accept, mediaType, blocks string }{
		{"other", "", plain, "CERTIFICATE"},
		{"other", "*/*", plain, "CERTIFICATE"},
		{"other", withProperties + ";q=0, " + plain, plain, "CERTIFICATE"},
		{certbot, "", plain, "CERTIFICATE,CERTIFICATE"},
		{"Apache/2.4.72 mod_md/2.6.10", "", plain, "CERTIFICATE,CERTIFICATE"},
		{certbot, withProperties, withProperties, "CERTIFICATE PROPERTIES,CERTIFICATE"},
		{"other", plain + ";q=0.5, " + withProperties, withProperties, "CERTIFICATE PROPERTIES,CERTIFICATE"},
	} {
		response = s.post(t, owner.signer, certificate.Order.Certificate, nil, setHTTPHeader("User-Agent", test.userAgent), setHTTPHeader("Accept", test.accept))
		checkEqual(t, "Content-Type", response.Header.Get("Content-Type"), test.mediaType)
		checkEqual(t, "PEM blocks", listBlockTypes(t, response.body), test.blocks)
		checkEqual(t, "the leaf is unchanged", bytes.Contains(response.body, certificate.PEM), true)
	}
	// Landmarks are due at multiples of the interval, so there is one only if this test ran across midnight UTC.
	due := certificate.Certificate.NotBefore.Add(time.Hour).Truncate(24 * time.Hour).Add(24 * time.Hour)
	early := s.post(t, owner.signer, response.findLink("acme-optional-alternate"), nil)
	if remaining := time.Until(due); remaining > 0 && due.Sub(certificate.Certificate.NotBefore) < 25*time.Hour-10*time.Minute {
		if delay := early.decode(t, http.StatusAccepted, nil).getRetryAfter(); delay < remaining || delay > remaining+time.Hour {
			t.Errorf("Retry-After is %v, expected %v and some jitter", delay, remaining)
		}
	}
}

func (s *acmeServer) fetchEvidence(t *testing.T, certificate *testcluster.Certificate) (report frontend.EvidenceReport) {
	t.Helper()
	output := runProgram(t, "", s.Program, "admin", "evidence", "--config", s.GetNode("frontend-2").ConfigFile, "--serial", formatSerial(certificate))
	testutil.RequireNoError(t, json.Unmarshal([]byte(output), &report))
	return report
}

func checkEvidence(t *testing.T, s *acmeServer) {
	owner := s.newAccount(t)
	owner.prepare(t, "a.evidence.test")
	certificate := owner.obtain(t, "a.evidence.test", "b.evidence.test")
	report := s.fetchEvidence(t, certificate)
	checkEqual(t, "account and order", report.Account+" "+report.Order, owner.url+" "+certificate.Order.URL)
	checkEqual(t, "serial number as --serial reads it", uint64(testutil.Must(mtc.ParseSerial(report.Serial))), certificate.Certificate.SerialNumber.Uint64())
	checkEqual(t, "leaf hash", report.LeafHash, certificate.LeafHash)
	checkEqual(t, "reused and new validation", report.Validations[0].Identifier+" "+report.Validations[1].Identifier, "a.evidence.test b.evidence.test")
	checkEqual(t, "the CAA check is recorded", report.CAA != nil, true)
}

// downloadLandmarkForm waits for the landmark-relative form of certificate.
func (s *acmeServer) downloadLandmarkForm(t *testing.T, by signer, certificate *testcluster.Certificate, edits ...func(*signedRequest)) (response *acmeResponse) {
	t.Helper()
	url := s.post(t, by, certificate.Order.Certificate, nil).findLink("acme-optional-alternate")
	waitForCondition(t, "a landmark covers the certificate", func() bool {
		response = s.post(t, by, url, nil, edits...)
		return response.StatusCode != http.StatusAccepted
	})
	return response.decode(t, http.StatusOK, nil)
}

// newLandmarkVerifier returns a verifier with a snapshot in which the landmark-relative certificate chain verifies.
func (s *acmeServer) newLandmarkVerifier(t *testing.T, chain []byte) (verifier *verify.Verifier) {
	t.Helper()
	snapshotFile := filepath.Join(t.TempDir(), "snapshot.json")
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		runProgram(t, "", s.Program, "snapshot", "--trust", s.TrustConfig, "--log-url", s.LogURL, "--out", snapshotFile)
		verifier = testutil.Must(s.NewVerifier(t).Policy().NewVerifier(testutil.Must(verify.LoadSnapshot(snapshotFile))))
		_, err := verifier.Verify(testutil.Must(verify.DecodeCertificates(chain))[0], verify.Options{Time: time.Now()})
		return err
	})
	return verifier
}

func TestRepeatedRequestsIssueOneCertificate(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t, "--landmark-interval=1s")
	owner, name := s.newAccount(t), "repeat.test"
	order := owner.createOrder(t, newOrderRequest(name))
	challenge := s.fetchChallenge(t, owner, order, acme.ChallengeDNS01)
	presentChallenge(t, owner, name, challenge)
	for _, response := range postConcurrently(t, 8, func(int) (*acmeResponse, error) { return s.postRequest(t.Context(), owner.signer, challenge.URL, "{}") }) {
		response.decode(t, http.StatusOK, nil)
	}
	s.pollUntil(t, owner, order.URL, acme.StatusReady)
	// Each frontend proposes entries with other keys, and must serve the one that won.
	for _, response := range postConcurrently(t, 8, func(int) (*acmeResponse, error) {
		return s.postRequest(t.Context(), owner.signer, order.Finalize, newFinalizeRequest(generateKey(t), name))
	}) {
		response.decode(t, http.StatusOK, nil)
	}
	certificate := s.downloadCertificate(t, owner, order.URL, name)
	for index := range s.transports {
		view := s.selectFrontend(index)
		view.post(t, owner.signer, challenge.URL, "{}").checkObjectStatus(t, acme.StatusValid)
		view.post(t, owner.signer, order.Finalize, newFinalizeRequest(generateKey(t), "other.test")).checkObjectStatus(t, acme.StatusValid)
		checkEqual(t, "certificate", string(view.downloadCertificate(t, owner, order.URL, name).PEM), string(certificate.PEM))

		relative := view.downloadLandmarkForm(t, owner.signer, certificate, setHTTPHeader("Accept", acme.MediaTypeChainWithProperties)).body
		checkEqual(t, "PEM blocks", listBlockTypes(t, relative), "CERTIFICATE PROPERTIES,CERTIFICATE")
		result := testutil.Must(testcluster.VerifyPEM(s.newLandmarkVerifier(t, relative), relative, name))
		checkEqual(t, "the alternate is landmark-relative and has the same entry", result.LandmarkRelative && result.LeafHash == certificate.LeafHash, true)
	}
	checkOneEntryPerCertificate(t, s.Cluster, []*testcluster.Certificate{certificate})
}
