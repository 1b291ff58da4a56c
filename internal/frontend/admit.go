package frontend

import (
	"bytes"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/jws"
	"heliotrope.example/mtca/internal/profile"
)

// Estimates of CPU time (journal/admission-control.md). The connection pays for the bytes of a request.
const (
	requestCost = 150 * time.Microsecond
	// nameCost pays in advance for the validation and certification of one identifier.
	nameCost = 850 * time.Microsecond
	// slowKeyCost is added for a key in the request, and for a signature other than ES256 and RS256.
	slowKeyCost = 500 * time.Microsecond
)

const (
	// usualBodySize is the unit in which the memory of a request counts.
	usualBodySize = 8 << 10
	// requestSlotsPerCPU and maxRequestSlots bound the requests in progress. Delayed responses make up most of them.
	requestSlotsPerCPU, maxRequestSlots = 8192, 100_000
	// creditLifetime is the age up to which an order's steps have credit.
	creditLifetime = 10 * time.Minute
)

// class says how the requests of an endpoint are admitted. The zero value has no special rule.
type class uint8

const (
	// classStatic costs no more than a rejection unless it is signed, so only its connection pays for it.
	classStatic class = iota + 1
	classNewOrder
	classOrderStep
	classAuthorizationStep
	classRevocation
	classLookup
	classLandmark // is postponed instead of rejected
)

// Controller returns the controller at which the frontend's connections pay for handshakes and input.
func (f *Frontend) Controller() *admission.Controller { return f.controller }

// describeWork sets the admission.Work of c. It precedes the signature check, so that a rejection is cheap. message is nil in a GET request.
func (f *Frontend) describeWork(c *requestContext, requestClass class, message *jws.Message) {
	work := &c.ctx.Work
	*work = admission.Work{Client: admission.IdentifyAddress(c.Address), Cost: requestCost, Size: int64(1 + len(c.Body)/usualBodySize), Path: c.Path}
	work.Connection = c.Connection
	if requestClass == classLookup {
		work.Kind = admission.Lookup
	}
	if message == nil {
		work.Client.Account = admission.SelectAnonymousAccount(c.Path)
		return
	}
	work.Payload = message.Payload
	header := &message.Header
	if header.JWK != nil || header.Algorithm != "ES256" && header.Algorithm != "RS256" {
		work.Cost += slowKeyCost
	}
	// The claimed account only divides the share of the request's own network, and only if it exists.
	id, isKnown := f.urls.parseAccount(header.KeyID)
	if isKnown {
		c.lease, isKnown = f.store.FindLease(id)
	}
	switch {
	case isKnown:
		work.Client.Account = call.IdentifyAccount(id)
	case header.JWK != nil: // Most registrations have the same payload.
		work.Client.Account, work.Payload = admission.SelectAnonymousAccount(string(header.JWK)), header.JWK
	default:
		work.Client.Account = admission.SelectAnonymousAccount(header.KeyID)
	}
	switch requestClass {
	case classNewOrder:
		// Each identifier is a JSON object, and no escape can hide the brace of one.
		nameCount := min(max(bytes.Count(message.Payload, []byte("{"))-1, 1), profile.MaxIdentifierCount)
		work.Cost, work.IsOrder = work.Cost+nameCost*time.Duration(nameCount), isKnown
	case classOrderStep, classAuthorizationStep:
		work.Kind, work.Step = admission.Priority, f.findStep(c.resource, requestClass)
	case classRevocation:
		work.Kind = admission.Priority
	}
}

// reportCertificate is called once for an order of client, after its entry was committed.
func (f *Frontend) reportCertificate(client admission.Client, state *shardapi.OrderState) {
	cost := requestCost + nameCost*time.Duration(len(state.Order.Identifiers))
	f.controller.ReportCompletion(client, cost)
	if state.Serial != 0 {
		f.controller.ReportCertification(cost)
	}
}

// findStep returns the zero Step unless resource names a recent order.
func (f *Frontend) findStep(resource string, requestClass class) admission.Step {
	var step admission.Step
	var ok bool
	if requestClass == classOrderStep {
		step.Order, ok = shardapi.ParseOrderID(resource)
	} else {
		if strings.Count(resource, "/") > 1 { // the type of a challenge
			resource = resource[:strings.LastIndexByte(resource, '/')]
		}
		var id shardapi.AuthorizationID
		id, ok = parseAuthorizationID(resource)
		step = admission.Step{Order: id.Order, Number: 1 + int(id.Index)}
	}
	if !ok || time.Since(shardapi.OrderID(step.Order).CreatedAt()) > creditLifetime {
		return admission.Step{}
	}
	return step
}
