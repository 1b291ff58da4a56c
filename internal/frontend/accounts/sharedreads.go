package accounts

import (
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
)

// pendingRead will yield a lease from startTime on. The other fields are set before done is closed.
type pendingRead struct {
	startTime    time.Time
	done         chan struct{}
	account      *Account
	hasSucceeded bool
}

// fetchLease returns the account, or nil if it does not exist, and the start of a lease on it that is after minStartTime.
//
// It shares a read in progress. Otherwise each request of a busy account would read it once its shard is slow, which would
// keep the shard slow (journal/shard-overload.md).
func (s *Store) fetchLease(id shardapi.AccountID, minStartTime time.Time, timeout time.Duration) (_ *Account, startTime time.Time, err error) {
	callTime := time.Now()
	for {
		read, isNew := s.joinRead(id, minStartTime)
		if isNew {
			defer s.finishRead(id, read)
			read.account, err = s.Fetch(id, timeout-time.Since(callTime))
			read.hasSucceeded = err == nil
			return read.account, read.startTime, err
		}
		select {
		case <-read.done:
			// No lease delays the creation of an account, so its absence counts only from a read that started during this call.
			if read.hasSucceeded && (read.account != nil || read.startTime.After(callTime)) {
				return read.account, read.startTime, nil
			}
		case <-time.After(timeout - time.Since(callTime)):
			return nil, time.Time{}, fmt.Errorf("%w: account %s was not read within %v", rpc.ErrUnavailable, id, timeout)
		}
	}
}

// joinRead returns a read that has started after minStartTime. The caller must perform a new one, and then call finishRead.
func (s *Store) joinRead(id shardapi.AccountID, minStartTime time.Time) (_ *pendingRead, isNew bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if read := s.pendingReads[id]; read != nil && read.startTime.After(minStartTime) {
		return read, false
	}
	read := &pendingRead{startTime: time.Now(), done: make(chan struct{})}
	s.pendingReads[id] = read
	return read, true
}

func (s *Store) finishRead(id shardapi.AccountID, read *pendingRead) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pendingReads[id] == read {
		delete(s.pendingReads, id)
	}
	close(read.done)
}
