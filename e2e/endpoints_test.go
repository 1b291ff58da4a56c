package e2e

import (
	"fmt"
	"path/filepath"
	"regexp"
	"testing"

	"heliotrope.example/mtca/internal/testcluster"
)

func TestEndpointTimingCoversEveryEndpoint(t *testing.T) {
	t.Parallel()
	cluster, simulator := testcluster.Start(t, "--landmark-interval=1s"), testcluster.BuildProgram(t, "mtca-sim")
	shared := []string{"--endpoints", filepath.Join(cluster.Directory, "endpoints.json"), "--accounts=5", "--rate=30"}
	runProgram(t, "", simulator, append([]string{"load", "--duration=1s", "--warm-up=1s", "--retry"}, shared...)...)
	output := runProgram(t, "", simulator, append([]string{"endpoints", "--samples=5", "--frontend-config", cluster.GetNode("frontend-2").ConfigFile}, shared...)...)
	t.Log(output)
	for _, endpoint := range []string{"account update", "evidence", "key change", "landmark download", "renewal information", "revocation"} {
		if !regexp.MustCompile(fmt.Sprintf(`(?m)^%s +5 `, endpoint)).MatchString(output) {
			t.Errorf("the report lacks 5 requests for %q", endpoint)
		}
	}
}
