package maintenance

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
	"heliotrope.example/mtca/internal/tilestore/tilehttp"
	"heliotrope.example/mtca/mtc"
)

const (
	testOrigin  = "oid/1.3.6.1.4.1.32473.1.0.1"
	day         = 24 * time.Hour
	segmentSize = tilestore.TileWidth
)

func getTime(dayNumber float64) time.Time {
	return time.Unix(1_700_000_000, 0).Add(time.Duration(dayNumber * float64(day)))
}

func newMaintainer(policy Policy) *Maintainer { return New(policy, slog.New(slog.DiscardHandler), nil) }

// newDatedEntries issues segment n on day 10n. It expires 7 days later, so 35 days of retention end on day 10n+42.
func newDatedEntries(t *testing.T, size int) [][]byte {
	entries := make([][]byte, size)
	for index := range entries {
		entries[index] = storetest.NewEntry(t, index, getTime(float64(index/segmentSize*10)))
	}
	return entries
}

// createAgedStore returns a store whose pruning waits only for the wall clock.
func createAgedStore(t *testing.T, options tilestore.Options, entries [][]byte) *tilestore.Store {
	store := storetest.Create(t, options, entries)
	storetest.AddRunningTime(t, store, 1000*day)
	return store
}

func createLogWithoutSegment1(t *testing.T) Log {
	fs := vfs.NewMem()
	log := Log{Store: createAgedStore(t, tilestore.Options{FS: fs}, newDatedEntries(t, 10*segmentSize)), PublishedSize: 10 * segmentSize}
	if err := fs.Remove(storetest.Directory + "/segments/0000000000001.seg"); err != nil {
		t.Fatal(err)
	}
	return log
}

func TestUnrepairableSegmentIsPrunedWithItsSuccessor(t *testing.T) {
	log, maintainer := createLogWithoutSegment1(t), newMaintainer(Policy{Retention: 35 * day})
	for _, step := range []struct{ dayNumber, prunedCount, corruptCount int }{{61, 1, 1}, {63, 3, 0}} {
		now := getTime(float64(step.dayNumber))
		for _, state := range maintainer.logs {
			state.lastScrub = now // A scrub starts at a random segment, and rightly reports the missing one.
		}
		err := maintainer.maintainLog(t.Context(), log, now)
		if err != nil || log.Store.MinimumIndex() != uint64(step.prunedCount*segmentSize) || len(log.Store.Repairer.CorruptSegments()) != step.corruptCount {
			t.Errorf("day %d: minimum index %d, corrupt segments %v, error %v", step.dayNumber, log.Store.MinimumIndex(), log.Store.Repairer.CorruptSegments(), err)
		}
	}
}

func TestFailedScrubDoesNotDelayPruning(t *testing.T) {
	log, maintainer := createLogWithoutSegment1(t), newMaintainer(Policy{Retention: 35 * day})
	if err := maintainer.maintainLog(t.Context(), log, getTime(0)); err != nil {
		t.Fatal(err)
	}
	maintainer.logs[log.Origin].scrubCursor = 0 // Segment 1 is next.
	err := maintainer.maintainLog(t.Context(), log, getTime(63))
	if !errors.Is(err, tilestore.ErrCorrupt) || log.Store.MinimumIndex() != 3*segmentSize || len(log.Store.Repairer.CorruptSegments()) != 0 {
		t.Errorf("minimum index %d, corrupt segments %v, error %v", log.Store.MinimumIndex(), log.Store.Repairer.CorruptSegments(), err)
	}
}

func TestRetentionPolicy(t *testing.T) {
	const size = 10 * segmentSize
	for name, test := range map[string]struct {
		retention     time.Duration
		now           time.Time
		publishedSize uint64
		replacement   []byte // of one entry in segment 1
		prunedCount   uint64
		expectError   bool
	}{
		"off":                   {0, getTime(1000), size, nil, 0, false},
		"at the deadline":       {35 * day, getTime(62), size, nil, 2, false},
		"after the deadline":    {35 * day, getTime(62.001), size, nil, 3, false},
		"log that has stopped":  {35 * day, getTime(1000), size, nil, 10, false},
		"short published log":   {35 * day, getTime(1000), 6*segmentSize + 10, nil, 6, false},
		"nothing published":     {35 * day, getTime(90), 0, nil, 0, false},
		"null entry":            {35 * day, getTime(63), size, mtc.NullEntry(), 3, false},
		"entry that ends later": {35 * day, getTime(63), size, storetest.NewEntry(t, 0, getTime(25)), 1, false},
		"unknown entry type":    {35 * day, getTime(63), size, []byte{0, 0, 0, 9}, 1, true},
	} {
		entries := newDatedEntries(t, size)
		if test.replacement != nil {
			entries[segmentSize+100] = test.replacement
		}
		store := createAgedStore(t, tilestore.Options{}, entries)
		err := newMaintainer(Policy{Retention: test.retention}).maintainLog(t.Context(), Log{Store: store, PublishedSize: test.publishedSize}, test.now)
		if (err != nil) != test.expectError || store.MinimumIndex() != test.prunedCount*segmentSize {
			t.Errorf("%s: minimum index is %d, expected %d; error %v", name, store.MinimumIndex(), test.prunedCount*segmentSize, err)
		}
		storetest.RequireEntries(t, store, entries)
	}
}

func TestPruningStopsAtItsLimit(t *testing.T) {
	log := Log{Store: createAgedStore(t, tilestore.Options{}, newDatedEntries(t, 10*segmentSize)), PublishedSize: 10 * segmentSize}
	maintainer := newMaintainer(Policy{Retention: 35 * day})
	for _, step := range []struct{ limit, prunedCount uint64 }{{0, 0}, {2*segmentSize - 1, 1}, {2 * segmentSize, 2}, {9 * segmentSize, 3}} {
		log.PruningLimit = &step.limit
		if err := maintainer.maintainLog(t.Context(), log, getTime(63)); err != nil || log.Store.MinimumIndex() != step.prunedCount*segmentSize {
			t.Errorf("limit %d: minimum index %d, error %v", step.limit, log.Store.MinimumIndex(), err)
		}
	}
}

func TestPruningKeepsWhatTheOwnerNeeds(t *testing.T) {
	neededIndex, releaseErr := uint64(2*segmentSize-1), errors.New("the flush failed")
	log := Log{
		Store: createAgedStore(t, tilestore.Options{}, newDatedEntries(t, 10*segmentSize)), PublishedSize: 10 * segmentSize,
		ReleaseEntries: func(context.Context) (uint64, error) { return neededIndex, releaseErr },
	}
	maintainer := newMaintainer(Policy{Retention: 35 * day})
	requireMinimumIndex := func(expected uint64) {
		t.Helper()
		if err := maintainer.maintainLog(t.Context(), log, getTime(63)); !errors.Is(err, releaseErr) || log.Store.MinimumIndex() != expected {
			t.Errorf("minimum index is %d, expected %d; error %v", log.Store.MinimumIndex(), expected, err)
		}
	}
	requireMinimumIndex(0)
	releaseErr = nil
	requireMinimumIndex(segmentSize)
	neededIndex = 10 * segmentSize
	requireMinimumIndex(3 * segmentSize)
}

// startSource serves a checkpoint of store if signer is not nil, and like a static server only the tiles of that size.
func startSource(t *testing.T, store *tilestore.Store, signer *mtc.Signer, cosigners ...*mtc.Signer) (url string) {
	mux := http.NewServeMux()
	mux.HandleFunc("/tile/", func(w http.ResponseWriter, request *http.Request) {
		tile, _ := tilehttp.ParsePath(request.URL.Path)
		if wider := (mtc.Tile{Level: tile.Level, Index: tile.Index, Width: tile.Width + 1}); tile.Width < mtc.TileWidth && tilehttp.IsInTree(wider, store.Size()) {
			http.NotFound(w, request)
			return
		}
		tilehttp.NewHandler(store, store.Size).ServeHTTP(w, request)
	})
	if signer != nil {
		root, rootErr := store.Root(store.Size())
		checkpoint := mtc.Checkpoint{Origin: testOrigin, Size: store.Size(), Root: root}
		signature, err := signer.SignCheckpoint(checkpoint, 1)
		if err != nil || rootErr != nil {
			t.Fatal(err, rootErr)
		}
		signatures := []mtc.NoteSignature{signature}
		for _, cosigner := range cosigners {
			signatures = append(signatures, testutil.Must(cosigner.SignCheckpoint(checkpoint, 1)))
		}
		note := (&mtc.SignedCheckpoint{Checkpoint: checkpoint, Signatures: signatures}).Marshal()
		mux.HandleFunc("/checkpoint", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(note) })
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func newSigner(t *testing.T) *mtc.Signer {
	id, _ := mtc.ParseTrustAnchorID("32473.1")
	key, _ := mtc.GenerateKey(mtc.SchemeEd25519Padded)
	signer, err := mtc.NewSigner(id, key)
	if err != nil {
		t.Fatal(err)
	}
	return signer
}

func TestCorruptBundleOfTheTailFileIsRepaired(t *testing.T) {
	entries, signer, fs := storetest.NewEntries(t, tilestore.TileWidth), newSigner(t), vfs.NewMem()
	store := testutil.Must(tilestore.Open(tilestore.Options{FS: fs, Directory: storetest.Directory, ResidentBytes: 1}))
	defer store.Close()
	testutil.RequireNoError(t, errors.Join(store.Append(0, entries, tilestore.HashEntries(entries)), store.Sync(), fs.Remove(storetest.Directory+"/tail")))
	if _, err := store.ReadBundle(0); err == nil {
		t.Fatal("a lost bundle was read")
	}
	log := Log{
		Origin: testOrigin, Verifier: signer.Verifier(), Store: store,
		SourceURLs: []string{startSource(t, storetest.Create(t, tilestore.Options{}, entries), signer)},
	}
	testutil.RequireNoError(t, newMaintainer(Policy{}).maintainLog(t.Context(), log, time.Now()))
	_, err := store.ReadBundle(0)
	testutil.RequireNoError(t, err)
}

func TestScrubFindsCorruptionAndRepairSkipsBadSources(t *testing.T) {
	entries, fs := storetest.NewEntries(t, 3*segmentSize), vfs.NewMem()
	forkedEntries := slices.Clone(entries)
	forkedEntries[300] = mtc.NullEntry()
	signer := newSigner(t)
	log := Log{Origin: testOrigin, Verifier: signer.Verifier(), Store: storetest.Create(t, tilestore.Options{FS: fs}, entries)}
	if err := fs.Remove(storetest.Directory + "/segments/0000000000001.seg"); err != nil {
		t.Fatal(err)
	}
	for _, sourceEntries := range [][][]byte{nil, forkedEntries} {
		log.SourceURLs = append(log.SourceURLs, startSource(t, storetest.Create(t, tilestore.Options{}, sourceEntries), signer))
	}
	maintainer, now := newMaintainer(Policy{}), time.Now()
	for range 4 { // the first pass only starts the interval
		_ = maintainer.maintainLog(t.Context(), log, now)
		now = now.Add(scrubInterval)
	}
	if maintainer.maintainLog(t.Context(), log, now) == nil || !slices.Equal(log.Store.Repairer.CorruptSegments(), []uint64{1}) {
		t.Fatalf("corrupt segments are %v without an intact source", log.Store.Repairer.CorruptSegments())
	}
	log.SourceURLs = append(log.SourceURLs, startSource(t, storetest.Create(t, tilestore.Options{}, entries), signer))
	if err := maintainer.maintainLog(t.Context(), log, now); err != nil {
		t.Error(err)
	}
	storetest.RequireEntries(t, log.Store, entries)
}

func TestJoinNeedsASignedCheckpointBeyondTheIndex(t *testing.T) {
	entries, signer := storetest.NewEntries(t, 5*segmentSize+3), newSigner(t)
	pruned := storetest.Create(t, tilestore.Options{}, entries)
	if err := pruned.Prune(t.Context(), 3*segmentSize); err != nil {
		t.Fatal(err)
	}
	log := Log{
		Origin: testOrigin, Verifier: signer.Verifier(), JoinIndex: 3*segmentSize + 10, Store: storetest.Create(t, tilestore.Options{}, nil),
		SourceURLs: []string{startSource(t, pruned, newSigner(t)), startSource(t, storetest.Create(t, tilestore.Options{}, entries[:300]), signer)},
	}
	maintainer := newMaintainer(Policy{})
	if maintainer.maintainLog(t.Context(), log, time.Now()) == nil || log.Store.Size() != 0 {
		t.Fatalf("size is %d after a wrongly signed and a short checkpoint", log.Store.Size())
	}
	log.SourceURLs = append(log.SourceURLs, startSource(t, pruned, signer))
	if err := maintainer.maintainLog(t.Context(), log, time.Now()); err != nil || !slices.Equal(log.Store.SegmentRoots(), pruned.SegmentRoots()[:3]) {
		t.Errorf("size is %d, error %v", log.Store.Size(), err)
	}
}

func TestNodesThatStartTogetherScrubAtDifferentTimes(t *testing.T) {
	const nodeCount = 100
	log := Log{Store: storetest.Create(t, tilestore.Options{}, storetest.NewEntries(t, segmentSize))}
	scrubCounts := map[time.Time]int{}
	for range nodeCount {
		maintainer, ownCount := newMaintainer(Policy{}), 0
		for elapsed := time.Duration(0); elapsed <= 2*scrubInterval; elapsed += passInterval {
			now := getTime(0).Add(elapsed)
			testutil.RequireNoError(t, maintainer.maintainLog(t.Context(), log, now))
			if elapsed > 0 && maintainer.logs[log.Origin].lastScrub.Equal(now) {
				if ownCount, scrubCounts[now] = ownCount+1, scrubCounts[now]+1; scrubCounts[now] > nodeCount/2 {
					t.Fatalf("%d of %d nodes scrub after %v", scrubCounts[now], nodeCount, elapsed)
				}
			}
		}
		if ownCount != 2 {
			t.Fatalf("a node scrubbed %d times in two intervals", ownCount)
		}
	}
}

func TestScrubContinuesAfterTheClockIsSetBack(t *testing.T) {
	state := logMaintainer{lastScrub: getTime(1)}
	scrubCount := 0
	for elapsed := time.Duration(0); elapsed <= 3*scrubInterval; elapsed += passInterval {
		if state.claimScrub(getTime(0).Add(elapsed)) {
			scrubCount++
		}
	}
	if scrubCount != 3 {
		t.Errorf("%d scrubs in 3 intervals, expected 3", scrubCount)
	}
}

func TestRepairTriesAFailingSourceOnlyOnce(t *testing.T) {
	entries, fs, signer := storetest.NewEntries(t, 3*segmentSize), vfs.NewMem(), newSigner(t)
	var requestCount atomic.Int32
	failing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer failing.Close()
	log := Log{
		Origin: testOrigin, Verifier: signer.Verifier(), Store: storetest.Create(t, tilestore.Options{FS: fs}, entries),
		SourceURLs: []string{failing.URL, startSource(t, storetest.Create(t, tilestore.Options{}, entries), signer)},
	}
	for _, name := range testutil.Must(fs.List(storetest.Directory + "/segments")) {
		testutil.RequireNoError(t, fs.Remove(storetest.Directory+"/segments/"+name))
	}
	_ = log.Store.Repairer.FindDeletedSegments() // It reports the missing ones.
	testutil.RequireNoError(t, newMaintainer(Policy{}).maintainLog(t.Context(), log, time.Now()))
	if count := log.Store.Repairer.RepairCount(); count != 3 || requestCount.Load() != 1 {
		t.Errorf("%d repairs took %d requests to the failing source, expected 3 and 1", count, requestCount.Load())
	}
}
