package e2e

import (
	"context"
	"crypto/x509"
	"encoding/json/v2"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/certrequest"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// limitingTransport responds to the request after an alreadyReplaced with status 429, and the next one for renewal information with 503.
type limitingTransport struct {
	acmeclient.Transport
	rejectedPath     string // gets status 400, unless it is empty
	isLimited        bool
	rejectionCount   int
	failsRenewalInfo bool
}

func (l *limitingTransport) RoundTrip(ctx context.Context, request acmeclient.Request) (*acmeclient.Response, error) {
	if l.rejectedPath != "" && strings.Contains(request.URL, l.rejectedPath) {
		return &acmeclient.Response{StatusCode: http.StatusBadRequest}, nil
	}
	if l.failsRenewalInfo && strings.Contains(request.URL, "/renewal") {
		l.failsRenewalInfo = false
		return &acmeclient.Response{StatusCode: http.StatusServiceUnavailable}, nil
	}
	if l.isLimited && strings.HasSuffix(request.URL, "/new-order") {
		l.isLimited, l.failsRenewalInfo = false, true
		l.rejectionCount++
		return &acmeclient.Response{StatusCode: http.StatusTooManyRequests, RetryAfter: "86400"}, nil
	}
	response, err := l.Transport.RoundTrip(ctx, request)
	l.isLimited = l.isLimited || err == nil && response.StatusCode == http.StatusConflict
	return response, err
}

func TestRateLimitedRequestResumesTheOrderOfAFailedRun(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1", "--frontends", "1")
	cluster.StopNodes("reader-2") // The renewal information then has one source.
	subscriber, directory := cluster.NewSubscriber(t), t.TempDir()
	transport := &limitingTransport{Transport: subscriber.Client.Transport}
	settings := certrequest.Config{
		DirectoryURL: cluster.ACMEDirectory, Transport: transport, Solver: subscriber.Solver, Names: []string{"b.test", "a.test"}, Force: true,
		AccountKeyPath: filepath.Join(directory, "account.pem"), OutputDirectory: directory, Timeout: testcluster.Timeout, Output: t.Output(),
	}
	testutil.RequireNoError(t, certrequest.Run(t.Context(), settings))
	requireFailure := func(rejectedPath, expected string) {
		t.Helper()
		transport.rejectedPath = rejectedPath
		if err := certrequest.Run(t.Context(), settings); err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("the run ended with %v, expected %q", err, expected)
		}
		transport.rejectedPath = ""
	}
	for _, path := range []string{"/finalize/", "/cert"} {
		requireFailure(path, "HTTP 400")
		testutil.RequireNoError(t, certrequest.Run(t.Context(), settings))
	}
	requireFailure("/cert", "HTTP 400")
	runSequencerCommand(cluster, "revoke", "--serial", "1/3")
	loadLeaf := func() *x509.Certificate {
		return testutil.Must(inputfile.Load(filepath.Join(directory, certrequest.StandaloneFile), acmeclient.ParseCertificates))[0]
	}
	id := acmeclient.FormatCertificateID(loadLeaf().AuthorityKeyId, new(big.Int).SetUint64(uint64(mtc.NewSerial(1, 3))))
	waitForCondition(t, "the renewal information shows the revocation", func() bool {
		var info acme.RenewalInfo
		response, err := subscriber.Client.SendRequest(t.Context(), acmeclient.Request{Method: http.MethodGet, URL: subscriber.Client.Directory.RenewalInfo + "/" + id})
		return err == nil && json.Unmarshal(response.Body, &info) == nil && info.SuggestedWindow.End.Before(time.Now())
	})
	// This verifier rejects the resumed certificate, as any does after its expiry.
	settings.Verifier = testutil.Must(cluster.NewVerifier(t).Policy().NewVerifier(&verify.Snapshot{
		Revoked: []verify.RevokedRange{{LogNumber: 1, Start: 3, End: 4}},
	}))
	testutil.RequireNoError(t, certrequest.Run(t.Context(), settings))
	checkEqual(t, "saved serial number", mtc.Serial(loadLeaf().SerialNumber.Uint64()), mtc.NewSerial(1, 4))
	checkEqual(t, "refusals", transport.rejectionCount, 3)

	// A run with a new key sends "replaces" after a 429, and then replaces the failed run's certificate for the old key.
	requireFailure("/cert", "HTTP 400")
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, certrequest.KeyFile)))
	transport.isLimited = true
	testutil.RequireNoError(t, certrequest.Run(t.Context(), settings))
	checkEqual(t, "serial number for the new key", mtc.Serial(loadLeaf().SerialNumber.Uint64()), mtc.NewSerial(1, 6))
	checkEqual(t, "refusals after the key change", transport.rejectionCount, 5)

	// Without a 429 it omits "replaces", which needs the shard of the old certificate.
	requireFailure("/finalize/", "HTTP 400")
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, certrequest.KeyFile)))
	testutil.RequireNoError(t, certrequest.Run(t.Context(), settings))
	checkEqual(t, "refusals after the second key change", transport.rejectionCount, 5)

	// A run that was killed before it wrote order.json leaves that of the previous certificate.
	orderPath := filepath.Join(directory, "order.json")
	previousOrder := testutil.Must(os.ReadFile(orderPath))
	runWithoutSavingOrder := func(settings certrequest.Config) {
		testutil.RequireNoError(t, certrequest.Run(t.Context(), settings))
		testutil.RequireNoError(t, os.WriteFile(orderPath, previousOrder, 0o600))
	}
	runWithoutSavingOrder(settings)
	transport.isLimited = true
	testutil.RequireNoError(t, certrequest.Run(t.Context(), settings))
	checkEqual(t, "refusals after the killed run", transport.rejectionCount, 6)
	runWithoutSavingOrder(settings)
	transport.isLimited = true
	requireFailure("/finalize/", "HTTP 400")
	transport.isLimited, transport.failsRenewalInfo = true, false
	testutil.RequireNoError(t, certrequest.Run(t.Context(), settings))
	checkEqual(t, "refusals after a killed and a failed run", transport.rejectionCount, 9)

	// The server rejects "replaces" if that run had another account.
	otherAccount := settings
	otherAccount.AccountKeyPath += ".other"
	runWithoutSavingOrder(otherAccount)
	transport.isLimited = true
	testutil.RequireNoError(t, certrequest.Run(t.Context(), settings))
}
