// Package socketloop provides connections whose input one event loop reads in batches. The runtime's poller wakes a
// thread for each packet, and each goroutine then enters the kernel with cold caches. The loop instead receives all
// that has arrived once per tick, and resumes the readers together (journal/frontend-loop.md). Under a light load it
// does not tick, and adds no delay.
//
// Only Linux has the loop. On other systems the connections are those of package net.
package socketloop

import (
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

var isCPUScarce atomic.Pointer[func() bool]

// SetCPUMeter makes the loop tick less often while isScarce returns true.
func SetCPUMeter(isScarce func() bool) { isCPUScarce.Store(&isScarce) }

var fixedInterval atomic.Int64 // time.Duration, or 0

// FixTickInterval replaces the intervals of this process, whose defaults suit a frontend.
func FixTickInterval(interval time.Duration) { fixedInterval.Store(int64(interval)) }

// WriteDatagrams sends data, which holds up to 64 datagrams of size bytes each, on a UDP socket.
func WriteDatagrams(conn net.Conn, data []byte, size int) error {
	if len(data) > size {
		if isSupported, err := trySegmentation(conn, data, size); isSupported {
			return err
		}
	}
	for datagram := range slices.Chunk(data, size) {
		if _, err := conn.Write(datagram); err != nil {
			return err
		}
	}
	return nil
}

// CloseAtEnd closes conn when ctx ends, unless stop was called. It costs nothing with a context that cannot end.
func CloseAtEnd(ctx context.Context, conn io.Closer) (stop func() bool) {
	if ctx.Done() == nil {
		return func() bool { return true }
	}
	return context.AfterFunc(ctx, func() { _ = conn.Close() })
}
