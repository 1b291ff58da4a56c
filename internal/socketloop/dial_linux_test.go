package socketloop

import (
	"encoding/binary"
	"net"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"heliotrope.example/mtca/internal/exclusive"
	"heliotrope.example/mtca/internal/testutil"
)

func controlSocket(t *testing.T, socket any, use func(descriptor int) error) {
	t.Helper()
	var useError error
	testutil.RequireNoError(t, testutil.Must(socket.(syscall.Conn).SyscallConn()).Control(func(descriptor uintptr) { useError = use(int(descriptor)) }))
	testutil.RequireNoError(t, useError)
}

// readInitialSequenceNumber requires an IPv4 connection from a listener with TCP_SAVE_SYN.
func readInitialSequenceNumber(t *testing.T, accepted net.Conn) uint32 {
	var headers [128]byte
	controlSocket(t, accepted, func(descriptor int) error {
		size := uint32(len(headers))
		_, _, code := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_SAVED_SYN,
			uintptr(unsafe.Pointer(&headers)), uintptr(unsafe.Pointer(&size)), 0)
		return convertErrno(code)
	})
	return binary.BigEndian.Uint32(headers[4*(headers[0]&0x0f)+4:])
}

// A site that could predict the number of the next validation could forge that one's response without being on its path.
func TestInitialSequenceNumberDoesNotFollowFromThePreviousConnection(t *testing.T) {
	// Of independent numbers, one in 256 is this near to its predecessor.
	const connectionCount, nearDistance = 40, 1 << 24
	runInBothModes(t, func(t *testing.T) {
		listener := testutil.Must(exclusive.Listen("127.0.0.1:0"))
		defer listener.Close()
		controlSocket(t, listener, func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_SAVE_SYN, 1)
		})
		var previous uint32
		var nearDistances []uint32
		for range connectionCount {
			conn := testutil.Must(Dial(t.Context(), listener.Addr().(*net.TCPAddr).AddrPort(), time.Minute))
			testutil.Must(conn.Write([]byte{0})) // It completes the handshake.
			number := readInitialSequenceNumber(t, closeAfterTest(t, testutil.Must(listener.Accept())))
			if number-previous < nearDistance {
				nearDistances = append(nearDistances, number-previous)
			}
			previous = number
			conn.Close()
		}
		if len(nearDistances) > connectionCount/4 {
			t.Errorf("%d of %d initial sequence numbers exceed the previous one by only %v", len(nearDistances), connectionCount, nearDistances)
		}
	})
}

func TestAcceptedConnectionDoesNotDelaySmallSegments(t *testing.T) {
	conn, _ := acceptPair(t)
	controlSocket(t, conn, func(descriptor int) error {
		value, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY)
		if value == 0 {
			t.Error("TCP_NODELAY is off, expected the value of the listener")
		}
		return err
	})
}

func TestListenerCanDelayAcknowledgements(t *testing.T) {
	isDelaying := func(conn net.Conn) (isDelaying bool) {
		controlSocket(t, conn, func(descriptor int) error {
			isQuick, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK)
			isDelaying = isQuick == 0
			return err
		})
		return isDelaying
	}
	for _, expected := range []bool{false, true} {
		listener := testutil.Must(NewListener(listenOnLoopback(t), ListenerOptions{DelayAcknowledgements: expected}))
		defer listener.Close()
		peer := closeAfterTest(t, testutil.Must(net.Dial("tcp", listener.Addr().String())))
		conn := closeAfterTest(t, testutil.Must(listener.Accept()))
		if actual := isDelaying(conn); actual != expected {
			t.Errorf("a new connection delays acknowledgements: %v, expected %v", actual, expected)
		}
		testutil.Must(peer.Write([]byte{0}))
		testutil.Must(conn.Read(make([]byte, 1)))
		time.Sleep(300 * time.Millisecond) // The longest delay of an acknowledgement is 200 ms.
		testutil.Must(conn.Write([]byte("response")))
		if actual := isDelaying(conn); actual != expected {
			t.Errorf("after a delayed response the connection delays acknowledgements: %v, expected %v", actual, expected)
		}
	}
}
