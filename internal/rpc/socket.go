package rpc

import (
	"bufio"
	"io"
	"net"
	"sync"
)

// socketBufferBytes is the size of a read or write, where TLS would make one for each record of 16 KiB.
const socketBufferBytes = 128 << 10

// bufferedSocket is the transport below TLS.
type bufferedSocket struct {
	net.Conn
	reader io.Reader
	writer io.Writer
	onRead func(byteCount int)

	// mutex guards the fields below, because TLS also writes while it reads.
	mutex       sync.Mutex
	isBuffering bool
	unsent      []byte
}

func newBufferedSocket(raw net.Conn, onRead func(byteCount int)) *bufferedSocket {
	stream := newRawStream(raw)
	return &bufferedSocket{Conn: raw, reader: stream, writer: stream, onRead: onRead}
}

func (s *bufferedSocket) enableReadBuffer() {
	s.reader = bufio.NewReaderSize(s.reader, socketBufferBytes)
}

func (s *bufferedSocket) Read(buffer []byte) (int, error) {
	size, err := s.reader.Read(buffer)
	if size > 0 {
		s.onRead(size)
	}
	return size, err
}

// startBuffering delays writes until flush, or until they have socketBufferBytes.
func (s *bufferedSocket) startBuffering() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isBuffering = true
}

func (s *bufferedSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsent = append(s.unsent, data...)
	if s.isBuffering && len(s.unsent) < socketBufferBytes {
		return len(data), nil
	}
	if err := s.writeUnsent(); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (s *bufferedSocket) flush() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isBuffering = false
	return s.writeUnsent()
}

// writeUnsent requires the mutex.
func (s *bufferedSocket) writeUnsent() error {
	_, err := s.writer.Write(s.unsent)
	s.unsent = s.unsent[:0]
	return err
}
