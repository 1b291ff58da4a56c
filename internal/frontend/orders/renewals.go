package orders

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/certificates"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/frontend/routing"
)

// renewalPolicy finds the reasons that exempt an order from rate limits. There are two:
//
//   - A precedent is an earlier certificate for the same names, which makes the order a renewal. The order's own shard finds its
//     precedents while it stores the order. renewalPolicy searches the shards that had those names earlier, and all before a rejection.
//   - A due replacement names, in "replaces", a certificate that is revoked or whose renewal window has started.
//
// The shard stores the outcome as Order.Renewal and Order.Exemption, from which the finalization starts.
type renewalPolicy struct {
	view    *cluster.View
	records *certificates.Records
}

// exemptsRenewals reports whether a precedent could lift rejection.
func exemptsRenewals(rejection *quota.Rejection) bool {
	return rejection.Kind == quota.OrdersPerAccount || rejection.Kind == quota.CertificatesPerDomain
}

func showsOwnPrecedent(control *shardapi.ControlReply) bool {
	return control.Precedent == shardapi.PrecedentSameAccount
}

// fetchPrecedent asks all shards for a precedent of order. It returns an error only without one.
func (r *renewalPolicy) fetchPrecedent(ctx *call.Context, order *shardapi.Order) (shardapi.Precedent, error) {
	return selectPrecedent(r.view.FetchControl(ctx, order.Account, order.Identifiers, showsOwnPrecedent))
}

func selectPrecedent(control *shardapi.ControlReply, err error) (shardapi.Precedent, error) {
	if control.Precedent != shardapi.PrecedentNone {
		err = nil
	}
	return control.Precedent, err
}

// findPrecedentOn returns the highest precedent of order on shards. It returns an error only without a precedent.
// maxTime is as in shardapi.ControlRequest.
func (r *renewalPolicy) findPrecedentOn(ctx *call.Context, shards []uint16, order *shardapi.Order, maxTime int64) (shardapi.Precedent, error) {
	request := &shardapi.ControlRequest{Account: order.Account, Identifiers: order.Identifiers, MaxPrecedentTime: maxTime}
	return selectPrecedent(r.view.FetchControlFrom(ctx, shards, request, showsOwnPrecedent))
}

// repeatSearch searches the former shards of an order with IsDiverted.
func (r *renewalPolicy) repeatSearch(ctx *call.Context, order *shardapi.Order, maxTime int64) (shardapi.Exemption, quota.PrecedentSearch) {
	shards, search := r.listFormerShards(order, r.view.Load())
	switch precedent, err := r.findPrecedentOn(ctx, shards, order, maxTime); {
	case precedent != shardapi.PrecedentNone:
		return shardapi.ExemptionIssuedNames, quota.SearchComplete
	case err != nil:
		return shardapi.ExemptionNone, max(search, quota.SearchIncomplete)
	}
	return shardapi.ExemptionNone, search
}

// confirmRejection returns the problem of rejection if that is final. Otherwise it settles provisional charges of the counter, and
// returns nil so that the caller repeats its event.
func (r *renewalPolicy) confirmRejection(ctx *call.Context, rejection *quota.Rejection) error {
	orders := rejection.ProvisionalOrders
	if len(orders) == 0 {
		return rejection.Problem
	}
	var mutex sync.Mutex
	var searches sync.WaitGroup
	isRenewal := make(map[shardapi.OrderID]bool, len(orders))
	for _, id := range orders {
		searches.Go(func() {
			if result, isKnown := r.classifyOrder(ctx, id); isKnown {
				mutex.Lock()
				defer mutex.Unlock()
				isRenewal[id] = result
			}
		})
	}
	if searches.Wait(); len(isRenewal) == 0 {
		return call.NewUnavailable("the CA cannot tell yet whether the limit " + string(rejection.Kind) + " is reached")
	}
	return rejection.Settle(isRenewal, ctx.GetTimeout())
}

// classifyOrder decides about an order with a provisional charge. One that was never stored stays charged.
func (r *renewalPolicy) classifyOrder(ctx *call.Context, id shardapi.OrderID) (isRenewal, isKnown bool) {
	shard := r.view.GetShard(id.Shard())
	if shard == nil {
		return false, false
	}
	reply, err := shardapi.GetOrder.Call(shard, &shardapi.OrderRequest{ID: id}, min(ctx.GetTimeout(), cluster.OptionalShardTimeout))
	if err != nil || reply.State == nil {
		return false, err == nil && r.view.Now().Sub(id.CreatedAt()) >= ReplacementClaimLifetime
	}
	exemption, search := r.repeatSearch(ctx, &reply.State.Order, id.CreatedAt().Unix()) // A later finalization may be the renewal of this order.
	return exemption != shardapi.ExemptionNone, search == quota.SearchComplete
}

// listFormerShards returns the other shards that may have orders for order's names: from before their number changed, from while some
// were down, or from before the upgrade to format version 3. It omits those that count as down, which search reports.
func (r *renewalPolicy) listFormerShards(order *shardapi.Order, settings *cluster.Snapshot) (shards []uint16, search quota.PrecedentSearch) {
	currentShard := shardapi.PlaceByName(order.Identifiers[0]).SelectShard(settings.OrderShardCount)
	maxCount := len(settings.Routes) // A standby may have received orders earlier.
	for maxCount > settings.OrderShardCount && settings.Routes[maxCount-1].GetOrderAge() == 0 {
		maxCount--
	}
	addShards := func(placement shardapi.Placement, mayHaveOrders func(*routing.Route) bool) {
		addShard := func(shard uint16) {
			switch route := settings.Routes[shard]; {
			case shard == order.ID.Shard() || slices.Contains(shards, shard) || !mayHaveOrders(route):
			case !route.IsDown():
				shards = append(shards, shard)
			case shard == currentShard:
				search = quota.SearchDiverted
			default:
				search = max(search, quota.SearchIncomplete)
			}
		}
		for count := min(max(settings.AccountShardCount, r.view.CountEstablishedShards()), settings.OrderShardCount); count <= maxCount; count++ {
			selected := placement.SelectShard(count)
			addShard(selected)
			for number, route := range settings.Routes {
				for _, working := range route.ListDiversions() {
					if !slices.Contains(working, selected) && placement.SelectAmong(working) == uint16(number) {
						addShard(uint16(number))
					}
				}
			}
		}
	}
	addShards(shardapi.PlaceByName(order.Identifiers[0]), func(*routing.Route) bool { return true })
	if mayHaveOrdersPlacedByAccount(settings) {
		addShards(shardapi.PlaceByAccount(order.Account, order.Identifiers[0]), (*routing.Route).MayHaveOrdersPlacedByAccount)
	}
	return shards, search
}

// mayHaveOrdersPlacedByAccount reports whether any shard may have orders from before the upgrade to format version 3. All shards were upgraded
// together, so an account shard, which has received orders from the start, speaks for those that have never responded.
func mayHaveOrdersPlacedByAccount(settings *cluster.Snapshot) bool {
	hasAccountShardResponded := false
	for number, route := range settings.Routes {
		if !route.HasResponded() {
			continue
		}
		if route.MayHaveOrdersPlacedByAccount() {
			return true
		}
		hasAccountShardResponded = hasAccountShardResponded || number < settings.AccountShardCount
	}
	return !hasAccountShardResponded
}

// replacedCertificate describes the certificate in the "replaces" field of an order. It is zero without that field.
//
// Usually the new order goes to the shard that has the certificate's issuance record, which checks that record in the order's
// own call. The frontend reads the record only for another shard, or to learn why the shard has not confirmed it.
type replacedCertificate struct {
	record *certificates.Record
	// Either predecessor is left to the shard, or the frontend has checked the record and knows its order. Both are nil if
	// the shard has lost the record.
	predecessor *shardapi.Predecessor
	order       *shardapi.OrderID
	// exemption is ExemptionNone unless the certificate is due.
	exemption shardapi.Exemption
}

// GetShard returns the shard of a certificate that is due.
func (r *replacedCertificate) getShard() uint16 {
	if r.order != nil {
		return r.order.Shard()
	}
	return r.record.Status.Location.Shard
}

// checkRejection returns err, unless that is a rate limit which a revocation or window that the readers have missed would lift.
func (r *replacedCertificate) checkRejection(err error) error {
	if findRateLimitProblem(err) != nil && r.record != nil && r.record.Status.IsStale {
		return certificates.ErrStaleStatus
	}
	return err
}

// findReplacedCertificate looks up the "replaces" field of order (RFC 9773, Section 5). It needs no current status, so that
// renewals continue during an outage of the sequencer.
func (r *renewalPolicy) findReplacedCertificate(ctx *call.Context, order *shardapi.Order) (replacedCertificate, error) {
	if order.Replaces == "" {
		return replacedCertificate{}, nil
	}
	record := r.records.TakeDueRecord(order.Replaces)
	if record == nil {
		var err error
		if record, err = r.records.FetchByCertificateID(ctx, order.Replaces); err != nil {
			return replacedCertificate{}, err
		}
	}
	location := record.Status.Location
	exemption := selectReplacementExemption(record, r.view.Now())
	if !location.Found || location.Shard != order.ID.Shard() || exemption == shardapi.ExemptionRevocation {
		return r.checkReplacedRecord(ctx, order, record)
	}
	predecessor := &shardapi.Predecessor{Position: shardapi.Position{Epoch: location.Epoch, Sequence: location.Sequence}, Entry: record.Status.Entry}
	return replacedCertificate{record: record, predecessor: predecessor, exemption: exemption}, nil
}

// checkReplacedRecord reads the issuance record of the certificate of record, and checks that order may replace it.
func (r *renewalPolicy) checkReplacedRecord(ctx *call.Context, order *shardapi.Order, record *certificates.Record) (replaced replacedCertificate, err error) {
	replaced.record = record
	if err := r.records.LoadIssuance(record, ctx.GetTimeout()); err != nil {
		return replaced, err
	}
	issuance := record.Issuance
	if issuance == nil {
		if exists, err := r.records.LoadEntry(record, nil, ctx.GetTimeout()); !exists {
			return replaced, cmp.Or[error](err, call.NewNotFound("certificate "+order.Replaces))
		}
		_, err := order.CheckReplaced(order.Account, record.Encoded)
		return replaced, err
	}
	if _, err := order.CheckReplaced(issuance.Account, issuance.Entry); err != nil {
		return replaced, err
	}
	now := r.view.Now()
	replaced.order = &issuance.Order
	replaced.exemption = selectReplacementExemption(record, now)
	// A deleted replacement can be repeated, and a subscriber could revoke and replace without end.
	if now.Sub(issuance.Order.CreatedAt()) >= shardapi.OrderRetention || replaced.exemption == shardapi.ExemptionRevocation && issuance.HasPassedLimit {
		replaced.exemption = shardapi.ExemptionNone
	}
	return replaced, nil
}

// selectReplacementExemption returns the exemption that the status of record gives to its replacement at now.
func selectReplacementExemption(record *certificates.Record, now time.Time) shardapi.Exemption {
	switch {
	case record.IsDue(now):
		return shardapi.ExemptionRequested
	case record.Status.Revoked:
		return shardapi.ExemptionRevocation
	}
	return shardapi.ExemptionNone
}

// selectInitialExemption returns the exemption with which the finalization of order is first attempted.
//
// A due replacement with new names, or after a revocation that its subscriber may have made, is charged like any other order. It
// uses its exemption only after a rejection, and its certificate records that. Only names that a domain was charged for thus become
// a precedent, and each certificate that passes a limit takes over from exactly one other.
func selectInitialExemption(order *shardapi.Order) shardapi.Exemption {
	switch {
	case order.Renewal && order.Exemption == shardapi.ExemptionRequested:
		return shardapi.ExemptionRequested
	case order.Renewal:
		return shardapi.ExemptionIssuedNames
	}
	return shardapi.ExemptionNone
}

// findLateExemption returns the exemption that order has now, if that lifts rejection.
func (r *renewalPolicy) findLateExemption(ctx *call.Context, order *shardapi.Order, rejection *quota.Rejection) (shardapi.Exemption, error) {
	if order.Exemption >= shardapi.ExemptionRevocation {
		return order.Exemption, nil
	}
	replaced, err := r.findReplacedCertificate(ctx, order)
	if replaced.predecessor != nil {
		replaced, err = r.checkReplacedRecord(ctx, order, replaced.record)
	}
	if err != nil || replaced.exemption != shardapi.ExemptionNone {
		return replaced.exemption, err
	}
	if exemptsRenewals(rejection) {
		if precedent, err := r.fetchPrecedent(ctx, order); err != nil || precedent != shardapi.PrecedentNone {
			return shardapi.ExemptionIssuedNames, err
		}
	}
	if replaced.record != nil && replaced.record.Status.IsStale {
		return shardapi.ExemptionNone, certificates.ErrStaleStatus
	}
	return shardapi.ExemptionNone, nil
}

// recordExemption stores in issuance what later renewals must know about the exemption that its order has used.
func recordExemption(issuance *shardapi.Issuance, order *shardapi.Order, exemption shardapi.Exemption) {
	issuance.HasPassedLimit = exemption == shardapi.ExemptionRevocation
	issuance.HasUnchargedNames = exemption == shardapi.ExemptionRequested && !order.Renewal
}
