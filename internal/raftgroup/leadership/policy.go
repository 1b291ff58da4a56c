// Package leadership chooses the leader of a Raft group as a function of what its replicas observe. It does no I/O.
package leadership

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A replica keeps up while it reports each entry as applied within MaxLagTicks.
	MaxLagTicks = 5
	// Each leadership transfer doubles the delay before the next, up to this many times, so a replica that fails
	// whenever it leads is tried ever less often.
	maxBackoffDoublings = 7

	// A follower must reach more than the leader for the probe interval plus reachabilityMargin, which
	// exceeds the time between the observations of one outage by two replicas.
	reachabilityMargin = 500 * time.Millisecond
	// latencyDelay is how long a follower must be much faster than the leader.
	latencyDelay = 1500 * time.Millisecond
	// Load causes small differences for seconds, and they harm few requests. So each delay is inversely proportional to a
	// difference below severeLatency, or below half of the clients, up to maxDelayFactor times (journal/transfers-under-load.md).
	severeLatency  = 200 * time.Millisecond
	maxDelayFactor = 20
	// A leadership transfer has succeeded once no follower was more eligible than the new leader for transferConfirmationTime, doubled
	// for each earlier leadership transfer that has not.
	transferConfirmationTime = 5 * time.Second
)

// Observation is what a leader knows at one tick.
type Observation struct {
	Own Eligibility
	// IsPreferred means that the leader is the preferred replica, and IsBusy that the latencies are current.
	IsPreferred, IsBusy bool
	LastIndex           uint64
	// Followers has the active followers that may lead, in the order of their IDs.
	Followers []Follower
	// Now is monotonic, and Interval the time since the last observation, without the wait for a busy loop.
	Now, Interval time.Duration
	// PreferredDelay is how long the preferred replica must keep up before its first transfer.
	ProbeInterval, PreferredDelay time.Duration
}

// Follower is the last report of a follower.
type Follower struct {
	ID                   uint64
	Eligibility          Eligibility
	IsReady, IsPreferred bool
	// MatchIndex is the last entry that the follower is known to have stored.
	AppliedIndex, MatchIndex uint64
}

// Transfer is a decision to transfer the leadership to Target, unless its ID is 0.
type Transfer struct {
	Target Follower
	// Ineligibility is the leader's. It is IneligibilityNone for a transfer to the preferred replica.
	Ineligibility Ineligibility
}

// Policy decides when a leader transfers its leadership, from observations alone. It is kept across terms.
type Policy struct {
	// BackoffCount is the number of consecutive leadership transfers to a more eligible replica that have not succeeded
	// (see transferConfirmationTime). Followers adopt the leader's, so it bounds the leadership transfers of the whole group.
	BackoffCount int
	// LatencyBackoffCount is how many of those were for latency. The others say nothing about the load of leading.
	LatencyBackoffCount int
	// superiorTimes is how long each follower has been more eligible in this term.
	superiorTimes map[uint64]time.Duration
	// confirmationTime is how long no follower has been more eligible in this term.
	confirmationTime time.Duration

	// The remaining fields concern the preferred replica. awaitedIndex was the end of the log lagTicks ago.
	awaitedIndex uint64
	lagTicks     int
	// stableTime is how long the preferred replica has kept up in this term.
	stableTime      time.Duration
	attemptCount    int
	lastAttemptTime time.Duration
}

// ResetTimers follows a change of the leader, and each tick in which the leader does not serve.
func (p *Policy) ResetTimers() {
	p.stableTime = 0
	p.confirmationTime = 0
	p.superiorTimes = nil
}

// SelectTransfer takes the observation of each tick.
func (p *Policy) SelectTransfer(o *Observation) Transfer {
	if p.updateSuperiorTimes(o) {
		return p.selectMoreEligibleFollower(o)
	}
	p.confirmationTime += o.Interval
	if p.confirmationTime >= transferConfirmationTime<<max(p.BackoffCount-1, 0) {
		p.BackoffCount, p.LatencyBackoffCount = 0, 0
	}
	return p.selectPreferredFollower(o)
}

func (p *Policy) updateSuperiorTimes(o *Observation) (hasIneligibility bool) {
	previous := p.superiorTimes
	p.superiorTimes = make(map[uint64]time.Duration)
	for _, f := range o.Followers {
		// The latencies of an idle group are out of date.
		if d := o.Own.findIneligibility(f.Eligibility); d != IneligibilityNone && (d != IneligibilityLatency || o.IsBusy) {
			p.superiorTimes[f.ID] = previous[f.ID] + o.Interval + o.Own.getLatencyBeside(f.Eligibility) - o.Own.Latency // The host has delayed this tick too.
		}
	}
	return len(p.superiorTimes) > 0
}

// getDelay returns how long a follower with other must be more eligible before a transfer. Latency backs off faster, because the
// load of leading may be its cause.
func (p *Policy) getDelay(o *Observation, other Eligibility) time.Duration {
	switch own := o.Own; own.findIneligibility(other) {
	case IneligibilityReachability:
		margin := reachabilityMargin
		if own.Causes == other.Causes && own.ClientCount < other.ClientCount && own.countArchives() >= other.countArchives() {
			margin = scaleDelay(margin, float64(other.ClientCount)/float64(2*(other.ClientCount-own.ClientCount)))
		}
		return o.ProbeInterval + max(margin, reachabilityMargin<<p.BackoffCount)
	case IneligibilityLatency:
		backoffDelay := latencyDelay << min(p.BackoffCount+2*p.LatencyBackoffCount, maxBackoffDoublings+1)
		return max(scaleDelay(latencyDelay, float64(severeLatency)/float64(own.getLatencyBeside(other)-other.getLatencyBeside(own))), backoffDelay)
	default:
		return 0
	}
}

func scaleDelay(delay time.Duration, factor float64) time.Duration {
	return time.Duration(float64(delay) * min(factor, maxDelayFactor))
}

// selectMoreEligibleFollower selects a follower that has been more eligible for long enough.
func (p *Policy) selectMoreEligibleFollower(o *Observation) Transfer {
	p.confirmationTime, p.stableTime = 0, 0
	target := FindBestFollower(o.Followers, func(f Follower) bool {
		return f.IsReady && p.superiorTimes[f.ID] > p.getDelay(o, f.Eligibility)
	})
	if target.ID == 0 {
		return Transfer{}
	}
	selected := Transfer{Target: target, Ineligibility: o.Own.findIneligibility(target.Eligibility)}
	p.BackoffCount = min(p.BackoffCount+1, maxBackoffDoublings)
	if selected.Ineligibility == IneligibilityLatency {
		p.LatencyBackoffCount = min(p.LatencyBackoffCount+1, maxBackoffDoublings)
	}
	return selected
}

// selectPreferredFollower selects none if the leader is preferred too, so replicas whose configurations
// disagree cannot pass the leadership back and forth.
func (p *Policy) selectPreferredFollower(o *Observation) Transfer {
	index := slices.IndexFunc(o.Followers, func(f Follower) bool { return f.IsPreferred })
	if o.IsPreferred || index < 0 || !o.Followers[index].Eligibility.canReplace(o.Own) {
		p.stableTime = 0
		return Transfer{}
	}
	p.lagTicks++
	if o.Followers[index].AppliedIndex >= p.awaitedIndex {
		p.awaitedIndex, p.lagTicks = o.LastIndex, 0
	}
	p.stableTime += o.Interval
	if p.lagTicks >= MaxLagTicks {
		p.stableTime = 0
	}
	if o.Now-p.lastAttemptTime > 4*o.PreferredDelay<<maxBackoffDoublings {
		p.attemptCount = 0
	}
	if p.lagTicks > 0 || p.stableTime < o.PreferredDelay<<min(p.attemptCount, maxBackoffDoublings) {
		return Transfer{}
	}
	p.stableTime = 0
	p.attemptCount++
	p.lastAttemptTime = o.Now
	return Transfer{Target: o.Followers[index]}
}

// FindBestFollower returns the fittest follower for which isEligible is true, or one with ID 0. Among
// equals it is the one that can serve soonest: the one that has applied, and then stored, the most.
func FindBestFollower(followers []Follower, isEligible func(Follower) bool) (best Follower) {
	for _, f := range followers {
		if f.MatchIndex == 0 || f.Eligibility.Causes&CauseNoQuorum != 0 || !isEligible(f) {
			continue
		}
		if best.ID == 0 || f.IsReady && !best.IsReady || f.IsReady == best.IsReady && cmp.Or(
			cmp.Compare(best.Eligibility.findIneligibility(f.Eligibility), f.Eligibility.findIneligibility(best.Eligibility)),
			f.Eligibility.compareSteal(best.Eligibility), cmp.Compare(f.AppliedIndex, best.AppliedIndex), cmp.Compare(f.MatchIndex, best.MatchIndex)) > 0 {
			best = f
		}
	}
	return best
}
