package profile

import (
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/crypto/cryptobyte/asn1"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/der"
	"heliotrope.example/mtca/mtc"
)

// Contents octets of object identifiers.
const (
	oidKeyUsage              = "\x55\x1d\x0f"                     // 2.5.29.15
	oidSubjectAltName        = "\x55\x1d\x11"                     // 2.5.29.17
	oidCRLDistributionPoints = "\x55\x1d\x1f"                     // 2.5.29.31
	oidCertificatePolicies   = "\x55\x1d\x20"                     // 2.5.29.32
	oidAuthorityKeyID        = "\x55\x1d\x23"                     // 2.5.29.35
	oidExtendedKeyUsage      = "\x55\x1d\x25"                     // 2.5.29.37
	oidAuthorityInfoAccess   = "\x2b\x06\x01\x05\x05\x07\x01\x01" // 1.3.6.1.5.5.7.1.1
	oidServerAuth            = "\x2b\x06\x01\x05\x05\x07\x03\x01" // 1.3.6.1.5.5.7.3.1
	oidCAIssuers             = "\x2b\x06\x01\x05\x05\x07\x30\x02" // 1.3.6.1.5.5.7.48.2
	oidDomainValidated       = "\x67\x81\x0c\x01\x02\x01"         // 2.23.140.1.2.1
)

// Context-specific tags of RFC 5280, Appendix A.2.
const (
	tagKeyIdentifier     = asn1.Tag(0x80)
	tagDNSName           = asn1.Tag(0x82)
	tagURI               = asn1.Tag(0x86)
	tagIPAddress         = asn1.Tag(0x87)
	tagDistributionPoint = asn1.Tag(0xa0)
	tagFullName          = asn1.Tag(0xa0)
)

// BuildEntry returns the log entry that certifies publicKeyInfo, from CheckCSR, for identifiers,
// from CheckIdentifiers. The error is an *acme.Problem if the policy has changed since then and no
// longer permits the order; any other error is a defect of the CA.
func (p *Policy) BuildEntry(profileName string, identifiers []acme.Identifier, publicKeyInfo []byte, now time.Time) ([]byte, error) {
	profile, err := p.findProfile(profileName)
	if err != nil {
		return nil, acme.NewProblem(acme.InvalidProfile, "%v", err)
	}
	if problem := p.checkEachIdentifier(identifiers); problem != nil {
		return nil, problem
	}
	fields := mtc.TBSEntry{Issuer: p.issuer, NotBefore: now.Truncate(time.Second).Add(-Backdate)}
	fields.NotAfter = fields.NotBefore.Add(profile.getLifetime() - time.Second) // RFC 5280 includes both ends.
	if err := fields.SetPublicKey(publicKeyInfo); err != nil {
		return nil, err
	}
	fields.Extensions = p.marshalExtensions(identifiers, fields.NotAfter)
	entry, err := fields.Marshal()
	if err != nil {
		return nil, err
	}
	if err := p.lintEntry(entry, identifiers, publicKeyInfo, now); err != nil {
		return nil, fmt.Errorf("the log entry violates the certificate profile: %w", err)
	}
	return entry, nil
}

func (p *Policy) marshalExtensions(identifiers []acme.Identifier, notAfter time.Time) []byte {
	const typicalSize = 384
	extensions := append(make([]byte, 0, typicalSize), p.constantExtensions...)
	value := make([]byte, 0, typicalSize)
	if p.config.CRLURL != nil {
		value = der.AppendNested(value, p.config.CRLURL(notAfter), asn1.SEQUENCE, asn1.SEQUENCE, tagDistributionPoint, tagFullName, tagURI)
		extensions = appendExtension(extensions, oidCRLDistributionPoints, false, value)
	}
	value = value[:0]
	for _, identifier := range identifiers {
		if identifier.Type == acme.IdentifierIP {
			value = der.AppendNested(value, string(netip.MustParseAddr(identifier.Value).AsSlice()), tagIPAddress)
		} else {
			value = der.AppendNested(value, identifier.Value, tagDNSName)
		}
	}
	// The extension is critical because the subject is empty (RFC 5280, Section 4.2.1.6).
	extensions = appendExtension(extensions, oidSubjectAltName, true, der.Wrap(value, 0, asn1.SEQUENCE))
	return der.Wrap(extensions, 0, asn1.SEQUENCE)
}

func marshalConstantExtensions(config *Config) (extensions []byte) {
	extensions = appendExtension(extensions, oidKeyUsage, true, der.AppendNested(nil, "\x07\x80", asn1.BIT_STRING)) // digitalSignature; 7 unused bits
	extensions = appendExtension(extensions, oidExtendedKeyUsage, false, der.AppendNested(nil, oidServerAuth, asn1.SEQUENCE, asn1.OBJECT_IDENTIFIER))
	extensions = appendExtension(extensions, oidCertificatePolicies, false,
		der.AppendNested(nil, oidDomainValidated, asn1.SEQUENCE, asn1.SEQUENCE, asn1.OBJECT_IDENTIFIER))
	// The binary CA ID is the CA certificate's subject key identifier. Clients need it for ARI.
	extensions = appendExtension(extensions, oidAuthorityKeyID, false, der.AppendNested(nil, string(config.CAID), asn1.SEQUENCE, tagKeyIdentifier))
	if config.CACertificateURL != "" {
		description := der.AppendNested(der.AppendNested(nil, oidCAIssuers, asn1.OBJECT_IDENTIFIER), config.CACertificateURL, tagURI)
		extensions = appendExtension(extensions, oidAuthorityInfoAccess, false, der.Wrap(description, 0, asn1.SEQUENCE, asn1.SEQUENCE))
	}
	return extensions
}

func appendExtension(dst []byte, oid string, critical bool, value []byte) []byte {
	start := len(dst)
	dst = der.AppendNested(dst, oid, asn1.OBJECT_IDENTIFIER)
	if critical {
		dst = der.AppendNested(dst, "\xff", asn1.BOOLEAN)
	}
	dst = der.Wrap(append(dst, value...), len(dst), asn1.OCTET_STRING)
	return der.Wrap(dst, start, asn1.SEQUENCE)
}
