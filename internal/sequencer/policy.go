package sequencer

import (
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorclient"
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
}

func (m Mirror) isMember(at time.Time) bool {
	return !at.Before(m.From) && (m.Until.IsZero() || at.Before(m.Until))
}

// isRetired reports whether no round needs the mirror any more.
func (m Mirror) isRetired(now time.Time) bool {
	return m.IsUnpublished && !m.Until.IsZero() && !now.Add(-PolicyOverlap).Before(m.Until)
}

// hasQuorum reports whether the selected mirrors include a quorum of the published ones, and of every
// set of members since PolicyOverlap before now. selected is parallel to c.Mirrors.
func (c *Config) hasQuorum(selected []bool, now time.Time) bool {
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
	return hasQuorumOf(func(mirror Mirror) bool { return !mirror.IsUnpublished }) && satisfiesPolicy(earliest) &&
		!slices.ContainsFunc(c.Mirrors, func(mirror Mirror) bool { return !satisfiesPolicy(mirror.From) || !satisfiesPolicy(mirror.Until) })
}

func (c *Config) getMirrorList() *MirrorList {
	if c.GetMirrorList == nil {
		return nil
	}
	return c.GetMirrorList()
}

// canCertify reports whether the selected mirrors have a quorum, and include one that the MirrorList requires.
func (c *Config) canCertify(selected []bool, now time.Time) bool {
	var isRequired, hasRequired bool
	if list := c.getMirrorList(); list != nil {
		for _, i := range list.Required {
			isRequired, hasRequired = isRequired || !c.Mirrors[i].isRetired(now), hasRequired || selected[i]
		}
	}
	return (hasRequired || !isRequired) && c.hasQuorum(selected, now)
}

// selectQuorum returns a minimal subset of available that can certify, because each cosignature
// adds 2,420 bytes to a certificate, or nil if there is none.
func (c *Config) selectQuorum(available []bool, now time.Time) []bool {
	if !c.canCertify(available, now) {
		return nil
	}
	selected := slices.Clone(available)
	for i := range selected {
		if selected[i] {
			selected[i] = false
			selected[i] = !c.canCertify(selected, now)
		}
	}
	return selected
}
