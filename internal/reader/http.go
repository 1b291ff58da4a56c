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
	isMissing := func(v *view) bool { return v.isBeyond(logNumber, path) }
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
	case isMissing(current):
		return h.serveBeyondView(isMissing, func(head *sequencerapi.Head) bool {
			if strings.HasPrefix(path, landmarkproof.PathPrefix) && int(logNumber) <= len(head.Logs) {
				return head.NextEvent <= h.views.current.Load().head.NextEvent
			}
			return isMissing(&view{head: *head})
		}, func() publichttp.Response { return h.serveLog(logNumber, request) })
	case path == "/checkpoint":
		return publichttp.NewResponse(contentTypeText, cacheCheckpoint, current.head.Logs[logNumber-1].Checkpoint)
	case path == "/landmarks":
		return h.serveLandmarks(current, current.logs[logNumber-1])
	case strings.HasPrefix(path, landmarkproof.PathPrefix) && int(logNumber) <= len(current.logs):
		return current.logs[logNumber-1].proofHandler(request)
	}
	return publichttp.NewError(http.StatusNotFound, "the log has no such resource")
}

// isBeyond reports whether path names a checkpoint, a list of landmarks or a landmark proof that only a later view may have.
func (v *view) isBeyond(logNumber uint16, path string) bool {
	switch path {
	case "/checkpoint":
		return v.getSize(logNumber) == 0
	case "/landmarks":
		return int(logNumber) > len(v.head.Logs)
	}
	_, last, isProof := landmarkproof.ParsePath(path)
	return isProof && (int(logNumber) > len(v.head.Logs) || last > v.events.GetLatestLandmark(logNumber).Number)
}

// serveImmutable serves tiles and consistency proofs, also from a view that may be outdated.
func (h *httpHandler) serveImmutable(logNumber uint16, request publichttp.Request) publichttp.Response {
	current := h.views.current.Load()
	if stored := h.stored.Load(); !current.ready && stored != nil {
		current = &stored.view
	} else if !current.ready {
		return newCatchingUpError()
	}
	isMissing := func(v *view) bool { return tilehttp.IsBeyondSize(request.Path, v.getSize(logNumber)) }
	switch isBeyond := isMissing(current); {
	case !isBeyond && int(logNumber) <= len(current.logs) && current.logs[logNumber-1] != nil:
		return current.logs[logNumber-1].tileHandler(request)
	case !current.ready:
		return newCatchingUpError()
	case isBeyond:
		return h.serveBeyondView(isMissing, func(head *sequencerapi.Head) bool { return isMissing(&view{head: *head}) },
			func() publichttp.Response { return h.serveImmutable(logNumber, request) })
	}
	return publichttp.NewError(http.StatusNotFound, "this log number is not in use yet")
}

// serveBeyondView responds to a request for a resource that the reader was missing at its arrival. Another reader may have
// published it, so only a linearizable head shows that it does not exist. It calls serve if the reader has it meanwhile.
func (h *httpHandler) serveBeyondView(isMissing func(*view) bool, isMissingAt func(*sequencerapi.Head) bool, serve func() publichttp.Response) publichttp.Response {
	if _, err := h.views.checkAge(); err != nil {
		return newCatchingUpError()
	}
	query, _ := h.sealedSizes.join(headQueryKey, mirrorapi.Nonce{}, false)
	isConfirmed := query.awaitReply() && isMissingAt(query.head)
	switch current := h.views.current.Load(); {
	case !isMissing(current):
		return serve()
	case isConfirmed && current.ready:
		return publichttp.NewError(http.StatusNotFound, "the log does not have this resource yet")
	}
	return newCatchingUpError()
}

// newCatchingUpError returns the response of a reader that is below its minimum head, or may be behind another.
func newCatchingUpError() publichttp.Response {
	return publichttp.NewError(http.StatusServiceUnavailable, "the reader is catching up")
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
