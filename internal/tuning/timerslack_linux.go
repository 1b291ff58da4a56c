package tuning

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const timerSlack = time.Millisecond

// RaiseTimerSlack lets the kernel end sleeps up to timerSlack late. The runtime's monitor thread
// otherwise wakes every 20 microseconds after each pause of the process, which is a quarter of the
// CPU time of a node that works in batches (journal/parallelism.md). A thread inherits its slack,
// and that one starts before main, so the function executes the program again, with the same process
// ID. Call it from an init function. If it returns, the slack is set or cannot be.
func RaiseTimerSlack() {
	isRaised := func() bool {
		slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return err == nil && time.Duration(slack) >= timerSlack
	}
	program, err := os.Executable()
	if err == nil && !isRaised() && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) == nil && isRaised() {
		_ = syscall.Exec(program, os.Args, os.Environ())
	}
}
