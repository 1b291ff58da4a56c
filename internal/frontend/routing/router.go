// Package routing keeps the failure of one group, or of the network to it, from reaching a frontend's other requests.
// Requests for a group that is down fail at once. Those for a group that only this frontend cannot reach go through
// another frontend, while this one sheds its clients. See journal/partial-failures.md.
package routing

import (
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

const probeTimeout = time.Second

// Groups holds the direct callers for all that a frontend calls.
type Groups struct {
	// Shards has nil for a retired shard.
	Shards []*rpc.GroupCaller
	// Successors holds, by shard number, the shard to which it moves or has moved.
	Successors         map[uint16]uint16
	Readers, Sequencer *rpc.GroupCaller
	OtherFrontends     []rpc.Caller
}

// Table holds a route for each of Groups.
type Table struct {
	// Shards has, for a retired shard, the route of the one that has its records.
	Shards             []*Route
	shardCallers       []rpc.Caller
	successors         map[uint16]uint16
	Readers, Sequencer *Route
	all                []*Route
	otherFrontends     []rpc.Caller
	isIsolated         atomic.Bool
}

// Router watches the routes of one frontend, and relays for the others. It is safe for concurrent use.
type Router struct {
	logger *slog.Logger
	table  atomic.Pointer[Table]
	wake   chan struct{}
	// shedInterval is the mean number of responses on a connection after which it is closed, or 0 for never.
	shedInterval atomic.Uint32
}

// NewRouter returns a router that answers the other frontends on mux. It needs calls of Reload and Monitor.
func NewRouter(mux *rpc.Mux, logger *slog.Logger) *Router {
	r := &Router{logger: logger, wake: make(chan struct{}, 1)}
	r.table.Store(new(Table))
	probeGroup.Handle(mux, r.handleProbe)
	relayCall.Handle(mux, r.handleRelay)
	return r
}

// Reload replaces the routes.
func (r *Router) Reload(groups Groups) *Table {
	table := &Table{
		Readers:        &Route{router: r, id: readersID, name: "the readers", group: groups.Readers, probe: probeReaders},
		Sequencer:      &Route{router: r, id: sequencerID, name: "the sequencer", group: groups.Sequencer, probe: probeSequencer},
		otherFrontends: groups.OtherFrontends, successors: groups.Successors,
	}
	table.all = append(table.addShards(r, &groups), table.Readers, table.Sequencer)
	r.table.Store(table)
	r.wakeMonitor()
	return table
}

func probeShard(caller rpc.Caller) error {
	_, err := shardapi.GetAccount.Call(caller, &shardapi.AccountRequest{}, probeTimeout)
	return err
}

func probeReaders(caller rpc.Caller) error {
	_, err := readerapi.ListBlockedKeys.Call(caller, &readerapi.BlockedKeysRequest{Start: math.MaxUint64}, probeTimeout)
	return err
}

func probeSequencer(caller rpc.Caller) error {
	_, err := sequencerapi.LocateSerial.Call(caller, &sequencerapi.SerialRequest{}, probeTimeout)
	return err
}

func (t *Table) findRoute(id groupID) (*Route, error) {
	index := slices.IndexFunc(t.all, func(route *Route) bool { return route.id == id })
	if index < 0 {
		return nil, fmt.Errorf("%w: the frontend does not know group %d", rpc.ErrUnavailable, id)
	}
	return t.all[index], nil
}

// countFailing returns the number of groups that do not answer over this frontend's own connections.
func (t *Table) countFailing() (count int) {
	for _, route := range t.all {
		if route.measureOutage() >= failingAfter {
			count++
		}
	}
	return count
}

func (r *Router) handleProbe(request *probeRequest, reply func(*probeReply, error)) {
	table := r.table.Load()
	route, err := table.findRoute(request.Group)
	switch {
	case err != nil:
		reply(nil, err)
	case route.failureTime.Load() != nil: // The monitor probes it already.
		reply(&probeReply{}, nil)
	default:
		go func() {
			reply(&probeReply{IsReachable: route.probeDirectly(), FailingCount: table.countFailing()}, nil)
		}()
	}
}

func (r *Router) handleRelay(request *relayRequest, reply func(*relayReply, error)) {
	route, err := r.table.Load().findRoute(request.Group)
	if err != nil {
		reply(nil, err)
		return
	}
	route.sendDirectly(downAfter, request.Method, request.Request, request.Timeout, func(encoded []byte, err error) {
		reply(&relayReply{encoded}, err)
	})
}
