package sequencer_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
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
	restoreLog(t, cluster, reopeningReason)
	if !revoke(t, cluster, sequencerapi.RevokeRequest{Serial: revoked.Serial, RequestID: 2}).AlreadyRevoked {
		t.Error("the revocation was not restored")
	}
	// The stores still hold the backup's entry of log 2.
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	backUp(cluster.Replicas...) // An ordinary move passes the comparison.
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
			_, err := cluster.NewAdmin().CloseLog(t.Context(), &sequenceradmin.NextLogRequest{LogNumber: 1, Abandon: true, AcceptDataLoss: true})
			testutil.RequireNoError(t, err)
			checkConsecutive(t, cluster.NewShard(2).Issue(1), mtc.NewSerial(2, 0))
			sealed, err := sequencerapi.GetSealedSize.Call(cluster.Dial(rpc.RoleReader, cluster.Replicas...), &sequencerapi.SealedSizeRequest{LogNumber: 1}, sequencertest.Timeout)
			if testutil.RequireNoError(t, err); sealed.Size != 1 {
				t.Errorf("the sealed size of log 1 is %d, expected 1", sealed.Size)
			}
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
	restoreLog(t, cluster, reopeningReason)
	waitForHalt(t, cluster, "holds log 2")
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, true))
	restoreLog(t, cluster, "size 2")
	checkConsecutive(t, shard.Issue(1), mtc.NewSerial(2, 2))
	eraseDisks(cluster.Readers...)
	cluster.CheckCertificates(shard.Orders...)
	waitForCRLEntry(t, cluster, shard.Orders[0])
}

// restoreLostAbandonment restores a backup in which a halt has ended with a move to log 2 that no other node has seen.
// The cluster ended that halt with restore-log instead, and then revoked a certificate.
func restoreLostAbandonment(t *testing.T, acceptsDataLoss, losesEntries bool) (cluster *sequencertest.Cluster, revoked mtc.Serial) {
	var isHeadBlocked atomic.Bool
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		listReaders := config.ListReaders
		config.ListReaders = func() (readers []rpc.Caller) {
			for _, reader := range listReaders() {
				readers = append(readers, redirectingCaller{reader, readerapi.GetStoredHead.ID(), failWhile(&isHeadBlocked)})
			}
			return readers
		}
	}})
	issueFirstCertificate(cluster, shard)
	rollBack := snapshotReplicas(cluster, 1)
	if revoked = shard.Issue(1)[0].Serial; losesEntries {
		revoked = shard.Orders[0].Serial
	}
	cluster.WaitForCheckpoint(1, 2, cluster.Readers...)
	isHeadBlocked.Store(true) // The leader of log 2 stays unverified, so readers do not follow it.
	rollBack()
	waitForHalt(t, cluster, "size 2")
	service := cluster.NewAdmin()
	if losesEntries {
		service = newAdminWithoutReaderEntries(cluster)
		service.MirrorURLs = nil
	}
	testutil.Must(service.CloseLog(t.Context(), &sequenceradmin.NextLogRequest{LogNumber: 1, Abandon: true, AcceptDataLoss: acceptsDataLoss}))
	restoreBackup := snapshotReplicas(cluster, 0)
	rollBack()
	isHeadBlocked.Store(false)
	restoreLog(t, cluster, "size 2")
	waitForStatus(cluster, revoked, revoke(t, cluster, sequencerapi.RevokeRequest{Serial: revoked, RequestID: 1}).NextEvent)
	restoreBackup()
	return cluster, revoked
}

func TestLostMoveAfterAHaltLosesNoRevocation(t *testing.T) {
	for name, acceptsDataLoss := range map[string]bool{"no flag": false, "data loss accepted": true} {
		t.Run(name, func(t *testing.T) {
			cluster, revoked := restoreLostAbandonment(t, acceptsDataLoss, false)
			waitForReopening(t, cluster)
			restoreLog(t, cluster, reopeningReason)
			if !revoke(t, cluster, sequencerapi.RevokeRequest{Serial: revoked, RequestID: 2}).AlreadyRevoked {
				t.Error("the revocation was not restored")
			}
			checkConsecutive(t, cluster.NewShard(1).Issue(1), mtc.NewSerial(1, 2))
		})
	}
}

func TestKnownIssueLostMoveThatAcceptedDataLossLosesLaterRevocations(t *testing.T) {
	cluster, revoked := restoreLostAbandonment(t, true, true)
	leader := cluster.WaitForStatus("the check has ended", func(status sequencer.Status) bool { return status.Leader && (status.Ready || status.Halted) })
	var err error
	if !leader.Status().Halted && !revoke(t, cluster, sequencerapi.RevokeRequest{Serial: revoked, RequestID: 2}).AlreadyRevoked {
		err = errors.New("the sequencer continues without a revocation that the readers hold")
	}
	testutil.ExpectFailure(t, err, "without a revocation")
}
