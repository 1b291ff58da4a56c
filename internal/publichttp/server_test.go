package publichttp

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"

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
	server := NewServer(connectionlimit.NewListener(&failingListener{Listener: listener}, 100), handler, slog.New(slog.DiscardHandler))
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
		server := httptest.NewServer(handler)
		defer server.Close()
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

func TestBodyIsReleasedAfterItsWrite(t *testing.T) {
	large, released := bytes.Repeat([]byte("x"), 32<<20), make(chan struct{}, 1)
	handler := func(Request) Response {
		response := NewResponse("text/plain", CacheNever, large)
		response.Release = func() { released <- struct{}{} }
		return response
	}
	runOnBothServers(t, handler, func(t *testing.T, address string) {
		for _, requestLine := range []string{"GET /", "HEAD /"} {
			fetchResponse(address, requestLine)
			<-released
		}
		stalled := sendRequest(address, "GET /")
		testutil.Must(stalled.Read(make([]byte, 1)))
		if len(released) > 0 {
			t.Error("the body was released before the client received it")
		}
		stalled.Close()
		<-released
	})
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
