package frontend

import (
	"math/rand/v2"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/timeutil"
)

const (
	// maxReservationWait bounds the wait, from the start of a request, for events in progress that hold the rest of an allowance.
	maxReservationWait      = 3 * time.Second
	reservationPollInterval = 100 * time.Millisecond
	countsSaveInterval      = time.Minute
)

// saveCounts writes Config.CountsFile periodically, and once more at Close.
func (f *Frontend) saveCounts() {
	for isRunning := true; isRunning; {
		isRunning = timeutil.Sleep(f.ctx, countsSaveInterval) == nil
		if err := f.limiter.Save(f.config.CountsFile); err != nil {
			f.config.Logger.Warn("saving the counts of the rate limits failed", "error", err)
		}
	}
}

// reserveEvent applies demands to one event. After a refusal, selectMode may exempt the event from that kind of limit
// by returning another mode than quota.Enforce. It may be nil.
func (f *Frontend) reserveEvent(e *exchange, demands []quota.Demand, selectMode func(quota.Kind) (quota.Mode, error)) (*quota.Reservation, error) {
	for enforced := make(map[quota.Kind]bool); ; {
		reservation, refusal := f.limiter.Reserve(demands, e.getTimeout())
		if refusal == nil {
			return reservation, nil
		}
		if selectMode != nil && !enforced[refusal.Kind] {
			mode, err := selectMode(refusal.Kind)
			if err != nil {
				return nil, err
			}
			if enforced[refusal.Kind] = mode == quota.Enforce; mode != quota.Enforce {
				for i := range demands {
					if demands[i].Kind == refusal.Kind {
						demands[i].Mode = mode
					}
				}
				continue
			}
		}
		switch {
		case refusal.Problem != nil:
			return nil, refusal.Problem
		case time.Since(e.startTime) >= maxReservationWait:
			return nil, newUnavailable("requests in progress may reach the limit " + string(refusal.Kind))
		}
		time.Sleep(reservationPollInterval/2 + rand.N(reservationPollInterval))
	}
}

// reserveOrder applies the rate limits to a new order, and marks one that passes only as a renewal. isRenewalDue means that
// the order replaces a certificate whose renewal window has opened.
func (f *Frontend) reserveOrder(e *exchange, order *shardapi.Order, isRenewalDue bool) (*quota.Reservation, error) {
	var demands []quota.Demand
	for _, identifier := range order.Identifiers {
		demands = append(demands, newValidationDemand(e.account, identifier, quota.CheckOnly))
	}
	// A certificate can be replaced only once, so a mass replacement is never refused.
	if !isRenewalDue {
		demands = append(demands, newNameSetDemand(order, quota.CheckOnly))
	}
	if !order.Renewal {
		demands = append(demands, quota.Demand{Kind: quota.OrdersPerAccount, Subject: e.account.url})
	}
	return f.reserveEvent(e, appendDomainDemands(demands, order, quota.CheckOnly), func(kind quota.Kind) (mode quota.Mode, err error) {
		if kind != quota.OrdersPerAccount && kind != quota.CertificatesPerDomain {
			return quota.Enforce, nil
		}
		mode, err = f.selectRenewalMode(e, order)
		order.Renewal = mode == quota.Ignore
		return mode, err
	})
}

// reserveCertificate and reserveValidation apply to the orders that were created before a limit was reached, of which there may be any number.
func (f *Frontend) reserveCertificate(e *exchange, order *shardapi.Order) (*quota.Reservation, error) {
	demands := appendDomainDemands([]quota.Demand{newNameSetDemand(order, quota.Enforce)}, order, quota.Enforce)
	return f.reserveEvent(e, demands, func(kind quota.Kind) (quota.Mode, error) {
		if kind == quota.CertificatesPerDomain {
			return f.selectRenewalMode(e, order)
		}
		if _, isRenewalDue, err := f.findReplacedOrder(e, order); !isRenewalDue {
			return quota.Enforce, err
		}
		return quota.CountOnly, nil
	})
}

func (f *Frontend) reserveValidation(e *exchange, identifier acme.Identifier) (*quota.Reservation, error) {
	return f.reserveEvent(e, []quota.Demand{newValidationDemand(e.account, identifier, quota.Enforce)}, nil)
}

// selectRenewalMode returns quota.Ignore if any shard knows order as a renewal.
func (f *Frontend) selectRenewalMode(e *exchange, order *shardapi.Order) (quota.Mode, error) {
	if control, err := f.fetchControl(e, order.Identifiers, showsRenewal); err != nil || !control.Renewal {
		return quota.Enforce, err
	}
	return quota.Ignore, nil
}

func newValidationDemand(owner *account, identifier acme.Identifier, mode quota.Mode) quota.Demand {
	return quota.Demand{Kind: quota.FailedValidations, Subject: quota.FormatValidation(owner.url, identifier), Mode: mode}
}

func newNameSetDemand(order *shardapi.Order, mode quota.Mode) quota.Demand {
	return quota.Demand{Kind: quota.CertificatesPerNameSet, Subject: quota.FormatNameSet(order.Identifiers), Mode: mode}
}

// appendDomainDemands appends nothing for a renewal.
func appendDomainDemands(demands []quota.Demand, order *shardapi.Order, mode quota.Mode) []quota.Demand {
	if !order.Renewal {
		for _, domain := range quota.ListRegisteredDomains(order.Identifiers) {
			demands = append(demands, quota.Demand{Kind: quota.CertificatesPerDomain, Subject: domain, Mode: mode})
		}
	}
	return demands
}
