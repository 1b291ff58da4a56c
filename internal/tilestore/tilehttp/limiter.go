package tilehttp

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	maxWaitingRequests = 4096
	maxWaitDuration    = 2 * time.Second
)

// readLimiter bounds concurrent reads, and the length and duration of the queue for them.
type readLimiter struct {
	running, waiting *semaphore.Weighted
}

func newReadLimiter(concurrency int) readLimiter {
	return readLimiter{semaphore.NewWeighted(int64(concurrency)), semaphore.NewWeighted(maxWaitingRequests)}
}

// acquire reports whether the read may start. If so, the caller must call release.
func (l readLimiter) acquire() bool {
	if l.running.TryAcquire(1) {
		return true
	}
	if !l.waiting.TryAcquire(1) {
		return false
	}
	defer l.waiting.Release(1)
	ctx, cancel := context.WithTimeout(context.Background(), maxWaitDuration)
	defer cancel()
	return l.running.Acquire(ctx, 1) == nil
}

func (l readLimiter) release() { l.running.Release(1) }
