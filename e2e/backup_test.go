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

// TestRestoreFromBackupCannotFork follows docs/backup.md with archives of data directories, after the loss of every sequencer and shard disk.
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

	cluster.StartNodes(lost...)
	acceptDataLoss(t, cluster, "sequencer-1")
	acceptDataLoss(t, cluster, "shard-1-2")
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
