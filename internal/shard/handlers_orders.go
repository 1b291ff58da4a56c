package shard

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/writebuffer"
	"heliotrope.example/mtca/mtc"
)

// The requests that change an order.

var errNotLeading = fmt.Errorf("%w: the order arrived before this replica led", rpc.ErrUnavailable)

// prepareOrder checks a new order, searches the indexes for it off the loop, and then proposes it.
func (s *Shard) prepareOrder(request *shardapi.CreateOrderRequest, done func(error)) {
	order := &request.Order
	if order.ID.Shard() != s.config.Number || len(order.Identifiers) == 0 || len(order.Identifiers) > shardapi.MaxIdentifierCount {
		done(fmt.Errorf("%w: order for shard %d has %d identifiers", rpc.ErrRejected, order.ID.Shard(), len(order.Identifiers)))
		return
	}
	if s.leader == nil { // The indexes may be behind. A follower's error names the leader.
		s.replica.Read(func(err error) { done(cmp.Or(err, errNotLeading)) })
		return
	}
	request.Limits, request.IsMissingEarlierMark = cmp.Or(request.Limits, new(shardapi.OrderLimits)), false
	now, started := s.loop.Now(), s.state.GetMetadata().Layout
	s.reads.queueNewOrderRead(s.queueDelay, func(reader writebuffer.Reader) error {
		err := s.state.Renewals.ReadHistory(reader, request, now)
		// Once the state has a layout, no command writes an earlier mark, so the result is valid for every replica.
		if err == nil && request.Replaced != nil && started != nil {
			var replacement shardapi.OrderID
			replacement, err = s.state.Renewals.FindReplacement(reader, *request.Replaced, false)
			request.IsMissingEarlierMark = replacement == shardapi.OrderID{}
		}
		return errors.Join(err, s.state.Controls.FindReusable(reader, order, now))
	}, func(err error) {
		if errors.Is(err, errReadExpired) {
			s.metrics.shed.Inc()
		}
		if err == nil && request.Predecessor != nil && request.Replaced == nil {
			err = deniedError{}
		}
		if err != nil {
			done(err)
			return
		}
		s.withCachedSources(order, done, func() { withLimits(s, s.proposeOrder)(request, done) })
	})
}

func (s *Shard) proposeOrder(request *shardapi.CreateOrderRequest, done func(error)) {
	command := &shardapi.CreateOrderRequest{Order: request.Order, Replaced: request.Replaced, IsMissingEarlierMark: request.IsMissingEarlierMark, ClientAddress: request.ClientAddress}
	command.ExpiresEarlierEras = true
	s.proposeTimed(state.CommandCreateOrder, command, done, func(l *leader) (subject shardapi.OrderID, err error) {
		if err := l.checkTimestamp("order", request.Order.ID.CreatedAt()); err != nil {
			return subject, err
		}
		if existing, _, err := s.state.Orders.Get(s.replica.BufferedState(), request.Order.ID); err != nil || existing != nil {
			return subject, reportReadError(s.replica, err) // The request is a repetition, so its command has no effect.
		}
		if err := l.admitOrder(request.CAIndex); err != nil {
			return subject, err
		}
		if err := l.limitOrder(command, request.Limits); err != nil {
			return subject, err
		}
		l.getThrottle(request.CAIndex).countOrder()
		command.Order.Era, command.Order.OverrideID, command.Order.IsPlacedByName = s.state.GetMetadata().Era, s.replica.GetOverrideID(), true
		return subject, reportReadError(s.replica, s.state.Controls.ConfirmReused(s.replica.BufferedState(), &command.Order))
	})
}

// proposeValidation lets only the started challenge decide its authorization (RFC 8555, Section 7.1.6). The leader
// enforces that, and not the state machine, so that stored commands keep their effect.
func (s *Shard) proposeValidation(request *shardapi.ValidationRequest, done func(error)) {
	l := s.leader
	if l == nil || request.Validation.Stage == shardapi.ValidationDeactivated {
		s.proposeValidationCommand(request, done)
		return
	}
	stored, err := s.state.Orders.DescribeAuthorization(s.replica.BufferedState(), request.ID)
	if err != nil {
		done(reportReadError(s.replica, err))
		return
	}
	started := l.proposedStarts[request.ID]
	if stored.Validation.Stage == shardapi.ValidationStarted {
		started = stored.Validation
	}
	switch {
	case started.Stage == shardapi.ValidationStarted && started.Type != request.Validation.Type:
		s.proposeValidationCommand(&shardapi.ValidationRequest{ID: request.ID, Validation: started}, done)
	case request.Validation.Stage == shardapi.ValidationStarted:
		l.proposedStarts[request.ID] = request.Validation
		s.proposeValidationCommand(request, func(err error) {
			delete(l.proposedStarts, request.ID)
			done(err)
		})
	default:
		s.proposeValidationCommand(request, done)
	}
}

// proposeValidationCommand proposes request as it is.
func (s *Shard) proposeValidationCommand(request *shardapi.ValidationRequest, done func(error)) {
	s.proposeTimed(state.CommandRecordValidation, request, done, func(l *leader) (shardapi.OrderID, error) {
		if request.Validation.Stage != shardapi.ValidationSucceeded {
			return request.ID.Order, nil
		}
		return request.ID.Order, l.checkTimestamp("validation", time.Unix(request.Validation.Time, 0))
	})
}

// handleFinalization reports a missed LeaseEnd as a reply, because a caller would repeat the same request after an error.
func (s *Shard) handleFinalization(timeout time.Duration, request *shardapi.FinalizeRequest, reply func(*shardapi.OrderReply, error)) {
	reply = replyWithDenial(reply)
	getID := func(request *shardapi.FinalizeRequest) shardapi.OrderID { return request.Issuance.Order }
	newHandler(s, withOrder(s, getID, withLimits(s, s.proposeFinalization)), s.respondToFinalization)(timeout, request, func(result *shardapi.OrderReply, err error) {
		if errors.Is(err, errLeaseEnded) { // This runs on the loop.
			result, err = &shardapi.OrderReply{LeaderTime: s.getLeaderTime(), IsLate: true}, nil
		}
		reply(result, err)
	})
}

func (s *Shard) respondToFinalization(request *shardapi.FinalizeRequest, reply func(*shardapi.OrderReply, error)) error {
	if s.leader.handleBacklogGrowth(); s.leader == nil {
		return errors.New("reading the backlog failed") // The replica has halted.
	}
	defer s.leader.releaseCheckWaiters(request.Issuance.Order)
	return s.respondWithOrder(&shardapi.OrderRequest{ID: request.Issuance.Order, WaitMilliseconds: request.WaitMilliseconds}, reply)
}

func (s *Shard) proposeFinalization(request *shardapi.FinalizeRequest, done func(error)) {
	command := new(*request)
	command.LeaseEnd = nil
	s.proposeTimed(state.CommandFinalizeOrder, command, done, func(l *leader) (shardapi.OrderID, error) {
		err := l.checkIssuance(request)
		if err == nil {
			err = cmp.Or(s.history.checkSequenceNumbers(), l.admitFinalization(request.CAIndex), s.checkLease(request.LeaseEnd))
		}
		if err == nil {
			err = reportReadError(s.replica, s.state.Orders.FailIfOverridden(s.replica.BufferedState(), command, s.replica.GetOverrideID()))
		}
		if err == nil {
			err = l.limitFinalization(command)
		}
		return request.Issuance.Order, err
	})
}

// checkIssuance checks the entry and the CAA time of request, if it has them.
func (l *leader) checkIssuance(request *shardapi.FinalizeRequest) error {
	switch issuance := &request.Issuance; {
	case request.Stage != shardapi.FinalizationSequenced:
		return nil
	case request.CAIndex < 0 || request.CAIndex >= shardapi.MaxCACount:
		return fmt.Errorf("%w: entry of order %v has the CA index %d, expected less than %d", rpc.ErrRejected, issuance.Order, request.CAIndex, shardapi.MaxCACount)
	case mtc.HashLeaf(issuance.Entry) != issuance.LeafHash:
		return fmt.Errorf("%w: entry of order %v does not match its leaf hash", rpc.ErrRejected, issuance.Order)
	default:
		return l.checkTimestamp("CAA check", time.Unix(issuance.CAATime, 0))
	}
}

// respondWithOrder replies with the state of an order, after the wait that request asks for.
func (s *Shard) respondWithOrder(request *shardapi.OrderRequest, reply func(*shardapi.OrderReply, error)) error {
	reader := s.replica.BufferedState()
	current, err := s.state.Orders.GetState(reader, request.ID)
	if err != nil {
		return err
	}
	result := &shardapi.OrderReply{State: current, IsEstablished: s.state.IsEstablished(), LeaderTime: s.getLeaderTime()}
	switch {
	case current == nil || current.Finalization.Stage != shardapi.FinalizationSequenced:
	case mustWait(request, current):
		wait := min(time.Duration(request.WaitMilliseconds)*time.Millisecond, shardapi.MaxWait)
		s.leader.addWaiter(waiter{request.ID, current.Finalization.Position, s.loop.Monotonic() + wait, reply})
		return nil
	case current.Serial != 0 && request.WithIssuance:
		if result.Issuance, err = state.GetIssuance(reader, current.Finalization.Position); err != nil {
			return err
		}
	}
	reply(result, nil)
	return nil
}

// mustWait reports whether the reply to request is delayed until the certification of current.
func mustWait(request *shardapi.OrderRequest, current *shardapi.OrderState) bool {
	return current.Finalization.Stage == shardapi.FinalizationSequenced && current.Serial == 0 && request.WaitMilliseconds > 0
}

func (s *Shard) readAuthorization(id *shardapi.AuthorizationID) (*shardapi.AuthorizationReply, error) {
	return s.state.Orders.DescribeAuthorization(s.replica.BufferedState(), *id)
}

func (s *Shard) readReplacement(claim *shardapi.ReplacementClaim) (*shardapi.ReplacementReply, error) {
	replacement, err := s.state.Renewals.FindReplacement(s.replica.BufferedState(), claim.Replaced, false)
	return &shardapi.ReplacementReply{ID: replacement}, err
}

// withCachedSources calls next once the orders whose authorizations order reuses have been read, or else fail.
func (s *Shard) withCachedSources(order *shardapi.Order, fail func(error), next func()) {
	s.withCachedOrders(s.state.Orders.ListUncachedSources(order), fail, next)
}

func (s *Shard) withCachedOrders(ids []shardapi.OrderID, fail func(error), next func()) {
	if len(ids) == 0 || s.leader == nil {
		next()
		return
	}
	s.reads.cacheOrders(ids, func(err error) {
		if err != nil {
			fail(err)
			return
		}
		next()
	})
}

// withOrder returns a function that calls synchronize once the order that a request names, and its sources, have been read.
func withOrder[Request any](s *Shard, getID func(*Request) shardapi.OrderID, synchronize func(*Request, func(error))) func(*Request, func(error)) {
	return func(request *Request, done func(error)) {
		id := getID(request)
		s.withCachedOrders(s.state.Orders.ListUncached(id), done, func() {
			s.withCachedOrders(s.state.Orders.ListUncached(id), done, func() { synchronize(request, done) })
		})
	}
}
