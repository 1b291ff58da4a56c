package connectionlimit

import (
	"golang.org/x/sys/unix"
)

// IsClosedByPeer reports whether the client has closed or reset the connection. Unlike a read, it
// shows that while earlier input is still unread.
func (c *Connection) IsClosedByPeer() bool {
	raw, err := c.Conn.(socket).SyscallConn()
	if err != nil {
		return true
	}
	var readyCount int
	err = raw.Control(func(descriptor uintptr) {
		readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
	})
	return err != nil || readyCount > 0
}
