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

// Read implements io.Reader.
func (s *requestShare) Read(destination []byte) (int, error) {
	count, err := s.ReadCloser.Read(destination)
	if shareErr := s.addBytes(count); shareErr != nil {
		return 0, shareErr
	}
	return count, err
}

// addBytes charges for bytes that were read or decompressed. It returns an error if the connection is closed.
func (s *requestShare) addBytes(count int) error {
	if s.connection == nil || count == 0 {
		return nil
	}
	s.memorySize.Add(int64(count))
	if err := s.connection.AddMemory(count); err != nil {
		return err
	}
	return s.connection.ContinueRequest(time.Duration(count) * byteCost)
}

// resetMemory replaces the request's charge for memory by size.
func (s *requestShare) resetMemory(size int) {
	if s.connection != nil {
		_ = s.connection.AddMemory(size - int(s.memorySize.Swap(int64(size)))) // A closed connection fails the next read.
	}
}

// protect exempts the connection from the competition, for later requests too.
func (s *requestShare) protect() {
	if s.connection != nil {
		s.connection.Protect()
	}
}
