package frontend

import (
	"encoding/json/jsontext"
	"encoding/json/v2"
	"net/http"
	"strings"

	"heliotrope.example/mtca/internal/acme"
)

// maxRequestCount bounds the requests in progress. Held responses make up most of them.
const maxRequestCount = 50_000

// signer says who may sign the requests of an endpoint.
type signer uint8

const (
	signerNone    signer = 0 // GET and HEAD
	signerAccount signer = 1 << iota
	signerKey
)

type endpoint struct {
	signer      signer
	hasResource bool
	handle      func(*Frontend, *exchange) error
}

var endpoints = map[string]endpoint{
	pathDirectory:     {signerNone, false, (*Frontend).serveDirectory},
	pathNewNonce:      {signerNone, false, (*Frontend).serveNonce},
	pathRenewalInfo:   {signerNone, true, (*Frontend).serveRenewalInfo},
	pathNewAccount:    {signerKey, false, (*Frontend).createAccount},
	pathAccount:       {signerAccount, true, (*Frontend).serveAccount},
	pathKeyChange:     {signerAccount, false, (*Frontend).changeKey},
	pathOrderList:     {signerAccount, true, (*Frontend).listOrders},
	pathNewOrder:      {signerAccount, false, (*Frontend).createOrder},
	pathOrder:         {signerAccount, true, (*Frontend).serveOrder},
	pathAuthorization: {signerAccount, true, (*Frontend).serveAuthorization},
	pathChallenge:     {signerAccount, true, (*Frontend).serveChallenge},
	pathFinalize:      {signerAccount, true, (*Frontend).finalizeOrder},
	pathCertificate:   {signerAccount, true, (*Frontend).serveCertificate},
	pathLandmark:      {signerAccount, true, (*Frontend).serveLandmarkCertificate},
	pathRevoke:        {signerAccount | signerKey, false, (*Frontend).revokeCertificate},
}

// serve fills in e.response.
func (f *Frontend) serve(e *exchange) {
	name, resource, hasResource := strings.Cut(strings.TrimPrefix(e.path, "/"), "/")
	name, e.resource = e.path[:min(len(name)+1, len(e.path))], resource
	target, found := endpoints[name]

	var err error
	switch requestCount := f.requestCount.Add(1); {
	case !found || target.hasResource != hasResource:
		name, err = "", newNotFound("resource")
	case requestCount > maxRequestCount || name == pathNewOrder && requestCount > maxRequestCount/2:
		err = newUnavailable("too many requests are in progress")
	default:
		err = f.dispatch(e, target)
	}
	f.requestCount.Add(-1)

	if err != nil {
		f.writeError(e, err)
	}
	if e.method == http.MethodPost || name == pathNewNonce {
		e.response.nonce = f.nonces.Issue().String()
		e.response.cacheControl = "no-store"
	}
	f.metrics.observeRequest(name, e)
}

func (f *Frontend) dispatch(e *exchange, target endpoint) error {
	isRead := e.method == http.MethodGet || e.method == http.MethodHead
	switch {
	case target.signer == signerNone && isRead:
		return target.handle(f, e)
	case e.method != http.MethodPost:
		e.response.allow = http.MethodPost
		if target.signer == signerNone {
			e.response.allow = "GET, HEAD, POST"
		}
		return acme.NewProblem(acme.Malformed, "method %.16q is not allowed", e.method).WithStatus(http.StatusMethodNotAllowed)
	case target.signer == signerNone: // These accept POST-as-GET too (RFC 8555, Section 6.3).
		target.signer = signerAccount
	}
	if err := f.authenticate(e, target.signer); err != nil {
		return err
	}
	return target.handle(f, e)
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
