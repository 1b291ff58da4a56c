package connectionlimit

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/exclusive"
	"heliotrope.example/mtca/internal/socketloop"
	"heliotrope.example/mtca/internal/testutil"
)

// isDropped reports whether listener's kernel ignores a connection attempt from source.
func isDropped(listener net.Listener, source string) bool {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}, Timeout: 200 * time.Millisecond}
	conn, err := dialer.Dial("tcp", listener.Addr().String())
	if err == nil {
		conn.Close()
	}
	timeout, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError && timeout.Timeout()
}

func TestFilterDropsOnlyConnectionAttemptsOfListedNetworks(t *testing.T) {
	for source, neighbor := range map[string]string{"127.0.0.1": "127.0.0.2", "::1": "0:0:1::1"} {
		t.Run(source, func(t *testing.T) {
			listener, err := exclusive.Listen(net.JoinHostPort(source, "0"))
			if err != nil {
				t.Skipf("the machine does not have this loopback address: %v", err)
			}
			defer listener.Close()
			block := func(address string) {
				networks := []netip.Prefix{admission.GetNetwork(netip.MustParseAddr(address))}
				for index := 1; len(networks) < maxBlockedCount; index++ {
					other := fmt.Sprintf([]string{"2001:db8:%x::", "192.0.2.%d"}[index%2], index)
					networks = append([]netip.Prefix{admission.GetNetwork(netip.MustParseAddr(other))}, networks...)
				}
				setSocketFilter(testutil.Must(listener.(*net.TCPListener).SyscallConn()), buildSYNProgram(networks))
			}
			block(neighbor)
			client := dialFrom(t, listener, source, nil)
			block(source)
			if !isDropped(listener, source) {
				t.Error("a listed network has connected")
			}
			accepted := testutil.Must(listener.Accept())
			defer accepted.Close()
			// An accepted socket may inherit a program that lists its peer.
			setSocketFilter(testutil.Must(accepted.(*net.TCPConn).SyscallConn()),
				buildSYNProgram([]netip.Prefix{admission.GetNetwork(netip.MustParseAddr(source))}))
			testutil.Must(client.Write([]byte{1}))
			testutil.RequireNoError(t, accepted.SetDeadline(time.Now().Add(time.Minute)))
			testutil.Must(io.ReadFull(accepted, make([]byte, 1)))
		})
	}
}

func TestRejectedNetworkIsBlockedUntilItsRejectionsArePaid(t *testing.T) {
	const capacity, source = 40, "127.0.0.2"
	inner := testutil.Must(socketloop.NewListener(testutil.Must(exclusive.Listen("127.0.0.1:0")), socketloop.ListenerOptions{})) // as in a frontend
	listener := NewListener(inner, capacity)
	defer listener.Close()
	listener.DropRejectedNetworks(inner)
	acceptBusy(t, listener, source, capacity)
	accepted := make(chan net.Conn, 1)
	go func() {
		conn, _ := listener.Accept() // It rejects all connections of source meanwhile.
		accepted <- conn
	}()
	testutil.WaitUntil(t, time.Minute, func() error {
		for range 1000 {
			if isDropped(listener, source) {
				return nil
			}
		}
		return errors.New("the largest holder can still connect")
	})
	dialFrom(t, listener, "127.0.0.3", nil)
	if other := <-accepted; other == nil || GetAddress(other).String() != "127.0.0.3" {
		t.Errorf("accepted %v, expected the connection of another address", other)
	}
	dialFrom(t, listener, source, nil) // TCP repeats the attempt until the block has ended.
}

// The kernel sees only the load balancer's address, which all of its clients share.
func TestNoFilterIsAttachedBehindTheProxyProtocol(t *testing.T) {
	proxies := []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	inner := testutil.Must(socketloop.NewListener(NewProxyListener(listenOnLoopback(t), proxies, slog.New(slog.DiscardHandler)), socketloop.ListenerOptions{}))
	listener := NewListener(inner, 1)
	defer listener.Close()
	if listener.DropRejectedNetworks(inner); listener.filter != nil {
		t.Error("the listener has a filter, expected none")
	}
}
