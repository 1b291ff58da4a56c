package sequencer_test

import (
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

func tryRevoke(cluster *sequencertest.Cluster, request sequencerapi.RevokeRequest) (*sequencerapi.RevokeReply, error) {
	return sequencerapi.Revoke.Call(cluster.Dial(rpc.RoleFrontend, cluster.Replicas...), &request, sequencertest.Timeout)
}

func revoke(t *testing.T, cluster *sequencertest.Cluster, request sequencerapi.RevokeRequest) *sequencerapi.RevokeReply {
	t.Helper()
	reply, err := tryRevoke(cluster, request)
	testutil.RequireNoError(t, err)
	return reply
}

// waitForStatus returns the status of serial once every reader has reached minEvent.
func waitForStatus(cluster *sequencertest.Cluster, serial mtc.Serial, minEvent sequencerapi.EventPosition) (status *readerapi.SerialStatus) {
	for _, reader := range cluster.Readers {
		cluster.WaitUntil(reader.Name+" reports the status", func() bool {
			var err error
			status, err = readerapi.GetStatus.Call(cluster.Dial(rpc.RoleFrontend, reader), &readerapi.StatusRequest{Serial: serial, MinEvent: minEvent}, sequencertest.Timeout)
			return err == nil
		})
	}
	return status
}

// fetchCRL returns the verified CRL of order's partition, or nil, and its entry for order, or nil.
func fetchCRL(t *testing.T, cluster *sequencertest.Cluster, order *sequencertest.Order) (*x509.RevocationList, *x509.RevocationListEntry) {
	t.Helper()
	status, header, body := cluster.Readers[1].Get(sequencerapi.FormatCRLURL("", sequencerapi.SelectCRLPartition(order.NotAfter)))
	if status == http.StatusServiceUnavailable {
		return nil, nil
	}
	crl, err := x509.ParseRevocationList(body)
	testutil.RequireNoError(t, err)
	issuer, err := x509.ParseCertificate(cluster.CACertificate)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, crl.CheckSignatureFrom(issuer))
	if contentType := header.Get("Content-Type"); contentType != "application/pkix-crl" || !slices.Equal(crl.RawIssuer, mtc.MarshalIssuerName(cluster.CA.ID())) {
		t.Fatalf("the CRL has content type %q and issuer %x", contentType, crl.RawIssuer)
	}
	for _, entry := range crl.RevokedCertificateEntries {
		if entry.SerialNumber.Uint64() == uint64(order.Serial) {
			return crl, &entry
		}
	}
	return crl, nil
}

func waitForCRLEntry(t *testing.T, cluster *sequencertest.Cluster, order *sequencertest.Order) (crl *x509.RevocationList, entry *x509.RevocationListEntry) {
	t.Helper()
	cluster.WaitUntil("a CRL lists "+order.Serial.Describe(), func() bool {
		crl, entry = fetchCRL(t, cluster, order)
		return entry != nil
	})
	return crl, entry
}

func TestRevokeIsIdempotent(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	orders := shard.Issue(2)
	serial := orders[1].Serial
	for _, step := range []struct {
		name           string
		request        sequencerapi.RevokeRequest
		alreadyRevoked bool
		reason         int
	}{
		{"first request", sequencerapi.RevokeRequest{Serial: serial, Reason: 4, RequestID: 1}, false, 4},
		{"retransmission", sequencerapi.RevokeRequest{Serial: serial, Reason: 4, RequestID: 1}, false, 4},
		{"second request", sequencerapi.RevokeRequest{Serial: serial, Reason: 5, RequestID: 2}, true, 4},
		{"key compromise", sequencerapi.RevokeRequest{Serial: serial, Reason: 1, RequestID: 3}, false, 1},
		{"weaker reason", sequencerapi.RevokeRequest{Serial: serial, Reason: 4, RequestID: 4}, true, 1},
	} {
		reply := revoke(t, cluster, step.request)
		if status := waitForStatus(cluster, serial, reply.NextEvent); reply.AlreadyRevoked != step.alreadyRevoked || !status.Revoked || status.Reason != step.reason {
			t.Errorf("%s: reply %+v, status %+v; expected already revoked %v, reason %d", step.name, reply, status, step.alreadyRevoked, step.reason)
		}
	}
	if status := waitForStatus(cluster, orders[0].Serial, 0); status.Revoked || !status.Location.Found {
		t.Errorf("status of another certificate with the same key: %+v", status)
	}
	for _, request := range []sequencerapi.RevokeRequest{
		{Serial: serial + 1}, {Serial: mtc.NewSerial(2, 0)}, {}, {Serial: serial, Reason: 6}, {Serial: serial, Reason: 4, BlockKey: true},
	} {
		if _, err := tryRevoke(cluster, request); !errors.Is(err, rpc.ErrRejected) {
			t.Errorf("request %+v: %v, expected a rejection", request, err)
		}
	}
}

func TestCRLsListRevocationsUntilAfterExpiry(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{Scheme: mtc.SchemeMLDSA44})
	order := shard.Issue(1)[0]
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: order.Serial, Reason: 4})
	first, entry := waitForCRLEntry(t, cluster, order)
	url := sequencerapi.FormatCRLURL(cluster.Readers[0].URL, sequencerapi.SelectCRLPartition(order.NotAfter))
	if last := first.Extensions[len(first.Extensions)-1]; entry.ReasonCode != 4 || !last.Critical || !strings.Contains(string(last.Value), url) {
		t.Errorf("the CRL has reason %d and the last extension %+v; expected 4 and the distribution point %s", entry.ReasonCode, last, url)
	}

	sequencertest.StopNodes(cluster.WaitForLeader())
	for _, step := range []struct {
		duration time.Duration
		isListed bool
	}{{7*24*time.Hour + time.Hour, true}, {24 * time.Hour, false}} {
		cluster.StepClock(step.duration)
		var crl *x509.RevocationList
		cluster.WaitUntil("the CRL is refreshed", func() bool {
			crl, entry = fetchCRL(t, cluster, order)
			return cluster.Now().Sub(crl.ThisUpdate) < time.Hour
		})
		if (entry != nil) != step.isListed || crl.Number.Cmp(first.Number) <= 0 {
			t.Errorf("CRL %v at %v has the entry %+v; expected listed %v after CRL %v", crl.Number, crl.ThisUpdate, entry, step.isListed, first.Number)
		}
	}
}

func TestCompromisedKeyRevokesItsOtherCertificates(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	unrelated := cluster.NewShard(1)
	shard.Issue(2)
	unrelated.Issue(600)
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	reported := shard.Issue(2)[0]
	for _, mirror := range cluster.Mirrors {
		mirror.SetIsolated(true)
	}
	shard.Submit(shard.Finalize(2)) // in the log, but not certified
	atShard := shard.Finalize(2)

	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: reported.Serial, Reason: sequencerapi.ReasonKeyCompromise, BlockKey: true})
	leader := cluster.WaitForStatus("there is a leader", func(status sequencer.Status) bool { return status.Leader })
	sequencertest.StopNodes(leader)
	for _, mirror := range cluster.Mirrors {
		mirror.SetIsolated(false)
	}
	shard.Submit(atShard)
	shard.AwaitCertified(shard.Orders)
	if slices.ContainsFunc(atShard, (*sequencertest.Order).IsValid) {
		t.Error("an entry with a blocked key was logged")
	}
	for _, order := range shard.Orders[:6] {
		if _, entry := waitForCRLEntry(t, cluster, order); entry.ReasonCode != sequencerapi.ReasonKeyCompromise {
			t.Errorf("%s is revoked with reason %d", order.Serial.Describe(), entry.ReasonCode)
		}
	}
	if waitForStatus(cluster, unrelated.Orders[0].Serial, 0).Revoked {
		t.Error("a certificate with another key is revoked")
	}

	readers := cluster.Dial(rpc.RoleFrontend, cluster.Readers...)
	blocked, err := readerapi.ListBlockedKeys.Call(readers, &readerapi.BlockedKeysRequest{Wait: true}, sequencertest.Timeout)
	testutil.RequireNoError(t, err)
	if !slices.Equal(blocked.Hashes, []mtc.Hash{sha256.Sum256(shard.PublicKeyInfo)}) {
		t.Fatalf("blocked keys %v, expected only the compromised one", blocked.Hashes)
	}
	if blocked, err = readerapi.ListBlockedKeys.Call(readers, &readerapi.BlockedKeysRequest{Start: blocked.Next}, sequencertest.Timeout); err != nil || len(blocked.Hashes) > 0 {
		t.Errorf("blocked keys after the last position: %+v, error %v", blocked, err)
	}
}

func TestRevokedRangeReachesSnapshots(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	orders, caller := shard.Issue(4), cluster.NewAdmin().Sequencer
	for _, invalid := range []sequencerapi.RevokedRange{{Start: orders[1].Serial, End: orders[3].Serial + 2}, {Start: orders[1].Serial, End: orders[1].Serial}, {End: orders[1].Serial}} {
		if _, err := sequencerapi.RevokeRange.Call(caller, &invalid, sequencertest.Timeout); !errors.Is(err, rpc.ErrRejected) {
			t.Errorf("range %+v: %v, expected a rejection", invalid, err)
		}
	}
	_, err := sequencerapi.RevokeRange.Call(caller, &sequencerapi.RevokedRange{Start: orders[1].Serial, End: orders[3].Serial}, sequencertest.Timeout)
	testutil.RequireNoError(t, err)
	policy := cluster.NewPolicy(cluster.Mirrors...)
	cluster.WaitForCheckpoint(1, 4, cluster.Readers...)
	var snapshot *verify.Snapshot
	cluster.WaitUntil("the snapshot has the range", func() bool {
		snapshot = cluster.FetchSnapshot(policy, 1, nil)
		return len(snapshot.Revoked) > 0 && waitForStatus(cluster, orders[1].Serial, 0).Revoked
	})
	verifier, err := policy.NewVerifier(snapshot)
	testutil.RequireNoError(t, err)
	for i, isRevoked := range []bool{false, true, true, false} {
		_, err := verifier.Verify(cluster.DownloadStandalone(orders[i], cluster.Readers...), verify.Options{})
		if status := waitForStatus(cluster, orders[i].Serial, 0); errors.Is(err, verify.ErrRevoked) != isRevoked || status.Revoked != isRevoked {
			t.Errorf("certificate %d: error %v, status %+v; expected revoked %v", i, err, status, isRevoked)
		}
	}
}

// hasWindow reports whether actual is expected with the leader's time.
func hasWindow(actual *sequencerapi.RenewalWindow, expected sequencerapi.RenewalWindow) bool {
	if actual == nil || actual.SetAt == 0 {
		return false
	}
	expected.SetAt, expected.FirstUnexpired = actual.SetAt, mtc.NewSerial(1, 0)
	return *actual == expected
}

func TestLaterRenewalWindowApplies(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	orders := shard.Issue(3)
	setWindow := func(window sequencerapi.RenewalWindow) error {
		_, err := sequencerapi.SetRenewalWindow.Call(cluster.NewAdmin().Sequencer, &window, sequencertest.Timeout)
		return err
	}
	earlier := sequencerapi.RenewalWindow{Start: orders[0].Serial, End: orders[2].Serial, WindowStart: 100, WindowEnd: 200}
	later := sequencerapi.RenewalWindow{Start: orders[1].Serial, End: orders[2].Serial, WindowStart: 50, WindowEnd: 60, ExplanationURL: "https://ca.test/incident"}
	testutil.RequireNoError(t, errors.Join(setWindow(earlier), setWindow(later)))
	earlier.NextSerial, later.NextSerial = orders[2].Serial+1, orders[2].Serial+1
	cluster.WaitUntil("the later window applies", func() bool {
		window := waitForStatus(cluster, orders[1].Serial, 0).RenewalWindow
		return hasWindow(window, later)
	})
	if first, last := waitForStatus(cluster, orders[0].Serial, 0), waitForStatus(cluster, orders[2].Serial, 0); !hasWindow(first.RenewalWindow, earlier) || last.RenewalWindow != nil {
		t.Errorf("windows %+v and %+v, expected the earlier one and none", first.RenewalWindow, last.RenewalWindow)
	}
	earlier.WindowEnd, later.ExplanationURL = earlier.WindowStart, "javascript:alert(1)"
	for _, invalid := range []sequencerapi.RenewalWindow{earlier, later} {
		if err := setWindow(invalid); !errors.Is(err, rpc.ErrRejected) {
			t.Errorf("window %+v: %v, expected a rejection", invalid, err)
		}
	}
}

func TestIgnoredRenewalWindowLeavesTheEarlierOne(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	orders, now := shard.Issue(2), cluster.Now()
	earlier := sequencerapi.RenewalWindow{Start: orders[0].Serial, End: orders[1].Serial, WindowStart: now.Unix(), WindowEnd: now.Unix() + 3600}
	ignored := sequencerapi.RenewalWindow{Start: earlier.Start, End: earlier.End + 1, WindowStart: now.Add(6 * day).Unix(), WindowEnd: now.Add(6*day).Unix() + 3600}
	for _, window := range []sequencerapi.RenewalWindow{earlier, ignored} {
		testutil.Must(sequencerapi.SetRenewalWindow.Call(cluster.NewAdmin().Sequencer, &window, sequencertest.Timeout))
	}
	earlier.NextSerial = ignored.End
	cluster.WaitUntil("the reader has both windows", func() bool { return waitForStatus(cluster, orders[1].Serial, 0).RenewalWindow != nil })
	if window := waitForStatus(cluster, orders[0].Serial, 0).RenewalWindow; !hasWindow(window, earlier) {
		t.Errorf("the window is %+v, expected %+v", window, earlier)
	}
}

func TestRevocationInsideARangeKeepsItsTime(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	order := shard.Issue(1)[0]
	testutil.Must(sequencerapi.RevokeRange.Call(cluster.NewAdmin().Sequencer, &sequencerapi.RevokedRange{Start: order.Serial, End: order.Serial + 1}, sequencertest.Timeout))
	cluster.WaitUntil("the reader has the range", func() bool { return waitForStatus(cluster, order.Serial, 0).Revoked })
	expectedTime := waitForStatus(cluster, order.Serial, 0).RevokedAt

	cluster.StepClock(time.Hour)
	status := waitForStatus(cluster, order.Serial, revoke(t, cluster, sequencerapi.RevokeRequest{Serial: order.Serial, Reason: sequencerapi.ReasonKeyCompromise}).NextEvent)
	if _, entry := waitForCRLEntry(t, cluster, order); status.RevokedAt != expectedTime || status.Reason != sequencerapi.ReasonKeyCompromise || entry.RevocationTime.Unix() != expectedTime {
		t.Errorf("the status is %+v and the CRL has the time %d, expected keyCompromise and the range's time %d", status, entry.RevocationTime.Unix(), expectedTime)
	}
}

func TestEntryOfAnAccountWithABlockedKeyBecomesANullEntry(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	compromised := shard.Issue(1)[0]
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: compromised.Serial, Reason: sequencerapi.ReasonKeyCompromise, BlockKey: true})
	shard.PublicKeyInfo = cluster.NewPublicKeyInfo()
	orders := shard.Finalize(2)
	orders[0].AccountKeyHash, orders[1].AccountKeyHash = sha256.Sum256(compromised.PublicKeyInfo), sha256.Sum256(cluster.NewPublicKeyInfo())
	shard.Submit(orders)
	shard.AwaitCertified(orders)
	if orders[0].LoggedHash != mtc.HashLeaf(mtc.NullEntry()) || !orders[1].IsValid() {
		t.Errorf("the orders of the blocked and the other account are valid: %t and %t, expected false and true", orders[0].IsValid(), orders[1].IsValid())
	}
}

func hasCriticalRanges(crl *x509.RevocationList) bool {
	return slices.ContainsFunc(crl.Extensions, func(extension pkix.Extension) bool {
		return extension.Id.Equal(verify.OIDRevokedRanges) && extension.Critical
	})
}

func TestCRLHasAnEntryForEachCertificateInARevokedRange(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(2)
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	cluster.StepClock(time.Hour) // The later certificates belong to another partition.
	shard.Issue(2)
	orders := shard.Orders
	testutil.Must(callLeader(cluster, sequencerapi.RevokeRange, &sequencerapi.RevokedRange{Start: orders[1].Serial, End: orders[3].Serial}))
	revokedAt := waitForStatus(cluster, orders[1].Serial, fetchNextEvent(cluster)).RevokedAt
	for _, order := range orders[1:3] {
		crl, entry := waitForCRLEntry(t, cluster, order)
		isCritical := hasCriticalRanges(crl)
		if len(crl.RevokedCertificateEntries) != 1 || entry.RevocationTime.Unix() != revokedAt || isCritical {
			t.Errorf("the CRL has %d entries, the date %v and critical ranges: %t", len(crl.RevokedCertificateEntries), entry.RevocationTime, isCritical)
		}
	}
}

func TestOnlyKeyCompromiseChangesTheReasonOfARangeMember(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	orders := shard.Issue(5)
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[0].Serial, Reason: reasonSuperseded})
	revokeAsSet(cluster, orders[1])
	testutil.Must(callLeader(cluster, sequencerapi.RevokeRange, &sequencerapi.RevokedRange{Start: orders[0].Serial, End: orders[4].Serial + 1}))
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[2].Serial, Reason: reasonSuperseded})
	revokeAsSet(cluster, orders[3])
	nextEvent := revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[4].Serial, Reason: sequencerapi.ReasonKeyCompromise}).NextEvent
	cluster.WaitUntil("the CRLs have the last revocation", func() bool {
		_, entry := fetchCRL(t, cluster, orders[4])
		return entry != nil && entry.ReasonCode == sequencerapi.ReasonKeyCompromise
	})
	for index, expected := range []int{reasonSuperseded, reasonSuperseded, 0, 0, sequencerapi.ReasonKeyCompromise} {
		_, entry := waitForCRLEntry(t, cluster, orders[index])
		if status := waitForStatus(cluster, orders[index].Serial, nextEvent); entry.ReasonCode != expected || status.Reason != expected {
			t.Errorf("order %d has the reason %d in the CRL and %d in its status, expected %d", index, entry.ReasonCode, status.Reason, expected)
		}
	}
}

func TestOrderFailsIfARangeOrSetRevokesItsUncertifiedEntry(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	first := shard.Issue(1)[0]
	sequencertest.StopNodes(cluster.Mirrors[:3]...)
	orders := shard.Finalize(3)
	shard.Submit(orders)
	testutil.Must(callLeader(cluster, sequencerapi.RevokeRange, &sequencerapi.RevokedRange{Start: first.Serial + 1, End: first.Serial + 2}))
	revokeAsSet(cluster, &sequencertest.Order{Serial: first.Serial + 2, NotAfter: orders[1].NotAfter})
	sequencertest.StartNodes(cluster.Mirrors[:3]...)
	shard.AwaitCertified(orders)
	for index, order := range orders {
		if isValid := order.LoggedHash == order.LeafHash; isValid != (index == 2) {
			t.Errorf("order %d: valid is %t", index, isValid)
		}
	}
}
