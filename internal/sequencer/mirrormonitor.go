package sequencer

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/mtc"
)

const (
	// maxUploadStall is how long a leader's requests may fail for a quorum of mirrors that respond to its probes.
	maxUploadStall = 20 * time.Second
	// The replica is then ineligible for minStallPenalty, which doubles up to maxStallPenalty until it certifies a round again.
	minStallPenalty = time.Minute
	maxStallPenalty = 16 * time.Minute
	// maxQuorumAge exceeds the time between two responses to the probes of a busy group.
	maxQuorumAge = 2 * raftgroup.ProbeInterval
	// minSaturationTime exceeds both the time for which a probe is in flight and the gap between the uploads of two rounds.
	minSaturationTime = time.Second
)

// linkSaturation measures how long rounds have been waiting for the links to the mirrors. Only that proves a busy log:
// a mirror with a stalled disk answers probes too. All times are monotonic.
type linkSaturation struct {
	// saturatedTime and unsaturatedTime are those of the last sample of each kind.
	saturatedTime, unsaturatedTime time.Duration
	// startTime is minSaturationTime before the end of the last longer period without a saturated sample.
	startTime time.Duration
}

// recordSample takes whether each quorum of responding mirrors includes one with data in flight.
func (s *linkSaturation) recordSample(isSaturated bool, now time.Duration) {
	if isSaturated {
		s.saturatedTime = now
		return
	}
	s.unsaturatedTime = now
	if now-s.saturatedTime > minSaturationTime {
		s.startTime = now - minSaturationTime
	}
}

// getDuration returns 0 unless all samples of the last minSaturationTime were saturated.
func (s *linkSaturation) getDuration() time.Duration {
	if s.saturatedTime-s.unsaturatedTime < minSaturationTime {
		return 0
	}
	return s.saturatedTime - s.startTime
}

// stallDetector finds a leader whose uploads fail although its probes succeed. Followers upload nothing, so only another
// leader can show whether the replica or the mirrors are at fault. In the latter case all replicas become ineligible in turn, and
// the doubling penalty makes leadership transfers rare (journal/fixes/replication/leader-with-failing-uploads.md). Its times are monotonic.
type stallDetector struct {
	lastHealthyTime time.Duration
	penalty         time.Duration // the last one; 0 after a certified round
	penaltyEnd      time.Duration
	certifiedSize   uint64 // at the last poll
}

// MirrorMonitor probes the mirrors, because uploads reveal no failure while the log is idle, and a follower makes none.
type MirrorMonitor struct {
	sequencer   *Sequencer
	probes      []*mirrorclient.Probe   // parallel to Config.Mirrors; they belong to the loop
	probeErrors atomic.Pointer[[]error] // parallel to probes
	stall       stallDetector           // belongs to the loop
}

// StartMirrorMonitor probes until s stops. It may be called from any goroutine.
func (s *Sequencer) StartMirrorMonitor() *MirrorMonitor {
	m := &MirrorMonitor{sequencer: s}
	for _, mirror := range s.config.Mirrors {
		m.probes = append(m.probes, mirrorclient.NewProbe(s.loop, mirror.Transport))
	}
	m.probeErrors.Store(new(make([]error, len(m.probes))))
	s.mirrorMonitor.Store(m)
	s.loop.Post(m.pollProbes)
	return m
}

// pollProbes declares the replica ineligible to lead while the mirrors that respond to it are no quorum.
func (m *MirrorMonitor) pollProbes() {
	s := m.sequencer
	if s.stopped {
		return
	}
	s.loop.After(tickInterval, m.pollProbes)
	m.publishErrors()
	responding := make([]bool, len(m.probes))
	for i, probe := range m.probes {
		responding[i] = probe.Err() == nil
	}
	reason, interval := "", s.replica.GetProbeInterval()
	if slices.Contains(responding, false) {
		interval = raftgroup.ProbeInterval
		if !s.config.hasQuorum(responding, s.loop.Now()) {
			reason = "no quorum of mirrors responds"
		}
	}
	s.replica.SetIneligible(raftgroup.CauseDependency, reason)
	m.detectStall(reason == "")
	if s.leader != nil {
		s.leader.detectOutage(m.probes)
	}
	for _, probe := range m.probes {
		if probe.IsDue(interval) {
			probe.Send("/"+mtc.OriginHash(mtc.LogOrigin(s.ca.ID, max(s.status.Load().LogNumber, 1))), m.publishErrors)
		}
	}
}

func (m *MirrorMonitor) detectStall(doProbesSucceed bool) {
	s, stall := m.sequencer, &m.stall
	now, status := s.loop.Monotonic(), s.status.Load()
	if status.Leader && status.CertifiedSize > stall.certifiedSize {
		stall.penalty, stall.penaltyEnd = 0, 0
	}
	stall.certifiedSize = status.CertifiedSize
	if !doProbesSucceed || s.leader == nil || !s.leader.isBlockedByMirrorErrors() {
		stall.lastHealthyTime = now
	} else if now-stall.lastHealthyTime > maxUploadStall {
		if now >= stall.penaltyEnd {
			stall.penalty = min(max(2*stall.penalty, minStallPenalty), maxStallPenalty)
		}
		stall.penaltyEnd = now + stall.penalty
	}
	reason := ""
	if now < stall.penaltyEnd {
		reason = fmt.Sprintf("as the leader, its requests to a quorum of mirrors failed for %v", maxUploadStall)
	}
	s.replica.SetIneligible(raftgroup.CauseStall, reason)
}

func (m *MirrorMonitor) publishErrors() {
	probeErrors := make([]error, len(m.probes))
	for i, probe := range m.probes {
		probeErrors[i] = probe.Err()
	}
	m.probeErrors.Store(&probeErrors)
}

func (s *Status) findMirror(mirror Mirror) *MirrorStatus {
	if i := slices.IndexFunc(s.Mirrors, func(status MirrorStatus) bool { return status.ID == mirror.Verifier.ID() }); i >= 0 {
		return &s.Mirrors[i]
	}
	return nil
}

// AssessMirrors adds the probes' errors to status.Mirrors. It returns a warning for each mirror that fails, and an
// outage if the others are no quorum. It may be called from any goroutine.
func (m *MirrorMonitor) AssessMirrors(status *Status) (outage string, warnings []string) {
	config := &m.sequencer.config
	status.Mirrors = slices.Clone(status.Mirrors)
	usable := make([]bool, len(config.Mirrors))
	var failingIDs []mtc.TrustAnchorID
	for i, err := range *m.probeErrors.Load() {
		mirror := status.findMirror(config.Mirrors[i])
		if mirror == nil {
			continue
		}
		if err != nil && mirror.Error == "" {
			mirror.Error = err.Error()
		}
		usable[i] = mirror.Error == "" && !mirror.Excluded
		if !usable[i] {
			failingIDs = append(failingIDs, mirror.ID)
			warnings = append(warnings, fmt.Sprintf("mirror %v fails: %s", mirror.ID, cmp.Or(mirror.Error, "it claims a checkpoint beyond the log")))
		}
	}
	if len(failingIDs) > 0 && !config.canCertify(usable, m.sequencer.loop.Now()) {
		outage = fmt.Sprintf("fewer than %d mirrors that satisfy the cosigner policy are available; %v fail", config.MirrorQuorum, failingIDs)
	}
	for _, mirror := range status.FurtherMirrors {
		if mirror.Error != "" {
			warnings = append(warnings, fmt.Sprintf("mirror %v of cosigners.file fails: %s", mirror.ID, mirror.Error))
		}
	}
	return outage, warnings
}
