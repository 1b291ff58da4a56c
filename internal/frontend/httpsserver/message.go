package httpsserver

import (
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/admission"
)

// Handler serves requests of either HTTP version. It must not keep request.Body or response.
type Handler func(request *Request, response *Response)

// Request contains the parts of a request that ACME uses.
type Request struct {
	Method string
	// Path includes the query, if any.
	Path                           string
	ContentType, Accept, UserAgent string
	// Body has spare capacity, which the handler may use until ReleaseBody.
	Body    []byte
	Address netip.Addr
	// ErrorStatus is 400, 408, 413, 431 or 503 if the request could not be read. The other fields may then be empty.
	ErrorStatus int
	// WaitTime is how long the server paused before it read the request.
	WaitTime time.Duration
	// Connection is the state of the connection at the controller.
	Connection *admission.Connection
	// The handler sets IsAdmitted if the request has passed the controller. Otherwise its connection pays for it.
	IsAdmitted bool

	buffer *[requestBufferSize]byte
}

// requestBufferSize fits a usual body, and twice as much for decoding it.
const requestBufferSize = 6 << 10

var requestBufferPool = sync.Pool{New: func() any { return new([requestBufferSize]byte) }}

func (r *Request) borrowBuffer() {
	r.buffer = requestBufferPool.Get().(*[requestBufferSize]byte)
	r.Body = r.buffer[:0]
}

// ReleaseBody invalidates Body. A handler calls it before it waits, so that the next request uses
// the same memory while that is still in the processor's cache.
func (r *Request) ReleaseBody() {
	if r.buffer != nil {
		requestBufferPool.Put(r.buffer)
	}
	r.Body, r.buffer = nil, nil
}

// Response contains the parts of a response that ACME uses. An empty field is not sent, and no
// header value may contain a line break.
type Response struct {
	Status       int
	ContentType  string
	Location     string
	Nonce        string
	CacheControl string
	Allow        string
	// IsPreflight adds the fields that allow the methods of Allow in a cross-origin request.
	IsPreflight       bool
	Links             []string
	RetryAfterSeconds int
	Body              []byte

	buffer    *[bufferSize]byte
	linkArray [2]string // backs Links
}

// bufferSize fits a standalone certificate with its response header.
const bufferSize = 20 << 10

var bufferPool = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// BorrowBuffer returns an empty slice to which a large Body can be appended without an allocation.
func (r *Response) BorrowBuffer() []byte {
	if r.buffer == nil {
		r.buffer = bufferPool.Get().(*[bufferSize]byte)
	}
	return r.buffer[:0]
}

func (r *Response) releaseBuffer() {
	if r.buffer != nil {
		bufferPool.Put(r.buffer)
	}
	r.Body, r.buffer = nil, nil
}

// dateCache formats the Date field once per second. Its zero value is ready for concurrent use.
type dateCache struct{ latest atomic.Pointer[formattedDate] }

type formattedDate struct {
	seconds int64
	text    string
}

func (c *dateCache) format(now time.Time) string {
	date := c.latest.Load()
	if date == nil || date.seconds != now.Unix() {
		date = &formattedDate{now.Unix(), now.UTC().Format(http.TimeFormat)}
		c.latest.Store(date)
	}
	return date.text
}

// headerName is the name of a header field in HTTP/1.1, which some clients match exactly, and in HTTP/2.
type headerName struct{ canonical, lowerCase string }

// visitHeaders calls add with each header field except Content-Length and Date.
func (r *Response) visitHeaders(add func(name headerName, value string)) {
	addUnlessEmpty := func(name headerName, value string) {
		if value != "" {
			add(name, value)
		}
	}
	addUnlessEmpty(headerName{"Content-Type", "content-type"}, r.ContentType)
	addUnlessEmpty(headerName{"Replay-Nonce", "replay-nonce"}, r.Nonce)
	addUnlessEmpty(headerName{"Location", "location"}, r.Location)
	addUnlessEmpty(headerName{"Cache-Control", "cache-control"}, r.CacheControl)
	addUnlessEmpty(headerName{"Allow", "allow"}, r.Allow)
	add(headerName{"Access-Control-Allow-Origin", "access-control-allow-origin"}, "*") // RFC 8555, Section 6.1
	add(headerName{"Access-Control-Expose-Headers", "access-control-expose-headers"}, "Link, Location, Replay-Nonce, Retry-After")
	if r.IsPreflight {
		add(headerName{"Access-Control-Allow-Methods", "access-control-allow-methods"}, r.Allow)
		add(headerName{"Access-Control-Allow-Headers", "access-control-allow-headers"}, "*")
		add(headerName{"Access-Control-Max-Age", "access-control-max-age"}, "86400")
	}
	if r.RetryAfterSeconds > 0 {
		add(headerName{"Retry-After", "retry-after"}, strconv.Itoa(r.RetryAfterSeconds))
	}
	for _, link := range r.Links {
		add(headerName{"Link", "link"}, link)
	}
}
