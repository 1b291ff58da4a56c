package raftgroup

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// A replica keeps up while it reports each entry as applied within maxLagTicks.
	maxLagTicks = 5
	// Each handover doubles the delay before the next, up to this many times, so a replica that fails
	// whenever it leads is tried ever less often.
	maxHandoverDoublings = 7

	// A follower must reach more than the leader for the probe interval plus reachabilityMargin, which
	// exceeds the time between the observations of one outage by two replicas.
	reachabilityMargin = 500 * time.Millisecond
	// latencyDelay is how long a follower must be much faster than the leader.
	latencyDelay = 1500 * time.Millisecond
	// A handover has succeeded once no follower was fitter than the new leader for settleTime, doubled
	// for each earlier handover that has not.
	settleTime = 5 * time.Second
)

// handoverState decides when a leader hands over. It is kept across terms.
type handoverState struct {
	// backoffCount is the number of consecutive handovers to a fitter replica that have not succeeded
	// (see settleTime). Followers adopt the leader's, so it bounds the handovers of the whole group.
	backoffCount int
	// latencyBackoffCount is how many of those were for latency. The others say nothing about the load of leading.
	latencyBackoffCount int
	// settledTime is how long no follower has been fitter in this term.
	settledTime time.Duration

	// The remaining fields concern the preferred replica. awaitedIndex was the end of the log lagTicks ago.
	awaitedIndex uint64
	lagTicks     int
	// stableTime is how long the preferred replica has kept up in this term.
	stableTime      time.Duration
	attemptCount    int
	lastAttemptTime time.Duration
}

func (s *session) resetHandoverTimers() {
	s.handover.stableTime, s.handover.settledTime = 0, 0
	for _, peer := range s.peers {
		peer.superiorTime = 0
	}
}

// tickHandover runs on a leader.
func (s *session) tickHandover() {
	if !s.serving && s.objection == "" || s.node.BasicStatus().LeadTransferee != raft.None {
		s.resetHandoverTimers()
		return
	}
	if own := s.getFitness(); !s.tickFitnessHandover(own) {
		s.tickPreferredHandover(own)
	}
}

// getHandoverDelay returns how long d must last before a handover. Latency backs off faster, because the load
// of leading may be its cause.
func (s *session) getHandoverDelay(d deficit) time.Duration {
	h := &s.handover
	switch d {
	case deficitReachability:
		return s.replica.GetProbeInterval() + reachabilityMargin<<h.backoffCount
	case deficitLatency:
		return latencyDelay << min(h.backoffCount+2*h.latencyBackoffCount, maxHandoverDoublings+1)
	default:
		return 0
	}
}

// tickFitnessHandover hands over to a follower that has been fitter for long enough. It reports whether
// any follower is fitter.
func (s *session) tickFitnessHandover(own fitness) (hasDeficit bool) {
	h := &s.handover
	for _, id := range s.listVotingPeers() {
		peer := s.peers[id]
		d := own.findDeficit(peer.fitness)
		// The latencies of an idle group are out of date.
		if peer.superiorTime += tickInterval; !s.isPeerActive(id) || !s.canLead(id) || d == deficitNone || d == deficitLatency && !s.replica.isBusy() {
			peer.superiorTime = 0
		}
		hasDeficit = hasDeficit || peer.superiorTime > 0
	}
	if !hasDeficit {
		if h.settledTime += tickInterval; h.settledTime >= settleTime<<max(h.backoffCount-1, 0) {
			h.backoffCount, h.latencyBackoffCount = 0, 0
		}
		return false
	}
	h.settledTime, h.stableTime = 0, 0
	targetID := s.findBestFollower(func(peer *peerLink) bool {
		return peer.ready && peer.superiorTime > s.getHandoverDelay(own.findDeficit(peer.fitness))
	})
	if targetID != raft.None {
		target := s.peers[targetID].fitness
		s.config.Logger.Warn("handing over to a fitter replica", "replica", targetID, "deficit", own.findDeficit(target).String(),
			"causes", own.Causes, "client_count", own.ClientCount, "target_client_count", target.ClientCount,
			"latency", own.Latency, "target_latency", target.Latency)
		h.backoffCount = min(h.backoffCount+1, maxHandoverDoublings)
		if own.findDeficit(target) == deficitLatency {
			h.latencyBackoffCount = min(h.latencyBackoffCount+1, maxHandoverDoublings)
		}
		s.transferTo(targetID)
	}
	return true
}

// tickPreferredHandover never makes a preferred leader hand over, so replicas whose configurations
// disagree cannot pass the leadership back and forth.
func (s *session) tickPreferredHandover(own fitness) {
	h, targetID := &s.handover, s.findPreferredPeer()
	if s.config.Preferred || targetID == raft.None || !s.peers[targetID].fitness.canReplace(own) {
		h.stableTime = 0
		return
	}
	if h.lagTicks++; s.peers[targetID].applied >= h.awaitedIndex {
		h.awaitedIndex, h.lagTicks = s.last.Index, 0
	}
	if h.stableTime += tickInterval; h.lagTicks >= maxLagTicks {
		h.stableTime = 0
	}
	now, delay := s.config.Loop.Monotonic(), s.config.Limits.HandoverDelay
	if now-h.lastAttemptTime > 4*delay<<maxHandoverDoublings {
		h.attemptCount = 0
	}
	if h.lagTicks == 0 && h.stableTime >= delay<<min(h.attemptCount, maxHandoverDoublings) {
		s.config.Logger.Info("handing over to the preferred replica", "replica", targetID)
		h.stableTime, h.attemptCount, h.lastAttemptTime = 0, h.attemptCount+1, now
		s.transferTo(targetID)
	}
}

func (s *session) findPreferredPeer() uint64 {
	for _, id := range s.listVotingPeers() {
		if s.peers[id].preferred && s.canLead(id) && s.isPeerActive(id) {
			return id
		}
	}
	return raft.None
}

// transferLeadership hands over to the best follower, even if this replica is fitter.
func (s *session) transferLeadership() {
	if s.leaderTerm != 0 {
		s.transferToBestFollower(func(*peerLink) bool { return true })
	}
}

func (s *session) transferToBestFollower(isEligible func(*peerLink) bool) {
	if targetID := s.findBestFollower(isEligible); targetID != raft.None {
		s.transferTo(targetID)
	}
}

// findBestFollower returns the fittest active follower for which isEligible is true, or raft.None. Among
// equals it is the one that can serve soonest: the one that has applied, and then stored, the most.
func (s *session) findBestFollower(isEligible func(*peerLink) bool) (bestID uint64) {
	var bestMatch uint64
	s.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if !s.isPeerActive(id) || !s.canLead(id) || progress.Match == 0 || s.peers[id].fitness.Causes&causeNoQuorum != 0 || !isEligible(s.peers[id]) {
			return
		}
		peer, best := s.peers[id], s.peers[bestID]
		if best == nil || peer.ready && !best.ready || peer.ready == best.ready && cmp.Or(
			cmp.Compare(best.fitness.findDeficit(peer.fitness), peer.fitness.findDeficit(best.fitness)),
			cmp.Compare(peer.applied, best.applied), cmp.Compare(progress.Match, bestMatch)) > 0 {
			bestID, bestMatch = id, progress.Match
		}
	})
	return bestID
}

// transferTo makes Raft refuse proposals until targetID leads, or for checkQuorumTicks.
func (s *session) transferTo(targetID uint64) {
	s.flushProposals()
	s.node.TransferLeader(targetID)
}
