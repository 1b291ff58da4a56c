package tlsproxy

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

func (p *testProxy) dialTLS(t *testing.T) net.Conn {
	return tls.Client(dialListener(t, p.HTTPSListener), p.tlsConfig)
}

func TestUploadContinuesAfterAnEarlyResponse(t *testing.T) {
	p := startProxy(t, testTimeout, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(writer)
		_ = controller.EnableFullDuplex()
		_ = controller.Flush()
		_, _ = io.Copy(writer, request.Body)
	}))
	conn := p.dialTLS(t)
	testutil.Must(io.WriteString(conn, "POST / HTTP/1.1\r\n"+hostField+"Content-Length: 12\r\n\r\nfirst"))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	testutil.Must(io.WriteString(conn, " second"))
	if body, err := io.ReadAll(response.Body); string(body) != "first second" || !response.Close {
		t.Errorf("the upstream read %q, error %v, and Close is %v; expected both parts and a closed connection", body, err, response.Close)
	}
}

func TestReservedCharactersOfAPathStayEncoded(t *testing.T) {
	p := startProxy(t, testTimeout, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { fmt.Fprint(writer, request.RequestURI) }))
	for target, expected := range map[string]string{
		"/a%2Fb/user|42": "/a%2Fb/user%7C42", "//x%2F..%2Fy/{é}[1]": "//x%2F..%2Fy/%7B%C3%A9%7D[1]", "/%2f\"#<>\\^`!'()*": "/%2f%22%23%3C%3E%5C%5E%60!'()*",
	} {
		for _, conn := range []net.Conn{p.dialTLS(t), dialListener(t, p.HTTPListener)} { // The second redirects.
			if response := readUntilClosed(t, conn, "GET "+target+" HTTP/1.0\r\n"+hostField+"\r\n"); !strings.Contains(response, expected) {
				t.Errorf("the response for %s is %q, expected %s", target, response, expected)
			}
		}
	}
}

func TestInterimResponseReachesOnlyHTTP11Clients(t *testing.T) {
	p := startProxy(t, testTimeout, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusEarlyHints)
		writer.Header()["Content-Type"] = nil
		fmt.Fprint(writer, "<html>")
	}))
	for protocol, expected := range map[string]string{"HTTP/1.0": "HTTP/1.0 200", "HTTP/1.1": "HTTP/1.1 103"} {
		response := readUntilClosed(t, p.dialTLS(t), "GET / "+protocol+"\r\n"+hostField+"Connection: close\r\n\r\n")
		if !strings.HasPrefix(response, expected) || strings.Contains(response, "Content-Type") {
			t.Errorf("the response is %q, expected the prefix %q and no type", response, expected)
		}
	}
}

func TestClientCannotBypassTheCheckOfTheHost(t *testing.T) {
	p := startProxy(t, testTimeout, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprintf(writer, "upgrade=%q", request.Header.Get("Upgrade"))
	}))
	for request, expected := range map[string]string{
		"GET x:http://internal.example/ HTTP/1.1\r\n":               "HTTP/1.1 400",
		"GET / HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: h2c\r\n": `upgrade=""`,
	} {
		if response := readUntilClosed(t, p.dialTLS(t), request+hostField+"Connection: close\r\n\r\n"); !strings.Contains(response, expected) {
			t.Errorf("the response to %q is %q, expected %s", request, response, expected)
		}
	}
}

func TestTruncatedResponseIsAnErrorForAnHTTP10Client(t *testing.T) {
	p := startProxy(t, testTimeout, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "first half")
		_ = http.NewResponseController(writer).Flush()
		panic(http.ErrAbortHandler)
	}))
	conn := p.dialTLS(t)
	testutil.Must(io.WriteString(conn, "GET / HTTP/1.0\r\n"+hostField+"\r\n"))
	if response, err := io.ReadAll(conn); err == nil {
		t.Errorf("the response %q has ended like a complete one", response)
	}
}

// uploadSize exceeds the buffers of both connections.
const uploadSize = 32 << 20

func TestUploadToAnUpstreamThatDoesNotReadTimesOut(t *testing.T) {
	hasEnded := make(chan struct{})
	defer close(hasEnded)
	p := startProxy(t, 5*shortTimeout, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-hasEnded }))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	request := p.newRequest(http.MethodPut, "/", bytes.NewReader(make([]byte, uploadSize))).WithContext(ctx)
	if response, _ := p.sendRequest(t, request, true); response.StatusCode != http.StatusGatewayTimeout {
		t.Errorf("the status is %d, expected 504", response.StatusCode)
	}
}

func TestParallelUploadsToASerialUpstreamFinish(t *testing.T) {
	const uploadCount = 4
	var mutex sync.Mutex
	p := startProxy(t, 2*testTimeout, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		discardBody(writer, request)
	}))
	transport := &http.Transport{TLSClientConfig: p.tlsConfig.Clone(), ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
	defer transport.CloseIdleConnections()
	var uploads sync.WaitGroup
	body := make([]byte, uploadSize)
	for range uploadCount {
		uploads.Go(func() {
			response, err := transport.RoundTrip(p.newRequest(http.MethodPut, "/", bytes.NewReader(body)))
			if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK {
				t.Errorf("the response is %v, error %v; expected status 200", response, err)
			}
		})
	}
	uploads.Wait()
}

func TestAllStreamsOfAConnectionFitTheMemoryLimit(t *testing.T) {
	var arrivalCount atomic.Int64
	allArrived := make(chan struct{})
	p := startProxy(t, 2*testTimeout, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if arrivalCount.Add(1) == maxStreamCount {
			close(allArrived)
		}
		discardBody(writer, request)
	}))
	transport := &http.Transport{TLSClientConfig: p.tlsConfig.Clone(), ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
	defer transport.CloseIdleConnections()
	var uploads sync.WaitGroup
	var failureCount atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range maxStreamCount {
		reader, writer := io.Pipe() // A body of unknown length is charged for a whole window.
		uploads.Go(func() {
			select {
			case <-allArrived:
			case <-ctx.Done():
			}
			_ = writer.Close()
		})
		uploads.Go(func() {
			response, err := transport.RoundTrip(p.newRequest(http.MethodPut, "/", reader))
			if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK {
				failureCount.Add(1)
				cancel()
			}
		})
	}
	if uploads.Wait(); failureCount.Load() > 0 {
		t.Errorf("%d of %d uploads have failed", failureCount.Load(), maxStreamCount)
	}
}
