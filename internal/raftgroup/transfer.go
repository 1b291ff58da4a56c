package raftgroup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"heliotrope.example/mtca/internal/raftgroup/leadership"
)

// transferController moves the leadership to a more eligible or a preferred replica. It collects the observations from which
// policy decides.
type transferController struct {
	session *session

	policy leadership.Policy
	// targetID is set from the decision for a transfer until that ends. New requests wait meanwhile; see drainAndTransferTo.
	targetID uint64
	// drainTicks is how much longer the transfer waits for the earlier requests. isRequested means that Raft has been told.
	drainTicks  int
	isRequested bool
}

// maxDrainTicks exceeds the duration of a commit under load.
const maxDrainTicks = 3

// tick runs on a leader.
func (t *transferController) tick() {
	s := t.session
	if !s.serving && s.objection == "" || t.targetID != raft.None || s.node.BasicStatus().LeadTransferee != raft.None {
		t.policy.ResetTimers()
		return
	}
	own := t.getEligibility()
	selected := t.policy.SelectTransfer(&leadership.Observation{
		Own: own, IsPreferred: s.config.Preferred, IsBusy: s.replica.probes.isBusy(), LastIndex: s.tail.last.Index, Followers: t.listEligibleFollowers(),
		Now: s.config.Loop.Monotonic(), Interval: tickInterval + s.measurements.pause,
		ProbeInterval: s.replica.GetProbeInterval(), PreferredDelay: s.config.Limits.LeadershipTransferDelay,
	})
	switch target := selected.Target; {
	case target.ID == raft.None:
		return
	case selected.Ineligibility == leadership.IneligibilityNone:
		s.config.Logger.Info("handing over to the preferred replica", "replica", target.ID)
	default:
		s.config.Logger.Warn("handing over to a more eligible replica", "replica", target.ID, "ineligibility", selected.Ineligibility.String(),
			"causes", own.Causes, "client_count", own.ClientCount, "target_client_count", target.Eligibility.ClientCount,
			"latency", own.Latency, "target_latency", target.Eligibility.Latency, "reply_delay", s.measurements.replyDelay,
			"loop_delay", own.LoopDelay, "steal_percent", own.StealPercent, "target_steal_percent", target.Eligibility.StealPercent)
		s.measurements.retainReplyDelay()
	}
	t.drainAndTransferTo(selected.Target.ID)
}

// listEligibleFollowers returns the active followers that may lead.
func (t *transferController) listEligibleFollowers() (followers []leadership.Follower) {
	s := t.session
	s.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if peer := s.transport.links[id]; t.isFollowerActive(id) && s.voters.canLead(id) {
			followers = append(followers, leadership.Follower{
				ID: id, Eligibility: peer.eligibility, IsReady: peer.ready, IsPreferred: peer.preferred, AppliedIndex: peer.applied, MatchIndex: progress.Match,
			})
		}
	})
	return followers
}

// isFollowerActive also counts ticks, because the messages that arrive during a pause of the leader may be read only after its next tick.
func (t *transferController) isFollowerActive(id uint64) bool {
	s := t.session
	return s.transport.isPeerActive(id) || id != s.config.ID && s.measurements.starvation.PauseDelay > tickInterval/2 && s.transport.links[id].unresponsiveTicks <= activeTicks
}

// transferToAnyFollower transfers leadership to the best follower, even if this replica is more eligible.
func (t *transferController) transferToAnyFollower() {
	if t.session.leaderTerm != 0 && t.targetID == raft.None {
		t.drainAndTransferTo(leadership.FindBestFollower(t.listEligibleFollowers(), func(leadership.Follower) bool { return true }).ID)
	}
}

// transferFromStalledDisk does not wait for the pending requests, which need that disk. Raft rejects proposals until the
// target leads, or for checkQuorumTicks.
func (t *transferController) transferFromStalledDisk(writeAge time.Duration) {
	isFaster := func(f leadership.Follower) bool { return writeAge > 2*f.Eligibility.Latency }
	if target := leadership.FindBestFollower(t.listEligibleFollowers(), isFaster); target.ID != raft.None {
		t.session.proposals.flushRequests()
		t.session.node.TransferLeader(target.ID)
	}
}

// drainAndTransferTo completes the pending requests first, so that none ends with an unknown outcome. Later ones wait. They
// are redirected without an effect if the transfer succeeds, and served if it does not. It does nothing if targetID is 0.
func (t *transferController) drainAndTransferTo(targetID uint64) {
	t.session.proposals.flushRequests()
	t.targetID, t.drainTicks, t.isRequested = targetID, maxDrainTicks, false
}

// countTick also counts the ticks that a pause has displaced.
func (t *transferController) countTick() {
	t.drainTicks -= 1 + int(t.session.measurements.pause/tickInterval)
}

// advance runs after every event of a leader.
func (t *transferController) advance() {
	s := t.session
	if t.targetID == raft.None {
		return
	}
	if !t.isRequested && (t.drainTicks <= 0 || s.proposals.isDrained()) {
		t.isRequested = true
		s.node.TransferLeader(t.targetID)
	}
	// Raft also forgets the target when it steps down, which observeRole is then about to notice.
	if status := s.node.BasicStatus(); t.isRequested && status.LeadTransferee == raft.None && status.RaftState == raft.StateLeader {
		t.targetID = raft.None
		s.proposals.flushRequests()
	}
}

// reset follows a change of the leader.
func (t *transferController) reset() {
	t.targetID = raft.None
	t.policy.ResetTimers()
}

// adoptBackoff copies the backoff counts of the leader, so that they outlast a change of leader.
func (t *transferController) adoptBackoff(leader *peerStatus) {
	t.policy.BackoffCount, t.policy.LatencyBackoffCount = leader.BackoffCount, leader.LatencyBackoffCount
}

// hasMoreEligiblePeer reports whether this replica is ineligible, and the last status of a voting peer had
// less significant causes.
func (t *transferController) hasMoreEligiblePeer() bool {
	s := t.session
	return slices.ContainsFunc(s.voters.listVotingPeers(), func(id uint64) bool {
		return s.transport.links[id].eligibility.Causes < s.replica.ineligibility.causes
	})
}

func (t *transferController) getEligibility() leadership.Eligibility {
	s := t.session
	own := leadership.Eligibility{Causes: s.replica.ineligibility.causes, ClientCount: s.measurements.clientCount, Latency: s.measurements.latency}
	own.IsMissingArchive = s.isMissingArchive()
	own.StealPercent, own.LoopDelay = s.measurements.starvation.GetStealPercent(), s.measurements.starvation.LoopDelay
	if s.measurements.isMissingQuorum {
		own.Causes |= leadership.CauseNoQuorum
	}
	return own
}
