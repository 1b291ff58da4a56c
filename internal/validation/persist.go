package validation

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
)

// persistentRecord is a TXT record of dns-persist-01. It names the account in exactly one way: by URL, as the Baseline
// Requirements, Section 3.2.2.4.22 and draft-ietf-acme-dns-persist-01 do, or by digest, as draft -04, Section 4.1 does.
type persistentRecord struct {
	issuer                    string
	accountURL, accountDigest string
	isWildcard                bool
	persistUntil              int64 // Unix seconds; math.MaxInt64 without the parameter
}

// parsePersistentRecord sets the issuer even with an error.
func parsePersistentRecord(text string) (persistentRecord, error) {
	issuer, parameters, _ := strings.Cut(text, ";")
	record := persistentRecord{issuer: strings.Trim(issuer, caaWhiteSpace), persistUntil: math.MaxInt64}
	if strings.Trim(parameters, caaWhiteSpace) == "" {
		return record, errors.New("it names no account")
	}
	values := make(map[string]string)
	for parameter := range strings.SplitSeq(parameters, ";") {
		tag, value, err := parseIssueParameter(parameter)
		if err != nil {
			return record, err
		}
		if _, isRepeated := values[tag]; isRepeated {
			return record, fmt.Errorf("the %s parameter is repeated", tag)
		}
		if slices.Contains([]string{"accounturi", "accountdigest", "policy", "persistuntil"}, tag) {
			values[tag] = value
		}
	}
	var hasURL, hasDigest bool
	record.accountURL, hasURL = values["accounturi"]
	record.accountDigest, hasDigest = values["accountdigest"]
	if hasURL == hasDigest {
		return record, errors.New("it must have exactly one of accounturi and accountdigest")
	}
	record.isWildcard = strings.EqualFold(values["policy"], "wildcard")
	if text, found := values["persistuntil"]; found {
		seconds, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return record, fmt.Errorf("persistUntil is %q, expected a Unix time in seconds", truncateText(text))
		}
		record.persistUntil = int64(seconds)
	}
	return record, nil
}

// computeAccountDigest returns the value of accountdigest for domain, which may be "*".
func computeAccountDigest(domain, thumbprint, accountURL string) string {
	digest := sha256.Sum256(fmt.Append([]byte{byte(len(domain))}, domain+thumbprint+accountURL))
	return "sha-256/" + base64.RawURLEncoding.EncodeToString(digest[:])
}

// namesAccount accepts only the account's current key, which the key authorization ends with.
func (r *persistentRecord) namesAccount(request *Request, domain string) bool {
	if r.accountDigest == "" {
		return r.accountURL == request.AccountURL
	}
	_, thumbprint, _ := strings.Cut(request.KeyAuthorization, ".")
	return request.AcceptDigest && (r.accountDigest == computeAccountDigest(domain, thumbprint, request.AccountURL) ||
		r.accountDigest == computeAccountDigest("*", thumbprint, request.AccountURL))
}

// validatePersistentRecord performs dns-persist-01. Of several valid records it relies on the one that persists longest.
func (c *check) validatePersistentRecord(request *Request) *acme.Problem {
	name, domain := request.Identifier.GetPersistName(int(request.SkippedLabelCount))
	answer, err := c.lookUpText(name)
	if err != nil {
		return newNetworkProblem(acme.DNS, err, "looking up the TXT records of %s", name)
	}
	_, isWildcard := request.Identifier.SplitWildcard()
	needsWildcard := isWildcard || request.SkippedLabelCount > 0
	cause, bestText, bestUntil := "no TXT record names this CA and account", "", int64(-1)
	for _, text := range answer.Texts {
		record, err := parsePersistentRecord(text)
		switch {
		case !slices.Contains(c.config.CAAIdentities, record.issuer):
		case err != nil:
			cause = fmt.Sprintf("a TXT record for %s is invalid: %v", record.issuer, err)
		case !record.namesAccount(request, domain):
		case needsWildcard && !record.isWildcard:
			cause = "the account's TXT record lacks policy=wildcard"
		case record.persistUntil > bestUntil:
			bestText, bestUntil = text, record.persistUntil
		}
	}
	if requiredUntil := max(request.RequiredUntil, c.config.Clock.Now().Unix()); bestUntil < requiredUntil {
		if bestText != "" {
			cause = fmt.Sprintf("the account's TXT record persists until %s, but issuance needs it until %s",
				time.Unix(bestUntil, 0).UTC().Format(time.RFC3339), time.Unix(requiredUntil, 0).UTC().Format(time.RFC3339))
		}
		return acme.NewProblem(acme.IncorrectResponse, "%s: %s; expected %q", name, cause,
			acme.FormatPersistValue(c.config.CAAIdentities[0], request.AccountURL, needsWildcard))
	}
	c.evidence.RecordSets = []RecordSet{{Name: name, Records: []string{truncateText(bestText)}, Authenticated: answer.Authenticated}}
	if bestUntil != math.MaxInt64 {
		c.evidence.PersistUntil = bestUntil
	}
	return nil
}
