package load

import (
	"bytes"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"heliotrope.example/mtca/internal/testacme"
	"heliotrope.example/mtca/internal/testutil"
)

func parseWorkload(t *testing.T, flags string) (workload Workload) {
	t.Helper()
	if _, err := kong.Must(&workload).Parse(strings.Fields(flags)); err != nil {
		t.Fatal(err)
	}
	return workload
}

// newConfig returns a short run against Pebble, which resolves through the generator's DNS server.
func newConfig(t *testing.T, flags string, intercept func(http.ResponseWriter, *http.Request, http.Handler)) Config {
	dnsAddress := testutil.ReserveAddress(t)
	server := testacme.Start(t, dnsAddress.String(), intercept)
	return Config{
		Target: Target{
			Directory: server.DirectoryURL, TLSRoot: server.TLSRootPath, DNSListen: dnsAddress, HTTP01Listen: server.HTTP01Address,
			PID: map[string]int{"pebble": os.Getpid()},
		},
		Workload: parseWorkload(t, "--duration 1s --warm-up 0s --rate 40 --accounts 5 --order-timeout 2m --request-timeout 1m "+flags),
		Progress: io.Discard,
	}
}

func runLoad(t *testing.T, config Config) *Report {
	t.Helper()
	generator, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer generator.Close()
	if err := generator.Prepare(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := generator.PrepareStock(t.Context(), config.WarmUp+config.Duration); err != nil {
		t.Fatal(err)
	}
	report, err := generator.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if err := report.WriteText(t.Output()); err != nil {
		t.Fatal(err)
	}
	return report
}

func expectOutcomes(t *testing.T, tally Tally, expected ...Outcome) {
	t.Helper()
	for _, outcome := range expected {
		if tally.Outcomes[outcome] == 0 {
			t.Errorf("no order has the outcome %s", outcome)
		}
	}
	if len(tally.Outcomes) != len(expected) {
		t.Errorf("outcomes are %v, expected only %v", tally.Outcomes, expected)
	}
}

func TestMixedLoad(t *testing.T) {
	config := newConfig(t, "--account-keys p256,p384,rsa2048 --certificate-keys p256,p384,rsa4096,mldsa44 --name-counts 1,3 "+
		"--clients http1,http2,new --fail-fraction 0.2 --reuse-fraction 0.3 --reuse-sites 20 --flood-rate 10 --lazy-accounts", nil)
	// The first frontend is down.
	config.Frontends = []string{testutil.ReserveAddress(t).String(), strings.Split(config.Directory, "/")[2]}
	report := runLoad(t, config)
	expectOutcomes(t, report.Orders, OutcomeIssued)
	expectOutcomes(t, report.Failing, OutcomeExpectedFailure)
	expectOutcomes(t, report.Flood, OutcomeIssued)
	if report.ReusedAuthorizations == 0 || report.ProofsVerified || report.Summary.P99 == nil || report.VerifyUnit <= 0 ||
		report.Traffic.SentBytes == 0 || report.Summary.Server.PeakMemoryBytes == 0 {
		t.Errorf("unexpected report: %+v", report)
	}

	path := filepath.Join(t.TempDir(), "report.json")
	encoded, err := json.Marshal(report)
	if err := errors.Join(err, os.WriteFile(path, encoded, 0o644)); err != nil {
		t.Fatal(err)
	}
	second, err := ReadReport(path)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := MergeReports([]*Report{report, second}); err == nil {
		t.Error("two reports of one instance were merged")
	}
	second.Nodes["generator-1"] = second.Nodes["generator-0"]
	delete(second.Nodes, "generator-0")
	merged, err := MergeReports([]*Report{report, second})
	if err != nil {
		t.Fatal(err)
	}
	if merged.Summary.OfferedPerSecond != 2*report.Summary.OfferedPerSecond || *merged.Summary.P50 != *report.Summary.P50 ||
		merged.Summary.Server.Cores != report.Summary.Server.Cores || merged.Summary.Roles[GeneratorRole].Nodes != 2 {
		t.Errorf("merging two copies of %+v gave %+v", report.Summary, merged.Summary)
	}
}

func TestRejectionIsMissUnlessClientsRetry(t *testing.T) {
	var orderCount atomic.Int64
	rejectSomeOrders := func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if strings.Contains(request.URL.Path, "order-plz") && orderCount.Add(1)%3 == 0 {
			http.Error(writer, "overloaded", http.StatusServiceUnavailable)
			return
		}
		next.ServeHTTP(writer, request)
	}
	report := runLoad(t, newConfig(t, "", rejectSomeOrders))
	expectOutcomes(t, report.Orders, OutcomeIssued, OutcomeRejected)
	if report.Summary.P99 != nil {
		t.Errorf("p99 is %v s although a third of the orders were refused", *report.Summary.P99)
	}
	expectOutcomes(t, runLoad(t, newConfig(t, "--retry", rejectSomeOrders)).Orders, OutcomeIssued)
}

func TestArrivalsDoNotWaitForServer(t *testing.T) {
	const delay = 1500 * time.Millisecond
	delayOrders := func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if strings.Contains(request.URL.Path, "order-plz") {
			time.Sleep(delay)
		}
		next.ServeHTTP(writer, request)
	}
	expected := sumValues(runLoad(t, newConfig(t, "", nil)).Orders.Outcomes)
	report := runLoad(t, newConfig(t, "--max-in-flight 30", delayOrders))
	if scheduled := sumValues(report.Orders.Outcomes); scheduled != expected {
		t.Errorf("%d orders arrived at a slow server and %d at a fast one", scheduled, expected)
	}
	expectOutcomes(t, report.Orders, OutcomeIssued, OutcomeDropped)
	if fastest := *report.Orders.Latencies.ComputeQuantile(0.01, 0); fastest < delay.Seconds() || report.Delivered != 0 {
		t.Errorf("fastest order took %v s, and %d were delivered during the measurement", fastest, report.Delivered)
	}
}

func TestWrongResponsesAreDetected(t *testing.T) {
	t.Run("certificate of another order", func(t *testing.T) {
		var first atomic.Pointer[[]byte]
		report := runLoad(t, newConfig(t, "", func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			recorder := httptest.NewRecorder()
			next.ServeHTTP(recorder, request)
			body := recorder.Body.Bytes()
			if bytes.HasPrefix(body, []byte("-----BEGIN")) && !first.CompareAndSwap(nil, new(body)) {
				body = *first.Load()
			}
			maps.Copy(writer.Header(), recorder.Header())
			writer.WriteHeader(recorder.Code)
			fmt.Fprintf(writer, "%s", body)
		}))
		expectOutcomes(t, report.Orders, OutcomeIssued, OutcomeWrong)
		if issued := report.Orders.Outcomes[OutcomeIssued]; issued != 1 {
			t.Errorf("%d certificates were accepted, expected 1", issued)
		}
	})
	t.Run("renewal that replaces nothing", func(t *testing.T) {
		report := runLoad(t, newConfig(t, "--renewal-fraction 0.5 --rate 10", func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			recorder := httptest.NewRecorder()
			next.ServeHTTP(recorder, request)
			maps.Copy(writer.Header(), recorder.Header())
			writer.WriteHeader(recorder.Code)
			fmt.Fprint(writer, strings.Replace(recorder.Body.String(), `"replaces"`, `"other"`, 1))
		}))
		if wrongCount := report.Orders.Outcomes[OutcomeWrong]; wrongCount == 0 || wrongCount != report.Renewals {
			t.Errorf("%d of %d renewals were wrong, expected all", wrongCount, report.Renewals)
		}
	})
	t.Run("no validation", func(t *testing.T) {
		t.Setenv("PEBBLE_VA_ALWAYS_VALID", "1")
		expectOutcomes(t, runLoad(t, newConfig(t, "--fail-fraction 0.5", nil)).Failing, OutcomeWrong)
	})
}

func TestCheckNamesEveryBadFlag(t *testing.T) {
	workload := parseWorkload(t, "--rate NaN --zipf 1 --account-keys mldsa44 --name-counts 101 --clients http3")
	err := workload.Check()
	for _, flag := range []string{"--rate is NaN", "--zipf is 1", "--account-keys is mldsa44", "--name-counts is 101", "--clients is http3"} {
		if err == nil || !strings.Contains(err.Error(), flag) {
			t.Errorf("error %v lacks %q", err, flag)
		}
	}
}
