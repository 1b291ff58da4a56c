package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// oldMachine is a node that runs from a directory of its own, which mtca init does not update.
type oldMachine struct {
	t                   *testing.T
	program, configFile string
	process             *devcluster.Process
}

// moveToOldMachine stops the node called name and gives its keys and its disk to the result.
func moveToOldMachine(t *testing.T, cluster *testcluster.Cluster, name string) *oldMachine {
	cluster.StopNodes(name)
	directory := t.TempDir()
	runProgram(t, cluster.Directory, "cp", "-a", name, directory)
	runProgram(t, cluster.Directory, "rm", "-r", cluster.GetNode(name).DataDirectory)
	return &oldMachine{t: t, program: cluster.Program, configFile: filepath.Join(directory, name, provision.NodeFile)}
}

func (m *oldMachine) restart() {
	if m.process != nil {
		m.process.Stop(0)
	}
	process := testutil.Must(devcluster.StartProcess([]string{m.program, "serve", "--config", m.configFile}, m.configFile+".log"))
	m.t.Cleanup(func() { process.Stop(0) })
	m.process = process
}

// waitForStatus waits until the node is ready or, unless expectedReason is empty, not ready for that reason.
func (m *oldMachine) waitForStatus(expectedReason string) {
	m.t.Helper()
	statusURL := testutil.Must(config.LoadNode(m.configFile)).GetStatusBaseURL() + "/status"
	testutil.WaitUntil(m.t, testcluster.Timeout, func() error {
		status, err := nodeapi.FetchStatus(m.t.Context(), statusURL)
		if err == nil && (status.Ready != (expectedReason == "") || !strings.Contains(status.Reason, expectedReason)) {
			err = fmt.Errorf("%s has ready = %v and the reason %q, expected %q", status.Name, status.Ready, status.Reason, expectedReason)
		}
		return err
	})
}

func TestReplacedMachineLosesItsAuthority(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	issued := obtainCertificate(t, cluster.NewSubscriber(t), "issued.test")
	nextAddress := newAddressSource(cluster)
	checkCannotRevoke := func(old *oldMachine) {
		t.Helper()
		checkCommandFails(t, cluster.Program, []string{"admin", "revoke", "--config", old.configFile, "--serial", formatSerial(issued)}, "refuses this node")
	}

	t.Log("Three running machines get new addresses, and a fourth leaves the cluster.")
	causes := map[string]string{
		"sequencer-1": "was replaced", "shard-1-1": "was replaced", "reader-2": "was replaced", "frontend-2": "is not a frontend of the cluster file",
	}
	oldMachines := map[string]*oldMachine{}
	for name := range causes {
		old := moveToOldMachine(t, cluster, name)
		old.restart()
		old.waitForStatus("")
		oldMachines[name] = old
	}
	updateCluster(t, cluster, func(settings *config.Cluster) {
		settings.Sequencer.Replicas[0] = config.Machine{Address: nextAddress(), StatusListen: nextAddress()}
		settings.Shards[0].Replicas[0] = config.Machine{Address: nextAddress(), StatusListen: nextAddress()}
		settings.Readers[1] = config.Machine{Address: nextAddress(), StatusListen: nextAddress(), PublicListen: nextAddress()}
		settings.Frontends = settings.Frontends[:1]
	})
	reloadNodes(t, cluster, slices.DeleteFunc(cluster.ListNames(), func(name string) bool { return causes[name] != "" })...)
	checkCannotRevoke(oldMachines["sequencer-1"])
	for name, old := range oldMachines {
		old.waitForStatus(causes[name]) // on connections that were open
		old.restart()
		old.waitForStatus(causes[name])
	}
	checkCannotRevoke(oldMachines["sequencer-1"])
	cluster.StartNodes("sequencer-1", "shard-1-1", "reader-2")
	cluster.WaitUntilReady()
	output, _ := exec.CommandContext(t.Context(), cluster.Program, "status", "--config", cluster.GetNode("frontend-1").ConfigFile).CombinedOutput()
	for name, cause := range causes {
		if expected := name + " of generation 0 on [127.0.0.1] " + cause; !strings.Contains(string(output), expected) {
			t.Errorf("mtca status does not show %q:\n%s", expected, output)
		}
	}

	t.Log("A machine is replaced at the same address, and no peer reloads.")
	old := moveToOldMachine(t, cluster, "sequencer-2")
	settings := testutil.Must(config.LoadNode(old.configFile))
	settings.Listen = config.Listen{Internal: nextAddress(), Status: nextAddress()}
	writeText(t, old.configFile, string(testutil.Must(settings.Marshal())))
	clusterFile := filepath.Join(t.TempDir(), "cluster.toml")
	testutil.RequireNoError(t, os.WriteFile(clusterFile, testutil.Must(os.ReadFile(filepath.Join(cluster.Directory, provision.RecordFile))), 0o644))
	cluster.RunCommand("init", "--cluster", clusterFile, "--out", cluster.Directory, "--update", "--replace", "sequencer-2")
	cluster.StartNodes("sequencer-2")
	cluster.WaitUntilReady()
	old.restart()
	old.waitForStatus("was replaced by generation 1")
	checkCannotRevoke(old)

	if output := runSequencerCommand(cluster, "revoke", "--serial", formatSerial(issued)); !strings.HasPrefix(output, "Revoked") {
		t.Errorf("the replacement printed %q, expected the first revocation", output)
	}
	obtainCertificate(t, cluster.NewSubscriber(t), "after.test")
	auditor{t, cluster.GetNode("frontend-1").ConfigFile}.waitForText([]string{"--event", "peer-rejected"}, "was replaced by generation 1")
}

func TestRetiredFrontendLeavesNoEntryInTheStatus(t *testing.T) {
	t.Parallel()
	s := testcluster.Start(t, "--frontends=3", "--shards=1")
	reloadOthers := func() {
		reloadNodes(t, s, slices.DeleteFunc(s.ListNames(config.RoleFrontend, config.RoleShard, config.RoleSequencer, config.RoleReader),
			func(name string) bool { return name == "frontend-2" })...)
	}
	s.StopNodes("frontend-2", "frontend-3")
	var last config.Machine
	updateCluster(t, s, func(cluster *config.Cluster) { last, cluster.Frontends = cluster.Frontends[2], cluster.Frontends[:2] })
	reloadOthers()
	updateCluster(t, s, func(cluster *config.Cluster) { cluster.Frontends[1] = last })
	reloadOthers()
	s.StartNodes("frontend-2")
	s.RunCommand("status", "--config", s.GetNode("frontend-1").ConfigFile, "--wait=1m")
}
