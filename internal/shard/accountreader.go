package shard

import (
	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

// accountRead is a request for an account that has passed its linearizable read or its command.
type accountRead struct {
	id      shardapi.AccountID
	state   raftgroup.SharedState // at least as new as the request
	reply   func(*shardapi.AccountReply, error)
	account *shardapi.Account
	err     error
}

// respondWithAccount reads the account off the loop, because most orders need such a read and it
// costs as much as the loop's work for a command. One batch of reads runs at a time.
func (s *Shard) respondWithAccount(id shardapi.AccountID, reply func(*shardapi.AccountReply, error)) error {
	s.queuedCount.Add(1)
	s.accountReads = append(s.accountReads, accountRead{id: id, state: s.replica.ShareState(), reply: reply})
	if !s.readingAccounts {
		s.readingAccounts = true
		s.loop.Post(s.readAccounts) // This follows the other requests of the same Raft entry.
	}
	return nil
}

func (s *Shard) readAccounts() {
	reads := s.accountReads
	if s.accountReads, s.readingAccounts = nil, len(reads) > 0; !s.readingAccounts {
		return
	}
	s.loop.Go(func() {
		for i := range reads {
			read := &reads[i]
			read.err = s.readOffLoop(read.state, func(reader pebble.Reader) (err error) {
				read.account, err = getAccount(reader, read.id)
				return err
			})
		}
	}, func() {
		s.queuedCount.Add(-int64(len(reads)))
		for _, read := range reads {
			if read.err != nil {
				read.reply(nil, read.err)
				continue
			}
			s.leases.release(read.account, func() { read.reply(&shardapi.AccountReply{Account: read.account}, nil) })
		}
		s.readAccounts()
	})
}
