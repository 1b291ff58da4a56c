package shard

import (
	"errors"
	"fmt"

	"heliotrope.example/mtca/internal/api/shardapi"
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

// queueRead calls read with a view whose keys are at least as new as the applied state, but not of one moment.
func (s *Shard) queueRead(queue *readQueue, read func(writebuffer.Reader) error, done func(error)) {
	s.queueBufferRead(queue, func(buffer *writebuffer.Buffer) error { return read(buffer.Latest()) }, done)
}

func (s *Shard) queueBufferRead(queue *readQueue, read func(*writebuffer.Buffer) error, done func(error)) {
	s.queuedCount.Add(1)
	queue.reads = append(queue.reads, queuedRead{state: s.replica.ShareState(), read: read, done: done})
	if !queue.isScheduled {
		queue.isScheduled = true
		s.loop.Post(func() { // This follows the other requests of the same frame or Raft entry.
			queue.isScheduled = false
			s.startReads(queue)
		})
	}
}

func (s *Shard) startReads(queue *readQueue) {
	for ; len(queue.reads) > 0 && queue.runningCount < maxRunningBatches; queue.runningCount++ {
		batch := queue.reads[:min(len(queue.reads), maxBatchReads)]
		if queue.reads = queue.reads[len(batch):]; len(queue.reads) == 0 {
			queue.reads = nil
		}
		s.loop.Go(func() {
			for i := range batch {
				batch[i].err = batch[i].state.ReadBuffered(batch[i].read)
			}
		}, func() {
			s.queuedCount.Add(-int64(len(batch)))
			for i := range batch {
				batch[i].done(s.checkRead(&batch[i]))
			}
			clear(batch)
			queue.runningCount--
			s.startReads(queue)
		})
	}
}

// checkRead rejects a read of an earlier database, which may have used the indexes of the current one.
func (s *Shard) checkRead(completed *queuedRead) error {
	switch {
	case completed.state != s.replica.ShareState():
		return errStateReplaced
	case errors.Is(completed.err, rpc.ErrUnavailable): // The database is closed.
		return completed.err
	}
	return s.reportReadError(completed.err)
}

// respondOffLoop is respondWith for a function that reads single keys, and needs no other state.
func respondOffLoop[Request, Reply any](s *Shard, read func(writebuffer.Reader, *Request) (*Reply, error)) func(*Request, func(*Reply, error)) error {
	return func(request *Request, reply func(*Reply, error)) error {
		var result *Reply
		s.queueRead(&s.pointReads, func(reader writebuffer.Reader) (err error) {
			result, err = read(reader, request)
			return err
		}, func(err error) { replyWithResult(reply, result, err) })
		return nil
	}
}

func replyWithResult[Reply any](reply func(*Reply, error), result *Reply, err error) {
	if err != nil {
		result = nil
	}
	reply(result, err)
}

// queueSnapshotRead replies with the result of read, which runs off the loop on a snapshot, without the order cache and the counters.
func queueSnapshotRead[Reply any](s *Shard, queue *readQueue, read func(*state.State, writebuffer.Reader) (*Reply, error), reply func(*Reply, error)) {
	var result *Reply
	s.queueBufferRead(queue, func(buffer *writebuffer.Buffer) error {
		return buffer.ReadSnapshot(func(snapshot writebuffer.View) error {
			view, err := s.state.OpenView(snapshot)
			if err == nil {
				result, err = read(view, snapshot)
			}
			return err
		})
	}, func(err error) { replyWithResult(reply, result, err) })
}

// queueOrderRead is queueSnapshotRead for the reads of older orders.
func queueOrderRead[Reply any](s *Shard, read func(*state.State, writebuffer.Reader) (*Reply, error), reply func(*Reply, error)) {
	if len(s.orderReads.reads) >= maxQueuedOrderReads {
		reply(nil, fmt.Errorf("%w: %d reads of older orders are queued", rpc.ErrOverloaded, maxQueuedOrderReads))
		return
	}
	queueSnapshotRead(s, &s.orderReads, read, reply)
}

// cacheOrders reads the orders with ids off the loop, and adds them to the order cache before it calls done.
func (s *Shard) cacheOrders(ids []shardapi.OrderID, done func(error)) {
	load := s.state.Orders.StartLoad(ids)
	s.queueRead(&s.pointReads, load.Read, func(err error) {
		s.state.Orders.FinishLoad(load)
		done(err)
	})
}

// prefetchSources lets a follower finalize order without a read on the loop.
func (s *Shard) prefetchSources(order *shardapi.Order) {
	if ids := s.state.Orders.ListUncachedSources(order); len(ids) > 0 && len(s.pointReads.reads) < maxPrefetchBacklog {
		s.cacheOrders(ids, func(error) {})
	}
}

// withCachedSources calls next once the orders whose authorizations order reuses have been read, or else fail.
func (s *Shard) withCachedSources(order *shardapi.Order, fail func(error), next func()) {
	s.withCachedOrders(s.state.Orders.ListUncachedSources(order), fail, next)
}

func (s *Shard) withCachedOrders(ids []shardapi.OrderID, fail func(error), next func()) {
	if len(ids) == 0 || s.leader == nil {
		next()
		return
	}
	s.cacheOrders(ids, func(err error) {
		if err != nil {
			fail(err)
			return
		}
		next()
	})
}

// withOrder returns a function that calls synchronize once the order that a request names, and its sources, have been read.
func withOrder[Request any](s *Shard, getID func(*Request) shardapi.OrderID, synchronize func(*Request, func(error))) func(*Request, func(error)) {
	return func(request *Request, done func(error)) {
		id := getID(request)
		s.withCachedOrders(s.state.Orders.ListUncached(id), done, func() {
			s.withCachedOrders(s.state.Orders.ListUncached(id), done, func() { synchronize(request, done) })
		})
	}
}

// respondToOrderRead reads an older order off the loop, and leaves the order cache to the orders in
// progress. After a landmark, downloads of such orders outnumber new orders (journal/landmark-downloads.md).
func (s *Shard) respondToOrderRead(request *shardapi.OrderRequest, reply func(*shardapi.OrderReply, error)) error {
	if len(s.state.Orders.ListUncached(request.ID)) == 0 {
		return s.respondWithOrder(request, reply)
	}
	leaderTime := s.getLeaderTime()
	queueOrderRead(s, func(view *state.State, reader writebuffer.Reader) (*shardapi.OrderReply, error) {
		if request.WithIssuance {
			if result, err := state.ReadValidOrder(reader, request.ID); result != nil || err != nil {
				return result, err
			}
		}
		current, err := view.Orders.GetState(reader, request.ID)
		return &shardapi.OrderReply{State: current, LeaderTime: leaderTime}, err
	}, func(result *shardapi.OrderReply, err error) {
		if err == nil && result.State != nil && mustWait(request, result.State) {
			getID := func(request *shardapi.OrderRequest) shardapi.OrderID { return request.ID }
			newHandler(s, withOrder(s, getID, synchronizeTimedRead[shardapi.OrderRequest](s)), s.respondWithOrder)(request, reply)
			return
		}
		reply(result, err)
	})
	return nil
}

func (s *Shard) respondToAuthorizationRead(id *shardapi.AuthorizationID, reply func(*shardapi.AuthorizationReply, error)) error {
	if s.state.Orders.IsCached(id.Order) {
		return respondWith(s.readAuthorization)(id, reply)
	}
	queueOrderRead(s, func(view *state.State, reader writebuffer.Reader) (*shardapi.AuthorizationReply, error) {
		return view.Orders.DescribeAuthorization(reader, *id)
	}, reply)
	return nil
}

func (s *Shard) respondWithOrderList(request *shardapi.ListOrdersRequest, reply func(*shardapi.ListOrdersReply, error)) error {
	queueOrderRead(s, func(view *state.State, reader writebuffer.Reader) (*shardapi.ListOrdersReply, error) {
		return view.Orders.List(reader, request)
	}, reply)
	return nil
}

func (s *Shard) respondWithIssuance(position *shardapi.Position, reply func(*shardapi.IssuanceReply, error)) error {
	queueSnapshotRead(s, &s.pointReads, func(view *state.State, reader writebuffer.Reader) (*shardapi.IssuanceReply, error) {
		return view.Streams.ReadIssuanceReply(reader, *position)
	}, reply)
	return nil
}

func (s *Shard) respondToIssuanceSearch(request *shardapi.SerialRequest, reply func(*shardapi.IssuanceReply, error)) error {
	queueOrderRead(s, func(view *state.State, reader writebuffer.Reader) (*shardapi.IssuanceReply, error) {
		return view.Streams.FindIssuance(reader, request.CAIndex, request.Serial)
	}, reply)
	return nil
}

func (s *Shard) respondWithControl(request *shardapi.ControlRequest, reply func(*shardapi.ControlReply, error)) error {
	overrideID := s.replica.GetOverrideID()
	queueSnapshotRead(s, &s.pointReads, func(view *state.State, reader writebuffer.Reader) (*shardapi.ControlReply, error) {
		return view.ReadControl(reader, request, overrideID)
	}, reply)
	return nil
}
