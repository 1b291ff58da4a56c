package frontend

import (
	"encoding/json/jsontext"
	"encoding/json/v2"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/validation"
)

// minPersistence is the time for which a record of dns-persist-01 must outlast its validation. It leaves the client 5 minutes to finalize.
const minPersistence = shardapi.SigningReserve + 5*time.Minute

// describeIssuerNames offers accountdigest only where the Baseline Requirements do not apply.
func (s *Settings) describeIssuerNames() {
	if !s.Policy.IsPublic() {
		s.Meta.IssuerDomainNames = s.Meta.CAAIdentities
	}
}

// parseAttempt returns the method that a challenge response selects: its type and, for dns-persist-01, its
// ancestorDomain (draft-ietf-acme-dns-persist-04, Sections 4 and 6.2).
func parseAttempt(e *exchange, current *shardapi.AuthorizationReply, challengeType acme.ChallengeType) (attempt shardapi.Validation, err error) {
	attempt.Type = challengeType
	if challengeType != acme.ChallengeDNSPersist01 {
		return attempt, e.decodePayload(&struct{}{})
	}
	var response struct {
		AncestorDomain jsontext.Value `json:"ancestorDomain"`
	}
	if err := e.decodePayload(&response); err != nil {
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

// checkSameAncestor refuses a response to a challenge that has accepted another one.
func checkSameAncestor(attempt, stored *shardapi.Validation) error {
	if stored.Type == attempt.Type && stored.SkippedLabelCount != attempt.SkippedLabelCount {
		return acme.NewProblem(acme.Malformed, `an earlier response to this challenge had another "ancestorDomain"`)
	}
	return nil
}

// applyPersistUntil ends a successful validation with the record that evidence names.
func applyPersistUntil(result *shardapi.Validation, evidence []byte) error {
	decoded, err := validation.DecodeEvidence(evidence)
	if err == nil && decoded.PersistUntil != 0 {
		result.LimitLifetime(decoded.PersistUntil)
	}
	return err
}
