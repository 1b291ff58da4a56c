package frontend

import (
	"encoding/json/jsontext"
	"encoding/json/v2"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/frontend/call"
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
	handle      func(*requestContext) error
	signer      signer
	hasResource bool
	class       class
	// allowsStaleKeys marks a resource that is served with an outdated list of blocked keys, so that certificates can be
	// downloaded while the sequencer is down. It must be public, or part of such a download.
	allowsStaleKeys bool
	// isPage marks a resource for a browser, whose POST has no JWS.
	isPage bool
}

// listEndpoints returns the endpoints by the first segment of their path.
func (f *Frontend) listEndpoints() map[string]endpoint {
	return map[string]endpoint{
		pathDirectory:     {handle: f.serveDirectory, class: classStatic, allowsStaleKeys: true},
		pathNewNonce:      {handle: f.serveNonce, class: classStatic, allowsStaleKeys: true},
		pathRenewalInfo:   {handle: f.certificateHandler.serveRenewalInfo, hasResource: true, class: classLookup, allowsStaleKeys: true},
		pathNewAccount:    {handle: f.accountHandler.createAccount, signer: signerKey},
		pathAccount:       {handle: f.accountHandler.serveAccount, signer: signerAccount, hasResource: true},
		pathKeyChange:     {handle: f.accountHandler.changeKey, signer: signerAccount | signerReplacedKey},
		pathOrderList:     {handle: f.orderHandler.listOrders, signer: signerAccount, hasResource: true},
		pathNewOrder:      {handle: f.orderHandler.createOrder, signer: signerAccount, class: classNewOrder},
		pathOrder:         {handle: f.orderHandler.serveOrder, signer: signerAccount, hasResource: true, class: classOrderStep, allowsStaleKeys: true},
		pathAuthorization: {handle: f.orderHandler.serveAuthorization, signer: signerAccount, hasResource: true, class: classAuthorizationStep},
		pathChallenge:     {handle: f.orderHandler.serveChallenge, signer: signerAccount, hasResource: true, class: classAuthorizationStep},
		pathFinalize:      {handle: f.orderHandler.finalizeOrder, signer: signerAccount, hasResource: true, class: classOrderStep},
		pathCertificate:   {handle: f.certificateHandler.serveCertificate, signer: signerAccount, hasResource: true, class: classOrderStep, allowsStaleKeys: true},
		pathLandmark:      {handle: f.certificateHandler.serveLandmarkCertificate, signer: signerAccount, hasResource: true, class: classLandmark, allowsStaleKeys: true},
		pathRevoke:        {handle: f.certificateHandler.revokeCertificate, signer: signerAccount | signerKey, class: classRevocation},
		pathResume:        {handle: f.accountHandler.serveResumePage, hasResource: true, class: classLookup, isPage: true},
	}
}

// Serve is an httpsserver.Handler.
func (f *Frontend) Serve(request *httpsserver.Request, response *httpsserver.Response) {
	request.Path = publichttp.TrimBasePath(request.Path, f.config.BaseURL)
	c := &requestContext{Request: request, response: response, ctx: call.Context{
		StartTime: time.Now().Add(-request.WaitTime), InputWaitTime: request.WaitTime,
		Address: request.Address, Action: request.Path, Admission: f.controller,
	}}
	path, _, _ := strings.Cut(c.Path, "?") // No resource has parameters.
	name, resource, hasResource := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	name = path[:min(len(name)+1, len(path))]
	c.resource = resource
	target, found := f.endpoints[name]

	var err error
	switch {
	case c.ErrorStatus != 0:
		name, err = "", describeUnreadableRequest(c.ErrorStatus)
	case !found || target.hasResource != hasResource:
		name, err = "", call.NewNotFound("resource")
	default:
		err = workerpool.CatchPanic(func() error { return f.dispatch(c, target) })
	}
	if err != nil {
		f.writeError(c, err)
		f.recordRejection(c, toProblem(err))
	}
	if name != pathDirectory {
		c.response.Links = append(c.response.Links, f.directoryLink)
	}
	if c.Method == http.MethodPost || name == pathNewNonce || c.response.Status >= http.StatusBadRequest {
		c.response.Nonce = f.authenticator.nonces.Issue().String()
		c.response.CacheControl = "no-store"
	}
	f.metrics.observeRequest(name, c)
}

func describeUnreadableRequest(status int) *acme.Problem {
	problem := acme.NewProblem(acme.Malformed, "request is not valid HTTP")
	switch status {
	case http.StatusServiceUnavailable:
		return call.NewUnavailable("the service is overloaded")
	case http.StatusRequestEntityTooLarge:
		problem = acme.NewProblem(acme.Malformed, "request body exceeds %d bytes", httpsserver.MaxBodySize)
	case http.StatusRequestHeaderFieldsTooLarge:
		problem = acme.NewProblem(acme.Malformed, "request header exceeds %d bytes", httpsserver.MaxHeaderSize)
	case http.StatusRequestTimeout:
		problem = acme.NewProblem(acme.Malformed, "request did not arrive completely within %v", httpsserver.ReadTimeout)
	}
	return problem.WithStatus(status)
}

func (f *Frontend) dispatch(c *requestContext, target endpoint) (err error) {
	var message *jws.Message
	switch {
	case c.Method == http.MethodPost && target.class == classNewOrder && f.view.IsBacklogFull():
		f.rejectForFullBacklog(c)
		return nil
	case c.Method == http.MethodPost && target.isPage:
	case c.Method == http.MethodPost:
		if message, err = parseRequest(c); err != nil {
			return err
		}
	case c.Method == http.MethodOptions:
		c.response.Status, c.response.Allow, c.response.IsPreflight = http.StatusNoContent, target.listMethods(), true
		return nil
	case target.signer != signerNone || c.Method != http.MethodGet && c.Method != http.MethodHead:
		c.response.Allow = target.listMethods()
		return acme.NewProblem(acme.Malformed, "method %.16q is not allowed", c.Method).WithStatus(http.StatusMethodNotAllowed)
	case target.class == classStatic:
		return target.handle(c)
	}

	// The directory and nonces do not depend on the time.
	if (target.signer != signerNone || target.hasResource) && f.config.Clock.CheckClock() != nil {
		return call.NewUnavailable("this server's clock is not confirmed")
	}

	f.describeWork(c, target.class, message)
	if !f.controller.Wait(&c.ctx.Work) {
		f.rejectOverloaded(c, target.class)
		return nil
	}
	c.IsAdmitted = true
	f.metrics.admissionWait.Observe(time.Since(c.ctx.StartTime).Seconds())
	slot, ok := f.requestSlots.Acquire(c.ctx.Work.Client, c.ctx.Work.Size)
	if !ok {
		return call.NewUnavailable("too many requests are in progress")
	}
	defer slot.Release()
	if c.ctx.Work.IsOrder {
		f.controller.BeginOrder(c.ctx.Work.Client)
		defer f.controller.EndOrder(c.ctx.Work.Client)
	}

	if message != nil {
		if !target.allowsStaleKeys { // The wait precedes the account's lease, which is shorter.
			f.blockedKeys.WaitForConfirmation(&c.ctx)
		}
		if err := f.authenticator.authenticate(c, message, target); err != nil {
			return err
		}
	}
	if err := target.handle(c); err != nil {
		return err
	}
	f.controller.ConfirmStep(&c.ctx.Work) // A cached order does not pass RequireOwner.
	return nil
}

// rejectOverloaded allocates nothing, because an overloaded frontend rejects most requests.
func (f *Frontend) rejectOverloaded(c *requestContext, requestClass class) {
	if requestClass == classLandmark {
		c.postponeDownload(overloadDelaySeconds, overloadDelaySeconds)
		return
	}
	c.response.Status, c.response.ContentType = http.StatusServiceUnavailable, acme.MediaTypeProblem
	c.response.RetryAfterSeconds, c.response.Body = c.ctx.Work.SelectRetryAfter(time.Since(c.ctx.StartTime), rand.Uint32()), f.overloadedBody
}

func (target endpoint) listMethods() string {
	if target.signer != signerNone {
		return "POST"
	}
	return "GET, HEAD, POST"
}

func (f *Frontend) writeError(c *requestContext, err error) {
	problem := toProblem(err)
	if problem.Status == http.StatusInternalServerError {
		f.config.Logger.Error("request failed", "path", c.Path, "error", err)
	} else {
		f.config.Logger.Debug("request rejected", "path", c.Path, "error", err)
	}
	c.response.Status, c.response.ContentType = problem.Status, acme.MediaTypeProblem
	c.response.RetryAfterSeconds = problem.RetryAfterSeconds
	if problem.Status == http.StatusServiceUnavailable {
		c.response.RetryAfterSeconds = max(problem.RetryAfterSeconds, 1)
	}
	c.response.Body = marshalProblem(problem)
}

func marshalProblem(problem *acme.Problem) []byte {
	// With invalid UTF-8 allowed, a Problem always has an encoding.
	encoded, _ := json.Marshal(problem, jsontext.AllowInvalidUTF8(true))
	return encoded
}

func (f *Frontend) serveDirectory(c *requestContext) error {
	c.response.Status, c.response.ContentType = http.StatusOK, acme.MediaTypeJSON
	c.response.CacheControl = "public, max-age=0, no-cache"
	c.response.Body = *f.directory.Load()
	return nil
}

// serveNonce implements RFC 8555, Section 7.2. Frontend.Serve adds the nonce.
func (f *Frontend) serveNonce(c *requestContext) error {
	c.response.Status = http.StatusOK
	if c.Method == http.MethodGet {
		c.response.Status = http.StatusNoContent
	}
	return nil
}
