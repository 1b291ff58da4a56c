package shard

import (
	"errors"
	"fmt"
	"sync/atomic"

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
	// A goroutine runs up to maxBatchReads, which take under a millisecond from the page cache. With maxRunningBatches, a
	// disk that takes 0.2 ms for a read serves 80,000 a second.
	maxBatchReads, maxRunningBatches = 32, 16
	// maxPrefetchBacklog is the length of a queue from which a replica prefetches no order.
	maxPrefetchBacklog = 1024
)

var errStateReplaced = fmt.Errorf("%w: the replica has reloaded its state", rpc.ErrUnavailable)

// queuedRead belongs to a request that has passed its linearizable read or its command, or that prepares a command.
type queuedRead struct {
	state raftgroup.SharedState // at least as new as the request
	read  func(*writebuffer.Buffer) error
	done  func(error) // runs on the loop
	err   error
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
	// Older orders have their own queue, so that they delay no step of a new one.
	pointReads, orderReads readQueue
	// queuedCount is the number of requests that wait for the loop or for a read. Any goroutine may use it.
	queuedCount atomic.Int64
}

// queueRead calls read with a view whose keys are at least as new as the applied state, but not of one moment.
func (r *readScheduler) queueRead(queue *readQueue, read func(writebuffer.Reader) error, done func(error)) {
	r.queueBufferRead(queue, func(buffer *writebuffer.Buffer) error { return read(buffer.Latest()) }, done)
}

func (r *readScheduler) queueBufferRead(queue *readQueue, read func(*writebuffer.Buffer) error, done func(error)) {
	r.queuedCount.Add(1)
	queue.reads = append(queue.reads, queuedRead{state: r.replica.ShareState(), read: read, done: done})
	if !queue.isScheduled {
		queue.isScheduled = true
		r.loop.Post(func() { // This follows the other requests of the same frame or Raft entry.
			queue.isScheduled = false
			r.startReads(queue)
		})
	}
}

func (r *readScheduler) startReads(queue *readQueue) {
	for ; len(queue.reads) > 0 && queue.runningCount < maxRunningBatches; queue.runningCount++ {
		batch := queue.reads[:min(len(queue.reads), maxBatchReads)]
		if queue.reads = queue.reads[len(batch):]; len(queue.reads) == 0 {
			queue.reads = nil
		}
		r.loop.Go(func() {
			for i := range batch {
				batch[i].err = batch[i].state.ReadBuffered(batch[i].read)
			}
		}, func() {
			r.queuedCount.Add(-int64(len(batch)))
			for i := range batch {
				batch[i].done(r.checkRead(&batch[i]))
			}
			clear(batch)
			queue.runningCount--
			r.startReads(queue)
		})
	}
}

// checkRead rejects a read of an earlier database, which may have used the indexes of the current one.
func (r *readScheduler) checkRead(completed *queuedRead) error {
	switch {
	case completed.state != r.replica.ShareState():
		return errStateReplaced
	case errors.Is(completed.err, rpc.ErrUnavailable): // The database is closed.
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
func queueSnapshotRead[Reply any](r *readScheduler, queue *readQueue, read func(*state.State, writebuffer.Reader) (*Reply, error), reply func(*Reply, error)) {
	var result *Reply
	r.queueBufferRead(queue, func(buffer *writebuffer.Buffer) error {
		return buffer.ReadSnapshot(func(snapshot writebuffer.View) error {
			view, err := r.state.OpenView(snapshot)
			if err == nil {
				result, err = read(view, snapshot)
			}
			return err
		})
	}, func(err error) { replyWithResult(reply, result, err) })
}

// queueOrderRead is queueSnapshotRead for the reads of older orders.
func queueOrderRead[Reply any](r *readScheduler, read func(*state.State, writebuffer.Reader) (*Reply, error), reply func(*Reply, error)) {
	if len(r.orderReads.reads) >= maxQueuedOrderReads {
		reply(nil, fmt.Errorf("%w: %d reads of older orders are queued", rpc.ErrOverloaded, maxQueuedOrderReads))
		return
	}
	queueSnapshotRead(r, &r.orderReads, read, reply)
}
