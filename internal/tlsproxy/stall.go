package tlsproxy

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// stallListener returns connections whose writes fail after timeout without progress.
type stallListener struct {
	net.Listener
	timeout time.Duration
}

func (l stallListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return stallConn{conn.(*net.TCPConn), l.timeout}, nil
}

type stallConn struct {
	*net.TCPConn
	timeout time.Duration
}

// writeAttemptCount is the number of attempts that one timeout is divided into. Linux wakes a blocked writer only when a third
// of a send buffer of up to 4 MiB is free, but a new attempt uses any free space.
const writeAttemptCount = 8

func (c stallConn) Write(data []byte) (totalCount int, _ error) {
	for stalledCount := 1; ; stalledCount++ {
		if err := c.SetWriteDeadline(time.Now().Add(c.timeout / writeAttemptCount)); err != nil {
			return totalCount, err
		}
		count, err := c.TCPConn.Write(data[totalCount:])
		if totalCount += count; count > 0 {
			stalledCount = 0
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || stalledCount == writeAttemptCount {
			return totalCount, err
		}
	}
}

// ReadFrom hides that of net.TCPConn, which does not call Write.
func (c stallConn) ReadFrom(reader io.Reader) (int64, error) {
	return io.Copy(struct{ io.Writer }{c}, reader)
}

type stallBodyKey struct{}

// limitStalls returns a handler that bounds each read of the request body and each write to an HTTP/2 stream by timeout.
func limitStalls(next http.Handler, timeout time.Duration) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(writer)
		body := &stallBody{ReadCloser: request.Body, timeout: timeout, controller: controller}
		defer body.detachController()
		if request.ProtoMajor == 2 {
			writer = stallWriter{writer, controller, timeout}
		} else if request.ContentLength != 0 {
			// net/http discards the unread body before it sends a response, also one of the proxy's own.
			body.setDeadline(time.Now().Add(timeout))
		}
		request = request.WithContext(context.WithValue(request.Context(), stallBodyKey{}, body))
		request.Body = body
		next.ServeHTTP(writer, request)
		if request.ProtoMajor == 1 && !hasBodyEnded(request) && !body.hasTimedOut.Load() { // net/http still reads up to 256 KiB of it.
			body.setDeadline(time.Now().Add(timeout))
		}
	})
}

// hasBodyTimedOut reports whether the client stalled in the body of a request that passed limitStalls.
func hasBodyTimedOut(request *http.Request) bool {
	return request.Context().Value(stallBodyKey{}).(*stallBody).hasTimedOut.Load()
}

// hasBodyEnded reports whether the whole body, if any, of a request that passed limitStalls has been read.
func hasBodyEnded(request *http.Request) bool {
	return request.ContentLength == 0 || request.Context().Value(stallBodyKey{}).(*stallBody).hasEnded.Load()
}

// stallBody is a request body whose reads fail after timeout.
type stallBody struct {
	io.ReadCloser
	timeout     time.Duration
	hasTimedOut atomic.Bool
	// hasEnded serves the transport's check for extra bytes, which may come after net/http has closed the body for the
	// response. An error there would abort that response.
	hasEnded atomic.Bool
	mutex    sync.Mutex
	// controller is nil once the handler has returned. The transport may still read then.
	controller *http.ResponseController
}

func (b *stallBody) Read(buffer []byte) (int, error) {
	if b.hasEnded.Load() {
		return 0, io.EOF
	}
	b.setDeadline(time.Now().Add(b.timeout))
	count, err := b.ReadCloser.Read(buffer)
	b.hasEnded.Store(errors.Is(err, io.EOF))
	switch {
	case err == nil || b.hasEnded.Load():
		b.setDeadline(time.Time{})
	case errors.Is(err, os.ErrDeadlineExceeded):
		b.hasTimedOut.Store(true)
	}
	return count, err
}

func (b *stallBody) setDeadline(deadline time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.controller != nil {
		_ = b.controller.SetReadDeadline(deadline) // It fails only on a closed connection, and so does the read.
	}
}

func (b *stallBody) detachController() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.controller = nil
}

// stallWriter resets an HTTP/2 stream whose flow control blocks a write for timeout. stallConn does not see that wait.
type stallWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
	timeout    time.Duration
}

// startTimeout sets the write deadline, and returns the function that clears it. Both fail only on a closed stream.
func (w stallWriter) startTimeout() (stop func()) {
	_ = w.controller.SetWriteDeadline(time.Now().Add(w.timeout))
	return func() { _ = w.controller.SetWriteDeadline(time.Time{}) }
}

func (w stallWriter) Write(data []byte) (int, error) {
	defer w.startTimeout()()
	return w.ResponseWriter.Write(data)
}

// FlushError is the method that http.ResponseController.Flush calls.
func (w stallWriter) FlushError() error {
	defer w.startTimeout()()
	return w.controller.Flush()
}
