package mirror

import (
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/connectionlimit"
)

// byteCost is the CPU time to decode and hash a byte of a request, or to verify the signature that it belongs to.
const byteCost = 20 * time.Nanosecond

// requestShare is the body of a POST request. It charges the client's address for the bytes that the request adds.
//
// No caller is authenticated, and all that a CA sends is public soon afterwards. So a connection competes with the
// public for memory and CPU time, until it delivers a checkpoint or entries that are new to the mirror.
type requestShare struct {
	io.ReadCloser
	connection *connectionlimit.Connection // nil without a socket; nothing is charged then
	memorySize atomic.Int64                // An upload reads ahead on another goroutine.
}

// getShare returns the share that Mirror.callHandler gave a POST request.
func getShare(request *http.Request) *requestShare { return request.Body.(*requestShare) }

// Read implements io.Reader for a caller that keeps the whole body in memory.
func (s *requestShare) Read(destination []byte) (int, error) {
	count, err := s.readUnbuffered(destination)
	s.addMemory(count)
	return count, err
}

// readUnbuffered is Read for a caller that charges for its own buffers.
func (s *requestShare) readUnbuffered(destination []byte) (int, error) {
	count, err := s.ReadCloser.Read(destination)
	if shareErr := s.addWork(count); shareErr != nil {
		return 0, shareErr
	}
	return count, err
}

// addWork charges the CPU time of bytes that were read or decompressed. It returns an error if the connection is closed.
func (s *requestShare) addWork(byteCount int) error {
	if s.connection == nil || byteCount == 0 {
		return nil
	}
	return s.connection.ContinueRequest(time.Duration(byteCount) * byteCost)
}

// addMemory changes the request's charge for memory. If that evicts the connection, the next addWork fails.
func (s *requestShare) addMemory(change int) {
	if s.connection != nil && change != 0 {
		s.memorySize.Add(int64(change))
		_ = s.connection.AddMemory(change)
	}
}

func (s *requestShare) releaseMemory() { s.addMemory(-int(s.memorySize.Load())) }

// protect exempts the connection from the competition, for later requests too.
func (s *requestShare) protect() {
	if s.connection != nil {
		s.connection.Protect()
	}
}
