//go:build !linux

package validation

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"
)

// dialTCP opens a connection that closes with a reset, so that it leaves no TIME_WAIT state.
func dialTCP(ctx context.Context, address netip.AddrPort, timeout time.Duration) (net.Conn, error) {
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
