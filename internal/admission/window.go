package admission

import (
	"math"
	"sync"
	"time"
)

const (
	minWindowSize, initialWindowSize = 4, 64
	// windowQueueLength bounds the waiting calls of one Window. Each also occupies one of its server's request slots.
	windowQueueLength = 16384
	// targetQueueDelay is the mean time that calls may take beyond the baseline. An order makes about ten calls.
	targetQueueDelay = 400 * time.Millisecond
	// A round lasts at least minRoundTime, and until a call that started in it has ended.
	minRoundTime = 100 * time.Millisecond
	// In adjustmentTime the size changes by the ratio of targetQueueDelay to the observed delay, up to maxDelayRatio. Most of an
	// order's work follows its first call by several rounds, so a faster change would oscillate.
	adjustmentTime, maxDelayRatio = 3 * time.Second, 4
	// maxBaseline is the latency from which a backend counts as congested whatever the cause.
	maxBaseline = 1500 * time.Millisecond
	// Within windowOverloadTime of a rejection, the queue contains only overloadWindowCount windows, or at least minWindowQueueLength
	// calls. A long queue absorbs a failover, but in a lasting overload it would only delay every order.
	windowOverloadTime, overloadWindowCount, minWindowQueueLength = 2 * time.Second, 4, 16
	// A call that has waited for maxWindowFairWait goes ahead of the clients' turns, or in an overload is rejected. The turns would put
	// the whole wait of a backlog on the largest clients, and reject their calls although all could be on time.
	maxWindowFairWait = 3 * time.Second
)

// CallResult is what the end of a call says about its backend.
type CallResult uint8

const (
	// CallCompleted means that the backend has done all the work of a call.
	CallCompleted CallResult = iota
	// CallFailed means a timeout or a rejection for overload.
	CallFailed
	// CallSkipped means that the backend has replied without that work, so the latency is no sample.
	CallSkipped
)

// Window limits the calls that start new work at one backend, by their latency, so it needs no knowledge of which resource is
// slow. The rate of admissions is the window's size divided by that latency, and therefore falls as soon as the backend slows
// down. After each round, the size moves towards the one at which calls take targetQueueDelay more than the baseline.
// Further calls wait in a fair queue (journal/shard-window.md). It is safe for concurrent use.
type Window struct {
	mutex sync.Mutex
	size  float64
	// activeCount is at least size while queue has items.
	activeCount int
	queue       *Queue
	// baseline is the latency without a queue. It falls to the mean of any round, and rises only at minWindowSize, when this
	// window causes no queue. Other work can raise it wrongly, so it decays while calls are rejected.
	baseline                     time.Duration
	round                        windowRound
	reductionTime, rejectionTime time.Time
}

// windowRound contains the samples since the last change of the size.
type windowRound struct {
	startTime                    time.Time
	totalLatency                 time.Duration
	sampleCount, peakActiveCount int
	// hasWaiter means that the window has delayed a call.
	hasFailure, hasWaiter bool
}

// NewWindow returns a window without calls.
func NewWindow() *Window {
	w := &Window{size: initialWindowSize, queue: NewQueue()}
	w.queue.staleAge = time.Hour // Serving the newest first would let the oldest time out, which counts as an overload.
	return w
}

// Acquire waits for the turn of client for up to timeout, and reports false if it is rejected. After true, call Release once.
func (w *Window) Acquire(client Client, cost int64, timeout time.Duration) bool {
	w.mutex.Lock()
	if w.hasRoom() {
		w.addCall()
		w.mutex.Unlock()
		return true
	}
	w.round.hasWaiter = true
	waiter, now := make(channelWaiter, 1), time.Now()
	capacity, rejectedCount := int64(windowQueueLength), w.queue.rejectedCount
	if w.isOverloaded(now) {
		w.queue.RejectBefore(now.Add(-maxWindowFairWait))
		capacity = min(max(int64(overloadWindowCount*w.size), minWindowQueueLength), capacity)
	}
	item := w.queue.pushItem(Item{Client: client, Cost: cost, Size: 1, StartTime: now, Waiter: waiter}, capacity)
	if w.queue.rejectedCount > rejectedCount {
		w.rejectionTime = now
	}
	w.mutex.Unlock()
	if item == nil {
		return false
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case isAdmitted := <-waiter:
		return isAdmitted
	case <-timer.C:
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(waiter) == 0 {
		w.rejectionTime = time.Now()
		w.queue.rejectItem(item)
	}
	return <-waiter
}

// Add starts a further call of admitted work without waiting. Call Release once for it.
func (w *Window) Add() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.addCall()
}

// IsCongested reports whether calls wait, or the window has been reduced or has rejected one within windowOverloadTime.
func (w *Window) IsCongested() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	return w.queue.Len() > 0 || w.isOverloaded(now) || now.Sub(w.reductionTime) < windowOverloadTime
}

func (w *Window) isOverloaded(now time.Time) bool {
	return now.Sub(w.rejectionTime) < windowOverloadTime
}

func (w *Window) hasRoom() bool { return w.activeCount < int(w.size) }

func (w *Window) addCall() {
	w.activeCount++
	w.round.peakActiveCount = max(w.round.peakActiveCount, w.activeCount)
}

// Release ends a call that was sent at startTime. It returns the window's size, and whether this call has reduced it.
func (w *Window) Release(startTime time.Time, result CallResult) (size int, isReduced bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	w.activeCount--
	// The calls from before a reduction show the congestion to which it has already responded.
	if result != CallSkipped && !startTime.Before(w.reductionTime) {
		w.addSample(now.Sub(startTime), result)
		if !startTime.Before(w.round.startTime) && now.Sub(w.round.startTime) >= minRoundTime {
			isReduced = w.finishRound(now)
		}
	}
	for w.hasRoom() && w.queue.Len() > 0 {
		w.addCall()
		w.popWaiter(now).Resume(true)
	}
	return int(w.size), isReduced
}

func (w *Window) popWaiter(now time.Time) Waiter {
	if oldest := w.queue.getOldest(); now.Sub(oldest.StartTime) >= maxWindowFairWait && !w.isOverloaded(now) {
		w.queue.removeItem(oldest)
		return oldest.Waiter
	}
	return w.queue.Pop(now).Waiter
}

func (w *Window) addSample(latency time.Duration, result CallResult) {
	if result == CallFailed {
		w.round.hasFailure = true
		latency = max(latency, 2*(w.baseline+targetQueueDelay))
	}
	w.round.totalLatency += latency
	w.round.sampleCount++
}

func (w *Window) finishRound(now time.Time) (isReduced bool) {
	mean := w.round.totalLatency / time.Duration(w.round.sampleCount)
	switch {
	case mean < w.baseline:
		w.baseline = mean
	case w.size == minWindowSize && !w.round.hasFailure:
		w.baseline = min(mean, maxBaseline)
	case w.isOverloaded(now) && mean > w.baseline+targetQueueDelay/2:
		w.baseline -= w.baseline / 32
	}
	delay := min(max(mean-w.baseline, targetQueueDelay/maxDelayRatio), targetQueueDelay*maxDelayRatio)
	factor := math.Pow(float64(targetQueueDelay)/float64(delay), min(now.Sub(w.round.startTime).Seconds()/adjustmentTime.Seconds(), 0.5))
	peak := float64(w.round.peakActiveCount)
	switch demand := max(2*peak, initialWindowSize); {
	case factor >= 1: // The added term lets a small window return quickly after an outage.
		w.size = min(w.size*factor+1-float64(delay)/float64(targetQueueDelay), max(w.size, demand))
	case w.round.hasWaiter || w.round.hasFailure:
		w.size = max(min(w.size, 2*peak)*factor, minWindowSize)
		w.reductionTime, isReduced = now, true
	default: // The backend completes all that is offered, so it is slow but not overloaded. An overload would soon fill this size.
		w.size = min(w.size, demand)
	}
	w.round = windowRound{startTime: now, peakActiveCount: w.activeCount, hasWaiter: w.queue.Len() > 0}
	return isReduced
}
