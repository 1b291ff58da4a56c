package workerpool

import (
	"fmt"
	"log/slog"
	"runtime/debug"
)

// CatchPanic calls work, and returns a panic in it as an error with the stack trace. A goroutine that
// serves one request or job runs inside it, so that a panic does not end the requests of other clients.
func CatchPanic(work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	return work()
}

// LogPanic is CatchPanic for work that returns no error. It logs a panic, and reports whether there was one.
func LogPanic(logger *slog.Logger, work func()) (panicked bool) {
	err := CatchPanic(func() error {
		work()
		return nil
	})
	if err != nil {
		logger.Error("a request failed with a panic", "error", err)
	}
	return err != nil
}
