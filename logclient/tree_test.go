package logclient_test

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

// fixture is a CA with log 1, and a client for it.
type fixture struct {
	*testlog.CA
	log    *testlog.Log
	server *testlog.Server
	client *logclient.Client
}

func newFixture(t testing.TB) *fixture {
	ca := testlog.NewCA(t, mtc.SchemeEd25519Padded)
	f := &fixture{CA: ca, log: ca.NewLog(1), server: ca.NewServer()}
	f.client = testutil.Must(logclient.New(f.server.Publish(f.log, testlog.View{})+"/", nil))
	return f
}

// appendDistinctEntries grows a log quickly, with entries that are not certificates.
func appendDistinctEntries(log *testlog.Log, count int) {
	entries := make([][]byte, count)
	for i := range entries {
		index := log.Store.Size() + uint64(i)
		entries[i] = []byte{byte(index), byte(index >> 8), byte(index >> 16), byte(index >> 24)}
	}
	log.Append(entries...)
}

// flipLastBit returns a filter that changes the responses whose path starts with prefix.
func flipLastBit(prefix string) testlog.Filter {
	return func(path string, body []byte) []byte {
		if strings.HasPrefix(path, prefix) {
			body[len(body)-1] ^= 1
		}
		return body
	}
}

func omitPaths(substring string) testlog.Filter {
	return func(path string, body []byte) []byte {
		if strings.Contains(path, substring) {
			return nil
		}
		return body
	}
}

func TestTreeMatchesTheStoreAtTileBoundaries(t *testing.T) {
	f := newFixture(t)
	appendDistinctEntries(f.log, 70_000)
	for _, size := range []uint64{1, 255, 256, 257, 512, 65_535, 65_536, 65_537, 70_000} {
		f.server.Publish(f.log, testlog.View{Size: size})
		tree := testutil.Must(f.client.FetchTree(t.Context(), f.Policy))
		for _, index := range []uint64{0, size / 3, size - 1} {
			entry, entryErr := tree.ReadEntry(t.Context(), index)
			inclusion, inclusionErr := tree.ProveInclusion(t.Context(), mtc.Subtree{End: size}, index)
			consistency, consistencyErr := tree.ProveConsistency(t.Context(), mtc.Subtree{End: index})
			if err := errors.Join(entryErr, inclusionErr, consistencyErr); err != nil ||
				!bytes.Equal(entry, testutil.Must(f.log.Store.ReadEntries(index, index+1))[0]) ||
				!slices.Equal(inclusion, testutil.Must(f.log.Store.ProveInclusion(mtc.Subtree{End: size}, index))) ||
				!slices.Equal(consistency, testutil.Must(f.log.Store.ProveConsistency(mtc.Subtree{End: index}, size))) {
				t.Errorf("size %d, index %d: the entry or a proof differs, error %v", size, index, err)
			}
		}
		_, entryErr := tree.ReadEntry(t.Context(), size)
		if _, err := tree.HashSubtrees(t.Context(), mtc.Subtree{End: size + 1}); err == nil || entryErr == nil {
			t.Errorf("size %d: a read beyond the tree succeeds", size)
		}
	}
}

func TestTreeRejectsEveryChangedTile(t *testing.T) {
	f := newFixture(t)
	appendDistinctEntries(f.log, 70_000)
	f.server.Publish(f.log, testlog.View{})
	filters := map[string]testlog.Filter{"truncated": func(path string, body []byte) []byte { return body[:len(body)-1] }}
	for _, path := range []string{"/tile/entries/000", "/tile/0/000", "/tile/1/000", "/tile/2/000.p/1", "/tile/1/001.p/17", "/tile/0/273.p/112"} {
		filters[path] = flipLastBit(path)
	}
	for name, filter := range filters {
		tree := testutil.Must(f.client.FetchTree(t.Context(), f.Policy))
		f.server.SetFilter(filter)
		for attempt := range 2 {
			if _, err := tree.ReadEntry(t.Context(), 0); !errors.Is(err, logclient.ErrCorrupt) {
				t.Errorf("%s, attempt %d: error is %v", name, attempt, err)
			}
		}
		f.server.SetFilter(nil)
		if _, err := tree.ReadEntry(t.Context(), 0); err != nil {
			t.Errorf("%s: the tree keeps the changed tile: %v", name, err)
		}
	}
}

func TestTreeReadsFullTilesInPlaceOfDeletedPartialOnes(t *testing.T) {
	f := newFixture(t)
	appendDistinctEntries(f.log, 256)
	f.server.Publish(f.log, testlog.View{})
	f.server.SetFilter(omitPaths(".p/"))
	entries, err := f.client.NewTree(f.log.SignCheckpoint(100, nil).Checkpoint).ReadBundle(t.Context(), 0, new([]byte))
	if err != nil || len(entries) != 100 {
		t.Errorf("read %d entries, error %v", len(entries), err)
	}
}

func TestClientRejectsRedirectsAndOversizedResponses(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/redirect/checkpoint" {
			http.Redirect(w, r, "/large/checkpoint", http.StatusFound)
			return
		}
		_, _ = w.Write(make([]byte, mtc.MaxNoteSize+1))
	}))
	defer server.Close()
	for path, expected := range map[string]string{"/redirect": "status 302", "/large": "exceeds"} {
		if _, err := testutil.Must(logclient.New(server.URL+path, nil)).FetchCheckpoint(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected %q in it", path, err, expected)
		}
	}
	for _, url := range []string{"", "log.example/1", "ftp://log.example/1", "http://log.example/1?a"} {
		if _, err := logclient.New(url, nil); err == nil {
			t.Errorf("URL %q is accepted", url)
		}
	}
}

func TestBuildLandmarkCertificateFromAMirror(t *testing.T) {
	f := newFixture(t)
	for _, count := range []int{300, 500} {
		f.log.Grow(count, "example", time.Now())
		f.log.AllocateLandmark(time.Now())
	}
	f.log.Grow(1, "example", time.Now())
	fork := f.log.Fork(400)
	fork.Grow(1, "fork.example", time.Now())
	mirror := testutil.Must(logclient.New(f.server.URL+"/"+mtc.OriginHash(f.log.Origin()), nil))
	f.server.Publish(f.log, testlog.View{Signers: f.SelectSigners(4)})
	landmarks := testutil.Must(f.client.FetchLandmarks(t.Context(), time.Now()))

	for _, index := range []uint64{0, 299, 300, 799} {
		expected, expectedProperties := f.log.BuildLandmarkRelative(index)
		der, properties, err := mirror.BuildLandmarkCertificate(t.Context(), f.Policy, f.log.BuildStandalone(index), landmarks)
		if err != nil || !bytes.Equal(der, expected) || !bytes.Equal(properties.Marshal(), expectedProperties.Marshal()) {
			t.Errorf("index %d: the certificate or its properties differ, error %v", index, err)
		}
	}
	otherLog := f.NewLog(2)
	otherLog.Append(testutil.Must(f.log.Store.ReadEntries(0, 1))...)
	for expected, der := range map[string][]byte{
		"no active landmark": f.log.BuildStandalone(800), "differs from the entry": fork.BuildStandalone(400), "serves the log": otherLog.BuildStandalone(0),
	} {
		if _, _, err := mirror.BuildLandmarkCertificate(t.Context(), f.Policy, der, landmarks); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q in it", err, expected)
		}
	}
}

func TestBundleAndItsTileAreRequestedTogether(t *testing.T) {
	f := newFixture(t)
	appendDistinctEntries(f.log, 2*mtc.TileWidth)
	f.server.Publish(f.log, testlog.View{})
	tree := testutil.Must(f.client.FetchTree(t.Context(), f.Policy))
	var arrivals sync.WaitGroup
	arrivals.Add(2)
	f.server.SetFilter(func(path string, body []byte) []byte {
		if path == "/tile/0/001" || path == "/tile/entries/001" {
			arrivals.Done()
			arrivals.Wait()
		}
		return body
	})
	if _, err := tree.ReadEntry(t.Context(), mtc.TileWidth); err != nil {
		t.Error(err)
	}
}

// A log may use gzip without negotiation (tlog-tiles, "Log entries"), whatever the transport is.
func TestGzipIsDecodedWithAnyTransport(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Encoding", "gzip")
		_, _ = w.Write(tilestore.AppendGzipMember(nil, []byte("0\n0 0\n")))
	}))
	defer server.Close()
	client := testutil.Must(logclient.New(server.URL, &http.Client{Transport: &http.Transport{DisableCompression: true}}))
	if _, err := client.FetchLandmarks(t.Context(), time.Now()); err != nil {
		t.Error(err)
	}
}
