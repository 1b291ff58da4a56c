package logclient_test

import (
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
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

// addLandmarks allocates one landmark after each number of new entries.
func addLandmarks(log *testlog.Log, domain string, entryCounts ...int) {
	for _, count := range entryCounts {
		log.Grow(count, domain, time.Now())
		log.AllocateLandmark(time.Now())
	}
}

func (f *fixture) updateSnapshot(t testing.TB, previous *verify.Snapshot, now time.Time) (*verify.Snapshot, error) {
	return f.client.UpdateSnapshot(t.Context(), f.Policy, previous, logclient.SnapshotOptions{Time: now})
}

// publishAndUpdate returns the updated snapshot after it has been saved and read again.
func (f *fixture) publishAndUpdate(t testing.TB, previous *verify.Snapshot, view testlog.View) *verify.Snapshot {
	t.Helper()
	f.server.Publish(f.log, view)
	snapshot, err := f.updateSnapshot(t, previous, view.Time)
	if err != nil {
		t.Fatal(err)
	}
	return testutil.Must(verify.ParseSnapshot(testutil.Must(snapshot.Marshal())))
}

func TestSnapshotVerifiesEveryEntryOfSmallLandmarks(t *testing.T) {
	for name, filter := range map[string]testlog.Filter{
		"proofs": nil, "no landmark proof": omitPaths("landmark-proof"), "no consistency proof": omitPaths("consistency-proof"), "tiles only": omitPaths("-proof"),
	} {
		f := newFixture(t)
		f.server.SetFilter(filter)
		snapshot := f.publishAndUpdate(t, nil, testlog.View{}) // the log is empty
		for _, count := range []int{1, 1, 2, 255, 256, 257} {
			addLandmarks(f.log, "example", count)
			snapshot = f.publishAndUpdate(t, snapshot, testlog.View{})
		}
		if fresh := f.publishAndUpdate(t, nil, testlog.View{}); !slices.Equal(fresh.Logs, snapshot.Logs) || !slices.Equal(fresh.Subtrees, snapshot.Subtrees) {
			t.Errorf("%s: a new snapshot is %+v, the updated one %+v", name, fresh, snapshot)
		}
		verifier := testutil.Must(f.Policy.NewVerifier(snapshot))
		for index := range f.log.Store.Size() {
			der, _ := f.log.BuildLandmarkRelative(index)
			if _, err := verifier.Verify(der, verify.Options{}); err != nil {
				t.Fatalf("%s: index %d: %v", name, index, err)
			}
		}
	}
}

func TestSnapshotsOfEveryAgeRefreshWithFewRequests(t *testing.T) {
	const dayCount, entriesPerHour = 38, 150
	f, now := newFixture(t), time.Now()
	var daily []*verify.Snapshot
	for hour := range dayCount * 24 {
		now = now.Add(time.Hour)
		appendDistinctEntries(f.log, entriesPerHour)
		f.log.AllocateLandmark(now)
		if hour%24 == 23 {
			daily = append(daily, f.publishAndUpdate(t, nil, testlog.View{Time: now}))
		}
	}
	current := daily[len(daily)-1]
	if size := len(current.Subtrees) * mtc.HashSize; size != 10_816 {
		t.Errorf("the snapshot has %d bytes of hashes, expected those of 169 landmarks", size)
	}
	for age := range 31 {
		f.server.ResetRequestCount()
		updated, err := f.updateSnapshot(t, daily[len(daily)-1-age], now)
		if requestCount := f.server.ResetRequestCount(); err != nil || !slices.Equal(updated.Subtrees, current.Subtrees) || requestCount > 7 {
			t.Errorf("age %d days: %d requests, error %v", age, requestCount, err)
		}
	}
}

// omitConsistencyProofs makes a client read the tiles, which then pass through filter.
func omitConsistencyProofs(filter testlog.Filter) testlog.Filter {
	return func(path string, body []byte) []byte { return omitPaths("consistency-proof")(path, filter(path, body)) }
}

func TestSnapshotRejectsWhatItCannotProve(t *testing.T) {
	f := newFixture(t)
	addLandmarks(f.log, "example", 300, 300)
	f.log.Grow(10, "example", time.Now())
	previous := f.publishAndUpdate(t, nil, testlog.View{})
	withoutCheckpoint, edited := &verify.Snapshot{Subtrees: previous.Subtrees}, *previous
	edited.Subtrees = slices.Clone(previous.Subtrees)
	edited.Subtrees[0].Hash[0] ^= 1

	sameSizeFork, longerFork, earlyFork, renumbered := f.log.Fork(605), f.log.Fork(605), f.log.Fork(599), f.log.Fork(599)
	sameSizeFork.Grow(5, "fork.example", time.Now())
	addLandmarks(longerFork, "fork.example", 500)
	addLandmarks(earlyFork, "fork.example", 1, 500)
	addLandmarks(f.log, "example", 500)
	renumbered.Append(testutil.Must(f.log.Store.ReadEntries(599, 610))...)
	renumbered.AllocateLandmark(time.Now())

	for name, test := range map[string]struct {
		log      *testlog.Log
		view     testlog.View
		filter   testlog.Filter
		previous *verify.Snapshot
		expected error
	}{
		"two mirrors":              {f.log, testlog.View{Signers: f.SelectSigners(0, 1)}, nil, nil, verify.ErrUntrusted},
		"no CA signature":          {f.log, testlog.View{Signers: f.Mirrors}, nil, nil, verify.ErrUntrusted},
		"changed landmark proof":   {f.log, testlog.View{}, flipLastBit("/landmark-proof"), nil, logclient.ErrCorrupt},
		"changed tile":             {f.log, testlog.View{}, omitConsistencyProofs(flipLastBit("/tile/1/")), previous, logclient.ErrCorrupt},
		"withheld tile":            {f.log, testlog.View{}, omitConsistencyProofs(omitPaths("/tile/0/002")), previous, logclient.ErrNotFound},
		"valid, no tile":           {f.log, testlog.View{}, omitPaths("/tile/"), previous, nil},
		"valid, changed proof":     {f.log, testlog.View{}, flipLastBit("/consistency-proof"), previous, nil},
		"longer fork, no tile":     {longerFork, testlog.View{}, omitPaths("/tile/"), previous, logclient.ErrNotFound},
		"withheld checkpoint":      {f.log, testlog.View{}, omitPaths("/checkpoint"), nil, logclient.ErrNotFound},
		"fork at the same size":    {sameSizeFork, testlog.View{}, nil, previous, logclient.ErrFork},
		"longer fork":              {longerFork, testlog.View{}, nil, previous, logclient.ErrFork},
		"fork, no saved root":      {earlyFork, testlog.View{}, nil, withoutCheckpoint, logclient.ErrFork},
		"edited snapshot":          {f.log, testlog.View{}, nil, &edited, logclient.ErrFork},
		"landmark allocated again": {renumbered, testlog.View{ListNumber: previous.Revocations.Number}, nil, previous, logclient.ErrFork},
		"smaller checkpoint":       {f.log, testlog.View{Size: 609}, nil, previous, logclient.ErrBehind},
		"fewer landmarks":          {f.log.Fork(599), testlog.View{}, nil, previous, logclient.ErrBehind},
		"valid, no saved root":     {f.log, testlog.View{}, nil, withoutCheckpoint, nil},
	} {
		f.server.Publish(test.log, test.view)
		f.server.SetFilter(test.filter)
		if _, err := f.updateSnapshot(t, test.previous, time.Now()); !errors.Is(err, test.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, test.expected)
		}
	}
}

func TestSnapshotLeavesOutTheNewestLandmarks(t *testing.T) {
	f := newFixture(t)
	addLandmarks(f.log, "example", 10, 10, 10, 10)
	beyondCheckpoint := f.publishAndUpdate(t, nil, testlog.View{Size: 39})
	overLimit := testutil.Must(f.client.UpdateSnapshot(t.Context(), f.Policy, nil, logclient.SnapshotOptions{MaxLandmarks: 2}))
	for expected, snapshot := range map[uint64]*verify.Snapshot{3: beyondCheckpoint, 2: overLimit} {
		if ids := testutil.Must(f.Policy.NewVerifier(snapshot)).TrustAnchorIDs(); ids[0] != mtc.LandmarkGroupID(testlog.ID, 1, expected) {
			t.Errorf("the snapshot advertises %v, expected landmark %d", ids, expected)
		}
	}
}

func TestSnapshotFollowsTheCAToTheNextLog(t *testing.T) {
	f := newFixture(t)
	addLandmarks(f.log, "example", 10)
	first := f.publishAndUpdate(t, nil, testlog.View{})
	next := f.NewLog(2)
	next.Grow(20, "example", time.Now())
	next.AllocateLandmark(time.Now().Add(time.Hour))
	nextClient := testutil.Must(logclient.New(f.server.Publish(next, testlog.View{}), nil))
	both := f.publishAndUpdate(t, first, testlog.View{})
	if fresh := testutil.Must(nextClient.UpdateSnapshot(t.Context(), f.Policy, nil, logclient.SnapshotOptions{})); len(both.Subtrees) != 4 || !slices.Equal(fresh.Subtrees, both.Subtrees) {
		t.Fatalf("the URL of log 1 gives %v, that of log 2 gives %v", both.Subtrees, fresh.Subtrees)
	}

	// A failed old log neither blocks the new one nor loses its subtrees before they expire.
	f.server.Publish(f.log.Fork(5), testlog.View{})
	var skipped []uint16
	options := logclient.SnapshotOptions{OnSkippedLog: func(logNumber uint16, _ error) { skipped = append(skipped, logNumber) }}
	if kept := testutil.Must(nextClient.UpdateSnapshot(t.Context(), f.Policy, both, options)); !slices.Equal(kept.Subtrees, both.Subtrees) {
		t.Errorf("subtrees are %v, expected %v", kept.Subtrees, both.Subtrees)
	}
	options.Time = time.Now().Add(testlog.Lifetime + time.Minute)
	f.server.Publish(next, testlog.View{Time: options.Time})
	if later := testutil.Must(nextClient.UpdateSnapshot(t.Context(), f.Policy, both, options)); !slices.Equal(later.Subtrees, both.Subtrees[2:]) || !slices.Equal(skipped, []uint16{1}) {
		t.Errorf("after expiry the subtrees are %v and the skipped logs %v", later.Subtrees, skipped)
	}
}

func TestRevokedRangesStayUntilTheirEntriesExpire(t *testing.T) {
	f := newFixture(t)
	addLandmarks(f.log, "example", 10)
	revoked := f.publishAndUpdate(t, nil, testlog.View{Revoked: []mtc.SerialRange{
		{Start: 0, End: mtc.NewSerial(1, 3)}, {Start: mtc.NewSerial(4, 7), End: math.MaxUint64}, {Start: mtc.NewSerial(2, 9), End: 0},
	}})
	expected := []verify.RevokedRange{{LogNumber: 1, End: 3}, {LogNumber: 4, Start: 7, End: 1 << 48}, {LogNumber: 5, End: 1 << 48}}
	if !slices.Equal(revoked.Revoked, expected) {
		t.Errorf("revoked ranges are %v, expected %v", revoked.Revoked, expected)
	}
	if omitted := f.publishAndUpdate(t, revoked, testlog.View{}); !slices.Equal(omitted.Revoked, expected) {
		t.Errorf("after the server omits them, revoked ranges are %v, expected %v", omitted.Revoked, expected)
	}
	// The landmarks are not signed, so only the revocation list tells which entries have expired.
	if later := f.publishAndUpdate(t, revoked, testlog.View{Time: time.Now().Add(2 * testlog.Lifetime)}); !slices.Equal(later.Revoked, expected) {
		t.Errorf("after the landmark's expiry, revoked ranges are %v, expected %v", later.Revoked, expected)
	}
	if expired := f.publishAndUpdate(t, revoked, testlog.View{Expired: verify.ExpiredSizes{10}}); !slices.Equal(expired.Revoked, expected[1:]) {
		t.Errorf("after expiry the revoked ranges are %v", expired.Revoked)
	}
}

// The ranges of a version 1 snapshot were not signed, so a forged one must not revoke the certificates of all later days.
func TestOmittedRangeDoesNotRevokeLaterEntries(t *testing.T) {
	f := newFixture(t)
	addLandmarks(f.log, "example", 10)
	snapshot := f.publishAndUpdate(t, nil, testlog.View{Revoked: []mtc.SerialRange{{End: math.MaxUint64}}})
	snapshot.Version, snapshot.Revocations = 1, nil
	expected := []verify.RevokedRange{{LogNumber: 1, End: f.log.Store.Size()}}
	for range 2 {
		f.log.Grow(5, "example", time.Now())
		if snapshot = f.publishAndUpdate(t, snapshot, testlog.View{}); !slices.Equal(snapshot.Revoked, expected) {
			t.Errorf("revoked ranges are %v, expected %v", snapshot.Revoked, expected)
		}
	}
}

// BenchmarkUpdateSnapshot refreshes an 8-day-old snapshot, with and without the server's proofs.
func BenchmarkUpdateSnapshot(b *testing.B) {
	const entriesPerHour = 70 * 3600
	f, now := newFixture(b), time.Now()
	var previous *verify.Snapshot
	for hour := range 8*24 + 1 {
		now = now.Add(time.Hour)
		appendDistinctEntries(f.log, entriesPerHour)
		if err := f.log.Store.Sync(); err != nil {
			b.Fatal(err)
		}
		if f.log.AllocateLandmark(now); hour == 0 {
			previous = f.publishAndUpdate(b, nil, testlog.View{Time: now})
		}
	}
	f.server.Publish(f.log, testlog.View{Time: now})
	for name, omitted := range map[string]string{"proofs": "no path", "landmark proof": "consistency-proof", "tiles": "-proof"} {
		b.Run(name, func(b *testing.B) {
			var byteCount atomic.Int64
			f.server.SetFilter(func(path string, body []byte) []byte {
				body = omitPaths(omitted)(path, body)
				byteCount.Add(int64(len(body)))
				return body
			})
			f.server.ResetRequestCount()
			for b.Loop() {
				testutil.Must(f.updateSnapshot(b, previous, now))
			}
			b.ReportMetric(float64(f.server.ResetRequestCount())/float64(b.N), "requests/op")
			b.ReportMetric(float64(byteCount.Load())/float64(b.N), "body-bytes/op")
		})
	}
}

func TestCheckpointIsVerifiedAgainForAnotherPolicy(t *testing.T) {
	f := newFixture(t)
	appendDistinctEntries(f.log, 1)
	f.server.Publish(f.log, testlog.View{})
	testutil.Must(f.updateSnapshot(t, nil, time.Now()))
	otherKeys := testlog.NewCA(t, mtc.SchemeEd25519Padded).Policy
	if _, err := f.client.UpdateSnapshot(t.Context(), otherKeys, nil, logclient.SnapshotOptions{}); !errors.Is(err, verify.ErrUntrusted) {
		t.Errorf("error is %v, expected ErrUntrusted", err)
	}
}

func TestForgedLandmarksDoNotBlockLaterRefreshes(t *testing.T) {
	for name, forgedCounts := range map[string][]int{"other sizes": {3, 17}, "more landmarks": {10, 1, 1, 1, 7}} {
		f := newFixture(t)
		forged := f.log.Fork(0)
		addLandmarks(f.log, "example", 10, 10)
		for _, count := range forgedCounts {
			size := forged.Store.Size()
			forged.Append(testutil.Must(f.log.Store.ReadEntries(size, size+uint64(count)))...)
			forged.AllocateLandmark(time.Now())
		}
		f.server.Publish(forged, testlog.View{})
		previous := testutil.Must(f.updateSnapshot(t, nil, time.Now()))

		addLandmarks(f.log, "example", 10)
		f.server.Publish(f.log, testlog.View{})
		var reported error
		options := logclient.SnapshotOptions{OnChangedLandmarks: func(_ uint16, err error) { reported = err }}
		updated, err := f.client.UpdateSnapshot(t.Context(), f.Policy, previous, options)
		if err != nil || !errors.Is(reported, logclient.ErrFork) {
			t.Fatalf("%s: the refresh returned %v and reported %v, expected only a report of ErrFork", name, err, reported)
		}
		if fresh := testutil.Must(f.updateSnapshot(t, nil, time.Now())); !slices.Equal(updated.Subtrees, fresh.Subtrees) {
			t.Errorf("%s: subtrees are %v, expected %v", name, updated.Subtrees, fresh.Subtrees)
		}
	}
}

func TestRefreshUsesTilesIfConsistencyProofsAreRateLimited(t *testing.T) {
	f := newFixture(t)
	addLandmarks(f.log, "example", 10)
	previous := f.publishAndUpdate(t, nil, testlog.View{})
	addLandmarks(f.log, "example", 10)
	var rejectionCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Path, "/consistency-proof/") && rejectionCount.Add(1) <= 3 {
			writer.WriteHeader(http.StatusTooManyRequests)
		} else {
			f.server.ServeHTTP(writer, request)
		}
	}))
	defer proxy.Close()
	f.client = testutil.Must(logclient.New(proxy.URL+"/1", nil))
	if size := f.publishAndUpdate(t, previous, testlog.View{}).Logs[0].Size; size != 20 || rejectionCount.Load() != 1 {
		t.Errorf("size is %d after %d requests for a proof, expected 20 after 1", size, rejectionCount.Load())
	}
}
