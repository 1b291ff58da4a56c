package testutil

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"
)

// The ports are below the ephemeral range, so that no outgoing connection takes one before a child process binds it.
const (
	// PortCount is the number of ports in a reservation.
	PortCount          = 500
	firstPort, endPort = 15000, 20000
	// lockPortOffset is the port whose listener marks the reservation for other test processes.
	lockPortOffset = 99
	// Single ports are the even ones of this range. A listener on the next port marks the reservation.
	firstSinglePort, endSinglePort = 12000, 14000
	// reservationTimeout covers the wait behind all other parallel tests.
	reservationTimeout = 30 * time.Minute
)

var loopbackAddress = [4]byte{127, 0, 0, 1}

// ReservePorts returns the first of PortCount loopback ports that no other test uses until this one ends.
// The caller may bind all but the one at lockPortOffset.
func ReservePorts(t testing.TB) (basePort int) {
	t.Helper()
	return reserveRange(t, firstPort, endPort, PortCount, lockPortOffset)
}

// ReserveAddress returns a loopback address that no other test uses, for TCP or UDP, until this one ends.
func ReserveAddress(t testing.TB) netip.AddrPort {
	t.Helper()
	return netip.AddrPortFrom(netip.AddrFrom4(loopbackAddress), uint16(reserveRange(t, firstSinglePort, endSinglePort, 2, 1)))
}

// reserveRange skips a range in which a socket outlives the previous reservation, as that of an exiting process does.
func reserveRange(t testing.TB, start, end, portCount, lockOffset int) (basePort int) {
	t.Helper()
	WaitUntil(t, reservationTimeout, func() (err error) {
		for basePort = start; basePort < end; basePort += portCount {
			var lock net.Listener
			if lock, err = net.Listen("tcp", fmt.Sprint("127.0.0.1:", basePort+lockOffset)); err != nil {
				continue
			}
			for port := basePort; port < basePort+portCount && err == nil; port++ {
				if port != basePort+lockOffset {
					err = errors.Join(checkPortIsFree(port, syscall.SOCK_STREAM), checkPortIsFree(port, syscall.SOCK_DGRAM))
				}
			}
			if err == nil {
				t.Cleanup(func() { lock.Close() })
				break
			}
			lock.Close()
		}
		return err
	})
	return basePort
}

func checkPortIsFree(port, socketType int) error {
	syscall.ForkLock.RLock() // A forked child would keep the socket bound until its exec.
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(syscall.AF_INET, socketType, 0)
	if err != nil {
		return err
	}
	if socketType == syscall.SOCK_STREAM { // Like a server, ignore connections in TIME_WAIT.
		err = syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	}
	err = errors.Join(err, syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: loopbackAddress}), syscall.Close(socket))
	if err != nil {
		return fmt.Errorf("port %d: %w", port, err)
	}
	return nil
}
