package admission

import (
	"context"
	"time"

	"heliotrope.example/mtca/internal/tuning"
)

// Wait submits work, and blocks until it is admitted or rejected: for about 5 s at most.
func (c *Controller) Wait(work *Work) bool { return c.WaitUnlessCanceled(work, nil) }

// WaitUnlessCanceled is Wait, but returns false once canceled is closed. The work then stays in its queue.
func (c *Controller) WaitUnlessCanceled(work *Work, canceled <-chan struct{}) bool {
	waiter := c.waiterPool.Get().(channelWaiter)
	result := c.Submit(work, waiter, time.Now())
	isAdmitted := result == Admitted
	if result == Queued {
		select {
		case isAdmitted = <-waiter:
		case <-canceled:
			return false // The queue will still resume waiter, so it cannot be reused.
		}
	}
	c.waiterPool.Put(waiter)
	return isAdmitted
}

// Run calls Tick until ctx ends, and sleeps while the budget is hardly used. waitForCPU blocks for as long as a request
// that arrives now would wait to be read. At the end Run rejects all waiters; later work is admitted, and meets a closed server.
func (c *Controller) Run(ctx context.Context, waitForCPU func()) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-c.wake:
		}
		for isBusy := true; isBusy && ctx.Err() == nil; {
			startTime, startCPUTime := time.Now(), tuning.ReadCPUTime()
			time.Sleep(tickInterval)
			waitForCPU()
			now := time.Now()
			isBusy = c.Tick(now.Sub(startTime)-tickInterval, tuning.ReadCPUTime()-startCPUTime, now)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isStopped = true
	for _, queue := range c.queues {
		queue.RejectBefore(time.Now())
	}
}
