package certrequest

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/testutil"
)

// peekPayload returns the payload of a JWS request, whose body stays readable.
func peekPayload(request *http.Request) string {
	body, _ := io.ReadAll(request.Body)
	request.Body = io.NopCloser(bytes.NewReader(body))
	var message struct {
		Payload string `json:"payload"`
	}
	_ = json.Unmarshal(body, &message)
	payload, _ := base64.RawURLEncoding.DecodeString(message.Payload)
	return string(payload)
}

func writeProblem(writer http.ResponseWriter, status int, problemType acme.ProblemType, detail string) {
	writer.WriteHeader(status)
	_ = json.MarshalWrite(writer, acme.Problem{Type: problemType, Detail: detail})
}

func writeEndedWindow(writer http.ResponseWriter) {
	fmt.Fprint(writer, `{"suggestedWindow": {"start": "2020-01-01T00:00:00Z", "end": "2020-01-02T00:00:00Z"}}`)
}

func isRenewalInfoRequest(request *http.Request) bool {
	return strings.Contains(strings.ToLower(request.URL.Path), "renewalinfo/")
}

func TestRunOmitsReplacesIfTheServerCannotTakeIt(t *testing.T) {
	var status, rejectionCount atomic.Int64
	config, _ := startServer(t, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if strings.Contains(peekPayload(request), `"replaces"`) {
			rejectionCount.Add(1)
			writeProblem(writer, int(status.Load()), acme.Malformed, "no such certificate")
			return
		}
		next.ServeHTTP(writer, request)
	})
	previous := runAndLoad(t, config)
	config.Force, config.Timeout = true, 20*time.Second
	for _, code := range []int64{http.StatusNotFound, http.StatusConflict, http.StatusBadRequest} {
		status.Store(code)
		renewed := runAndLoad(t, config)
		if count := rejectionCount.Swap(0); renewed.Leaf.Equal(previous.Leaf) || count != 1 {
			t.Errorf("status %d: %d orders had \"replaces\", expected 1 and then a new certificate", code, count)
		}
		previous = renewed
	}
}

func TestRunChangesTheKeyOnlyWithItsCertificate(t *testing.T) {
	rejections := make(chan string, 2)
	config, _ := startServer(t, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if strings.Contains(request.URL.Path, "finalize") && len(rejections) > 0 {
			writeProblem(writer, http.StatusBadRequest, acme.BadCSR, <-rejections)
			return
		}
		next.ServeHTTP(writer, request)
	})
	config.KeyType = "p384"
	runAndLoad(t, config)
	config.KeyType, config.Force = "", true
	before := testutil.ReadTree(t, config.OutputDirectory)
	checkFailureChangesNothing := func(details ...string) {
		t.Helper()
		expected := testutil.ReadTree(t, config.OutputDirectory)
		for _, detail := range details {
			rejections <- detail
		}
		expectFailure(t, config, "another cause")
		if actual := testutil.ReadTree(t, config.OutputDirectory); !maps.Equal(actual, expected) {
			t.Fatalf("a failed order changed the files to %q", slices.Sorted(maps.Keys(actual)))
		}
	}
	checkFailureChangesNothing("another cause")
	checkFailureChangesNothing("the key is compromised", "another cause")

	rejections <- "the key is compromised"
	if keyType := describeKey(runAndLoad(t, config).Leaf.PublicKey); keyType != "p384" {
		t.Errorf("the new key has type %s, expected p384", keyType)
	}
	after := testutil.ReadTree(t, config.OutputDirectory)
	if after[KeyFile] == before[KeyFile] || !slices.Contains(slices.Collect(maps.Values(after)), before[KeyFile]) {
		t.Errorf("the compromised key is not replaced and kept; the files are %q", slices.Sorted(maps.Keys(after)))
	}

	testutil.RequireNoError(t, os.Remove(filepath.Join(config.OutputDirectory, KeyFile)))
	checkFailureChangesNothing("another cause")
}

func TestRunRepeatsDeployHookUntilItSucceeds(t *testing.T) {
	config, _ := startServer(t, nil)
	logPath := filepath.Join(t.TempDir(), "log")
	config.DeployHook = "exit 3"
	expectFailure(t, config, "exit status 3")
	config.DeployHook = `test -s "$MTCA_DIRECTORY/standalone-plain.pem" && echo "$MTCA_NAMES" >> ` + logPath
	checkRunCount := func(expected int) {
		t.Helper()
		runAndLoad(t, config)
		if output, err := os.ReadFile(logPath); string(output) != strings.Repeat("a.test www.a.test\n", expected) {
			t.Fatalf("the hook wrote %q, error %v; expected %d lines", output, err, expected)
		}
	}
	checkRunCount(1)
	checkRunCount(1)
	testutil.RequireNoError(t, os.Remove(filepath.Join(config.OutputDirectory, PlainFile)))
	checkRunCount(2)
}

func TestDeployHookIsKilledAfterTheTimeout(t *testing.T) {
	r := &requester{Config: Config{OutputDirectory: t.TempDir(), DeployHook: "sleep 600", Timeout: 100 * time.Millisecond}}
	testutil.RequireNoError(t, os.WriteFile(r.findPath(deployPendingFile), nil, 0o644))
	if err := r.runDeployHook(t.Context()); err == nil || !strings.Contains(err.Error(), "--timeout of 100ms") {
		t.Errorf("the error is %v, expected one that names the timeout", err)
	}
	testutil.Must(os.Stat(r.findPath(deployPendingFile)))
}

func TestDaemonWaitsForTheServerAndDoesNotRenewInALoop(t *testing.T) {
	var requestCount, orderCount, checkCount atomic.Int64
	config, _ := startServer(t, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		switch {
		case requestCount.Add(1) == 1:
			writer.WriteHeader(http.StatusServiceUnavailable)
		case isRenewalInfoRequest(request):
			checkCount.Add(1)
			writeEndedWindow(writer)
		default:
			next.ServeHTTP(writer, request)
		}
	})
	ctx, cancel := context.WithCancel(t.Context())
	config.CheckInterval, config.Force, config.DeployHook = time.Hour, true, "exit 1"
	config.OnChange = func() { orderCount.Add(1) }
	config.Output = writerFunc(func(line []byte) {
		if bytes.Contains(line, []byte("its renewal is due")) || orderCount.Load() > 1 {
			cancel()
		}
	})
	if err := RunDaemon(ctx, config); err != nil || orderCount.Load() != 1 || checkCount.Load() != 2 { // One check records the first window.
		t.Errorf("error %v after %d certificates and %d checks, expected 1 and 2", err, orderCount.Load(), checkCount.Load())
	}
}

type writerFunc func([]byte)

func (f writerFunc) Write(data []byte) (int, error) {
	f(data)
	return len(data), nil
}

func TestDaemonWithoutCertificateStopsAtARejection(t *testing.T) {
	config, _ := startServer(t, nil)
	config.CheckInterval, config.AgreeToTerms = time.Hour, false
	if err := RunDaemon(t.Context(), config); err == nil || !strings.Contains(err.Error(), "--agree-to-terms") {
		t.Errorf("error is %v, expected one about the terms", err)
	}
}

func TestBackoffGrowsToItsLimitAndObservesRetryAfter(t *testing.T) {
	var failing task
	for _, expected := range []time.Duration{5 * time.Second, 10 * time.Second, 15 * time.Second, 15 * time.Second} {
		if delay := failing.increaseBackoff(errors.New("failure"), 15*time.Second); delay < expected/2 || delay > expected {
			t.Errorf("delay is %v, expected %v to %v", delay, expected/2, expected)
		}
	}
	if delay := new(task).increaseBackoff(&acme.Problem{RetryAfterSeconds: 3600}, 6*time.Hour); delay != time.Hour {
		t.Errorf("delay is %v, expected the hour of Retry-After", delay)
	}
	if delay := new(task).increaseBackoff(&acmeclient.InvalidError{}, time.Hour); delay < minValidationBackoff/2 {
		t.Errorf("delay after a failed validation is %v", delay)
	}
}

func TestRunRemovesRevokedPredecessorBeforeTheNextLandmark(t *testing.T) {
	var revokedID atomic.Value
	revokedID.Store("")
	config, _ := startServer(t, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		switch {
		case request.URL.Path == "/landmark":
			writer.WriteHeader(http.StatusAccepted)
		case filepath.Base(request.URL.Path) == revokedID.Load():
			writeEndedWindow(writer)
		default:
			writer.Header().Add("Link", `</landmark>; rel="acme-optional-alternate"`)
			next.ServeHTTP(writer, request)
		}
	})
	first := runAndLoad(t, config)
	testutil.RequireNoError(t, os.Link(filepath.Join(config.OutputDirectory, StandaloneFile), filepath.Join(config.OutputDirectory, LandmarkFile)))
	for _, isRevoked := range []bool{false, true} {
		config.Force = !isRevoked
		runAndLoad(t, config)
		if _, isKept := testutil.ReadTree(t, config.OutputDirectory)[PreviousLandmarkFile]; isKept == isRevoked {
			t.Errorf("revoked is %v, and kept is %v", isRevoked, isKept)
		}
		revokedID.Store(formatCertificateID(first.Leaf))
	}
}
