package quota

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/verify"
)

// FormatAddress returns the subject of an address. It groups the IPv6 addresses that one subscriber typically controls.
func FormatAddress(address netip.Addr) string {
	if address.Is6() {
		return netip.PrefixFrom(address.WithZone(""), 48).Masked().String()
	}
	return address.String()
}

// FormatValidation returns the subject of FailedValidations.
func FormatValidation(accountURL string, identifier acme.Identifier) string {
	return accountURL + " " + identifier.Value
}

// FormatNameSet returns the subject of CertificatesPerNameSet.
func FormatNameSet(identifiers []acme.Identifier) string {
	names := make([]string, len(identifiers))
	for i, identifier := range identifiers {
		names[i] = identifier.Value
	}
	slices.Sort(names)
	return strings.Join(names, ",")
}

// ListRegisteredDomains returns the subjects of CertificatesPerDomain for normalized identifiers.
func ListRegisteredDomains(identifiers []acme.Identifier) []string {
	domains := make([]string, len(identifiers))
	for i, identifier := range identifiers {
		if identifier.Type == acme.IdentifierIP {
			address, _ := netip.ParseAddr(identifier.Value)
			domains[i] = FormatAddress(address)
		} else {
			domains[i] = profile.FindRegisteredDomain(identifier.Value)
		}
	}
	slices.Sort(domains)
	return slices.Compact(domains)
}

// checkSubject returns an error if no request has subject, so that an override for it would never apply.
func checkSubject(kind Kind, subject string) error {
	expected, err := NormalizeSubject(kind, subject)
	if err == nil && subject != expected {
		return fmt.Errorf("expected the key %q", expected)
	}
	return err
}

// NormalizeSubject returns the subject under which the limit kind counts what an operator has typed.
func NormalizeSubject(kind Kind, subject string) (string, error) {
	expected := subject
	switch accountURL, name, hasName := strings.Cut(subject, " "); kind {
	case AccountsPerAddress, CertificatesPerDomain:
		identifier := ParseIdentifier(strings.TrimSuffix(subject, "/48"))
		if strings.Contains(identifier.Value, "/") || kind == AccountsPerAddress && identifier.Type != acme.IdentifierIP {
			return "", fmt.Errorf("expected an IPv4 address, an IPv6 /48 or, in %s, a registered domain", CertificatesPerDomain)
		}
		expected = ListRegisteredDomains([]acme.Identifier{identifier})[0]
	case CertificatesPerNameSet:
		var identifiers []acme.Identifier
		for name := range strings.SplitSeq(subject, ",") {
			identifiers = append(identifiers, ParseIdentifier(name))
		}
		expected = FormatNameSet(profile.NormalizeIdentifiers(identifiers))
	default:
		if !strings.HasPrefix(accountURL, "https://") || hasName != (kind == FailedValidations) {
			return "", fmt.Errorf("expected an account URL, followed in %s by a space and a name", FailedValidations)
		}
		if hasName {
			expected = FormatValidation(accountURL, ParseIdentifier(name))
		}
	}
	return expected, nil
}

// CheckSubjectNames returns an error if the normalized subject has a name that no order can have.
func CheckSubjectNames(kind Kind, subject string) error {
	var names []string
	switch kind {
	case CertificatesPerDomain:
		names = []string{strings.TrimSuffix(subject, "/48")}
	case CertificatesPerNameSet:
		names = strings.Split(subject, ",")
	case FailedValidations:
		names = strings.SplitN(subject, " ", 2)[1:]
	}
	for _, name := range names {
		if err := profile.CheckIdentifierSyntax(ParseIdentifier(name)); err != nil {
			return err
		}
	}
	return nil
}

// ParseIdentifier returns a name or an address that an operator typed in the form that orders use.
func ParseIdentifier(text string) acme.Identifier {
	text = strings.TrimSpace(text)
	if address, err := netip.ParseAddr(text); err == nil {
		return acme.Identifier{Type: acme.IdentifierIP, Value: address.Unmap().String()}
	}
	base := strings.TrimPrefix(text, "*.")
	if normalized, err := verify.NormalizeName(base); err == nil {
		text = strings.TrimSuffix(text, base) + normalized
	}
	return acme.Identifier{Type: acme.IdentifierDNS, Value: text}
}
