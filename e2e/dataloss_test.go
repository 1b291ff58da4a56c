package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

func TestShardThatLostItsDisksWaitsForOperator(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	replicas := cluster.ListNames(config.RoleShard)
	eraseDisks := func(names ...string) {
		cluster.KillNodes(names...)
		for _, name := range names {
			testutil.RequireNoError(t, os.RemoveAll(cluster.GetNode(name).DataDirectory))
		}
	}
	// A failed order ends the test, so none may fail because of a reused sequence number.
	certificates := cluster.StartLoad(t, false).Stop()

	// The replicas cannot tell that all disks are lost, but the sequencer can.
	eraseDisks(replicas...)
	cluster.StartNodes(replicas...)
	acceptDataLoss(t, cluster, replicas...)
	cluster.WaitUntilReady()

	// The survivor lacks acknowledged orders.
	cluster.KillNodes(replicas[0])
	cluster.WaitForLeader("shard-1")
	certificates = append(certificates, obtainCertificate(t, cluster.NewSubscriber(t), "before-the-loss.test"))
	eraseDisks(replicas[1:]...)
	cluster.StartNodes(replicas...)
	acceptDataLoss(t, cluster, replicas[0])
	cluster.WaitUntilReady()
	checkOneEntryPerCertificate(t, cluster, slices.Concat(certificates, cluster.StartLoad(t, false).Stop()))
}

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
