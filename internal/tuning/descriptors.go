package tuning

import "syscall"

// CountFileDescriptors returns how many files and connections the process may have open.
func CountFileDescriptors() int {
	const maxFileCount = 150_000
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(limit.Cur, maxFileCount))
}
