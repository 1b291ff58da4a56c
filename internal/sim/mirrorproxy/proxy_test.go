package mirrorproxy

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"sync"
	"testing"

	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/testutil"
)

func TestProxyRecordsAcceptedRejectedAndUnansweredRequests(t *testing.T) {
	mirror := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if request.URL.Path == "/prefix/add-checkpoint" {
			writer.WriteHeader(http.StatusConflict)
		}
		fmt.Fprint(writer, history.ComputeDigest(body))
	}))
	defer mirror.Close()
	directory := t.TempDir()
	writer, err := history.Create(directory, "mirror-1")
	if err != nil {
		t.Fatal(err)
	}
	target, _ := url.Parse(mirror.URL + "/prefix")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	proxy := Start(listener, "mirror-1", target, writer)

	upload := make([]byte, 1<<20)
	rand.Read(upload)
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	if _, err := compressor.Write(upload); err != nil || compressor.Close() != nil {
		t.Fatal(err)
	}
	cases := []struct {
		endpoint, encoding string
		body, recorded     []byte
		status             int
	}{
		{"add-checkpoint", "", []byte("checkpoint"), []byte("checkpoint"), http.StatusConflict},
		{"add-entries", "gzip", compressed.Bytes(), upload[:uploadPrefixSize], http.StatusOK},
		{"add-entries", "", upload, upload[:uploadPrefixSize], http.StatusOK},
		{"sign-subtree", "", []byte("subtree"), []byte("subtree"), 0},
	}
	for _, c := range cases {
		if c.status == 0 {
			mirror.Close()
		}
		request, _ := http.NewRequest(http.MethodPost, "http://"+listener.Addr().String()+"/"+c.endpoint, bytes.NewReader(c.body))
		request.Header.Set("Content-Encoding", c.encoding)
		response, err := (&http.Client{Transport: &http.Transport{}}).Do(request)
		if (err != nil) != (c.status == 0) {
			t.Fatalf("%s: error is %v, expected status %d", c.endpoint, err, c.status)
		} else if err != nil {
			continue
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode != c.status || string(body) != fmt.Sprint(history.ComputeDigest(c.body)) {
			t.Errorf("%s: the proxy changed the request or the response: %d %q", c.endpoint, response.StatusCode, body)
		}
	}
	if err := errors.Join(proxy.Close(), writer.Close()); err != nil {
		t.Fatal(err)
	}

	for record, err := range history.ReadFile(filepath.Join(directory, "mirror-1"+history.Extension)) {
		if err != nil || len(cases) == 0 {
			t.Fatalf("unexpected record %+v, error %v", record, err)
		}
		c, exchange := cases[0], record.Mirror
		cases = cases[1:]
		if exchange.Endpoint != c.endpoint || exchange.Call.Status != c.status || !bytes.Equal(exchange.Request, c.recorded) ||
			c.status != 0 && string(exchange.Response) != fmt.Sprint(history.ComputeDigest(c.body)) {
			t.Errorf("%s was recorded as %+v", c.endpoint, exchange)
		}
	}
	if len(cases) > 0 {
		t.Errorf("%d requests were not recorded", len(cases))
	}
}

func TestProxyKeepsTheConnectionsOfAMonitor(t *testing.T) {
	const requestCount = 128
	var arrivals sync.WaitGroup
	var addresses sync.Map
	mirror := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		addresses.Store(request.RemoteAddr, true)
		arrivals.Done()
		arrivals.Wait()
		fmt.Fprint(writer, "tile")
	}))
	defer mirror.Close()
	proxy := Start(testutil.Must(net.Listen("tcp", "127.0.0.1:0")), "mirror-1", testutil.Must(url.Parse(mirror.URL)), nil)
	defer proxy.Close()
	for range 2 {
		arrivals.Add(requestCount)
		var requests sync.WaitGroup
		for range requestCount {
			requests.Go(func() {
				proxy.forwardRequest(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/tile", nil))
			})
		}
		requests.Wait()
	}
	connectionCount := 0
	for range addresses.Range {
		connectionCount++
	}
	if connectionCount != requestCount {
		t.Errorf("the proxy has opened %d connections, expected %d", connectionCount, requestCount)
	}
}
