package accounts

import (
	"net/mail"
	"strings"

	"heliotrope.example/mtca/internal/acme"
)

const (
	// MaxContactCount bounds the contacts of an account.
	MaxContactCount  = 10
	maxContactLength = 320
)

// CheckContacts returns a problem unless each of contacts is the mailto: URL of one address.
func CheckContacts(contacts []string) error {
	if len(contacts) > MaxContactCount {
		return acme.NewProblem(acme.InvalidContact, "account has %d contacts, expected at most %d", len(contacts), MaxContactCount)
	}
	for _, contact := range contacts {
		scheme, address, hasScheme := strings.Cut(contact, ":")
		if !hasScheme || !strings.EqualFold(scheme, "mailto") {
			return acme.NewProblem(acme.UnsupportedContact, "contact %.100q is not a mailto: URL", contact)
		}
		parsed, err := mail.ParseAddress(address)
		if err != nil || parsed.Address != address || strings.Contains(address, "?") || len(address) > maxContactLength {
			return acme.NewProblem(acme.InvalidContact, "contact %.100q is not one email address without header fields", contact)
		}
	}
	return nil
}
