package httpsserver

import (
	"net/netip"
	"strconv"
	"sync"
)

// Handler answers requests of either HTTP version. It must not keep request.Body or response.
type Handler func(request *Request, response *Response)

// Request holds the parts of a request that ACME uses.
type Request struct {
	Method string
	// Path includes the query, if any.
	Path                           string
	ContentType, Accept, UserAgent string
	Body                           []byte
	Address                        netip.Addr
	// ErrorStatus is 400, 408, 413 or 431 if the request could not be read. The other fields may then be empty.
	ErrorStatus int
}

// Response holds the parts of a response that ACME uses. An empty field is not sent.
type Response struct {
	Status            int
	ContentType       string
	Location          string
	Nonce             string
	CacheControl      string
	Allow             string
	Links             []string
	RetryAfterSeconds int
	Body              []byte

	buffer *[bufferSize]byte
}

// bufferSize holds a standalone certificate with its response header.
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
}

// visitHeaders calls add with each header field except Content-Length.
func (r *Response) visitHeaders(add func(name, value string)) {
	for _, field := range [...][2]string{
		{"Content-Type", r.ContentType},
		{"Replay-Nonce", r.Nonce},
		{"Location", r.Location},
		{"Cache-Control", r.CacheControl},
		{"Allow", r.Allow},
		{"Access-Control-Allow-Origin", "*"}, // RFC 8555, Section 6.1
	} {
		if field[1] != "" {
			add(field[0], field[1])
		}
	}
	if r.RetryAfterSeconds > 0 {
		add("Retry-After", strconv.Itoa(r.RetryAfterSeconds))
	}
	for _, link := range r.Links {
		add("Link", link)
	}
}
