package connectionlimit

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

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
