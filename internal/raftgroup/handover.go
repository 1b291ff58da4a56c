package raftgroup

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"heliotrope.example/mtca/internal/raftgroup/leadership"
)

// tickLeadershipTransfer runs on a leader.
func (s *session) tickLeadershipTransfer() {
	if !s.serving && s.objection == "" || s.node.BasicStatus().LeadTransferee != raft.None {
		s.handover.ResetTimers()
		return
	}
	own := s.getEligibility()
	selected := s.handover.SelectTransfer(&leadership.Observation{
		Own: own, IsPreferred: s.config.Preferred, IsBusy: s.replica.isBusy(), LastIndex: s.last.Index, Followers: s.listEligibleFollowers(),
		Now: s.config.Loop.Monotonic(), Interval: tickInterval, ProbeInterval: s.replica.GetProbeInterval(), PreferredDelay: s.config.Limits.LeadershipTransferDelay,
	})
	switch target := selected.Target; {
	case target.ID == raft.None:
		return
	case selected.Ineligibility == leadership.IneligibilityNone:
		s.config.Logger.Info("handing over to the preferred replica", "replica", target.ID)
	default:
		s.config.Logger.Warn("handing over to a fitter replica", "replica", target.ID, "deficit", selected.Ineligibility.String(),
			"causes", own.Causes, "client_count", own.ClientCount, "target_client_count", target.Eligibility.ClientCount,
			"latency", own.Latency, "target_latency", target.Eligibility.Latency)
	}
	s.transferTo(selected.Target.ID)
}

// listEligibleFollowers returns the active followers that may lead.
func (s *session) listEligibleFollowers() (followers []leadership.Follower) {
	s.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if peer := s.peers[id]; s.isPeerActive(id) && s.canLead(id) {
			followers = append(followers, leadership.Follower{
				ID: id, Eligibility: peer.fitness, IsReady: peer.ready, IsPreferred: peer.preferred, AppliedIndex: peer.applied, MatchIndex: progress.Match,
			})
		}
	})
	return followers
}

// transferLeadership hands over to the best follower, even if this replica is fitter.
func (s *session) transferLeadership() {
	if s.leaderTerm != 0 {
		s.transferToBestFollower(func(leadership.Follower) bool { return true })
	}
}

func (s *session) transferToBestFollower(isEligible func(leadership.Follower) bool) {
	if target := leadership.FindBestFollower(s.listEligibleFollowers(), isEligible); target.ID != raft.None {
		s.transferTo(target.ID)
	}
}

// transferTo makes Raft refuse proposals until targetID leads, or for checkQuorumTicks.
func (s *session) transferTo(targetID uint64) {
	s.proposals.flushRequests()
	s.node.TransferLeader(targetID)
}
