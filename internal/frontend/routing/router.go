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
	routes         []*Route // by shard number
	otherFrontends []rpc.Caller
}

// Router watches the routes of one frontend, and relays for the others. It is safe for concurrent use.
type Router struct {
	table atomic.Pointer[table]
	// Readers and Sequencer are usable after the first Reload.
	Readers, Sequencer Route
}

// NewRouter returns a router that answers the other frontends on mux. It needs calls of Reload and Monitor.
func NewRouter(mux *rpc.Mux) *Router {
	r := &Router{Readers: Route{shard: readersIndex}, Sequencer: Route{shard: sequencerIndex}}
	r.table.Store(new(table))
	relayCall.Handle(mux, r.handleRelay)
	return r
}

// Reload returns a route for each of shards. All routes keep their state from an earlier call. Calls must not overlap.
func (r *Router) Reload(shards []rpc.Caller, readers, sequencer rpc.Caller, otherFrontends []rpc.Caller) []*Route {
	r.Readers.direct.Store(&readers)
	r.Sequencer.direct.Store(&sequencer)
	previous, next := r.table.Load(), &table{otherFrontends: otherFrontends}
	for number, shard := range shards {
		route := &Route{shard: uint16(number)}
		if number < len(previous.routes) {
			route = previous.routes[number]
		}
		route.direct.Store(&shard)
		next.routes = append(next.routes, route)
	}
	r.table.Store(next)
	return next.routes
}

// Monitor probes the routes until ctx ends. The first Reload must precede it.
func (r *Router) Monitor(ctx context.Context) {
	// All frontends probe at the same instants, so that an idle shard confirms their reads together.
	for timeutil.Sleep(ctx, timeutil.UntilMultiple(time.Duration(time.Now().UnixNano()), probeInterval)) == nil {
		current := r.table.Load()
		for _, route := range append([]*Route{&r.Readers, &r.Sequencer}, current.routes...) {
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
	var route *Route
	switch routes := r.table.Load().routes; {
	case int(request.Shard) < len(routes):
		route = routes[request.Shard]
	case request.Shard == readersIndex:
		route = &r.Readers
	case request.Shard == sequencerIndex:
		route = &r.Sequencer
	}
	if route == nil || route.direct.Load() == nil {
		reply(nil, fmt.Errorf("%w: the frontend knows no shard with the index %d", rpc.ErrUnavailable, request.Shard))
		return
	}
	route.getDirect().Send(request.Method, request.Request, request.Timeout, func(encoded []byte, err error) {
		reply(&relayReply{encoded}, err)
	})
}
