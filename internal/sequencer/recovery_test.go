package sequencer_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/clock"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// backUp copies the disks of nodes, and returns a function that restarts them all from those copies.
func backUp(nodes ...*sequencertest.Node) (rollBack func()) {
	sequencertest.StopNodes(nodes...)
	var disks []*vfs.MemFS
	for _, node := range nodes {
		disks = append(disks, node.BackUp())
	}
	sequencertest.StartNodes(nodes...)
	return func() {
		sequencertest.StopNodes(nodes...)
		for i, node := range nodes {
			node.Disk = disks[i]
		}
		sequencertest.StartNodes(nodes...)
	}
}

func waitForHalt(t *testing.T, cluster *sequencertest.Cluster, expectedReason string) {
	t.Helper()
	for _, replica := range cluster.Replicas {
		cluster.WaitUntil(replica.Name+" has halted", func() bool {
			status := replica.Status()
			return status.Halted && !status.Ready && strings.Contains(status.Reason, expectedReason)
		})
	}
}

func moveToNextLog(cluster *sequencertest.Cluster, logNumber uint16, abandon bool) error {
	_, err := sequencerapi.MoveToNextLog.Call(cluster.NewAdmin().Sequencer, &sequencerapi.NextLogRequest{LogNumber: logNumber, Abandon: abandon}, sequencertest.Timeout)
	return err
}

// runRecovery does what `mtca admin recover` does on a group that has a leader.
func runRecovery(service *sequenceradmin.Service, request sequencerapi.RecoveryRequest) error {
	_, err := service.PlanRecovery(context.Background(), &request, false)
	if err == nil {
		_, err = service.Recover(context.Background(), &request)
	}
	return err
}

// recoverFromHalt waits for a halt with haltReason, and recovers from it without omittedNodes.
func recoverFromHalt(t *testing.T, cluster *sequencertest.Cluster, haltReason string, omittedNodes ...*sequencertest.Node) {
	t.Helper()
	waitForHalt(t, cluster, haltReason)
	requireNoFinalResponse(t, cluster)
	testutil.RequireNoError(t, runRecovery(cluster.NewAdmin(), omitNodes(omittedNodes...)))
}

func omitNodes(nodes ...*sequencertest.Node) (request sequencerapi.RecoveryRequest) {
	for _, node := range nodes {
		request.OmittedNodes = append(request.OmittedNodes, node.Name)
	}
	return request
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v, expected one with %q", err, expected)
	}
}

func TestRecoveryAfterRollbackOfTheGroup(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(100)
	rollBack := backUp(cluster.Replicas...)
	shard.Issue(400)
	cluster.StepClock(time.Hour)
	lost := shard.Issue(200)[0]
	standalone := cluster.DownloadStandalone(lost, cluster.Readers...)
	cluster.StepClock(time.Hour)
	_, landmark := cluster.DownloadLandmarkRelative(shard.Orders[699], cluster.Readers...)
	waitForStatus(cluster, lost.Serial, revoke(t, cluster, sequencerapi.RevokeRequest{Serial: lost.Serial, RequestID: 1}).NextEvent)
	// These entries reach the mirrors but no reader, so the shard must claim them.
	for _, reader := range cluster.Readers {
		reader.SetIsolated(true)
	}
	shard.Issue(20)
	rollBack()
	for _, reader := range cluster.Readers {
		reader.SetIsolated(false)
	}

	waitForHalt(t, cluster, "rollback detected")
	waitForHaltStart(cluster)
	cluster.SkipTime(2 * clock.MaxOffset) // The lost history may have logged an earlier order, which therefore fails.
	for _, orders := range [][]*sequencertest.Order{shard.Orders[700:720], shard.Finalize(5)} {
		if _, err := shard.TrySubmit(orders); !errors.Is(err, rpc.ErrOverloaded) {
			t.Fatalf("Submit of %d orders after a rollback: %v, expected a rejection", len(orders), err)
		}
	}
	results := testutil.Must(cluster.NewAdmin().Recover(t.Context(), &sequencerapi.RecoveryRequest{}))
	if expected := "Log 1 is closed with 720 entries, and batch records up to index 700."; len(results) != 2 || results[0] != expected {
		t.Fatalf("the results are %q, expected %q and the next log", results, expected)
	}
	shard.Submit(shard.Orders[700:])
	shard.AwaitCertified(shard.Orders)
	checkConsecutive(t, shard.Orders[:700], mtc.NewSerial(1, 0))
	checkConsecutive(t, shard.Orders[720:], mtc.NewSerial(2, 0)) // No entry of log 1 is logged again.
	cluster.WaitForCheckpoint(1, 720, slices.Concat(cluster.Readers, cluster.Mirrors)...)

	// An empty reader shows that the sequencer itself has everything again.
	reader := cluster.Readers[0]
	sequencertest.StopNodes(reader)
	reader.Disk = vfs.NewCrashableMem()
	sequencertest.StartNodes(reader)
	cluster.CheckCertificates(slices.Concat(shard.Orders[:700], shard.Orders[720:])...)
	if !bytes.Equal(standalone, cluster.DownloadStandalone(lost, reader)) {
		t.Error("the bytes of a restored certificate have changed")
	}
	if !revoke(t, cluster, sequencerapi.RevokeRequest{Serial: lost.Serial, RequestID: 2}).AlreadyRevoked {
		t.Error("the revocation was not restored")
	}
	if _, restored := cluster.DownloadLandmarkRelative(shard.Orders[699], reader); restored != landmark {
		t.Errorf("the landmark after the recovery has number %d, expected %d", restored, landmark)
	}
	if effects := testutil.Must(cluster.NewAdmin().PlanRecovery(t.Context(), &sequencerapi.RecoveryRequest{}, false)); len(effects) > 0 {
		t.Errorf("a repeated recovery has the effects %q, expected none", effects)
	}
}

func TestRecoveryFromMirrorsAlone(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	rollBack := backUp(slices.Concat(cluster.Replicas, cluster.Readers)...)
	shard.Issue(300)
	rollBack()
	recoverFromHalt(t, cluster, "holds a checkpoint of size 300")
	checkConsecutive(t, shard.Issue(1), mtc.NewSerial(2, 0))
	cluster.WaitForCheckpoint(1, 300, cluster.Readers...)
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: shard.Orders[299].Serial})
	waitForCRLEntry(t, cluster, shard.Orders[299])
}

func TestLostRevocationHaltsTheSequencer(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	order := shard.Issue(1)[0]
	cluster.DownloadLandmarkRelative(order, cluster.Readers...)
	rollBack := backUp(cluster.Replicas...)
	waitForStatus(cluster, order.Serial, revoke(t, cluster, sequencerapi.RevokeRequest{Serial: order.Serial}).NextEvent)
	rollBack()
	recoverFromHalt(t, cluster, "1 landmarks or revocations")
	waitForCRLEntry(t, cluster, order)
	cluster.CheckCertificates(shard.Issue(1)...)
}

func TestRecoveryWithoutAnySourceOfTheLostEntries(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(100)
	rollBack := backUp(cluster.Replicas...)
	shard.Issue(100)
	cluster.WaitForCheckpoint(1, 200, cluster.Readers...)
	rollBack()
	waitForHalt(t, cluster, "rollback detected")
	if err := moveToNextLog(cluster, 1, false); !errors.Is(err, rpc.ErrRejected) {
		t.Fatalf("move out of a halt without abandon: %v, expected a rejection", err)
	}
	sequencertest.StopNodes(cluster.Mirrors[:3]...)
	sequencertest.StopNodes(cluster.Readers...)
	requireErrorText(t, runRecovery(cluster.NewAdmin(), omitNodes(cluster.Mirrors...)), "reader-1")
	sequencertest.StartNodes(cluster.Mirrors[:3]...)
	testutil.RequireNoError(t, runRecovery(cluster.NewAdmin(), omitNodes(slices.Concat(cluster.Mirrors, cluster.Readers)...)))
	sequencertest.StartNodes(cluster.Readers...)

	// The lost entries are not logged a second time, and their certificates stay available.
	checkConsecutive(t, shard.Issue(3), mtc.NewSerial(2, 0))
	cluster.CheckCertificates(shard.Orders...)
	cluster.WaitForCheckpoint(1, 200, cluster.Readers...)
	shard.AwaitCertified(shard.Orders)
	for _, order := range shard.Orders {
		if isLost := order.Sequence >= 100 && order.Sequence < 200; order.IsValid() == isLost {
			t.Fatalf("order %d: valid is %v after the move", order.Sequence, order.IsValid())
		}
	}
}

func TestNextLogCompletesThePreviousOne(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	cluster.DownloadLandmarkRelative(shard.Issue(1)[0], cluster.Readers...)
	shard.Submit(shard.Finalize(10))
	for range 2 {
		testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	}
	if err := moveToNextLog(cluster, 3, false); !errors.Is(err, rpc.ErrRejected) {
		t.Errorf("closing a future log: %v, expected a rejection", err)
	}
	checkConsecutive(t, shard.Issue(2), mtc.NewSerial(2, 0))
	shard.AwaitCertified(shard.Orders)
	cluster.CheckCertificates(shard.Orders...)
	cluster.DownloadLandmarkRelative(shard.Orders[10], cluster.Readers...)

	mirror := cluster.Mirrors[0]
	sequencertest.StopNodes(mirror)
	mirror.Disk = vfs.NewCrashableMem()
	sequencertest.StartNodes(mirror)
	cluster.WaitForCheckpoint(1, 11, mirror)
	cluster.WaitForCheckpoint(2, 2, mirror)
}

func TestNextLogAbandonsUncertifiedEntries(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(2)
	sequencertest.StopNodes(cluster.Mirrors[:3]...)
	abandoned := shard.Finalize(3)
	shard.Submit(abandoned)
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, true))
	sequencertest.StartNodes(cluster.Mirrors[:3]...)
	checkConsecutive(t, shard.Issue(1), mtc.NewSerial(2, 0))
	shard.AwaitCertified(abandoned)
	if slices.ContainsFunc(abandoned, (*sequencertest.Order).IsValid) {
		t.Error("an entry without cosignatures is reported as certified")
	}
}

func TestAbandonedEntriesWithASealAreReportedAsLogged(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(2)
	sequencertest.StopNodes(cluster.Mirrors[:3]...)
	abandoned := shard.Finalize(3)
	shard.Submit(abandoned)
	cluster.WaitUntil("the entries are sealed", func() bool { return cluster.WaitForLeader().Status().SealedSize == 5 })
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, true))
	span := testutil.Must(sequencerapi.AwaitCertified.Call(shard.Sequencer, &sequencerapi.AwaitCertifiedRequest{FirstSequence: 2}, sequencertest.Timeout)).Spans[0]
	if !slices.Equal(span.LeafHashes, make([]mtc.Hash, 3)) || !slices.Equal(span.LoggedHashes, []mtc.Hash{abandoned[0].LeafHash, abandoned[1].LeafHash, abandoned[2].LeafHash}) {
		t.Errorf("the span is %+v, expected 3 logged entries that are not valid", span)
	}
}

func TestNewLeaderWaitsForAQuorumOfCheckpoints(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(1)
	for _, mirror := range cluster.Mirrors[:3] {
		mirror.SetIsolated(true)
	}
	cluster.WaitForLeader().SetIsolated(true)
	cluster.WaitForStatus("the new leader waits", func(status sequencer.Status) bool {
		return status.Leader && strings.Contains(status.Reason, "waiting for the checkpoints")
	})
	orders := shard.Finalize(1)
	if _, err := shard.TrySubmit(orders); !errors.Is(err, rpc.ErrOverloaded) {
		t.Fatalf("Submit before the rollback check: %v, expected overload", err)
	}
	cluster.Mirrors[0].SetIsolated(false)
	shard.Submit(orders)
	shard.AwaitCertified(orders)
}

// flipBits corrupts one bit in the middle of each file below directory.
func flipBits(t *testing.T, disk vfs.FS, directory string, matches func(path string) bool) (fileCount int) {
	t.Helper()
	names, err := disk.List(directory)
	testutil.RequireNoError(t, err)
	for _, name := range names {
		path := disk.PathJoin(directory, name)
		info, err := disk.Stat(path)
		testutil.RequireNoError(t, err)
		if info.IsDir() {
			fileCount += flipBits(t, disk, path, matches)
		} else if info.Size() > 0 && matches(path) {
			file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			testutil.RequireNoError(t, err)
			corrupt := make([]byte, 1)
			_, readErr := file.ReadAt(corrupt, info.Size()/2)
			corrupt[0] ^= 4
			_, writeErr := file.WriteAt(corrupt, info.Size()/2)
			testutil.RequireNoError(t, errors.Join(readErr, writeErr, file.Sync(), file.Close()))
			fileCount++
		}
	}
	return fileCount
}

func TestFlippedBitsAreRepaired(t *testing.T) {
	t.Parallel()
	for name, matches := range map[string]func(string) bool{
		"every file":    func(string) bool { return true },
		"batch records": func(path string) bool { return strings.HasSuffix(path, ".batches") },
		"tiles": func(path string) bool {
			return strings.Contains(path, "/tiles/") && !strings.Contains(path, "manifest")
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
				config.Raft.Limits.SegmentBytes, config.Raft.Limits.RetainedLogBytes = 16<<10, 32<<10
				config.Raft.Limits.PeerRetentionTime = 400 * time.Millisecond
			}})
			for range 20 {
				shard.Issue(45)
			}
			waitForReplicas(cluster, 900)
			cluster.WaitForCheckpoint(1, 900, cluster.Readers...)
			for _, node := range []*sequencertest.Node{cluster.WaitForLeader(), cluster.Readers[0]} {
				sequencertest.StopNodes(node)
				if flipBits(t, node.Disk, sequencertest.LogDirectory, matches) == 0 {
					t.Fatalf("%s has no matching file", node.Name)
				}
				sequencertest.StartNodes(node)
			}
			shard.Issue(10)
			waitForReplicas(cluster, 910)
			cluster.CheckCertificates(shard.Orders...)
		})
	}
}

// A CT log once kept sequencing after a tile write and the reload that followed had both failed.
func TestNodesRecoverFromAFullDisk(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(300)
	leader, reader := cluster.WaitForLeader(), cluster.Readers[0]
	cluster.WaitForCheckpoint(1, 300, reader)
	leader.SetDiskFull(true)
	reader.SetDiskFull(true)
	shard.Issue(300)
	cluster.WaitUntil("the reader reports the error", func() bool { return strings.Contains(reader.ReaderStatus().Error, "no space") })
	time.Sleep(time.Second) // Their first attempts to recover fail too.
	if leader.Status().Ready || reader.ReaderStatus().Size != 300 {
		t.Fatalf("with a full disk: replica %+v, reader %+v", leader.Status(), reader.ReaderStatus())
	}
	leader.SetDiskFull(false)
	reader.SetDiskFull(false)
	shard.Issue(300)
	waitForReplicas(cluster, 900)
	cluster.CheckCertificates(shard.Orders...)
}

func TestReaderRejectsReusedEventPositions(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	orders, witness := shard.Issue(3), cluster.Readers[0]
	cluster.DownloadLandmarkRelative(orders[0], witness)
	rollBack := backUp(append(slices.Clone(cluster.Replicas), cluster.Readers[1])...)
	waitForStatus(cluster, orders[0].Serial, revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[0].Serial}).NextEvent)
	returnDisk := backUp(witness)
	sequencertest.StopNodes(cluster.Replicas...) // The emptied reader would otherwise copy the revocation again.
	eraseDisks(witness)
	rollBack()
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[1].Serial}) // Both have the same number of events.
	returnDisk()
	cluster.WaitUntil("the reader reports the difference", func() bool { return strings.Contains(witness.ReaderStatus().Error, "has lost state") })
	if witness.ReaderStatus().Ready {
		t.Error("the reader is ready with events that differ from the sequencer's")
	}
	backUp(cluster.Replicas...)
	recoverFromHalt(t, cluster, "another landmark or revocation")
	for _, order := range orders[:2] {
		cluster.WaitUntil("the reader has the sequencer's events", func() bool { return isRevokedOnReader(cluster, witness, order.Serial) })
	}
	waitForCRLEntry(t, cluster, orders[0])
	waitForCRLEntry(t, cluster, orders[1])
}

func TestRecoveryAcrossALostMoveToTheNextLog(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(10)
	rollBack := backUp(cluster.Replicas...)
	shard.Issue(10)
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	order := shard.Issue(10)[0]
	for _, reader := range cluster.Readers {
		cluster.DownloadLandmarkRelative(order, reader)
	}
	rollBack()
	recoverFromHalt(t, cluster, "rollback detected")
	checkConsecutive(t, shard.Issue(1), mtc.NewSerial(3, 0))
	shard.AwaitCertified(shard.Orders)
	checkConsecutive(t, shard.Orders[:20], mtc.NewSerial(1, 0))
	checkConsecutive(t, shard.Orders[20:30], mtc.NewSerial(2, 0))
	cluster.CheckCertificates(shard.Orders...)
}

// isRevokedOnReader is false while reader is not ready.
func isRevokedOnReader(cluster *sequencertest.Cluster, reader *sequencertest.Node, serial mtc.Serial) bool {
	status, err := readerapi.GetStatus.Call(cluster.Dial(rpc.RoleFrontend, reader), &readerapi.StatusRequest{Serial: serial}, time.Second)
	return err == nil && status.Revoked
}

func TestRejectedRecoveryChangesNothing(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	rollBack := snapshotReplicas(cluster, 0)
	shard.Issue(1)
	rollBack()
	waitForHalt(t, cluster, "rollback detected")
	leader := waitForHaltStart(cluster)
	appliedIndex := leader.GetSequencer().Replica().Status().Applied
	sequencertest.StopNodes(cluster.Mirrors[4], cluster.Readers[1])
	lastLogService, laterLogService := cluster.NewAdmin(), cluster.NewAdmin()
	lastLogService.MaxLogNumber, laterLogService.LogNumber = 1, 2
	unresponsive := omitNodes(cluster.Mirrors[4], cluster.Readers[1])
	requireErrorText(t, runRecovery(cluster.NewAdmin(), omitNodes(cluster.Mirrors[4])), "reader-2")
	requireErrorText(t, runRecovery(cluster.NewAdmin(), omitNodes(cluster.Readers[1])), "mirror-5")
	requireErrorText(t, runRecovery(cluster.NewAdmin(), omitNodes(cluster.Replicas[0])), "names no reader or mirror")
	requireErrorText(t, runRecovery(cluster.NewAdmin(), sequencerapi.RecoveryRequest{OmittedNodes: unresponsive.OmittedNodes, CloseLog: 2}), "the latest known log is 1")
	requireErrorText(t, runRecovery(lastLogService, unresponsive), "allows no log number above 1")
	requireErrorText(t, runRecovery(laterLogService, unresponsive), "add --close-log 2")
	if status := leader.Status(); leader.GetSequencer().Replica().Status().Applied != appliedIndex && status.Leader || status.Size != 0 || !status.Halted {
		t.Fatalf("the rejections have changed the state; the status is %+v", status)
	}
	unresponsive.CloseLog = 2
	testutil.RequireNoError(t, runRecovery(laterLogService, unresponsive))
	checkConsecutive(t, shard.Issue(1), mtc.NewSerial(3, 0))
}

// interruptingCaller fails all calls after the first remainingCount.
type interruptingCaller struct {
	rpc.Caller
	remainingCount *int
}

func (c interruptingCaller) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	if *c.remainingCount--; *c.remainingCount < 0 {
		done(nil, rpc.ErrUnavailable)
		return
	}
	c.Caller.Send(method, request, timeout, done)
}

func TestInterruptedRecoveryLosesNothing(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	issueFirstCertificate(cluster, shard)
	rollBack := snapshotReplicas(cluster, 1)
	cluster.StepClock(time.Hour)
	lost := shard.Issue(300)[0]
	cluster.DownloadLandmarkRelative(lost, cluster.Readers...)
	waitForStatus(cluster, lost.Serial, revoke(t, cluster, sequencerapi.RevokeRequest{Serial: lost.Serial}).NextEvent)
	cluster.WaitForCheckpoint(1, 301, cluster.Readers...)
	rollBack()
	waitForHalt(t, cluster, "rollback detected")
	for callCount := 0; ; callCount++ {
		service := cluster.NewAdmin()
		service.Sequencer = interruptingCaller{service.Sequencer, new(callCount)}
		if runRecovery(service, omitNodes()) == nil {
			break
		}
	}
	checkConsecutive(t, shard.Issue(1), mtc.NewSerial(2, 0))
	eraseDisks(cluster.Readers...)
	cluster.CheckCertificates(shard.Orders...)
	cluster.DownloadLandmarkRelative(lost, cluster.Readers...)
	waitForCRLEntry(t, cluster, lost)
}

// countFailuresOfAHalt finalizes 2 orders 20 s after a halt and calls interrupt. It returns how many of them fail after the recovery.
func countFailuresOfAHalt(t *testing.T, interrupt func(*sequencertest.Cluster)) int {
	cluster, shard := startCluster(t, sequencertest.Options{})
	rollBack := snapshotReplicas(cluster, 0)
	issueFirstCertificate(cluster, shard)
	rollBack()
	waitForHalt(t, cluster, "rollback detected")
	waitForHaltStart(cluster)
	cluster.SkipTime(2 * clock.MaxOffset)
	orders := shard.Finalize(2)
	cluster.SkipTime(2 * time.Second) // notBefore counts seconds.
	interrupt(cluster)
	recoverFromHalt(t, cluster, "rollback detected")
	shard.Submit(orders)
	shard.AwaitCertified(orders)
	return len(slices.DeleteFunc(slices.Clone(orders), (*sequencertest.Order).IsValid))
}

// waitForHaltStart returns a halted leader that has no command left to propose.
func waitForHaltStart(cluster *sequencertest.Cluster) *sequencertest.Node {
	return cluster.WaitForStatus("the start of the halt is recorded", func(status sequencer.Status) bool { return status.Leader && status.HasHaltStart })
}

func TestLeaderChangeDuringAHaltFailsNoLaterOrder(t *testing.T) {
	failedCount := countFailuresOfAHalt(t, func(cluster *sequencertest.Cluster) {
		leader := waitForHaltStart(cluster)
		sequencertest.StopNodes(leader)
		waitForHaltStart(cluster)
		sequencertest.StartNodes(leader)
	})
	if failedCount > 0 {
		t.Errorf("%d of 2 orders from 20 s after the halt have failed", failedCount)
	}
}

func TestKnownIssueRestartOfAllReplicasDuringAHaltFailsLaterOrders(t *testing.T) {
	var violation error
	failedCount := countFailuresOfAHalt(t, func(cluster *sequencertest.Cluster) {
		sequencertest.StopNodes(cluster.Replicas...)
		sequencertest.StartNodes(cluster.Replicas...)
	})
	if failedCount > 0 {
		violation = fmt.Errorf("%d of 2 orders from 20 s after the halt have failed", failedCount)
	}
	testutil.ExpectFailure(t, violation, "2 of 2 orders from 20 s after the halt have failed")
}

func TestLossOfTwoLogsFailsNoLaterOrderOfTheHalt(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	rollBack := snapshotReplicas(cluster, 0)
	issueFirstCertificate(cluster, shard)
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	shard.Issue(1)
	rollBack()
	waitForHalt(t, cluster, "rollback detected")
	waitForHaltStart(cluster)
	cluster.SkipTime(2 * clock.MaxOffset)
	orders := shard.Finalize(1)
	cluster.SkipTime(2 * time.Second) // notBefore counts seconds.
	recoverFromHalt(t, cluster, "rollback detected")
	shard.Submit(orders)
	if shard.AwaitCertified(orders); !orders[0].IsValid() || orders[0].Serial.LogNumber() != 3 {
		t.Errorf("the order has %s, and valid is %t; expected a certificate of log 3", orders[0].Serial.Describe(), orders[0].IsValid())
	}
}

// The history of the backup has gone on after the halt, so it may have logged any order up to the second halt.
func TestBackupOfAHaltedGroupDoesNotDateALaterLoss(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	rollBack := snapshotReplicas(cluster, 0)
	issueFirstCertificate(cluster, shard)
	rollBack()
	waitForHalt(t, cluster, "rollback detected")
	waitForHaltStart(cluster)
	restoreHalted := backUp(cluster.Replicas...)
	recoverFromHalt(t, cluster, "rollback detected")
	cluster.SkipTime(2 * clock.MaxOffset)
	shard.Issue(1)
	orders := shard.Finalize(1)
	cluster.SkipTime(2 * time.Second) // notBefore counts seconds.
	restoreHalted()
	recoverFromHalt(t, cluster, "rollback detected")
	shard.Submit(orders)
	if shard.AwaitCertified(orders); orders[0].IsValid() {
		t.Error("an order that the lost history may have logged is valid")
	}
}
