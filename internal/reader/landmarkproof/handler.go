// Package landmarkproof serves landmark proofs, with which a client refreshes
// many landmarks in one request (see mtc.EvaluateLandmarkProof).
package landmarkproof

import (
	"context"
	"net/http"
	"strconv"
	"strings"

	"github.com/maypok86/otter/v2"

	"heliotrope.example/mtca/internal/publichttp"
	"heliotrope.example/mtca/internal/tilestore/tilehttp"
	"heliotrope.example/mtca/mtc"
)

const (
	// PathPrefix is followed by "<first>-<last>", two inclusive landmark numbers.
	PathPrefix = "/landmark-proof/"

	// maxLandmarkCount bounds one response at about 5 MiB.
	maxLandmarkCount = 4096
	// maxCachedParts bounds the cache at about 16 MiB.
	maxCachedParts = 4 * maxLandmarkCount
)

// partKey names the part of a proof for one landmark, or the prefix that ends at that landmark.
type partKey struct {
	isPrefix bool
	number   uint64
}

type handler struct {
	hashes  mtc.HashReader
	getSize func(number uint64) (size uint64, found bool)
	parts   *otter.Cache[partKey, []byte]
}

// NewHandler returns the handler of one log for paths that start with PathPrefix;
// the caller strips the log's prefix. getSize is called concurrently and returns
// the tree size of a published landmark, including landmark 0. hashes covers it.
func NewHandler(hashes mtc.HashReader, getSize func(number uint64) (size uint64, found bool)) publichttp.Handler {
	return (&handler{hashes, getSize, otter.Must(&otter.Options[partKey, []byte]{MaximumSize: maxCachedParts})}).serveRequest
}

// serveRequest responds with the cached parts themselves, so a slow client keeps no copy of them.
func (h *handler) serveRequest(request publichttp.Request) publichttp.Response {
	first, last, found := ParsePath(request.Path)
	if found {
		_, found = h.getSize(last)
	}
	if !found {
		return publichttp.NewError(http.StatusNotFound, "not a range of at most "+strconv.Itoa(maxLandmarkCount)+" known landmarks")
	}
	loader := otter.LoaderFunc[partKey, []byte](h.computePart)
	parts := make([][]byte, last-first+2)
	for i := range parts {
		var err error
		if parts[i], err = h.parts.Get(context.Background(), partKey{i == 0, first - 1 + uint64(i)}, loader); err != nil {
			return tilehttp.NewReadError(err)
		}
	}
	return publichttp.NewResponse("application/octet-stream", "public, max-age=3600", parts...)
}

// ParsePath returns the landmark numbers of a path for which a proof can exist.
func ParsePath(path string) (first, last uint64, isValid bool) {
	numberRange, hasPrefix := strings.CutPrefix(path, PathPrefix)
	firstField, lastField, _ := strings.Cut(numberRange, "-")
	first, firstErr := mtc.ParseDecimal(firstField)
	last, lastErr := mtc.ParseDecimal(lastField)
	if !hasPrefix || firstErr != nil || lastErr != nil || first == 0 || first > last || last-first >= maxLandmarkCount {
		return 0, 0, false
	}
	return first, last, true
}

func (h *handler) computePart(_ context.Context, key partKey) ([]byte, error) {
	size, _ := h.getSize(key.number)
	if key.isPrefix {
		return mtc.ProveLandmarkPrefix(h.hashes, size)
	}
	previousSize, _ := h.getSize(key.number - 1)
	return mtc.ProveLandmark(h.hashes, previousSize, size)
}
