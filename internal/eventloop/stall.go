package eventloop

import (
	"context"
	"errors"
	"time"

	"heliotrope.example/mtca/internal/timeutil"
)

// Counting checks instead of time tolerates a pause of the whole process.
const (
	stallCheckInterval = 100 * time.Millisecond
	stallCheckCount    = 10
)

// ErrStalled describes the condition that WatchStalls reports.
var ErrStalled = errors.New("the event loop has completed no callback for 1s")

// WatchStalls calls report when the loop has completed no callback for a second, and again when it
// completes one, until ctx ends. A loop with a long queue is not stalled.
func (r *Runner) WatchStalls(ctx context.Context, report func(stalled bool)) {
	failedCheckCount := 0
	for {
		if failedCheckCount == 0 {
			r.Post(func() {}) // An idle loop makes progress too.
		}
		if timeutil.Sleep(ctx, timeutil.UntilTick(stallCheckInterval)) != nil {
			return
		}
		if r.progressed.Swap(false) {
			if failedCheckCount >= stallCheckCount {
				report(false)
			}
			failedCheckCount = 0
		} else if failedCheckCount++; failedCheckCount == stallCheckCount {
			report(true)
		}
	}
}
