package sequencer_test

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// returnReaderAfterMove starts reader 1 on a disk with the revocations of orders 0 to 2 of log 1, after log 2 has a
// certified entry. The sequencer is missing that of order 2.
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

func TestReturnedReaderHasLostRevocationsOfAClosedLogRepeated(t *testing.T) {
	cluster, shard := returnReaderAfterMove(t)
	for _, order := range shard.Orders[:3] {
		waitForRevocationOnReaders(cluster, order.Serial)
	}
	waitForCRLEntry(t, cluster, shard.Orders[2])
	if size := cluster.Readers[0].GetReader().GetLandmarkSize(1); size != 3 {
		t.Errorf("the reader's last landmark of log 1 has size %d, expected 3", size)
	}
}

func waitForRevocationOnReaders(cluster *sequencertest.Cluster, serial mtc.Serial) {
	for _, reader := range cluster.Readers {
		cluster.WaitUntil(reader.Name+" has the revocation of "+serial.Describe(), func() bool { return isRevokedOnReader(cluster, reader, serial) })
	}
}

// requireRevocationOnceReady fails if reader becomes ready without the revocation of serial.
func requireRevocationOnceReady(t *testing.T, cluster *sequencertest.Cluster, reader *sequencertest.Node, serial mtc.Serial) {
	t.Helper()
	cluster.WaitUntil("the reader is ready", func() bool { return reader.ReaderStatus().Ready })
	if !isRevokedOnReader(cluster, reader, serial) {
		t.Fatalf("the reader is ready without the revocation of %s", serial.Describe())
	}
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
	requireRevocationOnceReady(t, cluster, returned, orders[1].Serial)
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
	requireRevocationOnceReady(t, cluster, returned, later)
	for _, order := range lost {
		waitForRevocationOnReaders(cluster, order.Serial)
	}
}

func TestReaderRepeatsOnlyRevocationsOfClosedLogs(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	closed := shard.Issue(1)[0].Serial
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	current, position := shard.Issue(1)[0].Serial, sequencerapi.GetFirstEvent(1)
	for name, event := range map[string]sequencerapi.Event{
		"current serial":   {Position: position, Revocation: &sequencerapi.Revocation{Serial: current}},
		"current range":    {Position: position, RevokedRange: &sequencerapi.RevokedRange{Start: closed, End: current + 1}},
		"current position": {Position: sequencerapi.GetFirstEvent(2), BlockedKey: &sequencerapi.BlockedKey{}},
		"unknown reason":   {Position: position, Revocation: &sequencerapi.Revocation{Serial: closed, Reason: 99}},
		"landmark":         {Position: position, BlockedKey: &sequencerapi.BlockedKey{}, Landmark: &sequencerapi.LandmarkRecord{}},
	} {
		list := &sequencerapi.EventList{Events: []sequencerapi.Event{event}}
		if _, err := sequencerapi.RepeatRevocations.Call(cluster.Dial(rpc.RoleReader, cluster.Replicas...), list, sequencertest.Timeout); !errors.Is(err, rpc.ErrRejected) {
			t.Errorf("%s: the error is %v, expected a rejection", name, err)
		}
	}
}

// Order 2 gets another window after the recovery, which the repeated one must not replace.
func TestReturnedReaderHasLostIncidentsAndWindowsRepeated(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	issueFirstCertificate(cluster, shard)
	orders, returned := shard.Issue(4), cluster.Readers[0]
	setWindow := func(order *sequencertest.Order, windowEnd int64) {
		testutil.Must(callLeader(cluster, sequencerapi.SetRenewalWindow, &sequencerapi.RenewalWindow{Start: order.Serial, End: order.Serial + 1, WindowEnd: windowEnd}))
	}
	restoreBackup, restoreReaders := snapshotReplicas(cluster, 5), backUp(cluster.Readers...)
	createIncident(cluster, "lost", orders[0], orders[2])
	setWindow(orders[3], 300)
	waitForStatus(cluster, orders[0].Serial, fetchNextEvent(cluster))
	restoreNewestDisk := backUp(returned)

	sequencertest.StopNodes(cluster.Replicas...)
	restoreReaders()
	restoreBackup()
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	shard.Issue(1)
	cluster.StepClock(2 * time.Second)
	setWindow(orders[2], 400)
	for range 2 { // The second repetition adds nothing.
		restoreNewestDisk()
		cluster.WaitUntil("the reader is ready", func() bool { return returned.ReaderStatus().Ready })
	}

	incidents := fetchIncidents(cluster)
	if len(incidents) != 1 || incidents[0].Window.IncidentName != "lost" || incidents[0].Schedule.LastWindowEnd != 400 {
		t.Fatalf("the incidents are %+v, expected the lost one, whose last window ends at 400", incidents)
	}
	if count := testutil.Must(callLeader(cluster, sequencerapi.GetOverview, &sequencerapi.OverviewRequest{})).WindowCount; count != 3 {
		t.Errorf("the sequencer has %d windows, expected 3", count)
	}
	sequencertest.StopNodes(returned)
	for index, expectedEnd := range []int64{200, 0, 400, 300} {
		request := &readerapi.StatusRequest{Serial: orders[index].Serial}
		cluster.WaitUntil(fmt.Sprintf("the window of order %d ends at %d on the other reader", index, expectedEnd), func() bool {
			status, err := readerapi.GetStatus.Call(cluster.Dial(rpc.RoleFrontend, cluster.Readers[1]), request, sequencertest.Timeout)
			return err == nil && cmp.Or(status.RenewalWindow, new(sequencerapi.RenewalWindow)).WindowEnd == expectedEnd
		})
	}
}

func TestReturnedIncidentGetsAnotherNameIfItsOwnWasUsedAgain(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	issueFirstCertificate(cluster, shard)
	orders, returned := shard.Issue(2), cluster.Readers[0]
	restoreBackup, restoreReaders := snapshotReplicas(cluster, 3), backUp(cluster.Readers...)
	createIncident(cluster, "caa", orders[0])
	waitForStatus(cluster, orders[0].Serial, fetchNextEvent(cluster))
	restoreNewestDisk := backUp(returned)

	sequencertest.StopNodes(cluster.Replicas...)
	restoreReaders()
	restoreBackup()
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	shard.Issue(1)
	createIncident(cluster, "caa", orders[1])
	for range 2 { // The second repetition adds nothing.
		restoreNewestDisk()
		cluster.WaitUntil("the reader is ready", func() bool { return returned.ReaderStatus().Ready })
	}
	if count := testutil.Must(callLeader(cluster, sequencerapi.GetOverview, &sequencerapi.OverviewRequest{})).WindowCount; count != 2 {
		t.Errorf("the sequencer has %d windows, expected 2", count)
	}
	incidents := fetchIncidents(cluster)
	if len(incidents) != 2 {
		t.Fatalf("the incidents are %+v, expected 2", incidents)
	}
	for _, incident := range incidents {
		expectedName := "caa"
		if incident.Window.IsRepeated {
			expectedName = fmt.Sprintf("caa-%016x", incident.Window.SetID)
		}
		if incident.Window.IncidentName != expectedName {
			t.Errorf("the incident is %+v, expected the name %q", incident.Window, expectedName)
		}
	}
}

func TestKnownIssueReturnedRevocationLosesItsReasonInALaterRange(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	serial := shard.Issue(1)[0].Serial
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	testutil.Must(callLeader(cluster, sequencerapi.RevokeRange, &sequencerapi.RevokedRange{Start: serial, End: serial + 1}))
	rangeTime := waitForStatus(cluster, serial, 0).RevokedAt
	lost := sequencerapi.Event{
		Position: sequencerapi.GetFirstEvent(1), Revocation: &sequencerapi.Revocation{Serial: serial, Reason: reasonSuperseded, RevokedAt: rangeTime - 60},
	}
	list := &sequencerapi.EventList{Events: []sequencerapi.Event{lost}}
	testutil.Must(sequencerapi.RepeatRevocations.Call(cluster.Dial(rpc.RoleReader, cluster.Replicas...), list, sequencertest.Timeout))
	nextEvent := revoke(t, cluster, sequencerapi.RevokeRequest{Serial: shard.Issue(1)[0].Serial}).NextEvent
	var violation error
	if status := waitForStatus(cluster, serial, nextEvent); status.Reason != reasonSuperseded || status.RevokedAt != lost.Revocation.RevokedAt {
		violation = fmt.Errorf("the reason is %d, and the time %d s later", status.Reason, status.RevokedAt-lost.Revocation.RevokedAt)
	}
	testutil.ExpectFailure(t, violation, "the reason is 0, and the time 60 s later")
}
