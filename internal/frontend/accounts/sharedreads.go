package accounts

import (
	"fmt"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
)

// sharedReads lets the requests of an account share a read in progress. Otherwise each request of a busy account would
// read it once its shard is slow, which would keep the shard slow (journal/shard-overload.md).
type sharedReads struct {
	fetch func(id shardapi.AccountID, timeout time.Duration) (*Account, error)

	mutex sync.Mutex
	// pending has the latest read in progress for each account.
	pending map[shardapi.AccountID]*pendingRead
}

func newSharedReads(fetch func(shardapi.AccountID, time.Duration) (*Account, error)) *sharedReads {
	return &sharedReads{fetch: fetch, pending: make(map[shardapi.AccountID]*pendingRead)}
}

// pendingRead will yield a lease from startTime on. The other fields are set before done is closed.
type pendingRead struct {
	startTime time.Time
	done      chan struct{}
	account   *Account
	err       error
	// isConclusive is false after a failure that may be due to the timeout of the read, which other requests need not share.
	isConclusive bool
}

// fetchLease returns the account, or nil if it does not exist, and the start of a lease on it that is after minStartTime.
func (s *sharedReads) fetchLease(id shardapi.AccountID, minStartTime time.Time, timeout time.Duration) (_ *Account, startTime time.Time, _ error) {
	callTime := time.Now()
	for {
		read, isNew := s.joinRead(id, minStartTime)
		if isNew {
			defer s.finishRead(id, read)
			readTimeout := timeout - time.Since(callTime)
			read.account, read.err = s.fetch(id, readTimeout)
			read.isConclusive = read.err == nil || time.Since(read.startTime) < readTimeout/2
			return read.account, read.startTime, read.err
		}
		select {
		case <-read.done:
			// No lease delays the creation of an account, so its absence counts only from a read that started during this call.
			if read.isConclusive && (read.account != nil || read.err != nil || read.startTime.After(callTime)) {
				return read.account, read.startTime, read.err
			}
		case <-time.After(timeout - time.Since(callTime)):
			return nil, time.Time{}, fmt.Errorf("%w: account %s was not read within %v", rpc.ErrUnavailable, id, timeout)
		}
	}
}

// joinRead returns a read that has started after minStartTime. The caller must perform a new one, and then call finishRead.
func (s *sharedReads) joinRead(id shardapi.AccountID, minStartTime time.Time) (_ *pendingRead, isNew bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if read := s.pending[id]; read != nil && read.startTime.After(minStartTime) {
		return read, false
	}
	read := &pendingRead{startTime: time.Now(), done: make(chan struct{})}
	s.pending[id] = read
	return read, true
}

func (s *sharedReads) finishRead(id shardapi.AccountID, read *pendingRead) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending[id] == read {
		delete(s.pending, id)
	}
	close(read.done)
}
