// Package leadertask runs the asynchronous work of the sequencer's leader, so that none of it outlives the leadership.
package leadertask

import (
	"log/slog"
	"time"

	"heliotrope.example/mtca/internal/eventloop"
)

// RetryDelay follows a failed step.
const RetryDelay = 200 * time.Millisecond

// Runner belongs to one leadership. Its methods and callbacks run on Loop, unless a comment says otherwise.
type Runner struct {
	Loop   eventloop.Loop
	Logger *slog.Logger
	// IsActive reports whether the leadership continues. Once it is false, it stays false.
	IsActive func() bool
	// OnFinish is called after each step of a task, which may have made other work due.
	OnFinish func()
}

// Task keeps a recurring job from overlapping itself. Its zero value is idle.
type Task struct {
	isRunning, isFailing bool
	notBefore            time.Duration // monotonic
}

// IsRunning reports whether a step is in progress.
func (t *Task) IsRunning() bool { return t.isRunning }

// PauseUntil starts no step before a monotonic time.
func (t *Task) PauseUntil(notBefore time.Duration) { t.notBefore = notBefore }

// StartTask runs step unless t is running, is paused or has just failed. step calls finish once.
func (r *Runner) StartTask(t *Task, name string, step func(finish func(error))) {
	if t.isRunning || r.Loop.Monotonic() < t.notBefore {
		return
	}
	t.isRunning = true
	step(func(err error) {
		if err != nil {
			t.PauseUntil(r.Loop.Monotonic() + RetryDelay)
			if !t.isFailing && r.IsActive() {
				r.Logger.Warn("leader task failed; retrying", "task", name, "error", err)
			}
		}
		t.isRunning = false
		t.isFailing = err != nil
		r.OnFinish()
	})
}

// RunWithRetries calls attempt at once. An attempt that fails calls retry, which repeats it after delay unless the leadership
// has ended. It suits a job that runs until it succeeds once, whereas a Task is started again whenever its work is due.
func (r *Runner) RunWithRetries(attempt func(retry func(delay time.Duration))) {
	attempt(func(delay time.Duration) {
		r.After(delay, func() { r.RunWithRetries(attempt) })
	})
}

// RunOffLoop calls work off the loop, and then next on it, or fail if work fails. It calls neither once the leadership has ended.
func RunOffLoop[T any](r *Runner, work func() (T, error), fail func(error), next func(T)) {
	var result T
	var err error
	r.Loop.Go(func() { result, err = work() }, r.guardCallback(func() {
		if err != nil {
			fail(err)
			return
		}
		next(result)
	}))
}

// Post runs callback on the loop unless the leadership has ended. It may be called from any goroutine.
func (r *Runner) Post(callback func()) { r.Loop.Post(r.guardCallback(callback)) }

// After is Post with a delay.
func (r *Runner) After(delay time.Duration, callback func()) (cancel func()) {
	return r.Loop.After(delay, r.guardCallback(callback))
}

func (r *Runner) guardCallback(callback func()) func() {
	return func() {
		if r.IsActive() {
			callback()
		}
	}
}
