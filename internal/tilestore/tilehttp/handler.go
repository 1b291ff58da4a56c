// Package tilehttp serves the tiles of a log over HTTP (c2sp.org/tlog-tiles).
package tilehttp

import (
	"errors"
	"net/http"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sync/semaphore"

	"heliotrope.example/mtca/internal/publichttp"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const (
	maxArchiveReads = 32
	// maxResponseBytes bounds the memory that slow clients hold.
	maxResponseBytes = 128 << 20
)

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
func NewHandler(store *tilestore.Store, publishedSize func() uint64) publichttp.Handler {
	return newHandler(store, publishedSize).serveRequest
}

func newHandler(store *tilestore.Store, publishedSize func() uint64) *handler {
	return &handler{
		store:         store,
		publishedSize: publishedSize,
		localReads:    newReadLimiter(max(2, runtime.GOMAXPROCS(0)/2)),
		archiveReads:  newReadLimiter(maxArchiveReads),
		responseBytes: semaphore.NewWeighted(maxResponseBytes),
	}
}

func (h *handler) serveRequest(request publichttp.Request) publichttp.Response {
	if sizes, isProof := strings.CutPrefix(request.Path, ConsistencyPathPrefix); isProof {
		return h.serveConsistencyProof(sizes)
	}
	tile, ok := ParsePath(request.Path)
	if !ok {
		return publichttp.NewError(http.StatusNotFound, "not a tile path")
	}
	if size := h.publishedSize(); !IsInTree(tile, size) {
		return publichttp.NewError(http.StatusNotFound, "the tile is beyond the tree of size "+strconv.FormatUint(size, 10))
	}
	isArchived := tile.Level < 2 && getStartIndex(tile) < h.store.FirstLocalIndex() // higher levels are in memory
	response := h.serveImmutable(isArchived, func() ([]byte, error) { return h.readTile(tile, request.AcceptsGzip) })
	if tile.Level == mtc.EntriesLevel && response.Status == http.StatusOK {
		response.HasEncodings, response.IsGzip = true, request.AcceptsGzip
	}
	return response
}

// serveImmutable responds with the result of read, which runs within the limits.
func (h *handler) serveImmutable(isArchived bool, read func() ([]byte, error)) publichttp.Response {
	limiter := h.localReads
	if isArchived {
		limiter = h.archiveReads
	}
	if !limiter.acquire() {
		return publichttp.NewError(http.StatusServiceUnavailable, "too many tile requests are waiting")
	}
	defer limiter.release()
	body, err := read()
	if err != nil {
		return NewReadError(err)
	}
	// A partial tile may be the prefix of a larger allocation.
	size := int64(cap(body))
	if !h.responseBytes.TryAcquire(size) {
		return publichttp.NewError(http.StatusServiceUnavailable, "too many tile responses are in progress")
	}
	response := publichttp.NewResponse("application/octet-stream", "public, max-age=31536000, immutable", body)
	response.Release = func() { h.responseBytes.Release(size) }
	return response
}

func (h *handler) readTile(tile mtc.Tile, useGzip bool) ([]byte, error) {
	start := tile.Index * tilestore.TileWidth
	end := start + uint64(tile.Width)
	if tile.Level != mtc.EntriesLevel {
		return h.store.ReadTileHashes(tile.Level, start, end)
	}
	if tile.Width == tilestore.TileWidth {
		compressed, err := h.store.ReadBundle(tile.Index)
		if useGzip || err != nil {
			return compressed, err
		}
		return tilestore.DecompressBundle(compressed)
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

// NewReadError returns the response to a failed read of a tile store. It omits the text of err, which
// can name files and storage endpoints.
func NewReadError(err error) publichttp.Response {
	if errors.Is(err, tilestore.ErrPruned) {
		return publichttp.NewError(http.StatusGone, "the data is below the log's minimum index")
	}
	return publichttp.NewError(http.StatusServiceUnavailable, "the data cannot be read from storage")
}
