package admission

import (
	"context"
	"time"
)

// Wait submits work, and blocks until it is admitted or refused: for about 5 s at most.
func (g *Controller) Wait(work *Work) bool { return g.WaitUnlessCanceled(work, nil) }

// WaitUnlessCanceled is Wait, but returns false once canceled is closed. The work then stays in its queue.
func (g *Controller) WaitUnlessCanceled(work *Work, canceled <-chan struct{}) bool {
	waiter := waiterPool.Get().(channelWaiter)
	verdict := g.Submit(work, waiter, time.Now())
	isAdmitted := verdict == Admitted
	if verdict == Queued {
		select {
		case isAdmitted = <-waiter:
		case <-canceled:
			return false // The queue will still resume waiter, so it cannot be reused.
		}
	}
	waiterPool.Put(waiter)
	return isAdmitted
}

// Run calls Tick until ctx ends, and sleeps while the budget is hardly used. waitForCPU blocks for as long as a request
// that arrives now would wait to be read. At the end Run refuses all waiters; later work is admitted, and meets a closed server.
func (g *Controller) Run(ctx context.Context, waitForCPU func()) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-g.wake:
		}
		for isBusy := true; isBusy && ctx.Err() == nil; {
			startTime := time.Now()
			time.Sleep(tickInterval)
			waitForCPU()
			now := time.Now()
			isBusy = g.Tick(now.Sub(startTime)-tickInterval, now)
		}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isStopped = true
	for _, queue := range g.queues {
		queue.RejectBefore(time.Now())
	}
}
