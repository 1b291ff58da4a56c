//go:build !linux

package socketloop

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"
)

// Dial opens a connection that closes with a reset, so that it leaves no TIME_WAIT state.
func Dial(ctx context.Context, address netip.AddrPort, timeout time.Duration) (net.Conn, error) {
	dialer := net.Dialer{Timeout: timeout, KeepAlive: -1}
	conn, err := dialer.DialTCP(ctx, "tcp", netip.AddrPort{}, address)
	if err != nil {
		return nil, err
	}
	if err := conn.SetLinger(0); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// DialUDP opens a connected UDP socket.
func DialUDP(address netip.AddrPort) (net.Conn, error) {
	return net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(address))
}

// WriteDatagrams sends on conn, a UDP socket, what encode appends for each index below count, unless that is nothing.
func WriteDatagrams(conn net.Conn, count int, encode func(buffer []byte, index int) []byte) error {
	return writeEachDatagram(conn, count, encode)
}

// ReadDatagrams calls handle with the next datagram of conn, a UDP socket.
func ReadDatagrams(conn net.Conn, handle func(datagram []byte)) error {
	return readOneDatagram(conn, handle)
}

// NewListener returns inner.
func NewListener(inner net.Listener, _ ListenerOptions) (net.Listener, error) { return inner, nil }

// Adopt returns original.
func Adopt(original net.Conn) (net.Conn, error) { return original, nil }

// SetTickInterval has no effect, because there is no loop.
func SetTickInterval(time.Duration) {}

// FollowBatchPeriod has no effect, because there is no loop.
func FollowBatchPeriod(time.Duration) {}

// GetTickInterval returns 0, because there is no loop.
func GetTickInterval() time.Duration { return 0 }
