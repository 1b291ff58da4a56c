package shardapi

import (
	"net/netip"
	"slices"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/mtc"
)

//msgp:vartuple Predecessor

// Predecessor names an issuance record, and the logged entry that it must have.
type Predecessor struct {
	Position Position
	Entry    readerapi.EntrySummary
}

// CheckReplaced returns an error unless o may replace the certificate with entry that owner has obtained (RFC 9773, Section 5).
func (o *Order) CheckReplaced(owner AccountID, entry []byte) (hasSameNames bool, err error) {
	if owner != o.Account {
		return false, acme.NewProblem(acme.Unauthorized, `the certificate in "replaces" belongs to another account`)
	}
	identifiers, err := ListEntryIdentifiers(entry)
	if err == nil && !slices.ContainsFunc(identifiers, func(old acme.Identifier) bool { return slices.Contains(o.Identifiers, old) }) {
		err = acme.NewProblem(acme.Malformed, `the certificate in "replaces" has none of the order's identifiers`)
	}
	return slices.Equal(identifiers, o.Identifiers), err
}

// CanClaimAtCreation reports whether the command that creates o can also make it the replacement of the order replaced, which
// must be on the same shard and outlast o.
func (o *Order) CanClaimAtCreation(replaced OrderID) bool {
	return replaced.Shard() == o.ID.Shard() && o.Expiry().Sub(replaced.CreatedAt()) < OrderRetention
}

// ListEntryIdentifiers returns the identifiers that a log entry certifies.
func ListEntryIdentifiers(entry []byte) ([]acme.Identifier, error) {
	parsed, err := mtc.ParseEntry(entry)
	if err != nil {
		return nil, err
	}
	names, err := parsed.SubjectAltNames()
	identifiers := make([]acme.Identifier, len(names))
	for i, name := range names {
		identifiers[i] = acme.Identifier{Type: acme.IdentifierDNS, Value: name}
		if _, err := netip.ParseAddr(name); err == nil {
			identifiers[i].Type = acme.IdentifierIP
		}
	}
	return identifiers, err
}
