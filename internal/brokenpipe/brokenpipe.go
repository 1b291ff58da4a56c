// Package brokenpipe keeps a long-running program and its hooks alive after the reader of their output has exited.
package brokenpipe

import (
	"io"
	"os"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"
)

// Ignore makes a write to a broken standard output or error return EPIPE, instead of ending the process.
func Ignore() {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // Child processes would inherit signal.Ignore.
}

// SelectChildOutput returns the value for exec.Cmd.Stdout and Stderr: output, or nil (the null device) if that is a
// pipe or socket without a reader, in which the child would die of SIGPIPE.
func SelectChildOutput(output io.Writer) io.Writer {
	file, isFile := output.(*os.File)
	if !isFile {
		return output
	}
	descriptors := []unix.PollFd{{Fd: int32(file.Fd()), Events: unix.POLLOUT}}
	if _, err := unix.Poll(descriptors, 0); err == nil && descriptors[0].Revents&(unix.POLLERR|unix.POLLHUP) != 0 {
		return nil
	}
	return output
}
