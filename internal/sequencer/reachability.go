package sequencer

import (
	"fmt"

	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/mtc"
)

// probeMirrors finds out which mirrors this replica can reach, whether or not it leads.
func (s *Sequencer) probeMirrors() {
	interval, logNumber := s.replica.GetProbeInterval(), s.getCurrentLogNumber()
	if s.mirrorOutage != "" {
		interval = raftgroup.ProbeInterval
	}
	ca, err := s.config.CAs.FindByLog(logNumber)
	if err != nil {
		return
	}
	for i, probe := range s.mirrorProbes {
		if probe.IsDue(interval) && !s.config.Mirrors[i].isRetired(s.loop.Now()) {
			probe.Send("/" + mtc.OriginHash(ca.FormatOrigin(logNumber)))
		}
	}
}

// updateFitness declares this replica unfit to lead while the mirrors that respond to it are no quorum.
func (s *Sequencer) updateFitness() {
	responding := make([]bool, len(s.mirrorProbes))
	var silentIDs []mtc.TrustAnchorID
	for i, probe := range s.mirrorProbes {
		if mirror := s.config.Mirrors[i]; !mirror.isRetired(s.loop.Now()) {
			if responding[i] = probe.Err() == nil; !responding[i] {
				silentIDs = append(silentIDs, mirror.Verifier.ID())
			}
		}
	}
	reason := ""
	if len(silentIDs) > 0 && !s.config.HasQuorum(responding, s.loop.Now()) {
		reason = fmt.Sprintf("%s respond; no response from %v", s.config.describeShortage(responding, s.loop.Now()), silentIDs)
	}
	if reason != s.mirrorOutage {
		s.mirrorOutage = reason
		s.replica.SetUnfit(raftgroup.CauseDependency, reason)
	}
}
