package shard

import (
	"time"

	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/shard/state"
)

const (
	// minClockStep exceeds the rounding of the shard's time and the difference between two confirmed clocks.
	minClockStep = time.Minute
	// maxIdleTime exceeds the time between two time commands of a running shard.
	maxIdleTime = 2 * state.ExpiryInterval
)

// stepDetector tells how much of the difference between the shard's time and a later one this replica has not run for. The
// counters of rate limits skip that part, because the clock may be wrong. Every replica tracks this, because any may lead next.
type stepDetector struct {
	loop eventloop.Loop
	// All fields are relative to the Unix epoch. origin plus the monotonic time is the expected wall time, and resetOrigin is the
	// same for the wall clock at the last reset.
	origin, resetOrigin, shardTime time.Duration
}

func convertToUnixTime(instant time.Time) time.Duration { return instant.Sub(time.Unix(0, 0)) }

// reset discards what earlier commands have shown.
func (d *stepDetector) reset(shardTime time.Time) {
	d.origin, d.resetOrigin, d.shardTime = 0, convertToUnixTime(d.loop.Now())-d.loop.Monotonic(), 0
	d.observeTime(shardTime)
}

// observeTime is called after each command. That may be an old one, so the wall clock at the reset counts for up to maxIdleTime after it.
func (d *stepDetector) observeTime(shardTime time.Time) {
	switch next := convertToUnixTime(shardTime); {
	case next < d.shardTime:
		d.reset(shardTime)
	case next > d.shardTime:
		commandOrigin := next - d.loop.Monotonic()
		d.origin, d.shardTime = max(d.origin, commandOrigin, min(d.resetOrigin, commandOrigin+maxIdleTime)), next
	}
}

// measureStep returns the whole seconds by which now is ahead of the expected time, or 0 below minClockStep.
func (d *stepDetector) measureStep(now time.Time) time.Duration {
	step := convertToUnixTime(now) - d.origin - d.loop.Monotonic()
	if d.shardTime == 0 || step < minClockStep {
		return 0
	}
	return step.Truncate(time.Second)
}
