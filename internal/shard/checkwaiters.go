package shard

import (
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
)

// checkWaiters contains the reads that are delayed until a started validation or CAA check has a result, so that a poll need not
// repeat its read. The state is then at least as new as at the linearizable read, so no further one is needed.
type checkWaiters struct {
	byOrder map[shardapi.OrderID][]*checkWaiter
	count   int
}

type checkWaiter struct{ done func(error) }

// release continues the reads of order.
func (w *checkWaiters) release(order shardapi.OrderID, err error) {
	released := w.byOrder[order]
	delete(w.byOrder, order)
	w.count -= len(released)
	for _, delayed := range released {
		delayed.done(err)
	}
}

// expire continues delayed, unless it was released.
func (w *checkWaiters) expire(order shardapi.OrderID, delayed *checkWaiter) {
	waiting := w.byOrder[order]
	index := slices.Index(waiting, delayed)
	switch {
	case index < 0:
		return
	case len(waiting) == 1:
		delete(w.byOrder, order)
	default:
		w.byOrder[order] = slices.Delete(waiting, index, index+1)
	}
	w.count--
	delayed.done(nil)
}

// releaseCheckWaiters is called after a command that may have stored the result of a check of order. It accepts a nil l.
func (l *leader) releaseCheckWaiters(order shardapi.OrderID) {
	if l != nil {
		l.checkWaiters.release(order, nil)
	}
}

// waitForCheck calls done after a linearizable read. If isRunning then reports true for the order id, it first waits for the next
// command that changes that order, for up to shardapi.MaxWait.
func (s *Shard) waitForCheck(id shardapi.OrderID, waitMilliseconds uint16, isRunning func(*shardapi.OrderState) bool, done func(error)) {
	getID := func(id *shardapi.OrderID) shardapi.OrderID { return *id }
	withOrder(s, getID, synchronizeTimedRead[shardapi.OrderID](s))(&id, func(err error) {
		l := s.leader
		if err != nil || l == nil {
			done(err)
			return
		}
		current, err := s.state.Orders.GetState(s.replica.BufferedState(), id)
		switch {
		case err != nil || current == nil || !isRunning(current):
			done(reportReadError(s.replica, err))
		case l.checkWaiters.count >= maxWaiterCount:
			done(fmt.Errorf("%w: %d reads wait for checks", rpc.ErrOverloaded, l.checkWaiters.count))
		default:
			delayed := &checkWaiter{done}
			l.checkWaiters.byOrder[id] = append(l.checkWaiters.byOrder[id], delayed)
			l.checkWaiters.count++
			l.after(min(time.Duration(waitMilliseconds)*time.Millisecond, shardapi.MaxWait), func() { l.checkWaiters.expire(id, delayed) })
		}
	})
}

func (s *Shard) registerCheckHandlers(mux *rpc.Mux) {
	registerHandler(s, mux, shardapi.AwaitValidation, func(request *shardapi.AwaitRequest, done func(error)) {
		index := int(request.ID.Index)
		s.waitForCheck(request.ID.Order, request.WaitMilliseconds, func(current *shardapi.OrderState) bool {
			return index < len(current.Validations) && current.Validations[index].Stage == shardapi.ValidationStarted
		}, done)
	}, func(request *shardapi.AwaitRequest, reply func(*shardapi.AuthorizationReply, error)) error {
		return s.respondToAuthorizationRead(&request.ID, reply)
	})
	registerHandler(s, mux, shardapi.AwaitChecks, func(request *shardapi.OrderRequest, done func(error)) {
		s.waitForCheck(request.ID, request.WaitMilliseconds, (*shardapi.OrderState).HasRunningCheck, done)
	}, func(request *shardapi.OrderRequest, reply func(*shardapi.OrderReply, error)) error {
		return s.respondToOrderRead(&shardapi.OrderRequest{ID: request.ID}, reply)
	})
}
