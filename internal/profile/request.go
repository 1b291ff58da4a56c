package profile

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/netip"
	"strings"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"

	"heliotrope.example/mtca/internal/acme"
)

const (
	oidCommonName       = "\x55\x04\x03"                         // 2.5.4.3
	oidExtensionRequest = "\x2a\x86\x48\x86\xf7\x0d\x01\x09\x0e" // 1.2.840.113549.1.9.14

	tagAttributes      = asn1.Tag(0xa0)
	tagVisibleString   = asn1.Tag(26)
	tagUniversalString = asn1.Tag(28)
	tagBMPString       = asn1.Tag(30)

	// Types of GeneralName (RFC 5280, Section 4.2.1.6).
	tagOtherName     = asn1.Tag(0xa0)
	tagX400Address   = asn1.Tag(0xa3)
	tagDirectoryName = asn1.Tag(0xa4)
	tagEDIPartyName  = asn1.Tag(0xa5)
	tagRegisteredID  = asn1.Tag(0x88)
)

// certificateRequest contains the parts of a PKCS #10 request (RFC 2986) that the CA uses. It is parsed
// here because crypto/x509 parses requests by reflection, which costs as much as a signature check.
type certificateRequest struct {
	signedPart, publicKeyInfo, signature []byte
	signatureAlgorithm                   x509.SignatureAlgorithm
	// identifiers contains the common names and subject alternative names, not normalized.
	identifiers []acme.Identifier
}

func newSyntaxError(part string) error {
	return fmt.Errorf("the CSR is not a valid PKCS #10 request in DER: its %s is malformed", part)
}

// parseCertificateRequest returns a request that aliases der.
func parseCertificateRequest(der []byte) (request certificateRequest, err error) {
	outer := unwrapElements(der, asn1.SEQUENCE)
	var signedPart, algorithm, subject, publicKeyInfo, attributes cryptobyte.String
	if !outer.ReadASN1Element(&signedPart, asn1.SEQUENCE) || !outer.ReadASN1(&algorithm, asn1.SEQUENCE) ||
		!outer.ReadASN1BitStringAsBytes(&request.signature) || !outer.Empty() {
		return request, newSyntaxError("outer structure")
	}
	// RFC 2986 defines only version 0, but widely used clients send 2, so the value is ignored. Some omit an
	// empty list of attributes.
	info := unwrapElements(signedPart, asn1.SEQUENCE)
	if !info.SkipASN1(asn1.INTEGER) || !info.ReadASN1(&subject, asn1.SEQUENCE) || !info.ReadASN1Element(&publicKeyInfo, asn1.SEQUENCE) ||
		!info.ReadOptionalASN1(&attributes, nil, tagAttributes) || !info.Empty() {
		return request, newSyntaxError("CertificationRequestInfo")
	}
	request.signedPart, request.publicKeyInfo, request.signatureAlgorithm = signedPart, publicKeyInfo, identifySignatureAlgorithm(algorithm)
	if err := request.parseSubject(subject); err != nil {
		return request, err
	}
	err = request.parseAttributes(attributes)
	return request, err
}

func (r *certificateRequest) parseSubject(subject cryptobyte.String) error {
	var name string // the last common name so far
	for !subject.Empty() {
		var set cryptobyte.String
		if !subject.ReadASN1(&set, asn1.SET) {
			return newSyntaxError("subject")
		}
		for !set.Empty() {
			var attribute, oid, value cryptobyte.String
			var tag asn1.Tag
			if !set.ReadASN1(&attribute, asn1.SEQUENCE) || !attribute.ReadASN1(&oid, asn1.OBJECT_IDENTIFIER) ||
				!attribute.ReadAnyASN1(&value, &tag) || !attribute.Empty() {
				return newSyntaxError("subject")
			}
			if string(oid) != oidCommonName || len(value) == 0 {
				continue
			}
			// An earlier common name may be a directory's container, as in CN=Users,CN=a.example. Without a dot or a
			// colon it is no identifier.
			if strings.ContainsAny(name, ".:") {
				r.addCommonName(name)
			}
			var err error
			if name, err = decodeString(tag, value); err != nil {
				return err
			}
		}
	}
	if name != "" {
		r.addCommonName(name)
	}
	return nil
}

// decodeString returns a common name in UTF-8. Bytes that it cannot decode match no identifier.
func decodeString(tag asn1.Tag, value []byte) (string, error) {
	switch tag {
	case asn1.UTF8String, asn1.PrintableString, asn1.IA5String, asn1.T61String, tagVisibleString:
		return string(value), nil
	case tagBMPString: // crypto/x509, too, drops the terminator that some encoders include.
		name, err := unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM).NewDecoder().String(string(value))
		return strings.TrimSuffix(name, "\x00"), err
	case tagUniversalString:
		return utf32.UTF32(utf32.BigEndian, utf32.IgnoreBOM).NewDecoder().String(string(value))
	default:
		return "", fmt.Errorf("the CSR's common name has the ASN.1 type %d; use UTF8String", tag)
	}
}

func (r *certificateRequest) addCommonName(name string) {
	identifier := acme.Identifier{Type: acme.IdentifierDNS, Value: name}
	if address, err := netip.ParseAddr(name); err == nil {
		identifier = acme.Identifier{Type: acme.IdentifierIP, Value: address.String()}
	}
	r.identifiers = append(r.identifiers, identifier)
}

func (r *certificateRequest) parseAttributes(attributes cryptobyte.String) error {
	for !attributes.Empty() {
		var attribute cryptobyte.String
		if !attributes.ReadASN1(&attribute, asn1.SEQUENCE) {
			return newSyntaxError("list of attributes")
		}
		const emptySet = "\x31\x00"
		if !skipOID(&attribute, oidExtensionRequest) || string(attribute) == emptySet {
			continue
		}
		extensions := unwrapElements(attribute, asn1.SET, asn1.SEQUENCE)
		if extensions == nil {
			return newSyntaxError("extension request")
		}
		for !extensions.Empty() {
			var extension cryptobyte.String
			if !extensions.ReadASN1(&extension, asn1.SEQUENCE) {
				return newSyntaxError("extension request")
			}
			if skipOID(&extension, oidSubjectAltName) && extension.SkipOptionalASN1(asn1.BOOLEAN) {
				if err := r.parseAlternativeNames(unwrapElements(extension, asn1.OCTET_STRING, asn1.SEQUENCE)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (r *certificateRequest) parseAlternativeNames(names cryptobyte.String) error {
	if names == nil {
		return newSyntaxError("subjectAltName")
	}
	for !names.Empty() {
		var name cryptobyte.String
		var tag asn1.Tag
		if !names.ReadAnyASN1(&name, &tag) {
			return newSyntaxError("subjectAltName")
		}
		switch address, isAddress := netip.AddrFromSlice(name); {
		case tag == tagDNSName:
			r.identifiers = append(r.identifiers, acme.Identifier{Type: acme.IdentifierDNS, Value: string(name)})
		case tag == tagIPAddress && isAddress:
			r.identifiers = append(r.identifiers, acme.Identifier{Type: acme.IdentifierIP, Value: address.String()})
		case tag == tagOtherName, tag == tagX400Address, tag == tagDirectoryName, tag == tagEDIPartyName, tag == tagRegisteredID:
			// These are no ACME identifiers, and are ignored like the subject's other attributes.
		default:
			return errors.New("the CSR requests a name, such as an e-mail address or a URI, that is not a DNS name or an IP address")
		}
	}
	return nil
}

// identifySignatureAlgorithm maps the contents of an AlgorithmIdentifier with one of the encodings in
// the Baseline Requirements, Section 7.1.3.2, or in RFC 9881, or with a variant that a tool writes.
func identifySignatureAlgorithm(contents []byte) x509.SignatureAlgorithm {
	const (
		ecdsa = "\x06\x08\x2a\x86\x48\xce\x3d\x04\x03"     // 1.2.840.10045.4.3.N
		pkcs1 = "\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01" // 1.2.840.113549.1.1.N
		nist  = "\x06\x09\x60\x86\x48\x01\x65\x03\x04"     // 2.16.840.1.101.3.4.M.N
		null  = "\x05\x00"
		// RSASSA-PSS, up to the last arc of its hash, of its mask's hash, and up to its salt length.
		pssHash = pkcs1 + "\x0a\x30\x34\xa0\x0f\x30\x0d" + nist + "\x02"
		pssMask = null + "\xa1\x1c\x30\x1a" + pkcs1 + "\x08\x30\x0d" + nist + "\x02"
		pssSalt = null + "\xa2\x03\x02\x01"
		// The same without the hashes' parameters (RFC 4055, Section 2.1).
		shortHash = pkcs1 + "\x0a\x30\x30\xa0\x0d\x30\x0b" + nist + "\x02"
		shortMask = "\xa1\x1a\x30\x18" + pkcs1 + "\x08\x30\x0b" + nist + "\x02"
		shortSalt = "\xa2\x03\x02\x01"
	)
	switch string(contents) {
	// RFC 5758, Section 3.2 omits the parameters, but Mbed TLS 2 writes NULL.
	case ecdsa + "\x02", ecdsa + "\x02" + null:
		return x509.ECDSAWithSHA256
	case ecdsa + "\x03", ecdsa + "\x03" + null:
		return x509.ECDSAWithSHA384
	case ecdsa + "\x04", ecdsa + "\x04" + null:
		return x509.ECDSAWithSHA512
	// RFC 4055, Section 5 requires accepting absent parameters too.
	case pkcs1 + "\x0b" + null, pkcs1 + "\x0b":
		return x509.SHA256WithRSA
	case pkcs1 + "\x0c" + null, pkcs1 + "\x0c":
		return x509.SHA384WithRSA
	case pkcs1 + "\x0d" + null, pkcs1 + "\x0d":
		return x509.SHA512WithRSA
	case pssHash + "\x01" + pssMask + "\x01" + pssSalt + "\x20", shortHash + "\x01" + shortMask + "\x01" + shortSalt + "\x20":
		return x509.SHA256WithRSAPSS
	case pssHash + "\x02" + pssMask + "\x02" + pssSalt + "\x30", shortHash + "\x02" + shortMask + "\x02" + shortSalt + "\x30":
		return x509.SHA384WithRSAPSS
	case pssHash + "\x03" + pssMask + "\x03" + pssSalt + "\x40", shortHash + "\x03" + shortMask + "\x03" + shortSalt + "\x40":
		return x509.SHA512WithRSAPSS
	case nist + "\x03\x11":
		return x509.MLDSA44
	case nist + "\x03\x12":
		return x509.MLDSA65
	case nist + "\x03\x13":
		return x509.MLDSA87
	default:
		return x509.UnknownSignatureAlgorithm
	}
}
