package frontend

import (
	"encoding/binary"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/frontend/orders"
)

// While the sequencer or the mirrors are unavailable, orders are still validated and finalized, and their entries wait in
// the backlog of their shard (journal/work-during-an-outage.md). Each probe of a shard reports for how long that backlog has stalled:
//
//   - A finalization is delayed for call.LongPollTimeout in any case, so an order that arrives after the stall is never postponed.
//   - Polls are delayed too, and their orders end with the stall, unless the frontend delays more than it can afford.
//   - Further orders are postponed: each has one poll in a period that grows with the stall. That poll gets its response at once,
//     and the client then occupies nothing but an idle connection.
//   - A poll that comes earlier is delayed, which is the only way to slow down a client that ignores Retry-After, such as certbot.
//   - Once the backlog of every shard is full, newOrder is rejected before its signature is checked.

const (
	// A shorter stall than minPostponingStall is probably a failover.
	minPostponingStall = 4 * time.Second
	// A full backlog shows an outage of over a minute.
	minFullBacklogSeconds, maxFullBacklogSeconds = 30, 90

	pollScheduleSize = 1 << 18
)

// pollPolicy applies from a stall of minStallTime.
type pollPolicy struct {
	minStallTime time.Duration
	// delayedPerCPU bounds the delayed polls. Each costs a request every 5.5 s, and all of them download together after the stall.
	delayedPerCPU int64
	// periodSeconds spreads the other downloads, so that they need about the CPU time that peak load leaves. Each period
	// divides the next, so a change keeps the polls even.
	periodSeconds int64
}

// pollPolicies is sorted by descending minStallTime.
var pollPolicies = [...]pollPolicy{{20 * time.Second, 256, 24}, {14 * time.Second, 256, 12}, {minPostponingStall, 2048, 6}}

// pollSchedule contains the times from which the polls of postponed orders are due. It is direct-mapped by the random part of the
// order ID. An entry has 32 further bits of the ID, and the time in Unix seconds. A poll without an entry counts as due.
type pollSchedule [pollScheduleSize]atomic.Uint64

func (s *pollSchedule) findEntry(id shardapi.OrderID) (entry *atomic.Uint64, tag uint64) {
	random := binary.BigEndian.Uint64(id[8:])
	return &s[random%pollScheduleSize], random >> 32
}

func (s *pollSchedule) setDueTime(id shardapi.OrderID, dueTime time.Time) {
	entry, tag := s.findEntry(id)
	entry.Store(tag<<32 | uint64(uint32(dueTime.Unix())))
}

func (s *pollSchedule) isDue(id shardapi.OrderID, now time.Time) bool {
	entry, tag := s.findEntry(id)
	stored := entry.Load()
	return stored>>32 != tag || uint32(stored) <= uint32(now.Unix())
}

// pollScheduler decides which polls of orders wait, and when the others return.
type pollScheduler struct {
	view     *cluster.View
	service  *orders.Service
	cpuCount int64
	schedule pollSchedule
	// delayedPollCount is the number of polls in orders.Service.WaitForResult.
	delayedPollCount atomic.Int64
	// postponementEnd is when the poll period of the last postponed order ends, or nil.
	postponementEnd atomic.Pointer[time.Time]
}

// selectPollPeriod returns the seconds between two polls of the order of state, or 0 if its polls are delayed.
func (p *pollScheduler) selectPollPeriod(state *shardapi.OrderState) int64 {
	stallTime := p.view.GetStallTime(state)
	index := slices.IndexFunc(pollPolicies[:], func(policy pollPolicy) bool { return stallTime >= policy.minStallTime })
	if index < 0 || p.delayedPollCount.Load() < pollPolicies[index].delayedPerCPU*p.cpuCount {
		return 0
	}
	return pollPolicies[index].periodSeconds
}

// waitInPoll is orders.Service.WaitForResult unless the order is postponed, and the client observes Retry-After.
func (p *pollScheduler) waitInPoll(c *requestContext, state *shardapi.OrderState) *shardapi.OrderState {
	if p.selectPollPeriod(state) > 0 && p.schedule.isDue(state.Order.ID, time.Now()) {
		return state
	}
	p.delayedPollCount.Add(1)
	defer p.delayedPollCount.Add(-1)
	state, isValidating := p.service.WaitForResult(&c.ctx, c.account, state)
	if isValidating {
		c.response.RetryAfterSeconds = 1
	}
	return state
}

// schedulePoll returns the Retry-After, in seconds, of an order whose status is processing.
func (p *pollScheduler) schedulePoll(state *shardapi.OrderState) int {
	period := p.selectPollPeriod(state)
	if period == 0 {
		return 1
	}
	// The random part of the ID selects the order's second of the period, so that polls arrive at an even rate on all frontends.
	now := time.Now()
	seconds := period - (now.Unix()+int64(binary.BigEndian.Uint16(state.Order.ID[12:])))%period
	p.schedule.setDueTime(state.Order.ID, now.Add(time.Duration(seconds)*time.Second))
	p.postponementEnd.Store(new(now.Add(time.Duration(period) * time.Second)))
	return int(seconds)
}

// HasBacklog reports whether postponed orders have yet to return, or the frontend rejects work in a lasting overload.
// Its throughput then matters more than the latency of a call.
func (f *Frontend) HasBacklog(now time.Time) bool {
	postponementEnd := f.orderHandler.polls.postponementEnd.Load()
	return postponementEnd != nil && now.Before(*postponementEnd) || f.controller.IsShedding(now)
}

// rejectForFullBacklog allocates nothing, like rejectOverloaded.
func (f *Frontend) rejectForFullBacklog(c *requestContext) {
	c.response.Status, c.response.ContentType, c.response.Body = http.StatusServiceUnavailable, acme.MediaTypeProblem, f.fullBacklogBody
	c.response.RetryAfterSeconds = minFullBacklogSeconds + rand.IntN(maxFullBacklogSeconds-minFullBacklogSeconds+1)
}
