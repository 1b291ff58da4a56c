package profile

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"heliotrope.example/mtca/internal/acme"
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
	fields := mtc.TBSEntry{Issuer: p.issuer, NotBefore: now.Truncate(time.Second).Add(-backdate)}
	fields.NotAfter = fields.NotBefore.Add(profile.getLifetime() - time.Second) // RFC 5280 includes both ends.
	if err := fields.SetPublicKey(publicKeyInfo); err != nil {
		return nil, err
	}
	if fields.Extensions, err = p.marshalExtensions(identifiers); err != nil {
		return nil, err
	}
	entry, err := fields.Marshal()
	if err != nil {
		return nil, err
	}
	if err := p.lintEntry(entry, identifiers, publicKeyInfo, now); err != nil {
		return nil, fmt.Errorf("the log entry violates the certificate profile: %w", err)
	}
	return entry, nil
}

func (p *Policy) marshalExtensions(identifiers []acme.Identifier) ([]byte, error) {
	const typicalSize = 384
	builder := cryptobyte.NewBuilder(make([]byte, 0, typicalSize))
	builder.AddASN1(asn1.SEQUENCE, func(extensions *cryptobyte.Builder) {
		extensions.AddBytes(p.constantExtensions)
		if urls := p.config.CRLURLs; len(urls) > 0 {
			// A random choice divides any set of certificates evenly, even one with the same key, names or expiry.
			addExtension(extensions, oidCRLDistributionPoints, false, func(value *cryptobyte.Builder) {
				addNested(value, urls[rand.IntN(len(urls))], asn1.SEQUENCE, asn1.SEQUENCE, tagDistributionPoint, tagFullName, tagURI)
			})
		}
		// The extension is critical because the subject is empty (RFC 5280, Section 4.2.1.6).
		addExtension(extensions, oidSubjectAltName, true, func(value *cryptobyte.Builder) {
			value.AddASN1(asn1.SEQUENCE, func(names *cryptobyte.Builder) {
				for _, identifier := range identifiers {
					if identifier.Type == acme.IdentifierIP {
						addNested(names, string(netip.MustParseAddr(identifier.Value).AsSlice()), tagIPAddress)
					} else {
						addNested(names, identifier.Value, tagDNSName)
					}
				}
			})
		})
	})
	return builder.Bytes()
}

func marshalConstantExtensions(config *Config) []byte {
	var extensions cryptobyte.Builder
	addExtension(&extensions, oidKeyUsage, true, func(value *cryptobyte.Builder) {
		addNested(value, "\x07\x80", asn1.BIT_STRING) // digitalSignature; 7 unused bits
	})
	addExtension(&extensions, oidExtendedKeyUsage, false, func(value *cryptobyte.Builder) {
		addNested(value, oidServerAuth, asn1.SEQUENCE, asn1.OBJECT_IDENTIFIER)
	})
	addExtension(&extensions, oidCertificatePolicies, false, func(value *cryptobyte.Builder) {
		addNested(value, oidDomainValidated, asn1.SEQUENCE, asn1.SEQUENCE, asn1.OBJECT_IDENTIFIER)
	})
	// The binary CA ID is the CA certificate's subject key identifier. Clients need it for ARI.
	addExtension(&extensions, oidAuthorityKeyID, false, func(value *cryptobyte.Builder) {
		addNested(value, string(config.CAID), asn1.SEQUENCE, tagKeyIdentifier)
	})
	if config.CACertificateURL != "" {
		addExtension(&extensions, oidAuthorityInfoAccess, false, func(value *cryptobyte.Builder) {
			value.AddASN1(asn1.SEQUENCE, func(descriptions *cryptobyte.Builder) {
				descriptions.AddASN1(asn1.SEQUENCE, func(description *cryptobyte.Builder) {
					addNested(description, oidCAIssuers, asn1.OBJECT_IDENTIFIER)
					addNested(description, config.CACertificateURL, tagURI)
				})
			})
		})
	}
	return extensions.BytesOrPanic()
}

func addExtension(extensions *cryptobyte.Builder, oid string, critical bool, addValue cryptobyte.BuilderContinuation) {
	extensions.AddASN1(asn1.SEQUENCE, func(extension *cryptobyte.Builder) {
		addNested(extension, oid, asn1.OBJECT_IDENTIFIER)
		if critical {
			extension.AddASN1Boolean(true)
		}
		extension.AddASN1(asn1.OCTET_STRING, addValue)
	})
}

// addNested adds contents inside one element for each of tags, the outermost first.
func addNested(builder *cryptobyte.Builder, contents string, tags ...asn1.Tag) {
	if len(tags) == 0 {
		builder.AddBytes([]byte(contents))
		return
	}
	builder.AddASN1(tags[0], func(inner *cryptobyte.Builder) { addNested(inner, contents, tags[1:]...) })
}
