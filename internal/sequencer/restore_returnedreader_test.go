package sequencer_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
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

// testRevocation is a single revocation, a set or a range of one certificate.
type testRevocation struct {
	kind   string
	reason int
	isLost bool
}

func (r testRevocation) newEvent(order *sequencertest.Order, revokedAt int64) (event sequencerapi.Event) {
	event.Position = sequencerapi.GetFirstEvent(1)
	switch r.kind {
	case "single":
		event.Revocation = &sequencerapi.Revocation{Serial: order.Serial, Reason: r.reason, RevokedAt: revokedAt, NotAfter: order.NotAfter.Unix()}
	case "set":
		event.RevokedSet = &sequencerapi.RevokedSet{Serials: buildBlocks(order)[0], Reason: r.reason, RevokedAt: revokedAt, NotAfter: order.NotAfter.Unix()}
	default:
		event.RevokedRange = &sequencerapi.RevokedRange{Start: order.Serial, End: order.Serial + 1, RevokedAt: revokedAt}
	}
	return event
}

// listRevocationSequences returns all sequences of length revocations. Each index has its own reason.
func listRevocationSequences(length int) (sequences [][]testRevocation) {
	if length == 0 {
		return [][]testRevocation{nil}
	}
	reason := []int{3, 4, 5}[length-1]
	for _, prefix := range listRevocationSequences(length - 1) {
		for _, next := range []testRevocation{{kind: "single", reason: reason}, {kind: "single", reason: sequencerapi.ReasonKeyCompromise}, {kind: "set", reason: reason}, {kind: "range"}} {
			for _, next.isLost = range []bool{false, true} {
				sequences = append(sequences, append(slices.Clone(prefix), next))
			}
		}
	}
	return sequences
}

// Each certificate has one sequence of revocations. The lost ones return last, in each order and twice.
func TestReturnedRevocationsKeepTheirTimesAndReasons(t *testing.T) {
	t.Run("in order", func(t *testing.T) { checkReturnedRevocations(t, false) })
	t.Run("reversed", func(t *testing.T) { checkReturnedRevocations(t, true) })
}

func checkReturnedRevocations(t *testing.T, isReversed bool) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	sequences := listRevocationSequences(3)
	orders, firstTimes := shard.Issue(len(sequences)), make([][2]int64, len(sequences))
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	var lost []sequencerapi.Event
	for step := range 3 {
		for index, sequence := range sequences {
			startTime := cluster.Now().Unix()
			switch event := sequence[step].newEvent(orders[index], startTime); {
			case sequence[step].isLost:
				lost = append(lost, event)
			case event.Revocation != nil:
				revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[index].Serial, Reason: event.Revocation.Reason})
			case event.RevokedSet != nil:
				testutil.Must(callLeader(cluster, sequencerapi.RevokeSets, &sequencerapi.RevokeSetsRequest{Sets: []sequencerapi.RevokedSet{*event.RevokedSet}}))
			default:
				testutil.Must(callLeader(cluster, sequencerapi.RevokeRange, event.RevokedRange))
			}
			if step == 0 {
				firstTimes[index] = [2]int64{startTime, cluster.Now().Unix()}
			}
		}
		cluster.StepClock(2 * time.Second)
	}
	if isReversed {
		slices.Reverse(lost)
	}
	repeatLostEvents := func() sequencerapi.EventPosition {
		testutil.Must(sequencerapi.RepeatRevocations.Call(cluster.Dial(rpc.RoleReader, cluster.Replicas...), &sequencerapi.EventList{Events: lost}, sequencertest.Timeout))
		return fetchNextEvent(cluster)
	}
	nextEvent := repeatLostEvents()
	if end := repeatLostEvents(); end != nextEvent {
		t.Errorf("the second repetition has added %d events", end-nextEvent)
	}
	last := shard.Issue(1)[0]
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: last.Serial})
	waitForCRLEntry(t, cluster, last)
	for index, sequence := range sequences {
		expectedReason := sequence[0].reason
		if slices.ContainsFunc(sequence, func(r testRevocation) bool { return r.reason == sequencerapi.ReasonKeyCompromise }) {
			expectedReason = sequencerapi.ReasonKeyCompromise
		}
		_, entry := waitForCRLEntry(t, cluster, orders[index])
		status, times := waitForStatus(cluster, orders[index].Serial, nextEvent), firstTimes[index]
		if entry.ReasonCode != expectedReason || status.Reason != expectedReason ||
			entry.RevocationTime.Unix() != status.RevokedAt || status.RevokedAt < times[0] || status.RevokedAt > times[1] {
			t.Errorf("%+v: the CRL has reason %d at %d, and the status %d at %d; expected %d within %d",
				sequence, entry.ReasonCode, entry.RevocationTime.Unix(), status.Reason, status.RevokedAt, expectedReason, times)
		}
	}
}
