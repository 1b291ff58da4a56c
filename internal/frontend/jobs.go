package frontend

import (
	"context"
	"time"
)

const (
	// slowCheckDelay is the duration of a validation or CAA check after which its start is stored.
	// A faster check costs one write instead of two.
	slowCheckDelay = 500 * time.Millisecond
	// checkTimeout bounds a validation with all its redirects, or the CAA check of an order.
	checkTimeout = 45 * time.Second
	// commitTimeout is how long a job tries to store its result.
	commitTimeout = 10 * time.Second
)

// job is a check of a subscriber's servers whose result a shard stores. It continues after its
// request has ended, and concurrent requests share it. Reply is the shard's reply.
type job[Reply any] struct {
	key string
	// check returns the function that stores its result.
	check func(ctx context.Context) (commit func() (*Reply, error), err error)
	// markStarted stores that the check has started, so that a poll on any frontend resumes it.
	markStarted func(timeout time.Duration) (*Reply, error)
}

// start runs the job unless it is running, and returns a function that waits for its result.
// When the hold time of e ends first, that function returns the stored state instead.
func (j job[Reply]) start(f *Frontend, e *exchange) (wait func() (*Reply, error)) {
	accountURL := e.account.url
	results := f.jobs.DoChan(j.key, func() (any, error) {
		slot, ok := f.jobSlots.Acquire(accountURL)
		if !ok {
			return nil, newUnavailable("too many validations are in progress")
		}
		ctx, cancel := context.WithTimeout(f.ctx, checkTimeout)
		defer cancel()
		// If this write fails, the waiting request repeats it before it answers "processing".
		timer := time.AfterFunc(slowCheckDelay, func() { _, _ = j.markStarted(holdTimeout) })
		commit, err := j.check(ctx)
		timer.Stop()
		slot.Release()
		if f.ctx.Err() != nil {
			return nil, newUnavailable("the frontend is shutting down")
		}
		if err != nil {
			return nil, err
		}
		return commit()
	})
	return func() (*Reply, error) {
		timer := time.NewTimer(e.getHoldTime())
		defer timer.Stop()
		select {
		case result := <-results:
			reply, _ := result.Val.(*Reply)
			return reply, result.Err
		case <-timer.C:
			return j.markStarted(e.getTimeout())
		}
	}
}
