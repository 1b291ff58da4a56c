//go:build !linux

package parallelism

// RaiseTimerSlack does nothing, because only Linux has a timer slack.
func RaiseTimerSlack() {}
