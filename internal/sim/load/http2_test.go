package load

import (
	"bytes"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/testutil"
)

// startEchoServer serves HTTP/2 with small limits. /hang never responds, and /close ends the connection with GOAWAY.
func startEchoServer(t *testing.T) (*httptest.Server, *Config) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		switch request.URL.Path {
		case "/hang":
			<-request.Context().Done()
		case "/close":
			writer.Header().Set("Connection", "close")
		}
		writer.Header().Set("Location", request.Proto+strings.Repeat("~", len(body)))
		writer.WriteHeader(http.StatusCreated)
		_, _ = writer.Write(body) // The client compares it.
	}))
	server.EnableHTTP2, server.Config.HTTP2 = true, &http.HTTP2Config{MaxReceiveBufferPerConnection: 64 << 10}
	server.StartTLS()
	t.Cleanup(server.Close)
	root := filepath.Join(t.TempDir(), "root.pem")
	testutil.RequireNoError(t, os.WriteFile(root, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o644))
	return server, &Config{Target: Target{Directory: server.URL, TLSRoot: root}, Workload: Workload{RequestTimeout: time.Minute, MaxInFlight: 1000}}
}

func echoBody(ctx context.Context, s *subscriber, url string, body []byte) error {
	response, err := s.RoundTrip(ctx, acmeclient.Request{Method: http.MethodPost, URL: url, Body: body})
	if err == nil && (response.StatusCode != http.StatusCreated || !bytes.Equal(response.Body, body) || response.Location != "HTTP/2.0"+strings.Repeat("~", len(body))) {
		err = fmt.Errorf("response to %d bytes has status %d, %d bytes and the location %.20q", len(body), response.StatusCode, len(response.Body), response.Location)
	}
	return err
}

func TestHTTP2StreamsShareOneConnection(t *testing.T) {
	server, config := startEchoServer(t)
	pool := testutil.Must(newSubscriberPool(config))
	defer pool.Close()
	newSubscriber := func() *subscriber {
		s := pool.newSubscriber(ClientHTTP2, 0)
		s.http2.sharedIndex = 0
		return s
	}
	// The requests exceed the server's streams and window, and the largest header block needs a CONTINUATION frame.
	var group sync.WaitGroup
	for index := range 300 {
		group.Go(func() {
			if err := echoBody(t.Context(), newSubscriber(), server.URL+"/", bytes.Repeat([]byte{byte(index)}, 100*index)); err != nil {
				t.Error(err)
			}
		})
	}
	s := newSubscriber()
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if err := echoBody(ctx, s, server.URL+"/hang", nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a hanging request returned %v, expected a timeout", err)
	}
	group.Wait()
	testutil.RequireNoError(t, echoBody(t.Context(), s, server.URL+"/close", []byte("last")))
	if count := pool.traffic.connections.Load(); count != 1 {
		t.Errorf("%d connections were opened, expected 1", count)
	}
	if echoBody(t.Context(), s, server.URL+"/", nil) != nil { // It may have crossed the GOAWAY frame.
		testutil.RequireNoError(t, echoBody(t.Context(), s, server.URL+"/", nil))
	}
}

func TestUntrustedServerIsRejected(t *testing.T) {
	server, config := startEchoServer(t)
	config.TLSRoot = ""
	pool := testutil.Must(newSubscriberPool(config))
	defer pool.Close()
	for _, clientType := range []ClientType{ClientHTTP1, ClientHTTP2, ClientHTTP1} {
		if err := echoBody(t.Context(), pool.newSubscriber(clientType, 0), server.URL+"/", nil); err == nil || !strings.Contains(err.Error(), "unknown authority") {
			t.Errorf("%s returned %v, expected an unknown authority", clientType, err)
		}
	}
}
