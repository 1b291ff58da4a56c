package httpsserver

import (
	"bufio"
	"bytes"
	"errors"

	"golang.org/x/net/http/httpguts"
)

var errAmbiguousFraming = errors.New("the request has ambiguous framing")

// bufferHead reads until reader holds a complete request head, and consumes nothing. It refuses the forms that fasthttp
// accepts but a proxy may delimit differently (RFC 9112, Sections 2.2, 5 and 6): a line that does not end with CRLF, an
// invalid field name or a folded field, a transfer coding other than chunked, and two fields that delimit the body.
func bufferHead(reader *bufio.Reader) error {
	hasRequestLine, framingFieldCount := false, 0
	for offset := 0; ; {
		rawLine, err := peekLine(reader, offset)
		if err != nil {
			return err
		}
		offset += len(rawLine)
		line, isValid := bytes.CutSuffix(rawLine, []byte("\r\n"))
		name, value, _ := bytes.Cut(line, []byte(":"))
		switch {
		case !hasRequestLine:
			hasRequestLine = len(bytes.TrimLeft(line, "\r\n")) > 0
			isValid = isValid || !hasRequestLine
		case len(line) == 0:
			return nil
		case !httpguts.ValidHeaderFieldName(string(name)):
			isValid = false
		case bytes.EqualFold(name, []byte("transfer-encoding")):
			framingFieldCount++
			isValid = isValid && bytes.EqualFold(bytes.Trim(value, " \t"), []byte("chunked"))
		case bytes.EqualFold(name, []byte("content-length")):
			framingFieldCount++
		}
		if !isValid || framingFieldCount > 1 {
			return errAmbiguousFraming
		}
	}
}

// peekLine returns the bytes of reader from offset through the next line feed, or bufio.ErrBufferFull.
func peekLine(reader *bufio.Reader, offset int) ([]byte, error) {
	for searchedSize := offset; ; searchedSize = reader.Buffered() {
		if searchedSize == reader.Size() {
			return nil, bufio.ErrBufferFull
		}
		if _, err := reader.Peek(searchedSize + 1); err != nil {
			return nil, err
		}
		buffered, _ := reader.Peek(reader.Buffered())
		if index := bytes.IndexByte(buffered[searchedSize:], '\n'); index >= 0 {
			return buffered[offset : searchedSize+index+1], nil
		}
	}
}
