package shard

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/state"
)

// The command of an order or a finalization carries its charges on this shard's counters, so both take effect or neither.
// The leader checks them first against the applied state, so a rejected request costs no command. If a command that was
// proposed earlier takes the rest of an allowance, the later one has no effect, and the leader decides again.

// deniedError ends a request before its command. Without a denial, the request was a dry run, or its predecessor is not confirmed.
type deniedError struct{ denial *shardapi.Denial }

func (deniedError) Error() string { return "the request ended at the rate limits" }

func (s *Shard) registerLimitHandlers(mux *rpc.Mux) {
	registerHandler(s, mux, shardapi.CheckEvents, synchronizeTimedRead[shardapi.EventsRequest](s),
		respondWith(func(request *shardapi.EventsRequest) (*shardapi.EventsReply, error) {
			reply := &shardapi.EventsReply{Rejections: make([]*shardapi.Rejection, len(request.Events))}
			for i := range request.Events {
				reply.Rejections[i] = s.state.CheckEvent(&request.Events[i], s.state.GetTime())
			}
			return reply, nil
		}))
	shardapi.ApplyEvents.HandleWithTimeout(mux, func(timeout time.Duration, request *shardapi.EventsRequest, reply func(*shardapi.EventsReply, error)) {
		var result *shardapi.EventsReply
		propose := func(request *shardapi.EventsRequest, done func(error)) {
			s.proposeTimedWithResult(state.CommandApplyEvents, request, func(applied any, err error) {
				result, _ = applied.(*shardapi.EventsReply)
				done(err)
			}, func(*leader) (shardapi.OrderID, error) { return shardapi.OrderID{}, nil })
		}
		newHandler(s, propose, respondWith(func(*shardapi.EventsRequest) (*shardapi.EventsReply, error) { return result, nil }))(timeout, request, reply)
	})
}

// limitOrder selects the exemption of command.Order and sets command.Charges, or returns a deniedError.
func (l *leader) limitOrder(command *shardapi.CreateOrderRequest, limits *shardapi.OrderLimits) error {
	order := &command.Order
	now := l.getCounterTime()
	quotaRequests := l.state.Renewals.SelectExemption(order, limits, now)
	for _, quotaRequest := range limits.QuotaRequests {
		if order.Exemption < quotaRequest.WaivedBy {
			quotaRequests = append(quotaRequests, quotaRequest)
		}
	}
	switch rejection := l.state.CheckQuotaRequests(quotaRequests, now); {
	case rejection != nil || order.Exemption < limits.MinExemption || limits.RequiresPrecedent && !order.Renewal:
		return deniedError{&shardapi.Denial{Exemption: order.Exemption, Rejection: rejection, HasPrecedent: order.Renewal}}
	case limits.IsDryRun:
		return deniedError{}
	}
	command.Charges = slices.DeleteFunc(quotaRequests, func(quotaRequest shardapi.QuotaRequest) bool { return quotaRequest.Action == shardapi.ActionCheck })
	return nil
}

// limitFinalization returns a deniedError if a counter rejects request, unless its order has an entry or has failed already.
func (l *leader) limitFinalization(request *shardapi.FinalizeRequest) error {
	rejection := l.state.CheckQuotaRequests(request.Charges, l.getCounterTime())
	if rejection == nil || request.Stage != shardapi.FinalizationSequenced {
		return nil
	}
	order, stage, err := l.state.Orders.Get(l.replica.BufferedState(), request.Issuance.Order)
	if order == nil || stage >= shardapi.FinalizationSequenced {
		return reportReadError(l.replica, err)
	}
	return deniedError{&shardapi.Denial{Rejection: rejection}}
}

// withLimits calls propose until its command is not rejected by a counter. It passes a deniedError to done only after a
// linearizable read, unless that merely asks the frontend to apply its quota requests on other shards.
func withLimits[Request any](s *Shard, propose func(*Request, func(error))) (synchronize func(*Request, func(error))) {
	return func(request *Request, done func(error)) {
		propose(request, func(err error) {
			switch denied, isDenied := errors.AsType[deniedError](err); {
			case errors.Is(err, state.ErrChargeRejected):
				synchronize(request, done)
			case isDenied && (denied.denial == nil || denied.denial.Rejection != nil):
				s.replica.Read(func(readError error) { done(cmp.Or(readError, err)) })
			default:
				done(err)
			}
		})
	}
}

// replyWithDenial turns a deniedError into a reply, because a caller cannot read the fields of an error.
func replyWithDenial(reply func(*shardapi.OrderReply, error)) func(*shardapi.OrderReply, error) {
	return func(result *shardapi.OrderReply, err error) {
		if denied, isDenied := errors.AsType[deniedError](err); isDenied {
			result, err = &shardapi.OrderReply{Denial: denied.denial}, nil
		}
		reply(result, err)
	}
}
