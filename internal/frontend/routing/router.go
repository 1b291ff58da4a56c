// Package routing keeps the failure of one shard, or of the network to it, from reaching a frontend's other requests.
// Requests for a shard that is down fail early. Those for a shard, the readers or the sequencer that only this frontend
// cannot reach go through another frontend (journal/unreachable-shard.md).
package routing

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/timeutil"
)

const probeInterval = 250 * time.Millisecond

type table struct {
	routes         []*Route    // by shard number
	cas            []*CARoutes // by CA index; nil unless the CA is active
	otherFrontends []rpc.Caller
}

// CA contains the callers of one CA. Both are nil unless it is active.
type CA struct{ Readers, Sequencer rpc.Caller }

// CARoutes contains the routes for a CA.
type CARoutes struct{ Readers, Sequencer Route }

func (t *table) listRoutes() (routes []*Route) {
	for _, ca := range t.cas {
		if ca != nil {
			routes = append(routes, &ca.Readers, &ca.Sequencer)
		}
	}
	return append(routes, t.routes...)
}

// findRoute returns the route whose field shard is index, or nil.
func (t *table) findRoute(index uint16) *Route {
	switch caIndex := int(index-firstCAIndex) / 2; {
	case int(index) < len(t.routes):
		return t.routes[index]
	case index < firstCAIndex || caIndex >= len(t.cas) || t.cas[caIndex] == nil:
		return nil
	case index%2 == 0:
		return &t.cas[caIndex].Readers
	default:
		return &t.cas[caIndex].Sequencer
	}
}

// Router watches the routes of one frontend, and relays for the others. It is safe for concurrent use.
type Router struct {
	// RuleVersion is that of the frontend's rules, which the probes tell the shards.
	RuleVersion atomic.Uint64
	table       atomic.Pointer[table]
}

// NewRouter returns a router that serves the other frontends on mux. It needs calls of Reload and Monitor.
func NewRouter(mux *rpc.Mux) *Router {
	r := new(Router)
	r.table.Store(new(table))
	relayCall.Handle(mux, r.handleRelay)
	return r
}

// Reload returns the routes for each of shards and cas. All routes keep their state from an earlier call. Calls must not overlap.
func (r *Router) Reload(shards []rpc.Caller, cas []CA, otherFrontends []rpc.Caller) ([]*Route, []*CARoutes) {
	previous, next := r.table.Load(), &table{cas: make([]*CARoutes, len(cas)), otherFrontends: otherFrontends}
	copy(next.cas, previous.cas)
	for index, ca := range cas {
		if ca.Sequencer == nil {
			next.cas[index] = nil
			continue
		}
		if first := uint16(firstCAIndex + 2*index); next.cas[index] == nil {
			next.cas[index] = &CARoutes{Readers: Route{shard: first}, Sequencer: Route{shard: first + 1}}
		}
		next.cas[index].Readers.direct.Store(&ca.Readers)
		next.cas[index].Sequencer.direct.Store(&ca.Sequencer)
	}
	for number, shard := range shards {
		route := &Route{shard: uint16(number), ruleVersion: &r.RuleVersion}
		if number < len(previous.routes) {
			route = previous.routes[number]
		}
		route.direct.Store(&shard)
		next.routes = append(next.routes, route)
	}
	r.table.Store(next)
	return next.routes, next.cas
}

// Monitor probes the routes until ctx ends. The first Reload must precede it.
func (r *Router) Monitor(ctx context.Context) {
	// All frontends probe at the same instants, so that an idle shard confirms their reads together.
	for timeutil.Sleep(ctx, timeutil.UntilMultiple(time.Duration(time.Now().UnixNano()), probeInterval)) == nil {
		current := r.table.Load()
		for _, route := range current.listRoutes() {
			if !route.isProbing.Swap(true) {
				go func() {
					route.probe(current.otherFrontends)
					route.isProbing.Store(false)
				}()
			}
		}
	}
}

func (r *Router) handleRelay(request *relayRequest, reply func(*relayReply, error)) {
	route := r.table.Load().findRoute(request.Shard)
	if route == nil {
		reply(nil, fmt.Errorf("%w: the frontend knows no shard or CA with the index %d", rpc.ErrUnavailable, request.Shard))
		return
	}
	route.getDirect().Send(request.Method, request.Request, request.Timeout, func(encoded []byte, err error) {
		reply(&relayReply{encoded}, err)
	})
}
