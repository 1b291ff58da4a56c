package logclient_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

func listSerials(indexes ...uint64) (serials []mtc.Serial) {
	for _, index := range indexes {
		serials = append(serials, mtc.NewSerial(1, index))
	}
	return serials
}

// recordRevocations returns a filter that replays the revocation list which f serves now.
func recordRevocations(t *testing.T, f *fixture) testlog.Filter {
	var document []byte
	f.server.SetFilter(func(path string, body []byte) []byte {
		if path == "/revocations" {
			document = body
		}
		return body
	})
	testutil.Must(f.updateSnapshot(t, nil, time.Now()))
	f.server.SetFilter(nil)
	return func(path string, body []byte) []byte {
		if strings.HasPrefix(path, "/revocations") {
			return document
		}
		return body
	}
}

func TestRefreshNeedsACurrentSignedRevocationList(t *testing.T) {
	f, otherCA, now := newFixture(t), newFixture(t), time.Now()
	addLandmarks(f.log, "example", 10)
	f.server.Publish(f.log, testlog.View{})
	otherCA.server.Publish(otherCA.log, testlog.View{})
	replayOlder, replayOtherCA := recordRevocations(t, f), recordRevocations(t, otherCA)
	previous := f.publishAndUpdate(t, nil, testlog.View{RevokedSerials: listSerials(3)})
	before := testutil.Must(previous.Marshal())
	changeNumber := func(path string, body []byte) []byte {
		if strings.HasPrefix(path, "/revocations") {
			body[len(mtc.LabelRevocations)] ^= 1
		}
		return body
	}
	for name, test := range map[string]struct {
		listTime               time.Time
		filter                 testlog.Filter
		updateError, initError error
	}{
		"missing":         {now, omitPaths("/revocations"), logclient.ErrNotFound, logclient.ErrNotFound},
		"another key":     {now, replayOtherCA, verify.ErrUntrusted, verify.ErrUntrusted},
		"changed header":  {now, changeNumber, verify.ErrUntrusted, verify.ErrUntrusted},
		"changed end":     {now, flipLastBit("/revocations"), verify.ErrUntrusted, verify.ErrUntrusted},
		"rolled back":     {now, replayOlder, logclient.ErrBehind, nil},
		"stale":           {now.Add(-121 * time.Minute), nil, logclient.ErrStale, logclient.ErrStale},
		"from the future": {now.Add(121 * time.Minute), nil, logclient.ErrStale, logclient.ErrStale},
		"almost stale":    {now.Add(-119 * time.Minute), nil, nil, nil},
	} {
		f.server.Publish(f.log, testlog.View{Time: test.listTime, RevokedSerials: listSerials(3, 4)})
		f.server.SetFilter(test.filter)
		_, updateError := f.updateSnapshot(t, previous, now)
		_, initError := f.updateSnapshot(t, nil, now)
		if !errors.Is(updateError, test.updateError) || !errors.Is(initError, test.initError) {
			t.Errorf("%s: errors are %v and %v, expected %v and %v", name, updateError, initError, test.updateError, test.initError)
		}
	}
	if !bytes.Equal(testutil.Must(previous.Marshal()), before) {
		t.Error("an update changed the previous snapshot")
	}
}

func TestRevokedSerialsStayUntilTheyExpire(t *testing.T) {
	f := newFixture(t)
	addLandmarks(f.log, "example", 4)
	var snapshot *verify.Snapshot
	for step, test := range []struct {
		view     testlog.View
		expected [4]error
	}{
		{testlog.View{RevokedSerials: listSerials(0)}, [4]error{verify.ErrRevoked}},
		{testlog.View{RevokedSerials: listSerials(2)}, [4]error{verify.ErrRevoked, nil, verify.ErrRevoked}},
		{testlog.View{Expired: verify.ExpiredSizes{2}}, [4]error{verify.ErrValidity, verify.ErrValidity, verify.ErrRevoked}},
	} {
		snapshot = f.publishAndUpdate(t, snapshot, test.view)
		verifier := testutil.Must(f.Policy.NewVerifier(snapshot))
		for index, expected := range test.expected {
			landmarkRelative, _ := f.log.BuildLandmarkRelative(uint64(index))
			for _, der := range [][]byte{landmarkRelative, f.log.BuildStandalone(uint64(index))} {
				if _, err := verifier.Verify(der, verify.Options{}); !errors.Is(err, expected) {
					t.Errorf("step %d, index %d: error is %v, expected %v", step, index, err, expected)
				}
			}
		}
	}
}

func TestOldSnapshotVerifiesLaterCertificates(t *testing.T) {
	f := newFixture(t)
	addLandmarks(f.log, "example", 4)
	snapshot := f.publishAndUpdate(t, nil, testlog.View{RevokedSerials: listSerials(3), Expired: verify.ExpiredSizes{2}})
	later := time.Now().AddDate(0, 0, 30)
	der := f.log.BuildStandalone(f.log.Append(f.NewEntry("later.example", later)))
	_, err := testutil.Must(f.Policy.NewVerifier(snapshot)).Verify(der, verify.Options{Time: later.Add(time.Hour)})
	testutil.RequireNoError(t, err)
}

func TestUnchangedSerialsAreNotDownloadedAgain(t *testing.T) {
	f, view := newFixture(t), testlog.View{RevokedSerials: listSerials(3)}
	previous := f.publishAndUpdate(t, nil, view)
	var paths []string
	f.server.SetFilter(func(path string, body []byte) []byte {
		paths = append(paths, path)
		return body
	})
	updated := f.publishAndUpdate(t, previous, view).Revocations
	if slices.Contains(paths, "/revocations") || updated.Number <= previous.Revocations.Number || !updated.Serials.Contains(view.RevokedSerials[0]) {
		t.Errorf("the refresh requested %v and gave %+v after %+v", paths, updated, previous.Revocations)
	}
}

func TestListMustBeAsNewAsTheHeaderBeforeIt(t *testing.T) {
	for staleCount, expected := range map[int32]error{1: nil, 100: logclient.ErrBehind} {
		f := newFixture(t)
		previous := f.publishAndUpdate(t, nil, testlog.View{})
		replayOlder := recordRevocations(t, f)
		f.server.Publish(f.log, testlog.View{RevokedSerials: listSerials(3)})
		var requestCount atomic.Int32
		f.server.SetFilter(func(path string, body []byte) []byte {
			if path == "/revocations" && requestCount.Add(1) <= staleCount {
				return replayOlder(path, body)
			}
			return body
		})
		if snapshot, err := f.updateSnapshot(t, previous, time.Now()); !errors.Is(err, expected) || err == nil && snapshot.Revocations.Serials.Len() != 1 {
			t.Errorf("after %d stale lists the error is %v, expected %v and no snapshot without the revocation", staleCount, err, expected)
		}
	}
}
