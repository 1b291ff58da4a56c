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

// Dial opens a connection that closes with a reset; TIME_WAIT would limit each pair of addresses
// to about 470 connections a second. It takes fewer system calls and packets than net.Dialer (journal/validation-cost.md).
//
// Each connection has a new socket. On a reused one, Linux derives the initial sequence number from the previous connection,
// whose peer could then forge this one's input (journal/fast-path-review.md).
func Dial(ctx context.Context, address netip.AddrPort, timeout time.Duration) (net.Conn, error) {
	c, err := openSocket(address, unix.SOCK_STREAM)
	if err != nil {
		return nil, err
	}
	if err := c.connect(ctx, timeout); err != nil {
		_ = c.Close()
		return nil, err
	}
	return c, nil
}

// DialUDP opens a connected UDP socket. Each call of Write sends one datagram at once, and each call of Read returns one
// that is not empty, truncated to the size of the buffer.
func DialUDP(address netip.AddrPort) (net.Conn, error) {
	c, err := openSocket(address, unix.SOCK_DGRAM)
	if err != nil {
		return nil, err
	}
	if err := connectSocket(c.descriptor, convertAddress(address)); err != nil {
		_ = c.Close()
		return nil, err
	}
	return c, nil
}

func openSocket(remote netip.AddrPort, socketType int) (*connection, error) {
	descriptor, err := unix.Socket(int(convertAddress(remote).family), socketType|socketFlags, 0)
	if errors.Is(err, unix.EAFNOSUPPORT) { // The kernel has no IPv6.
		return nil, errors.Join(ErrNoRoute, err)
	}
	if err != nil {
		return nil, err
	}
	c, err := newConnection(descriptor, nil, remote)
	if err == nil {
		c.isDatagram, c.input.isReady = socketType == unix.SOCK_DGRAM, false
	}
	return c, err
}

func (c *connection) connect(ctx context.Context, timeout time.Duration) error {
	// The request carries the last acknowledgement of the handshake.
	if err := errors.Join(setOption(c.descriptor, unix.SOL_SOCKET, unix.SO_LINGER, unix.Linger{Onoff: 1}), delayAcknowledgements(c.descriptor)); err != nil {
		return err
	}
	target := convertAddress(c.remote)
	switch err := connectSocket(c.descriptor, target); {
	// A router's ICMP error has the same numbers, but arrives only after connect has returned.
	case errors.Is(err, unix.ENETUNREACH), errors.Is(err, unix.EHOSTUNREACH), errors.Is(err, unix.ENETDOWN), errors.Is(err, unix.EADDRNOTAVAIL),
		errors.Is(err, unix.EINVAL), errors.Is(err, unix.EACCES): // from a route of type blackhole or prohibit
		return errors.Join(ErrNoRoute, err)
	case !errors.Is(err, unix.EINPROGRESS):
		return err
	}
	// A repeated call returns the result of the first one, or EALREADY while that is pending.
	if err := connectSocket(c.descriptor, target); !errors.Is(err, unix.EALREADY) {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = c.Close() })()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.output.deadline = time.Now().Add(timeout)
	for {
		if err := c.checkOpen(&c.output); err != nil {
			return err
		}
		if err := connectSocket(c.descriptor, target); !errors.Is(err, unix.EALREADY) {
			c.output.deadline = time.Time{}
			return err
		}
		if err := c.waitForEvent(&c.output); err != nil {
			return err
		}
	}
}
