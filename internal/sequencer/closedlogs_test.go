package sequencer_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

const reopeningReason = "log 1 is open again"

// backUpLostMove returns a function that restores a move to log 2 which no other node has seen, as if it were uncommitted.
// The cluster continues log 1 after the first order of shard. Its second order is sealed only in the backup: in log 1
// if isAbandoned, and otherwise in log 2.
func backUpLostMove(t *testing.T, isAbandoned bool) (cluster *sequencertest.Cluster, shard *sequencertest.Shard, restoreBackup func()) {
	filter := new(submissionFilter)
	cluster, shard = startCluster(t, filter.getOptions())
	issueFirstCertificate(cluster, shard)
	undoMove := snapshotReplicas(cluster, 1)
	sequencertest.StopNodes(cluster.Readers...)
	filter.isBlocking.Store(true)
	var size uint64
	if isAbandoned {
		shard.Submit(shard.Finalize(1))
		waitForSeal(cluster, 2)
	}
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, isAbandoned))
	for _, replica := range cluster.Replicas {
		cluster.WaitUntil(replica.Name+" has log 2", func() bool { return replica.Status().LogNumber == 2 })
	}
	if !isAbandoned {
		size = 1
		shard.Submit(shard.Finalize(1))
		waitForSeal(cluster, size)
	}
	restoreBackup = snapshotReplicas(cluster, size)
	filter.stopBlocking(cluster)
	undoMove()
	sequencertest.StartNodes(cluster.Readers...)
	return cluster, shard, restoreBackup
}

func TestBackupWithALostMoveLosesNoRevocation(t *testing.T) {
	cluster, shard, restoreBackup := backUpLostMove(t, false)
	revoked := shard.Orders[0]
	waitForStatus(cluster, revoked.Serial, revoke(t, cluster, sequencerapi.RevokeRequest{Serial: revoked.Serial, RequestID: 1}).NextEvent)
	restoreBackup()
	waitForReopening(t, cluster)
	recoverFromHalt(t, cluster, reopeningReason)
	if !revoke(t, cluster, sequencerapi.RevokeRequest{Serial: revoked.Serial, RequestID: 2}).AlreadyRevoked {
		t.Error("the revocation was not restored")
	}
	// The stores still contain the backup's entry of log 2.
	backUp(cluster.Replicas...) // The new move passes the comparison.
	checkConsecutive(t, cluster.NewShard(1).Issue(1), mtc.NewSerial(2, 0))
	backUp(cluster.Replicas...)
	resubmitOrders(t, shard, mtc.NewSerial(2, 1))
}

func waitForReopening(t *testing.T, cluster *sequencertest.Cluster) {
	t.Helper()
	cluster.WaitForStatus("the sequencer has halted", func(status sequencer.Status) bool {
		if status.Ready {
			t.Fatalf("the sequencer continues log %d without what it lost of log 1", status.LogNumber)
		}
		return status.Halted
	})
	waitForHalt(t, cluster, reopeningReason)
}

func resubmitOrders(t *testing.T, shard *sequencertest.Shard, expected mtc.Serial) {
	t.Helper()
	shard.Submit(shard.Orders[1:])
	shard.AwaitCertified(shard.Orders)
	checkConsecutive(t, shard.Orders[1:], expected)
}

func TestBackupWithALostAbandonmentSignsNoSecondRoot(t *testing.T) {
	for name, hasReaders := range map[string]bool{"published": true, "only on mirrors": false} {
		t.Run(name, func(t *testing.T) {
			cluster, _, restoreBackup := backUpLostMove(t, true)
			if cluster.WaitForLeader(); !hasReaders {
				setIsolated(true, cluster.Readers...)
			}
			cluster.NewShard(1).Issue(1)
			if hasReaders {
				cluster.WaitForCheckpoint(1, 2, cluster.Readers...)
			}
			restoreBackup()
			setIsolated(false, cluster.Readers...)
			waitForReopening(t, cluster)
			testutil.RequireNoError(t, runRecovery(cluster.NewAdmin(), omitNodes()))
			checkConsecutive(t, cluster.NewShard(2).Issue(1), mtc.NewSerial(2, 0))
			checkSealedSize(t, cluster, 1)
		})
	}
}

func TestBackupWithALostMoveIsComparedAfterALaterMove(t *testing.T) {
	cluster, shard, restoreBackup := backUpLostMove(t, false)
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: shard.Orders[0].Serial})
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	resubmitOrders(t, shard, mtc.NewSerial(2, 0))
	shard.Issue(1)
	cluster.WaitForCheckpoint(2, 2, slices.Concat(cluster.Readers, cluster.Mirrors)...)
	sequencertest.StopNodes(cluster.Readers...)
	restoreBackup()
	requireLeaderAwaits(t, cluster, "reader 1") // A halt for the mirrors' log 2 would leave log 1 closed.
	sequencertest.StartNodes(cluster.Readers...)
	waitForReopening(t, cluster)
	recoverFromHalt(t, cluster, reopeningReason)
	checkConsecutive(t, shard.Issue(1), mtc.NewSerial(3, 0))
	eraseDisks(cluster.Readers...)
	cluster.CheckCertificates(shard.Orders...)
	waitForCRLEntry(t, cluster, shard.Orders[0])
}

// The backup has a move to log 2 that ended a halt, and that no other node has seen. The cluster continued log 1
// instead, and then revoked a certificate.
func TestLostMoveAfterAHaltLosesNoRevocation(t *testing.T) {
	for name, losesEntries := range map[string]bool{"entries restored": false, "entries lost": true} {
		t.Run(name, func(t *testing.T) {
			var isHeadBlocked atomic.Bool
			cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
				redirectReaderCalls(config, readerapi.GetStoredHead.ID(), failWhile(&isHeadBlocked))
			}})
			issueFirstCertificate(cluster, shard)
			rollBack := snapshotReplicas(cluster, 1)
			revoked := shard.Issue(1)[0]
			cluster.WaitForCheckpoint(1, 2, cluster.Readers...)
			undoHalt := backUp(cluster.Replicas...)
			isHeadBlocked.Store(true) // The leader of log 2 stays unverified, so readers do not follow it.
			rollBack()
			waitForHalt(t, cluster, "size 2")
			service, request := cluster.NewAdmin(), omitNodes()
			if losesEntries {
				request = omitNodes(slices.Concat(cluster.Mirrors, cluster.Readers)...)
			}
			ctx, cancel := context.WithCancel(t.Context())
			service.Sequencer = redirectingCaller{service.Sequencer, sequencerapi.MoveToNextLog.ID(), func(original rpc.Caller) rpc.Caller {
				cancel() // The command ends after the move.
				return original
			}}
			if _, err := service.Recover(ctx, &request); !errors.Is(err, context.Canceled) {
				t.Fatalf("the recovery ended with %v, expected the cancellation", err)
			}
			for _, replica := range cluster.Replicas {
				cluster.WaitUntil(replica.Name+" has log 2", func() bool { return replica.Status().LogNumber == 2 })
			}
			restoreBackup := snapshotReplicas(cluster, 0)
			undoHalt()
			isHeadBlocked.Store(false)
			waitForStatus(cluster, revoked.Serial, revoke(t, cluster, sequencerapi.RevokeRequest{Serial: revoked.Serial, RequestID: 1}).NextEvent)
			if restoreBackup(); !losesEntries {
				waitForReopening(t, cluster)
				recoverFromHalt(t, cluster, reopeningReason)
			}
			cluster.WaitForCheckpoint(2, cluster.NewShard(1).Issue(1)[0].Serial.Index()+1, cluster.Readers...)
			eraseDisks(cluster.Readers...)
			waitForCRLEntry(t, cluster, revoked)
		})
	}
}
