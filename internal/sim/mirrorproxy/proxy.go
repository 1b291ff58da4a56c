// Package mirrorproxy records the signatures that pass between a CA and a mirror.
package mirrorproxy

import (
	"bytes"
	"compress/gzip"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/sim/history"
)

const (
	// maxTextSize bounds a recorded body. It is above every body but that of add-entries.
	maxTextSize = 1 << 20
	// uploadPrefixSize bytes of add-entries are recorded. They decompress from its first
	// compressedPrefixSize bytes.
	uploadPrefixSize     = 512
	compressedPrefixSize = 16 << 10
	// maxIdleConnections exceeds the concurrent requests of a monitor. Beyond it each request opens a connection, and the kernel
	// searches ever longer for a port that is not in TIME_WAIT.
	maxIdleConnections = 1024
)

// Proxy is a reverse proxy for one mirror that records each POST request and its response. If the
// mirror does not respond, the proxy drops the connection as well.
type Proxy struct {
	mirrorName string
	writer     *history.Writer
	forwarder  httputil.ReverseProxy
	// uploads has the connection for add-entries. As at the CA, a shared pool would move each upload to
	// a connection whose TCP window is still small (journal/storm.md).
	uploads  *http.Transport
	server   http.Server
	handlers sync.RWMutex // read-locked by each request, so that Close can wait for the records
}

// Start serves on listener and forwards to the mirror at target.
func Start(listener net.Listener, mirrorName string, target *url.URL, writer *history.Writer) *Proxy {
	p := &Proxy{mirrorName: mirrorName, writer: writer, uploads: newConnectionPool(), forwarder: httputil.ReverseProxy{
		Rewrite:      func(outbound *httputil.ProxyRequest) { outbound.SetURL(target) },
		Transport:    newConnectionPool(),
		ErrorLog:     log.New(io.Discard, "", 0),
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}}
	p.server = http.Server{Handler: http.HandlerFunc(p.forwardRequest), ReadHeaderTimeout: time.Minute}
	go p.server.Serve(listener) //nolint:errcheck // It returns when Close is called.
	return p
}

func newConnectionPool() *http.Transport {
	return &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: 10 * time.Second}
}

// Close drops all connections and returns when their requests are recorded.
func (p *Proxy) Close() error {
	err := p.server.Close()
	p.handlers.Lock()
	defer p.handlers.Unlock()
	return err
}

func (p *Proxy) forwardRequest(responseWriter http.ResponseWriter, request *http.Request) {
	p.handlers.RLock()
	defer p.handlers.RUnlock()
	forwarder := p.forwarder
	if request.Method == http.MethodPost {
		exchange := &history.MirrorExchange{Mirror: p.mirrorName, Endpoint: path.Base(request.URL.Path), Call: history.Call{Start: p.writer.Now()}}
		if exchange.Endpoint == "add-entries" {
			forwarder.Transport = p.uploads
		}
		if captureRequest(request, exchange) != nil {
			panic(http.ErrAbortHandler) // The mirror gets no part of a request that has no record.
		}
		record := sync.OnceFunc(func() {
			exchange.Call.End = p.writer.Now()
			p.writer.Write(history.Record{Mirror: exchange})
		})
		defer record()
		forwarder.ModifyResponse = func(response *http.Response) error {
			body, err := peekBody(&response.Body, maxTextSize)
			if err == nil {
				exchange.Call.Status, exchange.Response = response.StatusCode, body
				record()
			}
			return err
		}
	}
	forwarder.ServeHTTP(responseWriter, request)
}

// captureRequest sets exchange.Request and leaves the body of request intact.
func captureRequest(request *http.Request, exchange *history.MirrorExchange) (err error) {
	if exchange.Endpoint != "add-entries" {
		exchange.Request, err = peekBody(&request.Body, maxTextSize)
		return err
	}
	prefix, err := peekBody(&request.Body, compressedPrefixSize)
	var content io.Reader = bytes.NewReader(prefix)
	if request.Header.Get("Content-Encoding") == "gzip" {
		decompressor, gzipErr := gzip.NewReader(content)
		if gzipErr != nil {
			return err // The mirror evaluates the body; the record has none.
		}
		content = decompressor
	}
	exchange.Request, _ = io.ReadAll(io.LimitReader(content, uploadPrefixSize)) // The stream is cut short.
	return err
}

// peekBody returns up to limit bytes of *body, and replaces *body by a reader that repeats them.
func peekBody(body *io.ReadCloser, limit int64) ([]byte, error) {
	prefix, err := io.ReadAll(io.LimitReader(*body, limit))
	*body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(prefix), *body), *body}
	return prefix, err
}
