package shard

import (
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/state"
)

const maxQueuedCount = 1 << 16

// registerHandler serves method with the result of newHandler.
func registerHandler[Request, Reply any](
	s *Shard, mux *rpc.Mux, method *rpc.Method[Request, Reply],
	synchronize func(request *Request, done func(error)),
	respond func(request *Request, reply func(*Reply, error)) error,
) {
	method.HandleWithTimeout(mux, newHandler(s, synchronize, respond))
}

// newHandler returns a handler that runs two steps on the loop. synchronize calls done once the state
// is at least as new as the request, after a linearizable read or the request's command. respond then
// replies from that state, or returns the error of a failed read, which halts the replica. A request whose timeout
// passes while it waits for the loop or for a read ends there, because its caller has left or has sent it again.
func newHandler[Request, Reply any](
	s *Shard,
	synchronize func(request *Request, done func(error)),
	respond func(request *Request, reply func(*Reply, error)) error,
) func(time.Duration, *Request, func(*Reply, error)) {
	return func(timeout time.Duration, request *Request, reply func(*Reply, error)) {
		if s.reads.queuedCount.Load() >= maxQueuedCount { // The loop is stalled, so the caller should try another replica.
			reply(nil, fmt.Errorf("%w: %d requests wait for the event loop", rpc.ErrUnavailable, maxQueuedCount))
			return
		}
		s.reads.queuedCount.Add(1)
		arrivalTime := s.loop.Monotonic()
		deadline := computeDeadline(arrivalTime, timeout)
		s.loop.Post(func() {
			s.reads.queuedCount.Add(-1)
			s.queueDelay = s.loop.Monotonic() - arrivalTime
			s.metrics.loopWait.Observe(s.queueDelay.Seconds())
			if timeout > 0 && s.queueDelay > timeout {
				s.metrics.expired.Inc()
				reply(nil, errCallExpired)
				return
			}
			defer s.reads.setCallDeadline(s.reads.setCallDeadline(deadline))
			synchronize(request, func(err error) {
				if err == nil {
					defer s.reads.setCallDeadline(s.reads.setCallDeadline(deadline))
					err = reportReadError(s.replica, respond(request, reply))
				}
				if err != nil {
					reply(nil, err)
				}
			})
		})
	}
}

// computeDeadline returns 0 if timeout is 0.
func computeDeadline(arrivalTime, timeout time.Duration) time.Duration {
	if timeout == 0 {
		return 0
	}
	return arrivalTime + timeout
}

// respondWith adapts a function that needs no waiting to newHandler.
func respondWith[Request, Reply any](build func(*Request) (*Reply, error)) func(*Request, func(*Reply, error)) error {
	return func(request *Request, reply func(*Reply, error)) error {
		result, err := build(request)
		if err == nil {
			reply(result, nil)
		}
		return err
	}
}

func synchronizeRead[Request any](s *Shard) func(*Request, func(error)) {
	return func(_ *Request, done func(error)) { s.replica.Read(done) }
}

func synchronizeTimedRead[Request any](s *Shard) func(*Request, func(error)) {
	return func(_ *Request, done func(error)) { s.readTimed(done) }
}

func synchronizeWrite[Request msgp.Marshaler](s *Shard, kind byte) func(Request, func(error)) {
	return func(request Request, done func(error)) { s.propose(kind, request, done) }
}

// reportReadError makes the replica reopen its disk after a failed read, so that another one leads.
func reportReadError(replica *raftgroup.Replica, err error) error {
	if err == nil {
		return nil
	}
	replica.Halt(fmt.Errorf("%w: %w", raftgroup.ErrStorage, err))
	return fmt.Errorf("%w: %w", rpc.ErrUnavailable, err)
}

func (s *Shard) registerHandlers(mux *rpc.Mux) {
	s.accounts.register(mux)
	s.registerLimitHandlers(mux)
	s.registerCheckHandlers(mux)
	s.audit.register(mux)
	createOrder := newHandler(s, s.prepareOrder, func(request *shardapi.CreateOrderRequest, reply func(*shardapi.OrderReply, error)) error {
		return s.respondWithOrder(&shardapi.OrderRequest{ID: request.Order.ID}, reply)
	})
	shardapi.CreateOrder.HandleWithTimeout(mux, func(timeout time.Duration, request *shardapi.CreateOrderRequest, reply func(*shardapi.OrderReply, error)) {
		createOrder(timeout, request, replyWithDenial(reply))
	})
	registerHandler(s, mux, shardapi.GetOrder, synchronizeTimedRead[shardapi.OrderRequest](s), s.respondToOrderRead)
	registerHandler(s, mux, shardapi.GetAuthorization, synchronizeTimedRead[shardapi.AuthorizationID](s), s.respondToAuthorizationRead)
	registerHandler(s, mux, shardapi.RecordValidation,
		withOrder(s, func(request *shardapi.ValidationRequest) shardapi.OrderID { return request.ID.Order }, s.proposeValidation),
		respondWith(func(request *shardapi.ValidationRequest) (*shardapi.AuthorizationReply, error) {
			s.leader.releaseCheckWaiters(request.ID.Order)
			return s.readAuthorization(&request.ID)
		}))
	shardapi.FinalizeOrder.HandleWithTimeout(mux, s.handleFinalization)
	registerHandler(s, mux, shardapi.GetIssuance, synchronizeRead[shardapi.Position](s), s.reads.respondWithIssuance)
	registerHandler(s, mux, shardapi.GetValidIssuance, synchronizeRead[shardapi.ValidIssuanceRequest](s), respondOffLoop(&s.reads, state.ReadValidIssuance))
	registerHandler(s, mux, shardapi.FindIssuance, synchronizeRead[shardapi.SerialRequest](s), s.reads.respondToIssuanceSearch)
	registerHandler(s, mux, shardapi.ListOrigins, synchronizeRead[shardapi.OriginsRequest](s), s.reads.respondWithOrigins)
	registerHandler(s, mux, shardapi.GetProgress, synchronizeAccountRead[shardapi.ProgressRequest](s), respondWith(s.readProgress))
	registerHandler(s, mux, shardapi.ListOrders, synchronizeTimedRead[shardapi.ListOrdersRequest](s), s.reads.respondWithOrderList)
	registerHandler(s, mux, shardapi.GetControl, synchronizeTimedRead[shardapi.ControlRequest](s), s.reads.respondWithControl)
	registerHandler(s, mux, shardapi.ClaimReplacement, synchronizeWrite[*shardapi.ReplacementClaim](s, state.CommandClaimReplacement), respondWith(s.readReplacement))
	registerHandler(s, mux, shardapi.CancelReplacement, synchronizeWrite[*shardapi.OrderRequest](s, state.CommandCancelReplacement), s.respondWithOrder)
}

func respondEmpty[Request any](_ *Request, reply func(*rpc.Empty, error)) error {
	reply(&rpc.Empty{}, nil)
	return nil
}
