package validation

import (
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/internal/validation/resolver"
)

// validateDNS performs dns-01 (RFC 8555, Section 8.4) or dns-account-01.
func (c *check) validateDNS(request *Request) *acme.Problem {
	base, _ := request.Identifier.SplitWildcard()
	name := "_acme-challenge." + base.Value
	if request.Type == acme.ChallengeDNSAccount01 {
		name = deriveAccountLabel(request.AccountURL) + "." + name
	}
	digest := sha256.Sum256([]byte(request.KeyAuthorization))
	expected := base64.RawURLEncoding.EncodeToString(digest[:])
	answer, err := c.lookUpCurrentText(name, expected)
	switch {
	case err != nil:
		return newNetworkProblem(acme.DNS, err, "looking up the TXT records of %s", name)
	case answer.NameError:
		return acme.NewProblem(acme.DNS, "looking up the TXT records of %s: the name does not exist (NXDOMAIN)", name)
	case len(answer.Texts) == 0:
		return acme.NewProblem(acme.Unauthorized, "%s has no TXT record, expected %q", name, expected)
	case !slices.Contains(answer.Texts, expected):
		return acme.NewProblem(acme.Unauthorized, "%s has the TXT record %q and %d others, expected %q",
			name, truncateText(answer.Texts[0]), len(answer.Texts)-1, expected)
	}
	c.evidence.RecordSets = []RecordSet{{Name: name, Records: []string{expected}, Authenticated: answer.Authenticated}}
	return nil
}

func (c *check) lookUpText(name string) (resolver.Answer, error) {
	lookup := c.startLookup(resolver.Question{Name: name, Type: resolver.TypeTXT})
	c.waitForLookup(lookup, time.Now().Add(c.getStepTimeout()))
	return c.getAnswer(name, lookup)
}

// lookUpCurrentText returns the TXT records of name. An answer without expected may be one that a resolver cached for an earlier
// challenge, so the lookup is repeated, once for each resolver, while the answer expires within the timeout of one step.
func (c *check) lookUpCurrentText(name, expected string) (resolver.Answer, error) {
	deadline := time.Now().Add(c.getStepTimeout())
	for remainingCount := len(c.config.Resolvers); ; remainingCount-- {
		answer, err := c.lookUpText(name)
		if len(answer.Texts) == 0 || slices.Contains(answer.Texts, expected) || remainingCount == 0 || answer.TTL >= time.Until(deadline) {
			return answer, err
		}
		if err := timeutil.Sleep(c.ctx, answer.TTL+time.Second); err != nil { // A TTL is rounded down.
			return answer, err
		}
	}
}

// deriveAccountLabel returns the label of draft-ietf-acme-dns-account-label, Section 3.2.
func deriveAccountLabel(accountURL string) string {
	digest := sha256.Sum256([]byte(accountURL))
	return "_" + strings.ToLower(base32.StdEncoding.EncodeToString(digest[:10]))
}
