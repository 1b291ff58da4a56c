package publichttp

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/connectionlimit"
	"heliotrope.example/mtca/internal/testutil"
)

// failingListener fails its first Accept like a process without file descriptors.
type failingListener struct {
	net.Listener
	hasFailed bool
}

func (l *failingListener) Accept() (net.Conn, error) {
	if !l.hasFailed {
		l.hasFailed = true
		return nil, syscall.EMFILE
	}
	return l.Listener.Accept()
}

func startServer(t *testing.T, handler Handler) (address string) {
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	server := NewServer(connectionlimit.NewPreemptiveListener(&failingListener{Listener: listener}, 100, nil), handler, slog.New(slog.DiscardHandler))
	served := make(chan error)
	go func() { served <- server.Serve() }()
	t.Cleanup(func() {
		testutil.RequireNoError(t, server.Shutdown(context.Background()))
		testutil.RequireNoError(t, <-served)
	})
	return listener.Addr().String()
}

// runOnBothServers runs a test with the address of a Server and with that of a server of net/http.
func runOnBothServers(t *testing.T, handler Handler, run func(t *testing.T, address string)) {
	t.Run("Server", func(t *testing.T) { run(t, startServer(t, handler)) })
	t.Run("net/http", func(t *testing.T) {
		server := httptest.NewUnstartedServer(handler)
		server.Listener = connectionlimit.NewPreemptiveListener(server.Listener, 100, nil)
		connectionlimit.TrackRequests(server.Config)
		server.Start()
		t.Cleanup(server.Close)
		run(t, server.Listener.Addr().String())
	})
}

// sendRequest sends a request line and header fields as they are. The caller closes the connection.
func sendRequest(address, requestLine string, fields ...string) net.Conn {
	connection := testutil.Must(net.Dial("tcp", address))
	testutil.Must(fmt.Fprintf(connection, "%s HTTP/1.1\r\n%s\r\n\r\n", requestLine, strings.Join(append(fields, "Host: log.test"), "\r\n")))
	return connection
}

func fetchResponse(address, requestLine string, fields ...string) (status int, header http.Header, body string) {
	connection := sendRequest(address, requestLine, fields...)
	defer connection.Close()
	response := testutil.Must(http.ReadResponse(bufio.NewReader(connection), &http.Request{Method: strings.Fields(requestLine)[0]})) //nolint:bodyclose // The linter does not follow Must.
	defer response.Body.Close()
	defer response.Body.Close()
	return response.StatusCode, response.Header, string(testutil.Must(io.ReadAll(response.Body)))
}

func echoRequest(request Request) Response {
	switch request.Path {
	case "/panic":
		panic("test")
	case "/busy":
		return NewError(http.StatusServiceUnavailable, "busy")
	}
	response := NewResponse("text/plain", "max-age=1", []byte(request.Path), nil, []byte("!"))
	response.HasEncodings, response.IsGzip = true, request.AcceptsGzip
	return response
}

func TestBothServersGiveTheSameResponses(t *testing.T) {
	runOnBothServers(t, echoRequest, func(t *testing.T, address string) {
		for _, test := range []struct {
			requestLine string
			fields      []string
			status      int
			body        string
			header      map[string]string
		}{
			{"GET /a?query", nil, 200, "/a!", map[string]string{"Content-Type": "text/plain", "Cache-Control": "max-age=1", "Vary": "Accept-Encoding", "Content-Encoding": ""}},
			{"GET http://log.test/a", nil, 200, "/a!", map[string]string{"Access-Control-Allow-Origin": "*"}},
			{"GET /a/..//%62", nil, 200, "/a/..//%62!", nil},
			{"HEAD /a", nil, 200, "", map[string]string{"Content-Length": "3"}},
			{"GET /a", []string{"accept-encoding: br", "Accept-Encoding: GZip;q=0.5"}, 200, "/a!", map[string]string{"Content-Encoding": "gzip"}},
			{"GET /busy", nil, 503, "busy\n", map[string]string{"Cache-Control": "no-store", "Retry-After": "1", "Vary": ""}},
			{"DELETE /a", nil, 405, "the log is read with GET or HEAD\n", map[string]string{"Allow": "GET, HEAD"}},
		} {
			status, header, body := fetchResponse(address, test.requestLine, test.fields...)
			if status != test.status || body != test.body {
				t.Errorf("%s: status %d and body %q, expected %d and %q", test.requestLine, status, body, test.status, test.body)
			}
			for name, expected := range test.header {
				if value := header.Get(name); value != expected {
					t.Errorf("%s: %s is %q, expected %q", test.requestLine, name, value, expected)
				}
			}
		}
	})
}

func TestLargestConsumerOfUnreadResponsesIsEvicted(t *testing.T) {
	large := bytes.Repeat([]byte("x"), 16<<20)
	handler := func(Request) Response {
		response := NewResponse("text/plain", CacheNever, large)
		response.OwnedSize = connectionlimit.MaxMemorySize / 3
		return response
	}
	runOnBothServers(t, handler, func(t *testing.T, address string) {
		startDownload := func(source string) io.Reader {
			transport := &http.Transport{DialContext: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}}).DialContext}
			t.Cleanup(transport.CloseIdleConnections)
			response, err := (&http.Client{Transport: transport}).Get("http://" + address)
			testutil.RequireNoError(t, err)
			t.Cleanup(func() { response.Body.Close() })
			return response.Body
		}
		for range 4 { // A complete response is no longer charged.
			testutil.Must(io.Copy(io.Discard, startDownload("127.0.0.2")))
		}
		other, evicted := startDownload("127.0.0.2"), startDownload("127.0.0.3")
		for range 3 {
			startDownload("127.0.0.3")
		}
		if _, err := io.Copy(io.Discard, evicted); err == nil {
			t.Error("the oldest response of the largest holder is complete, expected an eviction")
		}
		testutil.Must(io.Copy(io.Discard, other))
	})
}

// lateClosingListener has connections whose Close waits for release, as that of a busy process can.
type lateClosingListener struct {
	net.Listener
	release chan struct{}
}

type lateClosingConn struct {
	*net.TCPConn
	release chan struct{}
}

func (l lateClosingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return lateClosingConn{conn.(*net.TCPConn), l.release}, nil
}

func (c lateClosingConn) Close() error {
	select {
	case <-c.release:
	case <-time.After(time.Second):
	}
	return c.TCPConn.Close()
}

func TestEvictedConnectionGetsNoEmptySuccess(t *testing.T) {
	for name, serve := range map[string]func(*connectionlimit.Listener) error{
		"Server": func(listener *connectionlimit.Listener) error {
			return NewServer(listener, echoRequest, slog.New(slog.DiscardHandler)).Serve()
		},
		"net/http": func(listener *connectionlimit.Listener) error {
			server := &http.Server{Handler: Handler(echoRequest)}
			connectionlimit.TrackRequests(server)
			return server.Serve(listener)
		},
	} {
		inner := lateClosingListener{testutil.Must(net.Listen("tcp", "127.0.0.1:0")), make(chan struct{})}
		listener := connectionlimit.NewPreemptiveListener(inner, 1, nil)
		go serve(listener) //nolint:errcheck // It ends with the listener.
		evicted := testutil.Must(net.Dial("tcp", inner.Addr().String()))
		successor := sendRequest(inner.Addr().String(), "GET /a")
		testutil.Must(successor.Read(make([]byte, 1)))
		_, _ = io.WriteString(evicted, "GET /a HTTP/1.1\r\nHost: log.test\r\n\r\n")
		if line, _ := bufio.NewReader(evicted).ReadString('\n'); strings.Contains(line, "200") {
			t.Errorf("%s answered an evicted connection with %q", name, line)
		}
		close(inner.release)
		testutil.RequireNoError(t, errors.Join(listener.Close(), evicted.Close(), successor.Close()))
	}
}

func TestServerContinuesAfterBadRequests(t *testing.T) {
	address := startServer(t, echoRequest)
	for _, test := range []struct {
		requestLine, field string
		status             int
	}{
		{"GET /panic", "Accept: */*", http.StatusInternalServerError},
		{"GET /a", "Cookie: " + strings.Repeat("x", maxRequestSize), http.StatusRequestHeaderFieldsTooLarge},
		{"POST /a", fmt.Sprint("Content-Length: ", maxRequestSize+1), http.StatusBadRequest},
		{"GET /a", "Accept: */*", http.StatusOK},
	} {
		if status, _, _ := fetchResponse(address, test.requestLine, test.field); status != test.status {
			t.Errorf("%s with %.30q: status %d, expected %d", test.requestLine, test.field, status, test.status)
		}
	}
}
