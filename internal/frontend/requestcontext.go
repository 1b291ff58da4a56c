package frontend

import (
	"bytes"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"errors"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/accounts"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/httpsserver"
	"heliotrope.example/mtca/internal/frontend/jws"
	"heliotrope.example/mtca/internal/rpc"
)

// requestContext is one request and its response.
type requestContext struct {
	*httpsserver.Request
	response *httpsserver.Response
	// ctx is the part that the logic receives.
	ctx call.Context

	// The router and the authenticator set these fields.
	resource string // the path after the endpoint's name and a slash
	payload  []byte
	// lease is that of the account that "kid" names, if that was cached when the request arrived.
	lease   *accounts.Lease
	account *accounts.Account // if a "kid" signed the request
	key     *jws.Key          // the key that signed the request
	// isAccountFetched means that account was read during the request, and not taken from a lease.
	isAccountFetched bool
	// isRepeatedKeyChange means that the request is a key change that has taken effect already.
	isRepeatedKeyChange bool
	// isVerified means that key has signed the request.
	isVerified bool
}

func (c *requestContext) decodePayload(payload any) error {
	if string(c.payload) == "{}" { // as in each request that starts a challenge
		return nil
	}
	if err := json.Unmarshal(c.payload, payload); err != nil {
		return acme.NewProblem(acme.Malformed, "JWS payload is invalid: %.300s", err.Error())
	}
	if jsontext.Value(c.payload).Kind() != '{' { // Unmarshal accepts null.
		return acme.NewProblem(acme.Malformed, "JWS payload is not a JSON object")
	}
	return nil
}

// requireEmptyPayload accepts only POST-as-GET (RFC 8555, Section 6.3).
func (c *requestContext) requireEmptyPayload() error {
	if len(c.payload) != 0 {
		return acme.NewProblem(acme.Malformed, "this resource accepts only POST-as-GET, whose JWS payload is empty")
	}
	return nil
}

func (c *requestContext) requireAccountResource(text string) error {
	id, ok := shardapi.ParseAccountID(text)
	if !ok {
		return call.NewNotFound("account")
	}
	return c.ctx.RequireOwner(id)
}

// parseOrderID returns the order that the request's path names.
func (c *requestContext) parseOrderID() (shardapi.OrderID, error) {
	id, ok := shardapi.ParseOrderID(c.resource)
	if !ok {
		return id, call.NewNotFound("order")
	}
	return id, nil
}

func (c *requestContext) writeJSON(status int, object any) error {
	body := bytes.NewBuffer(c.response.BorrowBuffer())
	if err := json.MarshalWrite(body, object); err != nil {
		return err
	}
	return c.writeEncoded(status, body.Bytes())
}

// writeEncoded responds with the JSON text body. It returns nil, the result of a handler that succeeded.
func (c *requestContext) writeEncoded(status int, body []byte) error {
	c.response.Status, c.response.ContentType, c.response.Body = status, acme.MediaTypeJSON, body
	return nil
}

// toProblem hides the details of internal errors.
func toProblem(err error) *acme.Problem {
	if problem, ok := errors.AsType[*acme.Problem](err); ok {
		return problem
	}
	switch {
	case errors.Is(err, rpc.ErrOverloaded):
		return call.NewUnavailable("issuance is overloaded or lacks a quorum of mirrors")
	case errors.Is(err, rpc.ErrUnavailable):
		return call.NewUnavailable("a part of the service is unavailable")
	}
	return acme.NewProblem(acme.ServerInternal, "internal error")
}
