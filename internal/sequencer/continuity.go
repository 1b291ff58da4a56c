package sequencer

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
)

// continuity is what a replica knows about rollbacks. It is never stored, so no backup contains it.
//
// If a majority of the replicas is continuous, one of them holds each committed command, and the
// restart rule has kept that command in the group. A new leader then needs no other evidence.
type continuity struct {
	// isContinuous means that the replica was at its floor under a leader that had verified the
	// history, and has not reopened its disk since.
	isContinuous bool
	// isLossSuspected follows a halt or an override, which continuous peers may not have applied yet.
	isLossSuspected bool

	isQuerying bool
}

// resetContinuity also invalidates the leader and the query that refer to the previous value.
func (s *Sequencer) resetContinuity(isLossSuspected bool) {
	s.continuity = &continuity{isLossSuspected: isLossSuspected}
}

// ApplyOverride implements raftgroup.OverrideObserver.
func (a raftAdapter) ApplyOverride(batch *pebble.Batch) error {
	a.resetContinuity(true)
	a.postChange()
	a.machine.OverriddenSerial = a.machine.getEndSerial()
	return a.machine.putState(batch)
}

// advanceContinuity makes a follower continuous once its leader has verified the history.
func (s *Sequencer) advanceContinuity() {
	queried := s.continuity
	if queried.isContinuous || queried.isQuerying || s.stopped {
		return
	}
	before := s.replica.Status()
	if !before.Ready || before.LeaderID == s.config.Raft.ID {
		return
	}
	queried.isQuerying = true
	s.fetchContinuity(s.config.Raft.Peers[before.LeaderID], 2*sequencerapi.LongPollTimeout, func(reply *sequencerapi.Continuity, err error) {
		s.loop.Post(func() {
			if err == nil && reply.IsVerifiedLeader && s.replica.Status().Term == before.Term {
				queried.isContinuous, queried.isLossSuspected = true, false
			}
			s.loop.After(tickInterval, func() { queried.isQuerying = false })
		})
	})
}

// fetchContinuity calls done on any goroutine. A replica of a version without GetContinuity counts as continuous, so
// that an upgrade needs no more mirrors than that version did. Only its answer to ConfirmRoot shows the version.
func (s *Sequencer) fetchContinuity(peer rpc.Caller, timeout time.Duration, done func(*sequencerapi.Continuity, error)) {
	request := &sequencerapi.ConfirmRequest{LogNumber: s.machine.getLogNumber()}
	sequencerapi.GetContinuity.Go(peer, &rpc.Empty{}, timeout, func(reply *sequencerapi.Continuity, err error) {
		if err == nil {
			done(reply, nil)
			return
		}
		s.loop.Post(func() {
			sequencerapi.ConfirmRoot.Go(peer, request, confirmTimeout, func(confirmation *sequencerapi.ConfirmReply, confirmErr error) {
				if confirmErr == nil && !confirmation.ReportsContinuity {
					done(&sequencerapi.Continuity{IsContinuous: true, IsVerifiedLeader: true}, nil)
					return
				}
				done(nil, err)
			})
		})
	})
}

func (s *Sequencer) handleGetContinuity(reply func(*sequencerapi.Continuity, error)) {
	s.longPolls.Wait(func() bool { return s.leader == nil || s.checkHistory() == nil }, func(bool) {
		reply(&sequencerapi.Continuity{IsContinuous: s.continuity.isContinuous, IsVerifiedLeader: s.checkHistory() == nil}, nil)
	})
}
