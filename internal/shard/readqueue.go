package shard

import (
	"cmp"

	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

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

func (s *Shard) queueRead(queue *readQueue, read func(*writebuffer.Buffer) error, done func(error)) {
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

func (s *Shard) respondWithAccount(id shardapi.AccountID, reply func(*shardapi.AccountReply, error)) error {
	account, changeCount := s.state.accounts.accounts[id], s.state.accounts.changeCount
	release := func() { s.leases.release(account, func() { reply(&shardapi.AccountReply{Account: account}, nil) }) }
	if account != nil {
		release()
		return nil
	}
	s.queueRead(&s.accountReads, func(buffer *writebuffer.Buffer) (err error) {
		account, err = getAccount(buffer.Latest(), id)
		return err
	}, func(err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		s.state.accounts.insert(account, changeCount)
		release()
	})
	return nil
}

// respondWithRecord adapts a read of one record to newHandler, off the loop.
func respondWithRecord[Request, Reply any](
	s *Shard, queue *readQueue, read func(writebuffer.Reader, *Request) (*Reply, error),
) func(*Request, func(*Reply, error)) error {
	return func(request *Request, reply func(*Reply, error)) error {
		var result *Reply
		s.queueRead(queue, func(buffer *writebuffer.Buffer) (err error) {
			result, err = read(buffer.Latest(), request)
			return err
		}, func(err error) { reply(result, err) })
		return nil
	}
}

// readSnapshot adapts read, which needs a view of one instant, to queueRead and readOffLoop.
func readSnapshot(read func(writebuffer.Reader) error) func(*writebuffer.Buffer) error {
	return func(buffer *writebuffer.Buffer) error {
		return buffer.ReadSnapshot(func(view writebuffer.View) error { return read(view) })
	}
}

// queueOrderRead calls read off the loop, with a view of one instant, and then done on the loop. It leaves the order cache to
// the orders in progress. After a landmark or a stall, reads of other orders outnumber those (journal/landmark-downloads.md).
func queueOrderRead[Reply any](s *Shard, read func(orderView) (*Reply, error), done func(*Reply, error)) {
	var result *Reply
	s.queueRead(&s.orderReads, readSnapshot(func(view writebuffer.Reader) error {
		stored, err := getRecord[metadata](view, makeMetadataKey())
		if err == nil {
			result, err = read(orderView{reader: view, metadata: cmp.Or(stored, new(metadata)), lastSpan: new(epochSpan)})
		}
		return err
	}), func(err error) { done(result, err) })
}

// synchronizeCached precedes synchronize by a read, off the loop, of the uncached orders that the command of a request uses. That
// is only an optimization: the loop reads what is still missing.
func synchronizeCached[Request any](
	s *Shard, listOrders func(dst []shardapi.OrderID, request *Request) []shardapi.OrderID, synchronize func(*Request, func(error)),
) func(*Request, func(error)) {
	var ids []shardapi.OrderID
	return func(request *Request, done func(error)) {
		var reads []*prefetch
		if s.leader != nil {
			ids = listOrders(ids[:0], request)
			reads = s.state.orders.startPrefetches(ids)
		}
		if len(reads) == 0 {
			synchronize(request, done)
			return
		}
		s.queueRead(&s.prefetchReads, func(buffer *writebuffer.Buffer) (err error) {
			for i := 0; i < len(reads) && err == nil; i++ {
				reads[i].stored, err = readOrder(buffer.Latest(), reads[i].id)
			}
			return err
		}, func(err error) {
			s.state.orders.finishPrefetches(reads)
			if err != nil {
				done(err)
				return
			}
			synchronize(request, done)
		})
	}
}

func (s *Shard) respondToOrderRead(request *shardapi.OrderRequest, reply func(*shardapi.OrderReply, error)) error {
	if s.state.orders.coversWithSources(request.ID) {
		return s.respondWithOrder(request, reply)
	}
	queueOrderRead(s, func(v orderView) (*shardapi.OrderReply, error) { return v.readOrder(request) }, func(result *shardapi.OrderReply, err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		s.releaseOrder(request, result, reply)
	})
	return nil
}

func (s *Shard) respondToAuthorizationRead(id *shardapi.AuthorizationID, reply func(*shardapi.AuthorizationReply, error)) error {
	if !s.state.orders.covers(id.Order) {
		queueOrderRead(s, func(v orderView) (*shardapi.AuthorizationReply, error) { return v.readAuthorization(*id) }, reply)
		return nil
	}
	result, err := s.state.newView(s.replica.BufferedState()).readAuthorization(*id)
	if err == nil {
		reply(result, nil)
	}
	return err
}
