package maintenance

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
	"heliotrope.example/mtca/internal/tilestore/tilehttp"
	"heliotrope.example/mtca/mtc"
)

const (
	day         = 24 * time.Hour
	segmentSize = tilestore.TileWidth
)

func getTime(dayNumber float64) time.Time {
	return time.Unix(1_700_000_000, 0).Add(time.Duration(dayNumber * float64(day)))
}

func newMaintainer(store *tilestore.Store, policy Policy) *Maintainer {
	return &Maintainer{Store: store, Policy: policy, Logger: slog.New(slog.DiscardHandler)}
}

// Segment n is issued on day 10n and expires 7 days later, so 35 days of retention end on day 10n+42.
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
		"clock far ahead":       {35 * day, getTime(1000), size, nil, 5, false},
		"short published log":   {35 * day, getTime(90), 6 * segmentSize, nil, 1, false},
		"nothing published":     {35 * day, getTime(90), 0, nil, 0, false},
		"null entry":            {35 * day, getTime(63), size, mtc.NullEntry(), 3, false},
		"entry that ends later": {35 * day, getTime(63), size, storetest.NewEntry(t, 0, getTime(25)), 1, false},
		"unknown entry type":    {35 * day, getTime(63), size, []byte{0, 0, 0, 9}, 1, true},
	} {
		entries := make([][]byte, size)
		for index := range entries {
			entries[index] = storetest.NewEntry(t, index, getTime(float64(index/segmentSize*10)))
		}
		if test.replacement != nil {
			entries[segmentSize+100] = test.replacement
		}
		store := storetest.Create(t, tilestore.Options{}, entries)
		err := newMaintainer(store, Policy{Retention: test.retention}).Run(t.Context(), test.now, test.publishedSize, nil)
		if (err != nil) != test.expectError || store.MinimumIndex() != test.prunedCount*segmentSize {
			t.Errorf("%s: minimum index is %d, expected %d; error %v", name, store.MinimumIndex(), test.prunedCount*segmentSize, err)
		}
		storetest.RequireEntries(t, store, entries)
	}
}

func startSource(t *testing.T, handler http.Handler) tilehttp.Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return tilehttp.Client{HTTP: server.Client(), URL: server.URL}
}

func TestRepairSkipsUnavailableAndForkedSources(t *testing.T) {
	entries, fs := storetest.NewEntries(t, 3*segmentSize), vfs.NewMem()
	forkedEntries := slices.Clone(entries)
	forkedEntries[300] = mtc.NullEntry()
	store := storetest.Create(t, tilestore.Options{FS: fs}, entries)
	forked, intact := storetest.Create(t, tilestore.Options{}, forkedEntries), storetest.Create(t, tilestore.Options{}, entries)
	if err := fs.Remove(storetest.Directory + "/segments/0000000000001.seg"); err != nil {
		t.Fatal(err)
	}
	if _, err := store.ReadBundle(1); err == nil {
		t.Fatal("a missing segment was read")
	}
	maintainer := newMaintainer(store, Policy{})
	sources := []tilehttp.Client{startSource(t, http.NotFoundHandler()), startSource(t, tilehttp.NewHandler(forked, forked.Size))}
	if maintainer.Run(t.Context(), time.Now(), 0, sources) == nil {
		t.Error("the segment was repaired without an intact source")
	}
	if err := maintainer.Run(t.Context(), time.Now(), 0, append(sources, startSource(t, tilehttp.NewHandler(intact, intact.Size)))); err != nil {
		t.Error(err)
	}
	storetest.RequireEntries(t, store, entries)
}
