package verify

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/mtc"
)

// Each key of an operator is a CA of its own, with its own ID, logs and serial numbers (Section 5). A Trust, a Policy and a
// Snapshot each describe one CA, and list the operator's others. The methods of a Policy concern its first CA unless they say otherwise.

// FurtherCA is a CA of a Trust other than its first.
type FurtherCA struct {
	// Certificate is the CA certificate in PEM.
	Certificate string `json:"ca_certificate"`
	// IsReserve means that the key was offline when the file was written, so the CA may serve no log. It is trusted all the same.
	IsReserve bool `json:"reserve,omitzero"`
}

func (p *Policy) addFurtherCAs(trust *Trust) error {
	for i, listed := range trust.FurtherCAs {
		single := *trust
		single.CACertificate, single.FurtherCAs = listed.Certificate, nil
		added, err := NewPolicy(&single)
		if err != nil {
			return fmt.Errorf(`"further_cas", element %d: %w`, i+1, err)
		}
		for _, other := range p.ListCAs() {
			if other.ca.ID == added.ca.ID || haveSameKey(other.CAVerifier(), added.CAVerifier()) {
				return fmt.Errorf("trust configuration: CA %v repeats the ID or key of CA %v", added.ca.ID, other.ca.ID)
			}
		}
		added.isReserve = listed.IsReserve
		p.further = append(p.further, added)
	}
	return nil
}

// ListCAs returns a policy for each CA alone, in the order of the trust configuration.
func (p *Policy) ListCAs() []*Policy {
	if len(p.further) == 0 {
		return []*Policy{p}
	}
	first := *p
	first.further = nil
	return append([]*Policy{&first}, p.further...)
}

// FindCA returns the policy of the CA with id alone, or nil.
func (p *Policy) FindCA(id mtc.TrustAnchorID) *Policy {
	for _, candidate := range p.ListCAs() {
		if candidate.ca.ID == id {
			return candidate
		}
	}
	return nil
}

// SelectIssuer returns the policy of the CA that certificate names as its issuer, or else that of the first CA, which rejects it.
func (p *Policy) SelectIssuer(certificate *mtc.Certificate) *Policy {
	if len(p.further) == 0 {
		return p
	}
	var issuerName []byte
	if entry, err := mtc.ParseEntry(certificate.Entry); err == nil {
		issuerName = entry.Issuer
	}
	return p.ListCAs()[p.findIssuerIndex(issuerName)]
}

// SelectByOrigin returns the policy of the CA that has a log with origin, or else that of the first CA.
func (p *Policy) SelectByOrigin(origin string) *Policy {
	cas := p.ListCAs()
	return cas[max(0, slices.IndexFunc(cas, func(other *Policy) bool {
		_, err := mtc.ParseLogNumber(other.ca.ID, origin)
		return err == nil
	}))]
}

// findIssuerIndex returns the index in ListCAs of the CA with a DER name, or else 0.
func (p *Policy) findIssuerIndex(name []byte) int {
	return 1 + slices.IndexFunc(p.further, func(other *Policy) bool { return bytes.Equal(other.issuerName, name) })
}

// IsReserve returns FurtherCA.IsReserve for a result of ListCAs.
func (p *Policy) IsReserve() bool { return p.isReserve }

// CACertificate returns the CA certificate as the trust configuration has it.
func (p *Policy) CACertificate() string { return p.certificate }

// describeCAs returns "CA 32473.1", or "CA 32473.1 or 32473.3".
func (p *Policy) describeCAs() string {
	text := "CA " + p.ca.ID.String()
	for _, other := range p.further {
		text += " or " + other.ca.ID.String()
	}
	return text
}

// SplitByCA returns the part of s for each element of policy.ListCAs. A part that is not in s is empty and has no CAID, and s may be nil.
// It is an error if s has only parts for other CAs and no time, so that nothing shows which certificates it predates.
func (s *Snapshot) SplitByCA(policy *Policy) ([]*Snapshot, error) {
	first := *cmp.Or(s, new(Snapshot))
	if err := first.checkFurtherCAs(); err != nil {
		return nil, err
	}
	partsByID := map[mtc.TrustAnchorID]*Snapshot{cmp.Or(first.CAID, policy.ca.ID): &first}
	if s != nil {
		first.CAID = cmp.Or(first.CAID, policy.ca.ID)
	}
	for _, part := range first.FurtherCAs {
		partsByID[part.CAID] = part
	}
	first.FurtherCAs, first.OmissionTime, first.ClientURL = nil, time.Time{}, URLBinding{}
	var parts []*Snapshot
	hasTrustedPart := false
	for _, ca := range policy.ListCAs() {
		part := partsByID[ca.ca.ID]
		hasTrustedPart = hasTrustedPart || part != nil
		parts = append(parts, cmp.Or(part, new(Snapshot)))
	}
	if !hasTrustedPart && s.findUpdateTime().IsZero() {
		return nil, fmt.Errorf("snapshot belongs to CA %v, but the trusted CA is %v", first.CAID, policy.ca.ID)
	}
	return parts, nil
}

// findUpdateTime returns the latest time that s records, or zero. s may be nil.
func (s *Snapshot) findUpdateTime() time.Time {
	if s == nil {
		return time.Time{}
	}
	latest := s.OmissionTime
	for _, part := range append([]*Snapshot{s}, s.FurtherCAs...) {
		if part.Revocations != nil && part.Revocations.Time.After(latest) {
			latest = part.Revocations.Time
		}
	}
	return latest
}

func (s *Snapshot) checkFurtherCAs() error {
	ids := map[mtc.TrustAnchorID]bool{s.CAID: true}
	for _, part := range s.FurtherCAs {
		if part == nil || s.CAID == "" || part.CAID == "" || ids[part.CAID] || len(part.FurtherCAs) > 0 {
			return errors.New(`snapshot: with "further_cas", each CA needs a "ca_id" of its own, and only the first may list others`)
		}
		ids[part.CAID] = true
	}
	return nil
}
