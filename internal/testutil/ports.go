package testutil

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"
)

const (
	// PortCount is the number of ports in a reservation.
	PortCount = 500
	// The ports are below the ephemeral range, so that no outgoing connection takes one before a child process binds it.
	firstPort, endPort = 15000, 20000
	// lockPortOffset is the port whose listener marks the reservation for other test processes.
	lockPortOffset = 99
	// Single ports are the even ones of this range. A listener on the next port marks the reservation.
	firstSinglePort, endSinglePort = 12000, 14000
)

// ReservePorts returns the first of PortCount loopback ports that no other test uses until this one ends.
// The caller may bind all but the one at lockPortOffset.
func ReservePorts(t testing.TB) (basePort int) {
	t.Helper()
	WaitUntil(t, 30*time.Minute, func() (err error) {
		for basePort = firstPort; basePort < endPort; basePort += PortCount {
			var lock net.Listener
			if lock, err = net.Listen("tcp", fmt.Sprint("127.0.0.1:", basePort+lockPortOffset)); err == nil {
				t.Cleanup(func() { lock.Close() })
				break
			}
		}
		return err
	})
	return basePort
}

// ReserveAddress returns a loopback address that no other test uses until this one ends.
func ReserveAddress(t testing.TB) netip.AddrPort {
	t.Helper()
	for port := uint16(firstSinglePort); port < endSinglePort; port += 2 {
		lock, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port+1))
		if err == nil {
			t.Cleanup(func() { lock.Close() })
			return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port)
		}
	}
	t.Fatalf("all ports from %d to %d are reserved", firstSinglePort, endSinglePort)
	return netip.AddrPort{}
}
