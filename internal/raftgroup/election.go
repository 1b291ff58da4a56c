package raftgroup

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/raftgroup/wal"
)

const (
	// A follower supports other candidates after leaseTicks without a message from its leader, and
	// campaigns after electionTicks plus up to jitterTicks.
	leaseTicks    = 7
	electionTicks = 8
	jitterTicks   = 3
	// A pre-vote changes no state, so it is repeated sooner.
	preVoteTicks = 2
	// An ineligible replica campaigns ineligibleTicks later, and so only if no more eligible one can win.
	ineligibleTicks = 10
	// A leader steps down after resignTicks without a quorum's messages. Raft alone notices that only when a whole period of
	// checkQuorumTicks has passed, which can take twice as long.
	resignTicks      = 10
	checkQuorumTicks = 8
	// A leader applies only its own durable entries, so it transfers leadership when its disk stalls and a follower's does not.
	stalledWriteTimeout = 1500 * time.Millisecond

	maxMessageBytes  = 1 << 20
	maxInFlightBytes = 16 << 20
	maxInFlightCount = 1024
)

// election replaces Raft's election timer, whose jitter cannot be seeded. Only a leader
// ticks its RawNode.
type election struct {
	session *session

	unresponsiveTicks int
	timeoutTicks      int
	// leaderlessTerms counts the terms since a leader was known. It lengthens the timeout, so that
	// an election ends even if disks are slower than electionTicks.
	leaderlessTerms  int
	isCampaignQueued bool
	// hasHadLeader means that the session has known a leader for at least a tick.
	hasHadLeader bool
}

func (e *election) resetTimer(tickCount int) {
	e.unresponsiveTicks, e.timeoutTicks = 0, tickCount+e.session.config.Random.IntN(jitterTicks+1)
}

func (e *election) tick() {
	s := e.session
	e.hasHadLeader = e.hasHadLeader || s.leaderID != raft.None
	if s.leaderTerm != 0 {
		s.node.Tick()
		s.spares.countTick()
		if e.tickQuorumCheck() {
			e.resign()
			return
		}
		s.archiver.countTick()
		s.transfer.countTick()
		if age := s.writes.getWriteAge(); age > stalledWriteTimeout {
			s.transfer.transferFromStalledDisk(age)
		} else {
			s.transfer.tick()
			s.change.tick()
		}
		return
	}
	e.unresponsiveTicks++
	if e.unresponsiveTicks == leaseTicks {
		s.logIgnored(s.node.ForgetLeader())
	}
	timeoutTicks := e.timeoutTicks
	if s.transfer.hasMoreEligiblePeer() {
		timeoutTicks += ineligibleTicks
	}
	// A replica could not serve before it has applied its backlog, which Campaign would also scan.
	if e.unresponsiveTicks >= timeoutTicks && !s.release.hasReleasedBacklog() {
		e.campaign()
	}
}

// tickQuorumCheck counts a tick of a leader, and reports whether no quorum has sent a message within resignTicks.
func (e *election) tickQuorumCheck() (isQuorumUnresponsive bool) {
	s := e.session
	activeCount := 1
	for _, id := range s.voters.listVotingPeers() {
		s.transport.links[id].unresponsiveTicks++
		if s.transport.links[id].unresponsiveTicks <= resignTicks {
			activeCount++
		}
	}
	return !s.voters.isMajority(activeCount)
}

// resign ticks until Raft has checked the quorum, because it has no other way to step down within a term.
func (e *election) resign() {
	s := e.session
	for i := 0; i < 2*checkQuorumTicks && s.node.BasicStatus().RaftState == raft.StateLeader; i++ {
		s.node.Tick()
	}
}

// campaign waits until the log is durable. The votes of the others can suffice, and a new leader reads its log from the store.
func (e *election) campaign() {
	s := e.session
	switch {
	case !s.restart.isCaughtUp || !s.voters.isVoter(s.config.ID) || s.replay.isRollback || s.downloads.current != nil && !s.downloads.current.complete:
	case s.tail.last == s.log.GetLast():
		s.logIgnored(s.node.Campaign())
		e.resetTimer(preVoteTicks)
	case !e.isCampaignQueued:
		e.isCampaignQueued = true
		s.writes.postWhenDurable(func() {
			e.isCampaignQueued = false
			if s.node != nil && s.leaderID == raft.None {
				e.campaign()
			}
		})
	}
}

func (e *election) stepPeerMessage(m *raftpb.Message) {
	s := e.session
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if m.GetTerm() >= s.hardState.Term {
			e.resetTimer(electionTicks)
		}
	case raftpb.MsgPreVote:
		if m.GetFrom() == s.leaderID && m.GetTerm() > s.hardState.Term {
			s.logIgnored(s.node.ForgetLeader()) // The leader has stepped down.
			e.resetTimer(preVoteTicks)
		}
		if e.winsTieAgainst(m) {
			return
		}
		if s.node.BasicStatus().Lead == raft.None {
			s.raiseTerm(m.GetTerm() - 1) // For maxUnseenTerms. Raft responds once that term is durable.
		}
	case raftpb.MsgTimeoutNow:
		if s.tail.last != s.log.GetLast() || s.replay.isRollback {
			return // As in campaign. The leader repeats it after the next acknowledgment.
		}
	case raftpb.MsgAppResp:
		// It responds to a message of an earlier term. Raft would take it for an acknowledgment of index 0, and send a snapshot.
		if m.GetIndex() == 0 && !m.GetReject() && m.GetTerm() == s.leaderTerm {
			return
		}
	case raftpb.MsgHeartbeatResp:
		s.log.ReadsOneEntry = s.transport.isProbing(m.GetFrom()) // send discards the entries of a probe.
	default:
	}
	s.step(m)
	s.log.ReadsOneEntry = false
	if s.leaderTerm != 0 && m.GetType() == raftpb.MsgAppResp && m.GetTerm() > s.leaderTerm {
		e.campaign() // A replica has joined in a higher term (restart rule, step 2).
	}
}

// winsTieAgainst reports whether this replica began a campaign within the last tick that is as good
// as that of preVote, and has the lower ID. If both granted the other's pre-vote, the vote would be
// split, which costs another election timeout. A pre-vote that is dropped is repeated.
func (e *election) winsTieAgainst(preVote *raftpb.Message) bool {
	s := e.session
	return e.unresponsiveTicks == 0 && s.config.ID < preVote.GetFrom() && s.node.BasicStatus().RaftState == raft.StatePreCandidate &&
		wal.Position{Term: preVote.GetLogTerm(), Index: preVote.GetIndex()} == s.log.GetLast()
}

// observeTerm gives the election of a new term time to finish.
func (e *election) observeTerm() {
	e.resetTimer(electionTicks << min(e.leaderlessTerms/2, 2))
	e.leaderlessTerms++
}

// observeLeader returns the timeout of later elections to its minimum.
func (e *election) observeLeader() { e.leaderlessTerms = 0 }
