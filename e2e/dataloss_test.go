package e2e

import (
	"fmt"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// acceptDataLoss waits until one of the named replicas asks for an override, and gives it.
func acceptDataLoss(t *testing.T, cluster *testcluster.Cluster, names ...string) {
	t.Helper()
	var name string
	testutil.WaitUntil(t, testcluster.Timeout, func() (err error) {
		for _, name = range names {
			status := cluster.GetStatus(name)
			if !status.Ready && strings.Contains(status.Reason, "--accept-data-loss") {
				return nil
			}
			err = fmt.Errorf("%s does not wait for an override: ready is %t, with the reason %q", name, status.Ready, status.Reason)
		}
		return err
	})
	cluster.RunCommand("admin", "override-floor", "--config", cluster.GetNode(name).ConfigFile, "--accept-data-loss")
}
