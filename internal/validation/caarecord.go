package validation

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/validation/resolver"
)

const (
	// caaCriticalFlag is the only defined flag; RFC 8659, Section 4.1 requires ignoring the others.
	caaCriticalFlag = 0x80
	caaWhiteSpace   = " \t"
)

// caaIssuance is what a CAA record set must authorize.
type caaIssuance struct {
	identities []string
	accountURL string
	method     acme.ChallengeType
	wildcard   bool
}

// checkRecords returns the reason why a relevant record set forbids the issuance, or nil.
func (c *caaIssuance) checkRecords(records []resolver.CAA) error {
	var issue, issueWild []string
	for _, record := range records {
		tag := record.Tag
		if isCAALabel(tag) { // Unicode case mapping would turn other characters into ASCII letters.
			tag = strings.ToLower(tag)
		}
		switch tag {
		case "issue":
			issue = append(issue, record.Value)
		case "issuewild":
			issueWild = append(issueWild, record.Value)
		case "iodef", "contactemail", "contactphone", "issuemail", "issuevmc":
			// Known properties that do not restrict TLS certificates.
		default:
			if record.Flags&caaCriticalFlag != 0 {
				return fmt.Errorf("the critical property %q is unknown", record.Tag)
			}
		}
	}
	if c.wildcard && len(issueWild) > 0 { // RFC 8659, Section 4.3
		return c.checkValues("issuewild", issueWild)
	}
	if len(issue) > 0 {
		return c.checkValues("issue", issue)
	}
	return nil
}

// checkValues succeeds if any one of values authorizes the issuance.
func (c *caaIssuance) checkValues(tag string, values []string) error {
	var reason error
	for _, value := range values {
		issuer, parameters, _ := strings.Cut(value, ";")
		issuer = strings.Trim(issuer, caaWhiteSpace)
		if !isIssuerDomainName(issuer) ||
			!slices.ContainsFunc(c.identities, func(identity string) bool { return strings.EqualFold(identity, issuer) }) {
			continue
		}
		if reason = c.checkParameters(parameters); reason == nil {
			return nil
		}
	}
	if reason == nil {
		return fmt.Errorf("no %s property names %s", tag, strings.Join(c.identities, " or "))
	}
	return reason
}

// checkParameters applies the grammar of RFC 8659, Section 4.2 and the parameters of RFC 8657. A
// malformed property authorizes nobody.
func (c *caaIssuance) checkParameters(parameters string) error {
	if strings.Trim(parameters, caaWhiteSpace) == "" {
		return nil
	}
	var hasAccount, hasMethods bool
	for parameter := range strings.SplitSeq(parameters, ";") {
		tag, value, err := parseIssueParameter(parameter)
		if err != nil {
			return err
		}
		switch tag {
		case "accounturi":
			if hasAccount {
				return errors.New("the accounturi parameter is repeated")
			}
			if hasAccount = true; value != c.accountURL {
				return fmt.Errorf("accounturi is %q, but the account is %q", truncateText(value), c.accountURL)
			}
		case "validationmethods":
			if hasMethods {
				return errors.New("the validationmethods parameter is repeated")
			}
			if hasMethods = true; !slices.ContainsFunc(strings.Split(value, ","), c.isMethodLabel) {
				return fmt.Errorf("validationmethods is %q, but the name was validated with %s", truncateText(value), c.method)
			}
		}
	}
	return nil
}

// parseIssueParameter parses one parameter of an issue-value (RFC 8659, Section 4.2), and returns its tag in lower case.
func parseIssueParameter(parameter string) (tag, value string, _ error) {
	tag, value, found := strings.Cut(parameter, "=")
	tag, value = strings.Trim(tag, caaWhiteSpace), strings.Trim(value, caaWhiteSpace)
	if !found || !isCAALabel(tag) || strings.ContainsFunc(value, isNotVisibleASCII) {
		return "", "", fmt.Errorf("the parameter %q is malformed", truncateText(parameter))
	}
	return strings.ToLower(tag), value, nil
}

// isMethodLabel reports whether label names the validation method, by its challenge type or by its
// subsection of the Baseline Requirements, Section 3.2.2.4 (see Section 4.2.2.1.2).
func (c *caaIssuance) isMethodLabel(label string) bool {
	switch label {
	case "ca-tbr-7":
		return c.method == acme.ChallengeDNS01
	case "ca-tbr-19":
		return c.method == acme.ChallengeHTTP01
	case "ca-tbr-20":
		return c.method == acme.ChallengeTLSALPN01
	case "ca-tbr-21":
		return c.method == acme.ChallengeDNSAccount01
	case "ca-tbr-22":
		return c.method == acme.ChallengeDNSPersist01
	default:
		return label == string(c.method)
	}
}

func isIssuerDomainName(name string) bool {
	for label := range strings.SplitSeq(name, ".") {
		if !isCAALabel(label) {
			return false
		}
	}
	return true
}

// isCAALabel reports whether label consists of letters, digits and inner hyphens.
func isCAALabel(label string) bool {
	return label != "" && label[0] != '-' && label[len(label)-1] != '-' && !strings.ContainsFunc(label, func(r rune) bool {
		return r != '-' && (r < '0' || r > '9') && (r < 'a' || r > 'z') && (r < 'A' || r > 'Z')
	})
}
