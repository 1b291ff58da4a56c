package orders

import (
	"slices"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/accounts"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/validation"
)

// earlyReservationTimeout bounds the delay that a counter's shard can cause for a response that needs no reservation.
const earlyReservationTimeout = time.Second

// Preparation contains the steps of a validation that have overlapped the read of its authorization: the lookup of the site's
// addresses, and the reservation of a failure. Neither reaches the site or decides anything, so the read still precedes every attempt.
// A nil Preparation has none.
type Preparation struct {
	lookups     *validation.AddressLookups
	reservation atomic.Pointer[quota.Event]
}

// FetchForResponse is Fetch for the response to a challenge of challengeType. It prepares the validation once for each authorization
// that is pending in this frontend's copy of the order. The caller must close the preparation, also after an error.
func (a *Authorizations) FetchForResponse(
	ctx *call.Context, signer *accounts.Account, id shardapi.AuthorizationID, challengeType acme.ChallengeType,
) (*shardapi.AuthorizationReply, *Preparation, error) {
	order := a.recent.claimPreparation(id, signer.ID)
	if order == nil || !slices.Contains(validation.ChallengeTypes(order.Identifiers[id.Index]), challengeType) {
		current, err := a.Fetch(ctx, id)
		return current, nil, err
	}
	identifier, prepared := order.Identifiers[id.Index], new(Preparation)
	if usesSocket(challengeType) {
		prepared.lookups = a.validator.StartAddressLookups(identifier)
	}
	var current *shardapi.AuthorizationReply
	readResult := make(chan error, 1)
	shardapi.GetAuthorization.Go(a.view.GetShard(id.Order.Shard()), &id, ctx.GetTimeout(), func(reply *shardapi.AuthorizationReply, err error) {
		current = reply
		readResult <- err
	})
	if !order.SkipsValidationLimit {
		event := a.view.Limiter.NewValidation(id, signer.URL, identifier)
		if rejection, err := event.ApplyRemote(shardapi.ExemptionNone, min(ctx.GetTimeout(), earlyReservationTimeout)); rejection == nil && err == nil {
			prepared.reservation.Store(event)
		} else { // The job tries again, and reports the result.
			event.Refund()
		}
	}
	err := <-readResult
	if err := a.cacheReply(id, current, err); err != nil {
		return nil, prepared, err
	}
	return current, prepared, ctx.RequireOwner(current.Order.Account)
}

func usesSocket(challengeType acme.ChallengeType) bool {
	return challengeType == acme.ChallengeHTTP01 || challengeType == acme.ChallengeTLSALPN01
}

func (p *Preparation) getLookups() *validation.AddressLookups {
	if p == nil {
		return nil
	}
	return p.lookups
}

// takeReservation returns the reservation at most once, and otherwise nil.
func (p *Preparation) takeReservation() *quota.Event {
	if p == nil {
		return nil
	}
	return p.reservation.Swap(nil)
}

// Close refunds the reservation, unless a job has taken it.
func (p *Preparation) Close() {
	if unused := p.takeReservation(); unused != nil {
		unused.Refund()
	}
}
