package shard

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/writebuffer"
)

const (
	// maxQueuedOrderReads leaves most of maxQueuedCount to other requests.
	maxQueuedOrderReads = maxQueuedCount / 4
	// A goroutine runs a batch of reads in sequence, each of which may wait for the disk several times. maxRunningBatches
	// of one queue saturate a solid-state disk.
	minBatchReads, maxRunningBatches = 8, 16
	// maxReadWait is how long a new order or the read of an older one may wait. It is half of an attempt's timeout: with longer
	// waits, a shard works only for callers that have given up, and their repetitions keep its queue full (journal/shard-overload.md).
	maxReadWait = 1500 * time.Millisecond
	// maxPrefetchBacklog is the length of a queue from which a replica prefetches no order.
	maxPrefetchBacklog = 1024
)

var (
	errStateReplaced = fmt.Errorf("%w: the replica has reloaded its state", rpc.ErrUnavailable)
	errCallExpired   = fmt.Errorf("%w: the timeout of the call has passed in a queue", rpc.ErrUnavailable)
	errReadExpired   = fmt.Errorf("%w: the request has waited for its reads for over %v", rpc.ErrOverloaded, maxReadWait)
)

// queuedRead belongs to a request that has passed its linearizable read or its command, or that prepares a command.
type queuedRead struct {
	state raftgroup.SharedState // at least as new as the request
	read  func(*writebuffer.Buffer) error
	done  func(error) // runs on the loop
	err   error
	// After either of these monotonic times, unless it is 0, the read fails instead of starting. The second is that of its request.
	deadline, callDeadline time.Duration
	queueTime              time.Duration
}

// readQueue runs reads off the loop, because each may wait for the disk. They complete in any order.
type readQueue struct {
	reads        []queuedRead
	isScheduled  bool // a call of startReads is posted
	runningCount int
}

// readScheduler runs the reads of a replica off the loop. Its methods are called on the loop.
type readScheduler struct {
	loop    eventloop.Loop
	replica *raftgroup.Replica
	state   *state.State
	metrics *metrics
	// callDeadline is that of the request whose callback is running, or 0.
	callDeadline time.Duration
	// New orders and older ones have their own queues, so that they delay no step of an order in progress.
	pointReads, newOrderReads, orderReads readQueue
	// queuedCount is the number of requests that wait for the loop or for a read. Any goroutine may use it.
	queuedCount atomic.Int64
}

// setCallDeadline gives deadline to the reads that are queued from now on, and returns the previous one.
func (r *readScheduler) setCallDeadline(deadline time.Duration) (previous time.Duration) {
	previous, r.callDeadline = r.callDeadline, deadline
	return previous
}

// queueRead calls read with a view whose keys are at least as new as the applied state, but not of one moment.
func (r *readScheduler) queueRead(queue *readQueue, read func(writebuffer.Reader) error, done func(error)) {
	r.queueBufferRead(queue, 0, func(buffer *writebuffer.Buffer) error { return read(buffer.Latest()) }, done)
}

// queueNewOrderRead is queueRead for an order that has already waited for elapsed. It rejects the order after maxReadWait.
func (r *readScheduler) queueNewOrderRead(elapsed time.Duration, read func(writebuffer.Reader) error, done func(error)) {
	readLatest := func(buffer *writebuffer.Buffer) error { return read(buffer.Latest()) }
	r.replica.SetPreparing(true)
	r.appendRead(&r.newOrderReads, queuedRead{read: readLatest, done: done, deadline: r.loop.Monotonic() - elapsed + maxReadWait})
}

func (r *readScheduler) queueBufferRead(queue *readQueue, deadline time.Duration, read func(*writebuffer.Buffer) error, done func(error)) {
	r.appendRead(queue, queuedRead{read: read, done: done, deadline: deadline})
}

func (r *readScheduler) appendRead(queue *readQueue, added queuedRead) {
	r.queuedCount.Add(1)
	added.state = r.replica.ShareState()
	added.callDeadline = r.callDeadline
	added.queueTime = r.loop.Monotonic()
	queue.reads = append(queue.reads, added)
	if !queue.isScheduled {
		queue.isScheduled = true
		r.loop.Post(func() { // This follows the other requests of the same frame or Raft entry.
			queue.isScheduled = false
			r.startReads(queue)
		})
	}
}

// startReads gives each batch its share of queue. The next batch starts only on the loop, so with a fixed size, a busy loop would limit the rate of reads.
func (r *readScheduler) startReads(queue *readQueue) {
	batchSize := max(len(queue.reads)/maxRunningBatches+1, minBatchReads)
	for ; len(queue.reads) > 0 && queue.runningCount < maxRunningBatches; queue.runningCount++ {
		batch := queue.reads[:min(len(queue.reads), batchSize)]
		if queue.reads = queue.reads[len(batch):]; len(queue.reads) == 0 {
			queue.reads = nil
		}
		r.loop.Go(func() {
			for i := range batch {
				r.runRead(&batch[i])
			}
		}, func() {
			r.queuedCount.Add(-int64(len(batch)))
			for i := range batch {
				r.finishRead(&batch[i])
			}
			clear(batch)
			queue.runningCount--
			r.startReads(queue)
			if queue == &r.newOrderReads && queue.runningCount == 0 {
				r.replica.SetPreparing(false)
			}
		})
	}
}

// runRead runs off the loop.
func (r *readScheduler) runRead(read *queuedRead) {
	switch startTime := r.loop.Monotonic(); {
	case read.deadline != 0 && startTime > read.deadline:
		read.err = errReadExpired
	case read.callDeadline != 0 && startTime > read.callDeadline:
		r.metrics.expired.Inc()
		read.err = errCallExpired
	default:
		read.err = read.state.ReadBuffered(read.read)
		r.metrics.readTime.Observe((r.loop.Monotonic() - startTime).Seconds())
	}
}

func (r *readScheduler) finishRead(read *queuedRead) {
	r.metrics.readWait.Observe((r.loop.Monotonic() - read.queueTime).Seconds())
	defer r.setCallDeadline(r.setCallDeadline(read.callDeadline))
	read.done(r.checkRead(read))
}

// checkRead rejects a read of an earlier database, which may have used the indexes of the current one.
func (r *readScheduler) checkRead(completed *queuedRead) error {
	switch {
	case completed.state != r.replica.ShareState():
		return errStateReplaced
	case errors.Is(completed.err, rpc.ErrUnavailable), errors.Is(completed.err, errReadExpired): // The former means that the database is closed.
		return completed.err
	}
	return reportReadError(r.replica, completed.err)
}

func replyWithResult[Reply any](reply func(*Reply, error), result *Reply, err error) {
	if err != nil {
		result = nil
	}
	reply(result, err)
}

// cacheOrders reads the orders with ids off the loop, and adds them to the order cache before it calls done.
func (r *readScheduler) cacheOrders(ids []shardapi.OrderID, done func(error)) {
	load := r.state.Orders.StartLoad(ids)
	r.queueRead(&r.pointReads, load.Read, func(err error) {
		r.state.Orders.FinishLoad(load)
		done(err)
	})
}

// prefetchSources lets a follower finalize order without a read on the loop.
func (r *readScheduler) prefetchSources(order *shardapi.Order) {
	if ids := r.state.Orders.ListUncachedSources(order); len(ids) > 0 && len(r.pointReads.reads) < maxPrefetchBacklog {
		r.cacheOrders(ids, func(error) {})
	}
}

// respondOffLoop is respondWith for a function that reads single keys, and needs no other state.
func respondOffLoop[Request, Reply any](r *readScheduler, read func(writebuffer.Reader, *Request) (*Reply, error)) func(*Request, func(*Reply, error)) error {
	return func(request *Request, reply func(*Reply, error)) error {
		var result *Reply
		r.queueRead(&r.pointReads, func(reader writebuffer.Reader) (err error) {
			result, err = read(reader, request)
			return err
		}, func(err error) { replyWithResult(reply, result, err) })
		return nil
	}
}

// queueSnapshotRead replies with the result of read, which runs off the loop on a snapshot, without the order cache and the counters.
// deadline is as in queuedRead.
func queueSnapshotRead[Reply any](
	r *readScheduler, queue *readQueue, deadline time.Duration, read func(*state.State, writebuffer.Reader) (*Reply, error), reply func(*Reply, error),
) {
	var result *Reply
	r.queueBufferRead(queue, deadline, func(buffer *writebuffer.Buffer) error {
		return buffer.ReadSnapshot(func(snapshot writebuffer.View) error {
			view, err := r.state.OpenView(snapshot)
			if err == nil {
				result, err = read(view, snapshot)
			}
			return err
		})
	}, func(err error) { replyWithResult(reply, result, err) })
}

// queueOrderRead is queueSnapshotRead for the reads of older orders. It rejects one that has not started after maxReadWait.
func queueOrderRead[Reply any](r *readScheduler, read func(*state.State, writebuffer.Reader) (*Reply, error), reply func(*Reply, error)) {
	if len(r.orderReads.reads) >= maxQueuedOrderReads {
		reply(nil, fmt.Errorf("%w: %d reads of older orders are queued", rpc.ErrOverloaded, maxQueuedOrderReads))
		return
	}
	queueSnapshotRead(r, &r.orderReads, r.loop.Monotonic()+maxReadWait, read, reply)
}

// queueOperatorRead is queueOrderRead without a rejection, which would end an operator's search. That has only one request in progress.
func queueOperatorRead[Reply any](r *readScheduler, read func(*state.State, writebuffer.Reader) (*Reply, error), reply func(*Reply, error)) {
	queueSnapshotRead(r, &r.orderReads, 0, read, reply)
}
