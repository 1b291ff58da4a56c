package mtc

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

// MaxTrustAnchorIDLength is the limit on the binary form of a trust anchor ID.
const MaxTrustAnchorIDLength = 32

// cosignerNamePrefix precedes the dotted form of an ID in cosigner names and
// log origins (Section 5.3.1).
const cosignerNamePrefix = "oid/1.3.6.1.4.1."

// Child components of a CA ID (Section 5.1).
const (
	logsComponent           = 0
	landmarksComponent      = 1
	landmarkGroupsComponent = 2
)

// TrustAnchorID is the binary form of a trust anchor ID: the contents octets of
// a DER RELATIVE-OID (draft-ietf-tls-trust-anchor-ids, Section 4). Its text form
// is dotted decimal. Only components below 2^64 have a text form.
type TrustAnchorID string

// ParseTrustAnchorID decodes the dotted decimal form, such as "32473.1".
func ParseTrustAnchorID(text string) (TrustAnchorID, error) {
	var id TrustAnchorID
	for field := range strings.SplitSeq(text, ".") {
		component, err := ParseDecimal(field)
		if err != nil {
			return "", fmt.Errorf("trust anchor ID %.128q: %w", text, err)
		}
		if id = id.Child(component); len(id) > MaxTrustAnchorIDLength {
			return "", fmt.Errorf("trust anchor ID %.128q is longer than %d bytes in binary form", text, MaxTrustAnchorIDLength)
		}
	}
	return id, nil
}

// Child returns the ID with more components appended.
func (id TrustAnchorID) Child(components ...uint64) TrustAnchorID {
	encoded := []byte(id)
	for _, component := range components {
		encoded = appendBase128(encoded, component)
	}
	return TrustAnchorID(encoded)
}

// IsInArc reports whether the ID is arc or one of its descendants.
func (id TrustAnchorID) IsInArc(arc TrustAnchorID) bool {
	return arc != "" && strings.HasPrefix(string(id), string(arc))
}

// Check returns an error unless the ID has a legal length and a text form.
func (id TrustAnchorID) Check() error {
	if _, ok := id.decodeComponents(); !ok || len(id) == 0 || len(id) > MaxTrustAnchorIDLength {
		return fmt.Errorf("0x%.64x is not a trust anchor ID of 1 to %d bytes with components below 2^64",
			string(id), MaxTrustAnchorIDLength)
	}
	return nil
}

// String returns the dotted decimal form, or hexadecimal if the ID has none.
func (id TrustAnchorID) String() string {
	components, ok := id.decodeComponents()
	if !ok {
		return "0x" + hex.EncodeToString([]byte(id))
	}
	fields := make([]string, len(components))
	for i, component := range components {
		fields[i] = strconv.FormatUint(component, 10)
	}
	return strings.Join(fields, ".")
}

// CosignerName returns the name of the cosigner with this ID in signed messages
// and checkpoints.
func (id TrustAnchorID) CosignerName() string {
	return cosignerNamePrefix + id.String()
}

// Compare orders IDs as the cosignatures of a proof are ordered: by length, then
// by bytes (Section 6.2).
func (id TrustAnchorID) Compare(other TrustAnchorID) int {
	return compareEncodings(string(id), string(other))
}

// MarshalText implements encoding.TextMarshaler.
func (id TrustAnchorID) MarshalText() ([]byte, error) {
	return []byte(id.String()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *TrustAnchorID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseTrustAnchorID(string(text))
	return err
}

func (id TrustAnchorID) decodeComponents() (components []uint64, ok bool) {
	for rest := string(id); rest != ""; {
		var encoded string
		encoded, rest = cutComponent(rest)
		var component uint64
		for _, digit := range []byte(encoded) {
			component = component<<7 | uint64(digit&0x7f)
		}
		// A malformed or overflowing component has a different encoding.
		if string(appendBase128(nil, component)) != encoded {
			return nil, false
		}
		components = append(components, component)
	}
	return components, true
}

// appendBase128 appends an OID component (X.690, Section 8.20.2).
func appendBase128(dst []byte, value uint64) []byte {
	for shift := 63; shift > 0; shift -= 7 {
		if value>>shift != 0 {
			dst = append(dst, byte(value>>shift)|0x80)
		}
	}
	return append(dst, byte(value)&0x7f)
}

// cutComponent splits off an encoded OID component of any size. Both results are
// empty if input does not begin with a minimally encoded component.
func cutComponent(input string) (component, rest string) {
	for i := 0; i < len(input) && input[0] != 0x80; i++ {
		if input[i]&0x80 == 0 {
			return input[:i+1], input[i+1:]
		}
	}
	return "", ""
}

// compareEncodings orders byte strings by length, then lexicographically. For
// encoded OID components, this is numeric order.
func compareEncodings(a, b string) int {
	return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
}

// CheckCAID returns an error unless all landmark IDs of a CA with this ID have a
// legal length (Section 5.1).
func CheckCAID(caID TrustAnchorID) error {
	if excess := len(LandmarkID(caID, MaxLogNumber, MaxTreeSize)) - MaxTrustAnchorIDLength; excess > 0 {
		return fmt.Errorf("CA ID %v has %d bytes, expected at most %d, which leaves room for landmark IDs", caID, len(caID), len(caID)-excess)
	}
	return nil
}

// LandmarkID returns the trust anchor ID of one landmark (Section 8.2).
func LandmarkID(caID TrustAnchorID, logNumber uint16, landmarkNumber uint64) TrustAnchorID {
	return caID.Child(landmarksComponent, uint64(logNumber), landmarkNumber)
}

// LandmarkGroupID returns the ID of the group that contains the CA and a log's
// landmarks up to landmarkNumber (Section 8.2.1).
func LandmarkGroupID(caID TrustAnchorID, logNumber uint16, landmarkNumber uint64) TrustAnchorID {
	return caID.Child(landmarkGroupsComponent, uint64(logNumber), landmarkNumber)
}

// LogOrigin returns the origin of an issuance log (mtc-tlog, Serving Issuance Logs).
func LogOrigin(caID TrustAnchorID, logNumber uint16) string {
	return caID.Child(logsComponent, uint64(logNumber)).CosignerName()
}

// ParseLogNumber returns the number of the CA's log that has the given origin.
func ParseLogNumber(caID TrustAnchorID, origin string) (uint16, error) {
	field, found := strings.CutPrefix(origin, caID.Child(logsComponent).CosignerName()+".")
	number, err := ParseDecimal(field)
	if !found || err != nil || number == 0 || number > MaxLogNumber {
		return 0, fmt.Errorf("origin %q is not an issuance log of CA %v", origin, caID)
	}
	return uint16(number), nil
}

// OriginHash returns the path element under which a mirror serves a log: the
// SHA-256 hash of its origin in lowercase hexadecimal (tlog-mirror).
func OriginHash(origin string) string {
	hash := sha256.Sum256([]byte(origin))
	return hex.EncodeToString(hash[:])
}
