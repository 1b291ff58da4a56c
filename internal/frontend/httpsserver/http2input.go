package httpsserver

import (
	"bufio"
	"time"
)

// frameTimeout bounds the arrival of one frame or header block. A stream whose body stalls gets its response first.
const frameTimeout = ReadTimeout + 2*timeoutCheckInterval

// frameInput is what the framer reads. It sets the deadlines of the connection, and charges the framer's buffers, which grow to
// twice the largest frame or header block and never shrink.
type frameInput struct {
	connection *http2Connection
	reader     *bufio.Reader
	// size counts the bytes of the current frame or header block.
	size        int
	hasDeadline bool // the deadline of that frame is set
}

// startFrame precedes each frame but the first, which has the deadline of the preface.
func (i *frameInput) startFrame() { i.size, i.hasDeadline = 0, false }

func (i *frameInput) Read(buffer []byte) (int, error) {
	c := i.connection
	if i.reader.Buffered() == 0 && !i.hasDeadline {
		timeout := frameTimeout
		if i.hasDeadline = i.size > 0; !i.hasDeadline {
			timeout = idleTimeout
			c.source.waitTime = 0 // It has delayed no request that is still to come.
		}
		if err := c.secured.SetReadDeadline(time.Now().Add(timeout)); err != nil {
			return 0, err
		}
	}
	count, err := i.reader.Read(buffer)
	i.size += count
	c.source.raiseFramerBytes(2 * i.size)
	return count, err
}
