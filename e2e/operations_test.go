package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// The tests in this file follow docs/operation/runbook.md under a load whose subscribers give up at the first error.

// updateCluster applies edit to the cluster file with `mtca init --update`, and lists new nodes in cluster.
func updateCluster(t *testing.T, cluster *testcluster.Cluster, edit func(*config.Cluster)) {
	t.Helper()
	settings, err := config.LoadCluster(filepath.Join(cluster.Directory, provision.RecordFile))
	testutil.RequireNoError(t, err)
	edit(settings)
	text, err := settings.Marshal()
	testutil.RequireNoError(t, err)
	path := filepath.Join(t.TempDir(), "cluster.toml")
	testutil.RequireNoError(t, os.WriteFile(path, text, 0o644))
	cluster.RunCommand("init", "--cluster", path, "--out", cluster.Directory, "--update")

	updated, err := devcluster.DescribeCluster(settings, cluster.Directory, cluster.Program)
	testutil.RequireNoError(t, err)
	for index, node := range updated.Nodes {
		if slices.Contains(cluster.ListNames(), node.Name) {
			updated.Nodes[index].PID = cluster.GetNode(node.Name).PID
		}
	}
	cluster.Nodes, cluster.ReaderLogURLs = updated.Nodes, updated.ReaderLogURLs
}

// reloadNodes reloads the named nodes, and checks that none needs a restart.
func reloadNodes(t *testing.T, cluster *testcluster.Cluster, names ...string) {
	t.Helper()
	cluster.AllowLostNonces()
	for _, name := range names {
		if output := cluster.RunCommand("admin", "reload", "--config", cluster.GetNode(name).ConfigFile); output != "Reloaded.\n" {
			t.Fatalf("reloading %s: %s", name, output)
		}
	}
}

// restartNodes restarts the named nodes in turn, and calls whileStopped for each.
func restartNodes(cluster *testcluster.Cluster, load *testcluster.Load, names []string, whileStopped func(name string)) {
	for _, name := range names {
		cluster.StopNodes(name)
		whileStopped(name)
		cluster.StartNodes(name)
		cluster.WaitUntilReady()
	}
	load.WaitForProgress()
}

// newAddressSource returns a function that returns a different free address of cluster on each call.
func newAddressSource(cluster *testcluster.Cluster) func() string {
	port := cluster.BasePort + testcluster.FreePortOffset
	return func() string {
		port++
		return fmt.Sprintf("127.0.0.1:%d", port)
	}
}

func TestAddNodesUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	load := cluster.StartLoad(t, false)
	nextAddress := newAddressSource(cluster)
	frontendAddress, oldNames := nextAddress(), cluster.ListNames()
	updateCluster(t, cluster, func(settings *config.Cluster) {
		settings.Frontends = append(settings.Frontends, config.Machine{Address: nextAddress(), StatusListen: nextAddress(), PublicListen: frontendAddress})
		settings.Readers = append(settings.Readers, config.Machine{Address: nextAddress(), StatusListen: nextAddress(), PublicListen: nextAddress()})
		shard := config.Shard{Standby: true}
		for range 3 {
			shard.Replicas = append(shard.Replicas, config.Machine{Address: nextAddress(), StatusListen: nextAddress()})
		}
		settings.Shards = append(settings.Shards, shard)
	})
	cluster.StartNodes("frontend-3", "reader-3", "shard-2-1", "shard-2-2", "shard-2-3")
	reloadNodes(t, cluster, oldNames...)
	cluster.WaitUntilReady()
	cluster.LoadBalancer.AddAddress(frontendAddress)
	load.WaitForProgress()
	hasNewShardIssued := func() bool {
		return !strings.Contains(fetchMetrics(t, cluster.GetNode(cluster.WaitForLeader("shard-2"))), "\nmtca_shard_certified_entries_total 0\n")
	}
	if hasNewShardIssued() {
		t.Error("the standby shard has issued certificates")
	}

	updateCluster(t, cluster, func(settings *config.Cluster) { settings.Shards[1].Standby = false })
	for _, name := range cluster.ListNames(config.RoleFrontend) {
		reloadNodes(t, cluster, name)
		load.WaitForProgress() // Meanwhile the frontends disagree on the number of shards.
	}

	t.Log("The new frontend and reader carry the load alone.")
	cluster.StopNodes("frontend-1", "frontend-2", "reader-1", "reader-2")
	load.WaitForProgress()
	certificates := load.Stop()
	if !hasNewShardIssued() {
		t.Error("the new shard has issued no certificate")
	}
	cluster.StartNodes("reader-1", "reader-2")
	checkOneEntryPerCertificate(t, cluster, certificates)
}

func TestReplaceMachinesUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	load := cluster.StartLoad(t, false)
	nextAddress := newAddressSource(cluster)
	for _, group := range []string{"sequencer", "shard-1"} {
		dead := cluster.GetNode(cluster.WaitForLeader(group))
		cluster.KillNodes(dead.Name)
		testutil.RequireNoError(t, os.RemoveAll(dead.DataDirectory))
		load.WaitForProgress()

		updateCluster(t, cluster, func(settings *config.Cluster) {
			member, _ := settings.FindMember(dead.Name)
			replicas := settings.Sequencer.Replicas
			if member.Role == config.RoleShard {
				replicas = settings.Shards[member.ShardIndex].Replicas
			}
			// Another host name needs another certificate.
			replicas[member.Number-1] = config.Machine{Address: strings.Replace(nextAddress(), "127.0.0.1", "localhost", 1), StatusListen: nextAddress()}
		})
		cluster.StartNodes(dead.Name)
		others := slices.DeleteFunc(cluster.ListNames(), func(name string) bool { return name == dead.Name })
		reloadNodes(t, cluster, others...)
		cluster.WaitUntilReady()

		// Without one of the other two replicas, nothing commits unless the replacement takes part.
		other := others[slices.IndexFunc(others, func(name string) bool { return cluster.GetNode(name).Group == group })]
		restartNodes(cluster, load, []string{other}, func(string) { load.WaitForProgress() })
	}
	checkOneEntryPerCertificate(t, cluster, load.Stop())
}

func TestRetireFirstOfTwoFrontendsAndReadersUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	load := cluster.StartLoad(t, false)
	nextAddress, retiredNames := newAddressSource(cluster), []string{"frontend-1", "reader-1"}
	cluster.StopNodes(retiredNames...)
	for _, name := range retiredNames {
		testutil.RequireNoError(t, os.RemoveAll(cluster.GetNode(name).DataDirectory))
	}
	frontendAddress := nextAddress()
	updateCluster(t, cluster, func(settings *config.Cluster) {
		settings.Frontends[0] = config.Machine{Address: nextAddress(), StatusListen: nextAddress(), PublicListen: frontendAddress}
		settings.Readers[0] = config.Machine{Address: nextAddress(), StatusListen: nextAddress(), PublicListen: nextAddress()}
	})
	reloadNodes(t, cluster, slices.DeleteFunc(cluster.ListNames(), func(name string) bool { return slices.Contains(retiredNames, name) })...)
	load.WaitForProgress()
	cluster.StartNodes(retiredNames...)
	cluster.WaitUntilReady()
	cluster.LoadBalancer.AddAddress(frontendAddress)

	cluster.StopNodes("frontend-2", "reader-2")
	updateCluster(t, cluster, func(settings *config.Cluster) {
		settings.Frontends, settings.Readers = settings.Frontends[:1], settings.Readers[:1]
	})
	reloadNodes(t, cluster, cluster.ListNames()...)
	load.WaitForProgress()
	cluster.RunCommand("status", "--config", cluster.GetNode("frontend-1").ConfigFile, "--wait=1m")
	checkOneEntryPerCertificate(t, cluster, load.Stop())
}

func TestRollingRestartOntoNewBinaryUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	const newVersion = "v9.9.9"
	newProgram := filepath.Join(t.TempDir(), "mtca")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", newProgram,
		"-ldflags=-s -X heliotrope.example/mtca/internal/telemetry.version="+newVersion, "../cmd/mtca").CombinedOutput()
	if err != nil {
		t.Fatalf("building the new binary: %v\n%s", err, output)
	}
	load := cluster.StartLoad(t, false)
	restartNodes(cluster, load, cluster.ListNames(), func(name string) { cluster.GetNode(name).Command[0] = newProgram })
	checkOneEntryPerCertificate(t, cluster, load.Stop())
	for _, name := range cluster.ListNames() {
		if version := cluster.GetStatus(name).Version; version != newVersion {
			t.Errorf("%s runs version %s, expected %s", name, version, newVersion)
		}
	}
}

func TestRotateInternalTLSUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	load := cluster.StartLoad(t, false)
	rootsPath := filepath.Join(cluster.Directory, "reader-1", "internal-roots.pem")
	oldRoots, err := os.ReadFile(rootsPath)
	testutil.RequireNoError(t, err)
	for _, step := range []string{"add-root", "renew", "retire-roots"} {
		cluster.RunCommand("admin", "rotate-tls", "--dir", cluster.Directory, step)
		reloadNodes(t, cluster, cluster.ListNames()...)
		load.WaitForProgress()
	}
	newRoots, err := os.ReadFile(rootsPath)
	testutil.RequireNoError(t, err)
	if bytes.Contains(newRoots, oldRoots) {
		t.Fatalf("%s still holds the old root", rootsPath)
	}
	// A restarted node knows the new root only, so it connects only to peers that use their reloaded certificates.
	restartNodes(cluster, load, []string{"sequencer-1", "shard-1-1", "reader-1", "frontend-1"}, func(string) {})
	cluster.RunCommand("status", "--config", cluster.GetNode("frontend-2").ConfigFile, "--wait=1m")
	checkOneEntryPerCertificate(t, cluster, load.Stop())
}
