package orders

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/frontend/accounts"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/validation"
)

// minPersistence is the time for which a record of dns-persist-01 must outlast its validation. It leaves the client 5 minutes to finalize.
const minPersistence = shardapi.SigningReserve + 5*time.Minute

// Authorizations reads authorizations, and validates their identifiers. It is safe for concurrent use.
type Authorizations struct {
	view        *cluster.View
	pauses      *accounts.Pauses
	recent      *recentOrders
	jobs        *jobSet
	validator   Validator
	recorder    *audit.Recorder
	validations *prometheus.CounterVec
}

// Fetch returns the authorization id, which the request's account must own.
func (a *Authorizations) Fetch(ctx *call.Context, id shardapi.AuthorizationID) (*shardapi.AuthorizationReply, error) {
	if shard, err := a.view.FindShard(id.Order.Shard()); err != nil {
		return nil, err
	} else if shard == nil {
		return nil, call.NewNotFound("authorization")
	}
	current, err := a.readAuthorization(id, ctx.GetTimeout())
	if err != nil {
		return nil, err
	}
	return current, ctx.RequireOwner(current.Order.Account)
}

func (a *Authorizations) readAuthorization(id shardapi.AuthorizationID, timeout time.Duration) (*shardapi.AuthorizationReply, error) {
	current, err := shardapi.GetAuthorization.Call(a.view.GetShard(id.Order.Shard()), &id, timeout)
	return current, a.cacheReply(id, current, err)
}

// Deactivate implements RFC 8555, Section 7.5.2, for an authorization that Fetch has returned.
func (a *Authorizations) Deactivate(ctx *call.Context, id shardapi.AuthorizationID) (*shardapi.AuthorizationReply, error) {
	current, err := a.recordValidation(ctx.Address, id, shardapi.Validation{Stage: shardapi.ValidationDeactivated}, nil, ctx.GetTimeout())
	if err == nil && current.Validation.Stage != shardapi.ValidationDeactivated {
		err = acme.NewProblem(acme.Malformed, "authorization is %s; only a pending or valid one can be deactivated", current.CurrentStatus())
	}
	return current, err
}

// ChallengeResponse is a request to start a validation.
type ChallengeResponse struct {
	// Attempt has the type and the ancestor.
	Attempt     shardapi.Validation
	Preparation *Preparation
	// SkipsWait means that the request ends once the start of its validation is stored.
	SkipsWait bool
}

// Respond handles the response to a challenge of the authorization current (RFC 8555, Section 7.5.1). Only the first response starts a
// validation; a later one waits for it.
func (a *Authorizations) Respond(
	ctx *call.Context, signer *accounts.Account, id shardapi.AuthorizationID, current *shardapi.AuthorizationReply, response *ChallengeResponse,
) (_ *shardapi.AuthorizationReply, err error) {
	if current.Validation.Stage == shardapi.ValidationPending {
		current, err = a.startValidation(ctx, signer, id, current, response)
	} else {
		current = a.Resume(ctx, signer, id, current)
	}
	if err != nil {
		return nil, err
	}
	if err := checkSameAncestor(&response.Attempt, &current.Validation); err != nil {
		return nil, err
	}
	if status := current.CurrentStatus(); status == acme.StatusExpired || status == acme.StatusDeactivated {
		return nil, acme.NewProblem(acme.Malformed, "authorization is %s", status)
	}
	return current, nil
}

// checkSameAncestor rejects a response to a challenge that has accepted another one.
func checkSameAncestor(attempt, stored *shardapi.Validation) error {
	if stored.Type == attempt.Type && stored.SkippedLabelCount != attempt.SkippedLabelCount {
		return acme.NewProblem(acme.Malformed, `an earlier response to this challenge had another "ancestorDomain"`)
	}
	return nil
}

// startValidation delays the response until the validation is final, or with SkipsWait until its start is stored. An expired authorization stays as it is.
func (a *Authorizations) startValidation(
	ctx *call.Context, signer *accounts.Account, id shardapi.AuthorizationID, current *shardapi.AuthorizationReply, response *ChallengeResponse,
) (*shardapi.AuthorizationReply, error) {
	if current.CurrentStatus() != acme.StatusPending {
		return current, nil
	}
	ctx.Subject.Identifiers = []acme.Identifier{current.Identifier}
	started := a.newValidationJob(ctx, signer, current.Order, id, current.Identifier, response.Attempt, response.Preparation)
	started.skipsWait = response.SkipsWait
	return started.start(a.jobs, ctx)()
}

// Resume delays a poll until a started validation is final. The frontend that started
// it may be dead, so this one validates too; the first result wins.
func (a *Authorizations) Resume(ctx *call.Context, signer *accounts.Account, id shardapi.AuthorizationID, current *shardapi.AuthorizationReply) *shardapi.AuthorizationReply {
	for IsValidationRunning(current.Order, &current.Validation, current.GetTime()) {
		next, err := a.newValidationJob(ctx, signer, current.Order, id, current.Identifier, current.Validation, nil).start(a.jobs, ctx)()
		if errors.Is(err, errNoResult) && ctx.GetLongPollTime() > 0 {
			request := shardapi.AwaitRequest{ID: id, WaitMilliseconds: getWaitMilliseconds(ctx)}
			next, err = shardapi.AwaitValidation.Call(a.view.GetShard(id.Order.Shard()), &request, ctx.GetTimeout())
			err = a.cacheReply(id, next, err)
		}
		if err != nil { // A poll is never rejected; the next one resumes the validation again.
			break
		}
		current = next
		if ctx.GetLongPollTime() <= 0 {
			break
		}
	}
	return current
}

// resumeValidations reports whether the order has started validations. It does not wait for them.
func (a *Authorizations) resumeValidations(ctx *call.Context, signer *accounts.Account, state *shardapi.OrderState) (hasStarted bool) {
	for i := range state.Validations {
		if started := &state.Validations[i]; IsValidationRunning(&state.Order, started, state.GetTime()) {
			a.newValidationJob(ctx, signer, &state.Order, state.Order.AuthorizationID(i), state.Order.Identifiers[i], *started, nil).join(a.jobs, ctx.Work.Client)
			hasStarted = true
		}
	}
	return hasStarted
}

// IsValidationRunning reports whether v, which belongs to order, has started and has no result at now.
func IsValidationRunning(order *shardapi.Order, v *shardapi.Validation, now time.Time) bool {
	return v.Stage == shardapi.ValidationStarted && v.Status(order, now) == acme.StatusPending
}

// GetLastFailure returns the problem of this frontend's latest attempt at the running validation of id, or nil.
func (a *Authorizations) GetLastFailure(id shardapi.AuthorizationID) *acme.Problem {
	return a.jobs.getLastFailure(jobKey{order: id.Order, index: id.Index})
}

// newValidationJob takes the type and the ancestor from started, and the thumbprint too if it has one, so that a key change
// does not affect a challenge in progress (RFC 8555, Section 7.3.5).
func (a *Authorizations) newValidationJob(
	ctx *call.Context, signer *accounts.Account, order *shardapi.Order, id shardapi.AuthorizationID, identifier acme.Identifier, started shardapi.Validation,
	prepared *Preparation,
) *job[shardapi.AuthorizationReply] {
	type reply = shardapi.AuthorizationReply
	address := ctx.Address
	challengeType := started.Type
	thumbprint := cmp.Or(started.Thumbprint, signer.EncodedThumbprint)
	startTime := cmp.Or(started.StartTime, uint32(a.view.Now().Unix()))
	lastFailure := new(atomic.Pointer[acme.Problem])
	return &job[reply]{
		lastFailure: lastFailure,
		usesSocket:  usesSocket(challengeType),
		isResumed:   started.Stage == shardapi.ValidationStarted,
		fail: func(problem *acme.Problem) (*reply, error) {
			return a.recordValidation(address, id, shardapi.Validation{Stage: shardapi.ValidationFailed, Type: challengeType, Problem: problem, SkippedLabelCount: started.SkippedLabelCount}, nil, call.CommitTimeout)
		},
		key: jobKey{order: id.Order, index: id.Index},
		markStarted: func(timeout time.Duration) (*reply, error) {
			return a.recordValidation(address, id, shardapi.Validation{
				Stage: shardapi.ValidationStarted, Type: challengeType, Thumbprint: thumbprint, SkippedLabelCount: started.SkippedLabelCount, StartTime: startTime,
			}, nil, timeout)
		},
		reserve: func(ctx *call.Context) (*quota.Event, error) {
			if reservation := prepared.takeReservation(); reservation != nil {
				return reservation, nil
			}
			return a.reserveValidation(ctx, signer, order, id, identifier)
		},
		check: func(ctx context.Context, reservation *quota.Event, socket validation.SocketSlot) (func() (*reply, error), error) {
			result := shardapi.Validation{Stage: shardapi.ValidationSucceeded, Type: challengeType, Time: a.view.Now().Unix()}
			token := DeriveToken(order, id.Index)
			evidence, problem := a.validator.Validate(ctx, validation.Request{
				Identifier: identifier, Type: challengeType, Token: token,
				KeyAuthorization: token + "." + thumbprint, AccountURL: signer.URL, LastFailure: lastFailure, Socket: socket, Lookups: prepared.getLookups(),
				SkippedLabelCount: started.SkippedLabelCount, RequiredUntil: result.Time + int64(minPersistence.Seconds()),
				AcceptDigest: len(a.view.Load().Meta.IssuerDomainNames) > 0,
			})
			if problem = validation.LimitPathOutage(problem, a.view.Now().Sub(time.Unix(int64(startTime), 0))); problem != nil {
				if validation.IsLocalFailure(problem) {
					recordUndecided(a.recorder, audit.KindValidationUndecided, address, order, []acme.Identifier{identifier}, challengeType, evidence, problem)
					return nil, problem
				}
				result = shardapi.Validation{Stage: shardapi.ValidationFailed, Type: challengeType, Problem: problem}
			} else if challengeType == acme.ChallengeDNSPersist01 {
				if err := applyPersistUntil(&result, evidence); err != nil {
					return nil, err
				}
			}
			result.SkippedLabelCount = started.SkippedLabelCount
			a.validations.WithLabelValues(string(challengeType), string(result.Status(order, a.view.Now()))).Inc()
			return func() (*reply, error) {
				if result.Stage == shardapi.ValidationFailed {
					// Another frontend may have succeeded, after which the client removes its response.
					if stored, err := a.readAuthorization(id, call.AttemptTimeout); err == nil && stored.Validation.Stage == shardapi.ValidationSucceeded {
						return stored, nil
					}
					reservation.CountFailure() // first, so that no crash leaves a stored failure uncounted
				} else if err := a.pauses.EndStreak(signer, identifier); err != nil {
					return nil, err
				}
				current, err := a.recordValidation(address, id, result, evidence, call.CommitTimeout)
				if err == nil {
					reservation.ReportSuccess(id.Order.Shard())
					if result.Stage == shardapi.ValidationFailed && current.Validation.Stage == shardapi.ValidationFailed {
						a.pauses.ExtendStreak(signer, identifier)
					}
				}
				return current, err
			}, nil
		},
	}
}

// reserveValidation reserves one failure of identifier, unless order is exempt from that.
func (a *Authorizations) reserveValidation(ctx *call.Context, signer *accounts.Account, order *shardapi.Order, id shardapi.AuthorizationID, identifier acme.Identifier) (*quota.Event, error) {
	newEvent := func() *quota.Event { return a.view.Limiter.NewValidation(id, signer.URL, identifier) }
	if order.SkipsValidationLimit {
		return newEvent(), nil
	}
	return quota.ApplyEvent(ctx, newEvent)
}

// applyPersistUntil ends a successful validation with the record that evidence names.
func applyPersistUntil(result *shardapi.Validation, evidence []byte) error {
	decoded, err := validation.DecodeEvidence(evidence)
	if err == nil && decoded.PersistUntil != 0 {
		result.LimitLifetime(decoded.PersistUntil)
	}
	return err
}

func (a *Authorizations) recordValidation(
	address netip.Addr, id shardapi.AuthorizationID, next shardapi.Validation, evidence []byte, timeout time.Duration,
) (*shardapi.AuthorizationReply, error) {
	request := shardapi.ValidationRequest{ID: id, Validation: next, Evidence: evidence, ClientAddress: audit.EncodeAddress(address)}
	current, err := shardapi.RecordValidation.Call(a.view.GetShard(id.Order.Shard()), &request, timeout)
	return current, a.cacheReply(id, current, err)
}

// cacheReply returns the error of a call for the authorization id, or caches its reply.
func (a *Authorizations) cacheReply(id shardapi.AuthorizationID, reply *shardapi.AuthorizationReply, err error) error {
	switch {
	case err != nil:
		return err
	case reply.Order == nil:
		return call.NewNotFound("authorization")
	}
	a.recent.updateValidation(id, reply)
	return nil
}

// DeriveToken returns the token of all challenges of one authorization.
func DeriveToken(order *shardapi.Order, index uint8) string {
	var input [len(order.TokenSeed) + 1]byte
	input[copy(input[:], order.TokenSeed[:])] = index
	token := sha256.Sum256(input[:])
	return string(base64.RawURLEncoding.AppendEncode(make([]byte, 0, 2*len(token)), token[:]))
}
