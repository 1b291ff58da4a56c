package socketloop

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/nettest"

	"heliotrope.example/mtca/internal/testutil"
)

func waitForMode(t *testing.T, expectsTicks bool) {
	for deadline := time.Now().Add(time.Minute); processLoop.isTicking.Load() != expectsTicks; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("isTicking is not %v after a minute", expectsTicks)
		}
	}
}

// startEchoTraffic sends numbered messages on connectionCount connections until the test ends, and checks each echo.
func startEchoTraffic(t *testing.T, connectionCount int) {
	var clients sync.WaitGroup
	for range connectionCount {
		conn, peer := acceptPair(t)
		go func() { _, _ = io.Copy(conn, conn) }()
		clients.Go(func() {
			for echo, number := make([]byte, 1), byte(0); t.Context().Err() == nil; number++ {
				_, writeError := peer.Write([]byte{number})
				if _, err := peer.Read(echo); err != nil || writeError != nil || echo[0] != number {
					t.Errorf("message %d: echo %d, errors %v and %v", number, echo[0], writeError, err)
					return
				}
			}
		})
	}
	t.Cleanup(clients.Wait)
}

// runInBothModes runs test on an idle loop, and beside more traffic than one goroutine serves in a tick.
func runInBothModes(t *testing.T, test func(t *testing.T)) {
	t.Run("idle", func(t *testing.T) {
		waitForMode(t, false)
		test(t)
	})
	t.Run("busy", func(t *testing.T) {
		startEchoTraffic(t, 2*maxBatchSize)
		waitForMode(t, true)
		test(t)
	})
}

func TestConnectionIsANetConn(t *testing.T) {
	runInBothModes(t, func(t *testing.T) {
		nettest.TestConn(t, func() (conn, peer net.Conn, stop func(), _ error) {
			conn, peer = acceptPair(t)
			return conn, peer, func() { _ = errors.Join(conn.Close(), peer.Close()) }, nil
		})
	})
}

func TestSlowReaderReceivesAllOutput(t *testing.T) {
	runInBothModes(t, func(t *testing.T) {
		conn, peer := acceptPair(t)
		expected := make([]byte, 16<<20+1)
		rand.Read(expected)
		result := make(chan error, 1)
		go func() {
			_, err := conn.Write(expected)
			result <- errors.Join(err, conn.Close())
		}()
		time.Sleep(100 * time.Millisecond)
		actual, err := io.ReadAll(peer)
		if err := errors.Join(err, <-result); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("received %d bytes, expected the %d that were written; error %v", len(actual), len(expected), err)
		}
	})
}

func TestWritesBlockWhileThePeerDoesNotRead(t *testing.T) {
	runInBothModes(t, func(t *testing.T) {
		conn, _ := acceptPair(t)
		err := conn.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
		for size, message := 0, make([]byte, 1000); err == nil && size < 64<<20; size += len(message) {
			_, err = conn.Write(message)
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("error = %v, expected a timeout", err)
		}
	})
}

// The last data and the end of the input can share one event.
func TestEndOfInputFollowsTheLastData(t *testing.T) {
	runInBothModes(t, func(t *testing.T) {
		for range 50 {
			conn, peer := acceptPair(t)
			go func() {
				_, _ = io.WriteString(peer, "last")
				peer.Close()
			}()
			err := conn.SetDeadline(time.Now().Add(time.Minute))
			if actual, readError := io.ReadAll(conn); string(actual) != "last" || err != nil || readError != nil {
				t.Fatalf("received %q, errors %v and %v", actual, err, readError)
			}
			conn.Close() // The next connection gets the same descriptor.
		}
	})
}

func TestResetReachesAWaitingRead(t *testing.T) {
	runInBothModes(t, func(t *testing.T) {
		conn, peer := dialPair(t)
		time.AfterFunc(50*time.Millisecond, func() { _ = errors.Join(peer.(*net.TCPConn).SetLinger(0), peer.Close()) })
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("error = %v, expected a reset", err)
		}
	})
}

func TestCloseFollowsTheOutput(t *testing.T) {
	runInBothModes(t, func(t *testing.T) {
		conn, peer := acceptPair(t)
		testutil.Must(io.WriteString(conn, "last"))
		conn.Close()
		if actual, err := io.ReadAll(peer); string(actual) != "last" || err != nil {
			t.Errorf("received %q, error %v", actual, err)
		}
	})
}

func TestFewClientsNeverMakeTheMeterBusy(t *testing.T) {
	for connectionCount, expected := range map[int]bool{1: false, 10: false, 20: true} {
		var meter loadMeter
		lastSlots, startTime := make([]int64, connectionCount), time.Unix(1000, 0)
		for elapsed := time.Duration(0); elapsed < time.Second; elapsed += 50 * time.Microsecond {
			meter.advance(startTime.Add(elapsed))
			for index := range lastSlots {
				meter.countEvent(&lastSlots[index])
			}
		}
		if meter.isBusy != expected {
			t.Errorf("%d connections: isBusy = %v, expected %v", connectionCount, meter.isBusy, expected)
		}
	}
}

func TestDatagramsKeepTheirBoundaries(t *testing.T) {
	runInBothModes(t, func(t *testing.T) {
		server := testutil.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		defer server.Close()
		conn := closeAfterTest(t, testutil.Must(DialUDP(server.LocalAddr().(*net.UDPAddr).AddrPort())))
		messages, buffer := []string{"first", "third", "longer"}, make([]byte, 100)
		for _, message := range messages {
			testutil.Must(io.WriteString(conn, message))
		}
		for range messages {
			size, client, _ := server.ReadFromUDP(buffer)
			testutil.Must(server.WriteToUDP(nil, client))
			testutil.Must(server.WriteToUDP(buffer[:size], client))
		}
		for _, expected := range messages {
			if size, err := conn.Read(buffer); string(buffer[:size]) != expected {
				t.Errorf("received %q, expected %q; error %v", buffer[:size], expected, err)
			}
		}
		server.Close()
		testutil.Must(io.WriteString(conn, "unreachable"))
		if _, err := conn.Read(buffer); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("error = %v, expected a refusal", err)
		}
	})
}

func TestBatchesOfDatagramsArriveInOrder(t *testing.T) {
	const datagramTotal = 2*datagramCount + 1
	encode := func(buffer []byte, index int) []byte {
		if index%2 == 1 {
			return buffer
		}
		return append(buffer, bytes.Repeat([]byte{byte(index)}, 1+index)...)
	}
	runInBothModes(t, func(t *testing.T) {
		for _, dial := range []func(*net.UDPAddr) (net.Conn, error){
			func(address *net.UDPAddr) (net.Conn, error) { return DialUDP(address.AddrPort()) },
			func(address *net.UDPAddr) (net.Conn, error) { return net.DialUDP("udp", nil, address) },
		} {
			server := testutil.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
			conn := closeAfterTest(t, testutil.Must(dial(server.LocalAddr().(*net.UDPAddr))))
			testutil.RequireNoError(t, WriteDatagrams(conn, 2*datagramTotal, encode))
			for buffer, count := make([]byte, MaxDatagramSize), 0; count < datagramTotal; count++ {
				size, client, _ := server.ReadFromUDP(buffer)
				testutil.Must(server.WriteToUDP(buffer[:size], client))
			}
			for index := 0; index < 2*datagramTotal; {
				testutil.RequireNoError(t, ReadDatagrams(conn, func(actual []byte) {
					if expected := encode(nil, index); !bytes.Equal(actual, expected) {
						t.Fatalf("received %x, expected %x", actual, expected)
					}
					index += 2
				}))
			}
			testutil.RequireNoError(t, conn.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
			if err := ReadDatagrams(conn, nil); !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("error = %v, expected a timeout", err)
			}
			testutil.RequireNoError(t, errors.Join(server.Close(), conn.SetReadDeadline(time.Time{}), WriteDatagrams(conn, 1, encode)))
			if err := ReadDatagrams(conn, nil); !errors.Is(err, syscall.ECONNREFUSED) {
				t.Errorf("error = %v, expected a refusal", err)
			}
		}
	})
}

func TestIPv6AddressesSurviveBothConversions(t *testing.T) {
	inner, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Skipf("the machine has no IPv6 loopback address: %v", err)
	}
	listener := testutil.Must(NewListener(inner, ListenerOptions{}))
	defer listener.Close()
	closeAfterTest(t, testutil.Must(Dial(t.Context(), listener.Addr().(*net.TCPAddr).AddrPort(), time.Minute)))
	if source := closeAfterTest(t, testutil.Must(listener.Accept())).RemoteAddr().(*net.TCPAddr); !source.IP.Equal(net.IPv6loopback) {
		t.Errorf("the remote address is %v, expected ::1", source)
	}
}

func TestListenerReportsItsPeersAndEndsAtClose(t *testing.T) {
	runInBothModes(t, func(t *testing.T) {
		for _, inner := range []net.Listener{listenOnLoopback(t), struct{ net.Listener }{listenOnLoopback(t)}} {
			listener := testutil.Must(NewListener(inner, ListenerOptions{}))
			peer := closeAfterTest(t, testutil.Must(net.Dial("tcp", listener.Addr().String())))
			if actual := closeAfterTest(t, testutil.Must(listener.Accept())).RemoteAddr(); actual.String() != peer.LocalAddr().String() {
				t.Errorf("the remote address is %v, expected %v", actual, peer.LocalAddr())
			}
			time.AfterFunc(10*time.Millisecond, func() { listener.Close() })
			if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) {
				t.Errorf("error = %v, expected net.ErrClosed", err)
			}
		}
	})
}
