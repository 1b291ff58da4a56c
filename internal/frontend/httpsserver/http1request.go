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

	"github.com/valyala/fasthttp"
	"golang.org/x/net/http/httpguts"
)

// http1Parser holds the buffers for reading one request.
type http1Parser struct {
	reader *bufio.Reader
	parsed fasthttp.Request
	text   []byte
}

// chunkedLength is fasthttp's ContentLength of a chunked body. That of a request without a body is negative too.
const chunkedLength = -1

var errChunkLine = errors.New("a chunk or its size does not end with CRLF")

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
		keepAlive = parser.parsed.Header.IsHTTP11() && !parser.parsed.Header.ConnectionClose()
	}
	parser.parsed.Reset()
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
	if err := bufferHead(parser.reader); err != nil {
		return err
	}
	if err := parser.parsed.Header.Read(parser.reader); err != nil {
		return err
	}
	if parser.parsed.Header.ContentLength() > MaxBodySize {
		return fasthttp.ErrBodyTooLarge
	}
	if parser.parsed.MayContinue() { // RFC 9110, Section 10.1.1
		if _, err := c.secured.Write([]byte("HTTP/1.1 100 Continue\r\n\r\n")); err != nil {
			return err
		}
	}
	parser.copyHeader(&c.request)
	c.request.borrowBuffer()
	if length := parser.parsed.Header.ContentLength(); length != chunkedLength {
		return parser.appendBody(c, length)
	}
	return parser.readChunks(c)
}

// appendBody grows request.Body as length more bytes arrive. fasthttp would allocate the announced
// length at once, so that a header alone could hold MaxBodySize on every connection.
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

// readChunks implements RFC 9112, Section 7.1. net/http's reader would not refuse a large chunk before it has arrived.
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
			return fasthttp.ErrBodyTooLarge
		}
		if err := p.appendBody(c, int(size)); err != nil {
			return err
		}
		if rest, err := p.readChunkLine(); err != nil || len(rest) > 0 {
			return cmp.Or(err, errChunkLine)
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
		if name, _, ok := bytes.Cut(line, []byte(":")); !ok || !httpguts.ValidHeaderFieldName(string(name)) {
			return errAmbiguousFraming
		}
		size += len(line)
	}
	return bufio.ErrBufferFull
}

func (p *http1Parser) readChunkLine() ([]byte, error) {
	line, err := p.reader.ReadSlice('\n')
	if line = bytes.TrimSuffix(line, []byte("\r\n")); err == nil && bytes.ContainsAny(line, "\r\n") {
		err = errChunkLine
	}
	return line, err
}

func (c *http1Connection) selectErrorStatus(err error) int {
	_, isHeaderTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err)
	switch {
	case isHeaderTooLarge || errors.Is(err, bufio.ErrBufferFull):
		return http.StatusRequestHeaderFieldsTooLarge
	case errors.Is(err, fasthttp.ErrBodyTooLarge):
		return http.StatusRequestEntityTooLarge
	case errors.Is(err, errOverShare):
		return http.StatusServiceUnavailable
	case time.Until(c.readDeadline) <= 0:
		return http.StatusRequestTimeout
	}
	return http.StatusBadRequest
}

// copyHeader leaves no reference to the parser in request. Its strings share one allocation.
func (p *http1Parser) copyHeader(request *Request) {
	header := &p.parsed.Header
	path := header.RequestURI()
	if !bytes.HasPrefix(path, []byte("/")) { // the absolute form of RFC 9112, Section 3.2.2
		path = p.parsed.URI().RequestURI()
	}
	values := [...][]byte{header.Method(), path, header.ContentType(), header.UserAgent(), bytes.Join(header.PeekAll("Accept"), []byte(","))}
	p.text = p.text[:0]
	for _, value := range values {
		p.text = append(p.text, value...)
	}
	text := string(p.text)
	for index, field := range [...]*string{&request.Method, &request.Path, &request.ContentType, &request.UserAgent, &request.Accept} {
		*field, text = text[:len(values[index])], text[len(values[index]):]
	}
}
