package raftgroup

import (
	"slices"

	"heliotrope.example/mtca/internal/raftgroup/leadership"
)

// The causes that a caller of SetUnfit may declare.
const (
	CauseStall      = leadership.CauseStall
	CauseDependency = leadership.CauseDependency
	CauseKey        = leadership.CauseKey
	CauseClock      = leadership.CauseClock
)

// SetUnfit declares the replica unfit to lead for cause, or withdraws cause if reason is empty. It may
// be called from any goroutine, and repeatedly. An unfit replica hands over, leaves elections to
// fitter replicas and is not a preferred replica. If no replica is fitter it still leads, so the
// state machine must refuse what would be wrong. Status.Ready is not affected.
func (r *Replica) SetUnfit(cause leadership.Cause, reason string) {
	r.config.Loop.Post(func() { r.setUnfit(cause, reason) })
}

func (r *Replica) setUnfit(cause leadership.Cause, reason string) {
	previous := r.unfitCauses
	if r.unfitCauses &^= cause; reason != "" {
		r.unfitCauses |= cause
	}
	if r.unfitCauses != previous {
		r.config.Logger.Info("fitness to lead changed", "unfit", reason)
	}
}

// hasFitterPeer reports whether this replica is unfit, and a peer other than exceptID was less so when
// it was last heard.
func (s *session) hasFitterPeer(exceptID uint64) bool {
	return slices.ContainsFunc(s.listVotingPeers(), func(id uint64) bool {
		return id != exceptID && s.peers[id].fitness.Causes < s.replica.unfitCauses
	})
}

func (s *session) getEligibility() leadership.Eligibility {
	own := leadership.Eligibility{Causes: s.replica.unfitCauses, ClientCount: s.measurements.clientCount, Latency: s.measurements.latency}
	own.IsMissingArchive = s.config.Archive != nil && !s.applied.Archive.IsActive && !s.archiveHealth.isReachable
	if s.measurements.isMissingQuorum {
		own.Causes |= leadership.CauseNoQuorum
	}
	return own
}
