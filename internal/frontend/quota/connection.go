package quota

import (
	"fmt"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

const (
	// maxBatchDemandCount keeps a command below 200 KiB.
	maxBatchDemandCount = 4096
	maxQueuedEventCount = 1 << 16
)

// connection sends events to one shard. Checks have their own queue, because they need no write.
type connection struct{ checks, writes queue }

func newConnection(shard rpc.Caller) *connection {
	return &connection{checks: queue{shard: shard, method: shardapi.CheckEvents}, writes: queue{shard: shard, method: shardapi.ApplyEvents}}
}

// queue has at most one call in progress, and sends the events that arrive meanwhile in the next. However busy a subject
// is, its shard thus gets one command per frontend and round trip, and an idle queue adds no delay.
type queue struct {
	shard  rpc.Caller
	method *rpc.Method[shardapi.EventsRequest, shardapi.EventsReply]

	mutex     sync.Mutex
	waiting   []queuedEvent
	isSending bool
}

type queuedEvent struct {
	event shardapi.Event
	// deadline is the time after which the event is not sent any more.
	deadline time.Time
	// done must not block.
	done func(*shardapi.Refusal, error)
}

func (q *queue) sendEvent(added queuedEvent) {
	q.mutex.Lock()
	if len(q.waiting) >= maxQueuedEventCount {
		q.mutex.Unlock()
		added.done(nil, fmt.Errorf("%w: %d events of rate limits wait for a shard", rpc.ErrOverloaded, maxQueuedEventCount))
		return
	}
	q.waiting = append(q.waiting, added)
	wasSending := q.isSending
	q.isSending = true
	q.mutex.Unlock()
	if !wasSending {
		q.sendBatch()
	}
}

// takeBatch clears isSending if it returns nothing.
func (q *queue) takeBatch() (batch []queuedEvent) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	eventCount := 0
	for demandCount := 0; eventCount < len(q.waiting) && demandCount < maxBatchDemandCount; eventCount++ {
		demandCount += len(q.waiting[eventCount].event.Demands)
	}
	batch = q.waiting[:eventCount:eventCount]
	if q.waiting = q.waiting[eventCount:]; len(q.waiting) == 0 {
		q.waiting = nil
	}
	q.isSending = eventCount > 0
	return batch
}

func (q *queue) sendBatch() {
	for batch := q.takeBatch(); len(batch) > 0; batch = q.takeBatch() {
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
		if len(sent) > 0 {
			q.method.Go(q.shard, request, timeout, func(reply *shardapi.EventsReply, err error) {
				reportResults(sent, reply, err)
				q.sendBatch()
			})
			return
		}
	}
}

func reportResults(sent []queuedEvent, reply *shardapi.EventsReply, err error) {
	if err == nil && len(reply.Refusals) != len(sent) {
		err = fmt.Errorf("the shard has returned %d results for %d events", len(reply.Refusals), len(sent))
	}
	for i, queued := range sent {
		if err != nil {
			queued.done(nil, err)
		} else {
			queued.done(reply.Refusals[i], nil)
		}
	}
}
