package socketloop

import (
	"cmp"
	"net"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"heliotrope.example/mtca/internal/testutil"
)

// ignoreSocketOptions makes this thread's setsockopt succeed without effect and its getsockopt fail, as gVisor does for UDP.
// The thread ends with the goroutine.
func ignoreSocketOptions(t *testing.T) {
	runtime.LockOSThread()
	const skipUnlessEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the number of the system call
		{Code: skipUnlessEqual, Jf: 1, K: unix.SYS_SETSOCKOPT},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO},
		{Code: skipUnlessEqual, Jf: 1, K: unix.SYS_GETSOCKOPT},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOPROTOOPT)},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
	_, _, code := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER,
		uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})))
	if err := cmp.Or(err, convertErrno(code)); err != nil {
		t.Skipf("the kernel has no seccomp filters: %v", err)
	}
}

func TestDatagramsKeepTheirBoundariesWithoutSegmentationOffload(t *testing.T) {
	for name, disableOffload := range map[string]func(*testing.T, net.Conn){
		"ignored option": func(t *testing.T, _ net.Conn) { ignoreSocketOptions(t) },
		"refused send": func(t *testing.T, conn net.Conn) {
			controlSocket(t, conn, func(descriptor int) error {
				return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NO_CHECK, 1)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			server := testutil.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
			defer server.Close()
			testutil.RequireNoError(t, server.SetDeadline(time.Now().Add(time.Minute)))
			conn := closeAfterTest(t, testutil.Must(DialUDP(server.LocalAddr().(*net.UDPAddr).AddrPort())))
			disableOffload(t, conn)
			testutil.RequireNoError(t, WriteDatagrams(conn, []byte("abcd"), 2))
			for _, expected := range []string{"ab", "cd"} {
				buffer := make([]byte, 100)
				if size, err := server.Read(buffer); string(buffer[:size]) != expected {
					t.Fatalf("received %q, expected %q; error %v", buffer[:size], expected, err)
				}
			}
		})
	}
}
