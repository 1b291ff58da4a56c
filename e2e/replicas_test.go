package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/sim/chaos"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// The tests in this file and in retirement_test.go follow docs/membership.md.

func (r *faultRun) runCommand(arguments ...string) string {
	r.t.Helper()
	return runProgram(r.t, ".", testcluster.BuildProgram(r.t, "mtca"), arguments...)
}

// updateCluster applies edit with `mtca init --update`, without a reload. It returns the added nodes, which are not started, and the removed ones.
func (r *faultRun) updateCluster(edit func(*config.Cluster)) (added, removed []devcluster.Node) {
	r.t.Helper()
	_, arguments := prepareUpdate(r.t, r.GetDirectory(), edit)
	r.runCommand(arguments...)
	added, removed, err := r.AdoptUpdate()
	testutil.RequireNoError(r.t, err)
	return added, removed
}

// changeSetting follows "Change a setting" in the runbook. It returns the results of updateCluster.
func (r *faultRun) changeSetting(edit func(*config.Cluster)) (added, removed []devcluster.Node) {
	r.t.Helper()
	added, removed = r.updateCluster(edit)
	for _, node := range r.Endpoints.Nodes {
		if node.Role == config.RoleMirror || slices.ContainsFunc(added, func(other devcluster.Node) bool { return other.Name == node.Name }) {
			continue
		}
		if output := r.runCommand("admin", "reload", "--config", node.ConfigFile); output != "Reloaded.\n" {
			r.t.Fatalf("reloading %s: %s", node.Name, output)
		}
	}
	return added, removed
}

// checkUpdateIsRefused checks that mtca init refuses edit with the error expected, and changes nothing.
func (r *faultRun) checkUpdateIsRefused(edit func(*config.Cluster), expected string) {
	r.t.Helper()
	recordPath := filepath.Join(r.GetDirectory(), provision.RecordFile)
	record := readText(r.t, recordPath)
	_, arguments := prepareUpdate(r.t, r.GetDirectory(), edit)
	checkCommandFails(r.t, testcluster.BuildProgram(r.t, "mtca"), arguments, expected)
	if readText(r.t, recordPath) != record {
		r.t.Errorf("the refused update has changed %s", recordPath)
	}
}

// waitForVoters waits until every node is ready, and none warns that its voters are changing.
func (r *faultRun) waitForVoters() {
	r.t.Helper()
	testutil.WaitUntil(r.t, testcluster.Timeout, func() error {
		for _, status := range devcluster.CollectStatuses(r.t.Context(), r.Endpoints.Nodes) {
			if !status.Ready || strings.Contains(fmt.Sprint(status.Warnings), "the voters are changing") {
				return fmt.Errorf("%s has the reason %q and the warnings %q", status.Name, status.Reason, status.Warnings)
			}
		}
		return nil
	})
	r.waitForEntries(20)
}

func requireNoFailedOrder(t *testing.T, result *chaos.Result) {
	t.Helper()
	requireEveryPromise(t, result)
	if count := result.Load.Orders.CountMisses(); count > 0 {
		t.Errorf("%d orders failed: %v", count, result.Load.Examples)
	}
}

// editGroups returns an edit that applies editGroup to the replicas of the sequencer and of the first shard.
func editGroups(editGroup func(replicas *[]config.Machine)) func(*config.Cluster) {
	return func(settings *config.Cluster) {
		editGroup(&settings.Sequencer.Replicas)
		editGroup(&settings.Shards[0].Replicas)
	}
}

func TestGroupsGrowAndShrinkUnderLoad(t *testing.T) {
	t.Parallel()
	appendReplica := editGroups(func(replicas *[]config.Machine) {
		*replicas = append(*replicas, config.Machine{Address: testutil.ReserveAddress(t).String(), StatusListen: testutil.ReserveAddress(t).String()})
	})
	markFirstTwo := func(mark func(*config.Machine)) func(*config.Cluster) {
		return editGroups(func(replicas *[]config.Machine) {
			mark(&(*replicas)[0])
			mark(&(*replicas)[1])
		})
	}
	retire := markFirstTwo(func(replica *config.Machine) { replica.Standby, replica.Retired = false, true })
	result := recordFaultRun(t, func(r *faultRun) {
		r.checkUpdateIsRefused(appendReplica, "number of sequencer.replicas = 4: expected 3 or 5")
		added, _ := r.changeSetting(func(settings *config.Cluster) {
			appendReplica(settings)
			appendReplica(settings)
		})
		testutil.RequireNoError(t, r.StartNodes(added...))
		r.waitForVoters()

		t.Log("Five replicas tolerate a dead one and a restart.")
		dead := r.injectFault("kill", "sequencer-1", "shard-1-1")
		r.repairFaults(r.injectFault("kill", "sequencer-2", "shard-1-2"))
		r.waitForEntries(50)
		r.repairFaults(dead)
		r.waitUntilIssuing()

		r.checkUpdateIsRefused(retire, "sequencer-1 still votes")
		r.changeSetting(markFirstTwo(func(replica *config.Machine) { replica.Standby = true }))
		r.waitForVoters()
		_, removed := r.changeSetting(retire)
		for _, node := range removed {
			r.waitForReason([]devcluster.Node{node}, "is not a "+string(node.Role)+" of the cluster file")
		}
		checkCommandFails(t, testcluster.BuildProgram(t, "mtca"), []string{"admin", "revoke", "--config", removed[0].ConfigFile, "--serial", "1/1"}, "refuses this node")
		testutil.RequireNoError(t, r.StopNodes(removed...))

		t.Log("The added replicas are a quorum by themselves, and restore the disk of the last original one.")
		erased := r.injectFault("empty-disk", "sequencer-3", "shard-1-3")
		r.waitForEntries(50)
		r.repairFaults(erased)
		r.waitUntilIssuing()
	}, "--rate=50", "--order-timeout=60s")
	requireNoFailedOrder(t, result)
}

func TestReplicaRefusesAFileWithoutAQuorumOfItsVoters(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	nextAddress, configFile := newAddressSource(cluster), cluster.GetNode("shard-1-3").ConfigFile
	// No node reloads the first edit, so the group still needs the replicas that the second one retires.
	updateCluster(t, cluster, func(settings *config.Cluster) {
		replicas := &settings.Shards[0].Replicas
		for index := range 2 {
			(*replicas)[index].Standby = true
			*replicas = append(*replicas, config.Machine{Address: nextAddress(), StatusListen: nextAddress()})
		}
	})
	updateCluster(t, cluster, func(settings *config.Cluster) {
		settings.Shards[0].Replicas[0].Retired, settings.Shards[0].Replicas[1].Retired = true, true
	})
	checkCommandFails(t, cluster.Program, []string{"admin", "reload", "--config", configFile}, "lacks the replicas [1 2] of shard-1, whose voters are still [1 2 3]")
	obtainCertificate(t, cluster.NewSubscriber(t), "after.test")
}
