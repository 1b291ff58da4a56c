package httpsserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/socketloop"
	"heliotrope.example/mtca/internal/testutil"
)

type testServer struct {
	*Server
	address   string
	clientTLS *tls.Config
}

func echoRequest(request *Request, response *Response) {
	*response = Response{Status: max(request.ErrorStatus, http.StatusOK), ContentType: "text/plain", Links: []string{"a", "b"}, RetryAfterSeconds: 3}
	response.Body = fmt.Appendf(response.BorrowBuffer(), "%s %s %s %s %s %v %d",
		request.Method, request.Path, request.ContentType, request.Accept, request.UserAgent, request.Address, len(request.Body))
}

func startServer(t testing.TB, capacity int, handler Handler) *testServer {
	t.Helper()
	return startConfiguredServer(t, Config{Handler: handler, MaxConnectionCount: capacity, MaxBufferedBytes: 1 << 30})
}

// startConfiguredServer adds TLS, a logger and, unless config has one, a controller that sees an idle CPU.
func startConfiguredServer(t testing.TB, config Config) *testServer {
	t.Helper()
	certificateSource := httptest.NewTLSServer(nil) // for its certificate
	certificateSource.Close()
	listener := testutil.Must(socketloop.NewListener(testutil.Must(net.Listen("tcp", "127.0.0.1:0")), socketloop.ListenerOptions{})) // as in a frontend
	config.TLS, config.Logger = certificateSource.TLS, slog.New(slog.DiscardHandler)
	var serving sync.WaitGroup
	if config.Controller == nil {
		config.Controller = admission.NewController(32)
		ctx := t.Context()
		serving.Go(func() { config.Controller.Run(ctx, func() {}) })
	}
	server := New(listener, config)
	serving.Go(func() {
		if err := server.Serve(); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() {
		_ = server.Shutdown(t.Context())
		serving.Wait()
	})
	return &testServer{server, listener.Addr().String(), certificateSource.Client().Transport.(*http.Transport).TLSClientConfig}
}

// testResponse is an HTTP response whose body has been read and closed.
type testResponse struct {
	statusCode, majorVersion int
	header                   http.Header
	body                     string
}

func readResponse(response *http.Response, err error) (testResponse, error) {
	if err != nil {
		return testResponse{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return testResponse{response.StatusCode, response.ProtoMajor, response.Header, string(body)}, err
}

func (s *testServer) post(major int, body string) (testResponse, error) {
	transport := &http.Transport{TLSClientConfig: s.clientTLS.Clone(), ForceAttemptHTTP2: major == 2}
	defer transport.CloseIdleConnections()
	request := testutil.Must(http.NewRequest(http.MethodPost, "https://"+s.address+"/a//b?c", strings.NewReader(body)))
	request.Header = http.Header{"Content-Type": {"type"}, "Accept": {"x", "y"}, "User-Agent": {"agent"}}
	return readResponse(transport.RoundTrip(request))
}

func TestBothVersionsCarryTheSameMessages(t *testing.T) {
	server := startServer(t, 10, echoRequest)
	for _, major := range []int{1, 2} {
		response, err := server.post(major, strings.Repeat("x", MaxBodySize))
		if err != nil {
			t.Fatal(err)
		}
		actual := fmt.Sprintln(response.majorVersion, response.header["Content-Type"], response.header["Link"], response.header["Retry-After"], response.body)
		if expected := fmt.Sprintln(major, "[text/plain] [a b] [3] POST /a//b?c type x,y agent 127.0.0.1", MaxBodySize); actual != expected {
			t.Errorf("response = %q, expected %q", actual, expected)
		}
		for _, size := range []int{MaxBodySize + 1, 4 << 20} {
			if response, err = server.post(major, strings.Repeat("x", size)); err != nil || response.statusCode != http.StatusRequestEntityTooLarge {
				t.Errorf("HTTP/%d with %d bytes: response %+v, error %v", major, size, response, err)
			}
		}
	}
}

func TestIdleConnectionsYieldToNewOnesAndRequestsSurviveShutdown(t *testing.T) {
	const capacity = 4
	started, release := make(chan struct{}), make(chan struct{})
	server := startServer(t, capacity, func(request *Request, response *Response) {
		if len(request.Body) > 0 {
			started <- struct{}{}
			<-release
		}
		echoRequest(request, response)
	})
	var blocked sync.WaitGroup
	for _, major := range []int{1, 2} {
		blocked.Go(func() {
			if _, err := server.post(major, "block"); err != nil {
				t.Errorf("blocked HTTP/%d request: %v", major, err)
			}
		})
		<-started
	}
	for range capacity {
		idle := testutil.Must(net.Dial("tcp", server.address))
		t.Cleanup(func() { idle.Close() })
	}
	if _, err := server.post(1, ""); err != nil || server.listener.CountConnections() > capacity {
		t.Errorf("error %v with %d connections", err, server.listener.CountConnections())
	}
	time.AfterFunc(300*time.Millisecond, func() { close(release) })
	if err := server.Shutdown(context.Background()); err != nil {
		t.Error(err)
	}
	blocked.Wait()
}

func TestConnectionThatWasToldToRetryIsEvictedLast(t *testing.T) {
	t.Parallel()
	server := startServer(t, 2, func(request *Request, response *Response) {
		if response.Status = http.StatusOK; request.Path == "/retry" {
			response.RetryAfterSeconds = 5
		}
	})
	retrying, idle := server.dialHTTP1(t), server.dialHTTP1(t)
	retrying.sendAndExpect(t, "GET /retry HTTP/1.1\r\nHost: a\r\n\r\n", http.StatusOK, "")
	idle.sendAndExpect(t, getRequest, http.StatusOK, "")
	idle.requireClosed(t)
	retrying.sendAndExpect(t, getRequest, http.StatusOK, "")
}

func TestConnectionWithoutATimelyHandshakeIsReset(t *testing.T) {
	t.Parallel()
	const capacity = 4 // of which 3 may wait
	controller := admission.NewController(1)
	controller.Submit(&admission.Work{Cost: time.Hour}, nil, time.Now()) // It uses up the budget.
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	server := New(listener, Config{Controller: controller, TLS: new(tls.Config), MaxConnectionCount: capacity, MaxBufferedBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	go func() { _ = server.Serve() }()
	t.Cleanup(func() { _ = server.Shutdown(context.Background()) })
	results := make(chan error, capacity)
	for range capacity {
		go func() {
			conn, err := net.Dial("tcp", listener.Addr().String())
			if err == nil {
				defer conn.Close()
				_ = conn.SetDeadline(time.Now().Add(time.Minute)) // The read reports a failure.
				_, err = conn.Read(make([]byte, 1))
			}
			results <- err
		}()
	}
	for index := range capacity {
		if index == 1 { // The first reset needs no tick.
			controller.Tick(0, 0, time.Now().Add(5*time.Second))
		}
		if err := <-results; !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("connection %d ends with %v, expected a reset", index, err)
		}
	}
}
