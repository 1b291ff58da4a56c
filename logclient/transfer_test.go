package logclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/timeutil"
)

// pacedTransport responds with 100 parts of the given size, one each second.
type pacedTransport struct{ partSize int }

func (p pacedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	reader, writer := io.Pipe()
	go func() {
		for range 100 {
			if timeutil.Sleep(request.Context(), time.Second) != nil {
				break
			}
			_, _ = writer.Write(make([]byte, p.partSize))
		}
		writer.CloseWithError(context.Cause(request.Context()))
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: reader, Request: request}, nil
}

func TestOnlyATricklingResponseTimesOut(t *testing.T) {
	for partSize, expected := range map[int]error{10_000: nil, 10: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			client := testutil.Must(New("http://log.test/1", &http.Client{Transport: pacedTransport{partSize}}))
			if _, err := client.fetchOnce(t.Context(), "/landmarks", maxDocumentSize, nil); !errors.Is(err, expected) {
				t.Errorf("%d bytes a second: error is %v, expected %v", partSize, err, expected)
			}
		})
	}
}

func TestRequestAfterATimeoutUsesANewConnection(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	server := testutil.StartServerWithUnresponsiveConnection(t, cancel)
	httpClient, roots := NewHTTPClient(1), x509.NewCertPool()
	roots.AddCert(server.Certificate())
	// CloseIdleConnections makes the transport select its protocols, which a TLS configuration would affect.
	transport := httpClient.Transport.(*http.Transport)
	transport.CloseIdleConnections()
	transport.TLSClientConfig = cmp.Or(transport.TLSClientConfig, new(tls.Config))
	transport.TLSClientConfig.RootCAs = roots
	client := testutil.Must(New(server.URL, httpClient))
	if _, err := client.fetchOnce(ctx, "/landmarks", maxDocumentSize, nil); !errors.Is(err, context.Canceled) {
		t.Fatalf("the first request ended with %v, expected its cancellation", err)
	}
	_, err := client.fetchOnce(t.Context(), "/landmarks", maxDocumentSize, nil)
	testutil.RequireNoError(t, err)
}
