package e2e

import (
	"encoding/json/v2"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

func TestDevDescribesItsNodes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	for role, expected := range map[config.Role]int{
		config.RoleFrontend: 2, config.RoleShard: 6, config.RoleSequencer: 3, config.RoleReader: 2, config.RoleMirror: 5, config.RoleWALArchive: 1,
	} {
		if names := cluster.ListNames(role); len(names) != expected {
			t.Errorf("the nodes of the role %s are %q, expected %d", role, names, expected)
		}
	}
	var statuses []nodeapi.Status
	testutil.RequireNoError(t, json.Unmarshal([]byte(cluster.RunCommand("status", "--data-dir", cluster.Directory, "--wait=1m", "--json")), &statuses))
	leaderCounts := map[string]int{}
	for index, node := range cluster.Nodes {
		if status := statuses[index]; status.PID != node.PID || status.Name != node.Name || status.Group != node.Group {
			t.Errorf("the status of %+v is %+v", node, status)
		} else if status.Leader {
			leaderCounts[node.Group]++
		}
		checkPath := func(path string) error {
			response, err := http.Get(strings.TrimSuffix(node.StatusURL, "/status") + path)
			testutil.RequireNoError(t, err)
			response.Body.Close()
			if response.StatusCode != http.StatusOK {
				return fmt.Errorf("%s answers %s with %s", node.Name, path, response.Status)
			}
			return nil
		}
		// A leader may hand over at any time, and a replica is not ready until it knows the next one.
		testutil.WaitUntil(t, testcluster.Timeout, func() error { return checkPath("/ready") })
		for _, path := range []string{"/metrics", "/debug/pprof/", "/debug/pprof/heap", "/debug/pprof/cmdline"} {
			testutil.RequireNoError(t, checkPath(path))
		}
	}
	if actual, expected := fmt.Sprint(leaderCounts), "map[sequencer:1 shard-1:1 shard-2:1]"; actual != expected {
		t.Errorf("the numbers of leaders are %s, expected %s", actual, expected)
	}
	table := cluster.RunCommand("status", "--config", cluster.GetNode("reader-1").ConfigFile, "--wait=1m")
	if count := strings.Count(table, " ready "); count != 14 {
		t.Errorf("reader-1 reports %d ready nodes, expected all 14 that are not mirrors:\n%s", count, table)
	}
}

// waitUntilNodesExit waits until no node of cluster responds.
func waitUntilNodesExit(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		for _, name := range cluster.ListNames() {
			if pid := cluster.GetStatus(name).PID; pid != 0 {
				return fmt.Errorf("%s still runs as process %d", name, pid)
			}
		}
		return nil
	})
}

func TestDevReusesItsDirectory(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	subscriber := cluster.NewSubscriber(t)
	certificates := []*testcluster.Certificate{obtainCertificate(t, subscriber, "first.test")}

	t.Log("SIGINT stops the nodes, a paused one too.")
	cluster.SignalNodes(syscall.SIGSTOP, "mirror-5")
	cluster.Child.Supervisor.Signal(syscall.SIGINT)
	<-cluster.Child.Supervisor.Exited
	if state := cluster.Child.Supervisor.GetState(); !state.Success() {
		t.Errorf("mtca dev ended with %v", state)
	}
	for _, node := range cluster.Nodes {
		if syscall.Kill(node.PID, 0) == nil {
			t.Errorf("%s outlived mtca dev", node.Name)
		}
	}
	if _, err := os.Stat(filepath.Join(cluster.Directory, "endpoints.json")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("endpoints.json of a stopped cluster: %v, expected no file", err)
	}
	cluster.Restart("--shards", "2")
	certificates = append(certificates, obtainCertificate(t, subscriber, "second.test"))

	t.Log("The supervisor outlives its nodes, and restarts none.")
	cluster.KillNodes(cluster.ListNames()...)
	waitUntilNodesExit(t, cluster)
	if state := cluster.Child.Supervisor.GetState(); state != nil {
		t.Fatalf("mtca dev ended with %v after its nodes were killed", state)
	}
	cluster.Restart()

	if runtime.GOOS == "linux" {
		t.Log("The nodes do not outlive a killed supervisor.")
		cluster.Child.Supervisor.Signal(syscall.SIGKILL)
		waitUntilNodesExit(t, cluster)
		cluster.Restart()
	}
	certificates = append(certificates, obtainCertificate(t, subscriber, "third.test"))
	checkOneEntryPerCertificate(t, cluster, certificates)
}
