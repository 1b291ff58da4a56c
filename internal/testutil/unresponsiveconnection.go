package testutil

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

// StartServerWithUnresponsiveConnection starts an HTTPS server that offers HTTP/2. The connection of the first request
// sends nothing more, and cancelRequest is called in place of the client's timeout. Later connections work.
func StartServerWithUnresponsiveConnection(t testing.TB, cancelRequest context.CancelFunc) *httptest.Server {
	t.Helper()
	listener := new(unresponsiveListener)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if listener.unresponsiveAddress.CompareAndSwap(nil, request.RemoteAddr) {
			cancelRequest()
		}
	}))
	listener.Listener, server.Listener, server.EnableHTTP2 = server.Listener, listener, true
	server.StartTLS()
	t.Cleanup(server.Close)
	return server
}

type unresponsiveListener struct {
	net.Listener
	unresponsiveAddress atomic.Value
}

func (l *unresponsiveListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return unresponsiveConnection{connection, l}, err
}

type unresponsiveConnection struct {
	net.Conn
	listener *unresponsiveListener
}

func (c unresponsiveConnection) Write(data []byte) (int, error) {
	if c.listener.unresponsiveAddress.Load() == c.RemoteAddr().String() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}
