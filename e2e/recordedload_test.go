package e2e

import (
	"context"
	"io"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// recordedLoad is "mtca-sim load --retry --history" on a cluster that, unlike that of a faultRun, keeps its own configuration.
type recordedLoad struct {
	t         *testing.T
	cluster   *testcluster.Cluster
	generator *load.Generator
	directory string
	history   *history.Writer
	cancel    context.CancelFunc
	running   sync.WaitGroup
	// report and err are set when running is done.
	report *load.Report
	err    error
}

// startRecordedLoad serves the cluster's DNS at resolver, if that is valid.
func startRecordedLoad(t *testing.T, cluster *testcluster.Cluster, resolver netip.AddrPort, workloadFlags ...string) *recordedLoad {
	l := &recordedLoad{t: t, cluster: cluster, directory: t.TempDir()}
	l.history = testutil.Must(history.Create(l.directory, "clients-0"))
	settings := load.Config{Progress: io.Discard, History: l.history}
	defaults := []string{"--rate=50", "--accounts=50", "--warm-up=0s", "--duration=1h", "--retry", "--order-timeout=90s", "--fail-fraction=0.01"}
	testutil.Must(kong.Must(&settings.Workload).Parse(slices.Concat(defaults, workloadFlags)))
	settings.DNSListen = resolver
	settings.FillFromEndpoints(cluster.Endpoints)
	l.generator = testutil.Must(load.New(settings))
	t.Cleanup(func() { _ = l.generator.Close() })
	if resolver.IsValid() {
		control := httptest.NewServer(l.generator.DNS().ControlHandler())
		t.Cleanup(control.Close)
		cluster.DNSControlURL = control.URL
	}
	testutil.RequireNoError(t, l.generator.Prepare(t.Context()))
	testutil.RequireNoError(t, l.generator.PrepareStock(t.Context(), time.Minute))

	ctx, cancel := context.WithCancel(t.Context())
	l.cancel = cancel
	l.running.Go(func() { l.report, l.err = l.generator.Run(ctx) })
	t.Cleanup(l.running.Wait)
	waitForCondition(t, "the load has a certificate", func() bool {
		checkpoint, err := testcluster.FetchCheckpoint(t.Context(), cluster.LogURL)
		return err == nil && checkpoint.Size > 0
	})
	return l
}

// stopAndCheck requires that no order has failed, and that "mtca-sim check" with checkFlags succeeds.
func (l *recordedLoad) stopAndCheck(checkFlags ...string) {
	l.t.Helper()
	l.cancel()
	l.running.Wait()
	testutil.RequireNoError(l.t, l.err)
	testutil.RequireNoError(l.t, l.generator.Reread(l.t.Context()))
	testutil.RequireNoError(l.t, l.history.Close())
	report := l.report
	l.t.Logf("The orders have the outcomes %v, and the longest gap is %.2f s.", report.Orders.Outcomes, report.LongestGapSeconds)
	missCount := report.Orders.CountMisses() + report.Failing.CountMisses() + report.RenewalInfo.CountMisses()
	if missCount > 0 || report.WrongAnswers > 0 || report.Orders.Outcomes[load.OutcomeIssued] == 0 {
		l.t.Errorf("%d misses and %d wrong answers, expected certificates and neither; first errors: %q", missCount, report.WrongAnswers, report.Examples)
	}
	// The machine may be busy, so the whole run is exempt from the promise of latency.
	degraded := time.Now().Add(-time.Hour).Format(time.RFC3339) + "/" + time.Now().Add(time.Hour).Format(time.RFC3339)
	arguments := []string{"check", "--history", l.directory, "--endpoints", filepath.Join(l.cluster.Directory, devcluster.EndpointsFile), "--degraded", degraded}
	runProgram(l.t, "", testcluster.BuildProgram(l.t, "mtca-sim"), append(arguments, checkFlags...)...)
}
