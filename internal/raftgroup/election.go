package raftgroup

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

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
	// A leader steps down after resignTicks without a quorum's answers. Raft checks that only once in checkQuorumTicks.
	resignTicks      = 10
	checkQuorumTicks = 8
	// A leader applies only its own durable entries, so it hands over when its disk stalls.
	stalledWriteTimeout = 1500 * time.Millisecond

	maxMessageBytes  = 1 << 20
	maxInFlightBytes = 16 << 20
	maxInFlightCount = 1024
)

// electionState replaces Raft's election timer, whose jitter cannot be seeded. Only a leader
// ticks its RawNode.
type electionState struct {
	silentTicks  int
	timeoutTicks int
	// leaderlessTerms counts the terms since a leader was known. It lengthens the timeout, so that
	// an election ends even if disks are slower than electionTicks.
	leaderlessTerms int
	// skipsHeartbeats is set in every other tick of an idle leader. Heartbeats are the largest cost of an idle group.
	skipsHeartbeats bool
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
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    newRaftLogger(s.config.Logger),
	})
	if err != nil {
		s.fail(err)
		return
	}
	s.node = node
	s.checkFloorAndSave()
	s.resetElectionTimer(preVoteTicks)
}

func (s *session) resetElectionTimer(tickCount int) {
	s.election.silentTicks, s.election.timeoutTicks = 0, tickCount+s.config.Random.IntN(jitterTicks+1)
}

func (s *session) tickElection() {
	if s.leaderTerm != 0 {
		s.election.skipsHeartbeats = !s.election.skipsHeartbeats && s.isIdle()
		s.node.Tick()
		if !s.hearsQuorum() {
			s.resign()
			return
		}
		if s.writes.busy && s.config.Loop.Monotonic()-s.writes.startTime > stalledWriteTimeout {
			s.transferLeadership()
		} else {
			s.tickHandover()
			s.tickMembershipChange()
		}
		return
	}
	s.election.silentTicks++
	if s.election.silentTicks == leaseTicks {
		s.logIgnored(s.node.ForgetLeader())
	}
	timeoutTicks := s.election.timeoutTicks
	if s.hasFitterPeer(raft.None) {
		timeoutTicks += unfitTicks
	}
	// A replica could not serve before it has applied its backlog, which Campaign would also scan.
	if s.election.silentTicks >= timeoutTicks && s.applied.Position.Index >= s.node.BasicStatus().GetCommit() {
		s.campaign()
	}
}

// hearsQuorum counts a tick of a leader, and reports whether a quorum has answered within resignTicks.
func (s *session) hearsQuorum() bool {
	heardCount := 1
	for _, id := range s.voterIDs {
		if s.peers[id].silentTicks++; s.peers[id].silentTicks <= resignTicks {
			heardCount++
		}
	}
	return heardCount > s.getVoters().Count()/2
}

// resign ticks until Raft has checked the quorum, because it has no other way to step down within a term.
func (s *session) resign() {
	for i := 0; i < 2*checkQuorumTicks && s.node.BasicStatus().RaftState == raft.StateLeader; i++ {
		s.node.Tick()
	}
}

func (s *session) campaign() {
	if s.restart.atFloor && s.getVoters().Contains(s.config.ID) && (s.download == nil || s.download.complete) {
		s.logIgnored(s.node.Campaign())
		s.resetElectionTimer(preVoteTicks)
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
			s.resetElectionTimer(1)
		}
		if s.winsTieAgainst(m) {
			return
		}
	case raftpb.MsgTimeoutNow:
		// A leader that is no fitter has found no better follower.
		if s.peers[m.GetFrom()].fitness.Causes < s.replica.unfitCauses && s.hasFitterPeer(m.GetFrom()) {
			return
		}
	case raftpb.MsgHeartbeatResp:
		s.log.readsOneEntry = s.isProbing(m.GetFrom()) // send discards the entries of a probe.
	default:
	}
	s.step(m)
	s.log.readsOneEntry = false
	if s.leaderTerm != 0 && m.GetType() == raftpb.MsgAppResp && m.GetTerm() > s.leaderTerm {
		s.campaign() // A replica has joined in a higher term (restart rule, step 2).
	}
}

// winsTieAgainst reports whether this replica began a campaign within the last tick that is as good
// as that of preVote, and has the lower ID. If both granted the other's pre-vote, the vote would be
// split, which costs another election timeout. A pre-vote that is dropped is repeated.
func (s *session) winsTieAgainst(preVote *raftpb.Message) bool {
	return s.election.silentTicks == 0 && s.config.ID < preVote.GetFrom() && s.node.BasicStatus().RaftState == raft.StatePreCandidate &&
		position{preVote.GetLogTerm(), preVote.GetIndex()} == s.log.getLast()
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
		hasLostQuorum := leaderTerm == 0 && s.leaderTerm == s.hardState.Term
		s.leaderTerm, s.change = leaderTerm, changeState{}
		for _, peer := range s.peers {
			peer.silentTicks = 0
		}
		s.resetHandoverTimers()
		s.resetElectionTimer(electionTicks)
		s.failPending()
		s.setServing(false)
		if leaderTerm != 0 {
			s.abortDownload()
		} else if hasLostQuorum {
			s.campaign() // The followers may still hear this replica. Its pre-vote tells them not to wait for a timeout.
		}
	}
}

func (s *session) updateServing() {
	overridePending := s.hardState.Override > s.applied.Override
	serving := s.leaderTerm != 0 && s.applied.Position.Term == s.leaderTerm && !overridePending && s.checkHistory()
	if s.serving && !serving {
		s.failPending() // No request succeeds after SetLeader(false).
	}
	if s.leaderTerm != 0 && overridePending {
		s.proposeOverride()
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
