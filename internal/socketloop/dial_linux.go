package socketloop

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

const socketFlags = unix.SOCK_NONBLOCK | unix.SOCK_CLOEXEC

var unspecifiedAddress = &net.TCPAddr{}

// Dial opens a connection that closes with a reset; TIME_WAIT would limit each pair of addresses
// to about 470 connections a second. It takes fewer system calls and packets than net.Dialer (journal/validation-cost.md).
//
// Each connection has a new socket. On a reused one, Linux derives the initial sequence number from the previous connection,
// whose peer could then forge this one's input (journal/fast-path-review.md).
func Dial(ctx context.Context, address netip.AddrPort, timeout time.Duration) (net.Conn, error) {
	target := convertAddress(address)
	descriptor, err := unix.Socket(int(target.family), unix.SOCK_STREAM|socketFlags, 0)
	if err != nil {
		return nil, err
	}
	if err := setOption(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, unix.Linger{Onoff: 1}); err != nil {
		_ = closeSocket(descriptor)
		return nil, err
	}
	c := &connection{descriptor: descriptor, hasWriteEvents: true, local: unspecifiedAddress, remote: net.TCPAddrFromAddrPort(address)}
	if err := c.register(); err != nil {
		return nil, err
	}
	if err := c.connect(ctx, target, timeout); err != nil {
		_ = c.Close()
		return nil, err
	}
	return c, nil
}

// DialUDP opens a connected UDP socket. Each call of Write sends one datagram at once, and each call of Read returns one
// that is not empty, cut to the size of the buffer.
func DialUDP(address netip.AddrPort) (net.Conn, error) {
	target := convertAddress(address)
	descriptor, err := unix.Socket(int(target.family), unix.SOCK_DGRAM|socketFlags, 0)
	if err != nil {
		return nil, err
	}
	if err := connectSocket(descriptor, target); err != nil {
		_ = closeSocket(descriptor)
		return nil, err
	}
	c := &connection{descriptor: descriptor, isDatagram: true, isWritable: true, local: unspecifiedAddress, remote: net.UDPAddrFromAddrPort(address)}
	if err := c.register(); err != nil {
		return nil, err
	}
	return c, nil
}

// connect asks the kernel for the state after each event, because an unconnected socket reports a hangup too. A
// hasHangup that remains from then only costs a read.
func (c *connection) connect(ctx context.Context, target socketAddress, timeout time.Duration) error {
	defer CloseAtEnd(ctx, c)()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	// The request then carries the last acknowledgement of the handshake.
	if err := setOption(c.descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, int32(0)); err != nil {
		return err
	}
	for deadline, isFirst := time.Now().Add(timeout), true; ; isFirst = false {
		// A repeated call returns the result of the first one, or EALREADY while that is pending.
		switch err := connectSocket(c.descriptor, target); {
		case err == nil:
			c.isWritable = true
			return nil
		case !errors.Is(err, unix.EINPROGRESS) && !errors.Is(err, unix.EALREADY):
			return err
		case isFirst: // A peer on this machine has answered already.
			continue
		}
		c.waitForChange(deadline)
		if err := c.checkOpen(deadline); err != nil {
			return err
		}
	}
}
