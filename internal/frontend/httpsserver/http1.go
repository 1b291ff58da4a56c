package httpsserver

import (
	"bytes"
	"errors"
	"log/slog"
	"net"
	"net/http"

	"github.com/valyala/fasthttp"

	"heliotrope.example/mtca/internal/connectionlimit"
)

func (s *Server) newHTTP1Server() *fasthttp.Server {
	return &fasthttp.Server{
		Handler: s.serveHTTP1, ErrorHandler: s.refuseHTTP1,
		Concurrency: 2 * s.config.MaxConnectionCount, // Server.listener is the effective limit
		ReadTimeout: ReadTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout,
		ReadBufferSize: MaxHeaderSize, WriteBufferSize: bufferSize, MaxRequestBodySize: MaxBodySize,
		// Most connections wait for a held response or their next request, and need no buffers meanwhile.
		ReduceMemoryUsage:            true,
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		NoDefaultContentType:         true,
		CloseOnShutdown:              true,
		SecureErrorLogMessage:        true,
		Logger:                       slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
	}
}

func (s *Server) serveHTTP1(ctx *fasthttp.RequestCtx) {
	header := &ctx.Request.Header
	path := header.RequestURI()
	if !bytes.HasPrefix(path, []byte("/")) { // the absolute form of RFC 9112, Section 3.2.2
		path = ctx.URI().RequestURI()
	}
	s.respondHTTP1(ctx, &Request{
		Method: string(header.Method()), Path: string(path),
		ContentType: string(header.ContentType()), UserAgent: string(header.UserAgent()),
		Accept: string(bytes.Join(header.PeekAll("Accept"), []byte(","))), Body: ctx.PostBody(),
	})
}

func (s *Server) refuseHTTP1(ctx *fasthttp.RequestCtx, err error) {
	request := Request{ErrorStatus: http.StatusBadRequest}
	if _, tooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); tooLarge {
		request.ErrorStatus = http.StatusRequestHeaderFieldsTooLarge
	} else if errors.Is(err, fasthttp.ErrBodyTooLarge) {
		request.ErrorStatus = http.StatusRequestEntityTooLarge
	} else if netError, ok := errors.AsType[net.Error](err); ok && netError.Timeout() {
		request.ErrorStatus = http.StatusRequestTimeout
	}
	connectionlimit.Unwrap(ctx.Conn()).HasUnreadInput.Store(request.ErrorStatus != http.StatusRequestTimeout)
	s.respondHTTP1(ctx, &request)
}

func (s *Server) respondHTTP1(ctx *fasthttp.RequestCtx, request *Request) {
	s.handle(ctx.Conn(), request, func(response *Response) {
		ctx.SetStatusCode(response.Status)
		ctx.Response.Header.DisableNormalizing()
		response.visitHeaders(func(name headerName, value string) { ctx.Response.Header.Add(name.canonical, value) })
		ctx.SetBody(response.Body)
	})
}
