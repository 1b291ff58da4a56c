package raftgroup

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// OverrideAdvice ends each Status.Reason of a group that waits for an operator because it has lost data.
const OverrideAdvice = `acknowledged writes may be lost; to continue without them, run "mtca admin override-floor --accept-data-loss" on this node`

// initialTerm is the term of an empty disk. A replica joins in a higher one.
const initialTerm = 1

// HistoryChecker is implemented by a StateMachine that can ask another party whether the whole group has
// lost committed commands, which the replicas cannot tell if all their disks are old or empty.
type HistoryChecker interface {
	// CheckHistory is called once a leader has applied all earlier commands, and again after an override.
	// The leader serves while the objection of the last call of object, which runs on the loop, is empty.
	// The first call must precede the return of CheckHistory. object returns false once it has no effect.
	CheckHistory(object func(objection string) (isCurrent bool))
}

// historyCheck is the state of a HistoryChecker's check for one leader term and override number.
type historyCheck struct {
	term, override uint64
	objection      string
}

// checkHistory starts the check if it is due, and reports whether the leader may serve.
func (s *session) checkHistory() bool {
	checker, ok := s.config.StateMachine.(HistoryChecker)
	if ok && (s.history.term != s.leaderTerm || s.history.override != s.applied.Override) {
		term, override := s.leaderTerm, s.applied.Override
		s.history = historyCheck{term: term, override: override}
		checker.CheckHistory(func(objection string) bool {
			isCurrent := !s.detached && s.leaderTerm == term && s.applied.Override == override
			if isCurrent && objection != s.history.objection {
				s.history.objection = objection
				s.post(func() {}) // updateServing follows every event.
			}
			return isCurrent
		})
	}
	return s.getObjection() == ""
}

// lossEvidence comes from a backup that is ahead of the group. It holds while override is the applied override number.
type lossEvidence struct {
	override       uint64
	backupOverride uint64
	objection      string
}

// passBackupOverride raises the term to the override number of a backup that is ahead of the group, so that the next override
// supersedes it. Raising only that number would break the order that makeOverrideNumber takes from the terms.
func (s *session) passBackupOverride() {
	if s.node != nil && s.hardState.Term < s.loss.backupOverride {
		id := new(s.config.ID) // Raft adopts the higher term of any response.
		s.step(&raftpb.Message{Type: new(raftpb.MsgHeartbeatResp), From: id, To: id, Term: new(s.loss.backupOverride)})
		s.processReady()
	}
}

// getObjection returns why the leader must not serve, or "".
func (s *session) getObjection() string {
	switch {
	case s.loss.objection != "" && s.loss.override == s.applied.Override:
		return s.loss.objection
	case s.leaderTerm == s.history.term:
		return s.history.objection
	}
	return ""
}

// isEmpty reports whether the replica has none of what it may have acknowledged, or only a part.
func (r *report) isEmpty() bool { return r.Term <= initialTerm || r.Incomplete }

func (r *report) hasHistory() bool {
	return r.Incomplete || r.Last.Term > initialTerm || r.Membership != membership{}
}

// hasHistory reports whether this replica, or one that has reported in the current round, has ever held an entry.
func (s *session) hasHistory() bool {
	for _, query := range s.restart.queries {
		if query.report != nil && query.report.hasHistory() {
			return true
		}
	}
	return s.makeReport().hasHistory()
}

// checkMajorityLoss takes a round with the reports of all voters, and reports whether the replica may use
// their highest position as its floor. A majority of empty disks may have been the only quorum of a
// command. The exception is a new group, in which no replica has ever held an entry.
func (s *session) checkMajorityLoss() bool {
	rule := &s.restart
	emptyIDs := slices.DeleteFunc(s.getVoters().List(), func(id uint64) bool {
		if id == s.config.ID {
			return !s.makeReport().isEmpty()
		}
		return !rule.queries[id].report.isEmpty()
	})
	replicaCount, reason := s.getVoters().Count(), ""
	isLost := s.hasHistory() && len(emptyIDs) > replicaCount/2
	// The first such round may include reports from before a new group started.
	if isLost && rule.suspectsLoss {
		reason = fmt.Sprintf("replicas %v of %d have lost their data, so %s", emptyIDs, replicaCount, OverrideAdvice)
	}
	if reason != "" && reason != rule.lossReason {
		s.config.Logger.Warn("waiting for an operator", "reason", reason)
	}
	rule.suspectsLoss, rule.lossReason = isLost, reason
	return !isLost
}
