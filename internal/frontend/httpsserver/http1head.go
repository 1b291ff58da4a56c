package httpsserver

import (
	"bufio"
	"bytes"
	"errors"
	"math"
	"net/url"
	"strconv"

	"golang.org/x/net/http/httpguts"
)

var (
	errMalformed    = errors.New("the request is malformed, or a proxy could find its end elsewhere")
	errBodyTooLarge = errors.New("the body exceeds MaxBodySize")
)

// The indexes of requestHead.texts.
const (
	methodText = iota
	pathText
	contentTypeText
	userAgentText
	acceptText
	textCount
)

// requestHead contains what the server needs of a request line and its header fields.
type requestHead struct {
	texts [textCount][]byte
	// framingFieldCount counts Content-Length and Transfer-Encoding.
	contentLength, framingFieldCount, hostCount    int
	isHTTP11, isChunked, hasClose, expectsContinue bool
}

// read implements RFC 9112, Sections 2 to 6 in one pass. It rejects the forms that recipients delimit differently: a line
// that does not end with CRLF, a folded field, a transfer coding other than chunked, and two fields that delimit the body.
func (h *requestHead) read(reader *bufio.Reader) error {
	*h = requestHead{texts: h.texts}
	for index, text := range h.texts {
		h.texts[index] = text[:0]
	}
	for size, hasRequestLine := 0, false; ; {
		raw, err := reader.ReadSlice('\n')
		if size += len(raw); size > MaxHeaderSize {
			return bufio.ErrBufferFull
		}
		line, hasCRLF := bytes.CutSuffix(raw, []byte("\r\n"))
		switch {
		case err != nil:
		case !hasRequestLine && len(bytes.TrimLeft(line, "\r\n")) == 0:
		case !hasCRLF || hasControlByte(line):
			err = errMalformed
		case !hasRequestLine:
			hasRequestLine, err = true, h.parseRequestLine(line)
		case len(line) > 0:
			err = h.parseField(line)
		default:
			return h.checkFields()
		}
		if err != nil {
			return err
		}
	}
}

func (h *requestHead) parseRequestLine(line []byte) error {
	method, rest, _ := bytes.Cut(line, []byte(" "))
	target, version, _ := bytes.Cut(rest, []byte(" "))
	if h.isHTTP11 = string(version) == "HTTP/1.1"; !h.isHTTP11 && string(version) != "HTTP/1.0" || !isToken(method) || len(target) == 0 {
		return errMalformed
	}
	if target[0] != '/' { // the absolute form of RFC 9112, Section 3.2.2
		parsed, err := url.ParseRequestURI(string(target))
		if err != nil {
			return err
		}
		target = []byte(parsed.RequestURI())
	}
	h.setText(methodText, method)
	h.setText(pathText, target)
	return nil
}

func (h *requestHead) setText(index int, value []byte) {
	h.texts[index] = append(h.texts[index][:0], value...)
}

func (h *requestHead) parseField(line []byte) error {
	name, value, ok := splitField(line)
	switch {
	case !ok:
		return errMalformed
	case hasName(name, "host"):
		h.hostCount++
	case hasName(name, "content-type"):
		h.setText(contentTypeText, value)
	case hasName(name, "user-agent"):
		h.setText(userAgentText, value)
	case hasName(name, "accept"):
		if len(h.texts[acceptText]) > 0 {
			h.texts[acceptText] = append(h.texts[acceptText], ',')
		}
		h.texts[acceptText] = append(h.texts[acceptText], value...)
	case hasName(name, "content-length"):
		length, err := strconv.ParseUint(string(value), 10, 63)
		h.contentLength, h.framingFieldCount = int(min(length, math.MaxInt32)), h.framingFieldCount+1
		return err
	case hasName(name, "transfer-encoding"):
		if h.isChunked, h.framingFieldCount = true, h.framingFieldCount+1; !h.isHTTP11 || !hasName(value, "chunked") {
			return errMalformed
		}
	case hasName(name, "connection"):
		h.hasClose = h.hasClose || httpguts.HeaderValuesContainsToken([]string{string(value)}, "close")
	case hasName(name, "expect"): // RFC 9110, Section 10.1.1
		h.expectsContinue = h.isHTTP11 && hasName(value, "100-continue")
	}
	return nil
}

func (h *requestHead) checkFields() error {
	switch {
	case h.framingFieldCount > 1 || h.hostCount > 1 || h.isHTTP11 && h.hostCount == 0:
		return errMalformed
	case h.contentLength > MaxBodySize:
		return errBodyTooLarge
	}
	return nil
}

// copyTo leaves no reference to h in request. Its strings share one allocation.
func (h *requestHead) copyTo(request *Request) {
	joined := make([]byte, 0, 256)
	for _, text := range &h.texts {
		joined = append(joined, text...)
	}
	rest := string(joined)
	for index, field := range [textCount]*string{&request.Method, &request.Path, &request.ContentType, &request.UserAgent, &request.Accept} {
		*field, rest = rest[:len(h.texts[index])], rest[len(h.texts[index]):]
	}
}

// splitField reports false unless line starts with a token and a colon.
func splitField(line []byte) (name, value []byte, ok bool) {
	name, value, ok = bytes.Cut(line, []byte(":"))
	return name, bytes.Trim(value, " \t"), ok && isToken(name)
}

func isToken(text []byte) bool {
	for _, character := range text {
		if !httpguts.IsTokenRune(rune(character)) {
			return false
		}
	}
	return len(text) > 0
}

func hasControlByte(line []byte) bool {
	for _, character := range line {
		if character < ' ' && character != '\t' || character == 0x7f {
			return true
		}
	}
	return false
}

// hasName compares without case. The equal length excludes the Unicode letters that fold to ASCII.
func hasName(token []byte, name string) bool {
	return len(token) == len(name) && bytes.EqualFold(token, []byte(name))
}
