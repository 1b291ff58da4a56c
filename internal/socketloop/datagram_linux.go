package socketloop

import (
	"net"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hasSegmentOption reads the option, because gVisor accepts a value for it and then sends all data as one datagram.
func hasSegmentOption(descriptor int) bool {
	value, size := int32(0), uint32(4)
	_, _, code := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.SOL_UDP, unix.UDP_SEGMENT, uintptr(unsafe.Pointer(&value)), uintptr(unsafe.Pointer(&size)), 0)
	return code == 0
}

// trySegmentation sends data as datagrams of size bytes with UDP segmentation offload, so that they pass the kernel's
// stack once. It reports false, and has sent nothing, if the kernel or the route lacks the feature.
func trySegmentation(conn net.Conn, data []byte, size int) (isSupported bool, _ error) {
	c, isInLoop := conn.(*connection)
	if !isInLoop {
		return false, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || !hasSegmentOption(c.descriptor) || setOption(c.descriptor, unix.SOL_UDP, unix.UDP_SEGMENT, int32(size)) != nil {
		return false, nil
	}
	_, code := transferBytes(unix.SYS_SENDTO, c.descriptor, data)
	if err := setOption(c.descriptor, unix.SOL_UDP, unix.UDP_SEGMENT, int32(0)); err != nil {
		return true, os.NewSyscallError("setsockopt", err)
	}
	switch code {
	case 0:
		return true, nil
	case unix.EIO, unix.EINVAL, unix.EAGAIN:
		return false, nil
	}
	return true, os.NewSyscallError("sendto", code)
}
