package frontend

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/routing"
	"heliotrope.example/mtca/internal/rpc"
)

// While the sequencer or the mirrors are unavailable, orders are still validated and finalized, and their entries wait in
// the backlog of their shard (journal/work-during-an-outage.md). Each probe of a shard reports for how long that backlog has stalled:
//
//   - A finalization is held for holdTimeout in any case, so an order that arrives after the stall is never postponed.
//   - Polls are held too, and their orders end with the stall, unless the frontend holds more than it can afford.
//   - Further orders are postponed: each has one poll in a period that grows with the stall. That poll gets its response at once,
//     and the client then occupies nothing but an idle connection.
//   - A poll that comes earlier is held, which is the only way to slow down a client that ignores Retry-After, such as certbot.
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
	// heldPerCPU bounds the held polls. Each costs a request every 5.5 s, and all of them download together after the stall.
	heldPerCPU int64
	// periodSeconds spreads the other downloads, so that they need about the CPU time that peak load leaves. Each period
	// divides the next, so a change keeps the polls even.
	periodSeconds int64
}

// pollPolicies is sorted by descending minStallTime.
var pollPolicies = [...]pollPolicy{{20 * time.Second, 256, 24}, {14 * time.Second, 256, 12}, {minPostponingStall, 2048, 6}}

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
	return f.settings.Load().routes[state.Order.ID.Shard()].GetBacklog(state.GetCAIndex()).StallTime
}

// selectPollPeriod returns the seconds between two polls of the order of state, or 0 if its polls are held.
func (f *Frontend) selectPollPeriod(state *shardapi.OrderState) int64 {
	stallTime := f.getStallTime(state)
	index := slices.IndexFunc(pollPolicies[:], func(policy pollPolicy) bool { return stallTime >= policy.minStallTime })
	if index < 0 || f.heldPollCount.Load() < pollPolicies[index].heldPerCPU*f.cpuCount {
		return 0
	}
	return pollPolicies[index].periodSeconds
}

// holdPoll is holdOrder unless the order is postponed, and the client observes Retry-After.
func (f *Frontend) holdPoll(e *exchange, state *shardapi.OrderState) *shardapi.OrderState {
	if f.selectPollPeriod(state) > 0 && f.polls.isDue(state.Order.ID, time.Now()) {
		return state
	}
	f.heldPollCount.Add(1)
	defer f.heldPollCount.Add(-1)
	return f.holdOrder(e, state)
}

// waitForBacklog reports false if the backlog with the entry of state has stalled, and does not advance within the hold time of e.
// That wait costs the shard nothing, unlike one in GetOrder.
func (f *Frontend) waitForBacklog(e *exchange, state *shardapi.OrderState) bool {
	return f.getStallTime(state) < routing.MinStallTime || f.settings.Load().routes[state.Order.ID.Shard()].WaitForBacklog(state.GetCAIndex(), e.getHoldTime())
}

// schedulePoll returns the Retry-After, in seconds, of an order whose status is processing.
func (f *Frontend) schedulePoll(state *shardapi.OrderState) int {
	period := f.selectPollPeriod(state)
	if period == 0 {
		return 1
	}
	// The random part of the ID selects the order's second of the period, so that polls arrive at an even rate on all frontends.
	now := time.Now()
	seconds := period - (now.Unix()+int64(binary.BigEndian.Uint16(state.Order.ID[12:])))%period
	f.polls.setDueTime(state.Order.ID, now.Add(time.Duration(seconds)*time.Second))
	return int(seconds)
}

// isBacklogFull reports whether a new order would be rejected whatever its shard and CA.
func (f *Frontend) isBacklogFull() bool {
	settings, hasFullBacklog := f.settings.Load(), false
	for caIndex := range settings.issuers {
		if settings.issuers[caIndex].share == 0 {
			continue
		}
		if slices.ContainsFunc(settings.routes[:settings.OrderShardCount], func(route *routing.Route) bool { return !route.GetBacklog(caIndex).IsFull }) {
			return false
		}
		hasFullBacklog = true
	}
	return hasFullBacklog
}

// checkIssuer rejects an order that its CA cannot take. A shard does that by itself only if it applies to every CA.
func (f *Frontend) checkIssuer(settings *activeSettings, order *shardapi.Order) error {
	if len(settings.issuers) == 1 {
		return nil
	}
	ca, err := f.selectIssuer(settings, order.Identifiers[0])
	if err == nil && settings.routes[order.ID.Shard()].GetBacklog(ca.index).IsFull {
		return fmt.Errorf("%w: the backlog of CA %v is full", rpc.ErrOverloaded, ca.ID)
	}
	return err
}

// rejectForFullBacklog allocates nothing, like rejectOverloaded.
func (f *Frontend) rejectForFullBacklog(e *exchange) {
	e.response.Status, e.response.ContentType, e.response.Body = http.StatusServiceUnavailable, acme.MediaTypeProblem, f.fullBacklogBody
	e.response.RetryAfterSeconds = minFullBacklogSeconds + rand.IntN(maxFullBacklogSeconds-minFullBacklogSeconds+1)
}
