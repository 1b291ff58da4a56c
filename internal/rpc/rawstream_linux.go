package rpc

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawStream permits one Read and one Write at a time.
type rawStream struct{ reads, writes *transfer }

// newRawStream reads and writes a non-blocking socket without notifying the scheduler. After a pause of the process, that
// notification wakes the runtime's monitor thread twice, which costs more than a small frame (journal/batch-period.md).
func newRawStream(conn net.Conn) io.ReadWriter {
	if socket, isSocket := conn.(*net.TCPConn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			return rawStream{newTransfer(raw.Read, unix.SYS_READ, "read"), newTransfer(raw.Write, unix.SYS_WRITE, "write")}
		}
	}
	return conn
}

func (s rawStream) Read(buffer []byte) (int, error) {
	size, err := s.reads.run(buffer)
	if size == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return size, err
}

func (s rawStream) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		var size int
		size, err = s.writes.run(data[total:])
		total += size
	}
	return total, err
}

// transfer contains the arguments and results of one kind of system call, so that a call allocates no closure.
type transfer struct {
	name    string
	poll    func(attempt func(descriptor uintptr) bool) error
	attempt func(descriptor uintptr) (isDone bool)
	buffer  []byte
	size    uintptr
	errno   syscall.Errno
}

func newTransfer(poll func(func(uintptr) bool) error, trap uintptr, name string) *transfer {
	t := &transfer{name: name, poll: poll}
	t.attempt = func(descriptor uintptr) bool {
		for t.errno = unix.EINTR; t.errno == unix.EINTR; {
			t.size, _, t.errno = unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(t.buffer))), uintptr(len(t.buffer))) //nolint:gosec // The conversion is in the argument list.
		}
		return t.errno != unix.EAGAIN
	}
	return t
}

// run repeats the system call until the socket is ready for it.
func (t *transfer) run(buffer []byte) (int, error) {
	t.buffer = buffer
	err := t.poll(t.attempt)
	t.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case t.errno != 0:
		return 0, os.NewSyscallError(t.name, t.errno)
	}
	return int(t.size), nil
}
