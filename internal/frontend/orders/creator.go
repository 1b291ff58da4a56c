package orders

import (
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/frontend/accounts"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/rpc"
)

const (
	// ReplacementClaimLifetime is the age after which an order that has claimed a certificate is canceled, unless it is stored.
	ReplacementClaimLifetime = 2 * call.ResponseTimeout
	replacementPollInterval  = 50 * time.Millisecond
)

var (
	// errOrderMayBeStored marks an error after which an order may exist.
	errOrderMayBeStored = errors.New("the order may be stored")
	// errPredecessorUnconfirmed means that the shard has left an order with a shardapi.Predecessor without effect.
	errPredecessorUnconfirmed = errors.New("the shard has not confirmed the replaced certificate")
	// errSearchIncomplete means that a former shard of an order's names has not responded in time.
	errSearchIncomplete = errors.New("the search for a precedent is incomplete")
)

// creator stores new orders. It applies the exemptions that renewals finds, and decides none itself.
type creator struct {
	view           *cluster.View
	renewals       *renewalPolicy
	windows        *shardWindows
	formatOrderURL func(shardapi.OrderID) string
}

// storeNewOrder checks the "replaces" field of order, and stores order unless a rate limit rejects it.
func (c *creator) storeNewOrder(ctx *call.Context, signer *accounts.Account, order *shardapi.Order) (*shardapi.OrderReply, error) {
	replaced, err := c.renewals.findReplacedCertificate(ctx, order)
	if err != nil {
		return nil, err
	}
	reply, err := c.storeOrderWithinLimits(ctx, signer, order, replaced)
	if errors.Is(err, errPredecessorUnconfirmed) {
		replaced, err = c.renewals.checkReplacedRecord(ctx, order, replaced.record)
		if err != nil {
			return nil, err
		}
		reply, err = c.storeOrderWithinLimits(ctx, signer, order, replaced)
	}
	return reply, replaced.checkRejection(err)
}

// storeOrderWithinLimits stores order unless a rate limit rejects it. If it replaces a certificate that is due, it is charged
// to that certificate's attempts, and has no exemption as a replacement once those are used up.
func (c *creator) storeOrderWithinLimits(ctx *call.Context, signer *accounts.Account, order *shardapi.Order, replaced replacedCertificate) (reply *shardapi.OrderReply, err error) {
	if replaced.exemption == shardapi.ExemptionNone {
		return c.storeOrderWithAttempts(ctx, signer, order, replaced, nil)
	}
	attempt := c.view.Limiter.NewReplacement(order.ID, replaced.record.Issuer.Index, replaced.record.Serial, replaced.getShard())
	rejection, err := attempt.ApplyRemote(shardapi.ExemptionNone, ctx.GetTimeout())
	if rejection != nil {
		replaced.exemption = shardapi.ExemptionNone
	}
	if err == nil {
		reply, err = c.storeOrderWithAttempts(ctx, signer, order, replaced, attempt.ListOwnQuotaRequests())
	}
	if err != nil && !errors.Is(err, errOrderMayBeStored) {
		attempt.Refund()
	}
	return reply, err
}

// storeOrderWithAttempts takes OrderLimits.ReplacementAttempts. The shard of order is asked first, and stores a renewal at once.
// Only for another order does the frontend search for a precedent elsewhere, and apply the quota requests for other shards.
func (c *creator) storeOrderWithAttempts(ctx *call.Context, signer *accounts.Account, order *shardapi.Order, replaced replacedCertificate, attempts []shardapi.QuotaRequest) (*shardapi.OrderReply, error) {
	precedent := shardapi.PrecedentNone
	hasAskedAll, hasSearchFailed := false, false
	for {
		var formerShards []uint16
		search := quota.SearchComplete
		if !hasAskedAll && precedent == shardapi.PrecedentNone {
			if formerShards, search = c.renewals.listFormerShards(order, c.view.Load()); hasSearchFailed {
				formerShards, search = nil, max(search, quota.SearchIncomplete)
			}
		}
		order.IsDiverted = search != quota.SearchComplete
		event, limits := c.view.Limiter.NewOrder(order, signer.URL, search)
		limits.Precedent = precedent
		limits.Replacement = replaced.exemption
		limits.ReplacementAttempts = attempts
		reply, rejection, err := c.attemptOrder(ctx, event, &shardapi.CreateOrderRequest{Order: *order, Limits: limits}, replaced, formerShards)
		precedent = limits.Precedent
		switch {
		case errors.Is(err, quota.ErrShardDown):
		case errors.Is(err, errSearchIncomplete):
			hasSearchFailed = true
		case rejection == nil:
			return reply, err
		case hasAskedAll || precedent != shardapi.PrecedentNone || !exemptsRenewals(rejection):
			if err := c.renewals.confirmRejection(ctx, rejection); err != nil {
				return nil, err
			}
		default:
			hasAskedAll = true
			precedent, err = c.renewals.fetchPrecedent(ctx, order)
			if err == nil && precedent == shardapi.PrecedentNone && !order.IsDiverted {
				err = c.renewals.confirmRejection(ctx, rejection)
			}
			if err != nil {
				return nil, err
			}
		}
	}
}

// attemptOrder returns the stored order, a rejection or an error. It refunds event unless the order may have been stored without an exemption.
func (c *creator) attemptOrder(
	ctx *call.Context, event *quota.Event, request *shardapi.CreateOrderRequest, replaced replacedCertificate, formerShards []uint16,
) (*shardapi.OrderReply, *quota.Rejection, error) {
	limits := request.Limits
	limits.RequiresPrecedent = len(formerShards) > 0
	for {
		reply, err := c.storeOrder(ctx, request, replaced)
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
			if limits.Precedent, err = c.renewals.findPrecedentOn(ctx, formerShards, &request.Order, 0); err != nil {
				event.Refund()
				return nil, nil, errSearchIncomplete
			}
			limits.RequiresPrecedent = false
			if limits.Precedent != shardapi.PrecedentNone {
				continue
			}
		}
		rejection, err := event.ApplyRemote(exemption, ctx.GetTimeout())
		if rejection != nil || err != nil {
			event.Refund()
			return nil, rejection, err
		}
		limits.MinExemption = exemption
	}
}

// storeOrder returns a reply with the stored order or with a denial.
func (c *creator) storeOrder(ctx *call.Context, request *shardapi.CreateOrderRequest, certificate replacedCertificate) (*shardapi.OrderReply, error) {
	order := &request.Order
	replaced := certificate.order
	createOrder := func(replaced *shardapi.OrderID) (*shardapi.OrderReply, error) {
		sent := shardapi.CreateOrderRequest{Order: *order, Replaced: replaced, Predecessor: certificate.predecessor, Limits: request.Limits, ClientAddress: audit.EncodeAddress(ctx.Address)}
		reply, err := c.windows.createOrder(ctx, &sent)
		if errors.Is(err, rpc.ErrUnavailable) {
			err = fmt.Errorf("%w: %w", errOrderMayBeStored, err)
		}
		return reply, err
	}
	// One write is enough, unless the replaced order may be deleted, or another order has claimed it.
	if replaced != nil && order.CanClaimAtCreation(*replaced) {
		reply, err := createOrder(replaced)
		if err != nil || reply.State != nil || reply.Denial != nil {
			return reply, err
		}
	}
	if replaced != nil {
		// A claim for an order that is not stored delays the next one, and lasts for as long as that order's shard is down.
		dryRun := shardapi.CreateOrderRequest{Order: *order, Limits: new(*request.Limits)}
		dryRun.Limits.IsDryRun = true
		reply, err := c.windows.createOrder(ctx, &dryRun)
		if err != nil || reply.Denial != nil {
			return reply, err
		}
		if err := c.claimReplacement(ctx, order, *replaced); err != nil {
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
	return nil, call.NewUnavailable("another order has taken over the replacement of the certificate")
}

// claimReplacement makes order, which is not stored yet, the only replacement of the order replaced that is not invalid (RFC 9773, Section 5).
func (c *creator) claimReplacement(ctx *call.Context, order *shardapi.Order, replaced shardapi.OrderID) error {
	claim := shardapi.ReplacementClaim{Replaced: replaced, Replacement: order.ID}
	for ctx.GetLongPollTime() > 0 {
		claimant, err := shardapi.ClaimReplacement.Call(c.view.GetShard(replaced.Shard()), &claim, ctx.GetTimeout())
		if err != nil || claimant.ID == order.ID {
			return err
		}
		shard := c.view.GetShard(claimant.ID.Shard())
		now := c.view.Now()
		if shard == nil { // Another frontend already uses an added shard.
			break
		}
		reply, err := shardapi.GetOrder.Call(shard, &shardapi.OrderRequest{ID: claimant.ID}, ctx.GetTimeout())
		isOverdue := err == nil && reply.State == nil && now.Sub(claimant.ID.CreatedAt()) >= ReplacementClaimLifetime
		if isOverdue {
			reply, err = shardapi.CancelReplacement.Call(shard, &shardapi.OrderRequest{ID: claimant.ID}, ctx.GetTimeout())
		}
		switch {
		case err != nil:
			return err
		case reply.State != nil && reply.State.CurrentStatus() != acme.StatusInvalid:
			problem := acme.NewProblem(acme.AlreadyReplaced, "another order replaces certificate %s", order.Replaces)
			problem.Instance = c.formatOrderURL(claimant.ID)
			return problem
		case reply.State != nil || isOverdue:
			claim.Previous = claimant.ID
		default:
			time.Sleep(replacementPollInterval)
		}
	}
	return call.NewUnavailable("another order that replaces the certificate is being stored")
}
