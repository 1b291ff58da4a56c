package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

func TestShardThatLostItsDisksAndItsArchiveWaitsForOperator(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	replicas := cluster.ListNames(config.RoleShard)
	// A failed order ends the test, so none may fail because of a reused sequence number.
	certificates := cluster.StartLoad(t, false).Stop()

	// The replicas cannot tell that all disks are lost, but the sequencer can.
	lost := append(cluster.ListNames(config.RoleWALArchive), replicas...)
	eraseDisks(t, cluster, lost...)
	cluster.StartNodes(lost...)
	acceptDataLoss(t, cluster, replicas...)
	cluster.WaitUntilReady()

	// The survivor is missing acknowledged orders.
	cluster.KillNodes(replicas[0])
	cluster.WaitForLeader("shard-1")
	certificates = append(certificates, obtainCertificate(t, cluster.NewSubscriber(t), "before-the-loss.test"))
	eraseDisks(t, cluster, append(cluster.ListNames(config.RoleWALArchive), replicas[1:]...)...)
	cluster.StartNodes(lost...)
	acceptDataLoss(t, cluster, replicas[0])
	cluster.WaitUntilReady()
	checkOneEntryPerCertificate(t, cluster, slices.Concat(certificates, cluster.StartLoad(t, false).Stop()))
}

// eraseDisks kills the named nodes, and deletes their data directories.
func eraseDisks(t *testing.T, cluster *testcluster.Cluster, names ...string) {
	t.Helper()
	cluster.KillNodes(names...)
	for _, name := range names {
		testutil.RequireNoError(t, os.RemoveAll(cluster.GetNode(name).DataDirectory))
	}
}

// acceptDataLoss waits until one of the named replicas asks for a recovery, runs that, and returns its output.
func acceptDataLoss(t *testing.T, cluster *testcluster.Cluster, names ...string) string {
	t.Helper()
	var name string
	testutil.WaitUntil(t, testcluster.Timeout, func() (err error) {
		for _, name = range names {
			status := cluster.GetStatus(name)
			if !status.Ready && strings.Contains(status.Reason, raftgroup.OverrideAdvice) {
				return nil
			}
			err = fmt.Errorf("%s does not wait for an override: ready is %t, with the reason %q", name, status.Ready, status.Reason)
		}
		return err
	})
	return cluster.RunCommand("admin", "recover", "--yes", "--config", cluster.GetNode(name).ConfigFile)
}
