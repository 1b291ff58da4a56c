package raftgroup

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/raftgroup/leadership"
	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/rpc"
)

// The voters of a group are its replicas from 1 to a count, which entries of the log change by one at a time. Every other
// replica of the configuration is a learner: it gets the log and has no vote.
//
// A replica uses the newest applied membership that it has heard of, wherever its own log ends. Every request and report
// carries that membership, and the receiver stores it ahead of the entries that came with it. A leader proposes a membership
// only after it has applied the previous one, so a replica whose log contains an entry knows every earlier membership but one.
// Raft's safety argument needs that, and this package stores no commit index from which it would follow.
// docs/design/replication.md#changes-of-the-voters has the argument for the restart rule.

// VoterStatus describes the membership.
type VoterStatus struct {
	// Count is the number of voters, and TargetCount the one that the configuration asks for. Count is 0 until the disk is open.
	Count, TargetCount int
	// IsChanging means that the two differ, or that a change is under way.
	IsChanging bool
	// AwaitedID, on a leader, is a replica that keeps the next step from starting, or 0.
	AwaitedID uint64
}

// SetPeers replaces the fields of Config with the same names. The group then changes its voters, once all that should
// vote have the same voterCount.
func (r *Replica) SetPeers(peers, appendPeers map[uint64]rpc.Caller, voterCount int) {
	previousIDs, previousCount := r.peers.ids, r.peers.getTargetCount()
	r.peers.replace(peers, appendPeers, voterCount)
	if s := r.session; s != nil && (!slices.Equal(r.peers.ids, previousIDs) || r.peers.getTargetCount() != previousCount) {
		s.run(s.voters.applyMembership)
	}
}

// ListPeers returns the other replicas of the configuration, voters or not, in the order of their numbers.
func (r *Replica) ListPeers() []rpc.Caller {
	callers := make([]rpc.Caller, len(r.peers.ids))
	for i, id := range r.peers.ids {
		callers[i] = r.config.Peers[id]
	}
	return callers
}

// GetPeer returns the caller of the replica id, or nil.
func (r *Replica) GetPeer(id uint64) rpc.Caller { return r.config.Peers[id] }

// voterSet decides who votes, and keeps the Raft node's configuration equal to that. It is the only writer of
// session.hardState.Membership, which is stored in one record with the term and the vote.
type voterSet struct {
	session *session
}

// getCount falls back to the configuration until the group's first leader has committed a membership. The restart
// rule then asks every listed replica, and any of them would report one.
func (v *voterSet) getCount() int {
	s := v.session
	return cmp.Or(s.hardState.Membership.VoterCount, s.replica.peers.getTargetCount())
}

func (v *voterSet) isVoter(id uint64) bool { return id <= uint64(v.getCount()) }

func (v *voterSet) isMajority(voterCount int) bool { return voterCount > v.getCount()/2 }

// listVotingPeers omits the voters that the configuration is missing.
func (v *voterSet) listVotingPeers() []uint64 {
	s := v.session
	count, _ := slices.BinarySearch(s.replica.peers.ids, uint64(v.getCount()+1))
	return s.replica.peers.ids[:count]
}

// canLead reports whether the peer id votes, and its configuration lets it go on voting.
func (v *voterSet) canLead(id uint64) bool {
	return v.isVoter(id) && id <= uint64(v.session.transport.links[id].targetCount)
}

// isAtTarget reports whether the replica knows a membership, and that is the one of its configuration.
func (v *voterSet) isAtTarget() bool {
	s := v.session
	return s.hardState.Membership.VoterCount == s.replica.peers.getTargetCount() && !s.hardState.Membership.IsGrowing
}

// adoptMembership switches to applied unless the replica knows a newer membership. Its write precedes that of any
// later entry or vote. If a crash loses it, the restart rule learns it again.
func (v *voterSet) adoptMembership(applied wal.Membership) {
	s := v.session
	if applied.Position.Compare(s.hardState.Membership.Position) <= 0 {
		return
	}
	if s.node != nil {
		v.resignIfSuperseded(applied.Position.Term)
	}
	if applied.VoterCount != v.getCount() {
		s.config.Logger.Info("the number of voters has changed", "voter_count", applied.VoterCount, "position", applied.Position)
	}
	s.hardState.Membership = applied
	s.writes.storeHardState(nil)
	v.applyMembership()
}

// resignIfSuperseded ends a campaign or a leadership if another replica has led in leaderTerm, and that is no earlier than
// its term. The votes and acknowledgments that it has collected could be a quorum of a membership several changes later.
func (v *voterSet) resignIfSuperseded(leaderTerm uint64) {
	s := v.session
	status := s.node.BasicStatus()
	if status.RaftState == raft.StateLeader && leaderTerm > status.GetTerm() || status.RaftState == raft.StateCandidate && leaderTerm >= status.GetTerm() {
		s.stepTerm(max(leaderTerm, status.GetTerm()+1))
	}
}

// applyMembership follows a change of the membership or of the configuration.
func (v *voterSet) applyMembership() {
	s := v.session
	s.restart.discardRound()
	replicaCount := uint64(max(v.getCount(), s.replica.peers.getListedCount()))
	s.transport.addLinks(replicaCount)
	if s.node == nil {
		return
	}
	current := s.node.Status().Config
	for id := uint64(1); id <= uint64(len(s.transport.links)+1); id++ {
		_, isVoter := current.Voters[0][id]
		_, isLearner := current.Learners[id]
		switch {
		case v.isVoter(id) && !isVoter:
			s.node.ApplyConfChange(&raftpb.ConfChange{Type: new(raftpb.ConfChangeAddNode), NodeId: &id})
		case !v.isVoter(id) && id <= replicaCount && !isLearner:
			s.node.ApplyConfChange(&raftpb.ConfChange{Type: new(raftpb.ConfChangeAddLearnerNode), NodeId: &id})
		case id > replicaCount && (isVoter || isLearner):
			s.node.ApplyConfChange(&raftpb.ConfChange{Type: new(raftpb.ConfChangeRemoveNode), NodeId: &id})
		}
	}
}

// makeConfState makes a learner of each listed replica that does not vote. Replicas need not agree on the learners.
func (v *voterSet) makeConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for id := uint64(1); id <= uint64(max(v.getCount(), v.session.replica.peers.getListedCount())); id++ {
		if v.isVoter(id) {
			state.Voters = append(state.Voters, id)
		} else {
			state.Learners = append(state.Learners, id)
		}
	}
	return raftpb.EnsureConfState(state)
}

// admitFromSender rejects a removed replica as a candidate or a leader. The restart rule does not ask such a
// replica for its term and log, so it must not complete a quorum with what a restarted one has forgotten.
func (v *voterSet) admitFromSender(m *raftpb.Message) bool {
	return raft.IsResponseMsg(m.GetType()) || v.isVoter(m.GetFrom())
}

// overrideVoters changes the voters, from term on, if the surviving disks know only a membership that cannot continue:
// the configuration is missing one of its voters, or a replica without a vote has the newest log.
func (rule *restartRule) overrideVoters(term uint64) (isChanged bool) {
	s := rule.session
	newestID, newest := s.config.ID, s.tail.last
	for _, id := range s.replica.peers.ids {
		if reported := rule.queries[id].report; reported != nil {
			if order := reported.Last.Compare(newest); order > 0 || order == 0 && id < newestID {
				newestID, newest = id, reported.Last
			}
		}
	}
	if s.voters.getCount() <= s.replica.peers.getListedCount() && s.voters.isVoter(newestID) {
		return false
	}
	rule.observeDataChange()
	s.config.Logger.Warn("the override replaces the voters")
	s.voters.adoptMembership(wal.Membership{Position: wal.Position{Term: term}, VoterCount: max(s.replica.peers.getTargetCount(), int(newestID))})
	return true
}

// voterChanger paces the changes of one leader term.
type voterChanger struct {
	session *session

	// awaitedIndex was the end of the log lagTicks ago, or is 0. It is no less than the index of a proposed membership.
	awaitedIndex uint64
	lagTicks     int
	awaitedID    uint64
}

func (c *voterChanger) reset() { *c = voterChanger{session: c.session} }

func (c *voterChanger) getVoterStatus() VoterStatus {
	s := c.session
	return VoterStatus{
		Count: s.voters.getCount(), TargetCount: s.replica.peers.getTargetCount(), AwaitedID: c.awaitedID,
		IsChanging: s.hardState.Membership.VoterCount != 0 && !s.voters.isAtTarget() || s.applied.Position.Index < c.awaitedIndex,
	}
}

// tick runs on a leader. It takes the next step once all replicas that should vote are ready, keep up with
// the log and have the same target. Leaders with different cluster files thus do not undo each other's changes.
func (c *voterChanger) tick() {
	s := c.session
	targetCount := s.replica.peers.getTargetCount()
	c.awaitedID = 0
	if !s.serving || s.voters.isAtTarget() {
		return
	}
	for id := uint64(targetCount); id >= 1; id-- {
		if peer := s.transport.links[id]; peer != nil && (!s.transport.isPeerActive(id) || !peer.ready || peer.targetCount != targetCount || peer.applied < c.awaitedIndex) {
			c.awaitedID = id
		}
	}
	c.lagTicks++
	if c.awaitedID != 0 || s.applied.Position.Index < c.awaitedIndex {
		return
	}
	if c.awaitedIndex > 0 && c.lagTicks <= leadership.MaxLagTicks {
		c.proposeNextMembership(targetCount)
	}
	c.awaitedIndex, c.lagTicks = s.tail.last.Index, 0
}

// proposeNextMembership changes at most one voter, so that the quorums of successive memberships intersect. It leaves
// the leader's own removal to its successor.
func (c *voterChanger) proposeNextMembership(targetCount int) {
	s := c.session
	switch current := s.hardState.Membership; {
	case s.config.ID > uint64(targetCount):
		s.transfer.transferToAnyFollower()
	case current.VoterCount < targetCount && current.IsGrowing:
		c.proposeMembership(wal.Membership{VoterCount: current.VoterCount + 1})
	case current.VoterCount < targetCount:
		c.proposeMembership(wal.Membership{VoterCount: current.VoterCount, IsGrowing: true})
	default:
		c.proposeMembership(wal.Membership{VoterCount: max(current.VoterCount-1, targetCount)})
	}
}

// recordFirstMembership makes the voters of a new group, or of one from an earlier release, independent of its configuration.
// It also records those of an override, which no entry has.
func (c *voterChanger) recordFirstMembership() {
	s := c.session
	if s.hardState.Membership.Position.Index == 0 && c.awaitedIndex == 0 && s.applied.Position.Term == s.leaderTerm {
		c.proposeMembership(wal.Membership{VoterCount: s.voters.getCount()})
	}
}

func (c *voterChanger) proposeMembership(next wal.Membership) {
	if c.session.proposals.proposeEntry(append(wal.StartEntry(nil, wal.EntryMembership), rpc.Encode(&next)...), &pendingEntry{}) {
		c.awaitedIndex = c.session.tail.last.Index
	}
}

// decodeMembershipEntry returns the membership of the wal.EntryMembership at p.
func decodeMembershipEntry(p wal.Position, payload []byte) (wal.Membership, error) {
	decoded, err := rpc.Decode[wal.Membership](payload)
	if err != nil {
		return wal.Membership{}, fmt.Errorf("decoding a membership: %w", err)
	}
	decoded.Position = p
	return *decoded, nil
}
