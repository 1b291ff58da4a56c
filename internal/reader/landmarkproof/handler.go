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
	hashes        mtc.HashReader
	listLandmarks func() []mtc.Landmark
	parts         *otter.Cache[partKey, []byte]
}

// NewHandler returns the handler of one log for paths that start with PathPrefix;
// the caller strips the log's prefix. listLandmarks is called concurrently and
// returns the published landmarks, consecutive and oldest first, which hashes covers.
func NewHandler(hashes mtc.HashReader, listLandmarks func() []mtc.Landmark) http.Handler {
	return &handler{hashes, listLandmarks, otter.Must(&otter.Options[partKey, []byte]{MaximumSize: maxCachedParts})}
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
	landmarks := h.listLandmarks()
	if firstErr != nil || lastErr != nil || len(landmarks) == 0 || first == 0 || first > last || last-first >= maxLandmarkCount {
		return nil, false
	}
	oldest := landmarks[0].Number
	if (first > 1 && first <= oldest) || first < oldest || last > landmarks[len(landmarks)-1].Number {
		return nil, false
	}
	var size uint64 // of landmark 0, which the list may omit
	if first > oldest {
		size = landmarks[first-1-oldest].Size
	}
	keys = append(keys, partKey{isPrefix: true, end: size})
	for _, landmark := range landmarks[first-oldest : last-oldest+1] {
		keys, size = append(keys, partKey{start: size, end: landmark.Size}), landmark.Size
	}
	return keys, true
}

func (h *handler) computePart(_ context.Context, key partKey) ([]byte, error) {
	if key.isPrefix {
		return mtc.ProveLandmarkPrefix(h.hashes, key.end)
	}
	return mtc.ProveLandmark(h.hashes, key.start, key.end)
}
