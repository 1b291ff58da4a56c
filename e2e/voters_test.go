package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// The tests in this file follow "Change the size of a group" in docs/operation/runbook.md.

func waitForVoters(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	cluster.WaitUntilReady()
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		for _, name := range cluster.ListNames(config.RoleSequencer, config.RoleShard) {
			if warnings := fmt.Sprint(cluster.GetStatus(name).Warnings); strings.Contains(warnings, "the voters are changing") {
				return fmt.Errorf("%s has the warnings %s", name, warnings)
			}
		}
		return nil
	})
}

func TestGroupsGrowAndShrinkUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	load := cluster.StartLoad(t, true)
	nextAddress, oldNames := newAddressSource(cluster), cluster.ListNames()
	addedNames := []string{"sequencer-4", "sequencer-5", "shard-1-4", "shard-1-5"}
	updateCluster(t, cluster, func(settings *config.Cluster) {
		for range 2 {
			for _, replicas := range []*[]config.Machine{&settings.Sequencer.Replicas, &settings.Shards[0].Replicas} {
				*replicas = append(*replicas, config.Machine{Address: nextAddress(), StatusListen: nextAddress()})
			}
		}
	})
	reloadNodes(t, cluster, oldNames...)
	cluster.StartNodes(addedNames...)
	waitForVoters(t, cluster)

	t.Log("Five voters continue with two dead ones, and with a dead and an erased one.")
	cluster.KillNodes("sequencer-1", "sequencer-2", "shard-1-1", "shard-1-2")
	load.WaitForProgress()
	for _, name := range []string{"sequencer-2", "shard-1-2"} {
		testutil.RequireNoError(t, os.RemoveAll(cluster.GetNode(name).DataDirectory))
		cluster.StartNodes(name)
		cluster.WaitUntilReady(name)
	}
	load.WaitForProgress()
	cluster.StartNodes("sequencer-1", "shard-1-1")
	cluster.WaitUntilReady()

	updateCluster(t, cluster, func(settings *config.Cluster) { settings.Sequencer.VoterCount, settings.Shards[0].VoterCount = 3, 3 })
	reloadNodes(t, cluster, cluster.ListNames()...)
	waitForVoters(t, cluster)
	cluster.StopNodes(addedNames...)
	updateCluster(t, cluster, func(settings *config.Cluster) {
		settings.Sequencer.Replicas, settings.Shards[0].Replicas = settings.Sequencer.Replicas[:3], settings.Shards[0].Replicas[:3]
	})
	reloadNodes(t, cluster, oldNames...)

	t.Log("Two of three voters are a quorum.")
	cluster.KillNodes("sequencer-3", "shard-1-3")
	load.WaitForProgress()
	cluster.StartNodes("sequencer-3", "shard-1-3")
	cluster.WaitUntilReady()
	load.Stop()
	auditor{t, cluster.GetNode("frontend-1").ConfigFile}.waitForText([]string{"--event", "configuration-reloaded"}, `"changed_keys":["sequencer.voters"`)
}

func TestReplicaRejectsAFileWithoutOneOfItsVoters(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1", "--replicas", "5")
	// The first replica alone reloads the first edit, so the group still needs the replicas that the second one removes.
	updateCluster(t, cluster, func(settings *config.Cluster) { settings.Shards[0].VoterCount = 3 })
	reloadNodes(t, cluster, "shard-1-1")
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		if warnings := fmt.Sprint(cluster.GetStatus("shard-1-1").Warnings); !strings.Contains(warnings, "from 5 to 3") {
			return fmt.Errorf("the warnings %s do not name the change", warnings)
		}
		return nil
	})
	updateCluster(t, cluster, func(settings *config.Cluster) { settings.Shards[0].Replicas = settings.Shards[0].Replicas[:3] })
	checkCommandFails(t, cluster.Program, []string{"admin", "reload", "--config", cluster.GetNode("shard-1-1").ConfigFile}, "lacks shard-1-5, which still votes")
	obtainCertificate(t, cluster.NewSubscriber(t), "after.test")
}
