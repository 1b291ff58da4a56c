package httpsserver

import (
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// The estimated memory of a stream beyond its header fields and bodies, without and with a goroutine.
const streamOverhead, blockedStreamOverhead = 1 << 10, 16 << 10

// http2Stream is one request. The connection's mutex guards it, except that request and response
// belong to the handler once dispatched is set.
type http2Stream struct {
	id              uint32
	request         Request
	response        Response
	waitStart       time.Time // zero unless the stream waits for the client
	retainedBytes   int       // see setRetainedBytes
	headerSize      int
	expectsContinue bool
	contentLength   int // -1 if the request has none
	// windowChange is the send window minus the connection's streamWindow.
	windowChange int64
	// blockedSize is the rest of a response that waits for resumed, which signals that it can be sent or dropped.
	blockedSize              int64
	resumed                  sync.Cond
	ended, dispatched, reset bool // ended: the client has sent END_STREAM
}

// findStream returns an open stream, or nil for a closed one.
func (c *http2Connection) findStream(id uint32) (*http2Stream, error) {
	if id > c.lastStreamID && !c.draining || id%2 == 0 {
		return nil, http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if stream := c.streams[id]; stream != nil && !stream.reset {
		return stream, nil
	}
	return nil, nil
}

func (c *http2Connection) receiveHeaders(frame *http2.MetaHeadersFrame) error {
	id := frame.StreamID
	hasTrailers := frame.StreamEnded() && len(frame.PseudoFields()) == 0
	switch stream := c.streams[id]; {
	case stream != nil && (stream.ended || stream.reset):
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeStreamClosed}
	case stream != nil && hasTrailers:
		return c.endRequest(stream)
	case stream != nil:
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	case hasTrailers && id%2 == 1 && id <= c.lastStreamID: // sent before the client saw RST_STREAM (RFC 9113, Section 5.1)
		return nil
	case id%2 == 0 || id <= c.lastStreamID:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	case c.draining || len(c.streams) >= maxStreamCount:
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	}
	c.lastStreamID = id
	c.source.addCost(responseCost)
	stream := &http2Stream{id: id, contentLength: -1, request: Request{Address: c.address, WaitTime: c.source.takeWaitTime()}}
	isWellFormed := stream.readFields(frame.Fields)
	c.source.addCost(byteCost * time.Duration(stream.headerSize)) // One compressed byte can stand for a large field.
	if !isWellFormed && !frame.Truncated {
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	}
	c.streams[id] = stream
	switch {
	case frame.Truncated || stream.request.ErrorStatus != 0:
		stream.ended = frame.StreamEnded()
		c.dispatch(stream, http.StatusRequestHeaderFieldsTooLarge)
	case frame.StreamEnded():
		return c.endRequest(stream)
	case stream.contentLength > MaxBodySize:
		c.dispatch(stream, http.StatusRequestEntityTooLarge)
	default:
		c.startWaiting(stream)
		c.setRetainedBytes(stream, streamOverhead+stream.headerSize)
		if stream.expectsContinue { // RFC 9110, Section 10.1.1
			c.writeHeaders(id, &Response{Status: http.StatusContinue}, false)
		}
	}
	return nil
}

// readFields reports whether fields are a well-formed request (RFC 9113, Sections 8.2.2 and 8.3.1).
func (s *http2Stream) readFields(fields []hpack.HeaderField) bool {
	request, hasScheme := &s.request, false
	for _, field := range fields {
		s.headerSize += int(field.Size())
		switch field.Name {
		case ":method":
			request.Method = field.Value
		case ":path":
			request.Path = field.Value
		case ":scheme":
			hasScheme = true
		case "content-type":
			request.ContentType = field.Value
		case "user-agent":
			request.UserAgent = field.Value
		case "accept":
			if request.Accept != "" {
				request.Accept += ","
			}
			request.Accept += field.Value
		case "content-length":
			length, err := strconv.ParseUint(field.Value, 10, 31)
			if err != nil || s.contentLength >= 0 && s.contentLength != int(length) {
				return false
			}
			s.contentLength = int(length)
		case "expect":
			s.expectsContinue = strings.EqualFold(field.Value, "100-continue")
		case "te":
			if field.Value != "trailers" {
				return false
			}
		case ":status", ":protocol", "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
			return false
		}
	}
	if s.headerSize > MaxHeaderSize {
		request.ErrorStatus = http.StatusRequestHeaderFieldsTooLarge
	}
	return hasScheme && request.Method != "" && request.Path != ""
}

func (c *http2Connection) receiveData(frame *http2.DataFrame) error {
	if int(frame.Length) > receiveWindow-c.bufferedBytes-c.releasedBytes {
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	stream, err := c.findStream(frame.StreamID)
	data := frame.Data()
	if stream == nil || stream.dispatched {
		data = nil
	}
	c.releaseBytes(int(frame.Length) - len(data))
	switch {
	case err != nil:
		return err
	case stream == nil || stream.ended:
		return http2.StreamError{StreamID: frame.StreamID, Code: http2.ErrCodeStreamClosed}
	case stream.dispatched: // The request is being rejected.
		stream.ended = frame.StreamEnded()
		return nil
	}
	if stream.request.Body == nil && frame.StreamEnded() { // An incomplete body occupies only its own size.
		stream.request.borrowBuffer()
	}
	stream.request.Body = append(stream.request.Body, data...)
	c.bufferedBytes += len(data)
	c.setRetainedBytes(stream, streamOverhead+stream.headerSize+cap(stream.request.Body))
	if len(stream.request.Body) > MaxBodySize {
		stream.ended = frame.StreamEnded()
		c.dispatch(stream, http.StatusRequestEntityTooLarge)
	} else if frame.StreamEnded() {
		return c.endRequest(stream)
	} else if c.bufferedBytes > receiveWindow-windowUpdateSize {
		// Incomplete bodies could use up the window, and then none could end. The client repeats this request.
		return http2.StreamError{StreamID: stream.id, Code: http2.ErrCodeRefusedStream}
	}
	return nil
}

func (c *http2Connection) endRequest(stream *http2Stream) error {
	stream.ended = true
	switch {
	case stream.dispatched:
	case stream.contentLength >= 0 && stream.contentLength != len(stream.request.Body):
		return http2.StreamError{StreamID: stream.id, Code: http2.ErrCodeProtocol}
	default:
		c.dispatch(stream, 0)
	}
	return nil
}

func (c *http2Connection) receiveReset(id uint32) error {
	_, err := c.findStream(id)
	c.resetStream(id)
	return err
}

func (c *http2Connection) resetStream(id uint32) {
	stream := c.streams[id]
	if stream == nil {
		return
	}
	stream.reset = true
	if stream.blockedSize > 0 {
		stream.resumed.Signal()
		c.resumeStreams() // The stream may have been resumed for a part of the window.
	}
	if !stream.dispatched {
		c.releaseBody(stream)
		delete(c.streams, id)
	}
}

// setRetainedBytes records the memory of a stream that waits for the client. In the handler, admission bounds it instead.
func (c *http2Connection) setRetainedBytes(stream *http2Stream, size int) {
	c.retainedBytes, stream.retainedBytes = c.retainedBytes+size-stream.retainedBytes, size
}

func (c *http2Connection) releaseBody(stream *http2Stream) {
	c.setRetainedBytes(stream, 0)
	c.bufferedBytes -= len(stream.request.Body)
	c.releaseBytes(len(stream.request.Body))
}

func (c *http2Connection) dispatch(stream *http2Stream, errorStatus int) {
	c.releaseBody(stream)
	stream.dispatched, stream.waitStart, stream.request.ErrorStatus = true, time.Time{}, errorStatus
	c.server.workers.Go(func() {
		c.server.handleRequest(c.source, &stream.request, &stream.response)
		c.server.abortOnPanic(c.source.Connection, func() { c.respond(stream, &stream.response) })
		stream.response.releaseBuffer()
	})
}

func (c *http2Connection) respond(stream *http2Stream, response *Response) {
	body := response.Body
	if stream.request.Method == http.MethodHead {
		body = nil
	}
	c.mutex.Lock()
	defer c.unlock()
	defer delete(c.streams, stream.id)
	defer c.setRetainedBytes(stream, 0)
	if stream.reset || c.closed {
		return
	}
	c.writeHeaders(stream.id, response, len(body) == 0)
	for len(body) > 0 && !stream.reset && !c.closed {
		size := min(int64(len(body)), frameSize, c.sendWindow, c.streamWindow+stream.windowChange)
		if size <= 0 {
			if stream.waitStart.IsZero() {
				c.startWaiting(stream)
				c.setRetainedBytes(stream, blockedStreamOverhead+stream.headerSize+cap(response.Body))
			}
			stream.resumed.L, stream.blockedSize = &c.mutex, int64(len(body))
			c.waitForSignal(&stream.resumed)
			stream.blockedSize = 0
			continue
		}
		c.sendWindow, stream.windowChange = c.sendWindow-size, stream.windowChange-size
		c.writeData(stream.id, body[:size], size == int64(len(body)))
		body = body[size:]
	}
	if !stream.ended && !stream.reset && !c.closed { // RFC 9113, Section 8.1
		_ = c.framer.WriteRSTStream(stream.id, http2.ErrCodeNo)
	}
}
