package routing

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/timeutil"
)

const (
	probeInterval = 200 * time.Millisecond
	// maxAskedFrontends bounds the frontends that are asked at once whether they reach a group.
	maxAskedFrontends = 3
	// cutOffAfter is the age of a relay at which the frontend counts as cut off. It exceeds the differences between
	// frontends in connecting to a group that has just returned.
	cutOffAfter = 2 * time.Second
	// A frontend with a relay still serves its clients, so it does not make those that return to it pay for a
	// handshake with each request.
	relayedShedInterval = 16
)

func (r *Router) wakeMonitor() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// Monitor probes the routes that fail until ctx ends. It does nothing while all answer.
func (r *Router) Monitor(ctx context.Context) {
	for {
		select {
		case <-r.wake:
		case <-ctx.Done():
			return
		}
		for r.checkRoutes() && timeutil.Sleep(ctx, probeInterval) == nil {
		}
	}
}

// checkRoutes probes each route that fails or has a relay, and reports whether there was one.
func (r *Router) checkRoutes() (hasFailure bool) {
	table := r.table.Load()
	var probes sync.WaitGroup
	var hasPeer atomic.Bool
	for _, route := range table.all {
		if route.failureTime.Load() != nil || route.relay.Load() != nil {
			hasFailure = true
			probes.Go(func() { r.checkRoute(table, route, &hasPeer) })
		}
	}
	probes.Wait()
	table.isIsolated.Store(table.isEveryShardDown() && len(table.otherFrontends) > 0 && !hasPeer.Load())
	switch state := table.Inspect(); {
	case state.IsIsolated:
		r.shedInterval.Store(1)
	case state.ShouldShed:
		r.shedInterval.Store(relayedShedInterval)
	default:
		r.shedInterval.Store(0)
	}
	return hasFailure
}

// checkRoute finds, confirms or ends the relay of route. It sets hasPeer if another frontend answers.
func (r *Router) checkRoute(table *Table, route *Route, hasPeer *atomic.Bool) {
	previous := route.relay.Load()
	var next *relay
	if !route.probeDirectly() && route.measureOutage() >= failingAfter {
		next = table.findRelay(route, previous, hasPeer)
	}
	if next != nil && previous == nil && route.probeDirectly() { // The group has returned between the probes.
		next = nil
	}
	route.relay.Store(next)
	if next != nil && previous == nil {
		r.logger.Warn("relaying through another frontend, which reaches a group that this one does not", "group", route.name)
	} else if next == nil && previous != nil {
		r.logger.Info("stopped relaying", "group", route.name)
	}
}

// findRelay returns the first frontend to reach the group, or nil. It keeps that of previous if it can.
func (t *Table) findRelay(route *Route, previous *relay, hasPeer *atomic.Bool) *relay {
	askFrontends := func(frontends []rpc.Caller, startTime time.Time) *relay {
		results := make(chan *relay, len(frontends))
		for _, frontend := range frontends {
			probeGroup.Go(frontend, &probeRequest{route.id}, 2*probeTimeout, func(reply *probeReply, err error) {
				var found *relay
				if err == nil {
					hasPeer.Store(true)
					if reply.IsReachable {
						found = &relay{frontend, startTime, reply.FailingCount < t.countFailing()}
					}
				}
				results <- found
			})
		}
		for range frontends {
			if found := <-results; found != nil {
				return found
			}
		}
		return nil
	}
	startTime := time.Now()
	if previous != nil {
		startTime = previous.startTime
		if kept := askFrontends([]rpc.Caller{previous.frontend}, startTime); kept != nil {
			return kept
		}
	}
	others := slices.Clone(t.otherFrontends)
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return askFrontends(others[:min(len(others), maxAskedFrontends)], startTime)
}

func (t *Table) isEveryShardDown() bool {
	return !slices.ContainsFunc(t.Shards, func(route *Route) bool { return !route.isDown() })
}

// Connectivity names the groups that a frontend does not reach.
type Connectivity struct {
	// Down lists the groups whose requests fail at once.
	Down []string
	// Relayed lists the groups that only other frontends reach.
	Relayed []string
	// ShouldShed is true if a group is relayed by a frontend that reaches more groups than this one. So it is never
	// true for all frontends.
	ShouldShed bool
	// IsIsolated is true if no shard answers, and no other frontend.
	IsIsolated bool
}

// Inspect returns the state of the routes.
func (t *Table) Inspect() Connectivity {
	state := Connectivity{IsIsolated: t.isIsolated.Load()}
	for _, route := range t.all {
		if current := route.relay.Load(); current != nil && time.Since(current.startTime) >= cutOffAfter {
			state.Relayed, state.ShouldShed = append(state.Relayed, route.name), state.ShouldShed || current.isBetter
		} else if route.isDown() {
			state.Down = append(state.Down, route.name)
		}
	}
	return state
}

// ShouldCloseConnection reports whether the frontend should close a client's connection after the current response,
// so that the load balancer or DNS gives that client another frontend.
func (r *Router) ShouldCloseConnection() bool {
	interval := r.shedInterval.Load()
	return interval != 0 && rand.Uint32N(interval) == 0
}
