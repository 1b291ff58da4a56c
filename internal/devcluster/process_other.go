//go:build !linux

package devcluster

import "syscall"

// newChildAttributes returns nil, because only Linux has a parent-death signal.
func newChildAttributes() *syscall.SysProcAttr { return nil }
