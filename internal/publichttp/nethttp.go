package publichttp

import (
	"bufio"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// writeBufferSize holds a checkpoint or a typical entry bundle with its response header.
const writeBufferSize = 32 << 10

// ServeHTTP implements http.Handler.
func (h Handler) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	response := h.buildResponse(request.Method, request.URL.EscapedPath(), strings.Join(request.Header.Values("Accept-Encoding"), ","))
	defer response.releaseBody()
	size := response.countBodyBytes()
	response.visitHeaders(w.Header().Set)
	w.Header().Set("Content-Length", strconv.Itoa(size))
	w.WriteHeader(response.Status)

	// A ResponseWriter without a connection has no deadline, and a client that left needs no reply.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
	var body io.Writer = w
	if len(response.Body) > 1 { // net/http would make a system call for every 4 KiB of small parts
		buffer := bufio.NewWriterSize(w, min(size, writeBufferSize))
		defer buffer.Flush()
		body = buffer
	}
	for _, part := range response.Body {
		_, _ = body.Write(part)
	}
}
