// Package timeutil has the sleep of code that runs on goroutines. Code on an event loop uses Loop.After instead.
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
