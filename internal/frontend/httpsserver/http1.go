package httpsserver

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strconv"
	"time"

	"heliotrope.example/mtca/internal/connectionlimit"
)

// http1Connection serves RFC 9112 on one goroutine. It keeps no buffer while it waits for a request or
// for the handler, so all connections share the few buffers that are in the processor's cache.
type http1Connection struct {
	server  *Server
	secured *connectionlimit.TLSConnection
	source  *meter
	address netip.Addr

	// Moving a socket's deadline costs as much as parsing a request. socketReadDeadline may therefore be
	// before readDeadline, but never after it, and Read moves it when it expires early.
	readDeadline, socketReadDeadline time.Time

	isIdle       bool // no byte of the next request has arrived
	firstByte    [1]byte
	hasFirstByte bool
	pipelined    *http1Parser // contains the start of the next request, or is nil

	request  Request
	response Response
}

// serveHTTP1 returns when the connection has ended. socketDeadline is the present read deadline of secured.
func (s *Server) serveHTTP1(secured *connectionlimit.TLSConnection, source *meter, socketDeadline time.Time) {
	defer secured.Close()
	c := &http1Connection{
		server: s, secured: secured, source: source, address: getAddress(secured),
		socketReadDeadline: socketDeadline,
	}
	c.setReadDeadline(time.Now().Add(ReadTimeout))
	defer context.AfterFunc(s.stopping, func() { _ = secured.SetReadDeadline(time.Now()) })()
	for c.waitForRequest() == nil && c.serveRequest() {
	}
}

// waitForRequest returns when the first byte of a request has arrived.
func (c *http1Connection) waitForRequest() error {
	if c.pipelined != nil {
		return nil
	}
	c.isIdle = true
	count, err := c.Read(c.firstByte[:])
	for count == 1 && !isRequestByte(c.firstByte[0]) {
		count, err = c.Read(c.firstByte[:])
	}
	if c.isIdle, c.hasFirstByte = false, count == 1; c.hasFirstByte || errors.Is(err, errOverShare) {
		return nil // TLS repeats the error, which then gets a response.
	}
	return err
}

// serveRequest reads and serves one request, and reports whether the connection can carry another.
func (c *http1Connection) serveRequest() bool {
	c.setReadDeadline(time.Now().Add(ReadTimeout - c.source.waitTime))
	c.request = Request{Address: c.address}
	keepAlive := c.readRequest()
	c.request.WaitTime = c.source.takeWaitTime()
	c.source.addCost(responseCost)
	c.source.setHTTPBytes(0)
	c.server.handleRequest(c.source, &c.request, &c.response)

	now := time.Now()
	keepAlive = keepAlive && c.server.stopping.Err() == nil
	c.setReadDeadline(now.Add(idleTimeout))
	buffer := bufferPool.Get().(*[bufferSize]byte)
	defer bufferPool.Put(buffer)
	message := c.appendResponse(buffer[:0], keepAlive, now)
	c.response.releaseBuffer()
	_, err := c.secured.Write(message)
	return err == nil && keepAlive
}

// setReadDeadline ignores errors, which only a closed connection has, because the next read reports them.
func (c *http1Connection) setReadDeadline(deadline time.Time) {
	if c.readDeadline = deadline; deadline.Before(c.socketReadDeadline) {
		c.socketReadDeadline = deadline
		_ = c.secured.SetReadDeadline(deadline)
	}
}

// Read implements io.Reader. It observes readDeadline and, while the connection is idle, the shutdown.
func (c *http1Connection) Read(buffer []byte) (int, error) {
	if c.hasFirstByte {
		buffer[0], c.hasFirstByte = c.firstByte[0], false
		return 1, nil
	}
	for !c.isIdle || c.server.stopping.Err() == nil {
		count, err := c.secured.Read(buffer)
		if count > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || time.Until(c.readDeadline) <= 0 {
			return count, err
		}
		c.socketReadDeadline = c.readDeadline
		if err := c.secured.SetReadDeadline(c.readDeadline); err != nil {
			return 0, err
		}
	}
	return 0, net.ErrClosed
}

func (c *http1Connection) appendResponse(message []byte, keepAlive bool, now time.Time) []byte {
	response := &c.response
	message = strconv.AppendInt(append(message, "HTTP/1.1 "...), int64(response.Status), 10)
	message = append(append(message, ' '), http.StatusText(response.Status)...)
	response.visitHeaders(func(name headerName, value string) {
		message = append(append(append(append(message, "\r\n"...), name.canonical...), ": "...), value...)
	})
	message = append(append(message, "\r\nDate: "...), c.server.date.format(now)...)
	if response.Status != http.StatusNoContent {
		message = strconv.AppendInt(append(message, "\r\nContent-Length: "...), int64(len(response.Body)), 10)
	}
	if !keepAlive {
		message = append(message, "\r\nConnection: close"...)
	}
	message = append(message, "\r\n\r\n"...)
	if c.request.Method == http.MethodHead {
		return message
	}
	return append(message, response.Body...)
}
