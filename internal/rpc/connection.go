package rpc

import (
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"
)

// observedConn reports every read, so that a large frame on a slow link counts as progress.
type observedConn struct {
	net.Conn
	onRead func(byteCount int)
}

func (c observedConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 {
		c.onRead(size)
	}
	return size, err
}

// observingCredentials makes the AuthInfo of each accepted connection a *serverConnection.
type observingCredentials struct {
	credentials.TransportCredentials
}

func (c observingCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection := &serverConnection{startTime: time.Now()}
	secured, info, err := c.TransportCredentials.ServerHandshake(observedConn{raw, connection.acknowledgeRead})
	if err != nil {
		return nil, nil, err
	}
	connection.TLSInfo = info.(credentials.TLSInfo)
	return secured, connection, nil
}

// serverConnection shows a client that its bytes arrive. The client's probe cannot, while it is
// queued behind a large request.
type serverConnection struct {
	credentials.TLSInfo
	startTime time.Time
	replies   atomic.Pointer[batcher] // nil before the stream starts
	// unansweredSince is the time from startTime to the first read after the last frame sent, or 0.
	unansweredSince atomic.Int64
}

func (c *serverConnection) acknowledgeRead(int) {
	now, replies := time.Since(c.startTime), c.replies.Load()
	if since := time.Duration(c.unansweredSince.Load()); since == 0 {
		c.unansweredSince.Store(int64(now))
	} else if replies != nil && now-since > probeAfterChecks*checkInterval {
		replies.flush()
	}
}
