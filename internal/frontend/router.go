package frontend

import (
	"encoding/json/jsontext"
	"encoding/json/v2"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/frontend/httpsserver"
	"heliotrope.example/mtca/internal/frontend/jws"
	"heliotrope.example/mtca/internal/publichttp"
	"heliotrope.example/mtca/internal/workerpool"
)

// signer says who may sign the requests of an endpoint.
type signer uint8

const (
	signerNone    signer = 0 // GET and HEAD
	signerAccount signer = 1 << iota
	signerKey
	// signerReplacedKey is the previous key of an account, in a repetition of the key change that replaced it.
	signerReplacedKey
)

type endpoint struct {
	handle      func(*Frontend, *exchange) error
	signer      signer
	hasResource bool
	class       class
	// allowsStaleKeys marks a resource that is served with an outdated list of blocked keys, so that certificates can be
	// downloaded while the sequencer is down. It must be public, or part of such a download.
	allowsStaleKeys bool
	// isPage marks a resource for a browser, whose POST has no JWS.
	isPage bool
}

var endpoints = map[string]endpoint{
	pathDirectory:     {handle: (*Frontend).serveDirectory, class: classStatic, allowsStaleKeys: true},
	pathNewNonce:      {handle: (*Frontend).serveNonce, class: classStatic, allowsStaleKeys: true},
	pathRenewalInfo:   {handle: (*Frontend).serveRenewalInfo, hasResource: true, class: classLookup, allowsStaleKeys: true},
	pathNewAccount:    {handle: (*Frontend).createAccount, signer: signerKey},
	pathAccount:       {handle: (*Frontend).serveAccount, signer: signerAccount, hasResource: true},
	pathKeyChange:     {handle: (*Frontend).changeKey, signer: signerAccount | signerReplacedKey},
	pathOrderList:     {handle: (*Frontend).listOrders, signer: signerAccount, hasResource: true},
	pathNewOrder:      {handle: (*Frontend).createOrder, signer: signerAccount, class: classNewOrder},
	pathOrder:         {handle: (*Frontend).serveOrder, signer: signerAccount, hasResource: true, class: classOrderStep, allowsStaleKeys: true},
	pathAuthorization: {handle: (*Frontend).serveAuthorization, signer: signerAccount, hasResource: true, class: classAuthorizationStep},
	pathChallenge:     {handle: (*Frontend).serveChallenge, signer: signerAccount, hasResource: true, class: classAuthorizationStep},
	pathFinalize:      {handle: (*Frontend).finalizeOrder, signer: signerAccount, hasResource: true, class: classOrderStep},
	pathCertificate:   {handle: (*Frontend).serveCertificate, signer: signerAccount, hasResource: true, class: classOrderStep, allowsStaleKeys: true},
	pathLandmark:      {handle: (*Frontend).serveLandmarkCertificate, signer: signerAccount, hasResource: true, class: classLandmark, allowsStaleKeys: true},
	pathRevoke:        {handle: (*Frontend).revokeCertificate, signer: signerAccount | signerKey, class: classRevocation},
	pathResume:        {handle: (*Frontend).serveResumePage, hasResource: true, class: classLookup, isPage: true},
}

// Serve is an httpsserver.Handler.
func (f *Frontend) Serve(request *httpsserver.Request, response *httpsserver.Response) {
	e := &exchange{Request: request, response: response, startTime: time.Now().Add(-request.WaitTime), gate: f.gate}
	e.Path = publichttp.TrimBasePath(e.Path, f.config.BaseURL)
	path, _, _ := strings.Cut(e.Path, "?") // No resource has parameters.
	name, resource, hasResource := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	name, e.resource = path[:min(len(name)+1, len(path))], resource
	target, found := endpoints[name]

	var err error
	switch {
	case e.ErrorStatus != 0:
		name, err = "", describeUnreadableRequest(e.ErrorStatus)
	case !found || target.hasResource != hasResource:
		name, err = "", newNotFound("resource")
	default:
		err = workerpool.CatchPanic(func() error { return f.dispatch(e, target) })
	}
	if err != nil {
		f.writeError(e, err)
		f.recordRejection(e, toProblem(err))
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
	case http.StatusServiceUnavailable:
		return newUnavailable("the service is overloaded")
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
	case e.Method == http.MethodPost && target.class == classNewOrder && f.isBacklogFull():
		f.rejectForFullBacklog(e)
		return nil
	case e.Method == http.MethodPost && target.isPage:
	case e.Method == http.MethodPost:
		if message, err = parseRequest(e); err != nil {
			return err
		}
	case e.Method == http.MethodOptions:
		e.response.Status, e.response.Allow, e.response.IsPreflight = http.StatusNoContent, target.listMethods(), true
		return nil
	case target.signer != signerNone || e.Method != http.MethodGet && e.Method != http.MethodHead:
		e.response.Allow = target.listMethods()
		return acme.NewProblem(acme.Malformed, "method %.16q is not allowed", e.Method).WithStatus(http.StatusMethodNotAllowed)
	case target.class == classStatic:
		return target.handle(f, e)
	}

	// The directory and nonces do not depend on the time.
	if (target.signer != signerNone || target.hasResource) && f.config.Clock.CheckClock() != nil {
		return newUnavailable("this server's clock is not confirmed")
	}

	f.describeWork(e, target.class, message)
	if !f.gate.Wait(&e.work) {
		f.rejectOverloaded(e, target.class)
		return nil
	}
	e.IsAdmitted = true
	slot, ok := f.requestSlots.Acquire(e.work.Client, e.work.Size)
	if !ok {
		return newUnavailable("too many requests are in progress")
	}
	defer slot.Release()
	if e.work.IsOrder {
		f.gate.BeginOrder(e.work.Client)
		defer f.gate.EndOrder(e.work.Client)
	}

	if message != nil {
		if !target.allowsStaleKeys { // The wait precedes the account's lease, which is shorter.
			f.blockedKeys.waitForConfirmation(e)
		}
		if err := f.authenticate(e, message, target); err != nil {
			return err
		}
	}
	if err := target.handle(f, e); err != nil {
		return err
	}
	f.gate.ConfirmStep(&e.work) // An order from f.recent does not pass requireOwner.
	return nil
}

// rejectOverloaded allocates nothing, because an overloaded frontend refuses most requests.
func (f *Frontend) rejectOverloaded(e *exchange, requestClass class) {
	if requestClass == classLandmark {
		e.postponeDownload(overloadDelaySeconds, overloadDelaySeconds)
		return
	}
	e.response.Status, e.response.ContentType = http.StatusServiceUnavailable, acme.MediaTypeProblem
	e.response.RetryAfterSeconds, e.response.Body = e.work.SelectRetryAfter(time.Since(e.startTime), rand.Uint32()), f.overloadedBody
}

func (target endpoint) listMethods() string {
	if target.signer != signerNone {
		return "POST"
	}
	return "GET, HEAD, POST"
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
