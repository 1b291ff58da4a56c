package mirrorclient

import (
	"cmp"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// readReceiveIdleTime returns the time since a TCP connection last received data or an acknowledgment. It fails for a closed one.
func readReceiveIdleTime(connection net.Conn) (time.Duration, error) {
	raw, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return 0, err
	}
	var info *unix.TCPInfo
	controlErr := raw.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if err = cmp.Or(controlErr, err); err != nil {
		return 0, err
	}
	return time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond, nil
}
