//go:build !linux

package load

import "syscall"

// allowOddPorts does nothing, because only Linux prefers even ports.
func allowOddPorts(_, _ string, _ syscall.RawConn) error { return nil }
