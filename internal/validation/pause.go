package validation

import (
	"context"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/timeutil"
)

const (
	pauseCheckInterval = 500 * time.Millisecond
	// minPauseDuration is the shortest gap between two checks that counts as a pause.
	minPauseDuration = 2 * time.Second
)

// pauseDetector notices when this process has not run, as after SIGSTOP or during swapping. Deadlines
// elapse meanwhile, although the responses have arrived.
type pauseDetector struct {
	mutex     sync.Mutex
	lastCheck time.Time
	lastPause time.Time // the end of the latest pause
}

// watchProcess runs until ctx ends.
func (d *pauseDetector) watchProcess(ctx context.Context) {
	for timeutil.Sleep(ctx, pauseCheckInterval) == nil {
		d.getLastPause()
	}
}

// getLastPause returns the end of the latest pause, which may be now.
func (d *pauseDetector) getLastPause() time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if now.Sub(d.lastCheck) >= minPauseDuration {
		d.lastPause = now
	}
	d.lastCheck = now
	return d.lastPause
}
