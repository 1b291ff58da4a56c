package tlsproxy

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
)

const (
	shortTimeout = 200 * time.Millisecond
	hostField    = "Host: " + testName + "\r\n"
)

// getLimitsWithoutTimeouts returns limits under which only the timeout that a test lowers can close a connection.
func getLimitsWithoutTimeouts() clientLimits {
	return clientLimits{maxConnectionCount: 100, headerTimeout: time.Hour, idleTimeout: time.Hour, stallTimeout: time.Hour}
}

func discardBody(_ http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
}

func dialListener(t *testing.T, listener net.Listener) net.Conn {
	conn := testutil.Must(net.Dial("tcp", listener.Addr().String()))
	t.Cleanup(func() { _ = conn.Close() })
	testutil.RequireNoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	return conn
}

// readUntilClosed sends text, and returns all that the proxy sends before it closes the connection.
func readUntilClosed(t *testing.T, conn net.Conn, text string) string {
	t.Helper()
	testutil.Must(io.WriteString(conn, text))
	response, err := io.ReadAll(conn)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the connection is still open after %v; the response is %q", testTimeout, response)
	}
	return string(response)
}

func TestProxyClosesTheConnectionOfAStalledClient(t *testing.T) {
	header, idle, stall := getLimitsWithoutTimeouts(), getLimitsWithoutTimeouts(), getLimitsWithoutTimeouts()
	header.headerTimeout, idle.idleTimeout, stall.stallTimeout = shortTimeout, shortTimeout, 5*shortTimeout
	const incompleteBody = "Content-Length: 2\r\n\r\nx"
	for name, c := range map[string]struct {
		limits                  clientLimits
		scheme                  string
		request, expectedPrefix string
	}{
		"handshake":           {header, "tcp", "\x16\x03\x01", ""},
		"header":              {header, "http", "GET / HTTP/1.1\r\n" + hostField, ""},
		"between requests":    {idle, "https", "GET / HTTP/1.1\r\n" + hostField + "\r\n", "HTTP/1.1 200"},
		"forwarded body":      {stall, "https", "POST / HTTP/1.1\r\n" + hostField + incompleteBody, "HTTP/1.1 408"},
		"body of a redirect":  {stall, "http", "POST / HTTP/1.1\r\n" + hostField + incompleteBody, "HTTP/1.1 308"},
		"body of a rejection": {stall, "https", "POST / HTTP/1.1\r\nHost: other.example\r\n" + incompleteBody, "HTTP/1.1 421"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startLimitedProxy(t, c.limits, time.Hour, http.HandlerFunc(discardBody))
			conn := dialListener(t, map[string]net.Listener{"tcp": p.HTTPSListener, "https": p.HTTPSListener, "http": p.HTTPListener}[c.scheme])
			if c.scheme == "https" {
				conn = tls.Client(conn, p.tlsConfig)
			}
			if response := readUntilClosed(t, conn, c.request); !strings.HasPrefix(response, c.expectedPrefix) {
				t.Errorf("the response is %q, expected the prefix %q", response, c.expectedPrefix)
			}
		})
	}
}

func TestProxyCancelsTheRequestOfAClientThatDoesNotRead(t *testing.T) {
	limits := getLimitsWithoutTimeouts()
	limits.stallTimeout = 10 * shortTimeout
	for _, usesHTTP2 := range []bool{false, true} {
		t.Run(fmt.Sprint("HTTP2=", usesHTTP2), func(t *testing.T) {
			t.Parallel()
			canceled := make(chan struct{})
			p := startLimitedProxy(t, limits, time.Hour, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				defer close(canceled)
				chunk := make([]byte, 64<<10)
				for err := error(nil); err == nil; {
					_, err = writer.Write(chunk)
				}
			}))
			transport := &http.Transport{TLSClientConfig: p.tlsConfig.Clone(), ForceAttemptHTTP2: usesHTTP2, DisableKeepAlives: true}
			response, err := transport.RoundTrip(p.newRequest(http.MethodGet, "/", nil))
			testutil.RequireNoError(t, err)
			defer response.Body.Close()
			select {
			case <-canceled:
			case <-time.After(testTimeout):
				t.Errorf("the upstream's request is still open after %v", testTimeout)
			}
		})
	}
}

func TestStallTimeoutDoesNotApplyToASlowUpstream(t *testing.T) {
	limits := getLimitsWithoutTimeouts()
	limits.stallTimeout = 10 * shortTimeout
	for _, usesHTTP2 := range []bool{false, true} {
		t.Run(fmt.Sprint("HTTP2=", usesHTTP2), func(t *testing.T) {
			t.Parallel()
			p := startLimitedProxy(t, limits, time.Hour, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				_, _ = writer.Write(testutil.Must(io.ReadAll(request.Body)))
				_ = http.NewResponseController(writer).Flush()
				time.Sleep(limits.stallTimeout + shortTimeout)
				fmt.Fprint(writer, " second")
			}))
			if _, body := p.sendRequest(t, p.newRequest(http.MethodPost, "/", strings.NewReader("first")), usesHTTP2); body != "first second" {
				t.Errorf("the body is %q, expected both parts", body)
			}
		})
	}
}

func TestRequestBodyStaysAtItsEndAfterTheResponseHasStarted(t *testing.T) {
	server := httptest.NewServer(limitStalls(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		testutil.Must(io.ReadAll(request.Body))
		_ = http.NewResponseController(writer).Flush()
		_, err := request.Body.Read(make([]byte, 1))
		fmt.Fprint(writer, err)
	}), testTimeout))
	defer server.Close()
	response, err := server.Client().Post(server.URL, "text/plain", strings.NewReader("first"))
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if result := string(testutil.Must(io.ReadAll(response.Body))); result != io.EOF.Error() {
		t.Errorf("the second read returned %q, expected EOF", result)
	}
}

func TestProxyLimitsTheHeaderSize(t *testing.T) {
	p := startProxy(t, testTimeout, http.HandlerFunc(discardBody))
	for size, expected := range map[int]string{maxHeaderSize - 1024: "HTTP/1.1 200", maxHeaderSize + 8192: "HTTP/1.1 431"} {
		request := "GET / HTTP/1.1\r\n" + hostField + "Connection: close\r\nCookie: " + strings.Repeat("x", size) + "\r\n\r\n"
		if response := readUntilClosed(t, tls.Client(dialListener(t, p.HTTPSListener), p.tlsConfig), request); !strings.HasPrefix(response, expected) {
			t.Errorf("a field of %d bytes gives %q, expected %q", size, response, expected)
		}
	}
}

func TestProxyEvictsAnIdleConnectionAtTheLimit(t *testing.T) {
	limits := getLimitsWithoutTimeouts()
	limits.maxConnectionCount = 1
	p := startLimitedProxy(t, limits, testTimeout, http.HandlerFunc(discardBody))
	idle := dialListener(t, p.HTTPSListener)
	if response, _ := p.sendRequest(t, p.newRequest(http.MethodGet, "/", nil), false); response.StatusCode != http.StatusOK {
		t.Errorf("the second connection got status %d, expected 200", response.StatusCode)
	}
	readUntilClosed(t, idle, "")
}

func TestWriteToASlowSteadyReaderOutlastsTheStallTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 4 * time.Second
	listener := stallListener{testutil.Must(net.Listen("tcp", "127.0.0.1:0")), timeout}
	defer listener.Close()
	reader, writer := dialListener(t, listener), testutil.Must(listener.Accept())
	defer writer.Close()
	go func() {
		for startTime := time.Now(); time.Since(startTime) < timeout*3/2; time.Sleep(timeout / 16) {
			_, _ = io.CopyN(io.Discard, reader, 64<<10)
		}
		_, _ = io.Copy(io.Discard, reader)
	}()
	for range 2048 {
		_, err := writer.Write(make([]byte, 16<<10))
		testutil.RequireNoError(t, err)
	}
}
