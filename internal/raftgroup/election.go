package raftgroup

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/raftgroup/leadership"
	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/rpc"
)

const (
	// A follower supports other candidates after leaseTicks without a message from its leader, and
	// campaigns after electionTicks plus up to jitterTicks.
	leaseTicks    = 7
	electionTicks = 8
	jitterTicks   = 3
	// A pre-vote changes no state, so it is repeated sooner.
	preVoteTicks = 2
	// An unfit replica campaigns unfitTicks later, and so only if no fitter one can win.
	unfitTicks = 10
	// A leader steps down after resignTicks without a quorum's messages. Raft alone notices that only when a whole period of
	// checkQuorumTicks has passed, which can take twice as long.
	resignTicks      = 10
	checkQuorumTicks = 8
	// A leader applies only its own durable entries, so it hands over when its disk stalls and a follower's does not.
	stalledWriteTimeout = 1500 * time.Millisecond

	maxMessageBytes  = 1 << 20
	maxInFlightBytes = 16 << 20
	maxInFlightCount = 1024
)

// electionState replaces Raft's election timer, whose jitter cannot be seeded. Only a leader
// ticks its RawNode.
type electionState struct {
	unresponsiveTicks int
	timeoutTicks      int
	// leaderlessTerms counts the terms since a leader was known. It lengthens the timeout, so that
	// an election ends even if disks are slower than electionTicks.
	leaderlessTerms  int
	isCampaignQueued bool
}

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
	s.restart.checkFloor()
	s.resetElectionTimer(preVoteTicks)
	if s.replay.isNeeded = false; !s.replay.isRollback {
		s.replay.waitTicks = replayIntervalTicks
	}
}

// stopNode discards the Raft node with its commit index, which a rollback can make wrong. It calls next once the log is durable.
func (s *session) stopNode(next func()) {
	s.node, s.leaderID = nil, raft.None
	s.release.index, s.release.held = 0, nil
	s.observeRole(nil)
	s.afterWrites(func() {
		s.last = s.log.GetLast()
		s.loadLineage()
		next()
	})
}

func (s *session) resetElectionTimer(tickCount int) {
	s.election.unresponsiveTicks, s.election.timeoutTicks = 0, tickCount+s.config.Random.IntN(jitterTicks+1)
}

func (s *session) tickElection() {
	if s.leaderTerm != 0 {
		s.node.Tick()
		s.spares.countTick()
		if s.tickQuorumUnresponsiveness() {
			s.resign()
			return
		}
		s.archiver.countTick()
		if age := s.getWriteAge(); age > stalledWriteTimeout {
			s.transferToBestFollower(func(f leadership.Follower) bool { return age > 2*f.Eligibility.Latency })
		} else {
			s.tickLeadershipTransfer()
			s.change.tick()
		}
		return
	}
	s.election.unresponsiveTicks++
	if s.election.unresponsiveTicks == leaseTicks {
		s.logIgnored(s.node.ForgetLeader())
	}
	timeoutTicks := s.election.timeoutTicks
	if s.hasFitterPeer(raft.None) {
		timeoutTicks += unfitTicks
	}
	// A replica could not serve before it has applied its backlog, which Campaign would also scan.
	if s.election.unresponsiveTicks >= timeoutTicks && !s.release.hasReleasedBacklog() {
		s.campaign()
	}
}

// tickQuorumUnresponsiveness counts a tick of a leader, and reports whether no quorum has sent a message within resignTicks.
func (s *session) tickQuorumUnresponsiveness() (isQuorumUnresponsive bool) {
	activeCount := 1
	for _, id := range s.listVotingPeers() {
		s.peers[id].unresponsiveTicks++
		if s.peers[id].unresponsiveTicks <= resignTicks {
			activeCount++
		}
	}
	return !s.isMajority(activeCount)
}

// resign ticks until Raft has checked the quorum, because it has no other way to step down within a term.
func (s *session) resign() {
	for i := 0; i < 2*checkQuorumTicks && s.node.BasicStatus().RaftState == raft.StateLeader; i++ {
		s.node.Tick()
	}
}

// campaign waits until the log is durable. The votes of the others can suffice, and a new leader reads its log from the store.
func (s *session) campaign() {
	switch {
	case !s.restart.atFloor || !s.isVoter(s.config.ID) || s.replay.isRollback || s.download != nil && !s.download.complete:
	case s.last == s.log.GetLast():
		s.logIgnored(s.node.Campaign())
		s.resetElectionTimer(preVoteTicks)
	case !s.election.isCampaignQueued:
		s.election.isCampaignQueued = true
		s.afterWrites(func() {
			if s.election.isCampaignQueued = false; s.node != nil && s.leaderID == raft.None {
				s.campaign()
			}
		})
	}
}

func (s *session) stepPeerMessage(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if m.GetTerm() >= s.hardState.Term {
			s.resetElectionTimer(electionTicks)
		}
	case raftpb.MsgPreVote:
		if m.GetFrom() == s.leaderID && m.GetTerm() > s.hardState.Term {
			s.logIgnored(s.node.ForgetLeader()) // The leader has stepped down.
			s.resetElectionTimer(preVoteTicks)
		}
		if s.winsTieAgainst(m) {
			return
		}
		if s.node.BasicStatus().Lead == raft.None {
			s.raiseTerm(m.GetTerm() - 1) // For maxUnseenTerms. Raft responds once that term is durable.
		}
	case raftpb.MsgTimeoutNow:
		if s.last != s.log.GetLast() || s.replay.isRollback {
			return // As in campaign. The leader repeats it after the next acknowledgment.
		}
	case raftpb.MsgAppResp:
		// It answers a message of an earlier term. Raft would take it for an acknowledgment of index 0, and send a snapshot.
		if m.GetIndex() == 0 && !m.GetReject() && m.GetTerm() == s.leaderTerm {
			return
		}
	case raftpb.MsgHeartbeatResp:
		s.log.ReadsOneEntry = s.isProbing(m.GetFrom()) // send discards the entries of a probe.
	default:
	}
	s.step(m)
	s.log.ReadsOneEntry = false
	if s.leaderTerm != 0 && m.GetType() == raftpb.MsgAppResp && m.GetTerm() > s.leaderTerm {
		s.campaign() // A replica has joined in a higher term (restart rule, step 2).
	}
}

// winsTieAgainst reports whether this replica began a campaign within the last tick that is as good
// as that of preVote, and has the lower ID. If both granted the other's pre-vote, the vote would be
// split, which costs another election timeout. A pre-vote that is dropped is repeated.
func (s *session) winsTieAgainst(preVote *raftpb.Message) bool {
	return s.election.unresponsiveTicks == 0 && s.config.ID < preVote.GetFrom() && s.node.BasicStatus().RaftState == raft.StatePreCandidate &&
		wal.Position{Term: preVote.GetLogTerm(), Index: preVote.GetIndex()} == s.log.GetLast()
}

// observeTerm gives the election of a new term time to finish.
func (s *session) observeTerm() {
	s.resetElectionTimer(electionTicks << min(s.election.leaderlessTerms/2, 2))
	s.election.leaderlessTerms++
}

// observeRole follows Raft's view of the leader.
func (s *session) observeRole(state *raft.SoftState) {
	if state != nil && state.Lead != s.leaderID {
		s.leaderID = state.Lead
		s.config.Logger.Info("leader changed", "leader", s.leaderID, "term", s.hardState.Term)
	}
	if s.leaderID != raft.None {
		s.election.leaderlessTerms = 0
	}
	var leaderTerm uint64
	if s.leaderID == s.config.ID {
		leaderTerm = s.hardState.Term
	}
	if leaderTerm != s.leaderTerm {
		s.leaderTerm = leaderTerm
		s.handover.ResetTimers()
		s.resetElectionTimer(electionTicks)
		s.proposals.failPending()
		s.setServing(false)
		s.change = voterChanger{session: s}
		s.stopArchiver()
		if leaderTerm != 0 {
			s.abortDownload()
			s.startArchiver()
			last, _ := s.log.GetEntryID(s.log.GetLast().Index)
			s.proposals.link = last.Checksum
		}
	}
}

func (s *session) updateServing() {
	serving := s.leaderTerm != 0 && s.applied.Position.Term == s.leaderTerm && s.hardState.Override <= s.applied.Override &&
		s.hardState.Membership.Position.Index != 0 && !s.archiver.isArchiveAwaited()
	if s.objection = ""; s.leaderTerm != 0 && s.archiver.objection != "" {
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

// isPeerActive reports whether id is a peer that has answered one of the last few heartbeats.
func (s *session) isPeerActive(id uint64) bool {
	return id != s.config.ID && s.config.Loop.Monotonic()-s.peers[id].lastHeardTime < 4*tickInterval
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
	return state, s.makeConfState(), nil
}

// Snapshot implements raft.Storage. The data travels outside Raft.
func (r raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return r.session.describeSnapshot(r.session.applied.Position), nil
}
