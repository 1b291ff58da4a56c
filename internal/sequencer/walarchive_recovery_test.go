package sequencer_test

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/walarchive"
	"heliotrope.example/mtca/mtc"
)

// The tests in this file have a WAL archive. Those of startCluster have none, as if it were lost with the replicas' disks.

// testArchive is a store that a test can roll back. It is unreachable while current is nil.
type testArchive struct {
	t       *testing.T
	current atomic.Pointer[walarchive.MemoryStore]
}

func newTestArchive(t *testing.T) *testArchive {
	archive := &testArchive{t: t}
	archive.current.Store(walarchive.NewMemoryStore())
	return archive
}

func (a *testArchive) Create(ctx context.Context, incarnation uint64, name string, data []byte) error {
	if store := a.current.Load(); store != nil {
		return store.Create(ctx, incarnation, name, data)
	}
	return rpc.ErrUnavailable
}

func (a *testArchive) Get(ctx context.Context, name string) ([]byte, error) {
	if store := a.current.Load(); store != nil {
		return store.Get(ctx, name)
	}
	return nil, rpc.ErrUnavailable
}

func (a *testArchive) List(ctx context.Context, prefix, startAfter string, limit int) ([]string, uint64, error) {
	if store := a.current.Load(); store != nil {
		return store.List(ctx, prefix, startAfter, limit)
	}
	return nil, 0, rpc.ErrUnavailable
}

func (a *testArchive) Delete(ctx context.Context, name string) error {
	if store := a.current.Load(); store != nil {
		return store.Delete(ctx, name)
	}
	return rpc.ErrUnavailable
}

func (a *testArchive) configure(config *sequencer.Config) {
	config.Raft.Archive = testutil.Must(walarchive.New(walarchive.Options{Store: a, Group: config.Raft.Group, Key: make([]byte, walarchive.KeySize), CA: "test"}))
}

func (a *testArchive) startCluster(options sequencertest.Options) (*sequencertest.Cluster, *sequencertest.Shard) {
	configure := options.Configure
	options.Configure = func(config *sequencer.Config) {
		if a.configure(config); configure != nil {
			configure(config)
		}
	}
	cluster, shard := startCluster(a.t, options)
	waitForArchive(cluster)
	return cluster, shard
}

func startArchivedCluster(t *testing.T, options sequencertest.Options) (*sequencertest.Cluster, *sequencertest.Shard) {
	return newTestArchive(t).startCluster(options)
}

// waitForArchive returns once the archive is complete, if the cluster has one.
func waitForArchive(cluster *sequencertest.Cluster) {
	cluster.WaitUntil("the archive is complete", func() bool {
		status := cluster.WaitForLeader().GetSequencer().Replica().Status().Archive
		return status.IsComplete || strings.Contains(status.Problem, "no archive")
	})
}

func TestArchiveReturnsTheStateAfterARollbackOfEveryNode(t *testing.T) {
	t.Parallel()
	for name, isErased := range map[string]bool{"old disks": false, "empty disks": true} {
		t.Run(name, func(t *testing.T) {
			cluster, shard := startArchivedCluster(t, sequencertest.Options{})
			nodes := slices.Concat(cluster.Replicas, cluster.Readers, cluster.Mirrors)
			rollBack := backUp(nodes...)
			delivered := shard.Issue(300)[0]
			standalone := cluster.DownloadStandalone(delivered, cluster.Readers...)
			testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
			landmarkRelative, _ := cluster.DownloadLandmarkRelative(delivered, cluster.Readers...)
			revoked := shard.Issue(1)[0]
			revoke(t, cluster, sequencerapi.RevokeRequest{Serial: revoked.Serial, Reason: sequencerapi.ReasonKeyCompromise, BlockKey: true})
			if isErased {
				eraseDisks(nodes...)
			} else {
				rollBack()
			}

			checkConsecutive(t, cluster.NewShard(1).Issue(1), revoked.Serial+1)
			waitForCRLEntry(t, cluster, revoked)
			restored, _ := cluster.DownloadLandmarkRelative(delivered, cluster.Readers...)
			if !bytes.Equal(restored, landmarkRelative) || !bytes.Equal(cluster.DownloadStandalone(delivered, cluster.Readers...), standalone) {
				t.Error("the bytes of a certificate have changed")
			}
			blocked := shard.Finalize(1)
			shard.Submit(blocked)
			if shard.AwaitCertified(blocked); blocked[0].IsValid() {
				t.Error("the blocked key is certified again")
			}
		})
	}
}

func TestConfirmedHistoryNeedsOnlyAQuorumOfMirrors(t *testing.T) {
	cluster, shard := startArchivedCluster(t, sequencertest.Options{})
	issueFirstCertificate(cluster, shard)
	sequencertest.StopNodes(cluster.Mirrors[0], cluster.Mirrors[4], cluster.Readers[1])
	for index := range uint64(mtc.DefaultMaxLogNumber) {
		backUp(cluster.Replicas...)
		checkConsecutive(t, shard.Issue(1), mtc.NewSerial(1, index+1))
	}
	sequencertest.StopNodes(cluster.Mirrors[1])
	backUp(cluster.Replicas...)
	requireLeaderAwaits(t, cluster, "mirror 32473.2.2")
}

func TestMirrorThatIsRolledBackWithTheArchiveCompletesNoQuorum(t *testing.T) {
	archive := newTestArchive(t)
	cluster, shard := archive.startCluster(sequencertest.Options{})
	issueFirstCertificate(cluster, shard)
	restored := slices.Concat(cluster.Replicas, cluster.Readers, cluster.Mirrors[2:3])
	rollBack := backUp(restored...)
	waitForArchive(cluster)
	oldStore := archive.current.Load().Clone()
	sequencertest.StopNodes(cluster.Mirrors[3:]...)
	shard.Issue(1)
	sequencertest.StopNodes(slices.Concat(restored, cluster.Mirrors[:2])...)
	oldStore.Restart()
	archive.current.Store(oldStore)
	sequencertest.StartNodes(cluster.Mirrors[3:]...)
	rollBack()
	requireLeaderAwaits(t, cluster, "--without")
	sequencertest.StartNodes(cluster.Mirrors[0])
	waitForHalt(t, cluster, "mirror 32473.2.1 holds a checkpoint of size 2")
}

// The two restored mirrors and the two that were down are the four that a restart needs. Only the fifth has the lost checkpoint.
func TestKnownIssueRollbackOfTwoMirrorsWithTheArchiveForksTheLog(t *testing.T) {
	archive := newTestArchive(t)
	cluster, shard := archive.startCluster(sequencertest.Options{})
	issueFirstCertificate(cluster, shard)
	restored := slices.Concat(cluster.Replicas, cluster.Readers, cluster.Mirrors[1:3])
	rollBack := backUp(restored...)
	waitForArchive(cluster)
	oldStore := archive.current.Load().Clone()
	sequencertest.StopNodes(cluster.Mirrors[3:]...)
	shard.Issue(1)
	cluster.WaitForCheckpoint(1, 2, cluster.Readers[0])
	_, _, body := cluster.Readers[0].Get("/1/checkpoint")
	lostCheckpoint := testutil.Must(mtc.ParseSignedCheckpoint(body))

	sequencertest.StopNodes(slices.Concat(restored, cluster.Mirrors[:1])...)
	oldStore.Restart()
	archive.current.Store(oldStore)
	sequencertest.StartNodes(cluster.Mirrors[3:]...)
	rollBack()
	cluster.NewShard(1).Issue(1)
	testutil.ExpectFailure(t, findSecondRoot(t, cluster, lostCheckpoint), `the CA has signed two roots for size 2: \S+ and \S+`)
}

func TestRestartOfEveryNodeNeedsFourMirrorsOrTheOperator(t *testing.T) {
	cluster, shard := startArchivedCluster(t, sequencertest.Options{})
	issueFirstCertificate(cluster, shard)
	sequencertest.StopNodes(cluster.Mirrors[0])
	backUp(slices.Concat(cluster.Replicas, cluster.Mirrors[1:])...)
	checkConsecutive(t, shard.Issue(1), mtc.NewSerial(1, 1))
	sequencertest.StopNodes(cluster.Mirrors[1])
	backUp(slices.Concat(cluster.Replicas, cluster.Mirrors[2:])...)
	requireLeaderAwaits(t, cluster, "mirror 32473.2.2")
	testutil.RequireNoError(t, runRecovery(cluster.NewAdmin(), omitNodes(cluster.Mirrors[:2]...)))
	checkConsecutive(t, shard.Issue(1), mtc.NewSerial(1, 2))
}

func TestRestartDuringASuspensionWaitsForEveryNodeOrTheArchive(t *testing.T) {
	archive := newTestArchive(t)
	cluster, shard := archive.startCluster(sequencertest.Options{})
	issueFirstCertificate(cluster, shard)
	store := archive.current.Swap(nil)
	sequencertest.StopNodes(cluster.Mirrors[0])
	shard.Issue(1)
	backUp(cluster.Replicas...)
	requireLeaderAwaits(t, cluster, "mirror 32473.2.1")
	archive.current.Store(store)
	cluster.WaitForStatus("the archive has the suspension", func(sequencer.Status) bool {
		return slices.ContainsFunc(cluster.Replicas, func(replica *sequencertest.Node) bool {
			return replica.GetSequencer().Replica().Status().Archive.IsComplete
		})
	})
	requireLeaderAwaits(t, cluster, "mirror 32473.2.1") // The restart may have lost commands that the archive never had.
	testutil.RequireNoError(t, runRecovery(cluster.NewAdmin(), omitNodes(cluster.Mirrors[0])))
	checkConsecutive(t, shard.Issue(1), mtc.NewSerial(1, 2))
}

func TestRollbackWithTheArchiveHaltsForAnyNodeThatIsAhead(t *testing.T) {
	t.Parallel()
	for name, isReaderLate := range map[string]bool{"running reader": false, "late reader": true} {
		t.Run(name, func(t *testing.T) {
			archive := newTestArchive(t)
			cluster, shard := archive.startCluster(sequencertest.Options{})
			issueFirstCertificate(cluster, shard)
			rollBack := backUp(cluster.Replicas...)
			waitForArchive(cluster)
			oldStore, revoked, reader := archive.current.Load().Clone(), shard.Orders[0], cluster.Readers[0]
			sequencertest.StopNodes(cluster.Readers[1])
			revoke(t, cluster, sequencerapi.RevokeRequest{Serial: revoked.Serial})
			cluster.WaitUntil("the reader has the revocation", func() bool { return isRevokedOnReader(cluster, reader, revoked.Serial) })
			sequencertest.StopNodes(cluster.Replicas...)
			reader.SetIsolated(isReaderLate)
			sequencertest.StartNodes(cluster.Readers[1])
			oldStore.Restart()
			archive.current.Store(oldStore)
			if rollBack(); isReaderLate {
				cluster.WaitForLeader()
				reader.SetIsolated(false)
			}
			recoverFromHalt(t, cluster, "landmarks or revocations")
			checkConsecutive(t, shard.Issue(1), mtc.NewSerial(2, 0))
			eraseDisks(cluster.Readers...)
			waitForCRLEntry(t, cluster, revoked)
		})
	}
}

// The record and the checkpoint in flight both belong to a seal that the archive has.
func TestArchiveReturnsASealWhoseCheckpointIsInFlight(t *testing.T) {
	t.Parallel()
	for name, delay := range map[string]time.Duration{"in time": 0, "after the deadline": 2 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			d := startDelayingCluster(t, rejectSealsOnMirrors, newTestArchive(t).configure)
			waitForArchive(d.Cluster)
			order, request := d.signDelayedCheckpoint()
			d.restoreReplicas(func() { d.StepClock(delay) })
			testutil.RequireNoError(t, findSecondRoot(t, d.Cluster, request.Checkpoint))
			backUp(d.Replicas...)
			checkConsecutive(t, d.NewShard(1).Issue(1), mtc.NewSerial(1, delayedSize))
			if d.shard.AwaitCertified(d.shard.Orders); order.IsValid() != (delay == 0) {
				t.Fatalf("valid is %v for the order of the delayed checkpoint", order.IsValid())
			}
			if delay > 0 {
				waitForCRLEntry(t, d.Cluster, order)
			}
		})
	}
}
