package sequencer

import (
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/mtc"
)

// PolicyOverlap is how long rounds satisfy a superseded set of mirrors. The new set is published
// after one certificate lifetime, when every unexpired certificate satisfies it, and a client may
// keep the old one for 30 more days.
const PolicyOverlap = (7 + 30) * 24 * time.Hour

// Mirror is a cosigning mirror, which is a member of the policy during [From, Until). A zero time
// is no bound.
type Mirror struct {
	Verifier  *mtc.Verifier
	Transport mirrorclient.Transport
	// MonitoringTransport, if not nil, replaces Transport for reads.
	MonitoringTransport mirrorclient.Transport
	From, Until         time.Time
	// IsUnpublished is true if the CA's trust configuration, which relying parties have, omits the mirror.
	IsUnpublished bool
	// IsListed means that a root program's list requires uploads to the mirror, and IsUsable that it accepts the cosignatures.
	// If any mirror is usable, each round needs one that is.
	IsListed, IsUsable bool
	// IsOutsidePolicy means that only such a list has the mirror. It is never a member.
	IsOutsidePolicy bool
}

func (m Mirror) isMember(at time.Time) bool {
	return !m.IsOutsidePolicy && !at.Before(m.From) && (m.Until.IsZero() || at.Before(m.Until))
}

// isRetired reports whether no round needs the mirror any more.
func (m Mirror) isRetired(now time.Time) bool {
	return !m.IsListed && !m.Until.IsZero() && !now.Add(-PolicyOverlap).Before(m.Until)
}

// HasQuorum reports whether the cosignatures of the selected mirrors complete a round at now. selected is parallel to c.Mirrors.
func (c *Config) HasQuorum(selected []bool, now time.Time) bool {
	return c.hasPolicyQuorum(selected, now) && !c.lacksUsableMirror(selected)
}

func (c *Config) lacksUsableMirror(selected []bool) (isLacking bool) {
	for i := range c.Mirrors {
		if c.Mirrors[i].IsUsable && selected[i] {
			return false
		}
		isLacking = isLacking || c.Mirrors[i].IsUsable
	}
	return isLacking
}

// describeShortage names what the selected mirrors lack for HasQuorum.
func (c *Config) describeShortage(selected []bool, now time.Time) string {
	if c.hasPolicyQuorum(selected, now) {
		return "none of the usable mirrors of cosigners.file"
	}
	return fmt.Sprintf("fewer than %d mirrors", c.MirrorQuorum)
}

// hasPolicyQuorum reports whether the selected mirrors include a quorum of the published ones, and of every
// set of members since PolicyOverlap before now. selected is parallel to c.Mirrors.
func (c *Config) hasPolicyQuorum(selected []bool, now time.Time) bool {
	hasQuorumOf := func(isCounted func(Mirror) bool) bool {
		count := 0
		for i, mirror := range c.Mirrors {
			if selected[i] && isCounted(mirror) {
				count++
			}
		}
		return count >= c.MirrorQuorum
	}
	earliest := now.Add(-PolicyOverlap)
	satisfiesPolicy := func(at time.Time) bool {
		return at.Before(earliest) || at.After(now) || hasQuorumOf(func(mirror Mirror) bool { return mirror.isMember(at) })
	}
	return hasQuorumOf(func(mirror Mirror) bool { return !mirror.IsUnpublished && !mirror.IsOutsidePolicy }) && satisfiesPolicy(earliest) &&
		!slices.ContainsFunc(c.Mirrors, func(mirror Mirror) bool { return !satisfiesPolicy(mirror.From) || !satisfiesPolicy(mirror.Until) })
}

// selectQuorum returns a minimal subset of available that has a quorum, because each cosignature
// adds 2,420 bytes to a certificate, or nil if there is none. It drops earlier mirrors first.
func (c *Config) selectQuorum(available []bool, now time.Time) []bool {
	if !c.HasQuorum(available, now) {
		return nil
	}
	selected := slices.Clone(available)
	for i := range selected {
		if selected[i] {
			selected[i] = false
			selected[i] = !c.HasQuorum(selected, now)
		}
	}
	return selected
}

// SetMirrors replaces Config.Mirrors, and must be called on the loop. A leader continues as a new one would, from the applied state.
func (s *Sequencer) SetMirrors(mirrors []Mirror) {
	s.useMirrors(mirrors)
	if s.leader != nil {
		s.setLeader(true)
	}
}

func (s *Sequencer) useMirrors(mirrors []Mirror) {
	s.config.Mirrors, s.mirrorProbes = mirrors, nil
	for _, mirror := range mirrors {
		s.mirrorProbes = append(s.mirrorProbes, mirrorclient.NewProbe(s.loop, mirror.Transport))
		s.metrics.addMirror(mirror)
	}
}
