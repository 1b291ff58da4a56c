package profile

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/weppos/publicsuffix-go/publicsuffix"
	"golang.org/x/net/idna"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/ipfilter"
)

const (
	maxNameSize  = 253
	maxLabelSize = 63
	// maxLabelCount bounds the lookups of a CAA check, which has one for each label.
	maxLabelCount = 20
)

// unsupportedDomains are in the public suffix list, but the Baseline Requirements forbid reverse
// zones (Section 4.2.2) and give .onion its own validation methods (Appendix B).
var unsupportedDomains = []string{"arpa", "onion"}

// CheckIdentifiers applies the identifier policy to the identifiers of a new order. It returns them
// normalized, sorted and without duplicates. An empty profileName selects the default profile.
func (p *Policy) CheckIdentifiers(profileName string, identifiers []acme.Identifier) ([]acme.Identifier, *acme.Problem) {
	if _, err := p.findProfile(profileName); err != nil {
		return nil, acme.NewProblem(acme.InvalidProfile, "%v", err)
	}
	normalized := NormalizeIdentifiers(identifiers)
	if len(normalized) == 0 || len(normalized) > MaxIdentifierCount {
		return nil, acme.NewProblem(acme.Malformed, "the order has %d identifiers, expected 1 to %d", len(normalized), MaxIdentifierCount)
	}
	if problem := p.checkEachIdentifier(normalized); problem != nil {
		return nil, problem
	}
	return normalized, nil
}

// IsIdentifierBlocked reports whether a blocklist or a rule forbids a normalized identifier.
func (p *Policy) IsIdentifierBlocked(identifier acme.Identifier) bool {
	if address, err := netip.ParseAddr(identifier.Value); err == nil {
		return p.blockedNames.containsAddress(address) || p.addedNames.containsAddress(address)
	}
	base, wildcard := identifier.SplitWildcard()
	return p.blockedNames.containsName(base.Value, wildcard) || p.addedNames.containsName(base.Value, wildcard)
}

func (p *Policy) checkEachIdentifier(identifiers []acme.Identifier) *acme.Problem {
	var problems []*acme.Problem
	for _, identifier := range identifiers {
		if problem := p.checkIdentifier(identifier); problem != nil {
			problem.Identifier = new(identifier)
			problems = append(problems, problem)
		}
	}
	return acme.CombineProblems(problems)
}

// NormalizeIdentifiers returns a sorted copy without duplicates, with DNS names in lower case.
func NormalizeIdentifiers(identifiers []acme.Identifier) []acme.Identifier {
	normalized := slices.Clone(identifiers)
	for index, identifier := range normalized {
		// Unicode case mapping would turn characters such as the Kelvin sign into ASCII letters.
		if identifier.Type == acme.IdentifierDNS && isASCII(identifier.Value) {
			normalized[index].Value = strings.ToLower(identifier.Value)
		}
	}
	slices.SortFunc(normalized, func(a, b acme.Identifier) int {
		return cmp.Or(cmp.Compare(a.Type, b.Type), cmp.Compare(a.Value, b.Value))
	})
	return slices.Compact(normalized)
}

func (p *Policy) checkIdentifier(identifier acme.Identifier) *acme.Problem {
	var err error
	switch identifier.Type {
	case acme.IdentifierDNS:
		err = p.checkName(identifier.Value)
	case acme.IdentifierIP:
		err = p.checkAddress(identifier.Value)
	default:
		return acme.NewProblem(acme.UnsupportedIdentifier, "identifier type %.64q is not supported; use \"dns\" or \"ip\"", identifier.Type)
	}
	if err != nil {
		return acme.NewProblem(acme.RejectedIdentifier, "cannot issue for %.256q: %v", identifier.Value, err)
	}
	return nil
}

func (p *Policy) checkName(name string) error {
	if len(name) > maxNameSize {
		return fmt.Errorf("the name has %d bytes, more than %d", len(name), maxNameSize)
	}
	base, wildcard := strings.CutPrefix(name, "*.")
	if err := checkNameSyntax(base); err != nil {
		return err
	}
	if labelCount := strings.Count(name, ".") + 1; labelCount > maxLabelCount {
		return fmt.Errorf("the name has %d labels, more than %d", labelCount, maxLabelCount)
	}
	if err := p.checkSuffix(base); err != nil {
		return err
	}
	// Under some names, such as kawasaki.jp, every label is a public suffix. Under others, such as akershus.no, a few are.
	if wildcard && (p.checkSuffix("label."+base) != nil || getSuffixParents()[base]) {
		return errors.New("the wildcard would match a public suffix")
	}
	if p.blockedNames.containsName(base, wildcard) || p.addedNames.containsName(base, wildcard) {
		return errBlocked
	}
	return nil
}

// getSuffixParents returns the names that are one label above an ICANN public suffix with a rule of its own.
var getSuffixParents = sync.OnceValue(func() map[string]bool {
	parents := make(map[string]bool)
	for _, rule := range publicsuffix.DefaultRules() {
		if _, parent, found := strings.Cut(rule.Value, "."); found && rule.Type == publicsuffix.NormalType && !rule.Private {
			parents[parent] = true
		}
	}
	return parents
})

// checkSuffix requires name to be strictly below an ICANN public suffix (Baseline Requirements, Sections
// 3.2.2.6 and 4.2.2). Within an allowed suffix, any top-level domain counts as one.
func (p *Policy) checkSuffix(name string) error {
	options := publicsuffix.FindOptions{IgnorePrivate: true}
	if len(p.config.AllowedSuffixes) == 0 {
		if topLevelDomain := name[strings.LastIndexByte(name, '.')+1:]; slices.Contains(unsupportedDomains, topLevelDomain) {
			return fmt.Errorf("names below .%s are not supported", topLevelDomain)
		}
	} else {
		if !slices.ContainsFunc(p.config.AllowedSuffixes, func(suffix string) bool { return isWithinDomain(name, suffix) }) {
			return fmt.Errorf("this CA issues only for names below .%s", strings.Join(p.config.AllowedSuffixes, ", ."))
		}
		options.DefaultRule = publicsuffix.DefaultRule
	}
	rule := publicsuffix.DefaultList.Find(name, &options)
	if rule == nil {
		return errors.New("the name does not end with a public suffix")
	}
	if rule.Decompose(name)[1] == "" {
		return errors.New("the name is a public suffix")
	}
	return nil
}

func isWithinDomain(name, domain string) bool {
	prefix, found := strings.CutSuffix(name, domain)
	return found && (prefix == "" || strings.HasSuffix(prefix, "."))
}

// CheckIdentifierSyntax returns an error if no policy accepts the normalized identifier.
func CheckIdentifierSyntax(identifier acme.Identifier) error {
	if identifier.Type == acme.IdentifierIP {
		return nil
	}
	if err := checkNameSyntax(strings.TrimPrefix(identifier.Value, "*.")); err != nil {
		return fmt.Errorf("%q is not a domain name or an IP address: %w", identifier.Value, err)
	}
	return nil
}

// checkNameSyntax accepts lower-case host names in the preferred name syntax (RFC 1034, Section 3.5).
func checkNameSyntax(name string) error {
	if !isASCII(name) {
		if encoded, err := idna.Lookup.ToASCII(name); err == nil {
			return fmt.Errorf("an internationalized name must use A-labels (RFC 8555, Section 7.1.4): %q", encoded)
		}
		return errors.New("the name is not a valid internationalized name")
	}
	if strings.HasSuffix(name, ".") {
		return errors.New("the name ends with a dot")
	}
	if lastLabel := name[strings.LastIndexByte(name, '.')+1:]; strings.Contains(name, ":") || lastLabel != "" && strings.Trim(lastLabel, "0123456789") == "" {
		return errors.New("the name has a colon or ends with a number; an IP address needs the identifier type \"ip\"")
	}
	for label := range strings.SplitSeq(name, ".") {
		if err := checkLabel(label); err != nil {
			return err
		}
	}
	return nil
}

func checkLabel(label string) error {
	if len(label) == 0 || len(label) > maxLabelSize {
		return fmt.Errorf("a label has %d bytes, expected 1 to %d", len(label), maxLabelSize)
	}
	for _, character := range []byte(label) {
		if character == '*' {
			return errors.New("a wildcard must be the whole first label")
		}
		if (character < 'a' || character > 'z') && (character < '0' || character > '9') && character != '-' {
			return fmt.Errorf("the name contains the invalid character %q", character)
		}
	}
	if label[0] == '-' || label[len(label)-1] == '-' {
		return fmt.Errorf("label %q starts or ends with a hyphen", label)
	}
	if len(label) < 4 || label[2:4] != "--" {
		return nil
	}
	if label[:2] != "xn" {
		return fmt.Errorf("label %q is reserved: it has hyphens in positions 3 and 4 (RFC 5890, Section 2.3.1)", label)
	}
	if !isALabel(label) {
		return fmt.Errorf("label %q is not a valid A-label (RFC 5890, Section 2.3.2.1)", label)
	}
	return nil
}

// registrationProfile leaves the hyphens to isALabel, because idna.Registration counts their positions in bytes.
var registrationProfile = idna.New(idna.ValidateForRegistration(), idna.CheckHyphens(false))

// isALabel applies RFC 5891, Section 4.2.
func isALabel(label string) bool {
	decoded, err := registrationProfile.ToUnicode(label)
	characters := []rune(decoded)
	if err != nil || strings.Trim(decoded, "-") != decoded || len(characters) >= 4 && string(characters[2:4]) == "--" {
		return false
	}
	encoded, err := registrationProfile.ToASCII(decoded)
	return err == nil && encoded == label
}

func (p *Policy) checkAddress(text string) error {
	address, err := netip.ParseAddr(text)
	if err != nil {
		return errors.New("the value is not an IP address")
	}
	if canonical := address.Unmap().String(); canonical != text {
		return fmt.Errorf("the address must be written as %q (RFC 8738, Section 3)", canonical)
	}
	if err := ipfilter.Check(address, p.config.AllowedRanges); err != nil {
		return err
	}
	if p.blockedNames.containsAddress(address) || p.addedNames.containsAddress(address) {
		return errBlocked
	}
	return nil
}

func isASCII(text string) bool {
	for _, character := range []byte(text) {
		if character >= utf8.RuneSelf {
			return false
		}
	}
	return true
}

// FindRegisteredDomain returns the name one label below the public suffix of name, private suffixes
// included, for rate limits. A name that is itself a public suffix is returned unchanged.
func FindRegisteredDomain(name string) string {
	name = strings.TrimPrefix(name, "*.")
	if domain, err := publicsuffix.Domain(name); err == nil {
		return domain
	}
	return name
}
