package sequencer_test

import (
	"errors"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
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

func TestStateRepairKeepsNoBatchRecordOfALostHistory(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(1)
	waitForReplicas(cluster, 1)
	replica, peer := cluster.Replicas[0], cluster.Replicas[1]
	replica.SetIsolated(true)
	shard.Issue(1)
	cluster.WaitUntil("the peer has the second record", func() bool { return peer.Status().CertifiedSize == 2 })

	// An interrupted copy of a snapshot leaves these data beyond the applied state. The lost history had abandoned the log.
	store, peerLog := replica.GetSequencer().Store(), peer.GetSequencer().Store().GetLog(1)
	entries, lost := testutil.Must(peerLog.Tiles.ReadEntries(1, 2)), testutil.Must(peerLog.Batches.Read(1))
	lost.IsAbandoned, lost.Subtrees[0].Cosignatures, lost.Subtrees[1].Cosignatures = true, nil, nil
	testutil.RequireNoError(t, errors.Join(store.WriteCopiedEnd(mtc.NewSerial(1, 2)),
		store.GetLog(1).Tiles.Append(1, entries, tilestore.HashEntries(entries)), store.GetLog(1).Batches.Append(lost), store.Sync()))

	// Without a quorum of other replicas, only the state database is replaced.
	sequencertest.StopNodes(replica, cluster.Replicas[2])
	if flipBits(t, replica.Disk, "/raft", func(path string) bool { return strings.HasPrefix(path, "/raft/state-") }) == 0 {
		t.Fatal("the replica has no state database")
	}
	replica.SetIsolated(false)
	sequencertest.StartNodes(replica)
	cluster.WaitUntil("the replica has the peer's state", func() bool { return replica.Status().CertifiedSize == 2 })
	sequencertest.StartNodes(cluster.Replicas[2])
	waitForReplicas(cluster, 2)
	if stored := testutil.Must(replica.GetSequencer().Store().GetLog(1).Batches.Read(1)); stored.IsAbandoned {
		t.Errorf("the repaired replica has the uncommitted record [%d, %d)", stored.Start, stored.End)
	}
}
