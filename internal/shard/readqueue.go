package shard

import (
	"cmp"
	"fmt"

	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// With the batch in progress, maxQueuedOrderReads leaves half of maxQueuedCount to other requests.
const maxQueuedOrderReads = maxQueuedCount / 4

// queuedRead belongs to a request that has passed its linearizable read or its command.
type queuedRead struct {
	state raftgroup.SharedState // at least as new as the request
	read  func(*writebuffer.Buffer) error
	done  func(error) // runs on the loop
	err   error
}

// readQueue runs reads off the loop, one batch at a time, because each costs at least as much as the
// loop's work for a command.
type readQueue struct {
	reads   []queuedRead // for the next call of runReads, which is due while running is set
	running bool
}

func (s *Shard) queueRead(queue *readQueue, read func(writebuffer.Reader) error, done func(error)) {
	s.queueBufferRead(queue, func(buffer *writebuffer.Buffer) error { return read(buffer.Latest()) }, done)
}

func (s *Shard) queueBufferRead(queue *readQueue, read func(*writebuffer.Buffer) error, done func(error)) {
	s.queuedCount.Add(1)
	queue.reads = append(queue.reads, queuedRead{state: s.replica.ShareState(), read: read, done: done})
	if !queue.running {
		queue.running = true
		s.loop.Post(func() { s.runReads(queue) }) // This follows the other requests of the same Raft entry.
	}
}

func (s *Shard) runReads(queue *readQueue) {
	reads := queue.reads
	if queue.reads, queue.running = nil, len(reads) > 0; !queue.running {
		return
	}
	s.loop.Go(func() {
		for i := range reads {
			reads[i].err = s.readOffLoop(reads[i].state, reads[i].read)
		}
	}, func() {
		s.queuedCount.Add(-int64(len(reads)))
		for _, read := range reads {
			read.done(read.err)
		}
		s.runReads(queue)
	})
}

// queueOrderRead replies with the result of read, which runs off the loop on a snapshot and without the order cache.
func queueOrderRead[Reply any](s *Shard, read func(*state, writebuffer.Reader) (*Reply, error), reply func(*Reply, error)) {
	if len(s.orderReads.reads) >= maxQueuedOrderReads {
		reply(nil, fmt.Errorf("%w: %d reads of older orders are queued", rpc.ErrOverloaded, maxQueuedOrderReads))
		return
	}
	var result *Reply
	s.queueBufferRead(&s.orderReads, func(buffer *writebuffer.Buffer) error {
		return buffer.ReadSnapshot(func(snapshot writebuffer.View) error {
			stored, err := getRecord[metadata](snapshot, makeMetadataKey())
			if err == nil {
				result, err = read(&state{shard: s.config.Number, metadata: *cmp.Or(stored, new(metadata))}, snapshot)
			}
			return err
		})
	}, func(err error) { reply(result, err) })
}

// respondToOrderRead reads an older order off the loop, and leaves the order cache to the orders in
// progress. After a landmark, downloads of such orders outnumber new orders (journal/landmark-downloads.md).
func (s *Shard) respondToOrderRead(request *shardapi.OrderRequest, reply func(*shardapi.OrderReply, error)) error {
	if s.state.orders.coversWithSources(request.ID) {
		return s.respondWithOrder(request, reply)
	}
	leaderTime := s.getLeaderTime()
	queueOrderRead(s, func(view *state, reader writebuffer.Reader) (*shardapi.OrderReply, error) {
		if request.WithIssuance {
			if result, err := readValidOrder(reader, request.ID); result != nil || err != nil {
				return result, err
			}
		}
		current, err := view.getOrderState(reader, request.ID)
		return &shardapi.OrderReply{State: current, LeaderTime: leaderTime}, err
	}, func(result *shardapi.OrderReply, err error) {
		if err == nil && result.State != nil && mustWait(request, result.State) {
			newHandler(s, synchronizeTimedRead[shardapi.OrderRequest](s), s.respondWithOrder)(request, reply)
			return
		}
		reply(result, err)
	})
	return nil
}

func (s *Shard) respondToAuthorizationRead(id *shardapi.AuthorizationID, reply func(*shardapi.AuthorizationReply, error)) error {
	if s.state.orders.covers(id.Order) {
		return respondWith(s.readAuthorization)(id, reply)
	}
	queueOrderRead(s, func(view *state, reader writebuffer.Reader) (*shardapi.AuthorizationReply, error) {
		return view.describeAuthorization(reader, *id)
	}, reply)
	return nil
}

func (s *Shard) respondWithOrderList(request *shardapi.ListOrdersRequest, reply func(*shardapi.ListOrdersReply, error)) error {
	queueOrderRead(s, func(view *state, reader writebuffer.Reader) (*shardapi.ListOrdersReply, error) {
		return view.listOrders(reader, s.state.partitions.getAll(), request)
	}, reply)
	return nil
}
