package validation

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// socketConn is a TCP socket in the runtime's network poller.
type socketConn struct {
	*os.File
	remote netip.AddrPort
}

// LocalAddr is unspecified, because reading it costs a system call and nothing uses it.
func (*socketConn) LocalAddr() net.Addr { return &net.TCPAddr{} }

func (c *socketConn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }

// dialTCP opens a connection that closes with a reset; TIME_WAIT would limit each pair of addresses
// to about 470 connections a second. It takes fewer system calls, packets and goroutine switches
// than net.Dialer (journal/validation-cost.md).
func dialTCP(ctx context.Context, address netip.AddrPort, timeout time.Duration) (net.Conn, error) {
	family, target := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Addr: address.Addr().As16(), Port: int(address.Port())})
	if address.Addr().Is4() {
		family, target = unix.AF_INET, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}
	}
	descriptor, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if errors.Is(err, unix.EAFNOSUPPORT) { // The kernel has no IPv6.
		return nil, errors.Join(errNoRoute, err)
	}
	if err != nil {
		return nil, err
	}
	if err := startConnecting(descriptor, target); err != nil {
		_ = unix.Close(descriptor)
		return nil, err
	}
	conn := &socketConn{File: os.NewFile(uintptr(descriptor), "socket"), remote: address}
	if _, err := unix.Getpeername(descriptor); err == nil {
		return conn, nil
	}
	if err := conn.waitUntilConnected(ctx, timeout); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

func startConnecting(descriptor int, target unix.Sockaddr) error {
	if err := unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}); err != nil {
		return err
	}
	// The request then carries the last acknowledgement of the handshake.
	if err := unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0); err != nil {
		return err
	}
	switch err := unix.Connect(descriptor, target); {
	case errors.Is(err, unix.EINPROGRESS), errors.Is(err, unix.EINTR): // An interrupted connect continues in the background.
		return nil
	// A router's ICMP error has the same numbers, but arrives only after connect has returned.
	case errors.Is(err, unix.ENETUNREACH), errors.Is(err, unix.EHOSTUNREACH), errors.Is(err, unix.ENETDOWN), errors.Is(err, unix.EADDRNOTAVAIL),
		errors.Is(err, unix.EINVAL), errors.Is(err, unix.EACCES): // from a route of type blackhole or prohibit
		return errors.Join(errNoRoute, err)
	default:
		return err
	}
}

func (c *socketConn) waitUntilConnected(ctx context.Context, timeout time.Duration) error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	if err := c.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = c.Close() })()
	var connectErr error
	// The poller can report readiness spuriously, so each call asks the socket for its state.
	err = raw.Write(func(descriptor uintptr) (isFinished bool) {
		if _, err := unix.Getpeername(int(descriptor)); err == nil {
			return true
		}
		var code int
		if code, connectErr = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_ERROR); code != 0 {
			connectErr = unix.Errno(code)
		}
		return connectErr != nil
	})
	return errors.Join(err, connectErr)
}
