package raftgroup

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// restartRule keeps a replica whose disk may be old or empty from contradicting its past votes
// and acknowledgments (I7):
//
//  1. It processes no Raft message until all other members have reported their logs, or a leader
//     has committed a fresh entry without it. The highest position of a voter is its floor. The
//     members are those of the newest membership that it has heard of, the joining one included.
//  2. It joins in a term above every reported one, which voids its old votes and the leader's
//     record of its log.
//  3. Until its log reaches the floor, it neither campaigns nor votes for a candidate below it.
//
// The reports give no floor while a majority has empty disks; see checkMajorityLoss.
type restartRule struct {
	// queries holds the current round. Each round starts after the session did, so its reports
	// cover everything that the replica acknowledged before. A newer membership starts another round.
	queries  map[uint64]*peerQuery
	hasFloor bool
	floor    position // only decreases
	atFloor  bool     // only becomes true
	// overridden makes a round complete without the peers that fail to answer.
	overridden bool
	// suspectsLoss means that the last complete round gave no floor. lossReason says why, from the second such round.
	suspectsLoss bool
	lossReason   string
}

type peerQuery struct {
	inFlight bool
	err      error   // of the last attempt
	report   *report // nil until an attempt succeeds
}

func (s *session) tickRestartRule() {
	rule := &s.restart
	if s.replica.overrideRequested {
		if s.passBackupOverride(); s.detached {
			return
		}
		s.replica.overrideRequested, rule.overridden, rule.queries = false, true, nil
		if rule.hasFloor {
			s.adoptOverride(s.makeOverrideNumber())
		}
	}
	if rule.atFloor {
		return
	}
	// A replica that is no member according to an old disk may know a newer membership.
	peerIDs := s.replica.omitSelf(s.getMembers() | s.replica.listed)
	if rule.queries == nil {
		rule.queries = make(map[uint64]*peerQuery)
		for _, id := range peerIDs {
			rule.queries[id] = &peerQuery{}
		}
	}
	for _, id := range peerIDs {
		switch query := rule.queries[id]; {
		case query.inFlight:
		case query.report == nil:
			s.queryPeer(id, query)
		case !rule.hasFloor:
			s.requestRejoinEntry(id, query)
		}
	}
	s.finishRound()
}

func (s *session) queryPeer(id uint64, query *peerQuery) {
	query.inFlight = true
	methodReport.Go(s.replica.getPeer(id), new(s.replica.makeAddress(id)), callTimeout, func(answer *report, err error) {
		s.post(func() {
			if err != nil && query.err == nil {
				s.config.Logger.Info("replica does not report its log", "replica", id, "error", err)
			}
			*query = peerQuery{err: err, report: answer}
			if err == nil {
				s.adoptMembership(answer.Membership)
			}
			s.finishRound()
		})
	})
}

func (s *session) getMembers() ReplicaSet { return s.getVoters() | s.hardState.Membership.Joining }

// listSilentPeers returns the replicas whose reports the round still needs. Those of the target are among them: all
// members that an old disk names may have been removed, and their numbers given to new replicas. A group is new only if
// its standby replicas have no history either.
func (s *session) listSilentPeers() []uint64 {
	awaited := s.getMembers() | s.replica.getTarget()
	if !s.hasHistory() {
		awaited |= s.replica.listed
	}
	return slices.DeleteFunc(s.replica.omitSelf(awaited), func(id uint64) bool {
		return s.restart.queries[id] != nil && s.restart.queries[id].report != nil
	})
}

func (s *session) finishRound() {
	rule := &s.restart
	if rule.queries == nil || !rule.overridden && len(s.listSilentPeers()) > 0 {
		return
	}
	var highest report
	for _, query := range rule.queries {
		if query.report != nil {
			highest.Term, highest.Override = max(highest.Term, query.report.Term), max(highest.Override, query.report.Override)
		} else if query.err == nil && (rule.overridden || rule.suspectsLoss) {
			return // Any listed replica may have the only data, or the override.
		}
	}
	needsOverride := rule.overridden || !s.checkMajorityLoss()
	if needsOverride && !rule.overridden && highest.Override == 0 {
		rule.queries = nil
		return
	}
	if needsOverride && !rule.hasFloor {
		s.overrideVoters(max(s.hardState.Term, highest.Term) + 1)
	}
	highest.Last = s.findHighestPosition(s.getVoters())
	s.setFloor(&highest)
}

// findHighestPosition returns the highest position that one of reporters has reported in the current round.
func (s *session) findHighestPosition(reporters ReplicaSet) (highest position) {
	for id, query := range s.restart.queries {
		if query.report != nil && reporters.Contains(id) && query.report.Last.compare(highest) > 0 {
			highest = query.report.Last
		}
	}
	return highest
}

// overrideVoters makes the target the voters, from joinTerm on, if the surviving disks know only a membership
// that cannot continue: the configuration lacks one of its members, or a replica without a vote has the newest log.
// A standby replica with a newer log than the target's votes too, until the others have copied it.
func (s *session) overrideVoters(joinTerm uint64) {
	findHighest := func(replicas ReplicaSet) position {
		if highest := s.findHighestPosition(replicas); !replicas.Contains(s.config.ID) || highest.compare(s.last) > 0 {
			return highest
		}
		return s.last
	}
	target, queries := s.replica.getTarget(), s.restart.queries
	for _, id := range s.config.Standby.List() {
		if standby := NewReplicaSet(id); findHighest(standby).compare(findHighest(target)) > 0 {
			target = s.replica.getTarget() | standby
		}
	}
	if s.getMembers()&^s.replica.listed != 0 || findHighest(target).compare(findHighest(s.getVoters())) > 0 {
		s.hardState.Membership = membership{Position: position{Term: joinTerm}, Voters: target} // setFloor writes it.
		s.config.Logger.Warn("the override replaces the voters", "voters", target)
		s.applyMembership()
		s.restart.queries = queries
	}
}

// requestRejoinEntry asks a peer that answers, in case it leads, to stand in for those that do not.
func (s *session) requestRejoinEntry(id uint64, query *peerQuery) {
	query.inFlight = true
	methodRejoin.Go(s.replica.getPeer(id), new(s.replica.makeAddress(id)), callTimeout, func(answer *report, err error) {
		s.post(func() {
			query.inFlight = false
			// Once the replica has joined, its own acknowledgment may have committed the entry.
			if err == nil && !s.restart.hasFloor {
				s.adoptMembership(answer.Membership)
				s.setFloor(answer)
			}
		})
	})
}

func (s *session) setFloor(highest *report) {
	rule := &s.restart
	rule.queries, rule.lossReason = nil, ""
	if rule.hasFloor {
		s.adoptOverride(highest.Override)
		// The only holder of an uncommitted floor may have lost it since.
		if highest.Last.compare(rule.floor) < 0 {
			rule.floor = highest.Last
			s.checkFloorAndSave()
		}
		return
	}
	rule.hasFloor, rule.floor = true, highest.Last
	s.hardState.Incomplete = s.makeReport().isEmpty() && s.last.compare(rule.floor) < 0
	s.hardState.Override = max(s.hardState.Override, highest.Override)
	s.hardState.Term, s.hardState.Vote = max(s.hardState.Term, highest.Term)+1, raft.None
	if rule.overridden {
		s.hardState.Override = s.makeOverrideNumber()
	}
	s.config.Logger.Info("joining the group", "term", s.hardState.Term, "last", s.last, "floor", rule.floor)
	s.enqueueWrite(writeRequest{hardState: new(s.hardState), done: s.startNode})
}

// checkFloor reports whether it has changed hardState, which the caller must then write.
func (s *session) checkFloor() (changed bool) {
	if rule := &s.restart; !rule.atFloor && s.last.compare(rule.floor) >= 0 {
		rule.atFloor, rule.queries, rule.lossReason = true, nil, ""
		changed, s.hardState.Incomplete = s.hardState.Incomplete, false
	}
	return changed
}

func (s *session) checkFloorAndSave() {
	if s.checkFloor() {
		s.enqueueWrite(writeRequest{hardState: new(s.hardState)})
	}
}

func (s *session) admitBelowFloor(m *raftpb.Message) bool {
	if s.restart.atFloor {
		return true
	}
	switch m.GetType() {
	case raftpb.MsgTimeoutNow:
		return false
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return position{m.GetLogTerm(), m.GetIndex()}.compare(s.restart.floor) >= 0
	default:
		return true
	}
}

// makeReport includes entries that are not yet durable here, because the restarted replica may
// have acknowledged them.
func (s *session) makeReport() *report {
	if s.repairing {
		// A damaged replica counts as an empty one. It can supply its log to nobody, and its repair
		// may need a leader.
		return &report{Term: s.hardState.Term, Incomplete: true, Membership: s.hardState.Membership}
	}
	own := &report{Term: s.hardState.Term, Last: s.last, Incomplete: s.hardState.Incomplete, Membership: s.hardState.Membership}
	if s.restart.overridden && s.hardState.Override > s.applied.Override {
		own.Override = s.hardState.Override
	}
	return own
}

func (s *session) commitRejoinEntry(reply func(*report, error)) {
	if s.leaderTerm == 0 {
		reply(nil, s.makeNotLeaderError())
		return
	}
	committed := &report{Term: s.leaderTerm, Last: position{s.leaderTerm, s.last.Index + 1}}
	s.proposeEntry(startEntry(nil, entryEmpty), &pendingEntry{reads: []func(error){func(err error) {
		committed.Membership = s.hardState.Membership
		reply(committed, err)
	}}})
}

// makeOverrideNumber returns a number above those of all earlier overrides. Terms supply that
// order even to a replica whose disk is empty.
func (s *session) makeOverrideNumber() uint64 {
	return max(s.hardState.Term, s.hardState.Override, s.applied.Override) + 1
}

// adoptOverride records an override durably, before any later vote or acknowledgment is sent.
// Every message carries the number, so a leader that depends on the overridden replica, directly
// or not, learns it and commits an entryOverride before it serves.
func (s *session) adoptOverride(number uint64) {
	if number > s.hardState.Override {
		s.hardState.Override = number
		s.enqueueWrite(writeRequest{hardState: new(s.hardState)})
	}
}

func (s *session) proposeOverride() {
	if s.proposals.proposedOverride >= s.hardState.Override {
		return
	}
	if s.proposeEntry(binary.AppendUvarint(startEntry(nil, entryOverride), s.hardState.Override), &pendingEntry{}) {
		s.proposals.proposedOverride = s.hardState.Override
	}
}
