package mtc

import (
	"bytes"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// derOIDTrustAnchorID is id-rdna-trustAnchorID, 1.3.6.1.5.5.7.25.3.
const derOIDTrustAnchorID = "\x06\x08\x2b\x06\x01\x05\x05\x07\x19\x03"

// MarshalIssuerName returns the DER distinguished name of a CA
// (draft-ietf-tls-trust-anchor-ids, Section 4.1).
func MarshalIssuerName(caID TrustAnchorID) []byte {
	return marshalName(appendElement([]byte(derOIDTrustAnchorID), tagRelativeOID, []byte(caID)))
}

// marshalName returns a Name with one attribute, given its type and value.
func marshalName(attribute []byte) []byte {
	return appendElement(nil, asn1.SEQUENCE, appendElement(nil, asn1.SET, appendElement(nil, asn1.SEQUENCE, attribute)))
}

// ParseIssuerName returns the CA ID in a DER distinguished name.
func ParseIssuerName(name []byte) (TrustAnchorID, error) {
	input := cryptobyte.String(name)
	if !input.ReadASN1(&input, asn1.SEQUENCE) || !input.ReadASN1(&input, asn1.SET) ||
		!input.ReadASN1(&input, asn1.SEQUENCE) || !input.SkipASN1(asn1.OBJECT_IDENTIFIER) ||
		!input.ReadASN1(&input, tagRelativeOID) || !bytes.Equal(name, MarshalIssuerName(TrustAnchorID(input))) {
		return "", fmt.Errorf("distinguished name 0x%.64x is not a trust anchor ID", name)
	}
	return TrustAnchorID(input), TrustAnchorID(input).Check()
}
