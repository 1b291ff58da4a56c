package eventloop

import (
	"slices"
	"time"
)

// WaitQueue delays a bounded number of long polls until their condition is true. They share one timeout, and so one
// timer. Its methods run on the loop.
type WaitQueue struct {
	loop    Loop
	timeout time.Duration
	limit   int

	waiters  []waiter // in order of their deadlines
	timerSet bool
}

type waiter struct {
	deadline time.Duration
	isReady  func() bool
	done     func(ready bool)
}

// NewWaitQueue returns a queue for at most limit requests.
func NewWaitQueue(loop Loop, timeout time.Duration, limit int) *WaitQueue {
	return &WaitQueue{loop: loop, timeout: timeout, limit: limit}
}

// Wait calls done(true) as soon as isReady returns true, now or at a Notify. It calls done(false) after
// the timeout, or at once if the queue is full.
func (q *WaitQueue) Wait(isReady func() bool, done func(ready bool)) {
	if ready := isReady(); ready || len(q.waiters) >= q.limit {
		done(ready)
		return
	}
	q.waiters = append(q.waiters, waiter{q.loop.Monotonic() + q.timeout, isReady, done})
	q.setTimer()
}

// Notify evaluates the condition of every waiting request.
func (q *WaitQueue) Notify() {
	q.release(true, func(candidate waiter) bool { return candidate.isReady() })
}

// release removes the waiters that match before it calls any of them, so that done may call Wait.
func (q *WaitQueue) release(ready bool, matches func(waiter) bool) {
	var released []waiter
	q.waiters = slices.DeleteFunc(q.waiters, func(candidate waiter) bool {
		if !matches(candidate) {
			return false
		}
		released = append(released, candidate)
		return true
	})
	for _, waiter := range released {
		waiter.done(ready)
	}
}

func (q *WaitQueue) setTimer() {
	if q.timerSet || len(q.waiters) == 0 {
		return
	}
	q.timerSet = true
	// Timeouts are grouped, because each costs a pass over the queue.
	q.loop.After(max(q.waiters[0].deadline-q.loop.Monotonic(), q.timeout/16), func() {
		q.timerSet = false
		now := q.loop.Monotonic()
		q.release(false, func(candidate waiter) bool { return candidate.deadline <= now })
		q.setTimer()
	})
}
