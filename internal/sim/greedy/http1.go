package greedy

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/valyala/fasthttp"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/timeutil"
)

// maxBodySize is the largest request body that a frontend accepts.
const maxBodySize = 128 << 10

// connection is one connection of a client. Over HTTP/1.1 it is an acmeclient.Transport.
type connection struct {
	*client
	index  int
	stream net.Conn
	reader *bufio.Reader
	acme   acmeclient.Client
}

func newConnection(client *client, index int, stream net.Conn) *connection {
	c := &connection{client: client, index: index, stream: stream, reader: bufio.NewReader(stream)}
	c.acme = acmeclient.Client{Transport: c, Directory: client.directory}
	return c
}

// encodeHead returns the head of a request whose body has bodySize bytes.
func (c *connection) encodeHead(method, url string, bodySize int) []byte {
	var uri fasthttp.URI
	uri.Update(url)
	head := fmt.Appendf(nil, "%s %s HTTP/1.1\r\nHost: %s\r\nUser-Agent: mtca-sim\r\nAccept-Encoding: gzip\r\n", method, uri.RequestURI(), c.url.Host)
	if bodySize > 0 {
		head = fmt.Appendf(head, "Content-Type: %s\r\nContent-Length: %d\r\n", acme.MediaTypeJOSE, bodySize)
	}
	return append(head, "\r\n"...)
}

// RoundTrip implements acmeclient.Transport.
func (c *connection) RoundTrip(_ context.Context, request acmeclient.Request) (*acmeclient.Response, error) {
	return c.exchangeMessages(append(c.encodeHead(request.Method, request.URL, len(request.Body)), request.Body...), request.Method == http.MethodHead)
}

func (c *connection) exchangeMessages(request []byte, isHead bool) (*acmeclient.Response, error) {
	if err := c.send(1, request); err != nil {
		return nil, err
	}
	response := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(response)
	response.SkipBody = isHead
	if err := response.Read(c.reader); err != nil {
		return nil, err
	}
	c.countResponse(response.StatusCode())
	return &acmeclient.Response{
		StatusCode: response.StatusCode(), Body: bytes.Clone(response.Body()),
		Nonce: string(response.Header.Peek("Replay-Nonce")), Location: string(response.Header.Peek("Location")),
	}, nil
}

// send writes data, which contains requestCount requests.
func (c *connection) send(requestCount int, data []byte) error {
	c.countRequests(requestCount)
	_, err := c.stream.Write(data)
	return err
}

// repeatSend writes the results of encode until the connection fails.
func (c *connection) repeatSend(requestCount int, encode func() []byte) error {
	for {
		if err := c.send(requestCount, encode()); err != nil {
			return err
		}
	}
}

// repeatGet requests the results of getURL until the connection fails.
func (c *connection) repeatGet(ctx context.Context, getURL func() string) error {
	for {
		if _, err := c.RoundTrip(ctx, acmeclient.Request{Method: http.MethodGet, URL: getURL()}); err != nil {
			return err
		}
	}
}

// getSmallResourceURL returns the URL of the directory or of the checkpoint.
func (c *client) getSmallResourceURL() string {
	if c.tlsConfig != nil {
		return c.URL
	}
	return c.URL + "/checkpoint"
}

// getPostURL returns a URL whose handler reads a body: newOrder, or a mirror's add-checkpoint.
func (c *client) getPostURL() string {
	if c.tlsConfig != nil {
		return c.getRootURL() + "/new-order"
	}
	return c.getRootURL() + mirrorapi.PathAddCheckpoint
}

func (c *client) getRootURL() string { return c.url.Scheme + "://" + c.url.Host }

func closeAtOnce(context.Context, *connection) error { return nil }

// discardInput returns when the connection has ended.
func discardInput(_ context.Context, c *connection) error {
	if _, err := c.reader.Discard(1 << 62); err != nil {
		return err
	}
	return io.EOF
}

func sendHeadEverySecond(ctx context.Context, c *connection) error {
	for {
		if _, err := c.RoundTrip(ctx, acmeclient.Request{Method: http.MethodHead, URL: c.getSmallResourceURL()}); err != nil {
			return err
		}
		if err := timeutil.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}

// zeros is the content of bodies that the server never parses.
var zeros = make([]byte, maxBodySize)

func sendIncompleteBody(ctx context.Context, c *connection) error {
	if err := c.send(1, c.encodeHead(http.MethodPost, c.getPostURL(), maxBodySize)); err != nil {
		return err
	}
	if err := c.send(0, zeros[1:]); err != nil {
		return err
	}
	return discardInput(ctx, c)
}

func pipelineRequests(ctx context.Context, c *connection) error {
	go discardInput(ctx, c) //nolint:errcheck // A write reports the end of the connection too.
	requests := bytes.Repeat(c.encodeHead(http.MethodGet, c.getSmallResourceURL(), 0), batchSize)
	return c.repeatSend(batchSize, func() []byte { return requests })
}
