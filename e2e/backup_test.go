package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// TestRestoreFromBackupCannotFork follows docs/runbook.md after the loss of every sequencer and shard disk.
func TestRestoreFromBackupCannotFork(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	subscriber := cluster.NewSubscriber(t)
	load := cluster.StartLoad(t, false)
	backups := t.TempDir()
	restartNodes(cluster, load, []string{"sequencer-1", "shard-1-1"}, func(name string) {
		runProgram(t, cluster.GetNode(name).DataDirectory, "tar", "-cf", filepath.Join(backups, name+".tar"), ".")
	})
	certificates := load.Stop() // The newest of them are in no backup.
	sizeBeforeLoss := cluster.WaitUntilLogged(certificates).Size

	lost := cluster.ListNames(config.RoleSequencer, config.RoleShard)
	cluster.KillNodes(lost...)
	for _, name := range lost {
		testutil.RequireNoError(t, os.RemoveAll(cluster.GetNode(name).DataDirectory))
	}
	for _, name := range []string{"sequencer-1", "shard-1-1"} {
		testutil.RequireNoError(t, os.Mkdir(cluster.GetNode(name).DataDirectory, 0o700))
		runProgram(t, cluster.GetNode(name).DataDirectory, "tar", "-xf", filepath.Join(backups, name+".tar"))
	}

	cluster.StartNodes("shard-1-1")
	waitUntilAnswering(t, cluster, "shard-1-1")
	cluster.RunCommand("admin", "override-floor", "--config", cluster.GetNode("shard-1-1").ConfigFile, "--accept-data-loss")
	cluster.StartNodes("shard-1-2", "shard-1-3")
	cluster.WaitForLeader("shard-1")

	cluster.StartNodes(cluster.ListNames(config.RoleSequencer)...)
	acceptDataLoss(t, cluster, "sequencer-1")
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		status := cluster.GetStatus("sequencer-1")
		if details, _ := status.Details.(map[string]any); details["halted"] != true || status.Ready {
			return fmt.Errorf("the restored sequencer has not halted: %+v", status)
		}
		return nil
	})
	if size := cluster.WaitUntilLogged(certificates).Size; size != sizeBeforeLoss {
		t.Fatalf("the published log went from %d to %d entries while the sequencer was behind", sizeBeforeLoss, size)
	}
	cluster.RunCommand("admin", "restore-log", "--config", cluster.GetNode("sequencer-1").ConfigFile)
	cluster.WaitUntilReady()

	certificates = append(certificates, obtainCertificate(t, subscriber, "restored-account.test"))
	certificates = append(certificates, cluster.StartLoad(t, false).Stop()...)
	checkOneEntryPerCertificate(t, cluster, certificates)
}

// waitUntilAnswering waits until the role of the named node has started, ready or not.
func waitUntilAnswering(t *testing.T, cluster *testcluster.Cluster, name string) {
	t.Helper()
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		if status := cluster.GetStatus(name); status.PID == 0 || status.Reason == "starting" {
			return fmt.Errorf("%s has not started: %s", name, status.Reason)
		}
		return nil
	})
}
