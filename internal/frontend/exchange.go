package frontend

import (
	"bytes"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/frontend/httpsserver"
	"heliotrope.example/mtca/internal/frontend/jws"
	"heliotrope.example/mtca/internal/rpc"
)

const (
	// holdTimeout is how long a response waits for a final result, so that most clients never poll.
	holdTimeout = 4500 * time.Millisecond
	// responseTimeout bounds all calls that one request makes, and so rides out a failover.
	responseTimeout = 5500 * time.Millisecond
)

// exchange is one request and its response.
type exchange struct {
	*httpsserver.Request
	response  *httpsserver.Response
	startTime time.Time
	gate      *admission.Controller

	// The router and the authentication set these fields.
	resource string // the path after the endpoint's name and a slash
	payload  []byte
	// lease is that of the account that "kid" names, if that was cached when the request arrived.
	lease   *accountLease
	account *account // if a "kid" signed the request
	key     *jws.Key // the key that signed the request
	work    admission.Work
	// isAccountFetched means that account was read during the request, and not taken from a lease.
	isAccountFetched bool
	// isRepeatedKeyChange means that the request is a key change that has taken effect already.
	isRepeatedKeyChange bool

	// isVerified means that key has signed the request. Handlers set subject.
	isVerified bool
	subject    auditSubject

	// hasDeferredJob is set once a job of this request has found no slot.
	hasDeferredJob bool
}

// getTimeout returns the time left for calls.
func (e *exchange) getTimeout() time.Duration { return responseTimeout - time.Since(e.startTime) }

// getHoldTime returns the time left for waiting on a final result.
func (e *exchange) getHoldTime() time.Duration { return holdTimeout - time.Since(e.startTime) }

func (e *exchange) decodePayload(payload any) error {
	if string(e.payload) == "{}" { // as in each request that starts a challenge
		return nil
	}
	if err := json.Unmarshal(e.payload, payload); err != nil {
		return acme.NewProblem(acme.Malformed, "JWS payload is invalid: %.300s", err.Error())
	}
	if jsontext.Value(e.payload).Kind() != '{' { // Unmarshal accepts null.
		return acme.NewProblem(acme.Malformed, "JWS payload is not a JSON object")
	}
	return nil
}

// requireEmptyPayload accepts only POST-as-GET (RFC 8555, Section 6.3).
func (e *exchange) requireEmptyPayload() error {
	if len(e.payload) != 0 {
		return acme.NewProblem(acme.Malformed, "this resource accepts only POST-as-GET, whose JWS payload is empty")
	}
	return nil
}

func (e *exchange) writeJSON(status int, object any) error {
	body := bytes.NewBuffer(e.response.BorrowBuffer())
	if err := json.MarshalWrite(body, object); err != nil {
		return err
	}
	return e.writeEncoded(status, body.Bytes())
}

// writeEncoded responds with the JSON text body. It returns nil, the result of a handler that succeeded.
func (e *exchange) writeEncoded(status int, body []byte) error {
	e.response.Status, e.response.ContentType, e.response.Body = status, acme.MediaTypeJSON, body
	return nil
}

func newNotFound(object string) *acme.Problem {
	return acme.NewProblem(acme.Malformed, "%s not found", object).WithStatus(http.StatusNotFound)
}

// sampleRetryAfterSeconds spreads Retry-After, so that refused clients do not return together.
func sampleRetryAfterSeconds() int { return 2 + rand.IntN(4) }

func newUnavailable(detail string) *acme.Problem {
	problem := acme.NewProblem(acme.ServerInternal, "%s; retry later", detail).WithStatus(http.StatusServiceUnavailable)
	problem.RetryAfterSeconds = sampleRetryAfterSeconds()
	return problem
}

// toProblem hides the details of internal errors.
func toProblem(err error) *acme.Problem {
	if problem, ok := errors.AsType[*acme.Problem](err); ok {
		return problem
	}
	switch {
	case errors.Is(err, rpc.ErrOverloaded):
		return newUnavailable("issuance is overloaded or lacks a quorum of mirrors")
	case errors.Is(err, rpc.ErrUnavailable):
		return newUnavailable("a part of the service is unavailable")
	}
	return acme.NewProblem(acme.ServerInternal, "internal error")
}
