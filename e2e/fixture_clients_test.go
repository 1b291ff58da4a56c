package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// getClientStatePath returns the directory with the snapshot and the monitor state that belong to a fixture.
func getClientStatePath(fixturePath string) string {
	return strings.TrimSuffix(fixturePath, ".tar.zst") + "-clients"
}

// updateClientState runs `mtca snapshot` and `mtca monitor` on the state in directory, and returns their output.
func updateClientState(cluster *testcluster.Cluster, directory string) (snapshotOutput, monitorOutput string) {
	snapshotOutput = cluster.RunCommand("snapshot", "--trust", cluster.TrustConfig, "--log-url", cluster.LogURL,
		"--out", filepath.Join(directory, "snapshot.json"))
	monitorOutput = cluster.RunCommand("monitor", "--trust", cluster.TrustConfig, "--log-url", cluster.LogURL,
		"--state-dir", filepath.Join(directory, "monitor"), "--watch", "test", "--once")
	return snapshotOutput, monitorOutput
}

// checkClientsContinue updates the fixture's snapshot and monitor state, after the log has grown by one entry.
func checkClientsContinue(t *testing.T, cluster *testcluster.Cluster, fixturePath string, stored mtc.Checkpoint) {
	directory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(getClientStatePath(fixturePath))))
	snapshotOutput, monitorOutput := updateClientState(cluster, directory)
	if expected := fmt.Sprintf("checkpoint of size %d ", stored.Size+1); !strings.Contains(snapshotOutput, expected) {
		t.Errorf("the output of mtca snapshot lacks %q:\n%s", expected, snapshotOutput)
	}
	if strings.Count(monitorOutput, " certificate: ") != 1 || !strings.Contains(monitorOutput, "after-upgrade.test") {
		t.Errorf("mtca monitor must report only the new certificate:\n%s", monitorOutput)
	}
}
