//go:build !linux

package connectionlimit

import (
	"syscall"

	"golang.org/x/net/bpf"
)

// setSocketFilter does nothing, because only Linux filters the segments of a TCP socket.
func setSocketFilter(syscall.RawConn, []bpf.Instruction) {}
