package sequencer_test

import (
	"slices"
	"testing"

	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
)

// The halt raises an alert at once, and a start replays every halt since the last flush.
func TestRestartedReplicaReportsNoHaltThatHasEnded(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	rollBack := snapshotReplicas(cluster, 0)
	shard.Issue(1)
	cluster.WaitForCheckpoint(1, 1, cluster.Readers...)
	rollBack()
	waitForHalt(t, cluster, "rollback detected")
	replica := cluster.Replicas[0]
	_, err := replica.GetSequencer().ReleaseEntries(t.Context(), 1) // It flushes the state.
	testutil.RequireNoError(t, err)
	haltedDisk := replica.BackUp()
	recoverFromHalt(t, cluster, "rollback detected")
	sequencertest.StopNodes(replica)
	replica.Disk = haltedDisk
	replica.SetIsolated(true)
	sequencertest.StartNodes(replica)
	cluster.WaitUntil("the replica has loaded its state", func() bool { return replica.Status().LogNumber == 1 })
	if status := replica.Status(); status.Halted || status.Ready {
		t.Errorf("the status is %+v, expected neither halted nor ready", status)
	}
}

func TestReplicaCopiesALogStoreThatIsDeletedWhileItRuns(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(3)
	waitForReplicas(cluster, 3)
	replica := cluster.Replicas[slices.IndexFunc(cluster.Replicas, func(node *sequencertest.Node) bool { return !node.Status().Leader })]
	testutil.RequireNoError(t, replica.Disk.RemoveAll(sequencertest.LogDirectory))
	shard.Issue(5000) // enough for the replicas to synchronize their stores
	cluster.WaitUntil("the replica has a log store", func() bool {
		_, err := replica.Disk.Stat(sequencertest.LogDirectory)
		return err == nil
	})
	waitForReplicas(cluster, 5003)
}
