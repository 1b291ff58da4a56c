package connectionlimit

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// IsClosedByPeer reports whether the client has closed or reset the connection. Unlike a read, it
// shows that while earlier input is still unread.
func (c *Connection) IsClosedByPeer() bool {
	raw, err := c.Conn.(socket).SyscallConn()
	if err != nil {
		return true
	}
	var readyCount uintptr
	var code unix.Errno
	err = raw.Control(func(descriptor uintptr) {
		// unix.Poll would tell the scheduler, which then wakes its monitor thread.
		request, timeout := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLRDHUP}, unix.Timespec{}
		readyCount, _, code = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	})
	return err != nil || code == 0 && readyCount > 0
}
