package raftgroup

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/rpc"
)

func (s *session) startNode() {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        s.config.ID,
		ElectionTick:              checkQuorumTicks,
		HeartbeatTick:             1,
		Storage:                   raftStorage{s.log, s},
		Applied:                   s.applied.Position.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxInflightMsgs:           maxInFlightCount,
		MaxInflightBytes:          maxInFlightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		Logger:                    newRaftLogger(s.config.Logger),
	})
	if err != nil {
		s.fail(err)
		return
	}
	s.node = node
	s.raiseTerm(s.restart.minimumTerm)
	s.restart.checkCaughtUp()
	s.election.resetTimer(preVoteTicks)
	s.replay.observeJoin()
}

// stopNode discards the Raft node with its commit index, which a rollback can make wrong. It calls next once the log is durable.
func (s *session) stopNode(next func()) {
	s.node, s.leaderID = nil, raft.None
	s.release.reset()
	s.observeRole(nil)
	s.writes.postWhenDurable(func() {
		s.tail.load()
		next()
	})
}

// processReady does what Raft asks for, with asynchronous storage writes: the loop never waits
// for the log, and a leader sends entries while it writes them.
func (s *session) processReady() {
	for s.node != nil && !s.detached {
		if s.archiver != nil {
			s.change.recordFirstMembership()
			s.transfer.advance()
			s.archiver.advance()
		}
		if s.detached || s.node == nil {
			return
		}
		s.updateServing()
		if s.detached || !s.node.HasReady() {
			return
		}
		ready := s.node.Ready()
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				s.writes.acceptAppend(m)
			case raft.LocalApplyThread:
				s.release.addCommitted(m.GetEntries())
			default:
				s.transport.send(m)
			}
		}
		s.observeRole(ready.SoftState)
		s.proposals.confirmReads(ready.ReadStates)
		s.release.scheduleApply()
	}
}

func (s *session) step(m *raftpb.Message) { s.logIgnored(s.node.Step(m)) }

// logIgnored takes the result of a RawNode method, which fails only for input that Raft ignores.
func (s *session) logIgnored(err error) {
	if err != nil {
		s.config.Logger.Warn("Raft ignored a message", "error", err)
	}
}

// raiseTerm makes a replica that has joined a follower in term, unless it has reached that term.
func (s *session) raiseTerm(term uint64) {
	if term > s.hardState.Term && s.node != nil {
		s.stepTerm(term)
		s.processReady()
	}
}

// stepTerm relies on Raft adopting the higher term of any response.
func (s *session) stepTerm(term uint64) {
	s.step(&raftpb.Message{Type: new(raftpb.MsgHeartbeatResp), From: new(s.config.ID), To: new(s.config.ID), Term: &term})
}

// observeRole follows Raft's view of the leader.
func (s *session) observeRole(state *raft.SoftState) {
	if state != nil && state.Lead != s.leaderID {
		s.leaderID = state.Lead
		s.config.Logger.Info("leader changed", "leader", s.leaderID, "term", s.hardState.Term)
	}
	if s.leaderID != raft.None {
		s.election.observeLeader()
	}
	var leaderTerm uint64
	if s.leaderID == s.config.ID {
		leaderTerm = s.hardState.Term
	}
	if leaderTerm != s.leaderTerm {
		s.leaderTerm = leaderTerm
		s.transfer.reset()
		s.election.resetTimer(electionTicks)
		s.proposals.failPending()
		s.setServing(false)
		s.change.reset()
		s.stopArchiver()
		if leaderTerm != 0 {
			s.downloads.abort()
			s.startArchiver()
			s.proposals.startTerm()
		}
	}
}

func (s *session) updateServing() {
	serving := s.leaderTerm != 0 && s.applied.Position.Term == s.leaderTerm && s.hardState.Override <= s.applied.Override &&
		s.hardState.Membership.Position.Index != 0 && !s.archiver.isArchiveAwaited()
	s.objection = ""
	if s.leaderTerm != 0 && s.archiver.objection != "" {
		s.objection, serving = s.archiver.objection, false
	} else if serving {
		s.objection = s.checkServing()
		serving = s.objection == ""
	}
	if s.serving && !serving {
		s.proposals.failPending() // No request succeeds after SetLeader(false).
	}
	s.setServing(serving)
}

// checkServing returns why a leader that has applied its log must serve nothing, or "".
func (s *session) checkServing() string {
	if checker, ok := s.config.StateMachine.(ServingChecker); ok {
		return checker.CheckServing()
	}
	return ""
}

func (s *session) setServing(serving bool) {
	if serving != s.serving {
		s.serving = serving
		if !s.detached {
			s.replica.setStatus(s.computeStatus())
		}
		s.config.StateMachine.SetLeader(serving)
	}
}

func (s *session) makeNotLeaderError() error {
	if s.leaderID == s.config.ID {
		return rpc.NotLeaderError{}
	}
	return rpc.NotLeaderError{LeaderID: s.leaderID}
}

// raftStorage adds the methods of raft.Storage that depend on the applied state.
type raftStorage struct {
	*wal.Log
	session *session
}

// InitialState implements raft.Storage.
func (r raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	s := r.session
	state := &raftpb.HardState{Term: new(s.hardState.Term), Vote: new(s.hardState.Vote), Commit: new(s.applied.Position.Index)}
	return state, s.voters.makeConfState(), nil
}

// Snapshot implements raft.Storage. The data travels outside Raft.
func (r raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return r.session.describeSnapshot(r.session.applied.Position), nil
}

func (s *session) describeSnapshot(p wal.Position) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: s.voters.makeConfState(), Index: &p.Index, Term: &p.Term}}
}
