package shard

import (
	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

// queuedRead belongs to a request that has passed its linearizable read or its command.
type queuedRead struct {
	state raftgroup.SharedState // at least as new as the request
	read  func(pebble.Reader) error
	done  func(error) // runs on the loop
	err   error
}

// readQueue runs reads off the loop, one batch at a time, because each costs at least as much as the
// loop's work for a command.
type readQueue struct {
	reads   []queuedRead // for the next call of runReads, which is due while running is set
	running bool
}

func (s *Shard) queueRead(queue *readQueue, read func(pebble.Reader) error, done func(error)) {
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
	var account *shardapi.Account
	s.queueRead(&s.accountReads, func(reader pebble.Reader) (err error) {
		account, err = getAccount(reader, id)
		return err
	}, func(err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		s.leases.release(account, func() { reply(&shardapi.AccountReply{Account: account}, nil) })
	})
	return nil
}

// respondToOrderRead answers the download of an older certificate off the loop, and leaves the order cache
// to the orders in progress. After a landmark such downloads outnumber new orders (journal/landmark-downloads.md).
func (s *Shard) respondToOrderRead(request *shardapi.OrderRequest, reply func(*shardapi.OrderReply, error)) error {
	if !request.WithIssuance || s.state.orders.covers(request.ID) {
		return s.respondWithOrder(request, reply)
	}
	var result *shardapi.OrderReply
	s.queueRead(&s.downloadReads, func(reader pebble.Reader) (err error) {
		result, err = readValidOrder(reader, request.ID)
		return err
	}, func(err error) {
		if err == nil && result == nil { // The order is not valid, or does not exist.
			newHandler(s, synchronizeTimedRead[shardapi.OrderRequest](s), s.respondWithOrder)(request, reply)
			return
		}
		reply(result, err)
	})
	return nil
}
