package leadership

import (
	"cmp"
	"time"
)

//go:generate go tool msgp -file eligibility.go -o eligibility_gen.go -io=false -tests=false
//msgp:vartuple Eligibility

// Eligibility is how well a replica would serve as the leader. The fields are in order of significance.
type Eligibility struct {
	Causes Cause
	// ClientCount is the number of other nodes whose probes reach the replica.
	ClientCount int
	// IsMissingArchive means that a suspension is open, and that the replica's last look at the archive's head has not succeeded.
	IsMissingArchive bool
	// Latency estimates the duration of a commit with the replica as the leader. It is 0 if unknown.
	Latency time.Duration
	// StealPercent is the recent peak of the share of CPU time that the machine's host withholds. Unlike LoopDelay, it does not depend on the role.
	StealPercent int
	// LoopDelay is the wait for the event loop, which Latency omits. It is 0 without Config.ReadCPUTime.
	LoopDelay time.Duration
}

// Cause is a reason for which a replica is ineligible to lead. Each is one bit, and a higher bit is more
// severe. The values travel between replicas.
type Cause uint32

// The causes, by severity.
const (
	// CauseStall means that the replica made no progress when it last led, although it reached its dependencies.
	CauseStall Cause = 1 << 4
	// CauseOutdated means that the replica's configuration lacks a change of the nodes that a leader calls.
	CauseOutdated Cause = 1 << 6
	// CauseDependency means that the replica cannot reach the nodes that a leader calls. All replicas
	// may be about to observe the same outage, so the leader waits for their next probes.
	CauseDependency Cause = 1 << 8
	// DependencyMask has the bits that count missing dependencies in units of CauseDependency, so that a replica that misses fewer is more eligible.
	DependencyMask = 15 * CauseDependency
	// CauseKey means that the replica cannot sign, because the token with its key fails. Replicas may share the token, as with CauseDependency.
	CauseKey Cause = 1 << 12
	// CauseClock means that the replica's wall clock is wrong. The leader transfers leadership at once.
	CauseClock Cause = 1 << 16
	// CauseNoQuorum means that the replica could not win an election, because too few peers respond to its probes.
	CauseNoQuorum Cause = 1 << 24
)

// A replica is much slower than another if its latency exceeds twice the other's by slowMargin.
const slowMargin = 40 * time.Millisecond

const (
	// A replica whose StealPercent exceeds another's by stealMargin is not preferred to it.
	stealMargin = 15
	// From a difference of severeStealMargin, its LoopDelay is attributed to the host instead of the load.
	severeStealMargin = 25
)

// getLatencyBeside returns the latency that is comparable with that of other.
func (f Eligibility) getLatencyBeside(other Eligibility) time.Duration {
	if f.StealPercent >= other.StealPercent+severeStealMargin {
		return f.Latency + f.LoopDelay
	}
	return f.Latency
}

// compareSteal is positive if the host of f withholds clearly less than that of other.
func (f Eligibility) compareSteal(other Eligibility) int {
	return (other.StealPercent - f.StealPercent) / stealMargin
}

// Ineligibility is the most significant respect in which one eligibility is worse than another.
type Ineligibility int

// The kinds of ineligibility, by significance.
const (
	IneligibilityNone Ineligibility = iota
	IneligibilityLatency
	IneligibilityReachability
	IneligibilityClock
)

func (d Ineligibility) String() string {
	return [...]string{"none", "latency", "reachability", "clock"}[d]
}

// compareAvailability is positive if f can serve more than other, regardless of latency.
func (f Eligibility) compareAvailability(other Eligibility) int {
	return cmp.Or(cmp.Compare(other.Causes, f.Causes), cmp.Compare(f.ClientCount, other.ClientCount), cmp.Compare(f.countArchives(), other.countArchives()))
}

func (f Eligibility) countArchives() int {
	if f.IsMissingArchive {
		return 0
	}
	return 1
}

// findIneligibility returns why a leader with f should transfer leadership to a replica with other.
func (f Eligibility) findIneligibility(other Eligibility) Ineligibility {
	switch order := f.compareAvailability(other); {
	case other.Causes&CauseNoQuorum != 0:
	case f.Causes&^other.Causes&CauseClock != 0:
		return IneligibilityClock
	case order < 0:
		return IneligibilityReachability
	case order == 0 && other.Latency > 0 && f.getLatencyBeside(other) > 2*other.getLatencyBeside(f)+slowMargin:
		return IneligibilityLatency
	}
	return IneligibilityNone
}

// canReplace reports whether a preferred replica with f may take over from a leader with other. Its
// margin is half that of findIneligibility, so that it does not transfer leadership again at once.
func (f Eligibility) canReplace(other Eligibility) bool {
	return f.Causes == 0 && f.compareAvailability(other) >= 0 && f.compareSteal(other) >= 0 && f.Latency <= other.Latency*3/2+slowMargin/2
}
