package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/sim/chaos"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

func TestNodeWithAWrongClockRejectsOnlyWhatDependsOnTheTime(t *testing.T) {
	t.Parallel()
	if err := chaos.CheckClockFaults(); err != nil {
		testutil.SkipUnlessCI(t, "%v", err)
	}
	config := chaos.Config{Source: "..", Script: testutil.Must(chaos.ParseScript("clock-90m shard:leader 0s"))}
	result := recordFaultRunWith(t, config, func(r *faultRun) {
		cluster := &testcluster.Cluster{Endpoints: r.Endpoints}
		cluster.LoadBalancer.AddAddress(r.Endpoints.FrontendAddresses[0])
		renewalURL := r.newSubscriber(0, nil).Client.Directory.RenewalInfo + "/malformed"
		checkStatus := func(client *http.Client, url string, expected int) error {
			response, err := client.Get(url)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			isRejection, retryAfter := expected == http.StatusServiceUnavailable, response.Header.Get("Retry-After")
			if response.StatusCode != expected || (retryAfter != "") != isRejection || isRejection && !bytes.Contains(body, []byte("clock")) {
				return fmt.Errorf("%s has status %d, Retry-After %q and the body %.200q, expected status %d", url, response.StatusCode, retryAfter, body, expected)
			}
			return err
		}
		for _, test := range []struct {
			node, rejectedURL, servedURL string
			usualStatus                  int
			client                       *http.Client
		}{
			{"frontend-1", renewalURL, r.Endpoints.ACMEDirectory, http.StatusBadRequest, cluster.NewHTTPClient(t)},
			{"reader-1", r.Endpoints.LogURL + "/landmarks", r.Endpoints.LogURL + "/checkpoint", http.StatusOK, http.DefaultClient},
		} {
			fault := r.injectFault("clock+48h", test.node)
			testutil.RequireNoError(t, checkStatus(test.client, test.rejectedURL, http.StatusServiceUnavailable)) // The first request after the step is rejected.
			testutil.RequireNoError(t, checkStatus(test.client, test.servedURL, http.StatusOK))
			r.waitForReason(fault.Nodes, "48h0m0s ahead")
			if test.node == "reader-1" { // It has no vote on a mirror's clock.
				testutil.RequireNoError(t, checkStatus(test.client, strings.TrimSuffix(r.Endpoints.LogURL, "1"), http.StatusServiceUnavailable))
			}
			if !regexp.MustCompile(`(?m)^mtca_node_clock_offset_seconds\S* 172(799|800)\b`).MatchString(fetchMetrics(t, fault.Nodes[0])) {
				t.Errorf("the metrics of %s lack the offset of 172800 s", test.node)
			}
			r.repairFaults(fault)
			r.waitUntilIssuing()
			testutil.RequireNoError(t, testcluster.RetryOverloadRejections(func() error { return checkStatus(test.client, test.rejectedURL, test.usualStatus) }))
		}
	})
	requireEveryPromise(t, result)
	checkEqual(t, "nodes that did not notice their clocks", len(result.UnnoticedClocks), 0)
}
