package raftgroup

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/raftgroup/wal"
)

// restartRule keeps a replica whose disk may be old or empty from contradicting its past votes
// and acknowledgments (I7):
//
//  1. It processes no Raft message until all other voters have reported their logs, or a leader
//     has committed a fresh entry without it. The highest position is its minimum position.
//  2. It joins in a term above every reported one, which voids its old votes and the leader's
//     record of its log.
//  3. Until its log reaches the minimum position, it neither campaigns nor votes for a candidate below it.
//
// In a group of 5, step 1 may do without one replica, because each quorum has a member among the other three. That replica may
// still have a vote or an acknowledgment from before the restart, so those three must first have left its term; see fencePeers.
//
// If no running majority vouches for the reports, the replica replays the archive first.
//
// A disk of another history gives no minimum position, and nor do the reports of a group that has lost a majority; see describeLoss.
type restartRule struct {
	session *session

	// queries contains the current round. Each round starts after the session did, so its reports
	// cover everything that the replica acknowledged before.
	queries map[uint64]*peerQuery
	// unresponsiveIDs are the replicas that did not respond in the last round that gave no minimum position.
	unresponsiveIDs    []uint64
	hasMinimumPosition bool
	minimumPosition    wal.Position // only decreases
	isCaughtUp         bool         // the log has reached minimumPosition, and is missing no head of the archive
	// fenceTerm, unless it is 0, is the term that each report of the current round follows.
	fenceTerm uint64
	// minimumTerm is the highest fenceTerm of any replica. It need not be durable, because the next session joins above it too.
	minimumTerm uint64
	ageTicks    int
	// overridden makes a round complete without the peers that fail to respond.
	overridden bool
	// confirmedOverride is the latest override that was known when a round set or confirmed the minimum position.
	confirmedOverride uint64
	// awaitsFirstJoin means that the group is new and that a replica has not joined it yet. No leader is elected meanwhile,
	// because that replica's empty disk would count as a lost one.
	awaitsFirstJoin bool
	// suspectsLoss means that the last complete round gave no minimum position. lossReason says why, from the second such round.
	suspectsLoss bool
	lossReason   string
}

const (
	// A round does without an unresponsive replica only after unresponsivePeerTicks, because that deposes a leader.
	unresponsivePeerTicks = 10
	// maxUnseenTerms bounds how far the term of a candidate exceeds that of each replica whose pre-vote it has counted.
	maxUnseenTerms = 2
)

type peerQuery struct {
	inFlight bool
	err      error   // of the last attempt
	report   *report // nil until an attempt succeeds
}

func (rule *restartRule) tick() {
	s := rule.session
	rule.ageTicks++
	rule.takeOverride()
	if s.node != nil {
		rule.checkCaughtUp()
	}
	if rule.isCaughtUp {
		return
	}
	if rule.queries == nil {
		rule.queries = make(map[uint64]*peerQuery)
		for _, id := range s.replica.peers.ids {
			rule.queries[id] = &peerQuery{}
		}
	}
	for _, id := range s.replica.peers.ids {
		switch query := rule.queries[id]; {
		case query.inFlight:
		case query.report == nil:
			rule.queryPeer(id, query)
		case !rule.hasMinimumPosition:
			rule.requestRejoinEntry(id, query)
		}
	}
	rule.finishRound()
}

func (rule *restartRule) queryPeer(id uint64, query *peerQuery) {
	s := rule.session
	query.inFlight = true
	methodFence.Go(s.config.Peers[id], &fenceRequest{s.replica.peers.makeAddress(id), rule.fenceTerm, s.hardState.Override}, callTimeout, func(response *report, err error) {
		s.post(func() {
			if err != nil && query.err == nil {
				s.config.Logger.Info("replica does not report its log", "replica", id, "error", err)
			}
			*query = (peerQuery{err: err, report: response})
			if err == nil {
				s.voters.adoptMembership(response.Membership)
				s.adoptMissingHead(response.MissingHead)
				rule.observePeerOverride(response.KnownOverride)
			}
			rule.finishRound()
		})
	})
}

// listUnresponsivePeers returns the replicas whose reports the round still needs: the voters, the one that the next membership
// may add, and those that should vote. Without a known membership that is every listed replica.
func (rule *restartRule) listUnresponsivePeers() (unresponsiveIDs []uint64) {
	s := rule.session
	if rule.queries == nil {
		return rule.unresponsiveIDs
	}
	known, awaitedCount := s.hardState.Membership, s.replica.peers.getListedCount()
	if known.IsGrowing {
		awaitedCount = max(known.VoterCount+1, s.replica.peers.getTargetCount())
	} else if known.VoterCount != 0 {
		awaitedCount = max(known.VoterCount, s.replica.peers.getTargetCount())
	}
	for id := uint64(1); id <= uint64(awaitedCount); id++ {
		if query := rule.queries[id]; id != s.config.ID && (query == nil || query.report == nil) {
			unresponsiveIDs = append(unresponsiveIDs, id)
		}
	}
	return unresponsiveIDs
}

// isRoundComplete reports whether each replica has reported, need not report, or has failed to and may be left out.
func (rule *restartRule) isRoundComplete(unresponsiveIDs []uint64) bool {
	maySkipUnresponsive := rule.overridden || rule.ageTicks > unresponsivePeerTicks && rule.session.voters.isAtTarget() && 2*len(unresponsiveIDs) <= rule.session.voters.getCount()-3
	for id, query := range rule.queries {
		// After a loss, any listed replica may have the only data, or the override.
		if query.report == nil && query.err == nil && (rule.overridden || rule.suspectsLoss || slices.Contains(unresponsiveIDs, id)) {
			return false
		}
	}
	return len(unresponsiveIDs) == 0 || maySkipUnresponsive
}

func (rule *restartRule) finishRound() {
	s := rule.session
	if rule.queries == nil || s.replay.run != nil {
		return
	}
	unresponsiveCount := len(rule.listUnresponsivePeers())
	if !rule.isRoundComplete(rule.listUnresponsivePeers()) {
		if rule.ageTicks > unresponsivePeerTicks && !rule.hasMinimumPosition && !s.voters.isAtTarget() {
			s.replay.hasConsultedArchive(new(rule.summarizeRound())) // The archive may have a membership that needs no unresponsive replica.
		}
		return
	}
	summary := rule.summarizeRound()
	if summary.awaitsYield || summary.isLossNew && unresponsiveCount > 0 ||
		!rule.hasMinimumPosition && !s.voters.isMajority(summary.caughtUpCount) && !s.replay.hasConsultedArchive(&summary) ||
		!rule.hasMinimumPosition && (rule.overridden || !s.voters.isMajority(summary.caughtUpCount)) && rule.awaitClock() ||
		unresponsiveCount > 0 && !rule.overridden && !rule.fencePeers(&summary, unresponsiveCount) {
		rule.repeatRound()
		return
	}
	if rule.overridden && !rule.hasMinimumPosition && rule.overrideVoters(s.makeHistoryTerm(summary.highest.Term)) {
		return
	}
	loss := rule.describeLoss(&summary)
	reason := cmp.Or(loss, rule.describeMissingHead(&summary))
	rule.recordLoss(reason)
	switch {
	case reason == "":
		rule.awaitsFirstJoin = !summary.hasEntries && !rule.overridden && summary.joinedCount < s.voters.getCount()
		rule.setMinimumPosition(&summary.highest, !s.voters.isMajority(summary.caughtUpCount))
		rule.confirmedOverride = max(rule.confirmedOverride, rule.findLatestOverride(&summary.highest))
	case loss != "" && rule.isLossAccepted(&summary):
		// The disk is superseded, and a leader may need this replica's vote. The next session continues an override.
		s.replica.override.renew()
		s.failWithOtherHistory()
		s.replica.recovery.acceptLoss(s.replay.result)
	default:
		rule.repeatRound()
	}
}

// discardRound drops the reports collected so far. The next tick starts another round.
func (rule *restartRule) discardRound() { rule.queries = nil }

// repeatRound discards the reports of a round that gave no minimum position. A leader may give one before the next round does.
func (rule *restartRule) repeatRound() {
	for _, id := range rule.session.replica.peers.ids {
		if query := rule.queries[id]; query.report != nil && !rule.hasMinimumPosition {
			rule.requestRejoinEntry(id, query)
		}
	}
	rule.queries, rule.unresponsiveIDs = nil, rule.listUnresponsivePeers()
}

// fencePeers reports whether a round without unresponsiveCount replicas gives a minimum position. The first such round only tells which
// terms the replica may have voted or acknowledged in: each has a quorum of pre-votes, and so is at most maxUnseenTerms
// above a reported one. The replicas that respond to a later round have left those terms, so no quorum remains in them.
func (rule *restartRule) fencePeers(summary *roundSummary, unresponsiveCount int) (isFenced bool) {
	if !summary.hasEntries || rule.session.voters.isMajority(len(summary.lostIDs)+unresponsiveCount) && !rule.session.replay.isArchiveComplete(summary) ||
		rule.hasMinimumPosition && summary.highest.Last.Compare(rule.minimumPosition) >= 0 {
		return false
	}
	if rule.fenceTerm != 0 {
		return true
	}
	rule.fenceTerm = summary.highest.Term + maxUnseenTerms + 1
	rule.minimumTerm = max(rule.minimumTerm, rule.fenceTerm)
	return false
}

// raiseMinimumTerm makes the replica leave all terms below term, at the request of a peer's fencePeers.
func (rule *restartRule) raiseMinimumTerm(term uint64) {
	rule.minimumTerm = max(rule.minimumTerm, term)
	rule.session.raiseTerm(term)
}

// requestRejoinEntry asks a peer that responds, in case it leads, to stand in for those that do not.
func (rule *restartRule) requestRejoinEntry(id uint64, query *peerQuery) {
	s := rule.session
	query.inFlight = true
	methodRejoin.Go(s.config.Peers[id], new(s.replica.peers.makeAddress(id)), callTimeout, func(response *report, err error) {
		s.post(func() {
			query.inFlight = false
			// Once the replica has joined, its own acknowledgment may have committed the entry.
			if err != nil || rule.hasMinimumPosition || s.replay.run != nil || response.Applied.yieldsTo(&s.applied) {
				return
			}
			// A quorum follows this leader, so its history holds even if a wrong clock gave it the lower terms.
			if own := s.makeReport(); response.supersedes(own) || own.supersedes(response) {
				s.failWithOtherHistory()
				return
			}
			s.voters.adoptMembership(response.Membership)
			rule.setMinimumPosition(response, false)
		})
	})
}

// setMinimumPosition joins the group or lowers the minimum position. mayBeRestored means that no running majority vouches for the reports.
func (rule *restartRule) setMinimumPosition(highest *report, mayBeRestored bool) {
	s := rule.session
	rule.queries, rule.lossReason = nil, ""
	if rule.hasMinimumPosition {
		// The only replica with an uncommitted minimum position may have lost it since.
		if s.node != nil && highest.Last.Compare(rule.minimumPosition) < 0 {
			if highest.PendingOverride != 0 {
				s.raiseTerm(highest.Term)
				s.restart.adoptOverride(highest.PendingOverride)
			} else { // With more old disks than the fault model allows, the minimum position was committed.
				s.raiseTerm(s.makeHistoryTerm(max(s.hardState.Term, highest.Term)))
			}
			rule.minimumPosition = highest.Last
		}
		if s.node != nil {
			rule.checkCaughtUp()
		}
		return
	}
	rule.hasMinimumPosition, rule.minimumPosition = true, highest.Last
	highest.Term = max(highest.Term, s.hardState.Membership.Position.Term) // That of an override is no replica's term yet.
	s.hardState.Incomplete = s.makeReport().isEmpty() && s.tail.last.Compare(rule.minimumPosition) < 0
	s.hardState.Override = max(s.hardState.Override, highest.PendingOverride)
	s.hardState.Term, s.hardState.Vote = max(s.hardState.Term, highest.Term)+1, raft.None
	// A non-voter may join after the voters have elected a leader, and would start a second history without a loss.
	if missing := s.hardState.MissingHead; mayBeRestored && s.voters.isVoter(s.config.ID) || rule.overridden {
		s.hardState.Term = s.makeHistoryTerm(max(s.hardState.Term, missing.Generation, missing.Term))
	}
	if rule.overridden {
		s.restart.storeOverride()
	}
	s.config.Logger.Info("joining the group", "term", s.hardState.Term, "last", s.tail.last, "minimum_position", rule.minimumPosition)
	s.writes.storeHardState(s.startNode)
}

// checkCaughtUp must follow the request that writes the last entry, so that no crash leaves a short log without Incomplete.
func (rule *restartRule) checkCaughtUp() {
	s := rule.session
	if rule.awaitsFirstJoin && s.tail.last.Term <= initialTerm {
		return
	}
	if !rule.isCaughtUp && s.tail.last.Compare(rule.minimumPosition) >= 0 && s.getMissingHead() == nil {
		rule.isCaughtUp, rule.queries, rule.lossReason = true, nil, ""
		if s.hardState.Incomplete {
			s.hardState.Incomplete = false
			s.writes.storeHardState(nil)
		}
	}
}

func (rule *restartRule) admitWhileCatchingUp(m *raftpb.Message) bool {
	if rule.isCaughtUp {
		return true
	}
	switch m.GetType() {
	case raftpb.MsgTimeoutNow:
		return false
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return wal.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}.Compare(rule.minimumPosition) >= 0
	default:
		return true
	}
}

// admitHeartbeat voids the term of a leader that has recorded entries which this non-voter is missing. A non-voter starts no
// history, so after a rollback of the whole group it may join below the term of a lost leader. For a voter, such a heartbeat
// proves a rollback while it ran, and Raft's assertion makes it repeat the restart rule.
func (rule *restartRule) admitHeartbeat(m *raftpb.Message) bool {
	s := rule.session
	if m.GetType() != raftpb.MsgHeartbeat || m.GetCommit() <= s.tail.last.Index || s.voters.isVoter(s.config.ID) {
		return true
	}
	s.raiseTerm(m.GetTerm() + 1)
	return false
}

// makeReport includes entries that are not yet durable here, because the restarted replica may
// have acknowledged them.
func (s *session) makeReport() *report {
	if s.applier.isRepairing && !s.replica.recovery.hasReplacedState {
		// A corrupt replica counts as an empty one. It can supply its log to nobody, and its repair
		// may need a leader.
		return &report{Term: s.hardState.Term, Incomplete: true, Waiting: true, Membership: s.hardState.Membership}
	}
	own := &report{
		Term: s.hardState.Term, Last: s.tail.last, Incomplete: s.hardState.Incomplete, Waiting: s.node == nil,
		KnownOverride: max(s.hardState.Override, s.applied.Override), Applied: s.applied, Lineage: s.tail.lineage,
		LogOnly: s.isLogOnly || s.applier.isRepairing, IsBelowMinimumPosition: !s.restart.isCaughtUp, Membership: s.hardState.Membership,
		MissingHead: s.getMissingHead(),
	}
	_, own.ReleasedIndex = s.projectArchiveRecord(s.log.GetLast().Index)
	own.ReleasedIndex = max(own.ReleasedIndex, s.applied.Position.Index)
	if s.hardState.OverridePending {
		own.PendingOverride = s.hardState.Override
	}
	return own
}

func (rule *restartRule) commitRejoinEntry(reply func(*report, error)) {
	s := rule.session
	if s.leaderTerm == 0 || s.archiver.objection != "" {
		reply(nil, s.makeNotLeaderError())
		return
	}
	committed := &report{Term: s.leaderTerm, Last: wal.Position{Term: s.leaderTerm, Index: s.tail.last.Index + 1}}
	s.proposals.proposeEntry(wal.StartEntry(nil, wal.EntryEmpty), &pendingEntry{reads: []func(error){func(err error) {
		committed.KnownOverride, committed.Applied = s.hardState.Override, s.applied
		committed.Membership = s.hardState.Membership
		reply(committed, err)
	}}})
}
