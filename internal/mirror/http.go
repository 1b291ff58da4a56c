package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/connectionlimit"
	"heliotrope.example/mtca/internal/tilestore/tilehttp"
)

const (
	// clientTimeout bounds the transfer of a text body, of one entry package, and of a response.
	clientTimeout = 30 * time.Second
	// faultLogInterval keeps retrying clients from filling the log.
	faultLogInterval = 10 * time.Second
)

// statusError is a rejection whose message may be shown to the client. Any other error is a fault of
// the mirror: it is logged, and the client gets a plain 503.
type statusError struct {
	statusCode int
	message    string
}

func (e *statusError) Error() string { return e.message }

func newStatusError(statusCode int, format string, arguments ...any) error {
	return &statusError{statusCode, fmt.Sprintf(format, arguments...)}
}

// response is the result of a handler.
type response struct {
	statusCode  int
	contentType string
	body        []byte
}

func newTextResponse(body []byte) response {
	return response{http.StatusOK, mirrorapi.ContentTypeText, body}
}

func newErrorResponse(err error) response {
	rejection, found := errors.AsType[*statusError](err)
	if !found {
		rejection = &statusError{http.StatusServiceUnavailable, "the mirror's storage is unavailable"}
	}
	return response{rejection.statusCode, mirrorapi.ContentTypeText, []byte(rejection.message + "\n")}
}

// handlerFunc may set headers on its writer but must not write to it.
type handlerFunc func(http.ResponseWriter, *http.Request) (response, error)

func (m *Mirror) route(method, prefix, endpoint string, handler handlerFunc) {
	m.mux.HandleFunc(method+" "+prefix+endpoint, func(writer http.ResponseWriter, request *http.Request) {
		result, err := m.callHandler(handler, writer, request)
		if err != nil {
			if _, isRejection := errors.AsType[*statusError](err); !isRejection {
				m.faultLogLimiter.Do(func() { m.config.Logger.Warn("request failed", "endpoint", endpoint, "error", err) })
			}
			result = newErrorResponse(err)
		}
		m.metrics.requests.WithLabelValues(endpoint, strconv.Itoa(result.statusCode)).Inc()
		writeResponse(writer, result)
	})
}

// logPathPattern matches mirroredLog.path.
const logPathPattern = "/{originHash}"

var errUnknownPath = newStatusError(http.StatusNotFound, "the mirror has no log with this origin hash")

func (m *Mirror) findLogByPath(request *http.Request) *mirroredLog {
	return m.logs.Load().byPath["/"+request.PathValue("originHash")]
}

// routeToLog registers a GET endpoint below the path of each log.
func (m *Mirror) routeToLog(endpoint string, handler func(*mirroredLog, http.ResponseWriter, *http.Request) (response, error)) {
	m.route(http.MethodGet, logPathPattern, endpoint, func(writer http.ResponseWriter, request *http.Request) (response, error) {
		if log := m.findLogByPath(request); log != nil {
			return handler(log, writer, request)
		}
		return response{}, errUnknownPath
	})
}

func (m *Mirror) serveTile(writer http.ResponseWriter, request *http.Request) {
	if log := m.findLogByPath(request); log != nil {
		http.StripPrefix(log.path, http.HandlerFunc(log.serveTile)).ServeHTTP(writer, request)
	} else {
		writeResponse(writer, newErrorResponse(errUnknownPath))
	}
}

// callHandler makes the body of a POST request a requestShare, which ends before the response is written.
func (m *Mirror) callHandler(handler handlerFunc, writer http.ResponseWriter, request *http.Request) (response, error) {
	if request.Method != http.MethodPost {
		return handler(writer, request)
	}
	share := &requestShare{ReadCloser: request.Body, connection: connectionlimit.FindConnection(request)}
	defer share.releaseMemory()
	charged := *request // net/http inspects the body of the original.
	charged.Body = share
	return handler(writer, &charged)
}

func writeResponse(writer http.ResponseWriter, result response) {
	header := writer.Header()
	header.Set("Content-Type", result.contentType)
	header.Set("Content-Length", strconv.Itoa(len(result.body)))
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	header.Set("Accept-Encoding", "gzip") // of add-entries (tlog-mirror, Request Body)
	header.Set(mirrorapi.HeaderGzipMembers, mirrorapi.GzipMembersMultiple)
	if result.statusCode == http.StatusServiceUnavailable || result.statusCode == http.StatusTooManyRequests {
		header.Set("Retry-After", "1")
	}
	// A writer without a connection has no deadline, and a client that left needs no response.
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(clientTimeout))
	writer.WriteHeader(result.statusCode)
	_, _ = writer.Write(result.body)
}

// setReadTimeout sets a socket deadline, so it uses the real clock.
func setReadTimeout(writer http.ResponseWriter, timeout time.Duration) {
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(timeout)) // fails only without a connection
}

// parseTextBody reads a request body within the limits of size and time, and decodes it.
func parseTextBody[T any](writer http.ResponseWriter, request *http.Request, parse func([]byte) (*T, error)) (*T, error) {
	setReadTimeout(writer, clientTimeout)
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, mirrorapi.MaxTextSize))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, newStatusError(http.StatusRequestEntityTooLarge, "request body exceeds %d bytes", mirrorapi.MaxTextSize)
	} else if err != nil {
		return nil, newStatusError(http.StatusBadRequest, "read request body: %v", err)
	}
	parsed, err := parse(body)
	if err != nil {
		return nil, newStatusError(http.StatusBadRequest, "malformed request: %v", err)
	}
	return parsed, nil
}

// handleCheckpoint serves the mirror checkpoint with the log's signature and the mirror's.
func (l *mirroredLog) handleCheckpoint(writer http.ResponseWriter, _ *http.Request) (response, error) {
	writer.Header().Set("Access-Control-Allow-Origin", "*")
	view := l.view.Load()
	if view.checkCosigning() != nil || l.isOverDiskShare.Load() {
		writer.Header().Set(mirrorapi.HeaderCosigning, mirrorapi.CosigningStopped)
	}
	if err := view.checkServing(); err != nil {
		return response{}, err
	}
	if view.cosigned == nil {
		return response{}, newStatusError(http.StatusNotFound, "the mirror has cosigned no checkpoint of this log")
	}
	return newTextResponse(view.cosigned.note), nil
}

// handleReady is the readiness of one log, for a load balancer in front of a mirror of several CAs.
func (l *mirroredLog) handleReady(http.ResponseWriter, *http.Request) (response, error) {
	return newTextResponse([]byte("ready\n")), l.checkReady(l.view.Load())
}

func (l *mirroredLog) handlePendingCheckpoint(http.ResponseWriter, *http.Request) (response, error) {
	view := l.view.Load()
	largest := cmp.Or(view.discarded, view.pending)
	if largest == nil {
		return response{statusCode: http.StatusNoContent}, view.checkLoaded()
	}
	return newTextResponse(largest.Marshal()), view.checkLoaded()
}

func (l *mirroredLog) handleStoredCheckpoint(http.ResponseWriter, *http.Request) (response, error) {
	view := l.view.Load()
	if view.cosigned == nil || view.isIncomplete {
		return response{statusCode: http.StatusNoContent}, view.checkLoaded()
	}
	return newTextResponse(view.cosigned.withoutCosignature().Marshal()), view.checkLoaded()
}

// serveTile serves tiles even below the minimum size: they never change, so an old disk has none wrong.
// A tile that such a disk is missing gets 503, because the mirror may have served it before.
func (l *mirroredLog) serveTile(writer http.ResponseWriter, request *http.Request) {
	view := l.view.Load()
	err := view.checkServing()
	if view.storage != nil && (err == nil || view.hasTile(request.URL.Path)) {
		view.storage.tiles.ServeHTTP(writer, request)
		return
	}
	if err == nil {
		err = newStatusError(http.StatusNotFound, "the mirror has no entries of this log")
	}
	writeResponse(writer, newErrorResponse(err))
}

// hasTile reports whether path names a tile that is cosigned and stored. storage is not nil.
func (v *logView) hasTile(path string) bool {
	tile, isTilePath := tilehttp.ParsePath(path)
	return isTilePath && tilehttp.IsInTree(tile, min(v.getCosignedSize(), v.storage.store.Size()))
}
