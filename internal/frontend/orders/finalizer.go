package orders

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/frontend/accounts"
	"heliotrope.example/mtca/internal/frontend/blockedkeys"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sigverify"
	"heliotrope.example/mtca/internal/validation"
	"heliotrope.example/mtca/internal/workerpool"
)

// finalizer checks the CSR and the CAA records of a ready order, and commits its entry.
type finalizer struct {
	view              *cluster.View
	store             *accounts.Store
	keys              *accounts.KeyIndex
	blockedKeys       *blockedkeys.Set
	renewals          *renewalPolicy
	recent            *recentOrders
	jobs              *jobSet
	validator         Validator
	verifier          *sigverify.Verifier
	recorder          *audit.Recorder
	logger            *slog.Logger
	reportCertificate func(admission.Client, *shardapi.OrderState)

	leaderClocks leaderClocks
}

// finalizationWaiter is the result of job.start.
type finalizationWaiter = func() (*shardapi.OrderReply, error)

// startFinalization checks the CSR of a ready order. In the order's first request, the CAA lookups overlap the check of the
// key. A rejected key leaves the order ready, so in later requests that would allow any number of lookups.
func (f *finalizer) startFinalization(ctx *call.Context, signer *accounts.Account, encoded string, state *shardapi.OrderState, isFirstRequest bool) (finalizationWaiter, error) {
	ctx.Subject.Identifiers = state.Order.Identifiers
	der, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil {
		return nil, acme.NewProblem(acme.BadCSR, `"csr" is not DER in base64url without padding: %v`, err)
	}
	publicKeyInfo, problem := f.view.Load().Policy.CheckCSR(f.verifier, der, state.Order.Identifiers)
	if problem != nil {
		return nil, problem
	}
	request := &finalizeRequest{startTime: ctx.StartTime}
	defer request.isChecked.Set()
	finalization := f.newFinalizationJob(ctx, signer, state, publicKeyInfo, request)
	var waitForJob finalizationWaiter
	if isFirstRequest {
		waitForJob = finalization.start(f.jobs, ctx)
	}
	if err := f.checkCertificateKey(ctx, signer, publicKeyInfo); err != nil {
		return nil, err
	}
	request.hasPassed = true
	if !isFirstRequest {
		waitForJob = finalization.start(f.jobs, ctx)
	}
	return waitForJob, nil
}

// finalizeRequest is the request that has started a job. The job stores nothing unless the request's key has passed.
type finalizeRequest struct {
	startTime time.Time
	isChecked workerpool.Event
	hasPassed bool // valid once isChecked is set
}

func (r *finalizeRequest) getStartTime() time.Time {
	if r == nil {
		return time.Time{}
	}
	return r.startTime
}

// waitForKeyCheck returns at once for nil, which stands for a resumed finalization. Only a later request that
// has joined the job sees the error, because the first one reports its own.
func (r *finalizeRequest) waitForKeyCheck() error {
	if r == nil {
		return nil
	}
	r.isChecked.Wait()
	if !r.hasPassed {
		return fmt.Errorf("%w: a concurrent request has failed to confirm the same key", rpc.ErrUnavailable)
	}
	return nil
}

func newCompromisedCSRProblem() *acme.Problem {
	return acme.NewProblem(acme.BadCSR, "the public key was reported as compromised")
}

// checkCertificateKey rejects a key that is blocked or belongs to an account.
func (f *finalizer) checkCertificateKey(ctx *call.Context, signer *accounts.Account, publicKeyInfo []byte) error {
	if f.blockedKeys.IsBlocked(sha256.Sum256(publicKeyInfo)) {
		return newCompromisedCSRProblem()
	}
	isAccountKey, err := f.keys.IsAccountKey(ctx, signer, publicKeyInfo)
	if isAccountKey {
		return acme.NewProblem(acme.BadCSR, "the CSR has the key of an account; a certificate needs a key of its own (RFC 8555, Section 11.1)")
	}
	return err
}

// notRejected marks a finalization that has reached its commit, and startSent one that has sent its start to the shard.
// Neither is ever returned.
var notRejected, startSent = new(acme.Problem), new(acme.Problem)

// newFinalizationJob resumes a finalization if origin is nil.
func (f *finalizer) newFinalizationJob(ctx *call.Context, signer *accounts.Account, state *shardapi.OrderState, publicKeyInfo []byte, origin *finalizeRequest) *job[shardapi.OrderReply] {
	type reply = shardapi.OrderReply
	id := state.Order.ID
	client := ctx.Work.Client
	requestTime := origin.getStartTime()
	startTime := cmp.Or(state.Finalization.StartTime, uint32(f.view.Now().Unix()))
	address := ctx.Address
	send := func(request *shardapi.FinalizeRequest, timeout time.Duration) (*reply, error) {
		if err := origin.waitForKeyCheck(); err != nil {
			return nil, err
		}
		request.Issuance.Order = id
		request.Issuance.PublicKeyInfo = publicKeyInfo
		request.Issuance.ClientAddress = audit.EncodeAddress(address)
		current, err := shardapi.FinalizeOrder.Call(f.view.GetShard(id.Shard()), request, timeout)
		if err != nil {
			return nil, err
		}
		if current.Denial != nil {
			return current, nil
		}
		f.leaderClocks.recordReading(id.Shard(), current.LeaderTime)
		switch {
		case current.IsLate:
			return nil, errLateEntry
		case current.State == nil:
			return nil, call.NewNotFound("order")
		case request.Stage == shardapi.FinalizationSequenced:
			f.recent.put(current.State, &request.Issuance)
		}
		return current, nil
	}
	fail := func(problem *acme.Problem) (*reply, error) {
		return send(&shardapi.FinalizeRequest{Stage: shardapi.FinalizationFailed, Problem: problem}, call.CommitTimeout)
	}
	sendStart := func(timeout time.Duration) (*reply, error) {
		return send(&shardapi.FinalizeRequest{Stage: shardapi.FinalizationStarted, StartTime: startTime}, timeout)
	}
	// rejection ends as startSent, or as the problem of a rate limit, after which the job stores nothing. Before that it is nil,
	// or notRejected during the commit.
	var rejection atomic.Pointer[acme.Problem]
	labelCount := 0
	for _, identifier := range state.Order.Identifiers {
		labelCount += strings.Count(identifier.Value, ".") + 1
	}
	return &job[reply]{
		isResumed: requestTime.IsZero(), fail: fail, lookupCount: labelCount,
		key: jobKey{order: id, keyHash: sha256.Sum256(publicKeyInfo)},
		markStarted: func(timeout time.Duration) (*reply, error) {
			callTime := time.Now()
			if rejection.Load() == nil { // A rate limit leaves a ready order ready, but makes a processing one invalid.
				rejection.CompareAndSwap(nil, cmp.Or(f.findReachedLimit(signer, &state.Order, min(timeout/2, cluster.OptionalShardTimeout)), startSent))
			}
			rejection.CompareAndSwap(notRejected, startSent)
			if problem := rejection.Load(); problem != startSent {
				return nil, problem
			}
			return sendStart(timeout - time.Since(callTime))
		},
		reserve: func(*call.Context) (*quota.Event, error) { return new(quota.Event), nil }, // The limits apply at the commit.
		check: func(ctx context.Context, _ *quota.Event, _ validation.SocketSlot) (func() (*reply, error), error) {
			issuance, problem := f.checkCAA(ctx, signer.URL, state)
			problem = validation.LimitPathOutage(problem, f.view.Now().Sub(time.Unix(int64(startTime), 0)))
			if err := origin.waitForKeyCheck(); err != nil { // It precedes the charges to the rate limits.
				return nil, err
			}
			if problem != nil && validation.IsLocalFailure(problem) {
				recordUndecided(f.recorder, audit.KindCAAUndecided, address, &state.Order, state.Order.Identifiers, "", issuance.CAAEvidence, problem)
				return nil, problem
			}
			if !rejection.CompareAndSwap(nil, notRejected) && rejection.Load() != startSent {
				return nil, rejection.Load()
			}
			if problem != nil {
				return func() (*reply, error) {
					return send(&shardapi.FinalizeRequest{Stage: shardapi.FinalizationFailed, Issuance: issuance, Problem: problem}, call.CommitTimeout)
				}, nil
			}
			issuance.PublicKeyInfo = publicKeyInfo
			commit := func(charges []shardapi.QuotaRequest, exemption shardapi.Exemption) (*reply, bool, error) {
				recordExemption(&issuance, &state.Order, exemption)
				current, isCounted, err := f.commitEntry(&state.Order, issuance, charges, requestTime, send)
				if err == nil && isCounted {
					f.reportCertificate(client, current.State)
				}
				return current, isCounted, err
			}
			return func() (*reply, error) {
				current, err := f.commitWithinLimits(&call.Context{StartTime: time.Now()}, signer, &state.Order, commit)
				if problem := findRateLimitProblem(err); problem != nil && requestTime.IsZero() {
					return fail(problem) // No response to a poll can report it.
				} else if problem != nil && !rejection.CompareAndSwap(notRejected, problem) {
					// The start may still be on its way. Finalize must not read "ready", which would make the problem its response.
					_, startErr := sendStart(call.CommitTimeout)
					return nil, cmp.Or(startErr, err)
				}
				if errors.Is(err, accounts.ErrSuspended) && !requestTime.IsZero() { // A 403 would be wrong, since the order continues after the resumption.
					return sendStart(call.CommitTimeout)
				}
				return current, err
			}, nil
		},
	}
}

// checkCAA checks the CAA records of every name, whatever the age of its authorization, and returns the evidence.
func (f *finalizer) checkCAA(ctx context.Context, accountURL string, state *shardapi.OrderState) (shardapi.Issuance, *acme.Problem) {
	names := make([]validation.CAAName, len(state.Order.Identifiers))
	for i, identifier := range state.Order.Identifiers {
		names[i] = validation.CAAName{Identifier: identifier, Type: state.Validations[i].Type}
	}
	checkTime := f.view.Now()
	evidence, problem := f.validator.CheckCAA(ctx, accountURL, names)
	return shardapi.Issuance{CAATime: checkTime.Unix(), CAAEvidence: evidence}, problem
}
