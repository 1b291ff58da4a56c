package raftgroup

import (
	"slices"
	"time"

	"heliotrope.example/mtca/internal/raftgroup/leadership"
)

// measurements are the parts of a replica's eligibility that it determines itself, once per tick.
type measurements struct {
	session *session

	clientCount     int
	latency         time.Duration
	isMissingQuorum bool

	appliedIndex uint64        // at the last tick
	progressTime time.Duration // of the last tick at which appliedIndex had grown
	probeTime    time.Duration // of the last probes to the peers

	// writeLatencies has one mean per tick with log writes. All replicas write the same entries, so their
	// values are comparable.
	writeLatencies leadership.Samples
	// writeCount log writes have completed since the last tick, in writeTime.
	writeCount int
	writeTime  time.Duration

	// replyDelay is how late half of the clients get the replies. retainedReplyDelay lasts for retention from retentionStart.
	replyDelay, retainedReplyDelay time.Duration
	retention, retentionStart      time.Duration

	starvation leadership.Starvation
	// pause is the time by which the last tick was late because the process did not run.
	pause time.Duration
	// cpuTime is the result of Config.ReadCPUTime at the tick before the one that is due at cpuDueTime.
	cpuTime, cpuDueTime time.Duration
	// machineTimes is the last result of Config.ReadMachineTimes, and machineReadTime the start of the last call.
	machineTimes    machineTimes
	machineReadTime time.Duration
}

// machineTimes are cumulative, up to the monotonic readTime.
type machineTimes struct{ readTime, busyTime, stealTime time.Duration }

// machineReadInterval is the time between two calls of Config.ReadMachineTimes while the group is busy.
const machineReadInterval = time.Second

// A replica keeps the reply delay with which it transferred the leadership for minRetention, doubled for each recurrence.
const (
	minRetention = time.Minute
	maxRetention = 16 * time.Minute
)

// retainReplyDelay keeps the leadership from returning at once: a follower sends too little to notice that its link is still congested.
func (m *measurements) retainReplyDelay() {
	now := m.session.config.Loop.Monotonic()
	if m.replyDelay == 0 {
		return
	}
	if now > m.retentionStart+m.retention+maxRetention {
		m.retention = 0
	}
	m.retainedReplyDelay, m.retentionStart = m.replyDelay, now
	m.retention = min(max(2*m.retention, minRetention), maxRetention)
}

func (m *measurements) isRetainingReplyDelay() bool { return m.retainedReplyDelay > 0 }

func (m *measurements) tick() {
	s := m.session
	now := s.config.Loop.Monotonic()
	if index := s.applied.Position.Index; index != m.appliedIndex {
		if now-m.progressTime <= maxBusyGap {
			s.replica.probes.markBusy(now)
		}
		m.appliedIndex, m.progressTime = index, now
	}
	needsFollowers := s.voters.getCount() > 3 // Otherwise the leader's vote suffices for a leadership transfer.
	needsLatency := s.replica.probes.isBusy() || s.writes.getWriteAge() > ProbeInterval
	if (needsFollowers || needsLatency) && now-m.probeTime >= s.replica.GetProbeInterval() {
		m.probeTime = now
		m.probePeers()
	}
	if m.writeCount > 0 {
		m.writeLatencies.Add(m.writeTime / time.Duration(m.writeCount))
	} else if age := s.writes.getWriteAge(); age > m.writeLatencies.GetMean() {
		m.writeLatencies.Add(age)
	}
	m.writeCount, m.writeTime = 0, 0
	m.measurePause(now)
	if s.config.ReadMachineTimes != nil && s.replica.probes.isBusy() && now-m.machineReadTime >= machineReadInterval {
		m.machineReadTime = now
		m.measureSteal()
	}
	m.clientCount, m.replyDelay = s.replica.probes.measureClients(now)
	if now >= m.retentionStart+m.retention {
		m.retainedReplyDelay = 0
	}
	m.latency = m.estimateLatency()
	m.isMissingQuorum = needsFollowers && !s.voters.isMajority(1+len(s.voters.listVotingPeers())-m.countUnreachablePeers())
}

func (m *measurements) measurePause(now time.Duration) {
	s := m.session
	if s.config.ReadCPUTime == nil {
		return
	}
	cpuTime := s.config.ReadCPUTime()
	if m.pause = 0; m.cpuDueTime == s.tickDueTime { // Otherwise the previous tick has measured nothing.
		m.pause = m.starvation.AddTick(tickInterval, max(now-s.tickDueTime, 0), cpuTime-m.cpuTime)
	}
	m.cpuTime, m.cpuDueTime = cpuTime, s.nextTickTime
}

func (m *measurements) measureSteal() {
	s := m.session
	var current machineTimes
	s.runUnguardedWork(func() {
		current.busyTime, current.stealTime = s.config.ReadMachineTimes()
		current.readTime = s.config.Loop.Monotonic()
	}, func() {
		if previous := m.machineTimes; previous.busyTime > 0 && current.busyTime > 0 && current.readTime > previous.readTime {
			m.starvation.AddMachineTimes(current.readTime-previous.readTime, current.busyTime-previous.busyTime, current.stealTime-previous.stealTime)
		}
		m.machineTimes = current
	})
}

func (m *measurements) recordWrite(duration time.Duration) {
	m.writeCount++
	m.writeTime += duration
}

// countUnreachablePeers returns the number of peers whose last probe failed.
func (m *measurements) countUnreachablePeers() (count int) {
	for _, id := range m.session.voters.listVotingPeers() {
		if roundTrips := m.session.transport.links[id].roundTrips; len(roundTrips) > 0 && roundTrips[len(roundTrips)-1] >= callTimeout {
			count++
		}
	}
	return count
}

// probePeers measures round trips, which Raft has none of between followers.
func (m *measurements) probePeers() {
	s := m.session
	startTime := s.config.Loop.Monotonic()
	for _, id := range s.voters.listVotingPeers() {
		methodProbe.Go(s.config.Peers[id], &probeRequest{}, callTimeout, func(_ *probeReply, err error) {
			roundTrip := s.config.Loop.Monotonic() - startTime
			if err != nil {
				roundTrip = callTimeout
			}
			s.config.Loop.Post(func() { s.transport.links[id].roundTrips.Add(roundTrip) })
		})
	}
}

// estimateLatency returns the sum of the durations of a log write, a round trip to a quorum, a pause of the process and the reply delay,
// or 0 if the round trips are not known.
func (m *measurements) estimateLatency() time.Duration {
	s := m.session
	roundTrips := append(make([]time.Duration, 0, 5), 0) // The replica is part of the quorum.
	for _, id := range s.voters.listVotingPeers() {
		if len(s.transport.links[id].roundTrips) == 0 {
			return 0
		}
		roundTrips = append(roundTrips, slices.Min(s.transport.links[id].roundTrips)) // Only a lasting delay counts.
	}
	slices.Sort(roundTrips)
	return m.writeLatencies.GetMean() + roundTrips[len(roundTrips)/2] + m.starvation.PauseDelay + max(m.replyDelay, m.retainedReplyDelay)
}
