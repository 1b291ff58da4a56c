package socketloop

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"
)

// bindLoopback returns a TCP socket that reserves a loopback port but does not listen yet.
func bindLoopback(t *testing.T) (descriptor int, address netip.AddrPort) {
	t.Helper()
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = syscall.Close(descriptor) })
	if err := syscall.Bind(descriptor, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}); err != nil {
		t.Fatal(err)
	}
	bound, err := syscall.Getsockname(descriptor)
	if err != nil {
		t.Fatal(err)
	}
	return descriptor, netip.MustParseAddrPort(fmt.Sprint("127.0.0.1:", bound.(*syscall.SockaddrInet4).Port))
}

// A listener with a full accept queue drops connection requests, as a firewall does.
func TestDialWaitsForTheHandshake(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the test depends on the accept queue of Linux")
	}
	descriptor, address := bindLoopback(t)
	if _, err := Dial(t.Context(), address, time.Minute); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Fatalf("dialing a closed port: %v, expected a refusal", err)
	}
	if err := syscall.Listen(descriptor, 0); err != nil {
		t.Fatal(err)
	}
	queued, err := net.Dial("tcp", address.String())
	if err != nil {
		t.Fatal(err)
	}
	defer queued.Close()
	if _, err := Dial(t.Context(), address, 100*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("dialing a full queue: %v, expected a timeout", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := Dial(ctx, address, time.Hour); err == nil {
		t.Fatal("dialing a full queue succeeded")
	}

	time.AfterFunc(100*time.Millisecond, func() { _ = syscall.Listen(descriptor, 8) })
	conn, err := Dial(t.Context(), address, time.Minute)
	if err != nil {
		t.Fatalf("the retransmitted request did not connect: %v", err)
	}
	_ = conn.Close()
}

func TestCloseSendsReset(t *testing.T) {
	conn, peer := dialPair(t)
	_ = conn.Close()
	if _, err := io.ReadAll(peer); !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("the peer saw %v, expected a reset", err)
	}
}
