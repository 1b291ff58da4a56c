package sequencer_test

import (
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
)

// The other replicas of a restored one are empty until it can give them its log.
func TestReplicaWithoutPeersRepairsFromAReader(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(600)
	waitForReplicas(cluster, 600)
	cluster.WaitForCheckpoint(1, 600, cluster.Readers...)
	replica := cluster.Replicas[0]
	testutil.Must(replica.GetSequencer().ReleaseEntries(t.Context(), 1))
	testutil.RequireNoError(t, replica.GetSequencer().Store().Sync())
	sequencertest.StopNodes(cluster.Replicas...)
	if flipBits(t, replica.Disk, sequencertest.LogDirectory, func(path string) bool { return strings.HasSuffix(path, "0.seg") }) != 1 {
		t.Fatal("the replica has no first segment")
	}
	sequencertest.StartNodes(replica)
	cluster.WaitUntil("the segment is repaired", func() bool {
		store := replica.GetSequencer().Store()
		return store != nil && store.GetLog(1) != nil && store.GetLog(1).Tiles.CheckSegment(0) == nil
	})
}
