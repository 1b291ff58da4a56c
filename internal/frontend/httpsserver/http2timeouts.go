package httpsserver

import (
	"cmp"
	"net/http"
	"time"
)

// timeoutCheckInterval applies while a stream waits for its client: for the rest of the request, or for room to send the response.
const timeoutCheckInterval = 250 * time.Millisecond

// startWaiting subjects stream to checkTimeouts.
func (c *http2Connection) startWaiting(stream *http2Stream) {
	stream.waitStart = time.Now()
	if !c.checkingTimeouts {
		c.checkingTimeouts = true
		time.AfterFunc(timeoutCheckInterval, c.checkTimeouts)
	}
}

// checkTimeouts rejects the requests that are incomplete after ReadTimeout. It ends the connection if
// a response is incomplete after writeTimeout.
func (c *http2Connection) checkTimeouts() {
	c.mutex.Lock()
	defer c.unlock()
	c.checkingTimeouts = false
	for _, stream := range c.streams {
		if stream.waitStart.IsZero() || c.closed {
			continue
		}
		c.checkingTimeouts = true
		switch age := time.Since(stream.waitStart); {
		case age >= ReadTimeout && !stream.dispatched:
			c.dispatch(stream, http.StatusRequestTimeout)
		case age >= cmp.Or(c.server.config.blockedStreamTimeout, writeTimeout):
			c.close()
			_ = c.source.Abort()
		}
	}
	if c.checkingTimeouts {
		time.AfterFunc(timeoutCheckInterval, c.checkTimeouts)
	}
}
