package frontend

import (
	"cmp"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"net/http"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/frontend/httpsserver"
	"heliotrope.example/mtca/internal/frontend/jws"
	"heliotrope.example/mtca/internal/frontend/quota"
)

// maxRequestCount bounds the requests in progress. Held responses make up most of them.
const maxRequestCount = 100_000

// signer says who may sign the requests of an endpoint.
type signer uint8

const (
	signerNone    signer = 0 // GET and HEAD
	signerAccount signer = 1 << iota
	signerKey
)

type endpoint struct {
	handle      func(*Frontend, *exchange) error
	signer      signer
	hasResource bool
	// startsWork marks the requests that an overloaded frontend sheds.
	startsWork bool
}

var endpoints = map[string]endpoint{
	pathDirectory:     {handle: (*Frontend).serveDirectory},
	pathNewNonce:      {handle: (*Frontend).serveNonce},
	pathRenewalInfo:   {handle: (*Frontend).serveRenewalInfo, hasResource: true, startsWork: true},
	pathNewAccount:    {handle: (*Frontend).createAccount, signer: signerKey, startsWork: true},
	pathAccount:       {handle: (*Frontend).serveAccount, signer: signerAccount, hasResource: true},
	pathKeyChange:     {handle: (*Frontend).changeKey, signer: signerAccount},
	pathOrderList:     {handle: (*Frontend).listOrders, signer: signerAccount, hasResource: true, startsWork: true},
	pathNewOrder:      {handle: (*Frontend).createOrder, signer: signerAccount, startsWork: true},
	pathOrder:         {handle: (*Frontend).serveOrder, signer: signerAccount, hasResource: true},
	pathAuthorization: {handle: (*Frontend).serveAuthorization, signer: signerAccount, hasResource: true},
	pathChallenge:     {handle: (*Frontend).serveChallenge, signer: signerAccount, hasResource: true},
	pathFinalize:      {handle: (*Frontend).finalizeOrder, signer: signerAccount, hasResource: true},
	pathCertificate:   {handle: (*Frontend).serveCertificate, signer: signerAccount, hasResource: true},
	pathLandmark:      {handle: (*Frontend).serveLandmarkCertificate, signer: signerAccount, hasResource: true},
	pathRevoke:        {handle: (*Frontend).revokeCertificate, signer: signerAccount | signerKey},
}

// Serve is an httpsserver.Handler.
func (f *Frontend) Serve(request *httpsserver.Request, response *httpsserver.Response) {
	e := &exchange{Request: request, response: response, startTime: time.Now()}
	name, resource, hasResource := strings.Cut(strings.TrimPrefix(e.Path, "/"), "/")
	name, e.resource = e.Path[:min(len(name)+1, len(e.Path))], resource
	target, found := endpoints[name]

	var err error
	switch {
	case e.ErrorStatus != 0:
		name, err = "", describeUnreadableRequest(e.ErrorStatus)
	case !found || target.hasResource != hasResource:
		name, err = "", newNotFound("resource")
	default:
		err = f.dispatch(e, target)
	}
	if err != nil {
		f.writeError(e, err)
	}
	if name != pathDirectory {
		e.response.Links = append(e.response.Links, f.directoryLink)
	}
	if e.Method == http.MethodPost || name == pathNewNonce || e.response.Status >= http.StatusBadRequest {
		e.response.Nonce = f.nonces.Issue().String()
		e.response.CacheControl = "no-store"
	}
	f.metrics.observeRequest(name, e)
}

func describeUnreadableRequest(status int) *acme.Problem {
	problem := acme.NewProblem(acme.Malformed, "request is not valid HTTP")
	switch status {
	case http.StatusRequestEntityTooLarge:
		problem = acme.NewProblem(acme.Malformed, "request body exceeds %d bytes", httpsserver.MaxBodySize)
	case http.StatusRequestHeaderFieldsTooLarge:
		problem = acme.NewProblem(acme.Malformed, "request header exceeds %d bytes", httpsserver.MaxHeaderSize)
	case http.StatusRequestTimeout:
		problem = acme.NewProblem(acme.Malformed, "request did not arrive completely within %v", httpsserver.ReadTimeout)
	}
	return problem.WithStatus(status)
}

func (f *Frontend) dispatch(e *exchange, target endpoint) (err error) {
	var message *jws.Message
	switch {
	case e.Method == http.MethodPost:
		if message, err = parseRequest(e); err != nil {
			return err
		}
	case target.signer != signerNone:
		return e.refuseMethod("POST")
	case e.Method != http.MethodGet && e.Method != http.MethodHead:
		return e.refuseMethod("GET, HEAD, POST")
	}

	// The directory and nonces do not depend on the time.
	if (target.signer != signerNone || target.hasResource) && f.config.Clock.CheckClock() != nil {
		return newUnavailable("this server's clock is not confirmed")
	}

	// Admission precedes the signature check, so that a refusal is cheap.
	var client string
	if message != nil && message.Header.KeyID != "" {
		client = message.Header.KeyID
	} else {
		client = quota.FormatAddress(e.Address)
	}
	if target.startsWork && !f.gate.AdmitRequest(client) {
		f.refuseOverloaded(e)
		return nil
	}
	slot, ok := f.requestSlots.Acquire(client)
	if !ok {
		return newUnavailable("too many requests are in progress")
	}
	defer slot.Release()

	if message != nil {
		// An endpoint for GET accepts POST-as-GET too (RFC 8555, Section 6.3).
		if err := f.authenticate(e, message, cmp.Or(target.signer, signerAccount)); err != nil {
			return err
		}
	}
	return target.handle(f, e)
}

// refuseOverloaded allocates nothing, because an overloaded frontend refuses most requests.
func (f *Frontend) refuseOverloaded(e *exchange) {
	e.response.Status, e.response.ContentType = http.StatusServiceUnavailable, acme.MediaTypeProblem
	e.response.RetryAfterSeconds, e.response.Body = drawRetryAfterSeconds(), f.overloadedBody
}

func (e *exchange) refuseMethod(allowed string) error {
	e.response.Allow = allowed
	return acme.NewProblem(acme.Malformed, "method %.16q is not allowed", e.Method).WithStatus(http.StatusMethodNotAllowed)
}

func (f *Frontend) writeError(e *exchange, err error) {
	problem := toProblem(err)
	if problem.Status == http.StatusInternalServerError {
		f.config.Logger.Error("request failed", "path", e.Path, "error", err)
	} else {
		f.config.Logger.Debug("request refused", "path", e.Path, "error", err)
	}
	e.response.Status, e.response.ContentType = problem.Status, acme.MediaTypeProblem
	e.response.RetryAfterSeconds = problem.RetryAfterSeconds
	if problem.Status == http.StatusServiceUnavailable {
		e.response.RetryAfterSeconds = max(problem.RetryAfterSeconds, 1)
	}
	e.response.Body = marshalProblem(problem)
}

func marshalProblem(problem *acme.Problem) []byte {
	// With invalid UTF-8 allowed, a Problem always has an encoding.
	encoded, _ := json.Marshal(problem, jsontext.AllowInvalidUTF8(true))
	return encoded
}

func (f *Frontend) serveDirectory(e *exchange) error {
	e.response.Status, e.response.ContentType = http.StatusOK, acme.MediaTypeJSON
	e.response.CacheControl = "public, max-age=0, no-cache"
	e.response.Body = f.settings.Load().directory
	return nil
}

// serveNonce implements RFC 8555, Section 7.2. Frontend.Serve adds the nonce.
func (f *Frontend) serveNonce(e *exchange) error {
	e.response.Status = http.StatusOK
	if e.Method == http.MethodGet {
		e.response.Status = http.StatusNoContent
	}
	return nil
}
