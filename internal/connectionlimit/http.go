package connectionlimit

import (
	"context"
	"net"
	"net/http"
	"time"
)

const (
	// requestOverhead estimates the goroutine and header fields of a request of net/http.
	requestOverhead = 16 << 10
	requestCost     = 40 * time.Microsecond
	// http2ReceiveWindow bounds the body that net/http buffers for a handler.
	http2ReceiveWindow = 512 << 10
)

type contextKey struct{}

// Unwrap returns the Connection that conn is, or that conn, such as a TLS connection, runs on.
func Unwrap(conn net.Conn) *Connection {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		return Unwrap(wrapper.NetConn())
	}
	return conn.(*Connection)
}

// FindConnection returns the connection of request, or nil if its server does not use TrackRequests.
func FindConnection(request *http.Request) *Connection {
	connection, _ := request.Context().Value(contextKey{}).(*Connection)
	return connection
}

// TrackRequests makes a connection busy, and charges it for the request's memory and CPU time, while the handler of server runs
// for it. The server must serve only a Listener.
func TrackRequests(server *http.Server) {
	handler := server.Handler
	server.HTTP2 = &http.HTTP2Config{MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerStream: http2ReceiveWindow}
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, contextKey{}, Unwrap(conn))
	}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		source, size := FindConnection(request), requestOverhead
		if request.ProtoMajor == 2 {
			size += int(min(uint64(request.ContentLength), uint64(server.HTTP2.MaxReceiveBufferPerStream))) // An unknown length is -1.
		}
		source.BeginRequest()
		defer source.EndRequest()
		defer source.AddMemory(-size) //nolint:errcheck // The request has ended.
		if source.AddMemory(size) != nil || source.AdmitRequest(requestCost) != nil {
			panic(http.ErrAbortHandler) // The socket may still be open, and a return would send an empty 200.
		}
		handler.ServeHTTP(writer, request)
	})
}
