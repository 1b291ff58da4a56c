package testdns

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	tcpReadBufferSize = 16 << 10
	// maxUnsentSize is the number of bytes above which a connection's further responses are dropped.
	maxUnsentSize = 4 << 20
)

// tcpOutput collects the responses of one connection, so that many share a write, and a client that does not read
// delays no other. They may leave in another order than their queries came (RFC 7766, Section 6.2.1.1).
type tcpOutput struct {
	flushRequests chan struct{} // has room for one

	mutex  sync.Mutex
	unsent []byte
}

type tcpResponse struct {
	output  *tcpOutput
	message []byte
}

// addResponse copies message, which may be empty for no response.
func (o *tcpOutput) addResponse(message []byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(message) > 0 && len(o.unsent) < maxUnsentSize {
		o.unsent = append(binary.BigEndian.AppendUint16(o.unsent, uint16(len(message))), message...)
	}
}

func (o *tcpOutput) requestFlush() {
	select {
	case o.flushRequests <- struct{}{}:
	default:
	}
}

// writeResponses returns after a failed write, or when ctx has ended and the collected responses are written.
func (o *tcpOutput) writeResponses(ctx context.Context, conn net.Conn) {
	var buffer []byte
	for isLast := false; !isLast; {
		select {
		case <-ctx.Done():
			isLast = true
		case <-o.flushRequests:
		}
		o.mutex.Lock()
		buffer, o.unsent = o.unsent, buffer[:0]
		o.mutex.Unlock()
		if len(buffer) == 0 {
			continue
		}
		if _, err := conn.Write(buffer); err != nil {
			return
		}
	}
}

func sendTCPResponses(responses []tcpResponse) {
	for _, response := range responses {
		response.output.addResponse(response.message)
	}
	for _, response := range responses {
		response.output.requestFlush()
	}
}

func (s *Server) acceptTCP(ctx context.Context) {
	delayed := startDelayQueue(ctx, s, sendTCPResponses)
	for {
		conn, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			continue
		}
		output := &tcpOutput{flushRequests: make(chan struct{}, 1)}
		readCtx, endReading := context.WithCancel(ctx)
		s.workers.Go(func() {
			defer endReading()
			s.readTCPQueries(readCtx, conn, output, delayed)
		})
		s.workers.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			output.writeResponses(readCtx, conn)
		})
	}
}

// readTCPQueries returns when conn has ended, or was idle for tcpIdleTimeout.
func (s *Server) readTCPQueries(ctx context.Context, conn net.Conn, output *tcpOutput, delayed *delayQueue[tcpResponse]) {
	reader, nameBuffer := bufio.NewReaderSize(conn, tcpReadBufferSize), make([]byte, maxNameSize)
	var length [2]byte
	var query, response []byte
	hasUnflushedResponse := false
	// readFull flushes before it may block.
	readFull := func(buffer []byte) bool {
		if reader.Buffered() < len(buffer) {
			if hasUnflushedResponse {
				output.requestFlush()
			}
			hasUnflushedResponse = false
			_ = conn.SetDeadline(time.Now().Add(tcpIdleTimeout)) // After an error, the read fails too.
		}
		_, err := io.ReadFull(reader, buffer)
		return err == nil
	}
	for readFull(length[:]) {
		size := int(binary.BigEndian.Uint16(length[:]))
		query = slices.Grow(query[:0], size)[:size]
		if !readFull(query) {
			return
		}
		authority, delay := s.routeQuery(nameBuffer, query)
		if authority.IsValid() {
			forwarded := bytes.Clone(query)
			s.workers.Go(func() { sendTCPResponses([]tcpResponse{{output, forwardQuery(ctx, authority, forwarded)}}) })
			continue
		}
		response = s.buildResponse(response, nameBuffer, query, true)
		if delay > 0 {
			delayed.addResponse(tcpResponse{output, bytes.Clone(response)}, delay)
		} else {
			output.addResponse(response)
			hasUnflushedResponse = true
		}
	}
}
