package load

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// configurePorts doubles the connections to one frontend after which a dial becomes slow. Without a
// port range on the socket, Linux tries all 14,000 even ports before the first odd one. With a source
// address, it would also choose the port before it knows the destination.
func configurePorts(_, _ string, raw syscall.RawConn) error {
	const widestRange = 65535<<16 | 1 // The system's range still applies.
	return raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, widestRange) // since Linux 6.3
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
}
