package sequencer_test

import (
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
)

func TestRestoreKeepsARevocationMissingFromAReaderOfTheNextLog(t *testing.T) {
	t.Parallel()
	for name, isReaderInNextLog := range map[string]bool{"one reader in log 2": false, "both readers in log 2": true} {
		t.Run(name, func(t *testing.T) {
			cluster, shard, restoreBackup := backUpLostMove(t, false)
			revoked := shard.Orders[0]
			restoreReaders := backUp(cluster.Readers...)
			waitForStatus(cluster, revoked.Serial, revoke(t, cluster, sequencerapi.RevokeRequest{Serial: revoked.Serial, RequestID: 1}).NextEvent)
			restoreNewestDisk := backUp(cluster.Readers[1])

			// The readers lose the revocation, and follow the backup to log 2.
			sequencertest.StopNodes(cluster.Replicas...)
			restoreReaders()
			restoreBackup()
			cluster.WaitForCheckpoint(2, 1, slices.Concat(cluster.Readers, cluster.Mirrors)...)
			waitForStatus(cluster, revoked.Serial, sequencerapi.GetFirstEvent(2))

			if isReaderInNextLog {
				restoreNewestDisk()
				waitForStatus(cluster, revoked.Serial, sequencerapi.GetFirstEvent(2))
			} else {
				sequencertest.StopNodes(cluster.Replicas...)
				restoreNewestDisk()
			}
			restoreBackup()
			recoverFromHalt(t, cluster, "rollback detected")
			if !revoke(t, cluster, sequencerapi.RevokeRequest{Serial: revoked.Serial, RequestID: 2}).AlreadyRevoked {
				t.Fatal("the revocation was not restored")
			}
			waitForCRLEntry(t, cluster, revoked)
		})
	}
}

// The backup ends at size 1, with the cosignature of mirror 1. A later policy needs that of mirror 4, which stores size 2.
func TestArchiveLeavesNoLogBelowTheMirrors(t *testing.T) {
	replacementTime := time.Now().Add(day)
	cluster, shard := startArchivedCluster(t, sequencertest.Options{MirrorCount: 6, Configure: func(config *sequencer.Config) {
		config.Mirrors[0].Until, config.Mirrors[5].From = replacementTime, replacementTime
	}})
	issueWithFirstMirrors := func(shard *sequencertest.Shard) {
		cluster.WaitForLeader()
		sequencertest.StopNodes(cluster.Mirrors[3:]...)
		shard.Issue(1)
		sequencertest.StartNodes(cluster.Mirrors[3:]...)
	}
	issueWithFirstMirrors(shard)
	waitForReplicas(cluster, 1)
	restoreBackup := snapshotReplicas(cluster, 1)
	shard.Issue(1)
	cluster.WaitForCheckpoint(1, 2, cluster.Mirrors...)
	sequencertest.StopNodes(cluster.Replicas...)
	eraseDisks(cluster.Readers...)
	restoreBackup()
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	issueWithFirstMirrors(cluster.NewShard(1))
	cluster.StepClock(8 * day)
	policy := cluster.NewPolicy(cluster.Mirrors[1:]...)
	cluster.WaitUntil("log 2 satisfies the policy", func() bool { return verifyPublishedCheckpoint(cluster, policy, "/2/checkpoint") == nil })
	cluster.WaitUntil("log 1 satisfies the policy", func() bool { return verifyPublishedCheckpoint(cluster, policy, "/1/checkpoint") == nil })
}
