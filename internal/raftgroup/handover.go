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
)

// handoverState decides when a leader hands over to the preferred replica. It is kept across terms.
type handoverState struct {
	// awaitedIndex was the end of the log lagTicks ago.
	awaitedIndex uint64
	lagTicks     int
	// stableTime is how long the preferred replica has kept up in this term.
	stableTime      time.Duration
	attemptCount    int
	lastAttemptTime time.Duration
}

// tickHandover runs on a leader. A preferred one never hands over, so replicas whose configurations
// disagree cannot pass the leadership back and forth.
func (s *session) tickHandover() {
	h, targetID := &s.handover, s.findPreferredPeer()
	if s.config.Preferred || !s.serving || targetID == raft.None {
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
	for _, id := range s.replica.peerIDs {
		if s.peers[id].preferred && s.isPeerActive(id) {
			return id
		}
	}
	return raft.None
}

// transferLeadership hands over to the fittest follower that can serve soonest: the one that has
// applied, and then stored, the most.
func (s *session) transferLeadership() {
	if s.leaderTerm == 0 {
		return
	}
	var targetID, targetApplied, targetMatch uint64
	targetCauses := ^Cause(0)
	s.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if !s.isPeerActive(id) || progress.Match == 0 {
			return
		}
		causes := s.peers[id].fitness.Causes
		if cmp.Or(cmp.Compare(targetCauses, causes), cmp.Compare(s.peers[id].applied, targetApplied), cmp.Compare(progress.Match, targetMatch)) > 0 {
			targetID, targetCauses, targetApplied, targetMatch = id, causes, s.peers[id].applied, progress.Match
		}
	})
	if targetID != raft.None {
		s.transferTo(targetID)
	}
}

// transferTo makes Raft refuse proposals until targetID leads, or for checkQuorumTicks.
func (s *session) transferTo(targetID uint64) {
	s.flushProposals()
	s.node.TransferLeader(targetID)
}
