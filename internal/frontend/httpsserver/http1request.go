package httpsserver

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"
)

// http1Parser contains the buffers for reading one request.
type http1Parser struct {
	reader *bufio.Reader
	head   requestHead
}

var parserPool = sync.Pool{New: func() any { return &http1Parser{reader: bufio.NewReaderSize(nil, MaxHeaderSize)} }}

// readRequest fills c.request, and reports whether another request may follow.
func (c *http1Connection) readRequest() (keepAlive bool) {
	parser := c.pipelined
	if c.pipelined = nil; parser == nil {
		parser = parserPool.Get().(*http1Parser)
		parser.reader.Reset(c)
	}
	if err := c.parseRequest(parser); err != nil {
		c.request.ReleaseBody()
		c.request = Request{Address: c.address, ErrorStatus: c.selectErrorStatus(err)}
		c.source.HasUnreadInput.Store(c.request.ErrorStatus != http.StatusRequestTimeout)
	} else {
		keepAlive = parser.head.isHTTP11 && !parser.head.hasClose
	}
	if rest, _ := parser.reader.Peek(parser.reader.Buffered()); keepAlive && slices.ContainsFunc(rest, isRequestByte) {
		c.pipelined = parser
	} else {
		parser.reader.Reset(nil)
		parserPool.Put(parser)
	}
	return keepAlive
}

// isRequestByte is false for the bytes of empty lines, which do not start a request (RFC 9112, Section 2.2).
func isRequestByte(value byte) bool { return value != '\r' && value != '\n' }

func (c *http1Connection) parseRequest(parser *http1Parser) error {
	if err := c.source.payDebt(); err != nil { // No read of the socket precedes a pipelined request.
		return err
	}
	if err := parser.head.read(parser.reader); err != nil {
		return err
	}
	if parser.head.expectsContinue {
		if _, err := c.secured.Write([]byte("HTTP/1.1 100 Continue\r\n\r\n")); err != nil {
			return err
		}
	}
	parser.head.copyTo(&c.request)
	c.request.borrowBuffer()
	if parser.head.isChunked {
		return parser.readChunks(c)
	}
	return parser.appendBody(c, parser.head.contentLength)
}

// appendBody grows the body as length more bytes arrive, so that a header alone cannot occupy MaxBodySize on every connection.
func (p *http1Parser) appendBody(c *http1Connection, length int) error {
	for length > 0 {
		if _, err := p.reader.Peek(1); err != nil {
			return err
		}
		arrived, _ := p.reader.Peek(min(length, p.reader.Buffered()))
		c.request.Body = append(c.request.Body, arrived...)
		if size := cap(c.request.Body); size > requestBufferSize {
			c.source.setHTTPBytes(MaxHeaderSize + size)
		}
		count, _ := p.reader.Discard(len(arrived))
		length -= count
	}
	return nil
}

// readChunks implements RFC 9112, Section 7.1. net/http's reader would not reject a large chunk before it has arrived.
func (p *http1Parser) readChunks(c *http1Connection) error {
	for {
		line, err := p.readChunkLine()
		if err != nil {
			return err
		}
		digits, _, _ := bytes.Cut(line, []byte(";"))
		size, err := strconv.ParseUint(string(bytes.TrimRight(digits, " \t")), 16, 64)
		switch {
		case err != nil:
			return err
		case size == 0:
			return p.skipTrailer()
		case size > uint64(MaxBodySize-len(c.request.Body)):
			return errBodyTooLarge
		}
		if err := p.appendBody(c, int(size)); err != nil {
			return err
		}
		if rest, err := p.readChunkLine(); err != nil || len(rest) > 0 {
			return cmp.Or(err, errMalformed)
		}
	}
}

// skipTrailer discards the trailer section (RFC 9112, Section 7.1.2).
func (p *http1Parser) skipTrailer() error {
	for size := 0; size <= MaxHeaderSize; {
		line, err := p.readChunkLine()
		if err != nil || len(line) == 0 {
			return err
		}
		if _, _, ok := splitField(line); !ok {
			return errMalformed
		}
		size += len(line)
	}
	return bufio.ErrBufferFull
}

func (p *http1Parser) readChunkLine() ([]byte, error) {
	line, err := p.reader.ReadSlice('\n')
	if line = bytes.TrimSuffix(line, []byte("\r\n")); err == nil && bytes.ContainsAny(line, "\r\n") {
		err = errMalformed
	}
	return line, err
}

func (c *http1Connection) selectErrorStatus(err error) int {
	switch {
	case errors.Is(err, bufio.ErrBufferFull):
		return http.StatusRequestHeaderFieldsTooLarge
	case errors.Is(err, errBodyTooLarge):
		return http.StatusRequestEntityTooLarge
	case errors.Is(err, errOverShare):
		return http.StatusServiceUnavailable
	case time.Until(c.readDeadline) <= 0:
		return http.StatusRequestTimeout
	}
	return http.StatusBadRequest
}
