// Package tilehttp serves the tiles of a log over HTTP (c2sp.org/tlog-tiles).
package tilehttp

import (
	"context"
	"errors"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const (
	maxArchiveReads = 32
	// maxResponseBytes and writeTimeout bound the memory that slow clients hold, and for how long.
	maxResponseBytes = 128 << 20
	writeTimeout     = 30 * time.Second
)

var errOverloaded = errors.New("too many tile requests")

type handler struct {
	store         *tilestore.Store
	publishedSize func() uint64

	// The limiters bound the CPU and disk that requests use, and are released before a response is
	// written. A slow archive has its own, so that it cannot delay reads of recent tiles.
	localReads, archiveReads readLimiter
	responseBytes            *semaphore.Weighted
}

// NewHandler returns a handler for paths that start with /tile/ or ConsistencyPathPrefix; the caller
// strips the log's prefix. It serves every tree size up to publishedSize, which is called concurrently.
func NewHandler(store *tilestore.Store, publishedSize func() uint64) http.Handler {
	return &handler{
		store:         store,
		publishedSize: publishedSize,
		localReads:    newReadLimiter(max(2, runtime.GOMAXPROCS(0)/2)),
		archiveReads:  newReadLimiter(maxArchiveReads),
		responseBytes: semaphore.NewWeighted(maxResponseBytes),
	}
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		w.Header().Set("Allow", "GET, HEAD")
		writeError(w, http.StatusMethodNotAllowed, "tiles are read with GET or HEAD")
		return
	}
	if sizes, isProof := strings.CutPrefix(r.URL.Path, ConsistencyPathPrefix); isProof {
		h.serveConsistencyProof(w, r, sizes)
	} else {
		h.serveTile(w, r)
	}
}

func (h *handler) serveTile(w http.ResponseWriter, r *http.Request) {
	tile, ok := ParsePath(r.URL.Path)
	if !ok {
		writeError(w, http.StatusNotFound, "not a tile path")
		return
	}
	if size := h.publishedSize(); !IsInTree(tile, size) {
		writeError(w, http.StatusNotFound, "the tile is beyond the tree of size "+strconv.FormatUint(size, 10))
		return
	}
	useGzip := tile.Level == mtc.EntriesLevel && acceptsGzip(r.Header)
	if tile.Level == mtc.EntriesLevel {
		w.Header().Set("Vary", "Accept-Encoding")
	}
	if useGzip {
		w.Header().Set("Content-Encoding", "gzip")
	}
	isArchived := tile.Level < 2 && getStartIndex(tile) < h.store.FirstLocalIndex() // higher levels are in memory
	h.serveImmutable(w, r, isArchived, func() ([]byte, error) { return h.readTile(tile, useGzip) })
}

// serveImmutable responds with the result of read, which runs within the limits.
func (h *handler) serveImmutable(w http.ResponseWriter, r *http.Request, isArchived bool, read func() ([]byte, error)) {
	header := w.Header()
	body, err := h.readWithinLimits(r.Context(), isArchived, read)
	if err != nil {
		header.Del("Content-Encoding")
		writeReadError(w, err)
		return
	}
	defer h.responseBytes.Release(int64(len(body)))

	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.Itoa(len(body)))
	header.Set("Cache-Control", "public, max-age=31536000, immutable")
	// A ResponseWriter without a connection has no deadline, and a client that left needs no reply.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
	_, _ = w.Write(body)
}

// readWithinLimits returns a response body whose length the caller releases from responseBytes.
func (h *handler) readWithinLimits(ctx context.Context, isArchived bool, read func() ([]byte, error)) ([]byte, error) {
	limiter := h.localReads
	if isArchived {
		limiter = h.archiveReads
	}
	if !limiter.acquire(ctx) {
		return nil, errOverloaded
	}
	defer limiter.release()
	body, err := read()
	if err == nil && !h.responseBytes.TryAcquire(int64(len(body))) {
		return nil, errOverloaded
	}
	return body, err
}

func (h *handler) readTile(tile mtc.Tile, useGzip bool) ([]byte, error) {
	start := tile.Index * tilestore.TileWidth
	end := start + uint64(tile.Width)
	if tile.Level != mtc.EntriesLevel {
		hashes, err := h.store.ReadTileHashes(tile.Level, start, end)
		return tilestore.AppendHashes(make([]byte, 0, mtc.HashSize*len(hashes)), hashes), err
	}
	if useGzip && tile.Width == tilestore.TileWidth {
		return h.store.ReadBundle(tile.Index)
	}
	entries, err := h.store.ReadEntries(start, end)
	if err != nil {
		return nil, err
	}
	bundle := tilestore.EncodeBundle(nil, entries)
	if useGzip {
		return tilestore.AppendGzipMember(nil, bundle), nil
	}
	return bundle, nil
}

// acceptsGzip reports whether Accept-Encoding lists gzip with a weight above zero (RFC 9110,
// section 12.5.3).
func acceptsGzip(header http.Header) bool {
	for coding := range strings.SplitSeq(strings.ToLower(strings.Join(header.Values("Accept-Encoding"), ",")), ",") {
		name, weight, hasWeight := strings.Cut(coding, ";")
		if strings.TrimSpace(name) == "gzip" {
			return !hasWeight || strings.Trim(weight, " \tq=0.") != ""
		}
	}
	return false
}

// writeReadError does not disclose the error's text, which can name files and storage endpoints.
func writeReadError(w http.ResponseWriter, err error) {
	if errors.Is(err, tilestore.ErrPruned) {
		writeError(w, http.StatusGone, "the tile is below the log's minimum index")
		return
	}
	message := "the tile cannot be read from storage"
	if errors.Is(err, errOverloaded) {
		message = err.Error()
	}
	w.Header().Set("Retry-After", "1")
	writeError(w, http.StatusServiceUnavailable, message)
}

// writeError sends an error that no cache may keep: a missing tile can exist a moment later.
func writeError(w http.ResponseWriter, status int, message string) {
	w.Header().Set("Cache-Control", "no-store")
	http.Error(w, message, status)
}
