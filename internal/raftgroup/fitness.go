package raftgroup

import (
	"cmp"
	"slices"
	"time"
)

// Cause is a reason for which a replica is unfit to lead. Each is one bit, and a higher bit is more
// severe. The values travel between replicas.
type Cause uint32

const (
	// CauseStall means that the replica made no progress when it last led, although it reached its dependencies.
	CauseStall Cause = 1 << 4
	// CauseDependency means that the replica cannot reach the nodes that a leader calls. All replicas
	// may be about to observe the same outage, so the leader waits for their next probes.
	CauseDependency Cause = 1 << 8
	// CauseKey means that the replica cannot sign, because the token with its key fails. Replicas may share the token, as with CauseDependency.
	CauseKey Cause = 1 << 12
	// CauseClock means that the replica's wall clock is wrong. The leader hands over at once.
	CauseClock Cause = 1 << 16
	// causeNoQuorum means that the replica could not win an election, because too few peers answer its probes.
	causeNoQuorum Cause = 1 << 24
)

// A replica is much slower than another if its latency exceeds twice the other's by slowMargin.
const slowMargin = 40 * time.Millisecond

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

// deficit is the most significant respect in which one fitness is worse than another.
type deficit int

const (
	deficitNone deficit = iota
	deficitLatency
	deficitReachability
	deficitClock
)

func (d deficit) String() string { return [...]string{"none", "latency", "reachability", "clock"}[d] }

// compareAvailability is positive if f can serve more than other, regardless of latency.
func (f fitness) compareAvailability(other fitness) int {
	return cmp.Or(cmp.Compare(other.Causes, f.Causes), cmp.Compare(f.ClientCount, other.ClientCount), cmp.Compare(f.countArchives(), other.countArchives()))
}

func (f fitness) countArchives() int {
	if f.LacksArchive {
		return 0
	}
	return 1
}

// findDeficit returns why a leader with f should hand over to a replica with other.
func (f fitness) findDeficit(other fitness) deficit {
	switch order := f.compareAvailability(other); {
	case other.Causes&causeNoQuorum != 0:
	case f.Causes&^other.Causes&CauseClock != 0:
		return deficitClock
	case order < 0:
		return deficitReachability
	case order == 0 && other.Latency > 0 && f.Latency > 2*other.Latency+slowMargin:
		return deficitLatency
	}
	return deficitNone
}

// canReplace reports whether a preferred replica with f may take over from a leader with other. Its
// margin is half that of findDeficit, so that it does not hand over again at once.
func (f fitness) canReplace(other fitness) bool {
	return f.Causes == 0 && f.compareAvailability(other) >= 0 && f.Latency <= other.Latency*3/2+slowMargin/2
}

// hasFitterPeer reports whether this replica is unfit, and a peer other than exceptID was less so when
// it was last heard.
func (s *session) hasFitterPeer(exceptID uint64) bool {
	return slices.ContainsFunc(s.listVotingPeers(), func(id uint64) bool {
		return id != exceptID && s.peers[id].fitness.Causes < s.replica.unfitCauses
	})
}

func (s *session) getFitness() fitness {
	own := fitness{Causes: s.replica.unfitCauses, ClientCount: s.measurements.clientCount, Latency: s.measurements.latency}
	own.LacksArchive = s.config.Archive != nil && !s.applied.Archive.IsActive && !s.archiveHealth.isReachable
	if s.measurements.lacksQuorum {
		own.Causes |= causeNoQuorum
	}
	return own
}
