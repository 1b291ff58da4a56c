package frontend

import (
	"cmp"
	"net/http"
	"strings"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/blockedkeys"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/frontend/orders"
)

// orderHandler serves the endpoints of orders, authorizations and challenges.
type orderHandler struct {
	urls           urlSet
	view           *cluster.View
	controller     *admission.Controller
	blockedKeys    *blockedkeys.Set
	service        *orders.Service
	authorizations *orders.Authorizations
	polls          *pollScheduler
}

// createOrder implements newOrder (RFC 8555, Section 7.4).
func (h *orderHandler) createOrder(c *requestContext) error {
	if err := h.service.CheckCapacity(c.ctx.Work.Client); err != nil {
		return err
	}
	var request acme.OrderRequest
	if err := c.decodePayload(&request); err != nil {
		return err
	}
	reply, err := h.service.Create(&c.ctx, c.account, &request)
	if err != nil {
		return err
	}
	h.controller.GrantCredit(reply.State.Order.ID, len(reply.State.Order.Identifiers))
	return h.writeOrder(c, http.StatusCreated, reply.State)
}

func (h *orderHandler) serveOrder(c *requestContext) error {
	if err := c.requireEmptyPayload(); err != nil {
		return err
	}
	id, err := c.parseOrderID()
	if err != nil {
		return err
	}
	reply, err := h.service.Fetch(&c.ctx, shardapi.OrderRequest{ID: id})
	if err != nil {
		return err
	}
	state := reply.State
	if state.Finalization.Stage == shardapi.FinalizationNone { // No download depends on this order.
		h.blockedKeys.WaitForConfirmation(&c.ctx)
		if err := cmp.Or(h.blockedKeys.CheckAge(), c.account.CheckStatus(h.blockedKeys)); err != nil {
			return err
		}
	}
	return h.writeOrder(c, http.StatusOK, h.polls.waitInPoll(c, state))
}

// finalizeOrder implements RFC 8555, Section 7.4.
func (h *orderHandler) finalizeOrder(c *requestContext) error {
	var request acme.FinalizeRequest
	if err := c.decodePayload(&request); err != nil {
		return err
	}
	id, err := c.parseOrderID()
	if err != nil {
		return err
	}
	state, err := h.service.Finalize(&c.ctx, c.account, id, request.CSR)
	if err != nil {
		return err
	}
	return h.writeOrder(c, http.StatusOK, state)
}

func (h *orderHandler) writeOrder(c *requestContext, status int, state *shardapi.OrderState) error {
	order := &state.Order
	object := acme.Order{
		Status: state.CurrentStatus(), Expires: state.Expiry().UTC(), Identifiers: order.Identifiers,
		Profile: order.Profile, Replaces: order.Replaces,
		Authorizations: make([]string, len(order.Identifiers)), Finalize: h.urls.formatOrder(pathFinalize, order.ID),
	}
	for i := range object.Authorizations {
		object.Authorizations[i] = h.urls.formatAuthorization(order.AuthorizationID(i))
	}
	switch object.Status {
	case acme.StatusValid:
		h.service.RecordSerial(state)
		object.Certificate = h.urls.formatOrder(pathCertificate, order.ID)
	case acme.StatusProcessing:
		c.response.RetryAfterSeconds = h.polls.schedulePoll(state)
	case acme.StatusInvalid:
		object.Error = describeOrderFailure(state)
	}
	c.response.Location = h.urls.formatOrder(pathOrder, order.ID)
	return c.writeEncoded(status, object.AppendJSON(c.response.BorrowBuffer()))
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

// listOrders implements RFC 8555, Section 7.1.2.1.
func (h *orderHandler) listOrders(c *requestContext) error {
	accountText, cursor, hasCursor := strings.Cut(c.resource, "/")
	if err := c.requireAccountResource(accountText); err != nil {
		return err
	}
	if err := c.requireEmptyPayload(); err != nil {
		return err
	}
	after, ok := shardapi.ParseOrderID(cursor)
	if hasCursor && !ok {
		return call.NewNotFound("page")
	}
	page, err := h.service.List(&c.ctx, c.account.ID, after)
	if err != nil {
		return err
	}
	var list acme.OrderList
	for _, id := range page.Orders {
		list.Orders = append(list.Orders, h.urls.formatOrder(pathOrder, id))
	}
	if page.Last != nil {
		next := h.urls.formatAccount(pathOrderList, c.account.ID) + "/" + page.Last.String()
		c.response.Links = append(c.response.Links, formatLink(next, "next"))
	}
	return c.writeJSON(http.StatusOK, &list)
}
