package frontend

import (
	"cmp"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"net/http"
	"strings"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/frontend/jws"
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

// serve fills in e.response.
func (f *Frontend) serve(e *exchange) {
	name, resource, hasResource := strings.Cut(strings.TrimPrefix(e.path, "/"), "/")
	name, e.resource = e.path[:min(len(name)+1, len(e.path))], resource
	target, found := endpoints[name]

	if !found || target.hasResource != hasResource {
		name = ""
		f.writeError(e, newNotFound("resource"))
	} else if err := f.dispatch(e, target); err != nil {
		f.writeError(e, err)
	}
	if e.method == http.MethodPost || name == pathNewNonce {
		e.response.nonce = f.nonces.Issue().String()
		e.response.cacheControl = "no-store"
	}
	f.metrics.observeRequest(name, e)
}

func (f *Frontend) dispatch(e *exchange, target endpoint) (err error) {
	var message *jws.Message
	switch {
	case e.method == http.MethodPost:
		if message, err = parseRequest(e); err != nil {
			return err
		}
	case target.signer != signerNone:
		return e.refuseMethod("POST")
	case e.method != http.MethodGet && e.method != http.MethodHead:
		return e.refuseMethod("GET, HEAD, POST")
	}

	// Admission precedes the signature check, so that a refusal is cheap.
	var client string
	if message != nil && message.Header.KeyID != "" {
		client = message.Header.KeyID
	} else {
		client = formatAddressSubject(e.address)
	}
	if target.startsWork && !f.gate.Admit(client) {
		return newUnavailable("the service is overloaded")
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

func (e *exchange) refuseMethod(allowed string) error {
	e.response.allow = allowed
	return acme.NewProblem(acme.Malformed, "method %.16q is not allowed", e.method).WithStatus(http.StatusMethodNotAllowed)
}

func (f *Frontend) writeError(e *exchange, err error) {
	problem := toProblem(err)
	if problem.Status == http.StatusInternalServerError {
		f.config.Logger.Error("request failed", "path", e.path, "error", err)
	} else {
		f.config.Logger.Debug("request refused", "path", e.path, "error", err)
	}
	e.response.status, e.response.contentType = problem.Status, acme.MediaTypeProblem
	e.response.retryAfterSeconds = problem.RetryAfterSeconds
	if problem.Status == http.StatusServiceUnavailable {
		e.response.retryAfterSeconds = max(problem.RetryAfterSeconds, 1)
	}
	// With invalid UTF-8 allowed, a Problem always has an encoding.
	e.response.body, _ = json.Marshal(problem, jsontext.AllowInvalidUTF8(true))
}

func (f *Frontend) serveDirectory(e *exchange) error {
	e.response.status, e.response.contentType = http.StatusOK, acme.MediaTypeJSON
	e.response.cacheControl = "public, max-age=0, no-cache"
	e.response.body = f.settings.Load().directory
	return nil
}

// serveNonce implements RFC 8555, Section 7.2. Frontend.serve adds the nonce.
func (f *Frontend) serveNonce(e *exchange) error {
	e.response.status = http.StatusOK
	if e.method == http.MethodGet {
		e.response.status = http.StatusNoContent
	}
	return nil
}
