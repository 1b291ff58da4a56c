package publichttp

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/http"
	"time"

	"github.com/valyala/fasthttp"

	"heliotrope.example/mtca/internal/connectionlimit"
	"heliotrope.example/mtca/internal/workerpool"
)

const (
	// maxRequestSize bounds a request's header, and separately its body, which no Handler reads.
	maxRequestSize = 16 << 10
	readTimeout    = 10 * time.Second
	requestCost    = 5 * time.Microsecond
	idleTimeout    = 2 * time.Minute
)

// Server serves a Handler over HTTP/1.1 without TLS.
type Server struct {
	handler  Handler
	listener *connectionlimit.Listener
	logger   *slog.Logger
	inner    *fasthttp.Server
}

// NewServer returns a server that owns listener.
func NewServer(listener *connectionlimit.Listener, handler Handler, logger *slog.Logger) *Server {
	s := &Server{handler: handler, listener: listener, logger: logger}
	s.inner = &fasthttp.Server{
		Handler: s.serveRequest, ErrorHandler: rejectRequest,
		Concurrency: math.MaxInt32, // listener bounds the connections
		ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout,
		ReadBufferSize: maxRequestSize, WriteBufferSize: writeBufferSize, MaxRequestBodySize: maxRequestSize,
		// An idle connection holds no buffer.
		ReduceMemoryUsage:            true,
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		CloseOnShutdown:              true,
		SecureErrorLogMessage:        true,
		Logger:                       slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	return s
}

// Serve accepts connections until Shutdown.
func (s *Server) Serve() error {
	return s.inner.Serve(connectionlimit.RetryingListener{Listener: s.listener, Logger: s.logger})
}

// Shutdown stops accepting connections, waits for the requests in progress until ctx ends, and
// closes all connections.
func (s *Server) Shutdown(ctx context.Context) error {
	defer s.listener.AbortConnections()
	return s.inner.ShutdownWithContext(ctx)
}

func (s *Server) serveRequest(ctx *fasthttp.RequestCtx) {
	connection := connectionlimit.Unwrap(ctx.Conn())
	connection.BeginRequest()
	defer connection.EndRequest()
	if connection.AdmitRequest(requestCost) != nil {
		setResponse(ctx, NewError(http.StatusServiceUnavailable, "the connection was evicted")) // The socket may still be open.
		return
	}
	// No Handler reads a body, and fasthttp would take one with the coding "identity" for the next request.
	if hasTransferEncoding(ctx.Request.Header.RawHeaders()) {
		ctx.SetConnectionClose()
		rejectRequest(ctx, fasthttp.ErrUnsupportedTransferEncoding)
		return
	}
	var response Response
	panicked := workerpool.LogPanic(s.logger, func() {
		acceptEncoding := bytes.Join(ctx.Request.Header.PeekAll("Accept-Encoding"), []byte(","))
		response = s.handler.buildResponse(connection.Client, string(ctx.Method()), string(ctx.URI().PathOriginal()), string(acceptEncoding))
	})
	if panicked {
		response = NewError(http.StatusInternalServerError, "internal error")
	}
	setResponse(ctx, response)
}

func hasTransferEncoding(fields []byte) bool {
	const prefix = "transfer-encoding:"
	for line := range bytes.Lines(fields) {
		if len(line) >= len(prefix) && bytes.EqualFold(line[:len(prefix)], []byte(prefix)) {
			return true
		}
	}
	return false
}

// rejectRequest answers a request that could not be read.
func rejectRequest(ctx *fasthttp.RequestCtx, err error) {
	status := http.StatusBadRequest
	if _, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); isTooLarge {
		status = http.StatusRequestHeaderFieldsTooLarge
	}
	connectionlimit.Unwrap(ctx.Conn()).HasUnreadInput.Store(true)
	setResponse(ctx, NewError(status, "expected an HTTP/1.1 request of at most 16 KiB within "+readTimeout.String()))
}

func setResponse(ctx *fasthttp.RequestCtx, response Response) {
	stream := &bodyStream{response.Body, response, connectionlimit.Unwrap(ctx.Conn())}
	response.chargeMemory(stream.connection, 1)
	ctx.SetStatusCode(response.Status)
	ctx.Response.Header.DisableNormalizing()
	response.visitHeaders(ctx.Response.Header.Set)
	ctx.SetBodyStream(stream, response.countBodyBytes())
}

// bodyStream gives fasthttp a body without a copy. fasthttp closes it after the write, a failed one too.
type bodyStream struct {
	net.Buffers
	response   Response
	connection *connectionlimit.Connection
}

func (b *bodyStream) Close() error {
	b.response.chargeMemory(b.connection, -1)
	return nil
}
