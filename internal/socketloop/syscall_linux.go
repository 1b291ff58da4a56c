package socketloop

import (
	"encoding/binary"
	"net"
	"net/netip"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These system calls never block, and so are never interrupted either. Unlike those of package unix they do not tell the
// scheduler, which would wake the runtime's monitor thread after each pause and keep it polling every millisecond.

func convertErrno(code unix.Errno) error {
	if code == 0 {
		return nil
	}
	return code
}

func transferBytes(call uintptr, descriptor int, data []byte) (int, unix.Errno) {
	count, _, code := unix.RawSyscall6(call, uintptr(descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	return int(count), code
}

func setOption[Value int32 | unix.Linger](descriptor int, level, name uintptr, value Value) error {
	_, _, code := unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(descriptor), level, name, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
	return convertErrno(code)
}

// delayAcknowledgements lets the next output of a TCP socket carry them, if that follows within 40 ms.
func delayAcknowledgements(descriptor int) error {
	return setOption(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, int32(0))
}

func closeSocket(descriptor int) error {
	_, _, code := unix.RawSyscall(unix.SYS_CLOSE, uintptr(descriptor), 0, 0)
	return convertErrno(code)
}

// pollEvents returns the number of events. With valid arguments and no timeout, the call does not fail.
func pollEvents(descriptor int, events *[maxEventCount]unix.EpollEvent) int {
	count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(events)), maxEventCount, 0, 0, 0)
	return max(int(count), 0)
}

// socketAddress has the layout of sockaddr_in6. In a sockaddr_in, the address is in the place of flowInfo.
type socketAddress struct {
	family   uint16
	port     [2]byte
	flowInfo [4]byte
	address  [16]byte
	scopeID  uint32
}

func convertAddress(address netip.AddrPort) socketAddress {
	host := address.Addr().Unmap()
	converted := socketAddress{family: unix.AF_INET6}
	if host.Is4() {
		converted.family, converted.flowInfo = unix.AF_INET, host.As4()
	} else {
		converted.address, converted.scopeID = host.As16(), findZoneIndex(host.Zone())
	}
	binary.BigEndian.PutUint16(converted.port[:], address.Port())
	return converted
}

// findZoneIndex returns the index of the interface that an IPv6 zone names, or 0.
func findZoneIndex(zone string) uint32 {
	if zone == "" {
		return 0
	}
	if found, err := net.InterfaceByName(zone); err == nil {
		return uint32(found.Index)
	}
	index, _ := strconv.ParseUint(zone, 10, 32)
	return uint32(index)
}

func connectSocket(descriptor int, target socketAddress) error {
	_, _, code := unix.RawSyscall(unix.SYS_CONNECT, uintptr(descriptor), uintptr(unsafe.Pointer(&target)), unsafe.Sizeof(target))
	return convertErrno(code)
}

func acceptSocket(listener int) (descriptor int, source netip.AddrPort, _ error) {
	var peer socketAddress
	size := uint32(unsafe.Sizeof(peer))
	accepted, _, code := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(listener), uintptr(unsafe.Pointer(&peer)), uintptr(unsafe.Pointer(&size)), socketFlags, 0, 0)
	host := netip.AddrFrom16(peer.address)
	if peer.family == unix.AF_INET {
		host = netip.AddrFrom4(peer.flowInfo)
	}
	return int(accepted), netip.AddrPortFrom(host, binary.BigEndian.Uint16(peer.port[:])), convertErrno(code)
}
