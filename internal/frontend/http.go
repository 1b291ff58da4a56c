package frontend

import (
	"io"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"time"
)

const (
	readTimeout  = 5 * time.Second
	writeTimeout = responseTimeout + 10*time.Second
)

// ServeHTTP implements http.Handler.
func (f *Frontend) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	e := &exchange{
		method: request.Method, path: request.URL.RequestURI(), startTime: time.Now(),
		contentType: request.Header.Get("Content-Type"), userAgent: request.UserAgent(),
		accept: strings.Join(request.Header.Values("Accept"), ","),
	}
	if address, err := netip.ParseAddrPort(request.RemoteAddr); err == nil {
		e.address = address.Addr().Unmap()
	}
	// A failure to set a deadline means that the connection is closed, which reads and writes report.
	controller := http.NewResponseController(writer)
	_ = controller.SetReadDeadline(e.startTime.Add(readTimeout))
	_ = controller.SetWriteDeadline(e.startTime.Add(writeTimeout))
	e.body, e.bodyError = io.ReadAll(http.MaxBytesReader(writer, request.Body, MaxBodySize))

	f.serve(e)

	f.visitHeaders(e, writer.Header().Add)
	if e.response.status != http.StatusNoContent {
		writer.Header().Set("Content-Length", strconv.Itoa(len(e.response.body)))
	}
	writer.WriteHeader(e.response.status)
	_, _ = writer.Write(e.response.body)
}

// visitHeaders calls add with each header field of the response.
func (f *Frontend) visitHeaders(e *exchange, add func(name, value string)) {
	r := &e.response
	for _, field := range [...][2]string{
		{"Content-Type", r.contentType},
		{"Replay-Nonce", r.nonce},
		{"Location", r.location},
		{"Cache-Control", r.cacheControl},
		{"Allow", r.allow},
	} {
		if field[1] != "" {
			add(field[0], field[1])
		}
	}
	if r.retryAfterSeconds > 0 {
		add("Retry-After", strconv.Itoa(r.retryAfterSeconds))
	}
	for _, link := range r.links {
		add("Link", link)
	}
	if e.path != pathDirectory {
		add("Link", formatLink(f.config.BaseURL+pathDirectory, "index"))
	}
	add("Access-Control-Allow-Origin", "*") // RFC 8555, Section 6.1
}
