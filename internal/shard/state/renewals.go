package state

import (
	"math"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/shard/counters"
	"heliotrope.example/mtca/internal/writebuffer"
)

// This file alone decides whether an order is a renewal, and from which limits that exempts it. A frontend only reports what
// the other shards know, and whether the certificate in "replaces" is due.

// RenewalIndex records which sets of identifiers were finalized, and which order replaces which.
type RenewalIndex struct {
	metadata *metadataRecord
	orders   *OrderTable
	indexes  *indexSet
	counters *counters.Table // nil in a view
	encoder  recordEncoder
}

// recordPrecedent makes order, which is being finalized, the precedent of later orders for its identifiers.
func (r *RenewalIndex) recordPrecedent(batch *writebuffer.Buffer, now time.Time, order *shardapi.Order, issuance *shardapi.Issuance) error {
	for _, key := range order.AttemptKeys {
		r.counters.Decrement(batch, key)
	}
	switch {
	case mayHaveNoPrecedent(issuance) && !order.Renewal: // Otherwise each renewal of these names could be replaced by further names, and those likewise.
		return nil
	case !order.IsPlacedByName:
		return r.indexes.putRecord(batch, now, r.indexes.current.Load().nameSets, hashIdentifiers(kindAccountNameSet, order.Account, order.Identifiers...), &indexRecord{Time: now.Unix()})
	}
	hash := hashIdentifiers(kindNameSet, shardapi.AccountID{}, order.Identifiers...)
	return r.indexes.putRecord(batch, now, r.indexes.current.Load().nameSets, hash, &indexRecord{Time: now.Unix(), Account: &order.Account})
}

// mayHaveNoPrecedent reports whether the certificate has passed a limit, so that its names are a precedent only if they were one before.
func mayHaveNoPrecedent(issuance *shardapi.Issuance) bool {
	return issuance.HasPassedLimit || issuance.HasUnchargedNames
}

// FindPrecedent reports who has finalized an order for exactly identifiers within MaxRecordAge. It may run off the loop.
func (r *RenewalIndex) FindPrecedent(reader writebuffer.Reader, account shardapi.AccountID, identifiers []acme.Identifier, now time.Time) (shardapi.Precedent, error) {
	return r.findPrecedentUntil(reader, account, identifiers, now, math.MaxInt64)
}

// findPrecedentUntil ignores a finalization after the Unix time maxTime. Only the latest one has a record.
func (r *RenewalIndex) findPrecedentUntil(
	reader writebuffer.Reader, account shardapi.AccountID, identifiers []acme.Identifier, now time.Time, maxTime int64,
) (shardapi.Precedent, error) {
	latest, err := r.indexes.findNameSet(reader, hashIdentifiers(kindNameSet, shardapi.AccountID{}, identifiers...), now)
	if latest != nil && latest.Time > maxTime {
		latest = nil
	}
	switch {
	case err != nil:
		return shardapi.PrecedentNone, err
	case latest != nil && *latest.Account == account:
		return shardapi.PrecedentSameAccount, nil
	case latest != nil:
		return shardapi.PrecedentOtherAccount, nil
	case !r.metadata.hasAccountPlacement.Load():
		return shardapi.PrecedentNone, nil
	}
	own, err := r.indexes.findNameSet(reader, hashIdentifiers(kindAccountNameSet, account, identifiers...), now)
	if own == nil || own.Time > maxTime {
		return shardapi.PrecedentNone, err
	}
	return shardapi.PrecedentSameAccount, nil
}

// ReadHistory raises request.Limits.Precedent to what this shard knows, and sets request.Replaced if request.Order may replace
// request.Predecessor. It may run off the loop, because an issuance record never changes its entry, account or order.
func (r *RenewalIndex) ReadHistory(reader writebuffer.Reader, request *shardapi.CreateOrderRequest, now time.Time) error {
	order := &request.Order
	if request.Predecessor != nil {
		request.Replaced = nil
		issuance, err := GetIssuance(reader, request.Predecessor.Position)
		if issuance == nil || issuance.IsNull || readerapi.SummarizeEntry(issuance.Entry) != request.Predecessor.Entry {
			return err
		}
		hasSameNames, problem := order.CheckReplaced(issuance.Account, issuance.Entry)
		if problem != nil || !order.CanClaimAtCreation(issuance.Order) {
			return nil //nolint:nilerr // The frontend repeats the checks, and reports the problem.
		}
		request.Replaced = &issuance.Order
		if hasSameNames && !mayHaveNoPrecedent(issuance) { // CanClaimAtCreation has shown that it is recent.
			request.Limits.Precedent = shardapi.PrecedentSameAccount
			return nil
		}
	}
	precedent, err := r.FindPrecedent(reader, order.Account, order.Identifiers, now)
	request.Limits.Precedent = max(request.Limits.Precedent, precedent)
	return err
}

// SelectExemption sets the fields of order that describe its exemption, and returns the charges that the exemption costs.
func (r *RenewalIndex) SelectExemption(order *shardapi.Order, limits *shardapi.OrderLimits, now time.Time) (charges []shardapi.QuotaRequest) {
	replacementCharges, renewalCharges := slices.Clip(limits.ReplacementAttempts), []shardapi.QuotaRequest{limits.RenewalAttempts}
	if limits.Precedent != shardapi.PrecedentSameAccount {
		renewalCharges = append(renewalCharges, limits.TransferAttempts)
	}
	order.Renewal, order.SkipsValidationLimit, order.AttemptKeys = limits.Precedent != shardapi.PrecedentNone, false, nil
	switch {
	case limits.Replacement != shardapi.ExemptionNone && r.counters.Check(replacementCharges, now) == nil:
		order.Exemption, order.SkipsValidationLimit, charges = limits.Replacement, true, replacementCharges
	case order.Renewal && r.counters.Check(renewalCharges, now) == nil:
		order.Exemption, charges = shardapi.ExemptionRenewal, renewalCharges
		if limits.Precedent == shardapi.PrecedentSameAccount && r.counters.IsZero(limits.RenewalAttempts.Key, now) {
			order.SkipsValidationLimit = true
		}
	case order.Renewal:
		order.Exemption = shardapi.ExemptionIssuedNames
	default:
		order.Exemption = shardapi.ExemptionNone
	}
	for _, charge := range charges {
		order.AttemptKeys = append(order.AttemptKeys, charge.Key)
	}
	return charges
}

// HasOrdersPlacedByAccount reports whether an order without IsPlacedByName may be a precedent.
func (s *State) HasOrdersPlacedByAccount() bool { return s.metadata.hasAccountPlacement.Load() }
