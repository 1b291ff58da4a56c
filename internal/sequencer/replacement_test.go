package sequencer_test

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func TestReplacementsAreCountedByName(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	service := cluster.NewAdmin()
	issueCertificate := func(names ...string) mtc.Serial {
		shard.Identifiers = nil
		for _, name := range names {
			shard.Identifiers = append(shard.Identifiers, acme.Identifier{Type: acme.IdentifierDNS, Value: name})
		}
		return shard.Issue(1)[0].Serial
	}
	serials := mtc.SerialRange{Start: issueCertificate("expiring.test")}
	checkCounts := func(step string, expected sequenceradmin.ReplacementCounts) {
		t.Helper()
		counter := newCounter(t, service, testutil.Must(callLeader(cluster, sequencerapi.GetRenewalSchedule, new(sequencerapi.RangeRequest(serials)))))
		if counts, err := counter.CountReplacements(t.Context(), serials); err != nil || counts != expected {
			t.Errorf("%s: counts %+v with error %v, expected %+v", step, counts, err, expected)
		}
	}
	cluster.StepClock(4 * day)
	const otherCount = 2100 // more than one reply
	cluster.NewShard(1).Issue(otherCount)
	issueCertificate("a.test", "b.test")
	issueCertificate("shared.test")
	issueCertificate("shared.test")
	serials.End = issueCertificate("revoked.test") + 1
	checkCounts("before any renewal", sequenceradmin.ReplacementCounts{Total: otherCount + 5, Unreplaced: otherCount + 5})

	cluster.StepClock(4 * day)
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: serials.End - 1})
	issueCertificate("a.test")
	issueCertificate("shared.test")
	checkCounts("after the first renewals", sequenceradmin.ReplacementCounts{Total: otherCount + 3, Unreplaced: otherCount + 1, Uncertain: 2})

	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	replacement := issueCertificate("b.test", "shared.test")
	checkCounts("after a renewal in the next log", sequenceradmin.ReplacementCounts{Total: otherCount + 3, Unreplaced: otherCount})

	testutil.Must(sequencerapi.RevokeRange.Call(service.Sequencer, &sequencerapi.RevokedRange{Start: replacement, End: replacement + 1}, sequencertest.Timeout))
	checkCounts("after its revocation", sequenceradmin.ReplacementCounts{Total: otherCount + 3, Unreplaced: otherCount + 1, Uncertain: 2})
}

func TestRenewalScheduleOmitsReplacedWindows(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	first, caller := shard.Issue(10)[0].Serial, cluster.NewAdmin().Sequencer
	startTime := cluster.Now().Unix()
	for _, window := range []struct {
		start, end mtc.Serial
		duration   time.Duration
	}{{0, 8, 100 * time.Second}, {0, 2, 50 * time.Second}, {2, 4, 20 * time.Second}} {
		request := &sequencerapi.RenewalWindow{Start: first + window.start, End: first + window.end, WindowEnd: int64(window.duration.Seconds())}
		testutil.Must(sequencerapi.SetRenewalWindow.Call(caller, request, sequencertest.Timeout))
	}
	for offsets, expected := range map[[2]mtc.Serial]sequencerapi.RenewalSchedule{
		{0, 4}: {LastWindowEnd: 50, IsComplete: true}, {2, 3}: {LastWindowEnd: 20, IsComplete: true},
		{3, 5}: {LastWindowEnd: 100, IsComplete: true}, {7, 9}: {LastWindowEnd: 100}, {8, 10}: {},
	} {
		if expected.LastWindowEnd != 0 {
			expected.ReplacementStart = first + 10
		}
		request := &sequencerapi.RangeRequest{Start: first + offsets[0], End: first + offsets[1]}
		schedule := testutil.Must(sequencerapi.GetRenewalSchedule.Call(caller, request, sequencertest.Timeout))
		if expected.SetAt, expected.FirstUnexpired = schedule.SetAt, first; *schedule != expected || schedule.SetAt < startTime {
			t.Errorf("the schedule of the offsets %d is %+v, expected %+v", offsets, *schedule, expected)
		}
	}
}

func TestRangeNeedsAReplacementForEachEarlierCertificateOfAName(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	issueForName(shard, "outside.test")
	revoked := issueForName(shard, "revoked.test")
	issueForName(shard, "revoked.test")
	serials := mtc.SerialRange{Start: revoked.Serial, End: issueForName(shard, "outside.test").Serial + 1}
	testutil.Must(callLeader(cluster, sequencerapi.SetRenewalWindow, &sequencerapi.RenewalWindow{Start: serials.Start, End: serials.End, WindowEnd: 100}))
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: revoked.Serial})
	for _, expected := range []sequenceradmin.ReplacementCounts{{Total: 2, Uncertain: 2}, {Total: 2}} {
		issueForName(shard, "outside.test")
		issueForName(shard, "revoked.test")
		testutil.Must(callLeader(cluster, sequencerapi.SetRenewalWindow, &sequencerapi.RenewalWindow{Start: serials.Start, End: serials.Start + 1, WindowEnd: int64(200 + expected.Uncertain)}))
		counter := newCounter(t, cluster.NewAdmin(), testutil.Must(callLeader(cluster, sequencerapi.GetRenewalSchedule, new(sequencerapi.RangeRequest(serials)))))
		if counts, err := counter.CountReplacements(t.Context(), serials); err != nil || counts != expected {
			t.Errorf("counts %+v with error %v, expected %+v", counts, err, expected)
		}
	}
}

func TestWindowOfAnEarlierReleaseHasNoReplacements(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	serials := mtc.SerialRange{Start: issueForName(shard, "shared.test").Serial}
	serials.End = issueForName(shard, "shared.test").Serial
	schedule := new(sequencerapi.RenewalSchedule)
	schedule.CountFrom(&sequencerapi.RenewalWindow{Start: serials.Start, End: serials.End, WindowEnd: 100})
	counts, err := newCounter(t, cluster.NewAdmin(), schedule).CountReplacements(t.Context(), serials)
	if expected := (sequenceradmin.ReplacementCounts{Total: 1, Unreplaced: 1}); err != nil || counts != expected {
		t.Errorf("counts %+v with error %v, expected %+v", counts, err, expected)
	}
}
