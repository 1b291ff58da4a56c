package orders

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/accounts"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

var errLateEntry = fmt.Errorf("%w: the entry did not reach the shard's leader within the lease on its account", rpc.ErrUnavailable)

// commitFunc sends the entry of an order with charges and the exemption that it uses. isCounted is false only if that entry is certainly not stored.
type commitFunc func(charges []shardapi.QuotaRequest, exemption shardapi.Exemption) (reply *shardapi.OrderReply, isCounted bool, err error)

// commitWithinLimits calls commit unless a rate limit rejects the certificate of order, which may have been created long before
// that limit was reached.
func (f *finalizer) commitWithinLimits(ctx *call.Context, signer *accounts.Account, order *shardapi.Order, commit commitFunc) (reply *shardapi.OrderReply, err error) {
	err = f.applyLimits(ctx, signer, order, func(event *quota.Event, exemption shardapi.Exemption) (*quota.Rejection, error) {
		rejection, err := event.ApplyRemote(shardapi.ExemptionNone, ctx.GetTimeout())
		if rejection != nil || err != nil {
			event.Refund()
			return rejection, err
		}
		current, isCounted, err := commit(event.ListOwnQuotaRequests(), exemption)
		if !isCounted {
			event.Refund()
		}
		if err == nil && current.Denial != nil {
			return event.DescribeRejection(current.Denial.Rejection), nil
		}
		reply = current
		return nil, err
	})
	return reply, err
}

// findReachedLimit returns the problem of a rate limit that would reject the certificate of order now, if it finds one within timeout.
func (f *finalizer) findReachedLimit(signer *accounts.Account, order *shardapi.Order, timeout time.Duration) *acme.Problem {
	ctx := &call.Context{StartTime: time.Now().Add(timeout - call.ResponseTimeout)}
	return findRateLimitProblem(f.applyLimits(ctx, signer, order, func(event *quota.Event, _ shardapi.Exemption) (*quota.Rejection, error) {
		return event.Check(ctx.GetTimeout())
	}))
}

// findRateLimitProblem returns err if it is the problem of a rate limit, or else nil.
func findRateLimitProblem(err error) *acme.Problem {
	if problem, ok := errors.AsType[*acme.Problem](err); ok && problem.Type == acme.RateLimited {
		return problem
	}
	return nil
}

// applyLimits calls attempt with the event of the certificate of order. Before it reports a rejection, it looks for an exemption
// that has arisen since the order's creation, and attempts that.
func (f *finalizer) applyLimits(
	ctx *call.Context, signer *accounts.Account, order *shardapi.Order, attempt func(*quota.Event, shardapi.Exemption) (*quota.Rejection, error),
) error {
	exemption := selectInitialExemption(order)
	for hasSearched := false; ; {
		search := quota.SearchComplete
		if order.IsDiverted && exemption == shardapi.ExemptionNone && !hasSearched {
			exemption, search = f.renewals.repeatSearch(ctx, order, 0)
		}
		rejection, err := attempt(f.view.Limiter.NewCertificate(order, signer.URL, exemption, search), exemption)
		switch {
		case errors.Is(err, quota.ErrShardDown):
			continue
		case rejection == nil:
			return err
		}
		found := shardapi.ExemptionNone
		if !hasSearched {
			found, err = f.renewals.findLateExemption(ctx, order, rejection)
		}
		if err == nil && found == shardapi.ExemptionNone && (search == quota.SearchComplete || !exemptsRenewals(rejection)) {
			err = f.renewals.confirmRejection(ctx, rejection)
		}
		if err != nil {
			return err
		}
		exemption = max(exemption, found)
		hasSearched = true
	}
}

// commitEntry is a commitFunc once the other arguments are bound. Each attempt follows its own checks, and the shard ignores
// a rejection if an earlier attempt has committed.
func (f *finalizer) commitEntry(
	order *shardapi.Order, issuance shardapi.Issuance, charges []shardapi.QuotaRequest, requestTime time.Time,
	send func(*shardapi.FinalizeRequest, time.Duration) (*shardapi.OrderReply, error),
) (current *shardapi.OrderReply, isCounted bool, err error) {
	jobID := shardapi.NewJobID()
	wasSent := false
	attemptCommit := func(maxLeaseAge time.Duration) (*shardapi.OrderReply, error) {
		request, err := f.prepareIssuance(order, issuance, issuance.PublicKeyInfo, requestTime, maxLeaseAge)
		if err != nil {
			return nil, err
		}
		if request.Stage == shardapi.FinalizationSequenced {
			request.Job = jobID
			request.Charges = charges
			wasSent = true
		}
		return send(request, call.AttemptTimeout)
	}
	deadline := time.Now().Add(call.CommitTimeout)
	for range call.CommitAttemptCount {
		current, err = attemptCommit(shardapi.AccountLease)
		if errors.Is(err, errLateEntry) {
			current, err = attemptCommit(0)
		}
		if !errors.Is(err, rpc.ErrUnavailable) || time.Now().After(deadline) {
			break
		}
	}
	if err != nil {
		return nil, wasSent, err
	}
	return current, current.Denial == nil && current.State.Finalization.Job == jobID, nil
}

// prepareIssuance checks the order against the current policy, and adds the log entry to issuance. The checks
// of the finalize request count only for SlowCheckDelay after requestTime, while that request has no response yet.
func (f *finalizer) prepareIssuance(
	order *shardapi.Order, issuance shardapi.Issuance, publicKeyInfo []byte, requestTime time.Time, maxLeaseAge time.Duration,
) (*shardapi.FinalizeRequest, error) {
	clock, err := f.readLeaderClock(order.ID, call.AttemptTimeout)
	if err != nil {
		return nil, err
	}
	_, err = f.view.GetIssuanceSettings()
	if err == nil && time.Since(requestTime) >= SlowCheckDelay {
		err = f.repeatRequestChecks(order.Account, publicKeyInfo)
	}
	var owner *accounts.Account
	var leaseEnd *shardapi.LeaderTime
	if err == nil {
		owner, leaseEnd, err = f.leaseOrderAccount(order, clock, maxLeaseAge)
	}
	settings := f.view.Load() // It has the rules that came with the lease.
	if err == nil && settings.Policy.IsKeyBlocked(sha256.Sum256(publicKeyInfo)) {
		err = newCompromisedCSRProblem()
	}
	var ca *cluster.Issuer
	if err == nil {
		ca, err = f.view.SelectIssuer(settings, order.Identifiers[0])
	}
	if err == nil {
		issuance.AccountKeyHash = owner.KeyHash
		issuance.Entry, err = ca.Policy.BuildEntry(order.Profile, order.Identifiers, publicKeyInfo, f.view.Now())
		if _, policyChanged := errors.AsType[*acme.Problem](err); err != nil && !policyChanged { // Every attempt would fail alike.
			f.logger.Error("building a log entry failed", "order", order.ID, "error", err)
			problem := acme.NewProblem(acme.ServerInternal, "the CA could not build a conforming certificate for this order")
			return &shardapi.FinalizeRequest{Stage: shardapi.FinalizationFailed, Problem: problem}, nil
		}
		// Another frontend has accepted the order after this one loaded its files, so those may be the outdated ones.
		if err != nil && settings.LoadTime.Before(order.ID.CreatedAt()) && !slices.ContainsFunc(order.Identifiers, ca.Policy.IsIdentifierBlocked) {
			err = call.NewUnavailable("this server has not loaded the policy that accepted the order: " + err.Error())
		}
	}
	// A suspension can end, and a poll then resumes the finalization.
	if problem, ok := errors.AsType[*acme.Problem](err); ok && problem.Status < http.StatusInternalServerError && problem != accounts.ErrSuspended {
		return &shardapi.FinalizeRequest{Stage: shardapi.FinalizationFailed, Problem: problem}, nil
	}
	if err != nil {
		return nil, err
	}
	issuance.LeafHash = mtc.HashLeaf(issuance.Entry)
	return &shardapi.FinalizeRequest{
		Stage: shardapi.FinalizationSequenced, Issuance: issuance, WaitMilliseconds: uint16(shardapi.MaxWait.Milliseconds()), LeaseEnd: leaseEnd,
		CAIndex: ca.Index,
	}, nil
}

// repeatRequestChecks applies the checks of a finalize request by owner to the current state.
func (f *finalizer) repeatRequestChecks(owner shardapi.AccountID, publicKeyInfo []byte) error {
	ctx := &call.Context{StartTime: time.Now()}
	signer, _, err := f.store.GetLeased(ctx, owner, nil)
	if err != nil {
		return err
	}
	if err := cmp.Or(f.checkOrderAccount(signer), f.blockedKeys.CheckAge()); err != nil {
		return err
	}
	return f.checkCertificateKey(ctx, signer, publicKeyInfo)
}

// checkOrderAccount is Account.CheckStatus for an owner that may be nil.
func (f *finalizer) checkOrderAccount(owner *accounts.Account) error {
	if owner == nil {
		return acme.NewProblem(acme.AccountDoesNotExist, "the order's account does not exist")
	}
	return owner.CheckStatus(f.blockedKeys)
}

// leaseOrderAccount checks the account of order, and returns it and until when that check is valid on the clock of the order's shard.
func (f *finalizer) leaseOrderAccount(order *shardapi.Order, clock clockReading, maxLeaseAge time.Duration) (*accounts.Account, *shardapi.LeaderTime, error) {
	owner, startTime, err := f.store.GetWithLease(order.Account, maxLeaseAge, call.AttemptTimeout)
	if err != nil {
		return nil, nil, err
	}
	end := clock.convertTime(startTime)
	end.Monotonic += shardapi.AccountLease
	return owner, &end, f.checkOrderAccount(owner)
}
