package raftgroup

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/raftgroup/wal"
)

// writeRequest is one step of the log's history. The fields take effect in this order.
type writeRequest struct {
	install   *download
	reset     *wal.Position // starts an empty log after that entry
	hardState *wal.HardState
	entries   []*raftpb.Entry
	// done, unless it is nil, runs once this request and all earlier ones are durable.
	done func()
}

func (w *writeRequest) needsDisk() bool {
	return w.install != nil || w.reset != nil || len(w.entries) > 0 || w.hardState != nil
}

// writeQueue groups the requests that arrive during one fsync into the next. maxInFlightBytes and
// admitAppend bound it on a follower, and maxPendingBytes on a leader.
type writeQueue struct {
	session *session

	requests   []writeRequest
	inProgress []writeRequest // not yet in the log store
	isBusy     bool
	startTime  time.Duration
	// storedOwnHead is that of the last request with a hardState. The session's has differed from it for unstoredTicks.
	storedOwnHead wal.OwnHead
	unstoredTicks int
}

// tick stores a hardState.OwnHead that no write of entries has taken along.
func (queue *writeQueue) tick() {
	if queue.session.hardState.OwnHead == queue.storedOwnHead {
		return
	}
	if queue.unstoredTicks++; queue.unstoredTicks >= ownHeadStoreTicks {
		queue.storeHardState(nil)
	}
}

// admitAppend drops appends while the disk is stalled. Raft's flow control does not count the empty
// ones that follow each heartbeat, and each would queue a response.
func (queue *writeQueue) admitAppend(m *raftpb.Message) bool {
	return m.GetType() != raftpb.MsgApp || len(queue.requests) < 2*maxInFlightCount
}

func (queue *writeQueue) acceptAppend(m *raftpb.Message) {
	s := queue.session
	node := s.node
	request := writeRequest{entries: m.GetEntries(), done: func() {
		if s.node == node {
			queue.deliverResponses(m)
		}
	}}
	// The commit index is not stored: a restarted replica learns it from the leader.
	if m.Term != nil && (m.GetTerm() != s.hardState.Term || m.GetVote() != s.hardState.Vote) {
		s.hardState.Term, s.hardState.Vote = m.GetTerm(), m.GetVote()
		request.hardState = new(s.hardState)
		s.election.observeTerm()
	} else if len(request.entries) > 0 && s.hardState.OwnHead != queue.storedOwnHead {
		request.hardState = new(s.hardState)
	}
	if m.GetSnapshot() != nil {
		request.install = s.downloads.current
		s.tail.trackSnapshot(&s.downloads.current.applied)
	}
	s.tail.trackEntries(request.entries)
	queue.enqueue(request)
	s.restart.checkCaughtUp()
}

func (queue *writeQueue) deliverResponses(m *raftpb.Message) {
	s := queue.session
	for _, response := range m.GetResponses() {
		if response.GetTo() == s.config.ID {
			s.step(response)
		} else {
			s.transport.send(response)
		}
	}
}

func (queue *writeQueue) enqueue(request writeRequest) {
	if request.hardState != nil {
		queue.storedOwnHead, queue.unstoredTicks = request.hardState.OwnHead, 0
	}
	queue.requests = append(queue.requests, request)
	queue.startWrite()
}

// storeHardState writes the session's current hardState. done is as in writeRequest.
func (queue *writeQueue) storeHardState(done func()) {
	queue.enqueue(writeRequest{hardState: new(queue.session.hardState), done: done})
}

// postWhenDurable runs event once all queued writes are durable.
func (queue *writeQueue) postWhenDurable(event func()) {
	queue.enqueue(writeRequest{done: func() { queue.session.post(event) }})
}

func (queue *writeQueue) startWrite() {
	s := queue.session
	if queue.isBusy {
		return
	}
	for len(queue.requests) > 0 && !queue.requests[0].needsDisk() {
		done := queue.requests[0].done
		queue.requests = queue.requests[1:]
		done()
		if queue.isBusy || s.detached {
			return // The callback has started a write, or ended the session.
		}
	}
	requests := queue.requests
	if len(requests) == 0 {
		return
	}
	queue.requests, queue.inProgress = nil, requests
	queue.isBusy, queue.startTime = true, s.config.Loop.Monotonic()
	var changes []wal.Change
	s.runMeasuredWork(func() (err error) {
		changes, err = s.disk.write(requests)
		return err
	}, func(duration time.Duration) {
		s.replica.metrics.writeSeconds.Observe(duration.Seconds())
		s.measurements.recordWrite(duration)
		s.log.ApplyChanges(changes)
		queue.inProgress = nil
		for _, request := range requests {
			if request.install != nil && !s.downloads.switchState(request.install) {
				return
			}
			if request.done != nil {
				request.done()
			}
		}
		queue.isBusy = false
		queue.startWrite()
	})
}

// getWriteAge returns how long the log write in progress had lasted when the last tick was due, or 0. It may have ended since,
// with its completion in the queue of a busy loop.
func (queue *writeQueue) getWriteAge() time.Duration {
	if !queue.isBusy {
		return 0
	}
	return max(queue.session.tickDueTime-queue.startTime, 0)
}
