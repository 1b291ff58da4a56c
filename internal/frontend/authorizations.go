package frontend

import (
	"encoding/json/jsontext"
	"encoding/json/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/orders"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/validation"
)

// serveAuthorization reads or deactivates an authorization (RFC 8555, Sections 7.5 and 7.5.2).
func (h *orderHandler) serveAuthorization(c *requestContext) error {
	id, ok := parseAuthorizationID(c.resource)
	if !ok {
		return call.NewNotFound("authorization")
	}
	current, err := h.authorizations.Fetch(&c.ctx, id)
	if err != nil {
		return err
	}
	if len(c.payload) == 0 {
		current = h.authorizations.Resume(&c.ctx, c.account, id, current)
	} else if current, err = h.deactivateAuthorization(c, id); err != nil {
		return err
	}
	base, wildcard := current.Identifier.SplitWildcard()
	object := acme.Authorization{
		Status:     current.CurrentStatus(),
		Expires:    current.Validation.Expiry(current.Order).UTC(),
		Identifier: base, Wildcard: wildcard,
	}
	token := orders.DeriveToken(current.Order, id.Index)
	challenges := make([]acme.Challenge, 0, 8) // on the stack
	for _, challengeType := range validation.ChallengeTypes(current.Identifier) {
		// A final authorization lists only the challenge that was attempted (RFC 8555, Section 7.1.4).
		if attempted := current.Validation.Type; object.Status == acme.StatusPending || attempted == "" || attempted == challengeType {
			challenges = append(challenges, h.describeChallenge(c, id, current, challengeType, token))
		}
	}
	object.Challenges = challenges
	return c.writeEncoded(http.StatusOK, object.AppendJSON(c.response.BorrowBuffer()))
}

func (h *orderHandler) deactivateAuthorization(c *requestContext, id shardapi.AuthorizationID) (*shardapi.AuthorizationReply, error) {
	var request struct {
		Status acme.Status `json:"status"`
	}
	if err := c.decodePayload(&request); err != nil {
		return nil, err
	}
	if request.Status != acme.StatusDeactivated {
		return nil, acme.NewProblem(acme.Malformed, `"status" is %.32q, expected %q`, request.Status, acme.StatusDeactivated)
	}
	return h.authorizations.Deactivate(&c.ctx, id)
}

// serveChallenge starts or polls a challenge (RFC 8555, Section 7.5.1).
func (h *orderHandler) serveChallenge(c *requestContext) error {
	separator := strings.LastIndexByte(c.resource, '/')
	challengeType := acme.ChallengeType(c.resource[separator+1:])
	id, ok := parseAuthorizationID(c.resource[:max(separator, 0)])
	if !ok {
		return call.NewNotFound("authorization")
	}
	var current *shardapi.AuthorizationReply
	var prepared *orders.Preparation
	var err error
	if string(c.payload) == "{}" {
		current, prepared, err = h.authorizations.FetchForResponse(&c.ctx, c.account, id, challengeType)
		defer prepared.Close()
	} else {
		current, err = h.authorizations.Fetch(&c.ctx, id)
	}
	if err != nil {
		return err
	}
	if !slices.Contains(validation.ChallengeTypes(current.Identifier), challengeType) {
		return call.NewNotFound("challenge")
	}
	if len(c.payload) == 0 {
		current = h.authorizations.Resume(&c.ctx, c.account, id, current)
	} else {
		attempt, err := parseAttempt(c, current, challengeType)
		if err != nil {
			return err
		}
		response := orders.ChallengeResponse{Attempt: attempt, Preparation: prepared, SkipsWait: skipsValidationWait(c.UserAgent, current.IdentifierCount)}
		current, err = h.authorizations.Respond(&c.ctx, c.account, id, current, &response)
		if err != nil {
			return err
		}
	}
	object := h.describeChallenge(c, id, current, challengeType, orders.DeriveToken(current.Order, id.Index))
	c.response.Location = object.URL
	c.response.Links = append(c.response.Links, formatLink(h.urls.formatAuthorization(id), "up"))
	return c.writeEncoded(http.StatusOK, object.AppendJSON(c.response.BorrowBuffer()))
}

// skipsValidationWait reports whether the response to a challenge precedes its result. certbot and acmez (Caddy) respond to all challenges
// of an order in turn, and then poll each whatever its status, so delayed responses would make their validations sequential. For few names,
// that costs less than storing the starts (journal/order-waits.md).
func skipsValidationWait(userAgent string, identifierCount int) bool {
	const minIdentifierCount = 3
	return identifierCount >= minIdentifierCount && (isCertbot(userAgent) || strings.Contains(userAgent, "acmez"))
}

func isCertbot(userAgent string) bool { return strings.HasPrefix(userAgent, "CertbotACMEClient") }

// parseAttempt returns the method that a challenge response selects: its type and, for dns-persist-01, its
// ancestorDomain (draft-ietf-acme-dns-persist-04, Sections 4 and 6.2).
func parseAttempt(c *requestContext, current *shardapi.AuthorizationReply, challengeType acme.ChallengeType) (attempt shardapi.Validation, err error) {
	attempt.Type = challengeType
	if challengeType != acme.ChallengeDNSPersist01 {
		return attempt, c.decodePayload(&struct{}{})
	}
	var response struct {
		AncestorDomain jsontext.Value `json:"ancestorDomain"`
	}
	if err := c.decodePayload(&response); err != nil {
		return attempt, err
	}
	if response.AncestorDomain != nil {
		if attempt.SkippedLabelCount, err = countSkippedLabels(current.Identifier, response.AncestorDomain); err != nil {
			return attempt, err
		}
	}
	const maxNameSize = 253
	if name, _ := current.Identifier.GetPersistName(int(attempt.SkippedLabelCount)); len(name) > maxNameSize {
		return attempt, acme.NewProblem(acme.Malformed, `the name of the record has %d bytes, more than %d; select an "ancestorDomain"`, len(name), maxNameSize)
	}
	return attempt, nil
}

func countSkippedLabels(identifier acme.Identifier, encodedAncestor jsontext.Value) (uint8, error) {
	var ancestor string
	base, _ := identifier.SplitWildcard()
	err := json.Unmarshal(encodedAncestor, &ancestor)
	skipped, isAncestor := strings.CutSuffix(base.Value, "."+ancestor)
	if err != nil || !isAncestor || identifier.Type != acme.IdentifierDNS {
		return 0, acme.NewProblem(acme.Malformed, `"ancestorDomain" is %.300s, expected a DNS name above %s`, encodedAncestor, base.Value)
	}
	if registered := profile.FindRegisteredDomain(base.Value); len(ancestor) < len(registered) {
		return 0, acme.NewProblem(acme.Unauthorized, `"ancestorDomain" %s is above the registered domain %s`, ancestor, registered)
	}
	return uint8(strings.Count(skipped, ".") + 1), nil
}

// describeChallenge returns a challenge object, and asks the client to poll if it is processing.
func (h *orderHandler) describeChallenge(
	c *requestContext, id shardapi.AuthorizationID, current *shardapi.AuthorizationReply, challengeType acme.ChallengeType, token string,
) acme.Challenge {
	object := acme.Challenge{
		Type: challengeType, URL: h.urls.formatChallenge(id, challengeType),
		Status: acme.StatusPending, Token: token,
	}
	if challengeType == acme.ChallengeDNSPersist01 {
		meta := &h.view.Load().Meta
		object.AccountURI, object.URIIssuerNames, object.IssuerDomainNames = c.account.URL, meta.CAAIdentities, meta.IssuerDomainNames
	}
	switch result := &current.Validation; {
	case result.Type != challengeType:
	case result.Time != 0:
		object.Status, object.Validated = acme.StatusValid, time.Unix(result.Time, 0).UTC()
	case orders.IsValidationRunning(current.Order, result, current.GetTime()):
		object.Status = acme.StatusProcessing
		c.response.RetryAfterSeconds = 1
		// Only a poll reports the state of the retries (RFC 8555, Section 8.2), because some clients give up at an error
		// in the response that starts a challenge.
		if len(c.payload) == 0 {
			object.Error = h.authorizations.GetLastFailure(id)
		}
	default:
		object.Status, object.Error = acme.StatusInvalid, result.Problem
	}
	return object
}
