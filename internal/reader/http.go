package reader

import (
	"encoding/json/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/mirror/mirrorapi"
	"heliotrope.example/mtca/internal/reader/landmarkproof"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/tilestore/tilehttp"
	"heliotrope.example/mtca/mtc"
)

const (
	contentTypeText = "text/plain; charset=utf-8"
	// A checkpoint is cached for less time than a landmark list, so that it is rarely the older one.
	cacheCheckpoint  = "public, max-age=1"
	cacheMutable     = "public, max-age=5"
	cacheCertificate = "public, max-age=86400"
	cacheNever       = "no-store"
	// writeTimeout bounds how long a slow client holds a response.
	writeTimeout = time.Minute
	// sealedSizeTimeout keeps requests from accumulating while the sequencer is unreachable.
	sealedSizeTimeout = 3 * time.Second
)

func (r *Reader) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	r.handler.ServeHTTP(w, request)
}

// newHandler routes the paths of mtc-tlog, "Serving Issuance Logs", and those of docs/log.md.
func (r *Reader) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{log}/checkpoint", r.handleLog(serveCheckpoint))
	mux.HandleFunc("GET /{log}/tile/", r.handleLog(serveTile))
	mux.HandleFunc("GET /{log}"+tilehttp.ConsistencyPathPrefix, r.handleLog(serveTile))
	mux.HandleFunc("GET /{log}/landmarks", r.handleLog(r.serveLandmarks))
	mux.HandleFunc("GET /{log}"+landmarkproof.PathPrefix, r.handleLog(serveLandmarkProof))
	mux.HandleFunc("GET /{log}/revoked-ranges", r.serveRevokedRanges)
	mux.HandleFunc("GET /{log}/sealed-size", r.serveSealedSize)
	mux.HandleFunc("GET /revoked-ranges", r.serveRevokedRanges)
	mux.HandleFunc("GET /ca.der", func(w http.ResponseWriter, _ *http.Request) {
		writeResponse(w, "application/pkix-cert", cacheCertificate, r.config.CACertificate)
	})
	// The CRL paths have their own mux, because ServeMux finds them ambiguous with those of a log.
	root := http.NewServeMux()
	root.Handle("/", mux)
	root.HandleFunc("GET /crl/{name}", r.serveCRL)
	return root
}

func writeResponse(w http.ResponseWriter, contentType, cacheControl string, body []byte) {
	header := w.Header()
	header.Set("Content-Type", contentType)
	header.Set("Content-Length", strconv.Itoa(len(body)))
	header.Set("Cache-Control", cacheControl)
	header.Set("Access-Control-Allow-Origin", "*")
	// A ResponseWriter without a connection has no deadline, and a client that left needs no reply.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
	_, _ = w.Write(body)
}

func writeError(w http.ResponseWriter, status int, message string) {
	w.Header().Set("Cache-Control", cacheNever)
	w.Header().Set("Access-Control-Allow-Origin", "*")
	if status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	http.Error(w, message, status)
}

// parseLogNumber answers 404 and returns 0 unless the path names a log that the CA may use.
func (r *Reader) parseLogNumber(w http.ResponseWriter, request *http.Request) uint16 {
	number, err := mtc.ParseDecimal(request.PathValue("log"))
	if last := r.ca.MaxSerial.LogNumber(); err != nil || number == 0 || number > uint64(last) {
		writeError(w, http.StatusNotFound, "the path does not start with a log number from 1 to "+strconv.Itoa(int(last)))
		return 0
	}
	return uint16(number)
}

// getReadyView answers 503 and returns nil while the reader is below its floor.
func (r *Reader) getReadyView(w http.ResponseWriter) *view {
	if current := r.view.Load(); current.ready {
		return current
	}
	writeError(w, http.StatusServiceUnavailable, "the reader is catching up")
	return nil
}

// handleLog resolves the log of a request.
func (r *Reader) handleLog(serve func(http.ResponseWriter, *http.Request, *view, *publishedLog)) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		number := r.parseLogNumber(w, request)
		if number == 0 {
			return
		}
		if current := r.getReadyView(w); current != nil && int(number) > len(current.logs) {
			writeError(w, http.StatusNotFound, "this log number is not in use yet")
		} else if current != nil {
			serve(w, request, current, current.logs[number-1])
		}
	}
}

func serveCheckpoint(w http.ResponseWriter, _ *http.Request, v *view, log *publishedLog) {
	if head := v.head.Logs[log.Number-1]; head.Size > 0 {
		writeResponse(w, contentTypeText, cacheCheckpoint, head.Checkpoint)
		return
	}
	writeError(w, http.StatusNotFound, "the log has no checkpoint yet")
}

func serveTile(w http.ResponseWriter, request *http.Request, _ *view, log *publishedLog) {
	http.StripPrefix("/"+request.PathValue("log"), log.tileHandler).ServeHTTP(w, request)
}

func serveLandmarkProof(w http.ResponseWriter, request *http.Request, _ *view, log *publishedLog) {
	http.StripPrefix("/"+request.PathValue("log"), log.proofHandler).ServeHTTP(w, request)
}

func (r *Reader) newProofHandler(log *logstore.Log) http.Handler {
	return landmarkproof.NewHandler(log.Tiles, func(number uint64) (size uint64, found bool) {
		events := &r.view.Load().events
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

// serveLandmarks lists the active landmarks and the newest expired one (mtc-tlog, "Landmarks").
func (r *Reader) serveLandmarks(w http.ResponseWriter, _ *http.Request, v *view, log *publishedLog) {
	now := r.config.Loop.Now()
	first, last := v.events.FindExpiredLandmark(log.Number, now.Unix()).Number, v.events.GetLatestLandmark(log.Number).Number
	document := log.landmarks.Load()
	if document == nil || document.first != first || document.last != last {
		var landmarks []mtc.Landmark
		for number := max(first, 1); number <= last; number++ {
			record := v.events.GetLandmark(log.Number, number)
			landmarks = append(landmarks, mtc.Landmark{Number: number, Size: record.Size, Expiry: uint64(record.Expiry)})
		}
		document = &landmarkDocument{first, last, mtc.MarshalLandmarks(landmarks, now)}
		log.landmarks.Store(document)
	}
	writeResponse(w, contentTypeText, cacheMutable, document.body)
}

func (r *Reader) serveRevokedRanges(w http.ResponseWriter, _ *http.Request) {
	current := r.getReadyView(w)
	if current == nil {
		return
	}
	var list mtc.RevokedRangeList
	for _, revoked := range current.events.RevokedRanges {
		list.Ranges = append(list.Ranges, mtc.SerialRange{Start: revoked.Start, End: revoked.End})
	}
	body, err := json.Marshal(list)
	if err != nil {
		writeError(w, http.StatusInternalServerError, err.Error())
		return
	}
	writeResponse(w, "application/json", cacheMutable, body)
}

func (r *Reader) serveCRL(w http.ResponseWriter, request *http.Request) {
	digits, hasSuffix := strings.CutSuffix(request.PathValue("name"), ".crl")
	partition, err := mtc.ParseDecimal(digits)
	switch crls := r.crls.Load(); {
	case !hasSuffix || err != nil || partition >= sequencerapi.CRLPartitionCount:
		writeError(w, http.StatusNotFound, "CRLs are named 0.crl to "+strconv.Itoa(sequencerapi.CRLPartitionCount-1)+".crl")
	case crls == nil:
		writeError(w, http.StatusServiceUnavailable, "the reader has not received the CRLs yet")
	default:
		writeResponse(w, "application/pkix-crl", cacheMutable, crls.partitions[partition])
	}
}

// serveSealedSize gives a restarted mirror its floor. It does not wait for the reader's own floor.
func (r *Reader) serveSealedSize(w http.ResponseWriter, request *http.Request) {
	logNumber := r.parseLogNumber(w, request)
	if logNumber == 0 {
		return
	}
	query := r.joinSealedSizeQuery(logNumber)
	select {
	case <-query.done:
		if query.err == nil {
			writeResponse(w, contentTypeText, cacheNever, mirrorapi.MarshalSize(query.reply.Size))
			return
		}
	case <-time.After(sealedSizeTimeout):
	case <-request.Context().Done():
	}
	writeError(w, http.StatusServiceUnavailable, "the sequencer has no leader that answers")
}
