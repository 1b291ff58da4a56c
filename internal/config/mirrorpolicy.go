package config

import (
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/verify"
)

// PolicyPublicationDelay is how long after a change of the mirrors relying parties may require the new ones: by then
// every certificate from before the change has expired.
const PolicyPublicationDelay = 7 * 24 * time.Hour

// ListPolicyMirrors returns the mirrors that are members of the policy at a time.
func (c *Cluster) ListPolicyMirrors(at time.Time) []Mirror {
	return slices.DeleteFunc(slices.Clone(c.Mirrors), func(mirror Mirror) bool {
		return at.Before(mirror.From) || !mirror.Until.IsZero() && !at.Before(mirror.Until)
	})
}

// checkMirrorPolicies checks that any two quorums intersect, before and after each change of the mirrors.
func checkMirrorPolicies(problems *checker, c *Cluster) {
	changes := []time.Time{{}}
	for index, mirror := range c.Mirrors {
		changes = append(changes, mirror.From, mirror.Until)
		problems.require(mirror.Until.IsZero() || mirror.Until.After(mirror.From), fmt.Sprintf("mirrors[%d].until", index+1), mirror.Until, "a time after from")
	}
	slices.SortFunc(changes, time.Time.Compare)
	for _, at := range slices.CompactFunc(changes, time.Time.Equal) {
		count := len(c.ListPolicyMirrors(at))
		expected := fmt.Sprintf("more than half and at most all of the %d mirrors", count)
		if !at.IsZero() {
			expected += " from " + at.Format(time.RFC3339)
		}
		problems.require(count/2 < c.CA.MirrorQuorum && c.CA.MirrorQuorum <= count, "ca.mirror_quorum", c.CA.MirrorQuorum, expected)
	}
}

// FindMirror returns the mirror with the given ID.
func (c *Cluster) FindMirror(id ID) (Mirror, bool) {
	index := slices.IndexFunc(c.Mirrors, func(mirror Mirror) bool { return mirror.ID == id })
	if index < 0 {
		return Mirror{}, false
	}
	return c.Mirrors[index], true
}

// CheckMirrorChanges reports the differences from previous after which an unexpired certificate would fail a policy
// that relying parties have: the published one, or one that is up to 30 days old.
func (c *Cluster) CheckMirrorChanges(previous *Cluster, now time.Time) error {
	var problems checker
	for index, mirror := range c.Mirrors {
		key := fmt.Sprintf("mirrors[%d]", index+1)
		before, found := previous.FindMirror(mirror.ID)
		if !found && mirror.From.IsZero() {
			problems.add("%s: expected from, because mirror %v is new", key, mirror.ID)
		}
		checkTimeChange(&problems, key+".from", mirror.From, before.From, now)
		checkTimeChange(&problems, key+".until", mirror.Until, before.Until, now)
	}
	for _, mirror := range previous.Mirrors {
		_, isKept := c.FindMirror(mirror.ID)
		hasLeft := !mirror.Until.IsZero() && !now.Before(mirror.Until.Add(PolicyPublicationDelay))
		if !isKept && !hasLeft && !mirror.From.After(now) {
			problems.add("mirrors: %v is missing, but unexpired certificates may need its cosignature; give it an until, and keep it for 7 more days", mirror.ID)
		}
	}
	return problems.getError()
}

// checkTimeChange checks a changed from or until. Past rounds did not satisfy a policy with another past, and a time
// that has passed selects the policies that rounds must satisfy until sequencer.PolicyOverlap later.
func checkTimeChange(problems *checker, key string, value, previousValue, now time.Time) {
	if value.Equal(previousValue) {
		return
	}
	if overlapEnd := previousValue.Add(sequencer.PolicyOverlap); !previousValue.After(now) && now.Before(overlapEnd) {
		problems.require(false, key, value, fmt.Sprintf("%s until %s, because relying parties may have the earlier policy",
			previousValue.Format(time.RFC3339), overlapEnd.Format(time.RFC3339)))
		return
	}
	problems.require(value.IsZero() || value.After(now), key, value, "a future time, by which every sequencer replica runs with this file")
}

// ReceivesUploads reports whether a round may need the mirror.
func (m Mirror) ReceivesUploads(trust *verify.Trust, now time.Time) bool {
	return m.IsTrustedBy(trust) || !m.IsPastOverlap(now)
}

// IsPastOverlap reports whether the mirror was replaced so long before now that it may be stopped.
func (m Mirror) IsPastOverlap(now time.Time) bool {
	return !m.Until.IsZero() && !now.Before(m.Until.Add(sequencer.PolicyOverlap))
}
