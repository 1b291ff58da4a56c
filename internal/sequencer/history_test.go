package sequencer_test

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func eraseDisks(nodes ...*sequencertest.Node) {
	sequencertest.StopNodes(nodes...)
	for _, node := range nodes {
		node.Disk = vfs.NewCrashableMem()
	}
	sequencertest.StartNodes(nodes...)
}

// requireLeaderAwaits fails if a leader becomes ready instead of waiting for the named node.
func requireLeaderAwaits(t *testing.T, cluster *sequencertest.Cluster, nodeName string) {
	t.Helper()
	cluster.WaitForStatus("the leader waits for "+nodeName, func(status sequencer.Status) bool {
		if status.Leader && status.Ready {
			t.Fatalf("the leader is ready without a response from %s", nodeName)
		}
		return strings.Contains(status.Reason, "not ruled out") && strings.Contains(status.Reason, nodeName)
	})
	requireNoFinalResponse(t, cluster)
}

func requireNoFinalResponse(t *testing.T, cluster *sequencertest.Cluster) {
	t.Helper()
	const timeout = 300 * time.Millisecond
	caller := cluster.Dial(rpc.RoleReader, cluster.Replicas...)
	_, headErr := sequencerapi.GetHead.Call(caller, &sequencerapi.HeadRequest{}, timeout)
	_, sizeErr := sequencerapi.GetSealedSize.Call(caller, &sequencerapi.SealedSizeRequest{LogNumber: 1}, timeout)
	_, locateErr := sequencerapi.LocateSerial.Call(caller, &sequencerapi.SerialRequest{Serial: mtc.NewSerial(1, 1)}, timeout)
	closing := &sequencerapi.NextLogRequest{LogNumber: cluster.WaitForStatus("a replica leads", func(status sequencer.Status) bool { return status.Leader }).Status().LogNumber}
	_, closeErr := sequencerapi.MoveToNextLog.Call(cluster.NewAdmin().Sequencer, closing, timeout)
	if errs := []error{headErr, sizeErr, locateErr, closeErr}; slices.Contains(errs, nil) {
		t.Fatalf("GetHead, GetSealedSize, LocateSerial and MoveToNextLog returned %v, expected only errors", errs)
	}
}

func TestRestartedGroupWaitsForEveryMirror(t *testing.T) {
	t.Parallel()
	for name, mirrorsReturn := range map[string]bool{"mirrors return": true, "log is closed": false} {
		t.Run(name, func(t *testing.T) {
			cluster, shard := startCluster(t, sequencertest.Options{})
			shard.Issue(1)
			cluster.WaitForCheckpoint(1, 1, cluster.Readers...)
			rollBack := backUp(slices.Concat(cluster.Replicas, cluster.Readers, cluster.Mirrors[2:3])...)
			cluster.WaitForLeader()
			cluster.WaitForCheckpoint(1, 1, cluster.Mirrors...)
			waitForReplicas(cluster, 1)
			sequencertest.StopNodes(cluster.Mirrors[3:]...)
			shard.Issue(1)
			sequencertest.StopNodes(cluster.Mirrors[:2]...)
			rollBack()
			sequencertest.StartNodes(cluster.Mirrors[3:]...)
			requireLeaderAwaits(t, cluster, "mirror 32473.2.1")
			if mirrorsReturn {
				sequencertest.StartNodes(cluster.Mirrors[:2]...) // Now all mirrors are below their minimum positions.
				recoverFromHalt(t, cluster, "checkpoint of size 2")
			} else {
				request := omitNodes(cluster.Mirrors[:2]...)
				request.CloseLog = 1
				testutil.RequireNoError(t, runRecovery(cluster.NewAdmin(), request))
			}
			checkConsecutive(t, shard.Issue(1), mtc.NewSerial(2, 0))
		})
	}
}

func TestRestartedGroupWaitsForEveryReader(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	order := shard.Issue(1)[0]
	cluster.DownloadLandmarkRelative(order, cluster.Readers...)
	rollBack := backUp(cluster.Replicas...)
	waitForStatus(cluster, order.Serial, revoke(t, cluster, sequencerapi.RevokeRequest{Serial: order.Serial}).NextEvent)
	sequencertest.StopNodes(cluster.Readers...)
	rollBack()
	requireLeaderAwaits(t, cluster, "reader 1")
	sequencertest.StartNodes(cluster.Readers...)
	recoverFromHalt(t, cluster, "landmarks or revocations")
	waitForCRLEntry(t, cluster, order)
	cluster.CheckCertificates(shard.Issue(1)...)
}

func TestLeaderChangeNeedsOnlyAQuorumOfMirrors(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(1)
	cluster.WaitForCheckpoint(1, 1, cluster.Mirrors...)
	sequencertest.StopNodes(slices.Concat(cluster.Mirrors[:2], cluster.Readers)...)
	for _, replica := range cluster.Replicas {
		sequencertest.StopNodes(replica)
		shard.Issue(1)
		sequencertest.StartNodes(replica)
		cluster.WaitUntil(replica.Name+" is ready", func() bool { return replica.Status().Ready })
	}
}

// uploadFilter fails add-entries requests while isBlocking is set.
type uploadFilter struct {
	mirrorclient.Transport
	isBlocking, hasPending *atomic.Bool
}

func (f uploadFilter) Send(request *mirrorclient.Request, done func(*mirrorclient.Response, error)) {
	if f.isBlocking.Load() && request.Path == mirrorapi.PathAddEntries {
		done(nil, errors.New("add-entries is blocked"))
		return
	}
	f.Transport.Send(request, func(response *mirrorclient.Response, err error) {
		if parsed, parseErr := mirrorapi.ParseAddCheckpointRequest(request.Body); parseErr == nil && parsed.Checkpoint.Size == 2 && err == nil && len(response.Body) == 0 {
			f.hasPending.Store(true)
		}
		done(response, err)
	})
}

func TestLostPendingCheckpointGetsNoSecondRoot(t *testing.T) {
	var isBlocking, hasPending atomic.Bool
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		loseSealRecords(config)
		for i, mirror := range config.Mirrors {
			config.Mirrors[i].Transport = uploadFilter{mirror.Transport, &isBlocking, &hasPending}
		}
	}})
	issueFirstCertificate(cluster, shard)
	rollBack := backUp(cluster.Replicas...)
	cluster.WaitForLeader()
	isBlocking.Store(true)
	shard.Submit(shard.Finalize(1))
	cluster.WaitUntil("a mirror stores a pending checkpoint of size 2", hasPending.Load)
	rollBack()
	isBlocking.Store(false)
	waitForHalt(t, cluster, "checkpoint of size 2")
	for _, mirror := range cluster.Mirrors {
		testutil.RequireNoError(t, mirror.DiscardPending(1))
	}
	backUp(cluster.Mirrors...)
	testutil.RequireNoError(t, runRecovery(cluster.NewAdmin(), omitNodes()))
	checkConsecutive(t, shard.Issue(1), mtc.NewSerial(2, 0))
}

func TestMirrorsRevealALostMoveToTheNextLog(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(1)
	rollBack := backUp(slices.Concat(cluster.Replicas, cluster.Readers)...)
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	shard.Issue(1)
	rollBack()
	waitForHalt(t, cluster, "holds log 2")
}

// No upload goes to log 2, so only the history check asks for that checkpoint.
func TestPendingCheckpointOfALaterLogHaltsTheSequencer(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(1)
	lost := mtc.Checkpoint{Origin: mtc.LogOrigin(cluster.CA.ID(), 2), Size: 1, Root: mtc.HashLeaf(mtc.NullEntry())}
	postCheckpoint(t, &mirrorapi.AddCheckpointRequest{Checkpoint: &mtc.SignedCheckpoint{
		Checkpoint: lost, Signatures: []mtc.NoteSignature{testutil.Must(cluster.CA.SignCheckpoint(lost, 1))},
	}}, http.StatusOK, cluster.Mirrors[0])
	backUp(cluster.Replicas...)
	waitForHalt(t, cluster, "holds log 2")
}

func TestRecoveryWithEmptyReadersStatesTheLoss(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	rollBack := backUp(cluster.Replicas...)
	shard.Issue(2)
	sequencertest.StopNodes(cluster.Replicas...)
	eraseDisks(cluster.Readers...)
	rollBack()
	waitForHalt(t, cluster, "checkpoint of size 2")
	effects := strings.Join(testutil.Must(cluster.NewAdmin().PlanRecovery(t.Context(), &sequencerapi.RecoveryRequest{}, false)), " ")
	if !strings.Contains(effects, "up to size 2, and the readers its batch records up to index 0") || !strings.Contains(effects, "This closes the logs up to 1") {
		t.Fatalf("the effects are %q, expected the lost batch records and the closing of log 1", effects)
	}
	if cluster.Readers[0].ReaderStatus().Ready {
		t.Error("an empty reader is ready with the state of a halted sequencer")
	}
	testutil.RequireNoError(t, runRecovery(cluster.NewAdmin(), omitNodes()))
	checkConsecutive(t, shard.Issue(1), mtc.NewSerial(2, 0))
}

func TestRecoveryDoesNotReuseARevokedIndex(t *testing.T) {
	for name, hasRecord := range map[string]bool{"with a seal record": true, "without a seal record": false} {
		t.Run(name, func(t *testing.T) {
			var filter submissionFilter
			steps := []func(*sequencer.Config){filter.wrapMirrors}
			if !hasRecord {
				steps = append(steps, loseSealRecords)
			}
			cluster, shard := startCluster(t, combineOptions(steps))
			first := shard.Issue(1)[0]
			rollBack := backUp(cluster.Replicas...)
			cluster.WaitForLeader()
			sequencertest.StopNodes(cluster.Mirrors...)
			filter.isBlocking.Store(true) // A request in flight could otherwise reach a restarted mirror.
			lost, revoked := shard.Finalize(1), first.Serial+1
			shard.Submit(lost)
			waitForStatus(cluster, first.Serial, revoke(t, cluster, sequencerapi.RevokeRequest{Serial: revoked}).NextEvent)
			cluster.WaitUntil("a reader has the record", func() bool { return !hasRecord || hasSealRecord(cluster, 2) })
			filter.stopBlocking(cluster)
			rollBack()
			sequencertest.StartNodes(cluster.Mirrors...)
			recoverFromHalt(t, cluster, "rollback detected")
			checkConsecutive(t, cluster.NewShard(1).Issue(1), mtc.NewSerial(2, 0))
			shard.Submit(lost)
			shard.AwaitCertified(lost)
			checkConsecutive(t, lost, mtc.NewSerial(2, 1))
		})
	}
}

func TestRecoveryDoesNotAssumeThatTheNextLogIsUnused(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(1)
	cluster.WaitForCheckpoint(1, 1, cluster.Mirrors...)
	rollBack := backUp(slices.Concat(cluster.Replicas, cluster.Readers, cluster.Mirrors[2:])...)
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	shard.Issue(1)
	cluster.WaitForCheckpoint(2, 1, cluster.Mirrors...)
	sequencertest.StopNodes(cluster.Mirrors[:2]...)
	rollBack()
	requireErrorText(t, runRecovery(cluster.NewAdmin(), sequencerapi.RecoveryRequest{CloseLog: 1}), "mirror-1")
	requireErrorText(t, moveToNextLog(cluster, 1, true), "has halted")
	closing := &sequencerapi.NextLogRequest{LogNumber: 1, Abandon: true, IsSalvaged: true, SignedSize: 1}
	testutil.Must(sequencerapi.MoveToNextLog.Call(cluster.NewAdmin().Sequencer, closing, sequencertest.Timeout))
	// Only the two stopped mirrors know that log 2 is in use.
	cluster.WaitForStatus("only two mirrors are unresponsive", func(status sequencer.Status) bool {
		return status.Leader && status.LogNumber == 2 && (status.Ready || strings.Contains(status.Reason, "waiting for mirror") && strings.Count(status.Reason, "mirror 32473") == 2)
	})
	requireLeaderAwaits(t, cluster, "mirror 32473.2.1")
	sequencertest.StartNodes(cluster.Mirrors[:2]...)
	waitForHalt(t, cluster, "checkpoint of size 1, but log 2")
}

// notFoundTransport responds to the requests that match with status 404.
type notFoundTransport struct {
	mirrorclient.Transport
	matches func(*mirrorclient.Request) bool
}

func (n notFoundTransport) Send(request *mirrorclient.Request, done func(*mirrorclient.Response, error)) {
	if n.matches(request) {
		done(&mirrorclient.Response{StatusCode: http.StatusNotFound}, nil)
		return
	}
	n.Transport.Send(request, done)
}

func TestMirrorWithoutExtensionsIsChecked(t *testing.T) {
	var isBehindGateway atomic.Bool
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		for i, mirror := range config.Mirrors {
			config.Mirrors[i].Transport = notFoundTransport{mirror.Transport, func(request *mirrorclient.Request) bool {
				return strings.HasSuffix(request.Path, mirrorapi.PathPendingCheckpoint) || i == 0 && isBehindGateway.Load()
			}}
		}
	}})
	shard.Issue(1)
	cluster.WaitForCheckpoint(1, 1, cluster.Mirrors...)
	isBehindGateway.Store(true)
	rollBack := backUp(slices.Concat(cluster.Replicas, cluster.Readers)...)
	requireLeaderAwaits(t, cluster, "status 404 for the log")
	isBehindGateway.Store(false)
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	shard.Issue(1)
	cluster.WaitForCheckpoint(2, 1, cluster.Mirrors...) // A mirror with only the pending checkpoint gives another reason.
	rollBack()
	waitForHalt(t, cluster, "holds log 2")
}

func TestReplayedHaltNeedsNoResponseFromEveryMirror(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		config.Raft.Preferred, config.Raft.Limits.LeadershipTransferDelay = config.Raft.ID == 1, 100*time.Millisecond
	}})
	rollBack := backUp(cluster.Replicas...)
	order := shard.Issue(1)[0]
	rollBack()
	recoverFromHalt(t, cluster, "rollback detected")
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: order.Serial})
	shard.Issue(2)
	waitForReplicas(cluster, 2)
	sequencertest.StopNodes(cluster.Mirrors[0])
	for range 3 { // The preferred replica wins at once, or else becomes ready as a follower.
		cluster.WaitUntil("the preferred replica leads", func() bool { return cluster.Replicas[0].Status().Leader && cluster.Replicas[0].Status().Ready })
		backUp(cluster.Replicas[0])
	}
	shard.Issue(1)
}

func TestRemovedReaderIsNotAwaited(t *testing.T) {
	var isRemoved atomic.Bool
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		readers := config.ListReaders()
		config.ListReaders = func() []rpc.Caller {
			if isRemoved.Load() {
				return readers[:1]
			}
			return readers
		}
	}})
	sequencertest.StopNodes(cluster.Readers[1])
	backUp(cluster.Replicas...)
	requireLeaderAwaits(t, cluster, "reader 2")
	isRemoved.Store(true)
	shard.Issue(1)
}

func TestReadersReachTheMirrorsOfALogWithALostPendingCheckpoint(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	rollBack := backUp(slices.Concat(cluster.Replicas, cluster.Readers)...)
	first := shard.Issue(1)[0]
	cluster.WaitForCheckpoint(1, 1, cluster.Mirrors...)
	sequencertest.StopNodes(cluster.Replicas...)
	postCheckpoint(t, signLostCheckpoint(cluster, first), http.StatusOK, cluster.Mirrors...)
	rollBack()
	recoverFromHalt(t, cluster, "rollback detected")
	cluster.WaitForCheckpoint(1, 1, cluster.Readers...)
}

func TestWaiverSpendsNoLogNumber(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	unresponsive := []*sequencertest.Node{cluster.Mirrors[0], cluster.Mirrors[4], cluster.Readers[1]}
	issueFirstCertificate(cluster, shard)
	sequencertest.StopNodes(unresponsive...)
	for index := range uint64(mtc.DefaultMaxLogNumber) {
		backUp(cluster.Replicas...)
		requireLeaderAwaits(t, cluster, "reader 2") // The previous waiver has ended.
		testutil.RequireNoError(t, runRecovery(cluster.NewAdmin(), omitNodes(unresponsive...)))
		checkConsecutive(t, shard.Issue(1), mtc.NewSerial(1, index+1))
	}
}

func TestWaiverDoesNotReplaceTheQuorumOfMirrors(t *testing.T) {
	cluster, _ := startCluster(t, sequencertest.Options{})
	sequencertest.StopNodes(cluster.Mirrors[:3]...)
	backUp(cluster.Replicas...)
	waiver := &sequencerapi.Waiver{LogNumber: 1}
	for _, mirror := range cluster.Mirrors[:3] {
		waiver.MirrorIDs = append(waiver.MirrorIDs, mirror.Signer.ID().String())
	}
	status := testutil.Must(sequencerapi.AwaitHistoryCheck.Call(cluster.NewAdmin().Sequencer, waiver, sequencertest.Timeout))
	if !strings.Contains(status.WaitReason, "mirror 32473.2.1") {
		t.Errorf("the status is %+v, expected a wait for the mirrors", status)
	}
}

func TestWaivedNodeThatReturnsAheadHaltsTheSequencer(t *testing.T) {
	d := startDelayingCluster(t, rejectSealsOnMirrors)
	d.signDelayedCheckpoint()
	d.restoreReplicas(func() { sequencertest.StopNodes(d.Readers...) })
	testutil.RequireNoError(t, runRecovery(d.NewAdmin(), omitNodes(d.Readers...)))
	sequencertest.StartNodes(d.Readers...)
	waitForHalt(t, d.Cluster, "the seal record of reader")
}
