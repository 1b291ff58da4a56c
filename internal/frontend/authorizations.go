package frontend

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/validation"
)

// fetchAuthorization returns the authorization that text names, which the request's account must own.
func (f *Frontend) fetchAuthorization(e *exchange, text string) (shardapi.AuthorizationID, *shardapi.AuthorizationReply, error) {
	id, ok := parseAuthorizationID(text)
	shard := f.getShard(id.Order.Shard())
	if !ok || shard == nil {
		return id, nil, newNotFound("authorization")
	}
	if len(e.payload) > 0 { // A write follows, whose reply has the current state.
		if recent := f.recent.getPendingAuthorization(id, e.account.ID); recent != nil {
			return id, recent, nil
		}
	}
	current, err := shardapi.GetAuthorization.Call(shard, &id, e.getTimeout())
	if err := f.recordAuthorization(id, current, err); err != nil {
		return id, nil, err
	}
	return id, current, e.requireOwner(current.Order.Account)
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
	challengeTypes, token := validation.ChallengeTypes(current.Identifier), deriveToken(current.Order, id.Index)
	object.Challenges = make([]acme.Challenge, 0, len(challengeTypes))
	for _, challengeType := range challengeTypes {
		// A final authorization lists only the challenge that was attempted (RFC 8555, Section 7.1.4).
		if attempted := current.Validation.Type; object.Status == acme.StatusPending || attempted == "" || attempted == challengeType {
			object.Challenges = append(object.Challenges, f.describeChallenge(e, id, current, challengeType, token))
		}
	}
	e.writeEncoded(http.StatusOK, object.AppendJSON)
	return nil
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
	current, err := f.recordValidation(id, e.Address, shardapi.Validation{Stage: shardapi.ValidationDeactivated}, nil, e.getTimeout())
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
	e.writeEncoded(http.StatusOK, object.AppendJSON)
	return nil
}

// startValidation holds the response until the validation is final. An expired authorization stays as it is.
func (f *Frontend) startValidation(
	e *exchange, id shardapi.AuthorizationID, current *shardapi.AuthorizationReply, attempt shardapi.Validation,
) (*shardapi.AuthorizationReply, error) {
	if current.CurrentStatus() != acme.StatusPending {
		return current, nil
	}
	if problem := f.checkValidationLimit(e, current.Identifier); problem != nil {
		e.subject.identifiers = []acme.Identifier{current.Identifier}
		return nil, problem
	}
	return f.newValidationJob(e, current.Order, id, current.Identifier, attempt).start(f, e)()
}

// resumeValidation holds a poll until a started validation is final. The frontend that started
// it may be dead, so this one validates too; the first result wins.
func (f *Frontend) resumeValidation(e *exchange, id shardapi.AuthorizationID, current *shardapi.AuthorizationReply) *shardapi.AuthorizationReply {
	if !isValidationRunning(&current.Validation, current.CurrentStatus()) {
		return current
	}
	next, err := f.newValidationJob(e, current.Order, id, current.Identifier, current.Validation).start(f, e)()
	if err != nil { // A poll is never refused; the next one resumes the validation again.
		return current
	}
	return next
}

func isValidationRunning(v *shardapi.Validation, status acme.Status) bool {
	return v.Stage == shardapi.ValidationStarted && status == acme.StatusPending
}

// newValidationJob uses the Type and SkippedLabelCount of attempt.
func (f *Frontend) newValidationJob(
	e *exchange, order *shardapi.Order, id shardapi.AuthorizationID, identifier acme.Identifier, attempt shardapi.Validation,
) job[shardapi.AuthorizationReply] {
	type reply = shardapi.AuthorizationReply
	owner, address := e.account, e.Address
	challengeType, skippedLabelCount := attempt.Type, attempt.SkippedLabelCount
	return job[reply]{
		key: jobKey{order: id.Order, index: id.Index},
		markStarted: func(timeout time.Duration) (*reply, error) {
			return f.recordValidation(id, address, shardapi.Validation{Stage: shardapi.ValidationStarted, Type: challengeType, SkippedLabelCount: skippedLabelCount}, nil, timeout)
		},
		check: func(ctx context.Context) (func() (*reply, error), error) {
			result := shardapi.Validation{Stage: shardapi.ValidationSucceeded, Type: challengeType, Time: f.config.Clock.Now().Unix()}
			token := deriveToken(order, id.Index)
			evidence, problem := f.config.Validator.Validate(ctx, validation.Request{
				Identifier: identifier, Type: challengeType, Token: token,
				KeyAuthorization: token + "." + owner.thumbprint, AccountURL: owner.url,
				SkippedLabelCount: skippedLabelCount, RequiredUntil: result.Time + int64(minPersistence.Seconds()),
				AcceptDigest: len(f.settings.Load().Meta.IssuerDomainNames) > 0,
			})
			if problem != nil {
				if validation.IsLocalFailure(problem) {
					f.recordUndecided(audit.KindValidationUndecided, address, order, []acme.Identifier{identifier}, evidence, problem)
					return nil, problem
				}
				result = shardapi.Validation{Stage: shardapi.ValidationFailed, Type: challengeType, Problem: problem, Job: shardapi.NewJobID()}
			} else if challengeType == acme.ChallengeDNSPersist01 {
				if err := applyPersistUntil(&result, evidence); err != nil {
					return nil, err
				}
			}
			result.SkippedLabelCount = skippedLabelCount
			f.metrics.validations.WithLabelValues(string(challengeType), string(result.Status(order, f.config.Clock.Now()))).Inc()
			return func() (*reply, error) {
				current, err := f.recordValidation(id, address, result, evidence, commitTimeout)
				if err == nil && result.Job != 0 && result.Job == current.Validation.Job {
					f.limiter.Charge(quota.FailedValidations, quota.FormatValidation(owner.url, identifier))
				}
				return current, err
			}, nil
		},
	}
}

func (f *Frontend) recordValidation(
	id shardapi.AuthorizationID, address netip.Addr, next shardapi.Validation, evidence []byte, timeout time.Duration,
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
	case isValidationRunning(result, current.CurrentStatus()):
		object.Status, e.response.RetryAfterSeconds = acme.StatusProcessing, 1
	default:
		object.Status, object.Error = acme.StatusInvalid, result.Problem
	}
	return object
}
