package frontend

import (
	"errors"
	"math/rand/v2"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/quota"
)

const (
	// maxHoldWait bounds the wait, from the start of a request, for validations in progress that hold the rest of an allowance.
	maxHoldWait      = 3 * time.Second
	holdPollInterval = 100 * time.Millisecond
)

// applyEvent applies the result of newEvent, which has no command of its own. The caller refunds it if it does not occur.
func applyEvent(e *exchange, newEvent func() *quota.Event) (*quota.Event, error) {
	for {
		event := newEvent()
		refusal, err := event.ApplyRemote(shardapi.ExemptionNone, e.getTimeout())
		switch {
		case err != nil:
			if event.Refund(); !errors.Is(err, quota.ErrShardDown) {
				return nil, err
			}
		case refusal == nil:
			return event, nil
		case refusal.Problem != nil:
			return nil, refusal.Problem
		case time.Since(e.startTime) >= maxHoldWait:
			return nil, newUnavailable("the CA cannot tell yet whether the limit " + string(refusal.Kind) + " is reached")
		default:
			time.Sleep(holdPollInterval/2 + rand.N(holdPollInterval))
		}
	}
}

// reserveValidation reserves one failure of identifier, unless order is exempt from that.
func (f *Frontend) reserveValidation(e *exchange, order *shardapi.Order, id shardapi.AuthorizationID, identifier acme.Identifier) (*quota.Event, error) {
	newEvent := func() *quota.Event { return f.limiter.NewValidation(id, e.account.url, identifier) }
	if order.SkipsValidationLimit {
		return newEvent(), nil
	}
	return applyEvent(e, newEvent)
}

// exemptsRenewals reports whether a precedent could lift refusal.
func exemptsRenewals(refusal *quota.Rejection) bool {
	return refusal.Kind == quota.OrdersPerAccount || refusal.Kind == quota.CertificatesPerDomain
}

// storeOrderWithinLimits stores order unless a rate limit rejects it. If it replaces a certificate that is due, it is charged
// to that certificate's attempts, and has no exemption as a replacement once those are used up.
func (f *Frontend) storeOrderWithinLimits(e *exchange, order *shardapi.Order, replaced replacedCertificate) (reply *shardapi.OrderReply, err error) {
	if replaced.exemption == shardapi.ExemptionNone {
		return f.storeOrderWithAttempts(e, order, replaced, nil)
	}
	attempt := f.limiter.NewReplacement(order.ID, replaced.record.issuer.index, replaced.record.Serial, replaced.getShard())
	refusal, err := attempt.ApplyRemote(shardapi.ExemptionNone, e.getTimeout())
	if refusal != nil {
		replaced.exemption = shardapi.ExemptionNone
	}
	if err == nil {
		reply, err = f.storeOrderWithAttempts(e, order, replaced, attempt.ListOwnQuotaRequests())
	}
	if err != nil && !errors.Is(err, errOrderMayBeStored) {
		attempt.Refund()
	}
	return reply, err
}

// storeOrderWithAttempts takes OrderLimits.ReplacementAttempts. The shard of order is asked first, and stores a renewal at once.
// Only for another order does the frontend search for a precedent elsewhere, and apply the demands on other shards.
func (f *Frontend) storeOrderWithAttempts(e *exchange, order *shardapi.Order, replaced replacedCertificate, attempts []shardapi.QuotaRequest) (*shardapi.OrderReply, error) {
	precedent, hasAskedAll := shardapi.PrecedentNone, false
	formerShards := f.listFormerShards(order, f.settings.Load())
	for {
		event, limits := f.limiter.NewOrder(order, e.account.url, order.IsDiverted && !hasAskedAll)
		limits.Precedent, limits.Replacement, limits.ReplacementAttempts = precedent, replaced.exemption, attempts
		reply, refusal, err := f.attemptOrder(e, event, &shardapi.CreateOrderRequest{Order: *order, Limits: limits}, replaced, formerShards)
		precedent, formerShards = limits.Precedent, nil
		switch {
		case errors.Is(err, quota.ErrShardDown):
		case refusal == nil:
			return reply, err
		case hasAskedAll || precedent != shardapi.PrecedentNone || !exemptsRenewals(refusal):
			return nil, refusal.Problem
		default:
			hasAskedAll = true
			if precedent, err = f.fetchPrecedent(e, order.Identifiers); err != nil {
				return nil, err
			}
			if precedent == shardapi.PrecedentNone && !order.IsDiverted {
				return nil, refusal.Problem
			}
		}
	}
}

// attemptOrder returns the stored order, a refusal or an error. It refunds event unless the order may have been stored without an exemption.
func (f *Frontend) attemptOrder(
	e *exchange, event *quota.Event, request *shardapi.CreateOrderRequest, replaced replacedCertificate, formerShards []uint16,
) (*shardapi.OrderReply, *quota.Rejection, error) {
	limits := request.Limits
	limits.RequiresPrecedent = len(formerShards) > 0
	for {
		reply, err := f.storeOrder(e, request, replaced)
		switch {
		case errors.Is(err, errOrderMayBeStored):
			return nil, nil, err
		case err != nil:
			event.Refund()
			return nil, nil, err
		case reply.Denial == nil:
			if reply.State.Order.Exemption >= shardapi.ExemptionRenewal {
				event.Refund()
			}
			return reply, nil, nil
		case reply.Denial.Rejection != nil:
			event.Refund()
			return nil, event.DescribeRejection(reply.Denial.Rejection), nil
		}
		exemption := reply.Denial.Exemption
		if limits.RequiresPrecedent && !reply.Denial.HasPrecedent {
			limits.Precedent, limits.RequiresPrecedent = f.findPrecedentOn(e, formerShards, &request.Order), false
			if limits.Precedent != shardapi.PrecedentNone {
				continue
			}
		}
		if refusal, err := event.ApplyRemote(exemption, e.getTimeout()); refusal != nil || err != nil {
			event.Refund()
			return nil, refusal, err
		}
		limits.MinExemption = exemption
	}
}

// commitFunc sends the entry of an order with charges and the exemption that it uses. isCounted is false only if that entry is certainly not stored.
type commitFunc func(charges []shardapi.QuotaRequest, exemption shardapi.Exemption) (reply *shardapi.OrderReply, isCounted bool, err error)

// commitWithinLimits calls commit unless a rate limit rejects the certificate of order, which may have been created long before
// that limit was reached. Before it reports a refusal, it looks for an exemption that has arisen since.
//
// A due replacement with new names, or after a revocation that its subscriber may have made, is charged like any other order. It
// uses its exemption only after a refusal, and its certificate records that. Only names that a domain was charged for thus become
// a precedent, and each certificate that passes a limit takes over from exactly one other.
func (f *Frontend) commitWithinLimits(e *exchange, order *shardapi.Order, commit commitFunc) (*shardapi.OrderReply, error) {
	exemption := shardapi.ExemptionNone
	switch {
	case order.Renewal && order.Exemption == shardapi.ExemptionRequested:
		exemption = shardapi.ExemptionRequested
	case order.Renewal:
		exemption = shardapi.ExemptionIssuedNames
	}
	for hasSearched := false; ; {
		event := f.limiter.NewCertificate(order, e.account.url, exemption, order.IsDiverted && !hasSearched)
		refusal, err := event.ApplyRemote(shardapi.ExemptionNone, e.getTimeout())
		if refusal == nil && err == nil {
			reply, isCounted, err := commit(event.ListOwnQuotaRequests(), exemption)
			if !isCounted {
				event.Refund()
			}
			if err != nil || reply.Denial == nil {
				return reply, err
			}
			refusal = event.DescribeRejection(reply.Denial.Rejection)
		}
		event.Refund()
		switch {
		case errors.Is(err, quota.ErrShardDown):
			continue
		case err != nil:
			return nil, err
		case hasSearched:
			return nil, refusal.Problem
		}
		found, err := f.findLateExemption(e, order, refusal)
		if err != nil {
			return nil, err
		}
		if found == shardapi.ExemptionNone && (!order.IsDiverted || !exemptsRenewals(refusal)) {
			return nil, refusal.Problem
		}
		exemption, hasSearched = max(exemption, found), true
	}
}

// findLateExemption returns the exemption that order has now, if that lifts refusal.
func (f *Frontend) findLateExemption(e *exchange, order *shardapi.Order, refusal *quota.Rejection) (shardapi.Exemption, error) {
	if order.Exemption >= shardapi.ExemptionRevocation {
		return order.Exemption, nil
	}
	replaced, err := f.findReplacedCertificate(e, order)
	if replaced.predecessor != nil {
		replaced, err = f.checkReplacedRecord(e, order, replaced.record)
	}
	if err != nil || replaced.exemption != shardapi.ExemptionNone {
		return replaced.exemption, err
	}
	if exemptsRenewals(refusal) {
		if precedent, err := f.fetchPrecedent(e, order.Identifiers); err != nil || precedent != shardapi.PrecedentNone {
			return shardapi.ExemptionIssuedNames, err
		}
	}
	if replaced.record != nil && replaced.record.Status.IsStale {
		return shardapi.ExemptionNone, errStaleStatus
	}
	return shardapi.ExemptionNone, nil
}
