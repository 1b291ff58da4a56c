package acme

import (
	"strings"

	"github.com/miekg/dns"
)

// GetPersistName returns the owner of the dns-persist-01 records for the identifier, or for its ancestor with
// skippedLabelCount fewer labels, and the domain below which that is (draft-ietf-acme-dns-persist-04, Section 2).
func (i Identifier) GetPersistName(skippedLabelCount int) (name, domain string) {
	if i.Type == IdentifierIP {
		domain, _ = dns.ReverseAddr(i.Value) // The value is an address.
		domain = strings.TrimSuffix(domain, ".")
		return "_ip-validation-persist." + domain, domain
	}
	domain = strings.TrimPrefix(i.Value, "*.")
	for range skippedLabelCount {
		_, domain, _ = strings.Cut(domain, ".")
	}
	return "_validation-persist." + domain, domain
}

// FormatPersistValue returns a TXT value of the Baseline Requirements, Section 3.2.2.4.22.
func FormatPersistValue(issuer, accountURL string, isWildcard bool) string {
	value := issuer + "; accounturi=" + accountURL
	if isWildcard {
		value += "; policy=wildcard"
	}
	return value
}
