package frontend

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/rpc"
)

const (
	// replacementClaimLifetime is the age after which an order that has claimed a certificate is canceled, unless it is stored.
	replacementClaimLifetime = 2 * responseTimeout
	replacementPollInterval  = 50 * time.Millisecond
)

var (
	// errOrderMayBeStored marks an error after which an order may exist.
	errOrderMayBeStored = errors.New("the order may be stored")
	// errPredecessorUnconfirmed means that the shard has left an order with a shardapi.Predecessor without effect.
	errPredecessorUnconfirmed = errors.New("the shard has not confirmed the replaced certificate")
)

// replacedCertificate describes the certificate in the "replaces" field of an order. It is zero without that field.
//
// Usually the new order goes to the shard that has the certificate's issuance record, which checks that record in the order's
// own call. The frontend reads the record only for another shard, or to learn why the shard has not confirmed it.
type replacedCertificate struct {
	record *issuanceRecord
	// Either predecessor is left to the shard, or the frontend has checked the record and knows its order. Both are nil if
	// the shard has lost the record.
	predecessor *shardapi.Predecessor
	order       *shardapi.OrderID
	// exemption is ExemptionNone unless the certificate is due.
	exemption shardapi.Exemption
}

// getShard returns the shard of a certificate that is due.
func (r *replacedCertificate) getShard() uint16 {
	if r.order != nil {
		return r.order.Shard()
	}
	return r.record.Status.Location.Shard
}

// checkRejection returns err, unless that is a rate limit which a revocation or window that the readers have missed would lift.
func (r *replacedCertificate) checkRejection(err error) error {
	if problem, ok := errors.AsType[*acme.Problem](err); ok && problem.Type == acme.RateLimited && r.record != nil && r.record.Status.IsStale {
		return errStaleStatus
	}
	return err
}

// findReplacedCertificate looks up the "replaces" field of order (RFC 9773, Section 5). It needs no current status, so that
// renewals continue during an outage of the sequencer.
func (f *Frontend) findReplacedCertificate(e *exchange, order *shardapi.Order) (replacedCertificate, error) {
	if order.Replaces == "" {
		return replacedCertificate{}, nil
	}
	record, err := f.fetchByCertificateID(e, order.Replaces)
	if err != nil {
		return replacedCertificate{}, err
	}
	location, exemption := record.Status.Location, selectReplacementExemption(record, f.config.Clock.Now())
	if !location.Found || location.Shard != order.ID.Shard() || exemption == shardapi.ExemptionRevocation {
		return f.checkReplacedRecord(e, order, record)
	}
	predecessor := &shardapi.Predecessor{Position: shardapi.Position{Epoch: location.Epoch, Sequence: location.Sequence}, Entry: record.Status.Entry}
	return replacedCertificate{record: record, predecessor: predecessor, exemption: exemption}, nil
}

// checkReplacedRecord reads the issuance record of the certificate of record, and checks that order may replace it.
func (f *Frontend) checkReplacedRecord(e *exchange, order *shardapi.Order, record *issuanceRecord) (replaced replacedCertificate, err error) {
	replaced.record = record
	if err := f.loadIssuance(record, e.getTimeout()); err != nil {
		return replaced, err
	}
	issuance := record.Issuance
	if issuance == nil {
		if exists, err := f.loadEntry(record, nil, e.getTimeout()); !exists {
			return replaced, cmp.Or[error](err, newNotFound("certificate "+order.Replaces))
		}
		_, err := order.CheckReplaced(order.Account, record.Encoded)
		return replaced, err
	}
	if _, err := order.CheckReplaced(issuance.Account, issuance.Entry); err != nil {
		return replaced, err
	}
	now := f.config.Clock.Now()
	replaced.order, replaced.exemption = &issuance.Order, selectReplacementExemption(record, now)
	// A deleted replacement can be repeated, and a subscriber could revoke and replace without end.
	if now.Sub(issuance.Order.CreatedAt()) >= shardapi.OrderRetention || replaced.exemption == shardapi.ExemptionRevocation && issuance.HasPassedLimit {
		replaced.exemption = shardapi.ExemptionNone
	}
	return replaced, nil
}

// selectReplacementExemption returns the exemption that the status of record gives to its replacement at now.
func selectReplacementExemption(record *issuanceRecord, now time.Time) shardapi.Exemption {
	unrevoked := *record.Status
	unrevoked.Revoked = false
	switch {
	case record.Status.IsRevokedByOperator || !now.Before(suggestRenewal(record.Serial, &unrevoked).SuggestedWindow.Start):
		return shardapi.ExemptionRequested
	case record.Status.Revoked:
		return shardapi.ExemptionRevocation
	}
	return shardapi.ExemptionNone
}

// storeNewOrder checks the "replaces" field of order, and stores order unless a rate limit rejects it.
func (f *Frontend) storeNewOrder(e *exchange, order *shardapi.Order) (*shardapi.OrderReply, error) {
	replaced, err := f.findReplacedCertificate(e, order)
	if err != nil {
		return nil, err
	}
	reply, err := f.storeOrderWithinLimits(e, order, replaced)
	if errors.Is(err, errPredecessorUnconfirmed) {
		if replaced, err = f.checkReplacedRecord(e, order, replaced.record); err != nil {
			return nil, err
		}
		reply, err = f.storeOrderWithinLimits(e, order, replaced)
	}
	return reply, replaced.checkRejection(err)
}

// storeOrder returns a reply with the stored order or with a denial.
func (f *Frontend) storeOrder(e *exchange, request *shardapi.CreateOrderRequest, certificate replacedCertificate) (*shardapi.OrderReply, error) {
	order, shard, replaced := &request.Order, f.getShard(request.Order.ID.Shard()), certificate.order
	createOrder := func(replaced *shardapi.OrderID) (*shardapi.OrderReply, error) {
		sent := shardapi.CreateOrderRequest{Order: *order, Replaced: replaced, Predecessor: certificate.predecessor, Limits: request.Limits, ClientAddress: audit.EncodeAddress(e.Address)}
		reply, err := shardapi.CreateOrder.Call(shard, &sent, e.getTimeout())
		if errors.Is(err, rpc.ErrUnavailable) {
			err = fmt.Errorf("%w: %w", errOrderMayBeStored, err)
		}
		return reply, err
	}
	// One write is enough, unless the replaced order may be deleted, or another order has claimed it.
	if replaced != nil && order.CanClaimAtCreation(*replaced) {
		if reply, err := createOrder(replaced); err != nil || reply.State != nil || reply.Denial != nil {
			return reply, err
		}
	}
	if replaced != nil {
		// A claim for an order that is not stored delays the next one, and holds for as long as that order's shard is down.
		dryRun := shardapi.CreateOrderRequest{Order: *order, Limits: new(*request.Limits)}
		dryRun.Limits.IsDryRun = true
		if reply, err := shardapi.CreateOrder.Call(shard, &dryRun, e.getTimeout()); err != nil || reply.Denial != nil {
			return reply, err
		}
		if err := f.claimReplacement(e, order, *replaced); err != nil {
			return nil, err
		}
	}
	reply, err := createOrder(nil)
	switch {
	case err != nil || reply.State != nil || reply.Denial != nil:
		return reply, err
	case certificate.predecessor != nil:
		return nil, errPredecessorUnconfirmed
	}
	return nil, newUnavailable("another order has taken over the replacement of the certificate")
}

// claimReplacement makes order, which is not stored yet, the only replacement of the order replaced that is not invalid (RFC 9773, Section 5).
func (f *Frontend) claimReplacement(e *exchange, order *shardapi.Order, replaced shardapi.OrderID) error {
	claim := shardapi.ReplacementClaim{Replaced: replaced, Replacement: order.ID}
	for e.getHoldTime() > 0 {
		holder, err := shardapi.ClaimReplacement.Call(f.getShard(replaced.Shard()), &claim, e.getTimeout())
		if err != nil || holder.ID == order.ID {
			return err
		}
		shard, now := f.getShard(holder.ID.Shard()), f.config.Clock.Now()
		if shard == nil { // Another frontend already uses an added shard.
			break
		}
		reply, err := shardapi.GetOrder.Call(shard, &shardapi.OrderRequest{ID: holder.ID}, e.getTimeout())
		isOverdue := err == nil && reply.State == nil && now.Sub(holder.ID.CreatedAt()) >= replacementClaimLifetime
		if isOverdue {
			reply, err = shardapi.CancelReplacement.Call(shard, &shardapi.OrderRequest{ID: holder.ID}, e.getTimeout())
		}
		switch {
		case err != nil:
			return err
		case reply.State != nil && reply.State.CurrentStatus() != acme.StatusInvalid:
			problem := acme.NewProblem(acme.AlreadyReplaced, "another order replaces certificate %s", order.Replaces)
			problem.Instance = f.urls.formatOrder(pathOrder, holder.ID)
			return problem
		case reply.State != nil || isOverdue:
			claim.Previous = holder.ID
		default:
			time.Sleep(replacementPollInterval)
		}
	}
	return newUnavailable("another order that replaces the certificate is being stored")
}
