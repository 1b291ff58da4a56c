package raftgroup

import (
	"time"

	"heliotrope.example/mtca/internal/timeutil"
)

// An entry costs the group about 2 ms of CPU time, whatever its size.
const (
	// Under a light load, the batch after one of n requests waits at most n times lingerPerRequest, and maxLightLinger.
	lingerPerRequest = 2 * time.Millisecond
	maxLightLinger   = 10 * time.Millisecond
	// A busy leader proposes when minArrivalTime and an eighth of the batch period (see rpc.Pacer) have passed since the
	// frontends sent their frames.
	minArrivalTime = 1500 * time.Microsecond
)

// Hurry proposes the waiting commands before the end of the batch period, unless CPU time is scarce. It is for a rare command
// that many callers wait for.
func (r *Replica) Hurry() {
	if s := r.session; s != nil && s.proposals.pacer.GetPeriod() > 0 && !r.config.Loop.IsCPUScarce() {
		s.post(s.flushProposals)
	}
}

// scheduleNextBatch follows a batch of requestCount requests.
func (s *session) scheduleNextBatch(requestCount int) {
	queue, now := &s.proposals, s.config.Loop.Monotonic()
	queue.pacer.AddRequests(now, requestCount, s.config.Loop.IsCPUScarce)
	queue.nextFlushTime = now + min(time.Duration(requestCount)*lingerPerRequest, maxLightLinger, s.config.Limits.MaxLinger)
}

// getFlushDelay returns how long the first request of a batch waits for others.
func (s *session) getFlushDelay() time.Duration {
	period := min(s.proposals.pacer.GetPeriod(), s.config.Limits.MaxLinger)
	if period == 0 {
		return s.proposals.nextFlushTime - s.config.Loop.Monotonic()
	}
	return timeutil.UntilMultiple(time.Duration(s.config.Loop.Now().UnixNano())-minArrivalTime-period/8, period)
}
