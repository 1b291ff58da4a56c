//go:build !linux

package tilestore

// disableAccessTime does nothing, because only Linux has O_NOATIME.
func disableAccessTime(uintptr) {}
