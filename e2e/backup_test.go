package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// TestRestoreFromBackupCannotFork follows docs/operation/recovery.md after the loss of every sequencer and shard disk.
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

	eraseDisks(t, cluster, cluster.ListNames(config.RoleWALArchive, config.RoleSequencer, config.RoleShard)...)
	for _, name := range []string{"sequencer-1", "shard-1-1"} {
		testutil.RequireNoError(t, os.Mkdir(cluster.GetNode(name).DataDirectory, 0o700))
		runProgram(t, cluster.GetNode(name).DataDirectory, "tar", "-xf", filepath.Join(backups, name+".tar"))
	}

	cluster.StartNodes("wal-archive-1", "shard-1-1")
	waitUntilResponding(t, cluster, "shard-1-1")
	cluster.RunCommand("admin", "recover", "--yes", "--config", cluster.GetNode("shard-1-1").ConfigFile)
	cluster.StartNodes("shard-1-2", "shard-1-3")
	cluster.WaitForLeader("shard-1")

	cluster.StartNodes(cluster.ListNames(config.RoleSequencer)...)
	if output := acceptDataLoss(t, cluster, "sequencer-1"); !strings.Contains(output, fmt.Sprint("Log 1 is closed with ", sizeBeforeLoss, " entries")) {
		t.Fatalf("recover printed %q, expected that log 1 is closed with %d entries", output, sizeBeforeLoss)
	}
	cluster.WaitUntilReady()

	checkNextLogHasOnly(t, append(cluster.StartLoad(t, false).Stop(), obtainCertificate(t, subscriber, "restored-account.test")))
	checkOneEntryPerCertificate(t, cluster, certificates)
}

// waitUntilResponding waits until the role of the named node has started, ready or not.
func waitUntilResponding(t *testing.T, cluster *testcluster.Cluster, name string) {
	t.Helper()
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		if status := cluster.GetStatus(name); status.PID == 0 || status.Reason == "starting" {
			return fmt.Errorf("%s has not started: %s", name, status.Reason)
		}
		return nil
	})
}
