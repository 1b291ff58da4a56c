package mirrorclient

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/hostdial"
	"heliotrope.example/mtca/internal/useragent"
)

// Transport sends HTTP requests to one URL prefix.
type Transport interface {
	// Send never blocks. It calls done exactly once, on any goroutine, possibly before it
	// returns. An error means that no complete response arrived; the request may have had effect.
	Send(request *Request, done func(*Response, error))
}

// Request is a GET request, or a POST request if it has a Body or WriteBody.
type Request struct {
	Path string // below the transport's prefix, with a leading slash
	Body []byte // plain text
	// WriteBody streams a gzip-encoded binary body. It may block, so transports call it off the
	// loop, at most once. It only reads the tile store.
	WriteBody func(io.Writer) error
	// PaddingLength is the length of a header value that only enlarges the request.
	PaddingLength int
	// Timeout bounds the time without progress: between writes of the body, and from the last
	// write to the end of the response.
	Timeout time.Duration
	// ProcessingTime extends Timeout after the last write of WriteBody.
	ProcessingTime time.Duration
}

// NewHTTPRequest builds the net/http form of r. stream supplies the output of r.WriteBody, if set.
func (r *Request) NewHTTPRequest(ctx context.Context, prefix string, stream io.Reader) (*http.Request, error) {
	method, body, header := http.MethodGet, io.Reader(nil), http.Header{"User-Agent": {useragent.Get()}}
	switch {
	case r.WriteBody != nil:
		method, body = http.MethodPost, stream
		header.Set("Content-Type", mirrorapi.ContentTypeEntries)
		header.Set("Content-Encoding", "gzip")
	case r.Body != nil:
		method, body = http.MethodPost, bytes.NewReader(r.Body)
		header.Set("Content-Type", mirrorapi.ContentTypeText)
	default:
		header.Set("Cache-Control", "no-cache") // a cached checkpoint would hide a rollback
	}
	if r.PaddingLength > 0 {
		header.Set("Mtca-Padding", strings.Repeat("0", r.PaddingLength))
	}
	request, err := http.NewRequestWithContext(ctx, method, prefix+r.Path, body)
	if err != nil {
		return nil, err
	}
	request.Header = header
	return request, nil
}

// Response is a complete HTTP response.
type Response struct {
	StatusCode int
	Header     http.Header
	Body       []byte // at most mirrorapi.MaxTextSize bytes
}

func (r *Response) newStatusError() error {
	return fmt.Errorf("status %d: %.200q", r.StatusCode, bytes.TrimSpace(r.Body))
}

const (
	// connectTimeout is short, so that SYN backoff does not delay recovery after a partition.
	connectTimeout = 3 * time.Second
	// idleTimeout is below that of common servers, so that requests rarely meet a closing connection.
	idleTimeout      = 10 * time.Second
	streamBufferSize = 32 << 10
)

// HTTPTransport is the Transport of a real process. It verifies HTTPS servers against the
// system's roots.
type HTTPTransport struct {
	prefix string
	// Uploads have their own connection. Sharing those of the small requests would divide the uploads
	// between them, and each would pass through TCP slow start (journal/sequencer-failover.md).
	// So has add-checkpoint. If it had to open one, the upload that follows it would arrive first, and the mirror would
	// reject that and close its connection (journal/order-latency.md).
	uploads, checkpoints, smallRequests *http.Transport
	dialer                              hostdial.Dialer
	path                                pathMonitor
}

// NewHTTPTransport returns a transport to an http or https URL prefix.
func NewHTTPTransport(prefix string) *HTTPTransport {
	t := &HTTPTransport{prefix: strings.TrimSuffix(prefix, "/"), dialer: hostdial.Dialer{Timeout: connectTimeout}}
	t.uploads, t.checkpoints, t.smallRequests = t.newConnectionPool(), t.newConnectionPool(), t.newConnectionPool()
	return t
}

func (t *HTTPTransport) dial(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := t.dialer.DialContext(ctx, network, address)
	if err == nil {
		t.path.recordConnection(connection)
	}
	return connection, err
}

func (t *HTTPTransport) newConnectionPool() *http.Transport {
	// HTTP/2 stays off: a timeout then closes the connection, so a dead one is never reused.
	return &http.Transport{
		DialContext:         t.dial,
		IdleConnTimeout:     idleTimeout,
		MaxIdleConnsPerHost: 4, // for the sign-subtree requests of overlapping rounds, and a probe
		WriteBufferSize:     2 * streamBufferSize,
	}
}

// Send implements Transport.
func (t *HTTPTransport) Send(request *Request, done func(*Response, error)) {
	go func() { done(t.roundTrip(request)) }()
}

// IsTransmitting reports whether data is in flight on a connection that receives acknowledgments. A stopped server
// acknowledges data only until its buffer is full, and then none is in flight.
func (t *HTTPTransport) IsTransmitting() bool {
	return t.path.hasConnection(func(state tcpState) bool { return state.hasDataInFlight && state.idleTime < checkTimeout })
}

func (t *HTTPTransport) roundTrip(request *Request) (*Response, error) {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	timer := time.AfterFunc(request.Timeout, func() { cancel(fmt.Errorf("no progress for %v", request.Timeout)) })
	defer timer.Stop()
	monitored := t.path.addRequest(cancel)
	defer t.path.removeRequest(monitored)
	recordProgress := func() {
		timer.Reset(request.Timeout)
		t.path.recordProgress(monitored)
	}

	pool, stream := t.smallRequests, io.Reader(nil)
	if request.Path == mirrorapi.PathAddCheckpoint {
		pool = t.checkpoints
	} else if request.WriteBody != nil {
		pool = t.uploads
		var stop func()
		stream, stop = startBodyStream(request.WriteBody, recordProgress, func() { timer.Reset(request.Timeout + request.ProcessingTime) })
		defer stop()
	}
	httpRequest, err := request.NewHTTPRequest(ctx, t.prefix, stream)
	if err != nil {
		return nil, err
	}
	response, err := pool.RoundTrip(httpRequest)
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", httpRequest.Method, httpRequest.URL.Redacted(), err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, mirrorapi.MaxTextSize))
	if err != nil {
		return nil, fmt.Errorf("read response of %s: %w", httpRequest.URL.Redacted(), err)
	}
	return &Response{StatusCode: response.StatusCode, Header: response.Header, Body: body}, nil
}

// startBodyStream runs writeBody on its own goroutine. stop ends that goroutine and waits for it,
// because a mirror may respond before it has read the body.
func startBodyStream(writeBody func(io.Writer) error, onProgress, onEnd func()) (stream io.Reader, stop func()) {
	reader, writer := io.Pipe()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		buffered := bufio.NewWriterSize(progressWriter{writer, onProgress}, streamBufferSize)
		err := writeBody(buffered)
		if err == nil {
			err = buffered.Flush()
		}
		onEnd()
		writer.CloseWithError(err)
	}()
	return reader, func() {
		_ = reader.Close() // closing a pipe cannot fail
		<-finished
	}
}

type progressWriter struct {
	writer     io.Writer
	onProgress func()
}

func (w progressWriter) Write(data []byte) (int, error) {
	defer w.onProgress()
	return w.writer.Write(data)
}
