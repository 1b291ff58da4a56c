package sequencer_test

import (
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
)

func TestRestoreKeepsARevocationThatAReaderOfTheNextLogLacks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isRestoredFirst, isReaderInNextLog bool }{
		"restore-log first": {true, false}, "only abandon": {false, false}, "both readers in log 2": {true, true},
	} {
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

			if test.isReaderInNextLog {
				restoreNewestDisk()
				waitForStatus(cluster, revoked.Serial, sequencerapi.GetFirstEvent(2))
			} else {
				sequencertest.StopNodes(cluster.Replicas...)
				restoreNewestDisk()
			}
			restoreBackup()
			waitForReopening(t, cluster)
			if test.isRestoredFirst {
				restoreLog(t, cluster, reopeningReason)
				waitForHalt(t, cluster, "holds log 2")
			}
			testutil.RequireNoError(t, moveToNextLog(cluster, 1, true))
			restoreLog(t, cluster, "size 1")
			if !revoke(t, cluster, sequencerapi.RevokeRequest{Serial: revoked.Serial, RequestID: 2}).AlreadyRevoked {
				t.Fatal("the revocation was not restored")
			}
			waitForCRLEntry(t, cluster, revoked)
		})
	}
}

func TestKnownIssueRestoreOfAClosedLogWithEmptyReadersEndsDownloads(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	issueFirstCertificate(cluster, shard)
	restoreBackup := snapshotReplicas(cluster, 1)
	delivered := shard.Issue(1)[0]
	cluster.DownloadStandalone(delivered, cluster.Readers...)
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	shard.Issue(1)

	sequencertest.StopNodes(cluster.Replicas...)
	eraseDisks(cluster.Readers...)
	restoreBackup()
	restoreWithLoss := func() {
		waitForHalt(t, cluster, "rollback detected")
		_, err := cluster.NewAdmin().RunRestore(t.Context(), &sequenceradmin.RestoreRequest{AcceptDataLoss: true})
		testutil.RequireNoError(t, err)
	}
	restoreWithLoss()
	waitForHalt(t, cluster, "holds log 2")
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, true))
	waitForHalt(t, cluster, "size 1")
	restoreWithLoss()
	cluster.WaitForCheckpoint(1, 2, cluster.Readers...)
	waitForStatus(cluster, delivered.Serial, 0)
	_, err := readerapi.GetBatch.Call(cluster.Dial(rpc.RoleFrontend, cluster.Readers...), &readerapi.SerialRequest{Serial: delivered.Serial}, sequencertest.Timeout)
	testutil.ExpectFailure(t, err, "abandoned with its log")
}

// Log 1 ends at size 1, with the cosignature of mirror 1. A later policy needs that of mirror 4, which holds size 2.
func TestKnownIssueLogAbandonedBelowTheMirrorsGainsNoCosignature(t *testing.T) {
	replacementTime := time.Now().Add(day)
	cluster, shard := startCluster(t, sequencertest.Options{MirrorCount: 6, Configure: func(config *sequencer.Config) {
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
	waitForHalt(t, cluster, "size 2")
	service := cluster.NewAdmin()
	service.MirrorURLs = nil
	testutil.Must(service.CloseLog(t.Context(), &sequenceradmin.NextLogRequest{LogNumber: 1, Abandon: true, AcceptDataLoss: true}))
	issueWithFirstMirrors(cluster.NewShard(1))
	cluster.StepClock(8 * day)
	policy := cluster.NewPolicy(cluster.Mirrors[1:]...)
	cluster.WaitUntil("log 2 satisfies the policy", func() bool { return verifyPublishedCheckpoint(cluster, policy, "/2/checkpoint") == nil })
	testutil.ExpectFailure(t, verifyPublishedCheckpoint(cluster, policy, "/1/checkpoint"), "cosign")
}
