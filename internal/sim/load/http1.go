package load

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/valyala/fasthttp"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
)

const headEnd = "\r\n\r\n"

// messageBufferPool contains buffers for HTTP messages. The few in use stay in the cache.
var messageBufferPool = sync.Pool{New: func() any { return new(make([]byte, 0, 4096)) }}

func appendRequest(message []byte, host, path, userAgent string, request acmeclient.Request) []byte {
	message = appendStrings(message, request.Method, " ", path, " HTTP/1.1\r\nUser-Agent: ", userAgent, "\r\nHost: ", host)
	if len(request.Body) > 0 {
		message = append(message, "\r\nContent-Type: "+acme.MediaTypeJOSE+"\r\nContent-Length: "...)
		message = strconv.AppendInt(message, int64(len(request.Body)), 10)
	}
	if request.Accept != "" {
		message = appendStrings(message, "\r\nAccept: ", request.Accept)
	}
	return append(append(message, headEnd...), request.Body...)
}

func appendStrings(message []byte, parts ...string) []byte {
	for _, part := range parts {
		message = append(message, part...)
	}
	return message
}

// http1Response is a response with the fields that only its connection needs.
type http1Response struct {
	acmeclient.Response
	closesConnection bool
}

// read replaces r with the next response of reader. It reuses r.Links and r.Body.
func (r *http1Response) read(reader *bufio.Reader, method string) error {
	buffered, _ := reader.Peek(reader.Buffered())
	if end := bytes.Index(buffered, []byte(headEnd)); end >= 0 && method != http.MethodHead {
		if bodySize, isPlain := r.parsePlainHead(buffered[:end]); isPlain {
			_, _ = reader.Discard(end + len(headEnd)) // The bytes are buffered.
			r.Body = slices.Grow(r.Body, bodySize)[:bodySize]
			_, err := io.ReadFull(reader, r.Body)
			return err
		}
	}
	return r.readAnyForm(reader, method)
}

// parsePlainHead reports whether head is that of a successful response with one Content-Length.
func (r *http1Response) parsePlainHead(head []byte) (bodySize int, isPlain bool) {
	statusLine, fields, _ := bytes.Cut(head, []byte("\r\n"))
	switch string(statusLine) {
	case "HTTP/1.1 200 OK":
		r.reset(http.StatusOK)
	case "HTTP/1.1 201 Created":
		r.reset(http.StatusCreated)
	default:
		return 0, false
	}
	lengthCount := 0
	for line := range bytes.SplitSeq(fields, []byte("\r\n")) {
		name, value, isField := bytes.Cut(line, []byte(": "))
		switch string(name) {
		case "Content-Length":
			size, err := strconv.ParseUint(string(value), 10, 31)
			isField, bodySize, lengthCount = err == nil && size <= acmeclient.MaxResponseSize, int(size), lengthCount+1
		case "Replay-Nonce", "Location", "Retry-After", "Link":
			r.addField(string(name), value)
		case "Date", "Content-Type", "Cache-Control", "Access-Control-Allow-Origin", "Access-Control-Expose-Headers":
		default:
			isField = false
		}
		if !isField {
			return 0, false
		}
	}
	return bodySize, lengthCount == 1
}

func (r *http1Response) readAnyForm(reader *bufio.Reader, method string) error {
	received := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(received)
	received.SkipBody = method == http.MethodHead
	if err := received.ReadLimitBody(reader, acmeclient.MaxResponseSize); err != nil {
		return err
	}
	r.reset(received.StatusCode())
	for _, name := range []string{"Replay-Nonce", "Location", "Retry-After", "Link"} {
		for _, value := range received.Header.PeekAll(name) {
			r.addField(name, value)
		}
	}
	r.Body, r.closesConnection = append(r.Body, received.Body()...), received.ConnectionClose()
	return nil
}

func (r *http1Response) reset(statusCode int) {
	*r = http1Response{Response: acmeclient.Response{StatusCode: statusCode, Links: r.Links[:0], Body: r.Body[:0]}}
}

func (r *http1Response) addField(name string, value []byte) {
	switch name {
	case "Replay-Nonce":
		r.Nonce = string(value)
	case "Location":
		r.Location = string(value)
	case "Retry-After":
		r.RetryAfter = string(value)
	case "Link":
		if bytes.Contains(value, []byte("alternate")) || bytes.Contains(value, []byte("next")) { // Most responses have only the index.
			r.Links = append(r.Links, string(value))
		}
	}
}

// challengeRequest is what a site needs of a validation's request.
type challengeRequest struct {
	host, target     string // empty unless it is a GET request
	closesConnection bool
}

// readChallengeRequest reads the head of a request into buffer.
func readChallengeRequest(reader io.Reader, buffer []byte) (request challengeRequest) {
	size := 0
	for !bytes.Contains(buffer[:size], []byte(headEnd)) {
		count, err := reader.Read(buffer[size:])
		if size += count; err != nil || count == 0 {
			return challengeRequest{closesConnection: true}
		}
	}
	head, isGET := strings.CutPrefix(string(buffer[:size]), "GET ")
	for line := range strings.SplitSeq(head, "\r\n") {
		switch name, value, _ := strings.Cut(line, ":"); {
		case isGET && request.host == "" && strings.EqualFold(name, "Host"):
			request.host, _, _ = strings.Cut(strings.TrimSpace(value), ":")
			request.target, _, _ = strings.Cut(head, " ")
		case strings.EqualFold(name, "Connection"):
			request.closesConnection = strings.EqualFold(strings.TrimSpace(value), "close")
		}
	}
	return request
}
