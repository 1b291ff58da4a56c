package routing

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

// importPollInterval paces a request that arrives between the seal of a move and its completion.
const importPollInterval = 20 * time.Millisecond

// movingShard is the rpc.Caller for a shard that has a successor. It sends the moved methods there from when the successor
// confirms the import, so no request sees a part of the accounts, even if the cluster file retires the shard too early.
type movingShard struct {
	number    uint16
	route     *Route // the successor's, once the shard is retired
	isRetired bool
	successor rpc.Caller
	isMoved   atomic.Bool
}

// addShards sets t.Shards and t.shardCallers, and returns the routes of the shards that are not retired.
func (t *Table) addShards(r *Router, groups *Groups) (routes []*Route) {
	t.Shards, t.shardCallers = make([]*Route, len(groups.Shards)), make([]rpc.Caller, len(groups.Shards))
	var addShard func(number uint16)
	addShard = func(number uint16) {
		if t.Shards[number] != nil {
			return
		}
		group := groups.Shards[number]
		successor, isMoving := groups.Successors[number]
		if isMoving {
			addShard(successor)
			t.Shards[number] = t.Shards[successor]
		}
		if group != nil {
			t.Shards[number] = &Route{router: r, id: groupID(number), name: fmt.Sprint("shard-", number+1), group: group, probe: probeShard, isClosed: isMoving}
			routes = append(routes, t.Shards[number])
		}
		if t.shardCallers[number] = t.Shards[number]; isMoving {
			moving := &movingShard{number: number, route: t.Shards[number], isRetired: group == nil, successor: t.shardCallers[successor]}
			moving.isMoved.Store(groups.Shards[successor] == nil)
			t.shardCallers[number] = moving
		}
	}
	for number := range groups.Shards {
		addShard(uint16(number))
	}
	return routes
}

// GetShard returns the caller for a shard number that came from a client, or nil.
func (t *Table) GetShard(number uint16) rpc.Caller {
	if int(number) >= len(t.shardCallers) {
		return nil
	}
	return t.shardCallers[number]
}

// IsRetired reports whether another shard answers for the shard with number.
func (t *Table) IsRetired(number uint16) bool {
	return int(number) < len(t.Shards) && t.Shards[number].id != groupID(number)
}

// AcceptsOrders reports whether the shard with number works, and has no successor.
func (t *Table) AcceptsOrders(number uint16) bool {
	return !t.Shards[number].isClosed && !t.IsRetired(number) && !t.Shards[number].IsFailing()
}

// FindOpenShard returns number, or the shard that takes its new orders.
func (t *Table) FindOpenShard(number uint16) uint16 {
	for successor, found := t.successors[number]; found; successor, found = t.successors[number] {
		number = successor
	}
	return number
}

// Send implements rpc.Caller.
func (m *movingShard) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	deadline := time.Now().Add(timeout)
	forward := func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		m.successor.Send(method, request, time.Until(deadline), func(reply []byte, err error) {
			if errors.Is(err, rpc.ErrRejected) { // The successor was rolled back, and imports the records again.
				err = fmt.Errorf("%w: %s", rpc.ErrUnavailable, err.Error())
			}
			done(reply, err)
		})
	}
	switch {
	case !shardapi.IsMovedMethod(method):
		m.route.Send(method, request, timeout, done)
	case m.isMoved.Load():
		forward(nil)
	case m.isRetired:
		m.awaitImport(deadline, forward)
	default:
		m.route.Send(method, slices.Clone(request), timeout, func(reply []byte, err error) {
			if errors.Is(err, rpc.ErrRejected) || errors.Is(err, rpc.ErrUnavailable) {
				m.awaitImport(deadline, forward)
				return
			}
			done(reply, err)
		})
	}
}

// awaitImport calls done once the successor has all records. It fails at deadline, or at once while the shard is down.
func (m *movingShard) awaitImport(deadline time.Time, done func(error)) {
	shardapi.GetImport.Go(m.successor, &shardapi.ImportQuery{Source: m.number}, time.Until(deadline), func(progress *shardapi.ImportProgress, err error) {
		switch {
		case err != nil:
			done(err)
		case progress.IsComplete:
			m.isMoved.Store(true)
			done(nil)
		case m.isRetired || m.route.IsFailing() || time.Until(deadline) <= importPollInterval:
			done(fmt.Errorf("%w: shard-%d does not answer, and its successor lacks its accounts", rpc.ErrUnavailable, m.number+1))
		default:
			time.AfterFunc(importPollInterval, func() { m.awaitImport(deadline, done) })
		}
	})
}
