package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"testing"

	"heliotrope.example/mtca/internal/sim/chaos"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

func TestNodeWithAWrongClockRefusesOnlyWhatDependsOnTheTime(t *testing.T) {
	t.Parallel()
	if err := chaos.CheckClockFaults(); err != nil {
		testutil.SkipUnlessCI(t, "%v", err)
	}
	config := chaos.Config{Source: "..", Script: testutil.Must(chaos.ParseScript("clock-90m shard:leader 0s"))}
	result := recordFaultRunWith(t, config, func(r *faultRun) {
		cluster := &testcluster.Cluster{Endpoints: r.Endpoints}
		cluster.LoadBalancer.AddAddress(r.Endpoints.FrontendAddresses[0])
		renewalURL := r.newSubscriber(0, nil).Client.Directory.RenewalInfo + "/malformed"
		requireStatus := func(client *http.Client, url string, expected int) {
			t.Helper()
			var response *http.Response
			var body []byte
			waitForCondition(t, "the request for "+url+" is admitted", func() bool { // Admission control follows the check of the clock.
				attempt, err := client.Get(url)
				testutil.RequireNoError(t, err)
				defer attempt.Body.Close()
				response = attempt
				body, err = io.ReadAll(attempt.Body)
				testutil.RequireNoError(t, err)
				return expected == http.StatusServiceUnavailable || !bytes.Contains(body, []byte("the service is overloaded"))
			})
			checkEqual(t, fmt.Sprintf("status of %s with the body %.200q", url, body), response.StatusCode, expected)
			checkEqual(t, "Retry-After of "+url, response.Header.Get("Retry-After") != "", expected == http.StatusServiceUnavailable)
		}
		for _, test := range []struct {
			node, refusedURL, servedURL string
			usualStatus                 int
			client                      *http.Client
		}{
			{"frontend-1", renewalURL, r.Endpoints.ACMEDirectory, http.StatusBadRequest, cluster.NewHTTPClient(t)},
			{"reader-1", r.Endpoints.LogURL + "/landmarks", r.Endpoints.LogURL + "/checkpoint", http.StatusOK, http.DefaultClient},
		} {
			fault := r.injectFault("clock+48h", test.node)
			requireStatus(test.client, test.refusedURL, http.StatusServiceUnavailable) // The first request after the step is refused.
			requireStatus(test.client, test.servedURL, http.StatusOK)
			r.waitForReason(fault.Nodes, "48h0m0s ahead")
			if !regexp.MustCompile(`(?m)^mtca_node_clock_offset_seconds\S* 172(799|800)\b`).MatchString(fetchMetrics(t, fault.Nodes[0])) {
				t.Errorf("the metrics of %s lack the offset of 172800 s", test.node)
			}
			r.repairFaults(fault)
			r.waitUntilIssuing()
			requireStatus(test.client, test.refusedURL, test.usualStatus)
		}
	})
	requireEveryPromise(t, result)
	checkEqual(t, "nodes that did not notice their clocks", len(result.UnnoticedClocks), 0)
}
