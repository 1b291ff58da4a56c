// Package eventloop runs the callbacks of one node on a single goroutine. Code that takes its
// clock, timers and background work from a Loop runs unchanged in the deterministic simulation.
package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/workerpool"
)

// Loop serializes callbacks. Its methods may be called from any goroutine and never block.
type Loop interface {
	Clock
	// Monotonic returns the time since an arbitrary instant. It never decreases. Any goroutine may call it.
	Monotonic() time.Duration
	// Post runs callback on the loop, after every callback posted earlier.
	Post(callback func())
	// After runs callback on the loop once delay has passed. Calling cancel on the loop
	// guarantees that callback does not run afterwards.
	After(delay time.Duration, callback func()) (cancel func())
	// Go runs work, which may block, off the loop, and then done on the loop.
	Go(work, done func())
	// GoMeasured is Go, and passes done the duration of work without the waits for a goroutine and for the loop.
	GoMeasured(work func(), done func(duration time.Duration))
}

// Runner is the Loop of a real process.
type Runner struct {
	// Clock is the system clock. It may be replaced before any other goroutine reads it.
	Clock
	startTime time.Time
	wake      chan struct{}
	finished  sync.WaitGroup // the loop goroutine and all work started by Go
	workers   workerpool.Pool
	// progressed is set after each callback, and cleared by WatchStalls.
	progressed atomic.Bool

	mutex   sync.Mutex
	queue   []func() // its producers bound it: rpc streams, timers and Go calls
	stopped bool
}

// New starts a loop.
func New() *Runner {
	r := &Runner{Clock: SystemClock{}, startTime: time.Now(), wake: make(chan struct{}, 1)}
	r.finished.Go(r.run)
	return r
}

func (r *Runner) run() {
	var callbacks []func()
	for range r.wake {
		r.mutex.Lock()
		callbacks, r.queue = r.queue, callbacks[:0]
		r.mutex.Unlock()
		for _, callback := range callbacks {
			callback()
			if !r.progressed.Load() {
				r.progressed.Store(true)
			}
		}
		clear(callbacks)
		// With one thread, the writes and messages that these callbacks have started would wait until the queue is empty.
		if len(r.wake) > 0 && runtime.GOMAXPROCS(0) == 1 {
			runtime.Gosched()
		}
	}
}

// Monotonic implements Loop.
func (r *Runner) Monotonic() time.Duration { return time.Since(r.startTime) }

// Post implements Loop. After Stop it discards callback.
func (r *Runner) Post(callback func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.stopped {
		return
	}
	r.queue = append(r.queue, callback)
	if len(r.queue) == 1 {
		select {
		case r.wake <- struct{}{}:
		default:
		}
	}
}

// After implements Loop.
func (r *Runner) After(delay time.Duration, callback func()) (cancel func()) {
	var canceled atomic.Bool
	timer := time.AfterFunc(delay, func() {
		r.Post(func() {
			if !canceled.Load() {
				callback()
			}
		})
	})
	return func() {
		canceled.Store(true)
		timer.Stop()
	}
}

// Go implements Loop. After Stop it discards work.
func (r *Runner) Go(work, done func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.stopped {
		return
	}
	r.finished.Add(1)
	r.workers.Go(func() {
		defer r.finished.Done()
		work()
		r.Post(done)
	})
}

// GoMeasured implements Loop.
func (r *Runner) GoMeasured(work func(), done func(duration time.Duration)) {
	var duration time.Duration
	r.Go(func() {
		startTime := time.Now()
		work()
		duration = time.Since(startTime)
	}, func() { done(duration) })
}

// Run executes callback on the loop and waits for it. It must not be called on the loop or
// after Stop.
func (r *Runner) Run(callback func()) {
	done := make(chan struct{})
	r.Post(func() {
		defer close(done)
		callback()
	})
	<-done
}

// Stop runs the callbacks already posted, discards later ones and waits for work started by Go.
// It must not be called on the loop.
func (r *Runner) Stop() {
	r.mutex.Lock()
	if !r.stopped {
		r.stopped = true
		close(r.wake)
	}
	r.mutex.Unlock()
	r.finished.Wait()
	r.workers.Close()
}
