package logclient_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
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
