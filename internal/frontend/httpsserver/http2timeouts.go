package httpsserver

import (
	"net/http"
	"time"
)

// A stream is waiting while it depends on its client: for the rest of the request, or for room to
// send the response. No limit of the handler counts it, so this file bounds its time and memory.
const (
	timeoutCheckInterval = 250 * time.Millisecond
	// A stream that has waited for slowStreamAge is slow. It counts with its request body and
	// streamOverhead, which estimates its header fields, or its goroutine and response.
	slowStreamAge  = time.Second
	streamOverhead = 32 << 10
	// While the slow streams of a server exceed maxSlowBytes, it closes each connection on which they
	// exceed guaranteedSlowBytes, which is what one HTTP/1.1 request may hold.
	maxSlowBytes        = 256 << 20
	guaranteedSlowBytes = MaxBodySize + streamOverhead
)

// startWaiting subjects stream to checkTimeouts.
func (c *http2Connection) startWaiting(stream *http2Stream) {
	stream.waitStart = time.Now()
	if !c.checkingTimeouts {
		c.checkingTimeouts = true
		time.AfterFunc(timeoutCheckInterval, c.checkTimeouts)
	}
}

// checkTimeouts refuses the requests that are incomplete after ReadTimeout. It ends the connection if
// a response is incomplete after writeTimeout, or if its slow streams hold too much memory.
func (c *http2Connection) checkTimeouts() {
	c.mutex.Lock()
	defer c.unlock()
	c.checkingTimeouts = false
	slowBytes, hasTimedOut := int64(0), false
	for _, stream := range c.streams {
		if stream.waitStart.IsZero() || c.closed {
			continue
		}
		c.checkingTimeouts = true
		switch age := time.Since(stream.waitStart); {
		case age >= ReadTimeout && !stream.dispatched:
			c.dispatch(stream, http.StatusRequestTimeout)
		case age >= writeTimeout:
			hasTimedOut = true
		case age >= slowStreamAge:
			slowBytes += int64(streamOverhead + len(stream.request.Body))
		}
	}
	totalBytes := c.server.slowBytes.Add(slowBytes - c.slowBytes)
	c.slowBytes = slowBytes
	if hasTimedOut || totalBytes > maxSlowBytes && slowBytes > guaranteedSlowBytes {
		c.server.slowBytes.Add(-c.slowBytes)
		c.slowBytes = 0
		c.close()
		_ = c.source.Abort()
	}
	if c.checkingTimeouts {
		time.AfterFunc(timeoutCheckInterval, c.checkTimeouts)
	}
}
