// Package publichttp serves a log's read-only resources. A Handler is independent of the HTTP
// library: net/http calls it as an http.Handler, and Server calls it at a fraction of that cost
// (journal/reader-http.md).
package publichttp

import (
	"net/http"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/connectionlimit"
)

// writeTimeout bounds how long a slow client holds a response.
const writeTimeout = time.Minute

// CacheNever is the Cache-Control value of every error: a missing resource can exist a moment later.
const CacheNever = "no-store"

// Handler answers GET and HEAD requests. It is called concurrently, and returns within a few seconds.
type Handler func(Request) Response

// Request holds the parts of a request that select a response.
type Request struct {
	// Path is neither decoded nor normalized, so each resource has one path. It excludes the query.
	Path        string
	AcceptsGzip bool
	// Client is charged for the work. It is zero for a server without a connectionlimit.Listener.
	Client admission.Client
}

// Response is the result of a Handler.
type Response struct {
	Status       int
	ContentType  string
	CacheControl string
	// HasEncodings means that the body depends on Request.AcceptsGzip.
	HasEncodings bool
	IsGzip       bool
	// Body is sent as the concatenation of its parts. The parts may be shared between responses, but not the list.
	Body [][]byte
	// OwnedSize is the memory of the parts that are not shared. The client is charged for it until it has read them.
	OwnedSize int
}

// NewResponse returns a response with status 200.
func NewResponse(contentType, cacheControl string, body ...[]byte) Response {
	return Response{Status: http.StatusOK, ContentType: contentType, CacheControl: cacheControl, Body: body}
}

// NewError returns an error response with a one-line message.
func NewError(status int, message string) Response {
	return Response{Status: status, ContentType: "text/plain; charset=utf-8", CacheControl: CacheNever, Body: [][]byte{[]byte(message + "\n")}}
}

func (h Handler) buildResponse(client admission.Client, method, path, acceptEncoding string) Response {
	if method != http.MethodGet && method != http.MethodHead {
		return NewError(http.StatusMethodNotAllowed, "the log is read with GET or HEAD")
	}
	return h(Request{Path: path, AcceptsGzip: acceptsGzip(acceptEncoding), Client: client})
}

// acceptsGzip reports whether acceptEncoding lists gzip with a weight above zero (RFC 9110, Section 12.5.3).
func acceptsGzip(acceptEncoding string) bool {
	for coding := range strings.SplitSeq(strings.ToLower(acceptEncoding), ",") {
		name, weight, hasWeight := strings.Cut(coding, ";")
		if strings.TrimSpace(name) == "gzip" {
			return !hasWeight || strings.Trim(weight, " \tq=0.") != ""
		}
	}
	return false
}

// visitHeaders calls set with each header field except Content-Length and Date.
func (r *Response) visitHeaders(set func(name, value string)) {
	set("Content-Type", r.ContentType)
	set("Cache-Control", r.CacheControl)
	set("Access-Control-Allow-Origin", "*")
	if r.HasEncodings {
		set("Vary", "Accept-Encoding")
	}
	if r.IsGzip {
		set("Content-Encoding", "gzip")
	}
	switch r.Status {
	case http.StatusMethodNotAllowed:
		set("Allow", "GET, HEAD")
	case http.StatusServiceUnavailable:
		set("Retry-After", "1")
	}
}

func (r *Response) countBodyBytes() (size int) {
	for _, part := range r.Body {
		size += len(part)
	}
	return size
}

// chargeMemory adds the memory of the body to connection, or with the sign -1 removes it. The write to an evicted
// connection fails.
func (r *Response) chargeMemory(connection *connectionlimit.Connection, sign int) {
	const partSize = 24 // a slice header
	if size := r.OwnedSize + partSize*max(len(r.Body)-1, 0); size > 0 {
		_ = connection.AddMemory(sign * size)
	}
}

// TrimBasePath removes from path the path of the first of baseURLs that contains it. A proxy may have done so already.
func TrimBasePath(path string, baseURLs ...string) string {
	for _, baseURL := range baseURLs {
		_, address, _ := strings.Cut(baseURL, "://")
		if start := strings.IndexByte(address, '/'); start >= 0 {
			if rest, found := strings.CutPrefix(path, address[start:]); found && strings.HasPrefix(rest, "/") {
				return rest
			}
		}
	}
	return path
}
