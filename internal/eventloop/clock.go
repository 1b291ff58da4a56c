package eventloop

import "time"

// Clock is the source of every time that enters a decision or a stored value. Its methods may be called from any
// goroutine. Durations and timeouts need no Clock.
type Clock interface {
	// Now returns the wall clock, which may step in either direction. The result has no monotonic reading, so
	// time.Since and time.Until would compare it with the system clock.
	Now() time.Time
	// CheckClock returns an error while Now may be wrong. The node then stamps nothing, and gives no response that
	// depends on the time.
	CheckClock() error
}

// SystemClock is the Clock of a process without peers.
type SystemClock struct{}

// Now implements Clock.
func (SystemClock) Now() time.Time { return time.Now().Round(0) }

// CheckClock implements Clock.
func (SystemClock) CheckClock() error { return nil }
