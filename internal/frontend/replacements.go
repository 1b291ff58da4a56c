package frontend

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

const (
	// replacementClaimLifetime is the age after which an order that has claimed a certificate is canceled, unless it is stored.
	replacementClaimLifetime = 2 * responseTimeout
	replacementPollInterval  = 50 * time.Millisecond
)

// errOrderMayBeStored marks an error after which an order may exist.
var errOrderMayBeStored = errors.New("the order may be stored")

// replacedCertificate describes the certificate in the "replaces" field of an order.
type replacedCertificate struct {
	// order is nil if there is no such field, or if the shard has lost the certificate's record.
	order *shardapi.OrderID
	// exemption is ExemptionNone unless the certificate is due.
	exemption shardapi.Exemption
}

// findReplacedOrder checks the "replaces" field of order (RFC 9773, Section 5).
func (f *Frontend) findReplacedOrder(e *exchange, order *shardapi.Order) (replaced replacedCertificate, err error) {
	if order.Replaces == "" {
		return replaced, nil
	}
	record, err := f.fetchByCertificateID(e, order.Replaces)
	if err == nil {
		err = f.loadIssuance(record, e.getTimeout())
	}
	if err != nil {
		return replaced, err
	}
	if record.Issuance != nil && record.Issuance.Account != order.Account {
		return replaced, acme.NewProblem(acme.Unauthorized, `the certificate in "replaces" belongs to another account`)
	}
	identifiers, err := record.listIdentifiers()
	if err == nil && !slices.ContainsFunc(identifiers, func(old acme.Identifier) bool { return slices.Contains(order.Identifiers, old) }) {
		err = acme.NewProblem(acme.Malformed, `the certificate in "replaces" has none of the order's identifiers`)
	}
	if err != nil || record.Issuance == nil {
		return replaced, err
	}
	return replacedCertificate{&record.Issuance.Order, selectReplacementExemption(record, f.config.Clock.Now())}, nil
}

// selectReplacementExemption returns the exemption of an order that replaces the certificate of record at now.
func selectReplacementExemption(record *issuanceRecord, now time.Time) shardapi.Exemption {
	unrevoked := *record
	unrevoked.Status = new(*record.Status)
	unrevoked.Status.Revoked = false
	switch {
	case now.Sub(record.Issuance.Order.CreatedAt()) >= shardapi.OrderRetention:
		return shardapi.ExemptionNone // A deleted replacement can be repeated.
	case record.Status.IsRevokedByOperator || !now.Before(suggestRenewal(&unrevoked).SuggestedWindow.Start):
		return shardapi.ExemptionRequested
	case record.Status.Revoked && !record.Issuance.HasPassedLimit: // Its subscriber could otherwise revoke and replace without end.
		return shardapi.ExemptionRevocation
	}
	return shardapi.ExemptionNone
}

// storeOrder returns a reply with the stored order or with a denial. replaced is the order of the certificate that it replaces, or nil.
func (f *Frontend) storeOrder(e *exchange, request *shardapi.CreateOrderRequest, replaced *shardapi.OrderID) (*shardapi.OrderReply, error) {
	order, shard := &request.Order, f.getShard(request.Order.ID.Shard())
	createOrder := func(replaced *shardapi.OrderID) (*shardapi.OrderReply, error) {
		reply, err := shardapi.CreateOrder.Call(shard, &shardapi.CreateOrderRequest{Order: *order, Replaced: replaced, Limits: request.Limits}, e.getTimeout())
		if errors.Is(err, rpc.ErrUnavailable) {
			err = fmt.Errorf("%w: %w", errOrderMayBeStored, err)
		}
		return reply, err
	}
	// One write is enough, unless the replaced order may be deleted, or another order has claimed it.
	if replaced != nil && replaced.Shard() == order.ID.Shard() && order.Expiry().Sub(replaced.CreatedAt()) < shardapi.OrderRetention {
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
	if err == nil && reply.State == nil && reply.Denial == nil {
		return nil, newUnavailable("another order has taken over the replacement of the certificate")
	}
	return reply, err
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
