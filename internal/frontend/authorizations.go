package frontend

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/validation"
)

// fetchAuthorization returns the authorization that text names, which the request's account must own.
func (f *Frontend) fetchAuthorization(e *exchange, text string) (shardapi.AuthorizationID, *shardapi.AuthorizationReply, error) {
	id, ok := parseAuthorizationID(text)
	if !ok || f.getShard(id.Order.Shard()) == nil {
		return id, nil, newNotFound("authorization")
	}
	current, err := f.readAuthorization(id, e.getTimeout())
	if err != nil {
		return id, nil, err
	}
	return id, current, e.requireOwner(current.Order.Account)
}

func (f *Frontend) readAuthorization(id shardapi.AuthorizationID, timeout time.Duration) (*shardapi.AuthorizationReply, error) {
	current, err := shardapi.GetAuthorization.Call(f.getShard(id.Order.Shard()), &id, timeout)
	return current, f.recordAuthorization(id, current, err)
}

// serveAuthorization reads or deactivates an authorization (RFC 8555, Sections 7.5 and 7.5.2).
func (f *Frontend) serveAuthorization(e *exchange) error {
	id, current, err := f.fetchAuthorization(e, e.resource)
	if err != nil {
		return err
	}
	if len(e.payload) == 0 {
		current = f.resumeValidation(e, id, current)
	} else if current, err = f.deactivateAuthorization(e, id); err != nil {
		return err
	}
	base, wildcard := current.Identifier.SplitWildcard()
	object := acme.Authorization{
		Status:     current.CurrentStatus(),
		Expires:    current.Validation.Expiry(current.Order).UTC(),
		Identifier: base, Wildcard: wildcard,
	}
	token := deriveToken(current.Order, id.Index)
	challenges := make([]acme.Challenge, 0, 8) // on the stack
	for _, challengeType := range validation.ChallengeTypes(current.Identifier) {
		// A final authorization lists only the challenge that was attempted (RFC 8555, Section 7.1.4).
		if attempted := current.Validation.Type; object.Status == acme.StatusPending || attempted == "" || attempted == challengeType {
			challenges = append(challenges, f.describeChallenge(e, id, current, challengeType, token))
		}
	}
	object.Challenges = challenges
	return e.writeEncoded(http.StatusOK, object.AppendJSON(e.response.BorrowBuffer()))
}

func (f *Frontend) deactivateAuthorization(e *exchange, id shardapi.AuthorizationID) (*shardapi.AuthorizationReply, error) {
	var request struct {
		Status acme.Status `json:"status"`
	}
	if err := e.decodePayload(&request); err != nil {
		return nil, err
	}
	if request.Status != acme.StatusDeactivated {
		return nil, acme.NewProblem(acme.Malformed, `"status" is %.32q, expected %q`, request.Status, acme.StatusDeactivated)
	}
	current, err := f.recordValidation(e.Address, id, shardapi.Validation{Stage: shardapi.ValidationDeactivated}, nil, e.getTimeout())
	if err == nil && current.Validation.Stage != shardapi.ValidationDeactivated {
		err = acme.NewProblem(acme.Malformed, "authorization is %s; only a pending or valid one can be deactivated",
			current.CurrentStatus())
	}
	return current, err
}

// serveChallenge starts or polls a challenge (RFC 8555, Section 7.5.1).
func (f *Frontend) serveChallenge(e *exchange) error {
	separator := strings.LastIndexByte(e.resource, '/')
	challengeType := acme.ChallengeType(e.resource[separator+1:])
	id, current, err := f.fetchAuthorization(e, e.resource[:max(separator, 0)])
	if err != nil {
		return err
	}
	if !slices.Contains(validation.ChallengeTypes(current.Identifier), challengeType) {
		return newNotFound("challenge")
	}
	var attempt shardapi.Validation
	if len(e.payload) > 0 {
		if attempt, err = parseAttempt(e, current, challengeType); err != nil {
			return err
		}
	}
	if len(e.payload) == 0 || current.Validation.Stage != shardapi.ValidationPending {
		current = f.resumeValidation(e, id, current)
	} else if current, err = f.startValidation(e, id, current, attempt); err != nil {
		return err
	}
	if err := checkSameAncestor(&attempt, &current.Validation); err != nil {
		return err
	}
	if status := current.CurrentStatus(); len(e.payload) > 0 && (status == acme.StatusExpired || status == acme.StatusDeactivated) {
		return acme.NewProblem(acme.Malformed, "authorization is %s", status)
	}
	object := f.describeChallenge(e, id, current, challengeType, deriveToken(current.Order, id.Index))
	e.response.Location = object.URL
	e.response.Links = append(e.response.Links, formatLink(f.urls.formatAuthorization(id), "up"))
	return e.writeEncoded(http.StatusOK, object.AppendJSON(e.response.BorrowBuffer()))
}

// startValidation holds the response until the validation is final. An expired authorization stays as it is.
func (f *Frontend) startValidation(
	e *exchange, id shardapi.AuthorizationID, current *shardapi.AuthorizationReply, attempt shardapi.Validation,
) (*shardapi.AuthorizationReply, error) {
	if current.CurrentStatus() != acme.StatusPending {
		return current, nil
	}
	e.subject.identifiers = []acme.Identifier{current.Identifier}
	return f.newValidationJob(e, current.Order, id, current.Identifier, attempt).start(f, e)()
}

// resumeValidation holds a poll until a started validation is final. The frontend that started
// it may be dead, so this one validates too; the first result wins.
func (f *Frontend) resumeValidation(e *exchange, id shardapi.AuthorizationID, current *shardapi.AuthorizationReply) *shardapi.AuthorizationReply {
	for isValidationRunning(current.Order, &current.Validation, current.GetTime()) {
		next, err := f.newValidationJob(e, current.Order, id, current.Identifier, current.Validation).start(f, e)()
		if errors.Is(err, errJobRunning) {
			next, err = f.readAuthorization(id, e.getTimeout())
		}
		if err != nil { // A poll is never refused; the next one resumes the validation again.
			break
		}
		if current = next; e.getHoldTime() <= 0 {
			break
		}
	}
	return current
}

func isValidationRunning(order *shardapi.Order, v *shardapi.Validation, now time.Time) bool {
	return v.Stage == shardapi.ValidationStarted && v.Status(order, now) == acme.StatusPending
}

// newValidationJob takes the type and the ancestor from started, and the thumbprint too if it has one, so that a key change
// does not affect a challenge in progress (RFC 8555, Section 7.3.5).
func (f *Frontend) newValidationJob(
	e *exchange, order *shardapi.Order, id shardapi.AuthorizationID, identifier acme.Identifier, started shardapi.Validation,
) job[shardapi.AuthorizationReply] {
	type reply = shardapi.AuthorizationReply
	owner, address := e.account, e.Address
	challengeType, thumbprint := started.Type, cmp.Or(started.Thumbprint, owner.thumbprint)
	lastFailure := new(atomic.Pointer[acme.Problem])
	return job[reply]{
		lastFailure: lastFailure,
		isResumed:   started.Stage == shardapi.ValidationStarted,
		fail: func(problem *acme.Problem) (*reply, error) {
			return f.recordValidation(address, id, shardapi.Validation{Stage: shardapi.ValidationFailed, Type: challengeType, Problem: problem, SkippedLabelCount: started.SkippedLabelCount}, nil, commitTimeout)
		},
		key: jobKey{order: id.Order, index: id.Index},
		markStarted: func(timeout time.Duration) (*reply, error) {
			return f.recordValidation(address, id, shardapi.Validation{Stage: shardapi.ValidationStarted, Type: challengeType, Thumbprint: thumbprint, SkippedLabelCount: started.SkippedLabelCount}, nil, timeout)
		},
		reserve: func(e *exchange) (*quota.Event, error) { return f.reserveValidation(e, order, id, identifier) },
		check: func(ctx context.Context, reservation *quota.Event) (func() (*reply, error), error) {
			result := shardapi.Validation{Stage: shardapi.ValidationSucceeded, Type: challengeType, Time: f.config.Clock.Now().Unix()}
			token := deriveToken(order, id.Index)
			evidence, problem := f.config.Validator.Validate(ctx, validation.Request{
				Identifier: identifier, Type: challengeType, Token: token,
				KeyAuthorization: token + "." + thumbprint, AccountURL: owner.url, LastFailure: lastFailure,
				SkippedLabelCount: started.SkippedLabelCount, RequiredUntil: result.Time + int64(minPersistence.Seconds()),
				AcceptDigest: len(f.settings.Load().Meta.IssuerDomainNames) > 0,
			})
			if problem != nil {
				if validation.IsLocalFailure(problem) {
					f.recordUndecided(audit.KindValidationUndecided, address, order, []acme.Identifier{identifier}, challengeType, evidence, problem)
					return nil, problem
				}
				result = shardapi.Validation{Stage: shardapi.ValidationFailed, Type: challengeType, Problem: problem}
			} else if challengeType == acme.ChallengeDNSPersist01 {
				if err := applyPersistUntil(&result, evidence); err != nil {
					return nil, err
				}
			}
			result.SkippedLabelCount = started.SkippedLabelCount
			f.metrics.validations.WithLabelValues(string(challengeType), string(result.Status(order, f.config.Clock.Now()))).Inc()
			return func() (*reply, error) {
				if result.Stage == shardapi.ValidationFailed {
					// Another frontend may have succeeded, after which the client removes its response.
					if stored, err := f.readAuthorization(id, attemptTimeout); err == nil && stored.Validation.Stage == shardapi.ValidationSucceeded {
						return stored, nil
					}
					reservation.CountFailure() // first, so that no crash leaves a stored failure uncounted
				} else if err := f.endStreak(owner, identifier); err != nil {
					return nil, err
				}
				current, err := f.recordValidation(address, id, result, evidence, commitTimeout)
				if err == nil {
					reservation.ReportSuccess(id.Order.Shard())
					if result.Stage == shardapi.ValidationFailed && current.Validation.Stage == shardapi.ValidationFailed {
						f.extendStreak(owner, identifier)
					}
				}
				return current, err
			}, nil
		},
	}
}

func (f *Frontend) recordValidation(
	address netip.Addr, id shardapi.AuthorizationID, next shardapi.Validation, evidence []byte, timeout time.Duration,
) (*shardapi.AuthorizationReply, error) {
	request := shardapi.ValidationRequest{ID: id, Validation: next, Evidence: evidence, ClientAddress: audit.EncodeAddress(address)}
	current, err := shardapi.RecordValidation.Call(f.getShard(id.Order.Shard()), &request, timeout)
	return current, f.recordAuthorization(id, current, err)
}

// recordAuthorization returns the error of a call for the authorization id, or caches its reply.
func (f *Frontend) recordAuthorization(id shardapi.AuthorizationID, reply *shardapi.AuthorizationReply, err error) error {
	switch {
	case err != nil:
		return err
	case reply.Order == nil:
		return newNotFound("authorization")
	}
	f.recent.updateValidation(id, reply)
	return nil
}

// deriveToken returns the token of all challenges of one authorization.
func deriveToken(order *shardapi.Order, index uint8) string {
	var input [len(order.TokenSeed) + 1]byte
	input[copy(input[:], order.TokenSeed[:])] = index
	token := sha256.Sum256(input[:])
	return string(base64.RawURLEncoding.AppendEncode(make([]byte, 0, 2*len(token)), token[:]))
}

// describeChallenge returns a challenge object, and asks the client to poll if it is processing.
func (f *Frontend) describeChallenge(
	e *exchange, id shardapi.AuthorizationID, current *shardapi.AuthorizationReply, challengeType acme.ChallengeType, token string,
) acme.Challenge {
	object := acme.Challenge{
		Type: challengeType, URL: f.urls.formatChallenge(id, challengeType),
		Status: acme.StatusPending, Token: token,
	}
	if challengeType == acme.ChallengeDNSPersist01 {
		meta := &f.settings.Load().Meta
		object.AccountURI, object.URIIssuerNames, object.IssuerDomainNames = e.account.url, meta.CAAIdentities, meta.IssuerDomainNames
	}
	switch result := &current.Validation; {
	case result.Type != challengeType:
	case result.Time != 0:
		object.Status, object.Validated = acme.StatusValid, time.Unix(result.Time, 0).UTC()
	case isValidationRunning(current.Order, result, current.GetTime()):
		object.Status, e.response.RetryAfterSeconds = acme.StatusProcessing, 1
		// Only a poll reports the state of the retries (RFC 8555, Section 8.2), because some clients give up at an error
		// in the response that starts a challenge.
		if len(e.payload) == 0 {
			object.Error = f.jobs.getLastFailure(jobKey{order: id.Order, index: id.Index})
		}
	default:
		object.Status, object.Error = acme.StatusInvalid, result.Problem
	}
	return object
}
