// Package landmarkproof serves landmark proofs, with which a client refreshes
// many landmarks in one request (see mtc.EvaluateLandmarkProof).
package landmarkproof

import (
	"bufio"
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"

	"heliotrope.example/mtca/mtc"
)

const (
	// PathPrefix is followed by "<first>-<last>", two inclusive landmark numbers.
	PathPrefix = "/landmark-proof/"

	// maxLandmarkCount bounds one response at about 5 MiB.
	maxLandmarkCount = 4096
	// maxCachedParts bounds the cache at about 16 MiB.
	maxCachedParts = 4 * maxLandmarkCount

	writeBufferSize = 32 << 10
	writeTimeout    = 30 * time.Second
)

// partKey names the part of a proof that covers [start, end).
type partKey struct {
	isPrefix   bool
	start, end uint64
}

type handler struct {
	hashes  mtc.HashReader
	getSize func(number uint64) (size uint64, found bool)
	parts   *otter.Cache[partKey, []byte]
}

// NewHandler returns the handler of one log for paths that start with PathPrefix;
// the caller strips the log's prefix. getSize is called concurrently and returns
// the tree size of a published landmark, including landmark 0. hashes covers it.
func NewHandler(hashes mtc.HashReader, getSize func(number uint64) (size uint64, found bool)) http.Handler {
	return &handler{hashes, getSize, otter.Must(&otter.Options[partKey, []byte]{MaximumSize: maxCachedParts})}
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	header := w.Header()
	header.Set("Access-Control-Allow-Origin", "*")
	header.Set("Cache-Control", "no-store")
	keys, found := h.listParts(strings.TrimPrefix(r.URL.Path, PathPrefix))
	if !found {
		http.Error(w, "not a range of at most "+strconv.Itoa(maxLandmarkCount)+" known landmarks", http.StatusNotFound)
		return
	}
	loader := otter.LoaderFunc[partKey, []byte](h.computePart)
	parts, size := make([][]byte, len(keys)), 0
	for i, key := range keys {
		var err error
		if parts[i], err = h.parts.Get(r.Context(), key, loader); err != nil {
			header.Set("Retry-After", "1")
			http.Error(w, "the landmark's hashes cannot be read from storage", http.StatusServiceUnavailable)
			return
		}
		size += len(parts[i])
	}
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.Itoa(size))
	header.Set("Cache-Control", "public, max-age=3600")
	writeParts(w, parts, size)
}

// writeParts joins the parts into few large writes. A slow client holds only the buffer.
func writeParts(w http.ResponseWriter, parts [][]byte, size int) {
	// A ResponseWriter without a connection has no deadline, and a client that left needs no reply.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
	buffer := bufio.NewWriterSize(w, min(size, writeBufferSize))
	for _, part := range parts {
		_, _ = buffer.Write(part)
	}
	_ = buffer.Flush()
}

// listParts returns the parts of the proof for the range "<first>-<last>".
func (h *handler) listParts(numberRange string) (keys []partKey, found bool) {
	firstField, lastField, _ := strings.Cut(numberRange, "-")
	first, firstErr := mtc.ParseDecimal(firstField)
	last, lastErr := mtc.ParseDecimal(lastField)
	if firstErr != nil || lastErr != nil || first == 0 || first > last || last-first >= maxLandmarkCount {
		return nil, false
	}
	keys = make([]partKey, last-first+2)
	var previousSize uint64
	for i := range keys {
		size, found := h.getSize(first - 1 + uint64(i))
		if !found {
			return nil, false
		}
		keys[i], previousSize = partKey{i == 0, previousSize, size}, size
	}
	return keys, true
}

func (h *handler) computePart(_ context.Context, key partKey) ([]byte, error) {
	if key.isPrefix {
		return mtc.ProveLandmarkPrefix(h.hashes, key.end)
	}
	return mtc.ProveLandmark(h.hashes, key.start, key.end)
}
