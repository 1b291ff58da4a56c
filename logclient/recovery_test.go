package logclient_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const day = 24 * time.Hour

func listLandmarkLogs(snapshot *verify.Snapshot) (logNumbers []uint16) {
	for _, subtree := range snapshot.Subtrees {
		logNumbers = append(logNumbers, subtree.LogNumber)
	}
	return slices.Compact(logNumbers)
}

// publishLog serves a new log with one landmark, and returns it with its client.
func (f *fixture) publishLog(logNumber uint16, view testlog.View) (*testlog.Log, *logclient.Client) {
	log := f.NewLog(logNumber)
	addLandmarks(log, "example", 10)
	return log, testutil.Must(logclient.New(f.server.Publish(log, view), nil))
}

func TestClosedLogDoesNotBlockLaterLogs(t *testing.T) {
	f := newFixture(t)
	addLandmarks(f.log, "example", 10)
	existing := f.publishAndUpdate(t, nil, testlog.View{})
	f.publishLog(2, testlog.View{})
	for name, test := range map[string]struct {
		log      *testlog.Log
		view     testlog.View
		previous *verify.Snapshot
		expected []uint16
	}{
		"replaced mirror":           {f.log, testlog.View{Signers: f.SelectSigners(0, 1)}, nil, []uint16{2}},
		"abandoned after a restore": {f.log.Fork(5), testlog.View{}, existing, []uint16{1, 2}},
	} {
		f.server.Publish(test.log, test.view)
		var skipped []uint16
		options := logclient.SnapshotOptions{OnSkippedLog: func(logNumber uint16, _ error) { skipped = append(skipped, logNumber) }}
		snapshot, err := f.client.UpdateSnapshot(t.Context(), f.Policy, test.previous, options)
		if err != nil || !slices.Equal(listLandmarkLogs(snapshot), test.expected) || !slices.Equal(skipped, []uint16{1}) {
			t.Errorf("%s: the snapshot is %+v, the error %v and the skipped logs %v", name, snapshot, err, skipped)
		}
	}
}

func TestForkOfTheCurrentLogFailsAtTheURLOfAnEarlierOne(t *testing.T) {
	f := newFixture(t)
	addLandmarks(f.log, "example", 10)
	current, _ := f.publishLog(2, testlog.View{})
	previous := f.publishAndUpdate(t, nil, testlog.View{})
	fork := current.Fork(5)
	addLandmarks(fork, "fork.example", 10)
	f.server.Publish(fork, testlog.View{})
	if _, err := f.updateSnapshot(t, previous, time.Now()); !errors.Is(err, logclient.ErrFork) {
		t.Errorf("error is %v, expected ErrFork", err)
	}
}

func TestSnapshotContinuesAfterAnEmptyLog(t *testing.T) {
	f := newFixture(t)
	addLandmarks(f.log, "example", 10)
	f.server.Publish(f.NewLog(2), testlog.View{})
	f.publishLog(3, testlog.View{})
	if logs := listLandmarkLogs(f.publishAndUpdate(t, nil, testlog.View{})); !slices.Equal(logs, []uint16{1, 3}) {
		t.Errorf("the snapshot has landmarks of the logs %v, expected 1 and 3", logs)
	}
}

func TestExpiredSnapshotGetsTheLastLandmarksOfAnEarlierLog(t *testing.T) {
	f, past := newFixture(t), time.Now().Add(-8*day)
	f.log.Grow(10, "example", past)
	f.log.AllocateLandmark(past)
	previous := f.publishAndUpdate(t, nil, testlog.View{Time: past})
	addLandmarks(f.log, "example", 10)
	f.server.Publish(f.log, testlog.View{})
	_, client := f.publishLog(2, testlog.View{})
	snapshot := testutil.Must(client.UpdateSnapshot(t.Context(), f.Policy, previous, logclient.SnapshotOptions{}))
	if logs := listLandmarkLogs(snapshot); !slices.Equal(logs, []uint16{1, 2}) {
		t.Errorf("the snapshot has landmarks of the logs %v, expected 1 and 2", logs)
	}
}

func TestClockThatIsAheadDropsNoLandmark(t *testing.T) {
	f, serverTime := newFixture(t), time.Now().Add(-time.Hour)
	f.log.Grow(10, "example", serverTime.Add(-testlog.Lifetime))
	f.log.AllocateLandmark(serverTime.Add(time.Minute - testlog.Lifetime))
	addLandmarks(f.log, "example", 10)
	f.server.Publish(f.log, testlog.View{Time: serverTime})
	if snapshot := testutil.Must(f.updateSnapshot(t, nil, time.Time{})); snapshot.Subtrees[0].Landmark != 1 {
		t.Errorf("the snapshot starts at landmark %d, but landmark 1 is active at the CA", snapshot.Subtrees[0].Landmark)
	}
}

func TestForgedLandmarksDoNotBlockTheRevocationsOfAnIdleLog(t *testing.T) {
	f := newFixture(t)
	forged := f.log.Fork(0)
	addLandmarks(f.log, "example", 3)
	for _, entry := range testutil.Must(f.log.Store.ReadEntries(0, 3)) {
		forged.Append(entry)
		forged.AllocateLandmark(time.Now())
	}
	f.server.Publish(forged, testlog.View{})
	previous := testutil.Must(f.updateSnapshot(t, nil, time.Now()))
	revoked := mtc.NewSerial(1, 2)
	updated := f.publishAndUpdate(t, previous, testlog.View{RevokedSerials: []mtc.Serial{revoked}})
	if fresh := testutil.Must(f.updateSnapshot(t, nil, time.Now())); !slices.Equal(updated.Subtrees, fresh.Subtrees) || !updated.Revocations.Serials.Contains(revoked) {
		t.Errorf("the snapshot is %+v, expected %+v", updated, fresh)
	}
}

func TestOnlyALongExpiredSnapshotContinuesAfterPrunedTiles(t *testing.T) {
	for age, expected := range map[time.Duration]error{34 * day: logclient.ErrNotFound, 36 * day: nil} {
		f, past := newFixture(t), time.Now().Add(-age)
		f.log.Grow(10, "example", past)
		f.log.AllocateLandmark(past)
		previous := f.publishAndUpdate(t, nil, testlog.View{Time: past})
		f.log.Grow(600, "example", past)
		f.log.AllocateLandmark(past)
		addLandmarks(f.log, "example", 10)
		f.server.Publish(f.log, testlog.View{})
		f.server.SetFilter(func(path string, body []byte) []byte {
			if strings.HasPrefix(path, "/tile/0/000") || strings.HasPrefix(path, "/consistency-proof/10-") {
				return nil
			}
			return body
		})
		isReported := false
		options := logclient.SnapshotOptions{OnPrunedCheckpoint: func(uint16, error) { isReported = true }}
		if _, err := f.client.UpdateSnapshot(t.Context(), f.Policy, previous, options); !errors.Is(err, expected) || isReported != (expected == nil) {
			t.Errorf("age %v: error is %v, expected %v; reported: %t", age, err, expected, isReported)
		}
	}
}

func TestLaggingListOfLandmarksRemovesNone(t *testing.T) {
	f := newFixture(t)
	f.log.Grow(10, "example", time.Now().Add(-time.Hour))
	f.log.AllocateLandmark(time.Now().Add(-time.Hour)) // Its expiry differs from that of the snapshot.
	addLandmarks(f.log, "example", 1, 13)
	previous := f.publishAndUpdate(t, nil, testlog.View{})
	lagging := f.log.Fork(10)
	lagging.Append(testutil.Must(f.log.Store.ReadEntries(10, 24))...)
	f.log = lagging
	for _, addedCount := range []int{0, 5} {
		f.log.Grow(addedCount, "example", time.Now())
		updated := f.publishAndUpdate(t, previous, testlog.View{})
		if !slices.Equal(updated.Subtrees, previous.Subtrees) || updated.Logs[0].Expiry != previous.Logs[0].Expiry {
			t.Errorf("with %d more entries the snapshot is %+v, expected the landmarks of %+v", addedCount, updated, previous)
		}
	}
}

func TestForgedLandmarkDocumentHasNoEffect(t *testing.T) {
	f := newFixture(t)
	addLandmarks(f.log, "example", 10, 10)
	expected := f.publishAndUpdate(t, nil, testlog.View{})
	forged := slices.Clone(f.log.ListLandmarks())
	forged[0].Size = 3
	f.server.SetFilter(func(path string, body []byte) []byte {
		if path == "/landmarks" {
			return mtc.MarshalLandmarks(forged, time.Now())
		}
		return omitPaths("landmark-proof")(path, body)
	})
	for _, url := range []string{f.client.URL(), f.server.URL + "/" + mtc.OriginHash(f.log.Origin())} {
		client := testutil.Must(logclient.New(url, nil))
		if snapshot := testutil.Must(client.UpdateSnapshot(t.Context(), f.Policy, nil, logclient.SnapshotOptions{})); !slices.Equal(snapshot.Subtrees, expected.Subtrees) {
			t.Errorf("%s: subtrees are %v, expected %v", url, snapshot.Subtrees, expected.Subtrees)
		}
		if landmarks := testutil.Must(client.FetchSignedLandmarks(t.Context(), f.Policy, 1, time.Now())); !slices.Equal(landmarks[1:], f.log.ListLandmarks()) {
			t.Errorf("%s: landmarks are %v, expected %v", url, landmarks[1:], f.log.ListLandmarks())
		}
	}
}

func TestLandmarksAreNotAppliedToTheCheckpointOfAnotherLog(t *testing.T) {
	f := newFixture(t)
	addLandmarks(f.log, "example", 3)
	f.server.Publish(f.log, testlog.View{})
	next, _ := f.publishLog(2, testlog.View{})
	f.server.SetFilter(func(path string, body []byte) []byte {
		if path == "/checkpoint" {
			return f.log.SignCheckpoint(3, f.SelectSigners(0, 1, 2)).Marshal()
		}
		return body
	})
	if _, err := f.client.WithLogNumber(next.Number).UpdateSnapshot(t.Context(), f.Policy, nil, logclient.SnapshotOptions{}); !errors.Is(err, verify.ErrUntrusted) {
		t.Errorf("error is %v, expected ErrUntrusted", err)
	}
}

func TestUnsignedLandmarksOfAVersion1SnapshotAreNotKept(t *testing.T) {
	f := newFixture(t)
	addLandmarks(f.log, "example", 10)
	f.log.Grow(5, "example", time.Now())
	forged := f.log.Fork(15)
	forged.AllocateLandmark(time.Now())
	f.server.Publish(forged, testlog.View{})
	previous := testutil.Must(f.updateSnapshot(t, nil, time.Now()))
	previous.Version, previous.Revocations = 1, nil
	if subtrees := f.publishAndUpdate(t, previous, testlog.View{}).Subtrees; subtrees[len(subtrees)-1].Landmark != 1 {
		t.Errorf("subtrees are %v, expected only those of landmark 1", subtrees)
	}
}
