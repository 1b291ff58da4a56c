package e2e

import (
	"io"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// The observer is the cluster's resolver, so each dns-01 record is fetched from another instance.
func TestStormMix(t *testing.T) {
	t.Parallel()
	var report load.Report
	runSimulator(t, &report, "load", "--dev", "--storm-mix", "--duration=3s", "--retry", "--order-timeout=90s", "--name-counts=1,2",
		"--fail-fraction=0.1", "--hang-fraction=0.1", "--dns01-fraction=0.4", "--observer=127.0.0.2")
	for name, tally := range map[string]load.Tally{"orders": report.Orders, "renewal information": report.RenewalInfo, "observer": report.Observer} {
		if tally.CountMisses() > 0 || tally.Outcomes[load.OutcomeIssued] == 0 {
			t.Errorf("%s: outcomes are %v; first errors: %q", name, tally.Outcomes, report.Examples)
		}
	}
	if report.Failing.CountMisses() > 0 || report.Failing.Outcomes[load.OutcomeExpectedFailure] == 0 {
		t.Errorf("orders that are meant to fail have the outcomes %v", report.Failing.Outcomes)
	}
	if report.Renewals == 0 || report.ReusedAuthorizations != 0 || report.Unprepared != 0 {
		t.Errorf("%d renewals, %d orders with reused authorizations and %d unprepared ones, expected some renewals and no others",
			report.Renewals, report.ReusedAuthorizations, report.Unprepared)
	}
}

// The expected counts were recorded from the real clients (journal/load-generator.md).
func TestSimulatedClientsSendAsManyRequestsAsRealOnes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	countRequests := func() float64 {
		return sumMetric(t, cluster, "mtca_frontend_requests_total", cluster.ListNames(config.RoleFrontend)...)
	}
	for flags, expected := range map[string]float64{
		"--clients=certbot": 9, "--clients=lego": 7, "--clients=caddy": 9, "--clients=acme.sh": 8,
		"--clients=certbot --name-counts=2": 12, "--clients=lego --renewal-fraction=1": 8,
	} {
		settings := load.Config{Progress: io.Discard}
		testutil.Must(kong.Must(&settings.Workload).Parse(strings.Fields("--rate=5 --duration=1s --warm-up=0s --accounts=1 --order-timeout=90s " + flags)))
		settings.FillFromEndpoints(cluster.Endpoints)
		generator := testutil.Must(load.New(settings))
		testutil.RequireNoError(t, generator.Prepare(t.Context()))
		testutil.RequireNoError(t, generator.PrepareStock(t.Context(), settings.Duration))
		before := countRequests()
		report := testutil.Must(generator.Run(t.Context()))
		testutil.RequireNoError(t, generator.Close())
		if report.Orders.CountMisses() > 0 {
			t.Fatalf("%s: outcomes are %v; first errors: %q", flags, report.Orders.Outcomes, report.Examples)
		}
		// A response that takes longer than the server delays it adds polls.
		isPrompt := report.Summary.Max != nil && *report.Summary.Max < 4
		if actual := (countRequests() - before) / float64(report.Orders.Outcomes[load.OutcomeIssued]); !(actual >= expected) || isPrompt && actual != expected {
			t.Errorf("%s: %v requests per order, expected %v", flags, actual, expected)
		}
	}
}
