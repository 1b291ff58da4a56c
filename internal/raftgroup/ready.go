package raftgroup

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/raftgroup/wal"
)

// processReady does what Raft asks for, with asynchronous storage writes: the loop never waits
// for the log, and a leader sends entries while it writes them.
func (s *session) processReady() {
	for s.node != nil && !s.detached {
		if s.archiver != nil {
			s.change.recordFirstMembership()
			s.archiver.advance()
		}
		if s.detached || s.node == nil {
			return
		}
		if s.updateServing(); s.detached || !s.node.HasReady() {
			return
		}
		ready := s.node.Ready()
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				s.acceptAppend(m)
			case raft.LocalApplyThread:
				s.release.held = append(s.release.held, m.GetEntries()...)
			default:
				s.send(m)
			}
		}
		s.observeRole(ready.SoftState)
		s.proposals.confirmReads(ready.ReadStates)
		s.release.scheduleApply()
	}
}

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
	requests   []writeRequest
	inProgress []writeRequest // not yet in the log store
	busy       bool
	startTime  time.Duration
}

// admitAppend drops appends while the disk is stalled. Raft's flow control does not count the empty
// ones that follow each heartbeat, and each would queue a response.
func (s *session) admitAppend(m *raftpb.Message) bool {
	return m.GetType() != raftpb.MsgApp || len(s.writes.requests) < 2*maxInFlightCount
}

func (s *session) acceptAppend(m *raftpb.Message) {
	node := s.node
	request := writeRequest{entries: m.GetEntries(), done: func() {
		if s.node == node {
			s.deliverResponses(m)
		}
	}}
	// The commit index is not stored: a restarted replica learns it from the leader.
	if m.Term != nil && (m.GetTerm() != s.hardState.Term || m.GetVote() != s.hardState.Vote) {
		s.hardState.Term, s.hardState.Vote = m.GetTerm(), m.GetVote()
		request.hardState = new(s.hardState)
		s.observeTerm()
	}
	if m.GetSnapshot() != nil {
		request.install = s.download
		s.last, s.lineage = s.download.applied.Position, s.download.applied.Lineage
	}
	s.trackEntries(request.entries)
	s.enqueueWrite(request)
	s.restart.checkFloor()
}

func (s *session) deliverResponses(m *raftpb.Message) {
	for _, response := range m.GetResponses() {
		if response.GetTo() == s.config.ID {
			s.step(response)
		} else {
			s.send(response)
		}
	}
}

func (s *session) enqueueWrite(request writeRequest) {
	s.writes.requests = append(s.writes.requests, request)
	s.startWrite()
}

// afterWrites runs event once all queued writes are durable.
func (s *session) afterWrites(event func()) {
	s.enqueueWrite(writeRequest{done: func() { s.post(event) }})
}

func (s *session) startWrite() {
	queue := &s.writes
	if queue.busy {
		return
	}
	for len(queue.requests) > 0 && !queue.requests[0].needsDisk() {
		done := queue.requests[0].done
		queue.requests = queue.requests[1:]
		if done(); queue.busy || s.detached {
			return // The callback has started a write, or ended the session.
		}
	}
	requests := queue.requests
	if len(requests) == 0 {
		return
	}
	*queue = writeQueue{inProgress: requests, busy: true, startTime: s.config.Loop.Monotonic()}
	var changes []wal.Change
	s.runWork(func() (err error) {
		changes, err = s.disk.write(requests)
		return err
	}, func() {
		duration := s.config.Loop.Monotonic() - queue.startTime
		s.replica.metrics.writeSeconds.Observe(duration.Seconds())
		s.measurements.writeCount++
		s.measurements.writeTime += duration
		s.log.ApplyChanges(changes)
		queue.inProgress = nil
		for _, request := range requests {
			if request.install != nil && !s.switchState(request.install) {
				return
			}
			if request.done != nil {
				request.done()
			}
		}
		queue.busy = false
		s.startWrite()
	})
}
