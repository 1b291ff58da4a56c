package load

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"
)

// portSearchInterval separates the dials to an address for which the last one found no free port.
const portSearchInterval = 10 * time.Millisecond

// portGuard keeps a shortage of ephemeral ports from taking all CPUs. Such a dial fails after the kernel has searched for
// a millisecond, and thousands of subscribers repeat it. The zero value is ready, and safe for concurrent use.
type portGuard struct {
	nextSearch atomic.Int64 // Unix nanoseconds, or 0 while there are ports
}

// guardDial calls dial, or repeats its last failure if that was a shortage of ports less than portSearchInterval before now.
func (g *portGuard) guardDial(now time.Time, dial func() (net.Conn, error)) (net.Conn, error) {
	following := now.Add(portSearchInterval).UnixNano()
	if next := g.nextSearch.Load(); next != 0 && (now.UnixNano() < next || !g.nextSearch.CompareAndSwap(next, following)) {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.EADDRNOTAVAIL}
	}
	conn, err := dial()
	if !errors.Is(err, syscall.EADDRNOTAVAIL) {
		following = 0
	}
	g.nextSearch.Store(following)
	return conn, err
}

// DialFrom opens a TCP connection from source or, if that is the zero value, from the system's choice.
func DialFrom(ctx context.Context, source netip.Addr, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1, Control: configurePorts}
	if source.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: source.AsSlice()}
	}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	// TIME_WAIT would limit one address to about 470 new connections per second and server.
	if err := conn.(*net.TCPConn).SetLinger(0); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// sampleAddress returns a random address of an IPv4 prefix, or the zero value for the zero prefix.
func sampleAddress(prefix netip.Prefix) netip.Addr {
	if !prefix.IsValid() {
		return netip.Addr{}
	}
	address := prefix.Masked().Addr().As4()
	binary.BigEndian.PutUint32(address[:], binary.BigEndian.Uint32(address[:])|rand.Uint32()>>prefix.Bits())
	return netip.AddrFrom4(address)
}
