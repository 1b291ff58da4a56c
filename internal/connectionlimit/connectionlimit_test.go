package connectionlimit

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
)

func TestIdleConnectionIsEvictedButNotAnActiveOne(t *testing.T) {
	const capacity, statusLine = 2, "HTTP/1.1 200 OK\r\n"
	started, release := make(chan struct{}), make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/hold" {
			close(started)
			<-release
		}
	}))
	listener := NewListener(server.Listener, capacity)
	server.Listener = listener
	TrackRequests(server.Config)
	server.Start()
	defer server.Close()
	send := func(text string) *bufio.Reader {
		conn := testutil.Must(net.Dial("tcp", listener.Addr().String()))
		t.Cleanup(func() { conn.Close() })
		testutil.Must(io.WriteString(conn, text))
		return bufio.NewReader(conn)
	}

	active := send("GET /hold HTTP/1.1\r\nHost: a\r\n\r\n")
	<-started
	idle := send("")
	if line, err := send("GET / HTTP/1.1\r\nHost: a\r\n\r\n").ReadString('\n'); line != statusLine {
		t.Errorf("request beyond the capacity: %q, error %v", line, err)
	}
	if _, err := idle.ReadByte(); !errors.Is(err, io.EOF) {
		t.Errorf("reading the idle connection returned %v, expected EOF", err)
	}
	if count := listener.CountConnections(); count > capacity {
		t.Errorf("%d connections are open, expected at most %d", count, capacity)
	}
	close(release)
	if line, err := active.ReadString('\n'); line != statusLine {
		t.Errorf("held request: %q, error %v", line, err)
	}
}

// acceptPair returns both ends of a new connection to listener.
func acceptPair(t *testing.T, listener *Listener) (client net.Conn, accepted *Connection) {
	t.Helper()
	client = testutil.Must(net.Dial("tcp", listener.Addr().String()))
	t.Cleanup(func() { client.Close() })
	accepted = Unwrap(testutil.Must(listener.Accept()))
	t.Cleanup(func() { accepted.Close() })
	return client, accepted
}

func TestConnectionThatMustRetryIsEvictedLast(t *testing.T) {
	listener := NewListener(testutil.Must(net.Listen("tcp", "127.0.0.1:0")), 2)
	defer listener.Close()
	_, retrying := acceptPair(t, listener)
	retrying.BeginRequest()
	retrying.DeferEviction(time.Hour)
	retrying.EndRequest()
	if delay := time.Until(time.Unix(0, retrying.idleStart.Load())); delay > maxEvictionDelay {
		t.Errorf("eviction is deferred by %v, expected at most %v", delay, maxEvictionDelay)
	}
	_, idle := acceptPair(t, listener)
	acceptPair(t, listener)
	if open := listener.listConnections(); !slices.Contains(open, retrying) || slices.Contains(open, idle) {
		t.Error("expected the newer, idle connection to be evicted")
	}
}
