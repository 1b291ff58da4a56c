package shard

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
	"heliotrope.example/mtca/mtc"
)

// congestionDelay is the queueing time of requests above which frontends admit fewer orders.
const congestionDelay = 100 * time.Millisecond

const maxQueuedCount = 1 << 16

// registerHandler serves method with the result of newHandler.
func registerHandler[Request, Reply any](
	s *Shard, mux *rpc.Mux, method *rpc.Method[Request, Reply],
	synchronize func(request *Request, done func(error)),
	respond func(request *Request, reply func(*Reply, error)) error,
) {
	if shardapi.IsMovedMethod(method.ID()) {
		synchronize = refuseAfterMove(s, refuseBeforeImport(s, synchronize))
	}
	method.Handle(mux, newHandler(s, synchronize, respond))
}

// newHandler returns a handler that runs two steps on the loop. synchronize calls done once the state
// is at least as new as the request, after a linearizable read or the request's command. respond then
// replies from that state, or returns an error without replying.
func newHandler[Request, Reply any](
	s *Shard,
	synchronize func(request *Request, done func(error)),
	respond func(request *Request, reply func(*Reply, error)) error,
) func(*Request, func(*Reply, error)) {
	return func(request *Request, reply func(*Reply, error)) {
		if s.queuedCount.Load() >= maxQueuedCount { // The loop is stalled, so the caller should try another replica.
			reply(nil, fmt.Errorf("%w: %d requests wait for the event loop", rpc.ErrUnavailable, maxQueuedCount))
			return
		}
		s.queuedCount.Add(1)
		arrivalTime := s.loop.Monotonic()
		s.loop.Post(func() {
			s.queuedCount.Add(-1)
			s.queueDelay = s.loop.Monotonic() - arrivalTime
			synchronize(request, func(err error) {
				if err == nil {
					err = s.reportReadError(respond(request, reply))
				}
				if err != nil {
					reply(nil, err)
				}
			})
		})
	}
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

func synchronizeWrite[Request msgp.Marshaler](s *Shard, kind byte) func(Request, func(error)) {
	return func(request Request, done func(error)) { s.propose(kind, s.loop.Now(), request, done) }
}

func synchronizeTimedRead[Request any](s *Shard) func(*Request, func(error)) {
	return func(_ *Request, done func(error)) { s.readTimed(done) }
}

// reportReadError makes the replica reopen its disk after a failed read, so that another one leads.
func (s *Shard) reportReadError(err error) error {
	if err == nil {
		return nil
	}
	s.replica.Halt(fmt.Errorf("%w: %w", raftgroup.ErrStorage, err))
	return fmt.Errorf("%w: %w", rpc.ErrUnavailable, err)
}

// readOffLoop calls read with state, and handles its error as reportReadError does.
func (s *Shard) readOffLoop(state raftgroup.SharedState, read func(*writebuffer.Buffer) error) error {
	return state.ReadBuffered(func(buffer *writebuffer.Buffer) error {
		err := read(buffer)
		if err == nil {
			return nil
		}
		s.loop.Post(func() {
			if s.replica.ShareState() == state {
				_ = s.reportReadError(err) // The caller has its error already.
			}
		})
		return fmt.Errorf("%w: %w", rpc.ErrUnavailable, err)
	})
}

func (s *Shard) registerHandlers(mux *rpc.Mux) {
	s.registerAccountHandlers(mux)
	s.registerMoveHandlers(mux)
	s.registerIncidentHandlers(mux)
	createOrder := newHandler(s, synchronizeCached(s, appendReusedOrders, s.proposeOrder), func(request *shardapi.CreateOrderRequest, reply func(*shardapi.OrderReply, error)) error {
		return s.respondWithOrder(&shardapi.OrderRequest{ID: request.Order.ID}, reply)
	})
	shardapi.CreateOrder.Handle(mux, func(request *shardapi.CreateOrderRequest, reply func(*shardapi.OrderReply, error)) {
		if err := s.prepareOrder(&request.Order); err != nil {
			reply(nil, err)
			return
		}
		createOrder(request, reply)
	})
	registerHandler(s, mux, shardapi.GetOrder, synchronizeTimedRead[shardapi.OrderRequest](s), s.respondToOrderRead)
	registerHandler(s, mux, shardapi.GetAuthorization, synchronizeTimedRead[shardapi.AuthorizationID](s), s.respondToAuthorizationRead)
	registerHandler(s, mux, shardapi.RecordValidation, synchronizeCached(s, appendValidatedOrder, s.proposeValidation),
		respondWith(func(request *shardapi.ValidationRequest) (*shardapi.AuthorizationReply, error) {
			return s.state.newView(s.replica.BufferedState()).readAuthorization(request.ID)
		}))
	registerHandler(s, mux, shardapi.FinalizeOrder, synchronizeCached(s, appendFinalizedOrder, s.proposeFinalization),
		func(request *shardapi.FinalizeRequest, reply func(*shardapi.OrderReply, error)) error {
			if s.leader.handleBacklogGrowth(); s.leader == nil {
				return errors.New("reading the backlog failed") // The replica has halted.
			}
			return s.respondWithOrder(&shardapi.OrderRequest{ID: request.Issuance.Order, WaitMilliseconds: request.WaitMilliseconds}, reply)
		})
	registerHandler(s, mux, shardapi.GetIssuance, synchronizeRead[shardapi.Position](s),
		respondWithRecord(s, &s.orderReads, func(reader writebuffer.Reader, position *shardapi.Position) (*shardapi.IssuanceReply, error) {
			return readLoggedIssuance(reader, makePositionKey(tableIssuances, position.Epoch, position.Sequence))
		}))
	registerHandler(s, mux, shardapi.ListOrders, synchronizeTimedRead[shardapi.ListOrdersRequest](s),
		func(request *shardapi.ListOrdersRequest, reply func(*shardapi.ListOrdersReply, error)) error {
			queueOrderRead(s, func(v orderView) (*shardapi.ListOrdersReply, error) { return v.listOrders(request) }, reply)
			return nil
		})
	registerHandler(s, mux, shardapi.GetControl, synchronizeTimedRead[shardapi.ControlRequest](s),
		func(request *shardapi.ControlRequest, reply func(*shardapi.ControlReply, error)) error {
			queueOrderRead(s, func(v orderView) (*shardapi.ControlReply, error) { return s.readControl(v, request) }, reply)
			return nil
		})
}

// readLoggedIssuance omits a record whose position belongs to another entry in the log.
func readLoggedIssuance(reader writebuffer.Reader, key []byte) (*shardapi.IssuanceReply, error) {
	issuance, err := getRecord[shardapi.Issuance](reader, key)
	if issuance != nil && issuance.IsDisplaced {
		issuance = nil
	}
	return &shardapi.IssuanceReply{Issuance: issuance}, err
}

func (s *Shard) registerAccountHandlers(mux *rpc.Mux) {
	registerHandler(s, mux, shardapi.GetAccount, synchronizeRead[shardapi.AccountRequest](s),
		func(request *shardapi.AccountRequest, reply func(*shardapi.AccountReply, error)) error {
			return s.respondWithAccount(request.ID, reply)
		})
	registerHandler(s, mux, shardapi.UpdateAccount, synchronizeWrite[*shardapi.Account](s, commandUpdateAccount),
		func(account *shardapi.Account, reply func(*shardapi.AccountReply, error)) error {
			return s.respondWithAccount(account.ID, reply)
		})
	registerHandler(s, mux, shardapi.GetKeyClaim, synchronizeRead[shardapi.KeyRequest](s),
		respondWithRecord(s, &s.accountReads, func(reader writebuffer.Reader, request *shardapi.KeyRequest) (*shardapi.KeyClaim, error) {
			return getKeyClaim(reader, request.Thumbprint)
		}))
	registerHandler(s, mux, shardapi.ClaimKey, synchronizeWrite[*shardapi.ClaimRequest](s, commandClaimKey),
		respondWith(func(request *shardapi.ClaimRequest) (*shardapi.KeyClaim, error) {
			s.keyHashWaiters.Notify()
			return getKeyClaim(s.replica.BufferedState(), request.Thumbprint)
		}))
	registerHandler(s, mux, shardapi.ListKeyHashes, synchronizeRead[shardapi.KeyHashesRequest](s), s.respondWithKeyHashes)
}

// prepareOrder checks a new order and searches the indexes for it. It runs off the loop.
func (s *Shard) prepareOrder(order *shardapi.Order) error {
	if order.ID.Shard() != s.config.Number || len(order.Identifiers) == 0 || len(order.Identifiers) > shardapi.MaxIdentifierCount {
		return fmt.Errorf("%w: order for shard %d has %d identifiers", rpc.ErrRejected, order.ID.Shard(), len(order.Identifiers))
	}
	return s.readOffLoop(s.replica.ShareState(), func(buffer *writebuffer.Buffer) error {
		return s.state.findReusable(buffer.Latest(), order, s.loop.Now())
	})
}

func appendReusedOrders(dst []shardapi.OrderID, request *shardapi.CreateOrderRequest) []shardapi.OrderID {
	for _, reused := range request.Order.Reused {
		dst = append(dst, reused.Order)
	}
	return dst
}

func appendValidatedOrder(dst []shardapi.OrderID, request *shardapi.ValidationRequest) []shardapi.OrderID {
	return append(dst, request.ID.Order)
}

func appendFinalizedOrder(dst []shardapi.OrderID, request *shardapi.FinalizeRequest) []shardapi.OrderID {
	return append(dst, request.Issuance.Order)
}

func (s *Shard) proposeOrder(request *shardapi.CreateOrderRequest, done func(error)) {
	s.proposeTimed(commandCreateOrder, request, done, func(l *leader) error {
		if s.state.move.IsStarted {
			return s.makeMovedError()
		}
		if err := cmp.Or(l.checkTimestamp("order", request.Order.ID.CreatedAt()), l.admitOrder()); err != nil {
			return err
		}
		return s.reportReadError(s.state.confirmReused(s.replica.BufferedState(), &request.Order, l.stampTime))
	})
}

func (s *Shard) proposeValidation(request *shardapi.ValidationRequest, done func(error)) {
	s.proposeTimed(commandRecordValidation, request, done, func(l *leader) error {
		if request.Validation.Stage != shardapi.ValidationSucceeded {
			return nil
		}
		return l.checkTimestamp("validation", time.Unix(request.Validation.Time, 0))
	})
}

func (s *Shard) proposeFinalization(request *shardapi.FinalizeRequest, done func(error)) {
	s.proposeTimed(commandFinalizeOrder, request, done, func(l *leader) error {
		if request.Stage != shardapi.FinalizationSequenced {
			return l.admitFinalization()
		}
		if request.Expiry != 0 && l.stampTime.Unix() > request.Expiry { // A reply may have shown the order as invalid.
			problem := acme.NewProblem(acme.OrderNotReady, "order expired at %s", time.Unix(request.Expiry, 0).UTC().Format(time.RFC3339))
			*request = shardapi.FinalizeRequest{Stage: shardapi.FinalizationFailed, Issuance: request.Issuance, Problem: problem}
			return nil
		}
		if mtc.HashLeaf(request.Issuance.Entry) != request.Issuance.LeafHash {
			return fmt.Errorf("%w: entry of order %v does not match its leaf hash", rpc.ErrRejected, request.Issuance.Order)
		}
		return cmp.Or(l.checkTimestamp("CAA check", time.Unix(request.Issuance.CAATime, 0)), l.admitFinalization())
	})
}

// respondWithOrder replies with the state of an order, after the wait that request asks for.
func (s *Shard) respondWithOrder(request *shardapi.OrderRequest, reply func(*shardapi.OrderReply, error)) error {
	result, err := s.state.newView(s.replica.BufferedState()).readOrder(request)
	if err == nil {
		s.releaseOrder(request, result, reply)
	}
	return err
}

// releaseOrder replies with result, unless request asks to wait for the certification of its entry.
func (s *Shard) releaseOrder(request *shardapi.OrderRequest, result *shardapi.OrderReply, reply func(*shardapi.OrderReply, error)) {
	if current := result.State; request.WaitMilliseconds > 0 && s.leader != nil &&
		current != nil && current.Finalization.Stage == shardapi.FinalizationSequenced && current.Serial == 0 {
		wait := min(time.Duration(request.WaitMilliseconds)*time.Millisecond, shardapi.MaxWait)
		s.leader.addWaiter(waiter{request.ID, current.Finalization.Position, s.loop.Monotonic() + wait, reply})
		return
	}
	result.Congested = s.queueDelay > congestionDelay
	reply(result, nil)
}

// readControl runs off the loop.
func (s *Shard) readControl(v orderView, request *shardapi.ControlRequest) (*shardapi.ControlReply, error) {
	reader, now := v.reader, v.metadata.getTime()
	reply := &shardapi.ControlReply{Times: make([]int64, len(request.Identifiers))}
	for i, identifier := range request.Identifiers {
		record, err := s.state.findRecent(reader, hashIdentifiers(kindControl, request.Account, identifier), now)
		var source *storedOrder
		if record != nil && record.ID != nil {
			source, err = v.findControl(*record.ID, request.Account, identifier)
		}
		if err != nil {
			return nil, err
		}
		if source != nil {
			reply.Times[i] = source.validations[record.ID.Index].Validation.GetLifetimeStart()
		}
	}
	var err error
	reply.Renewal, err = s.state.isRenewal(reader, request.Account, request.Identifiers, now)
	return reply, err
}
