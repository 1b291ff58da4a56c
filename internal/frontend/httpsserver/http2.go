package httpsserver

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
)

type connectionKey struct{}

func (s *Server) newHTTP2Server() *http.Server {
	return &http.Server{
		Handler:     http.HandlerFunc(s.serveHTTP2),
		ReadTimeout: ReadTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: MaxHeaderSize,
		// Held responses keep their streams open, so a busy client needs many.
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 1000, WriteByteTimeout: writeTimeout},
		ConnContext: func(ctx context.Context, secured net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, secured)
		},
		ErrorLog: slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
	}
}

func (s *Server) serveHTTP2(writer http.ResponseWriter, source *http.Request) {
	request := Request{
		Method: source.Method, Path: source.RequestURI, ContentType: source.Header.Get("Content-Type"),
		UserAgent: source.UserAgent(), Accept: strings.Join(source.Header.Values("Accept"), ","),
	}
	var err error
	if request.Body, err = io.ReadAll(http.MaxBytesReader(writer, source.Body, MaxBodySize)); err != nil {
		request.ErrorStatus = http.StatusRequestTimeout
		if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
			request.ErrorStatus = http.StatusRequestEntityTooLarge
		}
	}
	s.handle(source.Context().Value(connectionKey{}).(net.Conn), &request, func(response *Response) {
		response.visitHeaders(writer.Header().Add)
		if response.Status != http.StatusNoContent {
			writer.Header().Set("Content-Length", strconv.Itoa(len(response.Body)))
		}
		writer.WriteHeader(response.Status)
		if _, err := writer.Write(response.Body); err != nil {
			response.buffer = nil // The connection's writer may still read it.
		}
	})
}
