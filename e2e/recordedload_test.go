package e2e

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/sim/check"
	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// startRecordedLoad returns a function that stops the load, requires that no order failed, and checks the history. Its argument is
// check.Config.FurtherReaders.
func startRecordedLoad(t *testing.T, cluster *testcluster.Cluster, workloadFlags ...string) (checkHistory func(map[string]string) *check.Summary) {
	directory := t.TempDir()
	settings := load.Config{Progress: io.Discard, History: testutil.Must(history.Create(directory, "clients"))}
	testutil.Must(kong.Must(&settings.Workload).Parse(append([]string{"--rate=30", "--accounts=10", "--warm-up=1s", "--duration=10m", "--retry"}, workloadFlags...)))
	settings.FillFromEndpoints(cluster.Endpoints)
	generator := testutil.Must(load.New(settings))
	t.Cleanup(func() { _ = generator.Close() })
	testutil.RequireNoError(t, errors.Join(generator.Prepare(t.Context()), generator.PrepareStock(t.Context(), time.Minute)))
	ctx, stop := context.WithCancel(t.Context())
	var run errgroup.Group
	var report *load.Report
	run.Go(func() (err error) {
		report, err = generator.Run(ctx)
		return err
	})
	t.Cleanup(func() { _ = run.Wait() })
	return func(furtherReaders map[string]string) *check.Summary {
		stop()
		testutil.RequireNoError(t, errors.Join(run.Wait(), generator.Reread(t.Context()), settings.History.Close()))
		if report.Orders.CountMisses() > 0 || report.WrongResponses > 0 {
			t.Errorf("%d orders failed, and %d responses were wrong: %v", report.Orders.CountMisses(), report.WrongResponses, report.Examples)
		}
		input := check.Config{History: directory, Trust: cluster.TrustConfig, Timeout: testcluster.Timeout, FurtherReaders: furtherReaders}
		input.Readers, input.Mirrors = cluster.ListLogServers()
		summary := testutil.Must(check.Run(t.Context(), input))
		checkResults := slices.DeleteFunc(summary.Evaluate(false), func(checkResult check.Result) bool { return checkResult.Promise == check.Latency })
		testutil.RequireNoError(t, errors.Join(check.WriteResults(t.Output(), checkResults), check.JoinFailures(checkResults)))
		return summary
	}
}
