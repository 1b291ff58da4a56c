package mirrorclient

import (
	"cmp"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// readTCPState fails for a closed connection.
func readTCPState(connection net.Conn) (tcpState, error) {
	raw, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return tcpState{}, err
	}
	var info *unix.TCPInfo
	controlErr := raw.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if err = cmp.Or(controlErr, err); err != nil {
		return tcpState{}, err
	}
	return tcpState{idleTime: time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond, hasDataInFlight: info.Unacked > 0}, nil
}
