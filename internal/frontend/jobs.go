package frontend

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/workerpool"
)

const (
	// slowCheckDelay is the duration of a validation or CAA check after which its start is stored.
	// A faster check costs one write instead of two.
	slowCheckDelay = 500 * time.Millisecond
	// commitTimeout is how long a job tries to store its result.
	commitTimeout = 10 * time.Second
	// A job waits slotTimeout for a free slot, so that one lost packet does not fail accepted orders.
	slotTimeout = 3 * time.Second
)

// job is a check of a subscriber's servers whose result a shard stores. It continues after its
// request has ended, and concurrent requests share it. Reply is the shard's reply.
type job[Reply any] struct {
	key jobKey
	// check returns the function that stores its result.
	check func(ctx context.Context) (commit func() (*Reply, error), err error)
	// markStarted stores that the check has started, so that a poll on any frontend resumes it.
	markStarted func(timeout time.Duration) (*Reply, error)
}

// jobKey names the authorization at index, or the finalization with the key that has keyHash.
type jobKey struct {
	order   shardapi.OrderID
	index   uint8
	keyHash [sha256.Size]byte
}

// runningJob holds the result of a job once done is closed.
type runningJob struct {
	done  chan struct{}
	reply any
	err   error
}

// jobSet holds the jobs in progress.
type jobSet struct {
	workers workerpool.Pool
	mutex   sync.Mutex
	running map[jobKey]*runningJob
}

// join returns the job with key, which it starts unless it is running.
func (s *jobSet) join(key jobKey, run func() (any, error)) *runningJob {
	s.mutex.Lock()
	running, found := s.running[key]
	if !found {
		running = &runningJob{done: make(chan struct{})}
		s.running[key] = running
	}
	s.mutex.Unlock()
	if !found {
		s.workers.Go(func() {
			running.reply, running.err = run()
			s.mutex.Lock()
			delete(s.running, key)
			s.mutex.Unlock()
			close(running.done)
		})
	}
	return running
}

// start runs the job unless it is running, and returns a function that waits for its result.
// When the hold time of e ends first, that function returns the stored state instead.
func (j job[Reply]) start(f *Frontend, e *exchange) (wait func() (*Reply, error)) {
	accountURL := e.account.url
	running := f.jobs.join(j.key, func() (any, error) { return j.run(f, accountURL) })
	return func() (*Reply, error) {
		timer := time.NewTimer(e.getHoldTime())
		defer timer.Stop()
		select {
		case <-running.done:
			return running.reply.(*Reply), running.err
		case <-timer.C:
			return j.markStarted(e.getTimeout())
		}
	}
}

func (j job[Reply]) run(f *Frontend, accountURL string) (*Reply, error) {
	slot, ok := f.jobSlots.AcquireWithin(accountURL, slotTimeout)
	if !ok {
		return nil, newUnavailable("too many validations are in progress")
	}
	// If this write fails, the waiting request repeats it before it answers "processing".
	timer := time.AfterFunc(slowCheckDelay, func() { _, _ = j.markStarted(holdTimeout) })
	commit, err := j.check(context.Background()) // The validator has its own timeouts.
	timer.Stop()
	slot.Release()
	switch {
	case f.ctx.Err() != nil: // The shutdown may have failed the check.
		return nil, newUnavailable("the frontend is shutting down")
	case err != nil:
		return nil, err
	}
	return commit()
}
