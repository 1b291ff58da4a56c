package e2e

import (
	"context"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/certrequest"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// limitingTransport answers the request after an alreadyReplaced with status 429.
type limitingTransport struct {
	acmeclient.Transport
	refusesFinalize, isLimited bool
	refusalCount               int
}

func (l *limitingTransport) RoundTrip(ctx context.Context, request acmeclient.Request) (*acmeclient.Response, error) {
	if l.refusesFinalize && strings.Contains(request.URL, "/finalize/") {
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
	subscriber, directory := cluster.NewSubscriber(t), t.TempDir()
	transport := &limitingTransport{Transport: subscriber.Client.Transport}
	settings := certrequest.Config{
		DirectoryURL: cluster.ACMEDirectory, Transport: transport, Solver: subscriber.Solver, Names: []string{"b.test", "a.test"}, Force: true,
		AccountKeyPath: filepath.Join(directory, "account.pem"), OutputDirectory: directory, Timeout: testcluster.Timeout, Output: t.Output(),
	}
	testutil.RequireNoError(t, certrequest.Run(t.Context(), settings))
	transport.refusesFinalize = true
	if err := certrequest.Run(t.Context(), settings); err == nil || !strings.Contains(err.Error(), "HTTP 400") {
		t.Fatalf("the run ended with %v, expected the refusal of its finalization", err)
	}
	transport.refusesFinalize = false
	testutil.RequireNoError(t, certrequest.Run(t.Context(), settings))
	checkEqual(t, "refusals", transport.refusalCount, 1)
}
