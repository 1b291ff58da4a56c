package sequencer_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// returnReaderAfterMove starts reader 1 on a disk with the revocations of orders 0 to 2 of log 1, after log 2 has a
// certified entry. The sequencer lacks that of order 2.
func returnReaderAfterMove(t *testing.T) (cluster *sequencertest.Cluster, shard *sequencertest.Shard) {
	cluster, shard = startCluster(t, sequencertest.Options{})
	cluster.StepClock(time.Hour - time.Duration(cluster.Now().UnixNano())%time.Hour) // No landmark interval ends during the test.
	issueFirstCertificate(cluster, shard)
	shard.Issue(2)
	revokeOrder := func(index int) {
		serial := shard.Orders[index].Serial
		waitForStatus(cluster, serial, revoke(t, cluster, sequencerapi.RevokeRequest{Serial: serial}).NextEvent)
	}
	revokeOrder(0)
	restoreBackup, restoreReaders := snapshotReplicas(cluster, 3), backUp(cluster.Readers...)
	revokeOrder(1)
	revokeOrder(2)
	restoreNewestDisk := backUp(cluster.Readers[0])

	sequencertest.StopNodes(cluster.Replicas...)
	restoreReaders()
	restoreBackup()
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	shard.Issue(1)
	revokeOrder(1) // It is in effect at another position than the reader's.
	restoreNewestDisk()
	return cluster, shard
}

func waitForLostRevocations(cluster *sequencertest.Cluster) (report string) {
	cluster.WaitUntil("the reader reports lost revocations", func() bool {
		report = cluster.Readers[0].ReaderStatus().LostRevocations
		return report != ""
	})
	return report
}

func TestReturnedReaderReportsLostRevocationsOfAClosedLog(t *testing.T) {
	cluster, shard := returnReaderAfterMove(t)
	if report := waitForLostRevocations(cluster); !strings.Contains(report, "including serial 1/2;") {
		t.Errorf("the reader's report is %q, expected only serial 1/2", report)
	}
	if status := cluster.Readers[0].ReaderStatus(); !status.Ready {
		t.Errorf("the reader lacks no revocation, but is not ready: %s", status.Error)
	}
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: shard.Orders[2].Serial})
	cluster.WaitUntil("the reader reports no lost revocation", func() bool { return cluster.Readers[0].ReaderStatus().LostRevocations == "" })
	waitForCRLEntry(t, cluster, shard.Orders[2])
}

func TestKnownIssueReturnedRevocationOfAClosedLogIsNotRestored(t *testing.T) {
	cluster, shard := returnReaderAfterMove(t)
	waitForLostRevocations(cluster)
	backUp(cluster.Replicas...) // The next leader queries every reader.
	var err error
	if !revoke(t, cluster, sequencerapi.RevokeRequest{Serial: shard.Orders[2].Serial}).AlreadyRevoked {
		err = errors.New("the sequencer continues without a revocation that a reader holds")
	}
	testutil.ExpectFailure(t, err, "without a revocation")
}

func TestReturnedReaderWithoutTheMiddleOfARevokedRangeIsNotReady(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	issueFirstCertificate(cluster, shard)
	orders, returned := shard.Issue(5), cluster.Readers[0]
	restoreBackup, restoreReaders := snapshotReplicas(cluster, 6), backUp(cluster.Readers...)
	for _, index := range []int{0, 2, 3, 4} {
		serial := orders[index].Serial
		waitForStatus(cluster, serial, revoke(t, cluster, sequencerapi.RevokeRequest{Serial: serial}).NextEvent)
	}
	restoreNewestDisk := backUp(returned)

	sequencertest.StopNodes(cluster.Replicas...)
	restoreReaders()
	restoreBackup()
	revoked := &sequencerapi.RevokedRange{Start: orders[0].Serial, End: orders[3].Serial}
	testutil.Must(sequencerapi.RevokeRange.Call(cluster.NewAdmin().Sequencer, revoked, sequencertest.Timeout))
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	shard.Issue(1)
	restoreNewestDisk()
	cluster.WaitUntil("the reader asks to be emptied", func() bool {
		status := returned.ReaderStatus()
		if status.Ready {
			t.Fatal("the reader is ready without the revocation of serial 1/2")
		}
		return strings.Contains(status.Error, "start it empty")
	})
}

func TestReturnedReaderWithoutARevocationOfAClosedLogIsNotReady(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	issueFirstCertificate(cluster, shard)
	lost, later, returned := shard.Issue(3), mtc.NewSerial(1, 0), cluster.Readers[0]
	restoreBackup, restoreReaders := snapshotReplicas(cluster, 4), backUp(cluster.Readers...)
	for _, order := range lost { // The last position is beyond the end of the closed log.
		waitForStatus(cluster, order.Serial, revoke(t, cluster, sequencerapi.RevokeRequest{Serial: order.Serial}).NextEvent)
	}
	restoreNewestDisk := backUp(returned)

	sequencertest.StopNodes(cluster.Replicas...)
	restoreReaders()
	restoreBackup()
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: later}) // It has the position of a lost revocation.
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	shard.Issue(1)
	restoreNewestDisk()
	cluster.WaitUntil("the reader reports both differences", func() bool {
		status := returned.ReaderStatus()
		if status.Ready {
			t.Fatal("the reader is ready without the revocation of serial 1/0")
		}
		return strings.Contains(status.Error, "start it empty") && strings.Contains(status.LostRevocations, "lacks 3 revocations")
	})
	if eraseDisks(returned); !isRevokedOnReaders(cluster, later) {
		t.Error("the readers lack the revocation of serial 1/0")
	}
}

func TestKnownIssueReturnedReaderLacksALandmarkOfAClosedLog(t *testing.T) {
	cluster, _ := returnReaderAfterMove(t)
	waitForLostRevocations(cluster)
	var err error
	if returned := cluster.Readers[0]; returned.ReaderStatus().Ready && returned.GetReader().GetLandmarkSize(1) < 3 {
		err = errors.New("the reader is ready without the last landmark of log 1")
	}
	testutil.ExpectFailure(t, err, "without the last landmark")
}
