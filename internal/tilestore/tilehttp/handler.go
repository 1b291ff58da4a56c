// Package tilehttp serves the tiles of a log over HTTP (c2sp.org/tlog-tiles).
package tilehttp

import (
	"errors"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/publichttp"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const (
	maxArchiveReads    = 32
	maxWaitingRequests = 4096
	maxWaitDuration    = 2 * time.Second
	// The cost of a read is readCost, plus 1 for each entry that it has to decompress or compress.
	readCost = 16
)

type handler struct {
	store         *tilestore.Store
	publishedSize func() uint64

	// The semaphores divide the CPU and disk between clients, and are released before a response is
	// written. A slow archive has its own, so that it cannot delay reads of recent tiles.
	localReads, archiveReads *admission.Semaphore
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
		localReads:    admission.NewSemaphore(max(2, runtime.GOMAXPROCS(0)/2), maxWaitingRequests, maxWaitDuration),
		archiveReads:  admission.NewSemaphore(maxArchiveReads, maxWaitingRequests, maxWaitDuration),
	}
}

// IsBeyondSize reports whether path names a tile or a consistency proof that only a tree larger than size has.
func IsBeyondSize(path string, size uint64) bool {
	if sizes, isProof := strings.CutPrefix(path, ConsistencyPathPrefix); isProof {
		_, newSize, ok := parseProofSizes(sizes)
		return ok && newSize > size
	}
	tile, ok := ParsePath(path)
	return ok && !IsInTree(tile, size)
}

func (h *handler) serveRequest(request publichttp.Request) publichttp.Response {
	if sizes, isProof := strings.CutPrefix(request.Path, ConsistencyPathPrefix); isProof {
		return h.serveConsistencyProof(request.Client, sizes)
	}
	tile, ok := ParsePath(request.Path)
	if !ok {
		return publichttp.NewError(http.StatusNotFound, "not a tile path")
	}
	if size := h.publishedSize(); !IsInTree(tile, size) {
		return publichttp.NewError(http.StatusNotFound, "the tile is beyond the tree of size "+strconv.FormatUint(size, 10))
	}
	isArchived := tile.Level < 2 && getStartIndex(tile) < h.store.FirstLocalIndex() // higher levels are in memory
	cost := readCost
	if tile.Level == mtc.EntriesLevel && (tile.Width < mtc.TileWidth || !request.AcceptsGzip) {
		cost += tile.Width
	}
	response := h.serveImmutable(request.Client, cost, isArchived, func() ([]byte, error) { return h.readTile(tile, request.AcceptsGzip) })
	if tile.Level == mtc.EntriesLevel && response.Status == http.StatusOK {
		response.HasEncodings, response.IsGzip = true, request.AcceptsGzip
	}
	return response
}

// serveImmutable responds with the result of read, which runs within the limits.
func (h *handler) serveImmutable(client admission.Client, cost int, isArchived bool, read func() ([]byte, error)) publichttp.Response {
	reads := h.localReads
	if isArchived {
		reads = h.archiveReads
	}
	if !reads.Acquire(client, int64(cost)) {
		return publichttp.NewError(http.StatusServiceUnavailable, "too many tile requests are waiting")
	}
	defer reads.Release()
	body, err := read()
	if err != nil {
		return NewReadError(err)
	}
	response := publichttp.NewResponse("application/octet-stream", "public, max-age=31536000, immutable", body)
	response.OwnedSize = cap(body) // A partial tile may be the prefix of a larger allocation.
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
