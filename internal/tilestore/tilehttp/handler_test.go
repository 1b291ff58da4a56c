package tilehttp

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"filippo.io/torchwood"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/mod/sumdb/tlog"

	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/publichttp"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
	"heliotrope.example/mtca/mtc"
)

func sendRequest(handler http.Handler, method, path, acceptEncoding string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(method, path, nil), httptest.NewRecorder()
	request.Header.Set("Accept-Encoding", acceptEncoding)
	handler.ServeHTTP(response, request)
	return response
}

func startServer(t *testing.T, store *tilestore.Store) *httptest.Server {
	server := httptest.NewServer(NewHandler(store, store.Size))
	t.Cleanup(server.Close)
	return server
}

func TestIndependentClientReadsEveryPublishedSize(t *testing.T) {
	entries := storetest.NewEntries(t, 70_000)
	hashes := tilestore.HashEntries(entries)
	server := startServer(t, storetest.Create(t, tilestore.Options{SegmentHeight: tilestore.DefaultSegmentHeight}, entries))
	fetcher, err := torchwood.NewTileFetcher(server.URL, torchwood.WithHTTPClient(server.Client()))
	if err != nil {
		t.Fatal(err)
	}
	for _, size := range []int64{1, 255, 256, 257, 65_535, 65_536, 65_537, 70_000} {
		client, err := torchwood.NewClient(fetcher)
		if err != nil {
			t.Fatal(err)
		}
		next := max(0, size-5000)
		for index, entry := range client.AllEntries(t.Context(), tlog.Tree{N: size, Hash: tlog.Hash(mtc.HashLeaves(hashes[:size]))}, next) {
			if index != next || !bytes.Equal(entry, entries[index]) {
				t.Fatalf("size %d: entry %d is wrong", size, index)
			}
			next++
		}
		if client.Err() != nil || next != size {
			t.Errorf("size %d: read up to %d, error %v", size, next, client.Err())
		}
	}
}

func TestIndependentVerifierAcceptsConsistencyProofs(t *testing.T) {
	entries := storetest.NewEntries(t, 1100)
	hashes, store := tilestore.HashEntries(entries), storetest.Create(t, tilestore.Options{}, entries)
	for _, sizes := range [][2]int64{{1, 2}, {255, 256}, {256, 1100}, {257, 1024}, {777, 1099}} {
		response := sendRequest(NewHandler(store, store.Size), http.MethodGet, fmt.Sprintf("%s%d-%d", ConsistencyPathPrefix, sizes[0], sizes[1]), "")
		var proof tlog.TreeProof
		for hash := range slices.Chunk(response.Body.Bytes(), mtc.HashSize) {
			proof = append(proof, tlog.Hash(hash))
		}
		oldRoot, newRoot := tlog.Hash(mtc.HashLeaves(hashes[:sizes[0]])), tlog.Hash(mtc.HashLeaves(hashes[:sizes[1]]))
		if err := tlog.CheckTree(proof, sizes[1], newRoot, sizes[0], oldRoot); err != nil {
			t.Errorf("sizes %v: %v", sizes, err)
		}
	}
}

func TestStatusAndCacheHeaders(t *testing.T) {
	fs := vfs.NewMem()
	store := storetest.Create(t, tilestore.Options{FS: fs}, storetest.NewEntries(t, 1100))
	if err := errors.Join(store.Prune(t.Context(), 256), fs.Remove(storetest.Directory+"/segments/0000000000001.seg")); err != nil {
		t.Fatal(err)
	}
	handler := NewHandler(store, func() uint64 { return 1000 })
	for status, paths := range map[int][]string{
		http.StatusOK:                 {"/tile/0/002", "/tile/0/002.p/1", "/tile/0/003.p/232", "/tile/1/000.p/3", "/tile/entries/002", "/tile/entries/003.p/232", "/consistency-proof/999-1000"},
		http.StatusGone:               {"/tile/0/000", "/tile/entries/000", "/tile/entries/000.p/5", "/consistency-proof/5-1000"},
		http.StatusServiceUnavailable: {"/tile/0/001", "/tile/entries/001", "/consistency-proof/300-1000"},
		http.StatusNotFound: {
			"/tile/0/003", "/tile/0/003.p/233", "/tile/entries/003", "/tile/1/000.p/4", "/tile/2/000.p/1", "/tile/63/000.p/1", "/tile/64/000",
			"/tile/0/x072/x057/x594/x037/x927/938", "/tile/0/x018/x446/x744/x073/x709/x551/618", "/tile/0/2", "/tile/00/002", "/tile/0/x000/002",
			"/tile/0/002.p/0", "/tile/0/002.p/256", "/tile/0/002.p/01", "/tile/0/002/", "/tile/data/002", "/tile/-1/002", "/tile/8/0/002", "/tile/", "/",
			"/consistency-proof/0-1000", "/consistency-proof/999-1001", "/consistency-proof/999-999", "/consistency-proof/0999-1000", "/consistency-proof/999",
		},
	} {
		expectedCacheControl := "no-store"
		if status == http.StatusOK {
			expectedCacheControl = "public, max-age=31536000, immutable"
		}
		for _, path := range paths {
			response := sendRequest(handler, http.MethodGet, path, "gzip")
			if cacheControl := response.Header().Get("Cache-Control"); response.Code != status || cacheControl != expectedCacheControl {
				t.Errorf("%s: status is %d with Cache-Control %q, expected %d", path, response.Code, cacheControl, status)
			}
			if encoding := response.Header().Get("Content-Encoding"); status != http.StatusOK && encoding != "" {
				t.Errorf("%s: the error has Content-Encoding %q", path, encoding)
			}
		}
	}
	if status := sendRequest(handler, http.MethodPost, "/tile/0/002", "").Code; status != http.StatusMethodNotAllowed {
		t.Errorf("POST has status %d", status)
	}
}

func TestBundleEncodingFollowsAcceptEncoding(t *testing.T) {
	entries := storetest.NewEntries(t, 256)
	store := storetest.Create(t, tilestore.Options{}, entries)
	for acceptEncoding, isGzip := range map[string]bool{
		"": false, "identity": false, "br": false, "gzip;q=0": false, "gzip; q=0.000, br": false,
		"gzip": true, "br, GZip": true, "identity, gzip;q=0.01": true, "gzip;q=1.0": true,
	} {
		for path, width := range map[string]int{"/tile/entries/000": 256, "/tile/entries/000.p/9": 9} {
			response := sendRequest(NewHandler(store, store.Size), http.MethodGet, path, acceptEncoding)
			body := response.Body.Bytes()
			if isGzip {
				body, _ = tilestore.DecompressBundle(body)
			}
			if (response.Header().Get("Content-Encoding") == "gzip") != isGzip || response.Header().Get("Vary") != "Accept-Encoding" ||
				!bytes.Equal(body, tilestore.EncodeBundle(nil, entries[:width])) {
				t.Errorf("%s with Accept-Encoding %q: wrong body or headers %v", path, acceptEncoding, response.Header())
			}
		}
	}
}

func TestPartialBundlesOfOneClientDoNotDelayAnotherClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := storetest.Create(t, tilestore.Options{}, storetest.NewEntries(t, 255))
		h := newHandler(store, store.Size)
		h.localReads = admission.NewSemaphore(1, 100, maxWaitDuration)
		h.localReads.Acquire(admission.Client{}, readCost)
		var requests sync.WaitGroup
		var servedCount atomic.Int32
		for range 200 {
			requests.Go(func() {
				response := h.serveRequest(publichttp.Request{Path: "/tile/entries/000.p/255", Client: admission.Client{Network: 1}})
				if response.Status == http.StatusOK && response.OwnedSize >= len(response.Body[0]) {
					servedCount.Add(1)
				}
			})
		}
		synctest.Wait()
		requests.Go(func() {
			response := h.serveImmutable(admission.Client{Network: 2}, readCost, false, func() ([]byte, error) {
				if count := servedCount.Load(); count > 1 {
					t.Errorf("%d earlier requests were served first, expected at most 1", count)
				}
				return nil, nil
			})
			if response.Status != http.StatusOK {
				t.Errorf("status is %d with a full queue, expected 200", response.Status)
			}
		})
		synctest.Wait()
		h.localReads.Release()
		requests.Wait()
		if count := servedCount.Load(); count != 99 {
			t.Errorf("%d requests of the first client were served, expected the 99 that stayed in the queue", count)
		}
	})
}

func TestRequestIsRejectedWhileStoreIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := storetest.Create(t, tilestore.Options{}, storetest.NewEntries(t, 1))
		h := newHandler(store, store.Size)
		h.localReads = admission.NewSemaphore(1, maxWaitingRequests, maxWaitDuration)
		h.localReads.Acquire(admission.Client{}, readCost)
		response := sendRequest(publichttp.Handler(h.serveRequest), http.MethodGet, "/tile/0/000.p/1", "")
		if response.Code != http.StatusServiceUnavailable || response.Header().Get("Retry-After") == "" {
			t.Errorf("status is %d with headers %v", response.Code, response.Header())
		}
	})
}

func TestParsePathInvertsPath(t *testing.T) {
	for _, index := range []uint64{0, 999, 1000, 1_000_000, 1_234_067, mtc.MaxTreeSize} {
		for _, tile := range []mtc.Tile{{Level: mtc.EntriesLevel, Index: index, Width: 1}, {Index: index, Width: 255}, {Level: maxLevel, Index: index, Width: 256}} {
			if parsed, ok := ParsePath(tile.Path()); !ok || parsed != tile {
				t.Errorf("%s parsed as %+v, valid %t", tile.Path(), parsed, ok)
			}
		}
	}
}

func FuzzParsePath(f *testing.F) {
	f.Add("/tile/0/x001/x234/067.p/8")
	f.Add("/tile/entries/000")
	f.Fuzz(func(t *testing.T, path string) {
		tile, ok := ParsePath(path)
		if !ok {
			return
		}
		expected := "/" + torchwood.TilePath(tlog.Tile{H: 8, L: tile.Level, N: int64(tile.Index), W: tile.Width})
		if path != expected || tile.Width < 1 || tile.Width > tilestore.TileWidth || IsInTree(tile, 0) {
			t.Errorf("%q parsed as %+v", path, tile)
		}
	})
}
