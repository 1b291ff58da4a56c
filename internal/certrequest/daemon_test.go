package certrequest

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/exclusive"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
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

// countFinalizations returns an interceptor for startServer that adds the successful finalizations to count.
func countFinalizations(count *atomic.Int64) func(http.ResponseWriter, *http.Request, http.Handler) {
	return func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		recorder := httptest.NewRecorder()
		if next.ServeHTTP(recorder, request); strings.Contains(request.URL.Path, "finalize") && recorder.Code == http.StatusOK {
			count.Add(1)
		}
		maps.Copy(writer.Header(), recorder.Header())
		writer.WriteHeader(recorder.Code)
		fmt.Fprint(writer, recorder.Body)
	}
}

// runDaemonUntilRetry returns the first failure that the daemon retries.
func runDaemonUntilRetry(t *testing.T, config Config) (message string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	config.CheckInterval, config.Output = time.Hour, writerFunc(func(line []byte) {
		if bytes.HasPrefix(line, []byte("Retrying in")) && !bytes.Contains(line, []byte("badNonce")) {
			message = string(line)
			cancel()
		}
	})
	testutil.RequireNoError(t, RunDaemon(ctx, config))
	return message
}

func TestDaemonDoesNotOrderInALoopIfTheHookMovesTheKey(t *testing.T) {
	var orderCount atomic.Int64
	config, _ := startServer(t, countFinalizations(&orderCount))
	config.DeployHook = `rm "$MTCA_DIRECTORY/key.pem"`
	if message := runDaemonUntilRetry(t, config); orderCount.Load() != 1 || !strings.Contains(message, "the next waits until") {
		t.Errorf("the daemon reports %q after %d orders, expected a delay after 1", message, orderCount.Load())
	}
}

func TestCertificateThatWasNotSavedIsNotOrderedAgain(t *testing.T) {
	var orderCount atomic.Int64
	counter := countFinalizations(&orderCount)
	var revokedID atomic.Value
	config, _ := startServer(t, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if filepath.Base(request.URL.Path) == revokedID.Load() {
			writeEndedWindow(writer)
		} else {
			counter(writer, request, next)
		}
	})
	revoked := runAndLoad(t, config).Leaf
	revokedID.Store(formatCertificateID(revoked))
	config.CheckInterval = time.Hour
	verifier := testutil.Must(testlog.NewCA(t, mtc.SchemeEd25519Padded).Policy.NewVerifier(nil))
	config.LoadInputs = func(config *Config) error {
		config.Verifier = verifier
		return nil
	}
	r := newRequester(config)
	requireFailures := func(expected string) {
		t.Helper()
		for range 2 {
			if _, _, err := r.updateCertificate(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
				t.Fatalf("the error is %v, expected %q", err, expected)
			}
		}
	}
	requireFailures("returned a bad certificate")
	verifier = nil
	testutil.RequireNoError(t, os.Mkdir(r.findPath(LandmarkFile), 0o755))
	requireFailures("is a directory")
	testutil.RequireNoError(t, os.Remove(r.findPath(LandmarkFile)))
	_, _, err := r.updateCertificate(t.Context())
	testutil.RequireNoError(t, err)
	if testutil.Must(r.loadLeaf(StandaloneFile)).Equal(revoked) || orderCount.Load() != 2 {
		t.Errorf("%d certificates were ordered, expected the first and one saved renewal", orderCount.Load())
	}
}

func TestFailureOfRenewalInformationKeepsARevokedCertificateDue(t *testing.T) {
	var orderCount atomic.Int64
	counter := countFinalizations(&orderCount)
	var revokedID atomic.Value
	var isUnavailable atomic.Bool
	config, _ := startServer(t, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		switch {
		case filepath.Base(request.URL.Path) != revokedID.Load():
			counter(writer, request, next)
		case isUnavailable.Swap(true):
			writeProblem(writer, http.StatusServiceUnavailable, acme.ServerInternal, statusUnavailable)
		default:
			writeEndedWindow(writer)
		}
	})
	config.CheckInterval = time.Hour
	revoked := runAndLoad(t, config).Leaf
	revokedID.Store(formatCertificateID(revoked))
	r := newRequester(config)
	r.Verifier = testutil.Must(testlog.NewCA(t, mtc.SchemeEd25519Padded).Policy.NewVerifier(nil))
	if _, _, err := r.updateCertificate(t.Context()); err == nil {
		t.Fatal("the verifier has accepted the replacement")
	}
	r.Verifier = nil
	saved, _, err := r.updateCertificate(t.Context())
	testutil.RequireNoError(t, err)
	if isKept := testutil.Must(r.loadLeaf(StandaloneFile)).Equal(revoked); isKept || saved.isUsable || orderCount.Load() != 2 {
		t.Errorf("after %d orders, the revoked certificate is kept: %t, and usable: %t; expected 2 orders and neither", orderCount.Load(), isKept, saved.isUsable)
	}
}

// stalledServer is a CA whose orders seem to stay processing. An attempt ends at its third request for the order, which stands for its timeout.
type stalledServer struct {
	*requester
	// finalizedCount orders were finalized, of which the first stalledCount report status.
	finalizedCount, stalledCount, pollCount atomic.Int64
	status                                  atomic.Value
	isRateLimited, stopsAtRejection         atomic.Bool
}

const (
	statusUnavailable = "unavailable"
	// With these, the order is valid, and the download of its certificate gets 503 or 404.
	statusUndownloadable, statusRetired = "undownloadable", "retired"
)

func startStalledServer(t *testing.T) *stalledServer {
	s := new(stalledServer)
	counter := countFinalizations(&s.finalizedCount)
	config, _ := startServer(t, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		path, recorder := request.URL.Path, httptest.NewRecorder()
		counter(recorder, request, next)
		maps.Copy(writer.Header(), recorder.Header())
		isOrder := strings.Contains(path, "finalize") || strings.Contains(path, "my-order")
		switch {
		case recorder.Code == http.StatusCreated && strings.Contains(path, "order") && s.isRateLimited.Load():
			if s.stopsAtRejection.Load() {
				s.status.Store(statusUnavailable)
			}
			writeProblem(writer, http.StatusTooManyRequests, acme.RateLimited, "limit")
		case strings.Contains(path, "certZ") && s.finalizedCount.Load() <= s.stalledCount.Load() && s.status.Load() == statusUndownloadable:
			writeProblem(writer, http.StatusServiceUnavailable, acme.ServerInternal, statusUnavailable)
		case strings.Contains(path, "certZ") && s.finalizedCount.Load() <= s.stalledCount.Load() && s.status.Load() == statusRetired:
			writeProblem(writer, http.StatusNotFound, acme.Malformed, statusRetired)
		case s.status.Load() == statusUndownloadable || s.status.Load() == statusRetired,
			!isOrder || recorder.Code != http.StatusOK || s.finalizedCount.Load() == 0 || s.finalizedCount.Load() > s.stalledCount.Load():
			writer.WriteHeader(recorder.Code)
			fmt.Fprint(writer, recorder.Body)
		case s.status.Load() == statusUnavailable || s.pollCount.Add(1) > 2:
			writeProblem(writer, http.StatusServiceUnavailable, acme.ServerInternal, statusUnavailable)
		default:
			writer.Header().Set("Retry-After", "0")
			fmt.Fprintf(writer, `{"status": %q}`, s.status.Load())
		}
	})
	s.requester = newRequester(config)
	s.isDaemon = true
	return s
}

// checkAttempt requires expectedCount finalized orders after an attempt in which the first stalledCount report status.
func (s *stalledServer) checkAttempt(t *testing.T, status string, stalledCount, expectedCount int64, expectsSuccess bool) {
	t.Helper()
	s.status.Store(status)
	s.stalledCount.Store(stalledCount)
	s.pollCount.Store(0)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	s.client.OnRetry = func(err error, _ time.Duration) {
		if strings.Contains(err.Error(), statusUnavailable) {
			cancel()
		}
	}
	if _, _, err := s.updateCertificate(ctx); (err == nil) != expectsSuccess || s.finalizedCount.Load() != expectedCount {
		t.Fatalf("the error is %v after %d finalized orders, expected %d orders and success %t", err, s.finalizedCount.Load(), expectedCount, expectsSuccess)
	}
	if expectsSuccess {
		testutil.Must(tls.LoadX509KeyPair(s.findPath(StandaloneFile), s.findPath(KeyFile)))
	}
}

func TestOrderThatIsProcessingAtTheTimeoutIsResumed(t *testing.T) {
	const all = 100
	for name, continueTest := range map[string]func(*testing.T, *stalledServer){
		"it becomes valid":   func(t *testing.T, s *stalledServer) { s.checkAttempt(t, "", 0, 1, true) },
		"it becomes invalid": func(t *testing.T, s *stalledServer) { s.checkAttempt(t, "invalid", 1, 2, true) },
		"another CA works":   func(t *testing.T, s *stalledServer) { s.checkAttempt(t, "processing", 1, 2, true) },
		"its shard is down": func(t *testing.T, s *stalledServer) {
			s.checkAttempt(t, statusUnavailable, 1, 1, false)
			s.checkAttempt(t, statusUnavailable, 1, 2, true)
		},
		"the outage is long": func(t *testing.T, s *stalledServer) {
			for _, expectedCount := range []int64{2, 2, 3, 3} {
				s.checkAttempt(t, "processing", all, expectedCount, false)
			}
			s.checkAttempt(t, "", 0, 3, true)
		},
		"the timeout follows a rejection": func(t *testing.T, s *stalledServer) {
			s.isRateLimited.Store(true)
			s.stopsAtRejection.Store(true)
			s.checkAttempt(t, "processing", all, 1, false)
			s.checkAttempt(t, "", 0, 1, true)
		},
		"a further order is rejected": func(t *testing.T, s *stalledServer) {
			s.isRateLimited.Store(true)
			s.checkAttempt(t, "processing", all, 1, false)
			s.checkAttempt(t, "", 0, 1, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startStalledServer(t)
			s.checkAttempt(t, "processing", all, 1, false)
			continueTest(t, s)
		})
	}
}

// startFailingCA returns a daemon's requester. fail may replace the responses that concern the first certificate, and reports whether it has.
func startFailingCA(t *testing.T, orderCount *atomic.Int64, fail func(http.ResponseWriter, *http.Request) bool) *requester {
	counter := countFinalizations(orderCount)
	config, _ := startServer(t, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if orderCount.Load() != 1 || !fail(writer, request) {
			counter(writer, request, next)
		}
	})
	config.CheckInterval = time.Hour
	r := newRequester(config)
	r.isDaemon = true
	return r
}

func TestRetirementDuringTheFirstDownloadEndsNoDaemon(t *testing.T) {
	var orderCount atomic.Int64
	var isRetired atomic.Bool
	r := startFailingCA(t, &orderCount, func(writer http.ResponseWriter, request *http.Request) bool {
		switch {
		case !strings.Contains(request.URL.Path, "certZ"):
			return false
		case isRetired.Swap(true):
			writeProblem(writer, http.StatusNotFound, acme.Malformed, statusRetired)
		default:
			writeProblem(writer, http.StatusServiceUnavailable, acme.ServerInternal, statusUnavailable)
		}
		return true
	})
	if _, _, err := r.updateCertificate(t.Context()); !isTransient(err) {
		t.Fatalf("the error is %v, expected a transient one", err)
	}
	if _, _, err := r.updateCertificate(t.Context()); err != nil || orderCount.Load() != 2 {
		t.Errorf("the error is %v after %d orders, expected none after 2", err, orderCount.Load())
	}
}

func TestResumedCertificateWithoutRenewalInformationIsSuperseded(t *testing.T) {
	var orderCount atomic.Int64
	var hasFailed atomic.Bool
	r := startFailingCA(t, &orderCount, func(writer http.ResponseWriter, request *http.Request) bool {
		if !isRenewalInfoRequest(request) && (!strings.Contains(request.URL.Path, "certZ") || hasFailed.Swap(true)) {
			return false
		}
		writer.Header().Set("Retry-After", "3600") // That is beyond the timeout, and so ends the attempt.
		writeProblem(writer, http.StatusServiceUnavailable, acme.ServerInternal, statusUnavailable)
		return true
	})
	for attempt := 1; attempt <= 4; attempt++ {
		if _, _, err := r.updateCertificate(t.Context()); (err == nil) != (attempt == 4) {
			t.Fatalf("attempt %d has the error %v, expected success only in attempt 4", attempt, err)
		}
	}
}

func TestProcessingOrderSupersedesNoIssuedCertificate(t *testing.T) {
	var orderCount atomic.Int64
	var hasRecovered atomic.Bool
	counter := countFinalizations(&orderCount)
	config, _ := startServer(t, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		switch path := request.URL.Path; {
		case strings.Contains(path, "certZ") && !hasRecovered.Load(), strings.Contains(path, "my-order") && orderCount.Load() > 1:
			writer.Header().Set("Retry-After", "3600") // That is beyond the timeout, and so ends the attempt.
			writeProblem(writer, http.StatusServiceUnavailable, acme.ServerInternal, statusUnavailable)
		case strings.Contains(path, "finalize") && orderCount.Load() > 0:
			orderCount.Add(1)
			fmt.Fprint(writer, `{"status": "processing"}`)
		default:
			counter(writer, request, next)
		}
	})
	r := newRequester(config)
	r.isDaemon = true
	for attempt := 1; attempt <= 3; attempt++ {
		hasRecovered.Store(attempt == 3)
		if _, _, err := r.updateCertificate(t.Context()); (err == nil) != (attempt == 3) || orderCount.Load() != int64(min(attempt, 2)) {
			t.Fatalf("attempt %d has the error %v after %d orders, expected success in attempt 3, after 2 orders", attempt, err, orderCount.Load())
		}
	}
}

func TestKnownIssueFurtherOrdersAreNotSavedWithoutRenewalInformation(t *testing.T) {
	var orderCount atomic.Int64
	var hasFailed atomic.Bool
	counter := countFinalizations(&orderCount)
	config, _ := startServer(t, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if !isRenewalInfoRequest(request) && (!strings.Contains(request.URL.Path, "certZ") || hasFailed.Swap(true)) {
			counter(writer, request, next)
			return
		}
		writer.Header().Set("Retry-After", "3600")
		writeProblem(writer, http.StatusServiceUnavailable, acme.ServerInternal, statusUnavailable)
	})
	config.CheckInterval = time.Hour
	r := newRequester(config)
	r.isDaemon = true
	for attempt := 1; attempt <= 12; attempt++ {
		if _, _, err := r.updateCertificate(t.Context()); !isTransient(err) {
			t.Fatalf("attempt %d has the error %v, expected the recorded transient one", attempt, err)
		}
	}
	if orderCount.Load() != 3 {
		t.Errorf("%d orders were finalized, expected the recorded 3", orderCount.Load())
	}
}

func TestKnownIssueEachRunFinalizesAnotherOrderInAnOutage(t *testing.T) {
	const runCount, all = 3, 100
	s := startStalledServer(t)
	for index := range int64(runCount) {
		s.requester = newRequester(s.Config)
		s.checkAttempt(t, "processing", all, index+1, false)
	}
	violation := fmt.Errorf("%d runs have finalized %d orders", runCount, s.finalizedCount.Load())
	testutil.ExpectFailure(t, violation, "3 runs have finalized 3 orders")
}

func TestCertificateThatCannotBeDownloadedIsSuperseded(t *testing.T) {
	const all = 100
	for name, continueTest := range map[string]func(*testing.T, *stalledServer){
		"the download works again": func(t *testing.T, s *stalledServer) { s.checkAttempt(t, "", 0, 1, true) },
		"another CA works":         func(t *testing.T, s *stalledServer) { s.checkAttempt(t, statusUndownloadable, 1, 2, true) },
		"its CA has retired":       func(t *testing.T, s *stalledServer) { s.checkAttempt(t, statusRetired, 1, 2, true) },
		"every download gets 404": func(t *testing.T, s *stalledServer) {
			s.checkAttempt(t, statusRetired, all, 2, false)
			s.checkAttempt(t, statusRetired, all, 2, false)
		},
		"the outage is long": func(t *testing.T, s *stalledServer) {
			for _, expectedCount := range []int64{2, 2, 3, 3} {
				s.checkAttempt(t, statusUndownloadable, all, expectedCount, false)
			}
			s.checkAttempt(t, "", 0, 3, true)
		},
		"a further order is rejected": func(t *testing.T, s *stalledServer) {
			s.isRateLimited.Store(true)
			s.checkAttempt(t, statusUndownloadable, all, 1, false)
			s.checkAttempt(t, "", 0, 1, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startStalledServer(t)
			s.CheckInterval = time.Hour
			s.checkAttempt(t, statusUndownloadable, all, 1, false)
			continueTest(t, s)
		})
	}
}

func TestDaemonWithACertificateOutlastsProblemsWithOtherFiles(t *testing.T) {
	config, _ := startServer(t, nil)
	runAndLoad(t, config)
	lock := testutil.Must(exclusive.LockDirectory(config.OutputDirectory))
	config.Timeout = time.Millisecond
	if message := runDaemonUntilRetry(t, config); !strings.Contains(message, exclusive.ErrLocked.Error()) {
		t.Errorf("the daemon reports %q, expected the lock", message)
	}
	testutil.RequireNoError(t, errors.Join(lock.Close(), os.Chmod(filepath.Join(config.OutputDirectory, KeyFile), 0o660)))
	if message := runDaemonUntilRetry(t, config); !strings.Contains(message, "certificate key") {
		t.Errorf("the daemon reports %q, expected the key's mode", message)
	}
}

func TestCorruptCertificateOrStateCausesARenewal(t *testing.T) {
	config, _ := startServer(t, nil)
	previous := runAndLoad(t, config)
	for file, content := range map[string]string{StandaloneFile: "", orderFile: `{"version": 1}}`} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(config.OutputDirectory, file), []byte(content), 0o644))
		renewed := runAndLoad(t, config)
		if renewed.Leaf.Equal(previous.Leaf) {
			t.Errorf("a corrupt %s has caused no renewal", file)
		}
		previous = renewed
	}
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(config.OutputDirectory, orderFile), []byte(`{"version": 2}`), 0o644))
	expectFailure(t, config, "version is 2")
	testutil.RequireNoError(t, os.Rename(filepath.Join(config.OutputDirectory, KeyFile), filepath.Join(config.OutputDirectory, StandaloneFile)))
	expectFailure(t, config, "has a private key")
}

func TestOverlappingRunsExecuteTheHookOnce(t *testing.T) {
	r := &requester{Config: Config{OutputDirectory: t.TempDir(), DeployHook: `echo >> "$MTCA_DIRECTORY/log"; sleep 0.5`, Timeout: time.Minute}}
	testutil.RequireNoError(t, os.WriteFile(r.findPath(deployPendingFile), nil, 0o644))
	other := make(chan error)
	go func() { other <- r.runDeployHook(t.Context()) }()
	if err := errors.Join(r.runDeployHook(t.Context()), <-other); err != nil || len(testutil.Must(os.ReadFile(r.findPath("log")))) != 1 {
		t.Errorf("the hook did not run exactly once; error %v", err)
	}
}

func TestDeployHookRunsAfterTheReaderOfTheOutputHasExited(t *testing.T) {
	reader, writer, err := os.Pipe()
	testutil.RequireNoError(t, errors.Join(err, reader.Close()))
	defer writer.Close()
	r := &requester{Config: Config{OutputDirectory: t.TempDir(), DeployHook: "echo deployed", Timeout: time.Minute, Output: writer}}
	testutil.RequireNoError(t, os.WriteFile(r.findPath(deployPendingFile), nil, 0o644))
	testutil.RequireNoError(t, r.runDeployHook(t.Context()))
}

func TestTaskIsDueOnceEitherClockReachesItsTime(t *testing.T) {
	// Package time cannot change one reading of a Time alone. Its first word has the wall clock's seconds from bit 30.
	shiftWallClock := func(value time.Time, seconds int64) time.Time {
		*(*int64)(unsafe.Pointer(&value)) += seconds << 30
		return value
	}
	for name, dueTime := range map[string]time.Time{
		"forward step": shiftWallClock(time.Now().Add(time.Hour), -7200), "backward step": shiftWallClock(time.Now(), 7200),
	} {
		if remaining := computeRemainingTime(dueTime); remaining > 0 {
			t.Errorf("after a %s the task is due in %v, expected now", name, remaining)
		}
	}
}

func TestUnavailableAccountDoesNotKeepARevokedPredecessor(t *testing.T) {
	var isFailing atomic.Bool
	config, _ := startServer(t, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		switch {
		case isFailing.Load() && isRenewalInfoRequest(request):
			writeEndedWindow(writer)
		case isFailing.Load() && request.Method == http.MethodPost:
			writeProblem(writer, http.StatusForbidden, acme.Unauthorized, "the account is blocked")
		default:
			next.ServeHTTP(writer, request)
		}
	})
	runAndLoad(t, config)
	testutil.RequireNoError(t, os.Link(filepath.Join(config.OutputDirectory, StandaloneFile), filepath.Join(config.OutputDirectory, LandmarkFile)))
	config.Force = true
	runAndLoad(t, config)
	previousPath := filepath.Join(config.OutputDirectory, PreviousLandmarkFile)
	testutil.Must(os.Stat(previousPath))
	isFailing.Store(true)
	expectFailure(t, config, "the account is blocked")
	if _, err := os.Stat(previousPath); err == nil {
		t.Errorf("%s is kept", PreviousLandmarkFile)
	}
}

func TestNewDaemonRetriesAfterAFailedDNSHook(t *testing.T) {
	config, _ := startServer(t, nil)
	config.Solver = acmeclient.NewHookSolver("false", io.Discard)
	if message := runDaemonUntilRetry(t, config); !strings.Contains(message, "exit status 1") {
		t.Errorf("the daemon reports %q, expected the hook's failure", message)
	}
}

func TestChangeByARunWithoutAHookIsDeployed(t *testing.T) {
	config, _ := startServer(t, nil)
	runAndLoad(t, config)
	config.DeployHook = "exit 3"
	expectFailure(t, config, "exit status 3")
}
