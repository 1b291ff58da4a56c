package logclient_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

func TestSnapshotHasTheLandmarksAndRevocationsOfEachCA(t *testing.T) {
	f := newFixture(t)
	stalePolicy := f.Policy
	further, server := f.AddFurtherCA(true)
	addLandmarks(f.log, "first.example", 8)
	snapshot := f.publishAndUpdate(t, nil, testlog.View{RevokedSerials: []mtc.Serial{mtc.NewSerial(1, 1)}})
	if len(snapshot.FurtherCAs) != 0 {
		t.Fatalf("the snapshot has %+v for an unused reserve", snapshot.FurtherCAs)
	}

	log := further.NewLog(1)
	addLandmarks(log, "second.example", 8)
	server.Publish(log, testlog.View{RevokedSerials: []mtc.Serial{mtc.NewSerial(1, 2)}})
	snapshot = f.publishAndUpdate(t, snapshot, testlog.View{RevokedSerials: []mtc.Serial{mtc.NewSerial(1, 1)}})
	requireResult := func(policy *verify.Policy, log *testlog.Log, index uint64, expected error) {
		t.Helper()
		relative, _ := log.BuildLandmarkRelative(index)
		for _, der := range [][]byte{log.BuildStandalone(index), relative} {
			if _, err := testutil.Must(policy.NewVerifier(snapshot)).Verify(der, verify.Options{}); !errors.Is(err, expected) {
				t.Errorf("index %d of %s: the error is %v, expected %v", index, log.Origin(), err, expected)
			}
		}
	}
	requireResult(f.Policy, f.log, 1, verify.ErrRevoked)
	requireResult(f.Policy, f.log, 2, nil)
	requireResult(f.Policy, log, 1, nil)
	requireResult(f.Policy, log, 2, verify.ErrRevoked)
	requireResult(stalePolicy, log, 1, verify.ErrUntrusted)
	requireResult(further.Policy, log, 2, verify.ErrRevoked) // The first CA is retired.
	expectedIDs := []mtc.TrustAnchorID{mtc.LandmarkGroupID(testlog.ID, 1, 1), mtc.LandmarkGroupID(further.Signer.ID(), 1, 1)}
	if ids := testutil.Must(f.Policy.NewVerifier(snapshot)).TrustAnchorIDs(); !slices.Equal(ids, expectedIDs) {
		t.Errorf("the trust anchor IDs are %v, expected %v", ids, expectedIDs)
	}

	// Once it is in use, the failure of a reserve is an error, but withholds no revocation of the other CA.
	server.SetFilter(func(string, []byte) []byte { return nil })
	f.server.Publish(f.log, testlog.View{RevokedSerials: []mtc.Serial{mtc.NewSerial(1, 1), mtc.NewSerial(1, 2)}})
	snapshot, err := f.updateSnapshot(t, snapshot, time.Time{})
	if snapshot == nil || err == nil || !strings.HasPrefix(err.Error(), "CA 32473.3: ") {
		t.Fatalf("the update gives %v and the error %v, expected a snapshot and the failure of the second CA", snapshot, err)
	}
	requireResult(f.Policy, f.log, 2, verify.ErrRevoked)
	requireResult(f.Policy, log, 2, verify.ErrRevoked)
}

func TestActiveCAThatServesNothingFailsTheUpdate(t *testing.T) {
	f := newFixture(t)
	f.AddFurtherCA(false)
	if _, err := f.updateSnapshot(t, nil, time.Time{}); err == nil {
		t.Error("the update has succeeded without the second CA")
	}
}

// issueAt returns a standalone certificate whose order was finalized at issuanceTime.
func issueAt(log *testlog.Log, issuanceTime time.Time) []byte {
	log.Grow(1, "second.example", issuanceTime.Add(-profile.Backdate))
	return log.BuildStandalone(log.Store.Size() - 1)
}

func requireVerification(t *testing.T, policy *verify.Policy, snapshot *verify.Snapshot, der []byte, expected error) {
	t.Helper()
	verifier, err := policy.NewVerifier(testutil.Must(verify.ParseSnapshot(testutil.Must(snapshot.Marshal()))))
	testutil.RequireNoError(t, err)
	if _, err := verifier.Verify(der, verify.Options{}); !errors.Is(err, expected) {
		t.Errorf("the error is %v, expected %v", err, expected)
	}
}

func TestOmittedCAIsTrustedOnlyForLaterCertificates(t *testing.T) {
	for _, isReserve := range []bool{false, true} {
		f := newFixture(t)
		further, server := f.AddFurtherCA(isReserve)
		log := further.NewLog(1)
		earlier := issueAt(log, time.Now().Add(-time.Second))
		f.server.Publish(f.log, testlog.View{Time: time.Now().Add(-5 * time.Minute)})
		snapshot, _ := f.updateSnapshot(t, nil, time.Time{})
		requireVerification(t, f.Policy, snapshot, earlier, verify.ErrUnknownRevocations)
		requireVerification(t, f.Policy, snapshot, issueAt(log, time.Now().Add(time.Second)), nil)
		server.Publish(log, testlog.View{})
		requireVerification(t, f.Policy, f.publishAndUpdate(t, snapshot, testlog.View{}), earlier, nil)
	}
}

func TestReserveWithAnEmptyFirstLogIsUpdated(t *testing.T) {
	f := newFixture(t)
	further, server := f.AddFurtherCA(true)
	server.Publish(further.NewLog(1), testlog.View{})
	log := further.NewLog(2)
	revoked := issueAt(log, time.Now())
	server.Publish(log, testlog.View{RevokedSerials: []mtc.Serial{mtc.NewSerial(2, 0)}})
	requireVerification(t, f.Policy, f.publishAndUpdate(t, nil, testlog.View{}), revoked, verify.ErrRevoked)
}

// The client keeps the URL of the lost CA.
func TestSnapshotOfALostCAVerifiesAndRefreshesAfterTheTakeover(t *testing.T) {
	f := newFixture(t)
	further, server := f.AddFurtherCA(true)
	snapshot := f.publishAndUpdate(t, nil, testlog.View{})
	f.server.SetFilter(func(string, []byte) []byte { return nil })
	f.Policy = further.Policy
	log := further.NewLog(1)
	certificate := issueAt(log, time.Now().Add(time.Second))
	requireVerification(t, f.Policy, snapshot, certificate, nil)
	server.Publish(log, testlog.View{RevokedSerials: []mtc.Serial{mtc.NewSerial(1, 0)}})
	var removedIDs []mtc.TrustAnchorID
	options := logclient.SnapshotOptions{OnRemovedCA: func(id mtc.TrustAnchorID) { removedIDs = append(removedIDs, id) }}
	for range 2 {
		snapshot = testutil.Must(f.client.UpdateSnapshot(t.Context(), f.Policy, snapshot, options))
		requireVerification(t, f.Policy, snapshot, certificate, verify.ErrRevoked)
	}
	if !slices.Equal(removedIDs, []mtc.TrustAnchorID{testlog.ID}) {
		t.Errorf("the removed CAs are %v, expected the first", removedIDs)
	}
}

// A snapshot of version 1 has no time, so only a verifier must reject it.
func TestFirstVersionSnapshotOfARetiredCAIsReplaced(t *testing.T) {
	f := newFixture(t)
	further, server := f.AddFurtherCA(true)
	f.Policy = further.Policy
	log := further.NewLog(1)
	certificate := issueAt(log, time.Now())
	server.Publish(log, testlog.View{})
	previous := &verify.Snapshot{Version: 1, CAID: testlog.ID}
	if _, err := f.Policy.NewVerifier(previous); err == nil {
		t.Error("the verifier accepts a snapshot without a time or a trusted CA")
	}
	snapshot, err := f.updateSnapshot(t, previous, time.Time{})
	testutil.RequireNoError(t, err)
	requireVerification(t, f.Policy, snapshot, certificate, nil)
}

func TestUnresponsiveCAWithholdsNoRevocationOfAnother(t *testing.T) {
	f := newFixture(t)
	further, server := f.AddFurtherCA(false)
	log := further.NewLog(1)
	revoked := issueAt(log, time.Now())
	server.Publish(log, testlog.View{RevokedSerials: []mtc.Serial{mtc.NewSerial(1, 0)}})
	f.server.Publish(f.log, testlog.View{})
	secondCAWasRead := make(chan struct{})
	release := sync.OnceFunc(func() { close(secondCAWasRead) })
	defer release()
	server.SetFilter(func(_ string, body []byte) []byte {
		release()
		return body
	})
	f.server.SetFilter(func(string, []byte) []byte {
		<-secondCAWasRead
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second) // less than the timeout of one request
	defer cancel()
	snapshot, err := f.client.UpdateSnapshot(ctx, f.Policy, nil, logclient.SnapshotOptions{})
	if snapshot == nil || err == nil {
		t.Fatalf("the update gives %v and the error %v, expected a snapshot and the failure of the first CA", snapshot, err)
	}
	requireVerification(t, f.Policy, snapshot, revoked, verify.ErrRevoked)
}

func TestFailedLandmarkProofFallsBackToTiles(t *testing.T) {
	f := newFixture(t)
	addLandmarks(f.log, "example", 300)
	expected := f.publishAndUpdate(t, nil, testlog.View{})
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusBadGateway} {
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.Contains(request.URL.Path, "/landmark-proof/") {
				writer.WriteHeader(status)
			} else {
				f.server.ServeHTTP(writer, request)
			}
		}))
		f.client = testutil.Must(logclient.New(proxy.URL+"/1", nil))
		if snapshot, err := f.updateSnapshot(t, nil, time.Time{}); err != nil || !slices.Equal(snapshot.Subtrees, expected.Subtrees) {
			t.Errorf("status %d: the snapshot is %+v, error %v", status, snapshot, err)
		}
		proxy.Close()
	}
}
