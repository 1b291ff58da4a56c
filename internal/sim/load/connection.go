package load

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
)

// http1Connection is an acmeclient.Transport with at most one open HTTP/1.1 connection. Unlike
// net/http, it has no goroutines of its own, and a request is one write.
type http1Connection struct {
	frontend *frontend

	conn     net.Conn // nil while closed
	reader   bufio.Reader
	header   fasthttp.RequestHeader
	encoded  []byte
	received fasthttp.Response
	response acmeclient.Response
}

// RoundTrip implements acmeclient.Transport. It observes the deadline of ctx but not its cancellation.
func (c *http1Connection) RoundTrip(ctx context.Context, request acmeclient.Request) (*acmeclient.Response, error) {
	deadline := time.Now().Add(c.frontend.requestTimeout)
	if orderDeadline, ok := ctx.Deadline(); ok && orderDeadline.Before(deadline) {
		deadline = orderDeadline
	}
	if err := c.encodeRequest(request); err != nil {
		return nil, err
	}
	c.received.SkipBody = request.Method == http.MethodHead
	if err := c.exchangeMessages(ctx, deadline); err != nil {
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

func (c *http1Connection) encodeRequest(request acmeclient.Request) error {
	_, location, _ := strings.Cut(request.URL, "://")
	pathStart := strings.IndexByte(location, '/')
	if pathStart < 0 {
		return fmt.Errorf("URL %q is not absolute", request.URL)
	}
	c.header.Reset()
	c.header.SetMethod(request.Method)
	c.header.SetHost(location[:pathStart])
	c.header.SetRequestURI(location[pathStart:])
	c.header.SetUserAgent(acmeclient.UserAgent)
	if request.Accept != "" {
		c.header.Set("Accept", request.Accept)
	}
	if len(request.Body) > 0 {
		c.header.SetContentType(acme.MediaTypeJOSE)
		c.header.SetContentLength(len(request.Body))
	}
	c.encoded = append(c.header.AppendBytes(c.encoded[:0]), request.Body...)
	return nil
}

func (c *http1Connection) exchangeMessages(ctx context.Context, deadline time.Time) error {
	if c.conn == nil {
		if err := c.connect(ctx, deadline); err != nil {
			return err
		}
	}
	if err := c.conn.SetDeadline(deadline); err != nil {
		return err
	}
	if _, err := c.conn.Write(c.encoded); err != nil {
		return err
	}
	return c.received.ReadLimitBody(&c.reader, acmeclient.MaxResponseSize)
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
