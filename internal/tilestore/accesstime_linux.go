package tilestore

import "golang.org/x/sys/unix"

// disableAccessTime spares each read the check of the inode's access time. It is only a hint, and
// fails for a file of another user.
func disableAccessTime(descriptor uintptr) {
	_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_NOATIME)
}
