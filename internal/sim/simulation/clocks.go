package simulation

import (
	"slices"
	"time"

	"heliotrope.example/mtca/internal/clock"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/sim/simenv"
)

const (
	day = 24 * time.Hour
	// maxClockDrift is the error of a clock that still counts as right.
	maxClockDrift = clock.MaxOffset / 2
	// timeTolerance exceeds the error of any confirmed clock.
	timeTolerance = time.Minute
)

// startClock makes p compare its clock with the sequencers and its own group, as a node does.
func (c *cluster) startClock(n *node, p *simenv.Process) {
	if c.shape.trustsClocks {
		return
	}
	listPeers := func() (peers []clock.Peer) {
		for _, peer := range slices.Concat(c.sequencers.nodes, c.shard.nodes) {
			if peer != n && (peer.group == c.sequencers || peer.group == n.group) {
				peers = append(peers, clock.Peer{Name: peer.Name, Host: peer.Name, Read: clock.NewReader(p.Dial(peer.Name))})
			}
		}
		return peers
	}
	system := p.Clock
	confirmed := clock.Start(clock.Config{
		Loop: p, ReadSystemClock: system.Now, Host: n.Name, ListPeers: listPeers, Interval: time.Second, Logger: p.Logger,
		OnChange: func(err error) {
			var reason string
			if err != nil {
				reason = err.Error()
			}
			n.replica.SetIneligible(raftgroup.CauseClock, reason)
		},
	})
	confirmed.Serve(p.Mux)
	p.Clock = confirmed
}

// sampleClockOffset returns a drift, or an error that no other clock has had. Clocks that are wrong alike would outvote the right ones.
func (f *faultInjector) sampleClockOffset() time.Duration {
	for {
		limit := []time.Duration{maxClockDrift, time.Hour, 3 * time.Hour, 3 * day}[f.Random.IntN(4)]
		offset := f.SampleDuration(2*limit) - limit
		isNear := func(other time.Duration) bool { return (offset - other).Abs() < timeTolerance }
		if offset.Abs() <= maxClockDrift || !isNear(0) && !slices.ContainsFunc(f.clockOffsets, isNear) {
			f.clockOffsets = append(f.clockOffsets, offset)
			return offset
		}
	}
}

func (f *faultInjector) stepClock(n *node) {
	n.ClockOffset, f.lastStepped = f.sampleClockOffset(), n
	if f.SampleChance(0.5) {
		f.after(f.sampleLength(), func() { n.ClockOffset = 0 })
	}
	if f.SampleChance(0.2) {
		f.crash(n, n.Kill) // It starts with the wrong time.
	}
}

func (f *faultInjector) stepFrontendClock(*node) {
	f.frontendOffset = f.sampleClockOffset()
	if f.SampleChance(0.5) {
		f.after(maxFaultLength, func() { f.frontendOffset = 0 })
	}
}

// startLongOutage stops a role, or nothing, and lets hours or days pass before it returns.
func (f *faultInjector) startLongOutage(target *node) {
	skipTime := func() {
		f.skipTime(f.SampleDuration([]time.Duration{10 * time.Hour, 2 * day, 10 * day}[f.Random.IntN(3)]))
	}
	switch f.Random.IntN(5) {
	case 0:
		f.isolateMirrors(target)
		f.after(maxFaultLength, skipTime)
	case 1:
		f.cutAllPower(target)
		skipTime()
	case 2:
		for _, n := range f.sequencers.nodes {
			f.pause(n)
		}
		skipTime()
	case 3:
		if leader := f.sequencers.findLeader(); leader != nil {
			leader.key.runBeforeNextSignature(skipTime)
		}
	default:
		skipTime()
	}
}

func (c *cluster) skipTime(duration time.Duration) {
	c.logger.Info("time passed", "duration", duration)
	c.SkipTime(duration)
	c.outageCount++
}

func (k *recordingKey) runBeforeNextSignature(callback func()) {
	k.intercept = func() func() {
		k.intercept = nil
		callback()
		return nil
	}
}
