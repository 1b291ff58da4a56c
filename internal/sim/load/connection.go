package load

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acmeclient"
)

// http1Connection is an acmeclient.Transport with at most one open HTTP/1.1 connection. Unlike
// net/http, it has no goroutines of its own, and a request is one write.
type http1Connection struct {
	frontend *frontend
	profile  *clientProfile

	conn   net.Conn // nil while closed
	reader bufio.Reader
	// bodyBuffer is from messageBufferPool, and nil while the connection waits.
	bodyBuffer *[]byte
	response   http1Response
}

// RoundTrip implements acmeclient.Transport. It observes the deadline of ctx but not its cancellation.
func (c *http1Connection) RoundTrip(ctx context.Context, request acmeclient.Request) (*acmeclient.Response, error) {
	deadline := c.frontend.computeDeadline(ctx)
	c.releaseResponse()
	if err := c.exchangeMessages(ctx, request, deadline); err != nil {
		c.Close()
		return nil, err
	}
	if c.response.closesConnection {
		c.Close()
	}
	return &c.response.Response, nil
}

func (c *http1Connection) exchangeMessages(ctx context.Context, request acmeclient.Request, deadline time.Time) error {
	if c.conn == nil {
		conn, err := c.frontend.connect(ctx, c.profile, deadline)
		if err != nil {
			return err
		}
		c.conn = conn
		c.reader.Reset(conn)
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
	c.bodyBuffer = messageBufferPool.Get().(*[]byte)
	c.response.Body = *c.bodyBuffer
	return c.response.read(&c.reader, request.Method)
}

func (c *http1Connection) writeRequest(request acmeclient.Request) error {
	host, path, err := splitURL(request.URL)
	if err != nil {
		return err
	}
	message := messageBufferPool.Get().(*[]byte)
	defer messageBufferPool.Put(message)
	*message = appendRequest((*message)[:0], host, path, c.profile.userAgent, request)
	_, err = c.conn.Write(*message)
	return err
}

func splitURL(url string) (host, path string, err error) {
	_, location, _ := strings.Cut(url, "://")
	pathStart := strings.IndexByte(location, '/')
	if pathStart < 0 {
		return "", "", fmt.Errorf("URL %q is not absolute", url)
	}
	return location[:pathStart], location[pathStart:], nil
}

// releaseResponse invalidates the result of RoundTrip.
func (c *http1Connection) releaseResponse() {
	if c.bodyBuffer != nil {
		*c.bodyBuffer = c.response.Body
		messageBufferPool.Put(c.bodyBuffer)
		c.bodyBuffer, c.response.Body = nil, nil
	}
}

// Close closes the connection. The next request opens another.
func (c *http1Connection) Close() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}
