package frontend

import (
	"encoding/binary"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/frontend/routing"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

// While the sequencer or the mirrors are unavailable, orders are still validated and finalized, and their entries wait in
// the backlog of their shard (journal/work-during-an-outage.md). Each probe of a shard reports for how long that backlog has stalled:
//
//   - A finalization is held for holdTimeout in any case, so an order that arrives after the stall is never postponed.
//   - After that, the Retry-After of the order grows with the stall. A poll that observes it gets its response at once,
//     and the client then occupies nothing but an idle connection.
//   - A poll that comes earlier is held, which is the only way to slow down a client that ignores Retry-After, such as certbot.
//   - Once the backlog of every shard is full, newOrder is rejected before its signature is checked.

const (
	// maxPollDelay bounds the time from the end of a stall until the last client has its certificate. The downloads of a
	// backlog are spread over that time, in which they need about the CPU time that peak load leaves.
	maxPollDelay = 24 * time.Second
	// A shorter stall than minPostponingStall is probably a failover.
	minPostponingStall = 4 * time.Second
	// A full backlog shows an outage of over a minute.
	minFullBacklogSeconds, maxFullBacklogSeconds = 30, 90

	pollScheduleSize = 1 << 18
)

// pollSchedule holds the times from which the polls of postponed orders are due. It is direct-mapped by the random part of the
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

// getStallTime returns for how long the backlog that contains the entry of state has not advanced, or 0 if there is no such entry.
func (f *Frontend) getStallTime(state *shardapi.OrderState) time.Duration {
	if state.Finalization.Stage != shardapi.FinalizationSequenced || state.Serial != 0 {
		return 0
	}
	return f.settings.Load().routes[state.Order.ID.Shard()].GetBacklog().StallTime
}

// shouldHoldPoll reports false if a hold would probably end without a result, and the client observes Retry-After.
func (f *Frontend) shouldHoldPoll(state *shardapi.OrderState) bool {
	return f.getStallTime(state) < holdTimeout || !f.polls.isDue(state.Order.ID, time.Now())
}

// schedulePoll returns the Retry-After, in seconds, of an order whose status is processing.
func (f *Frontend) schedulePoll(state *shardapi.OrderState) int {
	stallTime := f.getStallTime(state)
	if stallTime < minPostponingStall {
		return 1
	}
	// With a narrow range, the polls of a backlog arrive at an even rate, as its orders did.
	limit := int(min(stallTime*3/2, maxPollDelay) / time.Second)
	seconds := limit - rand.IntN(limit/6+1)
	f.polls.setDueTime(state.Order.ID, time.Now().Add(time.Duration(seconds)*time.Second))
	return seconds
}

// isBacklogFull reports whether every shard would reject a new order.
func (f *Frontend) isBacklogFull() bool {
	settings := f.settings.Load()
	return !slices.ContainsFunc(settings.routes[:settings.OrderShardCount], func(route *routing.Route) bool { return !route.GetBacklog().IsFull })
}

// rejectForFullBacklog allocates nothing, like refuseOverloaded.
func (f *Frontend) rejectForFullBacklog(e *exchange) {
	e.response.Status, e.response.ContentType, e.response.Body = http.StatusServiceUnavailable, acme.MediaTypeProblem, f.fullBacklogBody
	e.response.RetryAfterSeconds = minFullBacklogSeconds + rand.IntN(maxFullBacklogSeconds-minFullBacklogSeconds+1)
}
