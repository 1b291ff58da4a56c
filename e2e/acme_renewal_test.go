package e2e

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"math/big"
	"net/http"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/verify"
)

// CRLReason values of RFC 5280, Section 5.3.1.
const (
	reasonKeyCompromise        = 1
	reasonSuperseded           = 4
	reasonCessationOfOperation = 5
)

func TestRenewalAndRevocation(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t, "--landmark-interval=1s")
	t.Run("windows are spread evenly", func(t *testing.T) { checkRenewalSpread(t, s) })
	s.runInParallel(t, map[string]func(*testing.T, *acmeServer){
		"polls are spread":                checkPollIntervals,
		"invalid certificate identifiers": checkInvalidCertificateIDs,
		"replaces":                        checkReplaces,
		"concurrent replaces":             checkConcurrentReplaces,
		"revocation by the account":       checkRevocationByAccount,
		"revocation by control of names":  checkRevocationByControl,
		"revocation by the key":           checkRevocationByKey,
		"invalid revocations":             checkInvalidRevocations,
	})
}

func (s *acmeServer) fetchRenewalInfo(t *testing.T, certificate *testcluster.Certificate) (info acme.RenewalInfo) {
	t.Helper()
	response := s.get(t, s.directory.RenewalInfo+"/"+formatCertificateID(certificate)).decode(t, http.StatusOK, &info)
	if window := info.SuggestedWindow; response.getRetryAfter() < time.Minute || !window.Start.Before(window.End) {
		t.Fatalf("Retry-After is %v and the window is %v", response.getRetryAfter(), window)
	}
	return info
}

// checkSpread requires that each quarter of the period has about a quarter of the certificates' windows.
func (s *acmeServer) checkSpread(t *testing.T, certificates []*testcluster.Certificate, start time.Time, period time.Duration) {
	t.Helper()
	var counts [4]int
	for _, certificate := range certificates {
		window := s.fetchRenewalInfo(t, certificate).SuggestedWindow
		if window.Start.Before(start) || window.End.After(start.Add(period)) {
			t.Fatalf("the window %v is outside the %v from %v", window, period, start)
		}
		counts[4*window.Start.Add(window.End.Sub(window.Start)/2).Sub(start)/period]++
	}
	if slices.Min(counts[:]) < len(certificates)/6 {
		t.Fatalf("the quarters of the period have %v windows", counts)
	}
}

func checkRenewalSpread(t *testing.T, s *acmeServer) {
	load := s.StartLoad(t, true)
	load.WaitForProgress()
	certificates := load.Stop()
	slices.SortFunc(certificates, func(a, b *testcluster.Certificate) int {
		return a.Certificate.SerialNumber.Cmp(b.Certificate.SerialNumber)
	})
	const third, slack = 56 * time.Hour, 10 * time.Minute
	s.checkSpread(t, certificates, certificates[0].Certificate.NotBefore.Add(third-slack), third+2*slack)

	moved, kept, start := certificates[1:], certificates[0], time.Now().Add(time.Hour).Truncate(time.Second)
	before := s.fetchRenewalInfo(t, kept)
	runSequencerCommand(s.Cluster, "set-renewal-window", "--first", formatSerial(moved[0]), "--last", formatSerial(moved[len(moved)-1]),
		"--start", start.Format(time.RFC3339), "--duration", "12h", "--explanation-url", "https://ca.test/incident")
	for index := range s.transports {
		waitForCondition(t, "the window has moved", func() bool { return s.selectFrontend(index).fetchRenewalInfo(t, moved[0]).ExplanationURL != "" })
	}
	s.checkSpread(t, moved, start, 12*time.Hour)
	checkEqual(t, "window outside the range", s.fetchRenewalInfo(t, kept), before)

	runSequencerCommand(s.Cluster, "revoke-range", "--yes", "--before-renewal", "--first", formatSerial(moved[0]), "--last", formatSerial(moved[0]))
	s.waitUntilDue(t, moved[0])
	checkEqual(t, "explanation after the revocation", s.fetchRenewalInfo(t, moved[0]).ExplanationURL, "https://ca.test/incident")
}

func (s *acmeServer) waitUntilDue(t *testing.T, certificate *testcluster.Certificate) {
	t.Helper()
	for index := range s.transports {
		waitForCondition(t, "the renewal window is in the recent past", func() bool {
			age := time.Since(s.selectFrontend(index).fetchRenewalInfo(t, certificate).SuggestedWindow.End)
			return age > 0 && age < 24*time.Hour
		})
	}
}

func checkPollIntervals(t *testing.T, s *acmeServer) {
	url := s.directory.RenewalInfo + "/" + formatCertificateID(s.newAccount(t).obtain(t, "poll.test"))
	var intervals []time.Duration
	for range 50 {
		intervals = append(intervals, s.get(t, url).getRetryAfter())
	}
	if shortest, longest := slices.Min(intervals), slices.Max(intervals); shortest < 2*time.Hour || longest > 3*time.Hour || longest-shortest < 30*time.Minute {
		t.Errorf("Retry-After is from %v to %v, expected values all over 2 to 3 hours", shortest, longest)
	}
}

func checkInvalidCertificateIDs(t *testing.T, s *acmeServer) {
	certificate := s.newAccount(t).obtain(t, "ari.test")
	checkEqual(t, "renewal information of the other frontend", s.fetchRenewalInfo(t, certificate), s.fetchRenewalInfo(t, certificate))
	keyID, serial, format := certificate.Certificate.AuthorityKeyId, certificate.Certificate.SerialNumber, acmeclient.FormatCertificateID
	for id, expectedStatus := range map[string]int{
		"": 400, "gf1ZAQ": 400, "gf1ZAQ.": 400, ".AQ": 400, "gf1ZAQ.AQ==": 400, "gf1ZAQ.AQ.AQ": 400,
		format([]byte{1}, serial): 404, format(keyID, big.NewInt(0)): 404, format(keyID, big.NewInt(1<<48+1e9)): 404, format(keyID, big.NewInt(2<<48)): 404,
		format(keyID, new(big.Int).Lsh(serial, 64)): 404, format(keyID, new(big.Int).SetUint64(1<<64-1)): 404,
	} {
		s.get(t, s.directory.RenewalInfo+"/"+id).checkProblem(t, expectedStatus, acme.Malformed, "certificate")
	}
}

func newReplacement(certificate *testcluster.Certificate, names ...string) acme.OrderRequest {
	request := newOrderRequest(names...)
	request.Replaces = formatCertificateID(certificate)
	return request
}

// A lego renewal failed because an earlier, failed order was still recorded as replacing the certificate.
func checkReplaces(t *testing.T, s *acmeServer) {
	owner := s.newAccount(t)
	old := owner.obtain(t, "z.replaces.test")
	request := newReplacement(old, "a.replaces.test", "z.replaces.test")
	s.post(t, s.newAccount(t).signer, s.directory.NewOrder, request).checkProblem(t, 403, acme.Unauthorized, "another account")
	s.post(t, owner.signer, s.directory.NewOrder, newReplacement(old, "unrelated.test")).checkProblem(t, 400, acme.Malformed, "identifiers")

	s.failValidation(t, owner, owner.createOrder(t, request))
	second := owner.createOrder(t, request)
	checkEqual(t, "replaces", second.Replaces, request.Replaces)
	renewed := owner.complete(t, second)
	for range s.transports {
		s.post(t, owner.signer, s.directory.NewOrder, request).checkProblem(t, 409, acme.AlreadyReplaced, request.Replaces)
	}
	owner.obtain(t, "a.replaces.test", "z.replaces.test")
	owner.complete(t, owner.createOrder(t, newReplacement(renewed, "a.replaces.test")))
}

func checkConcurrentReplaces(t *testing.T, s *acmeServer) {
	owner := s.newAccount(t)
	old := owner.obtain(t, "z.race.test")
	responses := postConcurrently(t, 8, func(index int) (*acmeResponse, error) {
		return s.postRequest(t.Context(), owner.signer, s.directory.NewOrder, newReplacement(old, fmt.Sprint("a", index, ".race.test"), "z.race.test"))
	})
	checkEqual(t, "statuses", fmt.Sprint(countStatuses(responses)), "map[201:1 409:7]")
}

func newRevocationRequest(certificate *testcluster.Certificate, reason int) acme.RevocationRequest {
	return acme.RevocationRequest{Certificate: encodeBase64URL(certificate.Certificate.Raw), Reason: reason}
}

func (s *acmeServer) revoke(t *testing.T, by signer, certificate *testcluster.Certificate, reason int) *acmeResponse {
	t.Helper()
	return s.post(t, by, s.directory.RevokeCert, newRevocationRequest(certificate, reason))
}

// waitUntilRevoked waits until the certificate's own CRL, signed by the CA, lists it, and its renewal is due.
func (s *acmeServer) waitUntilRevoked(t *testing.T, certificate *testcluster.Certificate, reason int) {
	t.Helper()
	leaf := certificate.Certificate
	issuer := testutil.Must(x509.ParseCertificate(fetchBody(t, http.DefaultClient, leaf.IssuingCertificateURL[0])))
	waitForCondition(t, fmt.Sprint("the CRL lists the certificate with reason ", reason), func() bool {
		crl, err := x509.ParseRevocationList(fetchBody(t, http.DefaultClient, leaf.CRLDistributionPoints[0]))
		return err == nil && crl.CheckSignatureFrom(issuer) == nil && slices.ContainsFunc(crl.RevokedCertificateEntries, func(entry x509.RevocationListEntry) bool {
			return entry.SerialNumber.Cmp(leaf.SerialNumber) == 0 && entry.ReasonCode == reason
		})
	})
	s.waitUntilDue(t, certificate)
}

func checkRevocationByAccount(t *testing.T, s *acmeServer) {
	owner := s.newAccount(t)
	certificate := owner.obtain(t, "account.revoke.test")
	relative := testutil.Must(verify.DecodeCertificates(s.downloadLandmarkForm(t, owner.signer, certificate).body))[0]
	s.post(t, owner.signer, s.directory.RevokeCert, acme.RevocationRequest{Certificate: encodeBase64URL(relative), Reason: reasonSuperseded}).decode(t, http.StatusOK, nil)
	s.revoke(t, owner.signer, certificate, 0).checkProblem(t, 400, acme.AlreadyRevoked, "already")
	s.waitUntilRevoked(t, certificate, reasonSuperseded)

	// An account has not shown that it has the key, so its report blocks nothing.
	s.revoke(t, owner.signer, certificate, reasonKeyCompromise).decode(t, http.StatusOK, nil)
	s.waitUntilRevoked(t, certificate, reasonKeyCompromise)
	testutil.RequireNoError(t, finalizeWithKey(t.Context(), owner.Subscriber, certificate.Key))
}

func checkRevocationByControl(t *testing.T, s *acmeServer) {
	certificate, successor := s.newAccount(t).obtain(t, "a.control.test", "b.control.test"), s.newAccount(t)
	s.revoke(t, successor.signer, certificate, 0).checkProblem(t, 403, acme.Unauthorized, "a.control.test")
	successor.prepare(t, "a.control.test")
	s.post(t, successor.signer, successor.prepare(t, "b.control.test").Authorizations[0], `{"status":"deactivated"}`).decode(t, http.StatusOK, nil)
	successor.createOrder(t, newOrderRequest("b.control.test"))
	s.revoke(t, successor.signer, certificate, 0).checkProblem(t, 403, acme.Unauthorized, "b.control.test")
	successor.prepare(t, "b.control.test")
	s.revoke(t, successor.signer, certificate, reasonKeyCompromise).checkProblem(t, 400, acme.BadRevocationReason, "keyCompromise")
	s.revoke(t, successor.signer, certificate, reasonCessationOfOperation).decode(t, http.StatusOK, nil)
	s.waitUntilRevoked(t, certificate, reasonCessationOfOperation)
}

func checkRevocationByKey(t *testing.T, s *acmeServer) {
	owner, other := s.newAccount(t), s.newAccount(t)
	certificate, order := owner.obtain(t, "key.revoke.test"), other.prepare(t, "same.revoke.test")
	testutil.RequireNoError(t, other.Client.Finalize(t.Context(), other.Account, order, createCSR(certificate.Key, "same.revoke.test")))
	sameKey := s.downloadCertificate(t, other, order.URL, "same.revoke.test")
	holder := s.registerAccount(t, certificate.Key)

	s.revoke(t, signer{key: certificate.Key}, certificate, reasonKeyCompromise).decode(t, http.StatusOK, nil)
	s.waitUntilRevoked(t, certificate, reasonKeyCompromise)
	s.waitUntilRevoked(t, sameKey, reasonKeyCompromise)
	s.checkKeyIsBlocked(t, owner, certificate)
	for index := range s.transports {
		for _, url := range []string{s.directory.NewOrder, s.directory.KeyChange, s.directory.RevokeCert, holder.url} {
			s.selectFrontend(index).post(t, holder.signer, url, "{}").checkProblem(t, 401, acme.Unauthorized, "compromised")
		}
	}
}

func (s *acmeServer) checkKeyIsBlocked(t *testing.T, owner *account, certificate *testcluster.Certificate) {
	t.Helper()
	order := owner.prepare(t, "blocked.test")
	for index := range s.transports {
		view := s.selectFrontend(index)
		view.post(t, owner.signer, order.Finalize, newFinalizeRequest(certificate.Key, "blocked.test")).checkProblem(t, 400, acme.BadCSR, "compromised")
		view.post(t, signer{key: certificate.Key}, s.directory.NewAccount, "{}").checkProblem(t, 400, acme.BadPublicKey, "compromised")
	}
}

func checkInvalidRevocations(t *testing.T, s *acmeServer) {
	owner := s.newAccount(t)
	certificate := owner.obtain(t, "kept.test")
	before := s.fetchRenewalInfo(t, certificate)
	for _, reason := range []int{-1, 2, 6, 7, 8, 9, 10, 11} {
		s.revoke(t, owner.signer, certificate, reason).checkProblem(t, 400, acme.BadRevocationReason, fmt.Sprint(reason))
	}
	s.revoke(t, signer{key: generateKey(t)}, certificate, 0).checkProblem(t, 403, acme.Unauthorized, "jwk")
	s.revoke(t, signer{key: owner.key}, certificate, 0).checkProblem(t, 403, acme.Unauthorized, "jwk")

	// The forged certificate has the serial number of the real one, and the requester's key.
	key := generateKey(t)
	forged := slices.Clone(certificate.Certificate.Raw)
	publicKeyInfo := certificate.Certificate.RawSubjectPublicKeyInfo
	copy(forged[bytes.Index(forged, publicKeyInfo):], testutil.Must(x509.MarshalPKIXPublicKey(key.Public())))
	s.post(t, signer{key: key}, s.directory.RevokeCert, acme.RevocationRequest{Certificate: encodeBase64URL(forged)}).checkProblem(t, 404, acme.Malformed, "not found")
	template := &x509.Certificate{SerialNumber: certificate.Certificate.SerialNumber}
	for _, encoded := range []string{"", "=", "AAAA", encodeBase64URL(testutil.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)))} {
		s.post(t, signer{key: key}, s.directory.RevokeCert, acme.RevocationRequest{Certificate: encoded}).checkProblem(t, 400, acme.Malformed, "certificate")
	}
	checkEqual(t, "renewal information", s.fetchRenewalInfo(t, certificate), before)
}

func TestSubscriberStateSurvivesLeaderFailover(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t, "--landmark-interval=1s")
	owner, deactivated := s.newAccount(t), s.newAccount(t)
	oldKey := owner.key
	replaced, compromised, ready := owner.obtain(t, "replaced.test"), owner.obtain(t, "compromised.test"), owner.prepare(t, "ready.test")
	replacement, window := owner.createOrder(t, newReplacement(replaced, "replaced.test")), s.fetchRenewalInfo(t, replaced)
	s.post(t, owner.signer, owner.url, `{"contact":["mailto:a@example.test"]}`).decode(t, http.StatusOK, nil)
	s.post(t, deactivated.signer, deactivated.url, `{"status":"deactivated"}`).decode(t, http.StatusOK, nil)
	changeKey(t, owner, generateKey(t))
	s.revoke(t, signer{key: compromised.Key}, compromised, reasonKeyCompromise).decode(t, http.StatusOK, nil)

	s.KillNodes(s.WaitForLeader("sequencer"), s.WaitForLeader("shard-1"), s.WaitForLeader("shard-2"), "frontend-1")
	s.StartNodes("frontend-1")
	s.WaitUntilReady("frontend-1")
	owner.Client.Retry = true

	var object acme.Account
	s.post(t, owner.signer, owner.url, nil).decode(t, http.StatusOK, &object)
	checkEqual(t, "contact", fmt.Sprint(object.Contact), "[mailto:a@example.test]")
	checkEqual(t, "account of the new key", s.findAccount(t, owner.key), owner.url)
	checkEqual(t, "account of the old key", s.findAccount(t, oldKey), "")
	s.post(t, deactivated.signer, deactivated.url, nil).checkProblem(t, 401, acme.Unauthorized, "deactivated")
	urls, _ := s.listOrders(t, owner)
	checkEqual(t, "orders", len(urls), 4)
	s.post(t, owner.signer, s.directory.NewOrder, newReplacement(replaced, "replaced.test")).checkProblem(t, 409, acme.AlreadyReplaced, "")
	s.revoke(t, owner.signer, compromised, reasonKeyCompromise).checkProblem(t, 400, acme.AlreadyRevoked, "")
	s.checkKeyIsBlocked(t, owner, compromised)
	checkEqual(t, "renewal information", s.fetchRenewalInfo(t, replaced), window)
	checkEqual(t, "order in the evidence", s.fetchEvidence(t, replaced).Order, replaced.Order.URL)
	checkEqual(t, "certificate", string(s.downloadCertificate(t, owner, replaced.Order.URL, "replaced.test").PEM), string(replaced.PEM))

	owner.complete(t, ready)
	s.downloadLandmarkForm(t, owner.signer, owner.complete(t, replacement))
	s.revoke(t, owner.signer, replaced, reasonSuperseded).decode(t, http.StatusOK, nil)
	s.waitUntilRevoked(t, replaced, reasonSuperseded)
	s.waitUntilRevoked(t, compromised, reasonKeyCompromise)
}
