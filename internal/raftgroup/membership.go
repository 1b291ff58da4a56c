package raftgroup

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/rpc"
)

// A replica uses the newest committed membership that it has heard of, wherever its own log ends. Every request and report
// carries that membership, and the receiver stores it ahead of the entries that came with it. A leader proposes a membership
// only after it has applied the previous one, so a replica whose log holds an entry knows every earlier membership but one.
// Raft's safety argument needs that, and this package stores no commit index from which it would follow.
// docs/replication.md#the-restart-rule-across-a-change has the whole argument.

// SetPeers replaces the fields of Config with the same names. The group then changes its voters, once all that are
// not in standby have the same values.
func (r *Replica) SetPeers(peers, appendPeers map[uint64]rpc.Caller, standby ReplicaSet) {
	previous := r.listed
	r.config.Peers, r.config.AppendPeers, r.config.Standby = peers, appendPeers, standby
	r.indexPeers()
	if s := r.session; s != nil && r.listed != previous {
		s.run(s.applyMembership)
	}
}

func (r *Replica) indexPeers() {
	r.listed = NewReplicaSet(slices.Collect(maps.Keys(r.config.Peers))...) | NewReplicaSet(r.config.ID)
	r.peerIDs = r.omitSelf(r.listed)
}

func (r *Replica) omitSelf(set ReplicaSet) []uint64 {
	return (set &^ NewReplicaSet(r.config.ID)).List()
}

// getTarget returns the replicas that should vote according to the configuration.
func (r *Replica) getTarget() ReplicaSet { return r.listed &^ r.config.Standby }

// ListPeers returns the other replicas of the configuration, voters or not, in the order of their numbers.
func (r *Replica) ListPeers() []rpc.Caller {
	callers := make([]rpc.Caller, len(r.peerIDs))
	for i, id := range r.peerIDs {
		callers[i] = r.config.Peers[id]
	}
	return callers
}

// getPeer returns the caller for id, which may be a voter that the configuration lacks.
func (r *Replica) getPeer(id uint64) rpc.Caller {
	if caller, found := r.config.Peers[id]; found {
		return caller
	}
	return unlistedCaller(id)
}

type unlistedCaller uint64

func (id unlistedCaller) Send(_ uint16, _ []byte, _ time.Duration, done func([]byte, error)) {
	if done != nil {
		done(nil, fmt.Errorf("%w: the cluster file lacks replica %d", rpc.ErrUnavailable, id))
	}
}

func (s *session) getVoters() ReplicaSet {
	return cmp.Or(s.hardState.Membership.Voters, s.config.InitialVoters)
}

// adoptMembership switches to committed unless the replica knows a newer membership. Its write precedes that of any
// later entry or vote. If a crash loses it, the restart rule learns it again.
func (s *session) adoptMembership(committed membership) {
	if committed.Position.compare(s.hardState.Membership.Position) <= 0 {
		return
	}
	if s.node != nil {
		s.resignIfSuperseded(committed.Position.Term)
	}
	s.hardState.Membership = committed
	s.config.Logger.Info("membership changed", "voters", committed.Voters, "joining", committed.Joining, "position", committed.Position)
	s.enqueueWrite(writeRequest{hardState: new(s.hardState)})
	s.applyMembership()
}

// resignIfSuperseded ends a campaign or a leadership if another replica has led in leaderTerm, and that is no earlier than
// its term. The votes and acknowledgments that it has collected could be a quorum of a membership several changes later.
func (s *session) resignIfSuperseded(leaderTerm uint64) {
	status := s.node.BasicStatus()
	if status.RaftState == raft.StateLeader && leaderTerm > status.GetTerm() || status.RaftState == raft.StateCandidate && leaderTerm >= status.GetTerm() {
		s.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &s.config.ID, To: &s.config.ID, Term: new(max(leaderTerm, status.GetTerm()+1))})
	}
}

// applyMembership follows a change of the membership or of the listed replicas.
func (s *session) applyMembership() {
	voters := s.getVoters()
	s.voterIDs, s.restart.queries = s.replica.omitSelf(voters), nil
	for _, id := range s.replica.omitSelf(voters | s.replica.listed) {
		s.peers[id] = cmp.Or(s.peers[id], &peerLink{})
	}
	if s.node == nil {
		return
	}
	config := s.node.Status().Config
	oldVoters, oldLearners := NewReplicaSet(config.Voters[0].Slice()...), NewReplicaSet(slices.Collect(maps.Keys(config.Learners))...)
	change := func(kind raftpb.ConfChangeType, ids ReplicaSet) {
		for _, id := range ids.List() {
			s.node.ApplyConfChange(&raftpb.ConfChange{Type: kind.Enum(), NodeId: &id})
		}
	}
	change(raftpb.ConfChangeAddNode, voters&^oldVoters)
	change(raftpb.ConfChangeAddLearnerNode, s.replica.listed&^voters&^oldLearners)
	change(raftpb.ConfChangeRemoveNode, (oldVoters|oldLearners)&^voters&^s.replica.listed)
}

// makeConfState makes a learner of each listed replica that does not vote. Replicas need not agree on the learners.
func (s *session) makeConfState() *raftpb.ConfState {
	return raftpb.EnsureConfState(&raftpb.ConfState{Voters: s.getVoters().List(), Learners: (s.replica.listed &^ s.getVoters()).List()})
}

// admitFromSender refuses a removed replica as a candidate or a leader. The restart rule does not ask such a
// replica for its term and log, so it must not complete a quorum with what a restarted one has forgotten.
func (s *session) admitFromSender(m *raftpb.Message) bool {
	return raft.IsResponseMsg(m.GetType()) || s.getVoters().Contains(m.GetFrom())
}

// canLead reports whether the peer id votes, and its configuration lets it go on voting.
func (s *session) canLead(id uint64) bool {
	return s.getVoters().Contains(id) && (s.peers[id].target == 0 || s.peers[id].target.Contains(id))
}

// changeState paces the changes of one leader term.
type changeState struct {
	// awaitedIndex was the end of the log lagTicks ago, or is 0. It is no less than the index of a proposed membership.
	awaitedIndex uint64
	lagTicks     int
	// awaited holds the replicas that keep the next step from starting.
	awaited ReplicaSet
}

func (s *session) isChanging() bool {
	return s.getVoters() != s.replica.getTarget() || s.hardState.Membership.Joining != 0 || s.applied.Position.Index < s.change.awaitedIndex
}

// tickMembershipChange runs on a leader. It takes the next step towards the target once all replicas of the target are
// ready, keep up with the log and have that target too. Leaders with different cluster files thus do not undo each
// other's changes, and a program without membership changes, which reports no target, never receives one.
func (s *session) tickMembershipChange() {
	c, target := &s.change, s.replica.getTarget()
	if c.awaited = 0; !s.serving || !s.isChanging() {
		return
	}
	for _, id := range s.replica.omitSelf(target) {
		if peer := s.peers[id]; !s.isPeerActive(id) || !peer.ready || peer.target != target || peer.applied < c.awaitedIndex {
			c.awaited |= NewReplicaSet(id)
		}
	}
	if c.lagTicks++; c.awaited != 0 || s.applied.Position.Index < c.awaitedIndex {
		return
	}
	if c.awaitedIndex > 0 && c.lagTicks <= maxLagTicks {
		s.proposeNextMembership(target)
	}
	c.awaitedIndex, c.lagTicks = s.last.Index, 0
}

// proposeNextMembership changes at most one voter, so that the quorums of successive memberships intersect. It adds
// before it removes, and leaves its own removal to the next leader.
func (s *session) proposeNextMembership(target ReplicaSet) {
	next, joining := membership{Voters: s.getVoters()}, s.hardState.Membership.Joining
	missing, surplus := target&^next.Voters, next.Voters&^target&^NewReplicaSet(s.config.ID)
	switch {
	case missing&joining != 0:
		next.Voters |= joining
	case missing != 0:
		next.Joining = missing.getLowest()
	case surplus != 0:
		next.Voters &^= surplus.getLowest()
	case joining == 0:
		s.transferLeadership()
		return
	}
	s.proposeEntry(append(startEntry(nil, entryMembership), rpc.Encode(&next)...), &pendingEntry{})
}

// decodeMembershipEntry returns the membership of the entryMembership at p.
func decodeMembershipEntry(p position, payload []byte) (membership, error) {
	decoded, err := rpc.Decode[membership](payload)
	if err != nil {
		return membership{}, err
	}
	decoded.Position = p
	return *decoded, nil
}
