package raftgroup

import (
	"log/slog"

	"heliotrope.example/mtca/internal/raftgroup/leadership"
)

// The causes that a caller of SetIneligible may declare.
const (
	CauseStall      = leadership.CauseStall
	CauseOutdated   = leadership.CauseOutdated
	CauseDependency = leadership.CauseDependency
	CauseKey        = leadership.CauseKey
	CauseClock      = leadership.CauseClock
)

// causeSet has the declared causes for which a replica is ineligible to lead.
type causeSet struct {
	logger *slog.Logger
	causes leadership.Cause
}

// update adds cause, or removes it if reason is empty.
func (c *causeSet) update(cause leadership.Cause, reason string) {
	c.replaceBits(cause, cause, reason)
}

func (c *causeSet) setMissingDependencies(count int, reason string) {
	if count <= 0 {
		reason = ""
	}
	c.replaceBits(leadership.DependencyMask, min(leadership.Cause(count)*CauseDependency, leadership.DependencyMask), reason)
}

// replaceBits clears mask, and then sets bits unless reason is empty.
func (c *causeSet) replaceBits(mask, bits leadership.Cause, reason string) {
	previous := c.causes
	c.causes &^= mask
	if reason != "" {
		c.causes |= bits
	}
	if c.causes != previous {
		c.logger.Info("leader eligibility changed", "ineligibility", reason)
	}
}

// SetIneligible declares the replica ineligible to lead for cause, or withdraws cause if reason is empty. It may
// be called from any goroutine, and repeatedly. An ineligible replica transfers leadership, leaves elections to
// more eligible replicas and is not a preferred replica. If no replica is more eligible it still leads, so the
// state machine must reject what would be wrong. Status.Ready is not affected.
func (r *Replica) SetIneligible(cause leadership.Cause, reason string) {
	r.config.Loop.Post(func() { r.ineligibility.update(cause, reason) })
}
