package config

import (
	"fmt"
	"slices"
	"time"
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

// checkPolicies checks that any two quorums intersect, before and after each change of the mirrors.
func (c *Cluster) checkPolicies(problems *checker) {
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

// CheckMirrorChanges reports each from or until that differs from previous and is not in the future. The rounds since
// such a time did not satisfy the changed policy.
func (c *Cluster) CheckMirrorChanges(previous *Cluster, now time.Time) error {
	var problems checker
	for index, mirror := range c.Mirrors {
		var before Mirror
		if position := slices.IndexFunc(previous.Mirrors, func(other Mirror) bool { return other.ID == mirror.ID }); position >= 0 {
			before = previous.Mirrors[position]
		}
		requireFuture := func(key string, value, previousValue time.Time) {
			problems.require(value.Equal(previousValue) || value.IsZero() || value.After(now), fmt.Sprintf("mirrors[%d].%s", index+1, key), value,
				"a future time, by which every sequencer replica runs with this file")
		}
		requireFuture("from", mirror.From, before.From)
		requireFuture("until", mirror.Until, before.Until)
	}
	return problems.getError()
}
