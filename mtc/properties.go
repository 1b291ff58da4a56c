package mtc

import (
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"
)

// Section numbers in this file refer to draft-ietf-tls-trust-anchor-ids.

// Values of CertificatePropertyType (Section 7).
const (
	propertyTrustAnchorID     = 0
	propertyTrustAnchorGroups = 1
)

// patternInfinity encodes a range without an upper bound.
const patternInfinity = "\x80"

// GroupPattern is the binary form of a trust anchor ID pattern: a minimum and a
// maximum for each component (Section 5.3.1).
type GroupPattern string

// newGroupPattern returns the pattern of IDs that extend prefix by one
// component for each element of minimums, each at or above that element.
func newGroupPattern(prefix TrustAnchorID, minimums ...uint64) GroupPattern {
	var pattern []byte
	for component, rest := cutComponent(string(prefix)); component != ""; component, rest = cutComponent(rest) {
		pattern = append(append(pattern, component...), component...)
	}
	for _, minimum := range minimums {
		pattern = append(appendBase128(pattern, minimum), patternInfinity...)
	}
	return GroupPattern(pattern)
}

// Contains reports whether id matches the pattern. It is false if either is malformed.
func (p GroupPattern) Contains(id TrustAnchorID) bool {
	pattern := string(p)
	for rest := string(id); rest != ""; {
		var value, minimum, maximum string
		value, rest = cutComponent(rest)
		minimum, pattern = cutComponent(pattern)
		if value == "" || minimum == "" || compareEncodings(value, minimum) < 0 {
			return false
		}
		var isUnbounded bool
		if pattern, isUnbounded = strings.CutPrefix(pattern, patternInfinity); isUnbounded {
			continue
		}
		if maximum, pattern = cutComponent(pattern); compareEncodings(value, maximum) > 0 {
			return false
		}
	}
	return pattern == ""
}

// String returns the text form, such as "32473.1.2.1.{42-}", or hexadecimal if
// the pattern is malformed.
func (p GroupPattern) String() string {
	var fields []string
	for rest := string(p); rest != ""; {
		var minimum, maximum string
		var isUnbounded bool
		minimum, rest = cutComponent(rest)
		if rest, isUnbounded = strings.CutPrefix(rest, patternInfinity); !isUnbounded {
			maximum, rest = cutComponent(rest)
		}
		switch {
		case !isUnbounded && maximum == "":
			return fmt.Sprintf("%#x", string(p))
		case minimum == maximum:
			fields = append(fields, TrustAnchorID(minimum).String())
		default:
			fields = append(fields, fmt.Sprintf("{%v-%v}", TrustAnchorID(minimum), TrustAnchorID(maximum)))
		}
	}
	return strings.Join(fields, ".")
}

// Properties tells a TLS server which clients can verify a certificate (Section 7).
type Properties struct {
	TrustAnchorID TrustAnchorID // empty if absent
	Groups        []GroupPattern
}

// NewStandaloneProperties returns the properties of a standalone certificate:
// the CA ID, and the groups caID.2.{0-}.{0-}.
func NewStandaloneProperties(caID TrustAnchorID) Properties {
	return Properties{caID, []GroupPattern{newGroupPattern(caID.Child(landmarkGroupsComponent), 0, 0)}}
}

// NewLandmarkProperties returns the properties of a landmark-relative certificate
// of log N and landmark L: the ID caID.1.N.L, and the groups caID.2.N.{L-}.
func NewLandmarkProperties(caID TrustAnchorID, logNumber uint16, landmarkNumber uint64) Properties {
	groups := newGroupPattern(caID.Child(landmarkGroupsComponent, uint64(logNumber)), landmarkNumber)
	return Properties{LandmarkID(caID, logNumber, landmarkNumber), []GroupPattern{groups}}
}

// Matches reports whether a client that requests the given trust anchor or group
// accepts the certificate (Section 5.3).
func (p Properties) Matches(requested TrustAnchorID) bool {
	return requested != "" && (requested == p.TrustAnchorID ||
		slices.ContainsFunc(p.Groups, func(group GroupPattern) bool { return group.Contains(requested) }))
}

// Marshal returns the CertificatePropertyList. It panics if a field exceeds the
// format's length limits, which no value returned by this package does.
func (p Properties) Marshal() []byte {
	var builder cryptobyte.Builder
	builder.AddUint16LengthPrefixed(func(list *cryptobyte.Builder) {
		if p.TrustAnchorID != "" {
			list.AddUint16(propertyTrustAnchorID)
			list.AddUint16LengthPrefixed(func(data *cryptobyte.Builder) { data.AddBytes([]byte(p.TrustAnchorID)) })
		}
		if len(p.Groups) > 0 {
			list.AddUint16(propertyTrustAnchorGroups)
			list.AddUint16LengthPrefixed(func(data *cryptobyte.Builder) { data.AddUint16LengthPrefixed(p.addGroups) })
		}
	})
	return builder.BytesOrPanic()
}

func (p Properties) addGroups(patterns *cryptobyte.Builder) {
	for _, group := range p.Groups {
		patterns.AddUint8LengthPrefixed(func(pattern *cryptobyte.Builder) { pattern.AddBytes([]byte(group)) })
	}
}

// MarshalPEM returns the CERTIFICATE PROPERTIES block that precedes a certificate
// in application/pem-certificate-chain-with-properties.
func (p Properties) MarshalPEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: PEMTypeProperties, Bytes: p.Marshal()})
}

// ParseProperties decodes a CertificatePropertyList and ignores unknown properties.
func ParseProperties(data []byte) (Properties, error) {
	var properties Properties
	input, list := cryptobyte.String(data), cryptobyte.String(nil)
	if !input.ReadUint16LengthPrefixed(&list) || !input.Empty() || !visitTypedValues(list, properties.readProperty) {
		return Properties{}, errors.New("malformed CertificatePropertyList")
	}
	return properties, nil
}

func (p *Properties) readProperty(propertyType uint16, data cryptobyte.String) bool {
	switch propertyType {
	case propertyTrustAnchorID:
		p.TrustAnchorID = TrustAnchorID(data)
		return len(data) > 0 && len(data) <= MaxTrustAnchorIDLength
	case propertyTrustAnchorGroups:
		var patterns, pattern cryptobyte.String
		if !data.ReadUint16LengthPrefixed(&patterns) || !data.Empty() || patterns.Empty() {
			return false
		}
		for !patterns.Empty() {
			if !patterns.ReadUint8LengthPrefixed(&pattern) {
				return false
			}
			p.Groups = append(p.Groups, GroupPattern(pattern))
		}
	}
	return true
}
