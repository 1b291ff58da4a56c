package frontend

import (
	"math/rand/v2"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/timeutil"
)

const (
	// maxReservationWait bounds the wait, from the start of a request, for events in progress that hold the rest of an allowance.
	maxReservationWait                            = 3 * time.Second
	reservationPollInterval                       = 100 * time.Millisecond
	countsSaveInterval                            = time.Minute
	maxUnknownOutcomeCount, unknownOutcomeTimeout = 1 << 14, time.Hour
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
			if mergeAllowances(demands, refusal.Kind) {
				continue
			}
		}
		switch {
		case refusal.Problem != nil:
			return nil, refusal.Problem
		case time.Since(e.startTime) >= maxReservationWait:
			return nil, newUnavailable("the CA cannot tell yet whether the limit " + string(refusal.Kind) + " is reached")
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
		demands = appendExemptibleDemand(demands, order, quota.Demand{Kind: quota.OrdersPerAccount, Subject: e.account.url})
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
			demands = appendExemptibleDemand(demands, order, quota.Demand{Kind: quota.CertificatesPerDomain, Subject: domain, Mode: mode})
		}
	}
	return demands
}

// appendExemptibleDemand appends demand, whose limit exempts renewals. A diverted order may be one, so it is counted separately.
func appendExemptibleDemand(demands []quota.Demand, order *shardapi.Order, demand quota.Demand) []quota.Demand {
	if order.IsDiverted {
		demands = append(demands, quota.Demand{Kind: demand.Kind, Subject: demand.Subject, Mode: quota.CheckOnly})
		demand.IsSeparate = true
	}
	return append(demands, demand)
}

// mergeAllowances undoes the separation by appendExemptibleDemand for kind, once all shards have answered that the
// order is no renewal. It reports whether demands has changed.
func mergeAllowances(demands []quota.Demand, kind quota.Kind) bool {
	if !slices.ContainsFunc(demands, func(demand quota.Demand) bool { return demand.Kind == kind && demand.IsSeparate }) {
		return false
	}
	for i := range demands {
		if demand := &demands[i]; demand.Kind == kind {
			if !demand.IsSeparate {
				demand.Mode = quota.Ignore
			}
			demand.IsSeparate = false
		}
	}
	return true
}

// settleWhenKnown takes over the reservation of a finalization whose write had no reply, and settles it once the shard shows the outcome.
func (f *Frontend) settleWhenKnown(reservation *quota.Reservation, id shardapi.OrderID, jobID shardapi.JobID) {
	if f.unknownOutcomeCount.Add(1) > maxUnknownOutcomeCount {
		f.unknownOutcomeCount.Add(-1)
		return
	}
	detached, deadline := reservation.Detach(), time.Now().Add(unknownOutcomeTimeout)
	go func() {
		defer f.unknownOutcomeCount.Add(-1)
		// A write that was queued during the outage can commit after the first read.
		for readCount := 0; readCount < 2 && time.Now().Before(deadline) && timeutil.Sleep(f.ctx, time.Second) == nil; {
			if reply, err := shardapi.GetOrder.CallContext(f.ctx, f.getShard(id.Shard()), &shardapi.OrderRequest{ID: id}, responseTimeout); err == nil {
				if readCount++; reply.State != nil && reply.State.Finalization.Job == jobID {
					detached.Settle(true)
					return
				}
			}
		}
		detached.Settle(false)
	}()
}
