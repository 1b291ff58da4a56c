//go:build !linux

package load

import "syscall"

// configurePorts does nothing, because only Linux prefers even ports.
func configurePorts(_, _ string, _ syscall.RawConn) error { return nil }
