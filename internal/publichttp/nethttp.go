package publichttp

import (
	"bufio"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/connectionlimit"
)

// writeBufferSize holds a checkpoint or a typical entry bundle with its response header.
const writeBufferSize = 32 << 10

// ServeHTTP implements http.Handler.
func (h Handler) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var client admission.Client
	connection := connectionlimit.FindConnection(request)
	if connection != nil {
		client = connection.Client
	}
	response := h.buildResponse(client, request.Method, request.URL.EscapedPath(), strings.Join(request.Header.Values("Accept-Encoding"), ","))
	if connection != nil {
		response.chargeMemory(connection, 1)
		defer response.chargeMemory(connection, -1)
	}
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
