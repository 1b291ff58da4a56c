package frontend

import (
	"cmp"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

// checkOrderLimits refuses a new order that a rate limit forbids, and marks one that passes only as
// a renewal. isRenewalDue means that the order replaces a certificate whose renewal window has opened.
func (f *Frontend) checkOrderLimits(e *exchange, order *shardapi.Order, isRenewalDue bool) error {
	if !f.limiter.HasBlocks() {
		return nil
	}
	for _, identifier := range order.Identifiers {
		if problem := f.checkValidationLimit(e, identifier); problem != nil {
			return problem
		}
	}
	// A certificate can be replaced only once, so a mass replacement is never refused.
	if !isRenewalDue {
		if problem := f.limiter.Check(quota.CertificatesPerNameSet, quota.FormatNameSet(order.Identifiers)); problem != nil {
			return problem
		}
	}
	problem := cmp.Or(f.limiter.Check(quota.OrdersPerAccount, e.account.url), f.checkDomainLimit(order))
	if problem == nil || order.Renewal {
		return nil
	}
	err := f.exemptRenewal(e, order, problem)
	order.Renewal = err == nil
	return err
}

func (f *Frontend) checkDomainLimit(order *shardapi.Order) *acme.Problem {
	for _, domain := range quota.ListRegisteredDomains(order.Identifiers) {
		if problem := f.limiter.Check(quota.CertificatesPerDomain, domain); problem != nil {
			return problem
		}
	}
	return nil
}

// exemptRenewal returns problem unless order is a renewal. Only an order that would be refused pays
// for this lookup on all shards; its own shard marks the others.
func (f *Frontend) exemptRenewal(e *exchange, order *shardapi.Order, problem *acme.Problem) error {
	control, err := f.fetchControl(e, order.Identifiers, showsRenewal)
	if err == nil && !control.Renewal {
		return problem
	}
	return err
}

// checkValidationLimit and checkFinalizationLimits apply to the orders that were created before a
// limit was reached, of which there may be any number.
func (f *Frontend) checkValidationLimit(e *exchange, identifier acme.Identifier) *acme.Problem {
	if !f.limiter.HasBlocks() {
		return nil
	}
	return f.limiter.Check(quota.FailedValidations, quota.FormatValidation(e.account.url, identifier))
}

func (f *Frontend) checkFinalizationLimits(e *exchange, order *shardapi.Order) error {
	if !f.limiter.HasBlocks() {
		return nil
	}
	if problem := f.limiter.Check(quota.CertificatesPerNameSet, quota.FormatNameSet(order.Identifiers)); problem != nil {
		if _, isRenewalDue, err := f.findReplacedOrder(e, order); !isRenewalDue {
			return cmp.Or[error](err, problem)
		}
	}
	if problem := f.checkDomainLimit(order); problem != nil && !order.Renewal {
		return f.exemptRenewal(e, order, problem)
	}
	return nil
}

// chargeCertificate is called once for an order, after its entry was committed.
func (f *Frontend) chargeCertificate(order *shardapi.Order) {
	f.limiter.Charge(quota.CertificatesPerNameSet, quota.FormatNameSet(order.Identifiers))
	if !order.Renewal {
		for _, domain := range quota.ListRegisteredDomains(order.Identifiers) {
			f.limiter.Charge(quota.CertificatesPerDomain, domain)
		}
	}
}
