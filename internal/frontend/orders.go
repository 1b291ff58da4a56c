package frontend

import (
	"cmp"
	"crypto/rand"
	"errors"
	"net/http"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
)

// createOrder implements newOrder (RFC 8555, Section 7.4).
func (f *Frontend) createOrder(e *exchange) error {
	if !f.validationSlots.HasRoom(e.work.Client) || !f.finalizationSlots.HasRoom(e.work.Client) {
		return newTooManyJobsProblem()
	}
	var request acme.OrderRequest
	if err := e.decodePayload(&request); err != nil {
		return err
	}
	e.subject.identifiers = request.Identifiers
	if request.NotBefore != "" || request.NotAfter != "" {
		return acme.NewProblem(acme.Malformed, `"notBefore" and "notAfter" are not supported; choose a "profile" instead`)
	}
	settings, err := f.getIssuanceSettings()
	if err != nil {
		return err
	}
	identifiers, problem := settings.Policy.CheckIdentifiers(request.Profile, request.Identifiers)
	if problem != nil {
		return problem
	}
	if err := f.checkPauses(e, identifiers); err != nil {
		return err
	}
	order := shardapi.Order{Account: e.account.ID, Identifiers: identifiers, Profile: request.Profile, Replaces: request.Replaces}
	createdAt := f.config.Clock.Now().Add(-time.Since(e.startTime)) // The wait for admission counts as latency.
	shard, working := settings.quota.SelectShard(shardapi.PlaceByName(identifiers[0]), settings.OrderShardCount)
	order.ID, order.IsDiverted, order.WorkingShards = shardapi.NewOrderID(shard, createdAt), working != nil, working
	if err := f.checkIssuer(settings, &order); err != nil {
		return err
	}
	rand.Read(order.TokenSeed[:])
	reply, err := f.storeNewOrder(e, &order)
	if err != nil {
		return err
	}
	if reply.IsEstablished {
		raiseCount(&f.establishedShardCount, int64(order.ID.Shard())+1)
	}
	f.recent.put(reply.State, nil)
	f.gate.GrantCredit(reply.State.Order.ID, len(identifiers))
	if reply.Congested {
		f.gate.ReportCongestion()
	}
	return f.writeOrder(e, http.StatusCreated, reply.State)
}

// fetchOrder returns the order in the request's path, which the request's account must own.
func (f *Frontend) fetchOrder(e *exchange, request shardapi.OrderRequest) (*shardapi.OrderReply, error) {
	var ok bool
	request.ID, ok = shardapi.ParseOrderID(e.resource)
	shard := f.getShard(request.ID.Shard())
	if !ok || shard == nil {
		return nil, newNotFound("order")
	}
	reply, err := shardapi.GetOrder.Call(shard, &request, e.getTimeout())
	if err != nil {
		return nil, err
	}
	if reply.State == nil {
		return nil, newNotFound("order")
	}
	return reply, e.requireOwner(reply.State.Order.Account)
}

func (f *Frontend) serveOrder(e *exchange) error {
	if err := e.requireEmptyPayload(); err != nil {
		return err
	}
	reply, err := f.fetchOrder(e, shardapi.OrderRequest{})
	if err != nil {
		return err
	}
	state := reply.State
	if state.Finalization.Stage == shardapi.FinalizationNone { // No download depends on this order.
		f.blockedKeys.waitForConfirmation(e)
		if err := cmp.Or(f.CheckBlockedKeys(), f.checkAccountStatus(e.account)); err != nil {
			return err
		}
	}
	return f.writeOrder(e, http.StatusOK, f.holdPoll(e, state))
}

// holdOrder resumes the checks that were started for an order, and waits for them and for the
// certification until the hold time ends. A poll is never refused: after an error it returns the
// last state that it read.
func (f *Frontend) holdOrder(e *exchange, state *shardapi.OrderState) *shardapi.OrderState {
	for e.getHoldTime() > 0 {
		var reply *shardapi.OrderReply
		var err error
		switch status := state.CurrentStatus(); {
		case status == acme.StatusProcessing && state.Finalization.Stage == shardapi.FinalizationStarted:
			reply, err = f.newFinalizationJob(e, state, state.Finalization.PublicKeyInfo, nil).start(f, e)()
			if errors.Is(err, errJobRunning) {
				reply, err = f.fetchOrder(e, shardapi.OrderRequest{})
			}
		case status == acme.StatusProcessing && f.waitForBacklog(e, state):
			reply, err = f.fetchOrder(e, shardapi.OrderRequest{WaitMilliseconds: e.getWaitMilliseconds()})
		case status == acme.StatusPending && f.resumeValidations(e, state):
			reply, err = f.fetchOrder(e, shardapi.OrderRequest{})
		default:
			return state
		}
		if err != nil {
			break
		}
		state = reply.State
	}
	return state
}

// getWaitMilliseconds returns how long a shard may hold one reply.
func (e *exchange) getWaitMilliseconds() uint16 {
	return uint16(max(min(e.getHoldTime(), shardapi.MaxWait).Milliseconds(), 1))
}

// resumeValidations reports whether the order had started validations, and all of them ran or are running.
func (f *Frontend) resumeValidations(e *exchange, state *shardapi.OrderState) bool {
	var waits []func() (*shardapi.AuthorizationReply, error)
	for i := range state.Validations {
		if started := &state.Validations[i]; isValidationRunning(&state.Order, started, state.GetTime()) {
			resumed := f.newValidationJob(e, &state.Order, state.Order.AuthorizationID(i), state.Order.Identifiers[i], *started)
			waits = append(waits, resumed.start(f, e))
		}
	}
	for _, wait := range waits {
		if _, err := wait(); err != nil && !errors.Is(err, errJobRunning) || e.getHoldTime() <= 0 {
			e.response.RetryAfterSeconds = 1
			return false
		}
	}
	return len(waits) > 0
}

func (f *Frontend) writeOrder(e *exchange, status int, state *shardapi.OrderState) error {
	order := &state.Order
	object := acme.Order{
		Status: state.CurrentStatus(), Expires: state.Expiry().UTC(), Identifiers: order.Identifiers,
		Profile: order.Profile, Replaces: order.Replaces,
		Authorizations: make([]string, len(order.Identifiers)), Finalize: f.urls.formatOrder(pathFinalize, order.ID),
	}
	for i := range object.Authorizations {
		object.Authorizations[i] = f.urls.formatAuthorization(order.AuthorizationID(i))
	}
	switch object.Status {
	case acme.StatusValid:
		f.recent.updateSerial(state)
		object.Certificate = f.urls.formatOrder(pathCertificate, order.ID)
	case acme.StatusProcessing:
		e.response.RetryAfterSeconds = f.schedulePoll(state)
	case acme.StatusInvalid:
		object.Error = describeOrderFailure(state)
	}
	e.response.Location = f.urls.formatOrder(pathOrder, order.ID)
	return e.writeEncoded(status, object.AppendJSON(e.response.BorrowBuffer()))
}

// describeOrderFailure returns the cause of an invalid order.
func describeOrderFailure(state *shardapi.OrderState) *acme.Problem {
	if state.Finalization.Problem != nil {
		return state.Finalization.Problem
	}
	var problems []*acme.Problem
	for i := range state.Validations {
		if failure := state.Validations[i].Problem; failure != nil {
			problem := *failure
			problem.Identifier = &state.Order.Identifiers[i]
			problems = append(problems, &problem)
		}
	}
	if len(problems) == 0 {
		return acme.NewProblem(acme.Unauthorized, "the order has expired, or one of its authorizations has expired or was deactivated")
	}
	return acme.CombineProblems(problems)
}

// listOrders implements RFC 8555, Section 7.1.2.1. It lists shard after shard.
func (f *Frontend) listOrders(e *exchange) error {
	accountText, cursor, hasCursor := strings.Cut(e.resource, "/")
	if err := e.requireAccountResource(accountText); err != nil {
		return err
	}
	if err := e.requireEmptyPayload(); err != nil {
		return err
	}
	after, ok := shardapi.ParseOrderID(cursor)
	if hasCursor && !ok {
		return newNotFound("page")
	}
	var list acme.OrderList
	for shard := after.Shard(); f.getShard(shard) != nil; shard++ {
		page, err := shardapi.ListOrders.Call(f.getShard(shard), &shardapi.ListOrdersRequest{Account: e.account.ID, After: after}, f.getShardTimeout(e, shard))
		if errors.Is(err, rpc.ErrUnavailable) && f.isUnusedStandby(shard) {
			break
		}
		if err != nil {
			return err
		}
		for _, id := range page.Orders {
			list.Orders = append(list.Orders, f.urls.formatOrder(pathOrder, id))
		}
		if page.Last != nil {
			next := f.urls.formatAccount(pathOrderList, e.account.ID) + "/" + page.Last.String()
			e.response.Links = append(e.response.Links, formatLink(next, "next"))
			break
		}
		after = shardapi.OrderID{}
	}
	return e.writeJSON(http.StatusOK, &list)
}
