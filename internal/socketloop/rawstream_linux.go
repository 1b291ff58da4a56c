package socketloop

import (
	"io"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

type rawStream struct{ raw syscall.RawConn }

// NewRawStream reads and writes a socket or pipe that is in the runtime's poller without notifying the scheduler. After a
// pause of the process that notification wakes the runtime's monitor thread twice, which costs more than a small
// message (journal/wake-ups.md).
func NewRawStream(stream io.ReadWriter) io.ReadWriter {
	if polled, hasDescriptor := stream.(syscall.Conn); hasDescriptor {
		if raw, err := polled.SyscallConn(); err == nil {
			return rawStream{raw}
		}
	}
	return stream
}

func (s rawStream) Read(buffer []byte) (size int, err error) {
	size, err = transfer(s.raw.Read, unix.SYS_READ, "read", buffer)
	if size == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return size, err
}

func (s rawStream) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		var size int
		size, err = transfer(s.raw.Write, unix.SYS_WRITE, "write", data[total:])
		total += size
	}
	return total, err
}

// transfer repeats a system call until the socket is ready for it.
func transfer(poll func(func(uintptr) bool) error, trap uintptr, name string, buffer []byte) (int, error) {
	var size uintptr
	var errno syscall.Errno
	if err := poll(func(descriptor uintptr) bool {
		for errno = unix.EINTR; errno == unix.EINTR; {
			size, _, errno = unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		}
		return errno != unix.EAGAIN
	}); err != nil {
		return 0, err
	}
	if errno != 0 {
		return 0, os.NewSyscallError(name, errno)
	}
	return int(size), nil
}
