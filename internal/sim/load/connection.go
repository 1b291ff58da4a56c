package load

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
)

// http1Connection is an acmeclient.Transport with at most one open HTTP/1.1 connection. Unlike
// net/http, it has no goroutines of its own, and a request is one write.
type http1Connection struct {
	frontend *frontend

	conn   net.Conn // nil while closed
	reader bufio.Reader
	// received is from fasthttp's pool, and nil while the connection waits. The few in use stay in the cache.
	received *fasthttp.Response
	response acmeclient.Response
}

// RoundTrip implements acmeclient.Transport. It observes the deadline of ctx but not its cancellation.
func (c *http1Connection) RoundTrip(ctx context.Context, request acmeclient.Request) (*acmeclient.Response, error) {
	deadline := time.Now().Add(c.frontend.requestTimeout)
	if orderDeadline, ok := ctx.Deadline(); ok && orderDeadline.Before(deadline) {
		deadline = orderDeadline
	}
	c.releaseResponse()
	if err := c.exchangeMessages(ctx, request, deadline); err != nil {
		c.Close()
		return nil, err
	}
	if c.received.ConnectionClose() {
		c.Close()
	}
	header := &c.received.Header
	c.response = acmeclient.Response{
		StatusCode: header.StatusCode(),
		Nonce:      string(header.Peek("Replay-Nonce")),
		Location:   string(header.Peek("Location")),
		RetryAfter: string(header.Peek("Retry-After")),
		Links:      c.response.Links[:0],
		Body:       c.received.Body(),
	}
	for _, link := range header.PeekAll("Link") {
		if bytes.Contains(link, []byte("alternate")) {
			c.response.Links = append(c.response.Links, string(link))
		}
	}
	return &c.response, nil
}

func (c *http1Connection) exchangeMessages(ctx context.Context, request acmeclient.Request, deadline time.Time) error {
	if c.conn == nil {
		if err := c.connect(ctx, deadline); err != nil {
			return err
		}
	}
	if err := c.conn.SetDeadline(deadline); err != nil {
		return err
	}
	if err := c.writeRequest(request); err != nil {
		return err
	}
	if _, err := c.reader.Peek(1); err != nil {
		return err
	}
	c.received = fasthttp.AcquireResponse()
	c.received.SkipBody = request.Method == http.MethodHead
	return c.received.ReadLimitBody(&c.reader, acmeclient.MaxResponseSize)
}

type requestEncoder struct {
	header  fasthttp.RequestHeader
	encoded []byte
}

var requestEncoderPool = sync.Pool{New: func() any { return new(requestEncoder) }}

func (c *http1Connection) writeRequest(request acmeclient.Request) error {
	_, location, _ := strings.Cut(request.URL, "://")
	pathStart := strings.IndexByte(location, '/')
	if pathStart < 0 {
		return fmt.Errorf("URL %q is not absolute", request.URL)
	}
	e := requestEncoderPool.Get().(*requestEncoder)
	defer requestEncoderPool.Put(e)
	e.header.Reset()
	e.header.SetMethod(request.Method)
	e.header.SetHost(location[:pathStart])
	e.header.SetRequestURI(location[pathStart:])
	e.header.SetUserAgent(acmeclient.UserAgent)
	if request.Accept != "" {
		e.header.Set("Accept", request.Accept)
	}
	if len(request.Body) > 0 {
		e.header.SetContentType(acme.MediaTypeJOSE)
		e.header.SetContentLength(len(request.Body))
	}
	e.encoded = append(e.header.AppendBytes(e.encoded[:0]), request.Body...)
	_, err := c.conn.Write(e.encoded)
	return err
}

// releaseResponse invalidates the result of RoundTrip.
func (c *http1Connection) releaseResponse() {
	if c.received != nil {
		fasthttp.ReleaseResponse(c.received)
		c.received, c.response.Body = nil, nil
	}
}

func (c *http1Connection) connect(ctx context.Context, deadline time.Time) (err error) {
	if c.conn, err = c.frontend.dial(ctx); err != nil {
		return err
	}
	if err = c.conn.SetDeadline(deadline); err == nil && c.frontend.tlsConfig != nil {
		c.conn, err = c.frontend.handshakeSlots.performHandshake(c.conn, c.frontend.tlsConfig)
	}
	c.reader.Reset(c.conn)
	return err
}

// Close closes the connection. The next request opens another.
func (c *http1Connection) Close() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}
