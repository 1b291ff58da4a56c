// Package timeutil aligns timers, and has the sleep of code that runs on goroutines. Code on an event loop uses Loop.After instead.
package timeutil

import (
	"context"
	"time"
)

// Sleep waits for duration. It returns the error of ctx if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// UntilMultiple returns the time from now to the next multiple of period, in (0, period].
func UntilMultiple(now, period time.Duration) time.Duration {
	return period - (now%period+period)%period
}

var processStartTime = time.Now()

// UntilTick returns the time to the next multiple of period since the start of the process. Periodic timers use it to
// expire together, because a wake-up costs an idle process more than their work (journal/wake-ups.md).
func UntilTick(period time.Duration) time.Duration {
	return UntilMultiple(time.Since(processStartTime), period)
}
