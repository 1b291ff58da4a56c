package raftgroup

import "slices"

// Cause is a reason for which a replica is unfit to lead. Each is one bit, and a higher bit is more
// severe. The values travel between replicas.
type Cause uint32

const (
	// CauseClock means that the replica's wall clock is wrong. The leader hands over at once.
	CauseClock Cause = 1 << 16
)

// SetUnfit declares the replica unfit to lead for cause, or withdraws cause if reason is empty. It may
// be called from any goroutine, and repeatedly. An unfit replica hands over, leaves elections to
// fitter replicas and is not a preferred replica. If no replica is fitter it still leads, so the
// state machine must refuse what would be wrong. Status.Ready is not affected.
func (r *Replica) SetUnfit(cause Cause, reason string) {
	r.config.Loop.Post(func() { r.setUnfit(cause, reason) })
}

func (r *Replica) setUnfit(cause Cause, reason string) {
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
	return slices.ContainsFunc(s.replica.peerIDs, func(id uint64) bool {
		return id != exceptID && s.peers[id].fitness.Causes < s.replica.unfitCauses
	})
}

func (s *session) getFitness() fitness {
	return fitness{Causes: s.replica.unfitCauses}
}

// hasFitterFollower reports whether this leader is unfit, and an active follower is less so.
func (s *session) hasFitterFollower() bool {
	return slices.ContainsFunc(s.replica.peerIDs, func(id uint64) bool {
		return s.peers[id].fitness.Causes < s.replica.unfitCauses && s.isPeerActive(id)
	})
}
