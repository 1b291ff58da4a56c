package quota

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/profile"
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
	var expected string
	switch accountURL, name, hasName := strings.Cut(subject, " "); kind {
	case AccountsPerAddress, CertificatesPerDomain:
		identifier, err := profile.ParseIdentifier(strings.TrimSuffix(subject, "/48"))
		if err != nil || kind == AccountsPerAddress && identifier.Type != acme.IdentifierIP {
			return fmt.Errorf("expected an IPv4 address, an IPv6 /48 or, in %s, a registered domain", CertificatesPerDomain)
		}
		expected = ListRegisteredDomains([]acme.Identifier{identifier})[0]
	case CertificatesPerNameSet:
		var identifiers []acme.Identifier
		for name := range strings.SplitSeq(subject, ",") {
			identifier, err := profile.ParseIdentifier(name)
			if err != nil {
				return err
			}
			identifiers = append(identifiers, identifier)
		}
		expected = FormatNameSet(profile.NormalizeIdentifiers(identifiers))
	default:
		if !strings.HasPrefix(accountURL, "https://") || hasName != (kind == FailedValidations) {
			return fmt.Errorf("expected an account URL, followed in %s by a space and a name", FailedValidations)
		}
		if expected = subject; hasName {
			identifier, err := profile.ParseIdentifier(name)
			if err != nil {
				return err
			}
			expected = FormatValidation(accountURL, identifier)
		}
	}
	if subject != expected {
		return fmt.Errorf("expected the key %q", expected)
	}
	return nil
}
