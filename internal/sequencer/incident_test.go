package sequencer_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const reasonSuperseded = 4

func buildBlocks(orders ...*sequencertest.Order) []sequencerapi.SerialBlock {
	var serials []mtc.Serial
	for _, order := range orders {
		serials = append(serials, order.Serial)
	}
	return sequencerapi.SplitIntoBlocks(slices.Values(serials))
}

func newIncidentWindow(name string, orders ...*sequencertest.Order) *sequencerapi.RenewalWindow {
	return &sequencerapi.RenewalWindow{
		Start: orders[0].Serial, End: orders[len(orders)-1].Serial + 1, WindowStart: 100, WindowEnd: 200,
		IncidentName: name, SetID: sequencerapi.ComputeSetID(buildBlocks(orders...)), SetSize: len(orders),
	}
}

func callLeader[Request, Reply any](cluster *sequencertest.Cluster, method *rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	return method.Call(cluster.NewAdmin().Sequencer, request, sequencertest.Timeout)
}

func createIncident(cluster *sequencertest.Cluster, name string, orders ...*sequencertest.Order) {
	window := newIncidentWindow(name, orders...)
	for _, block := range buildBlocks(orders...) {
		testutil.Must(callLeader(cluster, sequencerapi.AddSetBlock, &sequencerapi.SetBlock{SetID: window.SetID, Serials: block}))
	}
	testutil.Must(callLeader(cluster, sequencerapi.SetRenewalWindow, window))
}

// revokeAsSet requires orders of one block and CRL partition.
func revokeAsSet(cluster *sequencertest.Cluster, orders ...*sequencertest.Order) {
	revoked := sequencerapi.RevokedSet{Serials: buildBlocks(orders...)[0], NotAfter: orders[0].NotAfter.Unix(), Reason: reasonSuperseded}
	testutil.Must(callLeader(cluster, sequencerapi.RevokeSets, &sequencerapi.RevokeSetsRequest{Sets: []sequencerapi.RevokedSet{revoked}, AwaitsList: true}))
}

func fetchNextEvent(cluster *sequencertest.Cluster) sequencerapi.EventPosition {
	return testutil.Must(callLeader(cluster, sequencerapi.GetHead, &sequencerapi.HeadRequest{})).NextEvent
}

func fetchIncidents(cluster *sequencertest.Cluster) []sequencerapi.Incident {
	return testutil.Must(callLeader(cluster, sequencerapi.ListIncidents, &rpc.Empty{})).Incidents
}

func TestIncidentStartsOnlyWithItsWholeSet(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(3)
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	shard.Issue(1)
	orders := shard.Orders
	members := []*sequencertest.Order{orders[0], orders[2], orders[3]}
	window := newIncidentWindow("first", members...)
	testutil.Must(callLeader(cluster, sequencerapi.AddSetBlock, &sequencerapi.SetBlock{SetID: window.SetID, Serials: buildBlocks(members...)[0]}))
	_, err := callLeader(cluster, sequencerapi.SetRenewalWindow, window)
	requireErrorText(t, err, "2 of the 3 serial numbers")
	if status := waitForStatus(cluster, orders[0].Serial, fetchNextEvent(cluster)); status.RenewalWindow != nil {
		t.Errorf("an incomplete set has the window %+v", status.RenewalWindow)
	}

	sequencertest.StopNodes(cluster.WaitForLeader())
	createIncident(cluster, "first", members...)
	sequencertest.StopNodes(cluster.Readers[1])
	sequencertest.StartNodes(cluster.Readers[1])
	for _, order := range orders {
		if status := waitForStatus(cluster, order.Serial, fetchNextEvent(cluster)); (status.RenewalWindow != nil) != slices.Contains(members, order) || status.Revoked {
			t.Errorf("%s has the status %+v", order.Serial.Describe(), status)
		}
	}
	_, err = callLeader(cluster, sequencerapi.SetRenewalWindow, newIncidentWindow("first", orders[1]))
	requireErrorText(t, err, "has other certificates")

	// revoke-range waits for an incident only if the range has one of its members.
	for index, expectedEnd := range []int64{200, 0, 200} {
		schedule := testutil.Must(callLeader(cluster, sequencerapi.GetRenewalSchedule, &sequencerapi.RangeRequest{Start: orders[index].Serial, End: orders[index].Serial + 1}))
		if schedule.LastWindowEnd != expectedEnd || schedule.IsComplete {
			t.Errorf("certificate %d has the schedule %+v, expected the end %d", index, schedule, expectedEnd)
		}
	}
	for _, window.WindowEnd = range []int64{250, 200} { // It waits only for the incident's last window.
		testutil.Must(callLeader(cluster, sequencerapi.SetRenewalWindow, window))
	}
	if schedule := testutil.Must(callLeader(cluster, sequencerapi.GetRenewalSchedule, &sequencerapi.RangeRequest{Start: window.Start, End: window.End})); schedule.LastWindowEnd != 200 {
		t.Errorf("the shortened window has the schedule %+v, expected the end 200", schedule)
	}
	// The incident waits for a later window only if that has one of its members.
	for index, expectedEnd := range []int64{200, 300} {
		serial := orders[index+1].Serial
		testutil.Must(callLeader(cluster, sequencerapi.SetRenewalWindow, &sequencerapi.RenewalWindow{Start: serial, End: serial + 1, WindowEnd: 300}))
		if incidents := fetchIncidents(cluster); len(incidents) != 1 || incidents[0].Schedule.LastWindowEnd != expectedEnd {
			t.Errorf("the incidents are %+v, expected one whose last window ends at %d", incidents, expectedEnd)
		}
	}
}

func TestInvalidSetsAreRejected(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	order := shard.Issue(1)[0]
	valid, unlogged := buildBlocks(order)[0], buildBlocks(order, &sequencertest.Order{Serial: order.Serial + 1})[0]
	for description, sets := range map[string][]sequencerapi.RevokedSet{
		"no set": nil, "an empty block": {{Serials: sequencerapi.SerialBlock{Start: valid.Start}}}, "an entry beyond the log": {{Serials: valid}, {Serials: unlogged}},
		"a key compromise": {{Serials: valid, Reason: sequencerapi.ReasonKeyCompromise}},
		"a later log":      {{Serials: sequencerapi.SerialBlock{Start: mtc.NewSerial(2, 0), Data: valid.Data}}},
	} {
		if _, err := callLeader(cluster, sequencerapi.RevokeSets, &sequencerapi.RevokeSetsRequest{Sets: sets}); !errors.Is(err, rpc.ErrRejected) {
			t.Errorf("%s: error %v, expected a rejection", description, err)
		}
	}
	if waitForStatus(cluster, order.Serial, fetchNextEvent(cluster)).Revoked {
		t.Error("a rejected request has revoked the certificate")
	}
}

func TestRevokedSetReachesRelyingPartiesUntilItExpires(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	startInterval(cluster)
	orders := shard.Issue(3)
	createIncident(cluster, "first", orders[0], orders[2])
	revokeAsSet(cluster, orders[0], orders[2])
	first := waitForStatus(cluster, orders[0].Serial, fetchNextEvent(cluster))

	cluster.StepClock(time.Minute)
	revokeAsSet(cluster, orders[0], orders[2])
	if reply := revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[0].Serial, Reason: 5, RequestID: 1}); !reply.AlreadyRevoked {
		t.Error("a single revocation has replaced that of the set")
	}
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[2].Serial, Reason: sequencerapi.ReasonKeyCompromise})
	sequencertest.StopNodes(slices.Concat(cluster.Replicas, cluster.Readers)...)
	sequencertest.StartNodes(slices.Concat(cluster.Replicas, cluster.Readers)...)
	for index, expectedReason := range map[int]int{0: reasonSuperseded, 2: sequencerapi.ReasonKeyCompromise} {
		status := waitForStatus(cluster, orders[index].Serial, fetchNextEvent(cluster))
		if !status.Revoked || !status.IsRevokedByOperator || status.Reason != expectedReason || status.RevokedAt != first.RevokedAt {
			t.Errorf("certificate %d has the status %+v, expected reason %d at %d", index, status, expectedReason, first.RevokedAt)
		}
		cluster.WaitUntil("the CRL has the reason and date", func() bool {
			_, entry := fetchCRL(t, cluster, orders[index])
			return entry != nil && entry.ReasonCode == expectedReason && entry.RevocationTime.Unix() == first.RevokedAt
		})
	}
	waitForRevocationList(t, cluster, "exists", func(*verify.RevocationList) bool { return true })
	policy := cluster.NewPolicy(cluster.Mirrors...)
	verifier := testutil.Must(policy.NewVerifier(cluster.FetchSnapshot(policy, 1, nil)))
	for index, isRevoked := range []bool{true, false, true} {
		if _, err := verifier.Verify(cluster.DownloadStandalone(orders[index], cluster.Readers...), verify.Options{Time: cluster.Now()}); errors.Is(err, verify.ErrRevoked) != isRevoked {
			t.Errorf("certificate %d: error %v, expected revoked %v", index, err, isRevoked)
		}
	}

	cluster.DownloadLandmarkRelative(orders[2], cluster.Readers...)
	cluster.SkipTime(11 * day)
	shard.Issue(1)
	cluster.WaitUntil("the incident has expired", func() bool {
		cluster.StepClock(5 * time.Minute)
		return len(fetchIncidents(cluster)) == 0
	})
	request := &sequencerapi.EventsRequest{End: fetchNextEvent(cluster)}
	hasBlock := func(event sequencerapi.Event) bool { return event.GetBlock() != nil }
	for _, source := range []rpc.Caller{cluster.NewAdmin().Sequencer, cluster.Dial(rpc.RoleSequencer, cluster.Readers[0])} {
		cluster.WaitUntil("the blocks are deleted", func() bool {
			for request.Start = 0; request.Start < request.End; {
				list, err := sequencerapi.FetchEvents.Call(source, request, sequencertest.Timeout)
				if err != nil || slices.ContainsFunc(list.Events, hasBlock) {
					return false
				}
				request.Start = list.Next
			}
			return true
		})
	}
}

func TestRecoveryRestoresALostIncidentAndItsRevocations(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	orders := shard.Issue(2)
	cluster.DownloadLandmarkRelative(orders[1], cluster.Readers...)
	rollBack := backUp(cluster.Replicas...)
	createIncident(cluster, "first", orders...)
	revokeAsSet(cluster, orders[0])
	waitForRevocationOnReaders(cluster, orders[0].Serial)
	rollBack()
	recoverFromHalt(t, cluster, "landmarks or revocations")
	members := listMembers(t, cluster)
	if counts, expected := members.Count(), (sequencerapi.IncidentCounts{Unreplaced: 1, RevokedUnreplaced: 1}); counts != expected {
		t.Errorf("the counts are %+v, expected %+v", counts, expected)
	}
}

func TestReturnedReaderHasALostSetRepeated(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	cluster.StepClock(time.Hour - time.Duration(cluster.Now().UnixNano())%time.Hour) // No landmark interval ends during the test.
	issueFirstCertificate(cluster, shard)
	order := shard.Issue(2)[1]
	cluster.WaitForCheckpoint(1, 3, cluster.Readers...)
	restoreBackup, restoreReaders := snapshotReplicas(cluster, 3), backUp(cluster.Readers...)
	createIncident(cluster, "first", order)
	revokeAsSet(cluster, order)
	waitForRevocationOnReaders(cluster, order.Serial)
	restoreNewestDisk := backUp(cluster.Readers[0])

	sequencertest.StopNodes(cluster.Replicas...)
	restoreReaders()
	restoreBackup()
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	shard.Issue(1)
	restoreNewestDisk()
	waitForRevocationOnReaders(cluster, order.Serial)
	waitForCRLEntry(t, cluster, order)
}

func newCounter(t *testing.T, service *sequenceradmin.Service, schedule *sequencerapi.RenewalSchedule) *sequenceradmin.ReplacementCounter {
	return &sequenceradmin.ReplacementCounter{
		Logs: testutil.Must(service.ListLogs(t.Context(), nil)).Logs, Schedule: *schedule, ListNames: service.ListNames, ListOtherCAs: service.DescribeOtherCAs,
		ListOtherNames: service.ListOtherNames, ReportProgress: func(uint64, uint64) {}, ReportUncertainty: func(reason error) { t.Log(reason) },
	}
}

// listMembers returns the members of the first incident.
func listMembers(t *testing.T, cluster *sequencertest.Cluster) *sequenceradmin.MemberList {
	incident := fetchIncidents(cluster)[0]
	return testutil.Must(newCounter(t, cluster.NewAdmin(), &incident.Schedule).ListMembers(t.Context(), &incident.Window))
}

func TestRevokedMemberKeepsItsReplacement(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	issueCertificate := func(name string) *sequencertest.Order { return issueForName(shard, name) }
	checkCounts := func(step string, expected sequencerapi.IncidentCounts) {
		t.Helper()
		if counts := listMembers(t, cluster).Count(); counts != expected {
			t.Errorf("%s: the counts are %+v, expected %+v", step, counts, expected)
		}
	}
	members := []*sequencertest.Order{issueCertificate("expiring.test")}
	cluster.StepClock(4 * day)
	cluster.NewShard(1).Issue(2100) // more than one reply
	members = append(members, issueCertificate("shared.test"), issueCertificate("shared.test"))
	issueCertificate("shared.test") // It precedes the window, so it is no replacement.
	createIncident(cluster, "first", members...)
	checkCounts("before any renewal", sequencerapi.IncidentCounts{Unreplaced: 3})

	cluster.StepClock(4 * day)
	issueCertificate("shared.test")
	revokeAsSet(cluster, members[1])
	checkCounts("after one of three servers has renewed", sequencerapi.IncidentCounts{Expired: 1, Uncertain: 1, RevokedUnreplaced: 1})
	issueCertificate("shared.test")
	checkCounts("after two, of which one may be outside the incident", sequencerapi.IncidentCounts{Expired: 1, Uncertain: 1, RevokedUnreplaced: 1})
	issueCertificate("shared.test")
	checkCounts("after all three", sequencerapi.IncidentCounts{Expired: 1, Replaced: 1, RevokedReplaced: 1})

	requests := listMembers(t, cluster).PlanRevocation(reasonSuperseded, func(member sequenceradmin.Member) bool { return member.State != sequencerapi.StateRevoked })
	testutil.Must(callLeader(cluster, sequencerapi.RevokeSets, &requests[0].RevokeSetsRequest))
	waitForCRLEntry(t, cluster, members[2])
}

func TestExpiredCertificateOfAnotherServerStillNeedsAReplacement(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Identifiers = []acme.Identifier{{Type: acme.IdentifierDNS, Value: "shared.test"}}
	shard.Issue(1)
	cluster.StepClock(4 * day)
	createIncident(cluster, "first", shard.Issue(1)...)
	shard.Issue(1)
	cluster.StepClock(4 * day)
	if counts := listMembers(t, cluster).Count(); counts != (sequencerapi.IncidentCounts{Uncertain: 1}) {
		t.Errorf("the counts are %+v, expected one uncertain certificate", counts)
	}
}

func issueForName(shard *sequencertest.Shard, name string) *sequencertest.Order {
	shard.Identifiers = []acme.Identifier{{Type: acme.IdentifierDNS, Value: name}}
	return shard.Issue(1)[0]
}

func TestLaterWindowChangesOnlyTheCountOfItsOwnCertificates(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	members := []*sequencertest.Order{issueForName(shard, "renewed.test"), issueForName(shard, "lagging.test"), issueForName(shard, "shared.test"), issueForName(shard, "shared.test")}
	createIncident(cluster, "first", members...)
	issueForName(shard, "renewed.test")
	createIncident(cluster, "second", members[1], issueForName(shard, "shared.test"))
	issueForName(shard, "shared.test") // One of the two servers has now renewed twice.
	if counts, expected := listMembers(t, cluster).Count(), (sequencerapi.IncidentCounts{Replaced: 1, Unreplaced: 1, Uncertain: 2}); counts != expected {
		t.Errorf("the counts are %+v, expected %+v", counts, expected)
	}
}

func TestCertificateOfAnotherCANeedsAReplacement(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	otherCluster := sequencertest.Start(t, sequencertest.Options{})
	issueForName(otherCluster.NewShard(0), "shared.test")
	createIncident(cluster, "first", issueForName(shard, "shared.test"), issueForName(shard, "single.test"))
	issueForName(shard, "shared.test")
	issueForName(shard, "single.test")
	incident, service := fetchIncidents(cluster)[0], cluster.NewAdmin()
	checkCounts := func(description string, other sequenceradmin.OtherCA, expected sequencerapi.IncidentCounts) {
		t.Helper()
		service.GetOtherCAs = func() []sequenceradmin.OtherCA { return []sequenceradmin.OtherCA{other} }
		if counts := testutil.Must(newCounter(t, service, &incident.Schedule).ListMembers(t.Context(), &incident.Window)).Count(); counts != expected {
			t.Errorf("%s: the counts are %+v, expected %+v", description, counts, expected)
		}
	}
	checkCounts("active", sequenceradmin.OtherCA{Index: 1, Sequencer: otherCluster.NewAdmin().Sequencer}, sequencerapi.IncidentCounts{Replaced: 1, Uncertain: 1})
	checkCounts("failing", sequenceradmin.OtherCA{Index: 1, Sequencer: rpc.LocalCaller{Mux: rpc.NewMux()}}, sequencerapi.IncidentCounts{Uncertain: 2})
	for age, expected := range map[time.Duration]sequencerapi.IncidentCounts{6 * day: {Uncertain: 2}, 8 * day: {Replaced: 2}} {
		mux := rpc.NewMux()
		shardapi.GetProgress.Handle(mux, func(_ *shardapi.ProgressRequest, reply func(*shardapi.Progress, error)) {
			reply(&shardapi.Progress{LastNotBefore: cluster.Now().Add(-age).Unix()}, nil)
		})
		service.ListShards = func() []rpc.Caller { return []rpc.Caller{rpc.LocalCaller{Mux: mux, Role: rpc.RoleSequencer}} }
		checkCounts("retired after "+age.String(), sequenceradmin.OtherCA{Index: 1}, expected)
	}
}

func TestRepeatedOrLateWindowDoesNotReplaceALaterOne(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	first := shard.Issue(2)[0].Serial
	setWindow := func(serial mtc.Serial, end int64, number int) error {
		_, err := callLeader(cluster, sequencerapi.SetRenewalWindow, &sequencerapi.RenewalWindow{Start: serial, End: serial + 1, WindowEnd: end, Number: number})
		return err
	}
	testutil.RequireNoError(t, errors.Join(setWindow(first, 100, 1), setWindow(first, 200, 2), setWindow(first, 100, 1), setWindow(first+1, 300, 1)))
	requireErrorText(t, setWindow(first, 150, 2), "another command has set a window")
	if window := waitForStatus(cluster, first, fetchNextEvent(cluster)).RenewalWindow; window.WindowEnd != 200 {
		t.Errorf("the window is %+v, expected the end 200", window)
	}
}

func TestWindowMustEndAfterTheLeadersTime(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	first := shard.Issue(1)[0].Serial
	window := &sequenceradmin.RenewalWindow{Serials: mtc.SerialRange{Start: first, End: first + 1}, Start: cluster.Now(), End: cluster.Now().Add(12 * time.Hour)}
	cluster.StepClock(2 * day)
	_, err := cluster.NewAdmin().SetWindow(t.Context(), window)
	requireErrorText(t, err, "before the time of the sequencer's leader")
}

func TestRangeAcrossARecoveredLogHasOnlyItsCertificates(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	orders := shard.Issue(2)
	cluster.DownloadLandmarkRelative(orders[1], cluster.Readers...)
	rollBack := backUp(cluster.Replicas...)
	revokeAsSet(cluster, orders[0])
	waitForRevocationOnReaders(cluster, orders[0].Serial)
	rollBack()
	recoverFromHalt(t, cluster, "landmarks or revocations")
	last := shard.Issue(1)[0]
	testutil.Must(callLeader(cluster, sequencerapi.RevokeRange, &sequencerapi.RevokedRange{Start: orders[1].Serial, End: last.Serial + 1}))
	for _, order := range []*sequencertest.Order{orders[1], last} {
		if crl, _ := waitForCRLEntry(t, cluster, order); hasCriticalRanges(crl) {
			t.Errorf("the CRL of %s has critical ranges", order.Serial.Describe())
		}
	}
}

func TestRangeAcrossALogClosedWithoutAReaderHasOnlyItsCertificates(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	orders := shard.Issue(2)
	cluster.DownloadLandmarkRelative(orders[1], cluster.Readers...)
	rollBack := backUp(cluster.Replicas...)
	revokeAsSet(cluster, orders[0])
	waitForRevocationOnReaders(cluster, orders[0].Serial)
	sequencertest.StopNodes(cluster.Readers[0])
	rollBack()
	recoverFromHalt(t, cluster, "landmarks or revocations", cluster.Readers[0])
	last := shard.Issue(1)[0]
	testutil.Must(callLeader(cluster, sequencerapi.RevokeRange, &sequencerapi.RevokedRange{Start: orders[1].Serial, End: last.Serial + 1}))
	if crl, _ := waitForCRLEntry(t, cluster, last); hasCriticalRanges(crl) {
		t.Error("the CRL has a critical extension for a range of 2 certificates")
	}
}

// The sequencer has sealed other entries than the mirrors store, so the closed log is shorter than theirs. The readers are rolled back too.
func TestRangeAcrossAForkedLogCoversWhatOnlyMirrorsStore(t *testing.T) {
	var filter submissionFilter
	cluster, shard := startCluster(t, filter.getOptions(loseSealRecords))
	issueFirstCertificate(cluster, shard)
	rollBackReaders, undoSeal := backUp(cluster.Readers...), snapshotReplicas(cluster, 1)
	filter.isBlocking.Store(true)
	shard.Submit(shard.Finalize(2))
	waitForSeal(cluster, 3)
	restoreBackup := snapshotReplicas(cluster, 3)
	filter.stopBlocking(cluster)
	undoSeal()
	other := cluster.NewShard(1)
	lost := other.Issue(5)

	sequencertest.StopNodes(cluster.Replicas...)
	rollBackReaders()
	restoreBackup()
	recoverFromHalt(t, cluster, "rollback detected")
	cluster.StepClock(time.Second) // notBefore counts seconds.
	last := cluster.NewShard(2).Issue(1)[0]
	testutil.Must(callLeader(cluster, sequencerapi.RevokeRange, &sequencerapi.RevokedRange{Start: lost[0].Serial, End: last.Serial + 1}))
	waitForCRLEntry(t, cluster, last)
	for _, order := range lost {
		if crl, entry := fetchCRL(t, cluster, order); entry == nil || hasCriticalRanges(crl) {
			t.Errorf("%s has the CRL entry %v and critical ranges: %t; expected only an entry", order.Serial.Describe(), entry, hasCriticalRanges(crl))
		}
	}
}
