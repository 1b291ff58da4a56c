package quota

import (
	"fmt"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
)

const (
	// maxBatchRequestCount keeps a command below 200 KiB.
	maxBatchRequestCount = 4096
	maxQueuedEventCount  = 1 << 16
	// A call of a busy frontend first waits for its frame. batchInterval is short against that wait, so that most events
	// leave with the next frame. maxCallCount covers two frames, and bounds the commands for a slow shard.
	batchInterval, maxCallCount = 2 * time.Millisecond, 8
)

// connection sends events to one shard. Checks have their own queue, because they need no write.
type connection struct{ checks, writes queue }

func newConnection(shard rpc.Caller) *connection {
	return &connection{checks: queue{shard: shard, method: shardapi.CheckEvents}, writes: queue{shard: shard, method: shardapi.ApplyEvents}}
}

// queue starts a call at once if none is in progress, and otherwise collects events for batchInterval. However busy a
// subject is, its shard thus gets at most maxCallCount commands per frontend and round trip.
type queue struct {
	shard  rpc.Caller
	method *rpc.Method[shardapi.EventsRequest, shardapi.EventsReply]

	mutex   sync.Mutex
	waiting []queuedEvent
	// callCount includes the call that sendBatch has yet to start, while isScheduled is set.
	callCount   int
	isScheduled bool
}

type queuedEvent struct {
	event shardapi.Event
	// deadline is the time after which the event is not sent any more.
	deadline time.Time
	// done must not block.
	done func(*shardapi.Rejection, error)
}

func (q *queue) sendEvent(added queuedEvent) {
	q.mutex.Lock()
	if len(q.waiting) >= maxQueuedEventCount {
		q.mutex.Unlock()
		added.done(nil, fmt.Errorf("%w: %d events of rate limits wait for a shard", rpc.ErrOverloaded, maxQueuedEventCount))
		return
	}
	q.waiting = append(q.waiting, added)
	isIdle := q.callCount == 0 && !q.isScheduled
	if isIdle {
		q.callCount, q.isScheduled = 1, true
	}
	q.scheduleBatch()
	q.mutex.Unlock()
	if isIdle {
		q.sendBatch()
	}
}

// scheduleBatch requires the mutex.
func (q *queue) scheduleBatch() {
	if len(q.waiting) > 0 && !q.isScheduled && q.callCount < maxCallCount {
		q.callCount++
		q.isScheduled = true
		time.AfterFunc(batchInterval, q.sendBatch)
	}
}

func (q *queue) takeBatch() (batch []queuedEvent) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	eventCount := 0
	for quotaRequestCount := 0; eventCount < len(q.waiting) && quotaRequestCount < maxBatchRequestCount; eventCount++ {
		quotaRequestCount += len(q.waiting[eventCount].event.QuotaRequests)
	}
	batch = q.waiting[:eventCount:eventCount]
	if q.waiting = q.waiting[eventCount:]; len(q.waiting) == 0 {
		q.waiting = nil
	}
	return batch
}

// sendBatch starts the scheduled call. The next is scheduled only afterwards, so calls leave in the order of their events.
func (q *queue) sendBatch() {
	batch := q.takeBatch()
	request, sent, now := new(shardapi.EventsRequest), batch[:0], time.Now()
	var timeout time.Duration
	for _, queued := range batch {
		if !queued.deadline.After(now) {
			queued.done(nil, errTimeout)
			continue
		}
		request.Events, sent = append(request.Events, queued.event), append(sent, queued)
		timeout = max(timeout, queued.deadline.Sub(now))
	}
	if len(sent) == 0 {
		q.finishCall()
	} else {
		q.method.Go(q.shard, request, timeout, func(reply *shardapi.EventsReply, err error) {
			q.finishCall()
			reportResults(sent, reply, err)
		})
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isScheduled = false
	q.scheduleBatch()
}

func (q *queue) finishCall() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.callCount--
	q.scheduleBatch()
}

func reportResults(sent []queuedEvent, reply *shardapi.EventsReply, err error) {
	if err == nil && len(reply.Rejections) != len(sent) {
		err = fmt.Errorf("the shard has returned %d results for %d events", len(reply.Rejections), len(sent))
	}
	for i, queued := range sent {
		if err != nil {
			queued.done(nil, err)
		} else {
			queued.done(reply.Rejections[i], nil)
		}
	}
}
