package connectionlimit

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
)

type contextKey struct{}

// Unwrap returns the Connection that conn is, or that the TLS connection conn runs on.
func Unwrap(conn net.Conn) *Connection {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	return conn.(*Connection)
}

// TrackRequests exempts a connection from eviction while the handler of server runs for it.
// The server must serve only a Listener.
func TrackRequests(server *http.Server) {
	handler := server.Handler
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, contextKey{}, Unwrap(conn))
	}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		source := request.Context().Value(contextKey{}).(*Connection)
		source.BeginRequest()
		defer source.EndRequest()
		handler.ServeHTTP(writer, request)
	})
}
