package e2e

import (
	"context"
	"crypto/x509"
	"encoding/json/v2"
	"math/big"
	"net/http"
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
)

// limitingTransport answers the request after an alreadyReplaced with status 429.
type limitingTransport struct {
	acmeclient.Transport
	refusedPath  string // gets status 400, unless it is empty
	isLimited    bool
	refusalCount int
}

func (l *limitingTransport) RoundTrip(ctx context.Context, request acmeclient.Request) (*acmeclient.Response, error) {
	if l.refusedPath != "" && strings.Contains(request.URL, l.refusedPath) {
		return &acmeclient.Response{StatusCode: http.StatusBadRequest}, nil
	}
	if l.isLimited {
		l.isLimited = false
		l.refusalCount++
		return &acmeclient.Response{StatusCode: http.StatusTooManyRequests, RetryAfter: "86400"}, nil
	}
	response, err := l.Transport.RoundTrip(ctx, request)
	l.isLimited = err == nil && response.StatusCode == http.StatusConflict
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
	requireFailure := func(refusedPath, expected string) {
		t.Helper()
		transport.refusedPath = refusedPath
		if err := certrequest.Run(t.Context(), settings); err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("the run ended with %v, expected %q", err, expected)
		}
		transport.refusedPath = ""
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
	testutil.RequireNoError(t, certrequest.Run(t.Context(), settings))
	checkEqual(t, "saved serial number", mtc.Serial(loadLeaf().SerialNumber.Uint64()), mtc.NewSerial(1, 4))
	checkEqual(t, "refusals", transport.refusalCount, 3)
}
