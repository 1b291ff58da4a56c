package publichttp

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/http"
	"runtime/debug"
	"time"

	"github.com/valyala/fasthttp"

	"heliotrope.example/mtca/internal/connectionlimit"
)

const (
	// maxRequestSize bounds a request's header, and separately its body, which no Handler reads.
	maxRequestSize = 16 << 10
	readTimeout    = 10 * time.Second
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
		Handler: s.serveRequest, ErrorHandler: refuseRequest,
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
	defer func() { // fasthttp would let a panic end the process
		if cause := recover(); cause != nil {
			s.logger.Error("handler panicked", "path", string(ctx.RequestURI()), "cause", cause, "stack", string(debug.Stack()))
			setResponse(ctx, NewError(http.StatusInternalServerError, "internal error"))
		}
	}()
	acceptEncoding := bytes.Join(ctx.Request.Header.PeekAll("Accept-Encoding"), []byte(","))
	setResponse(ctx, s.handler.buildResponse(string(ctx.Method()), string(ctx.URI().PathOriginal()), string(acceptEncoding)))
}

// refuseRequest answers a request that could not be read.
func refuseRequest(ctx *fasthttp.RequestCtx, err error) {
	status := http.StatusBadRequest
	if _, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); isTooLarge {
		status = http.StatusRequestHeaderFieldsTooLarge
	}
	connectionlimit.Unwrap(ctx.Conn()).HasUnreadInput.Store(true)
	setResponse(ctx, NewError(status, "expected an HTTP/1.1 request of at most 16 KiB within "+readTimeout.String()))
}

func setResponse(ctx *fasthttp.RequestCtx, response Response) {
	stream := &bodyStream{response.Body, response}
	ctx.SetStatusCode(response.Status)
	ctx.Response.Header.DisableNormalizing()
	response.visitHeaders(ctx.Response.Header.Set)
	ctx.SetBodyStream(stream, response.countBodyBytes())
}

// bodyStream gives fasthttp a body without a copy. fasthttp closes it after the write, a failed one too.
type bodyStream struct {
	net.Buffers
	response Response
}

func (b *bodyStream) Close() error {
	b.response.releaseBody()
	return nil
}
