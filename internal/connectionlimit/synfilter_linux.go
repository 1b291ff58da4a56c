package connectionlimit

import (
	"syscall"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// setSocketFilter replaces the filter of socket. It leaves none if program is nil or the kernel rejects it, and Accept
// then closes the connections that program would have dropped.
func setSocketFilter(socket syscall.RawConn, program []bpf.Instruction) {
	assembled, _ := bpf.Assemble(program) // Only a malformed instruction fails.
	instructions := make([]unix.SockFilter, len(assembled))
	for index, raw := range assembled {
		instructions[index] = unix.SockFilter{Code: raw.Op, Jt: raw.Jt, Jf: raw.Jf, K: raw.K}
	}
	_ = socket.Control(func(descriptor uintptr) { // It fails once the listener is closed.
		if len(instructions) == 0 || unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
			&unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}) != nil {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		}
	})
}
