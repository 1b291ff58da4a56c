package reader

import (
	"encoding/json/v2"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/publichttp"
	"heliotrope.example/mtca/internal/reader/landmarkproof"
	"heliotrope.example/mtca/internal/tilestore/tilehttp"
	"heliotrope.example/mtca/mtc"
)

const (
	contentTypeText   = "text/plain; charset=utf-8"
	contentTypeBinary = "application/octet-stream"
	// A checkpoint is cached for less time than a landmark list, so that it is rarely the older one.
	cacheCheckpoint  = "public, max-age=1"
	cacheMutable     = "public, max-age=5"
	cacheCertificate = "public, max-age=86400"
)

// httpHandler serves the public endpoints.
type httpHandler struct {
	config      *Config
	ca          *mtc.CA
	client      *sequencerClient
	storage     *diskStorage
	views       *viewPublisher
	crls        *crlCopier
	lists       *revocationListCopier
	sealedSizes *sealedSizeQueries

	stored        atomic.Pointer[storedView] // nil while the current view is ready
	revokedRanges atomic.Pointer[revokedRangeDocument]
}

// route selects the handler of a path below the CA prefix URL.
func (h *httpHandler) route(request publichttp.Request) publichttp.Response {
	switch name, isCRL := strings.CutPrefix(request.Path, "/crl/"); {
	case isCRL:
		return h.crls.serve(name)
	case request.Path == "/ca.der":
		return publichttp.NewResponse("application/pkix-cert", cacheCertificate, h.config.CACertificate)
	case request.Path == "/revoked-ranges":
		return h.serveRevokedRanges()
	}
	digits, _, hasResource := strings.Cut(strings.TrimPrefix(request.Path, "/"), "/")
	number, err := mtc.ParseDecimal(digits)
	if last := h.ca.MaxSerial.LogNumber(); !hasResource || err != nil || number == 0 || number > uint64(last) {
		return publichttp.NewError(http.StatusNotFound, "the path does not start with a log number from 1 to "+strconv.Itoa(int(last)))
	}
	request.Path = request.Path[1+len(digits):]
	return h.serveLog(uint16(number), request)
}

// serveLog serves the paths below the prefix URL of a log number that the CA may use.
func (h *httpHandler) serveLog(logNumber uint16, request publichttp.Request) publichttp.Response {
	current, path := h.views.getPublic(), request.Path
	switch {
	case strings.HasPrefix(path, mirrorapi.PathSealedSize):
		return h.sealedSizes.serve(logNumber, path)
	case path == "/revocations", path == "/revocations/header":
		return h.lists.serve(path == "/revocations/header")
	case path == "/revoked-ranges":
		return h.serveRevokedRanges()
	case strings.HasPrefix(path, "/tile/"), strings.HasPrefix(path, tilehttp.ConsistencyPathPrefix):
		return h.serveImmutable(logNumber, request)
	case current == nil:
		return newCatchingUpError()
	case int(logNumber) > len(current.logs):
		return publichttp.NewError(http.StatusNotFound, "this log number is not in use yet")
	}
	switch log := current.logs[logNumber-1]; {
	case path == "/checkpoint":
		return serveCheckpoint(&current.head.Logs[logNumber-1])
	case path == "/landmarks":
		return h.serveLandmarks(current, log)
	case strings.HasPrefix(path, landmarkproof.PathPrefix):
		return log.proofHandler(request)
	}
	return publichttp.NewError(http.StatusNotFound, "the log has no such resource")
}

// serveImmutable serves tiles and consistency proofs, also from a view that may be outdated.
func (h *httpHandler) serveImmutable(logNumber uint16, request publichttp.Request) publichttp.Response {
	current := h.views.current.Load()
	if stored := h.stored.Load(); !current.ready && stored != nil {
		current = &stored.view
	} else if !current.ready {
		return newCatchingUpError()
	}
	switch isBeyond := tilehttp.IsBeyondSize(request.Path, current.getSize(logNumber)); {
	case !isBeyond && int(logNumber) <= len(current.logs) && current.logs[logNumber-1] != nil:
		return current.logs[logNumber-1].tileHandler(request)
	case !current.ready:
		return newCatchingUpError()
	case isBeyond:
		return h.serveBeyondView(logNumber, request)
	}
	return publichttp.NewError(http.StatusNotFound, "this log number is not in use yet")
}

// serveBeyondView responds to a request for a tile or consistency proof that the reader was missing at its arrival. Another
// reader may have published it, so only a linearizable head shows that it does not exist.
func (h *httpHandler) serveBeyondView(logNumber uint16, request publichttp.Request) publichttp.Response {
	if _, err := h.views.checkAge(); err != nil {
		return newCatchingUpError()
	}
	query, _ := h.sealedSizes.join(headQueryKey, mirrorapi.Nonce{}, false)
	switch hasResponse := query.awaitReply(); {
	case !tilehttp.IsBeyondSize(request.Path, h.views.current.Load().getSize(logNumber)):
		return h.serveImmutable(logNumber, request)
	case hasResponse && tilehttp.IsBeyondSize(request.Path, (&view{head: *query.head}).getSize(logNumber)):
		return publichttp.NewError(http.StatusNotFound, "the resource is beyond the log's checkpoint")
	}
	return newCatchingUpError()
}

// newCatchingUpError returns the response of a reader that is below its minimum head, or may be behind another.
func newCatchingUpError() publichttp.Response {
	return publichttp.NewError(http.StatusServiceUnavailable, "the reader is catching up")
}

func serveCheckpoint(head *sequencerapi.LogHead) publichttp.Response {
	if head.Size == 0 {
		return publichttp.NewError(http.StatusNotFound, "the log has no checkpoint yet")
	}
	return publichttp.NewResponse(contentTypeText, cacheCheckpoint, head.Checkpoint)
}

func newProofHandler(log *logstore.Log, getView func() *view) publichttp.Handler {
	return landmarkproof.NewHandler(log.Tiles, func(number uint64) (size uint64, found bool) {
		events := &getView().events
		if number > events.GetLatestLandmark(log.Number).Number {
			return 0, false
		}
		return events.GetLandmark(log.Number, number).Size, true
	})
}

// landmarkDocument is the cached list of the landmarks with numbers from first to last.
type landmarkDocument struct {
	first, last uint64
	body        []byte
}

// serveLandmarks lists the landmarks back to the newest that expired over logstore.LandmarkClockTolerance ago (mtc-tlog, "Landmarks").
func (h *httpHandler) serveLandmarks(v *view, log *publishedLog) publichttp.Response {
	if h.config.Loop.CheckClock() != nil {
		return publichttp.NewError(http.StatusServiceUnavailable, "the reader's clock is not confirmed")
	}
	now := h.config.Loop.Now().Add(-logstore.LandmarkClockTolerance)
	first, last := v.events.FindExpiredLandmark(log.Number, now.Unix()).Number, v.events.GetLatestLandmark(log.Number).Number
	document := log.landmarks.Load()
	if document == nil || document.first != first || document.last != last {
		document = &landmarkDocument{first, last, mtc.MarshalLandmarks(v.events.ExportLandmarks(log.Number, first, last), now)}
		log.landmarks.Store(document)
	}
	return publichttp.NewResponse(contentTypeText, cacheMutable, document.body)
}

// revokedRangeDocument is the cached list of the first rangeCount revoked ranges, which never change.
type revokedRangeDocument struct {
	rangeCount int
	body       []byte
}

func (h *httpHandler) serveRevokedRanges() publichttp.Response {
	current := h.views.getPublic()
	if current == nil {
		return newCatchingUpError()
	}
	document := h.revokedRanges.Load()
	if ranges := current.events.RevokedRanges; document == nil || document.rangeCount != len(ranges) {
		var list mtc.RevokedRangeList
		for _, revoked := range ranges {
			list.Ranges = append(list.Ranges, mtc.SerialRange{Start: revoked.Start, End: revoked.End})
		}
		body, err := json.Marshal(list)
		if err != nil {
			return publichttp.NewError(http.StatusInternalServerError, err.Error())
		}
		document = &revokedRangeDocument{len(ranges), body}
		h.revokedRanges.Store(document)
	}
	return publichttp.NewResponse("application/json", cacheMutable, document.body)
}
