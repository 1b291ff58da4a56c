package profile

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/mtc"
)

// maxBackdate is the limit of Chrome's policy on the age of notBefore at issuance.
const maxBackdate = 24 * time.Hour

// entryPrefix is an empty list of entry extensions, the type tbs_cert_entry, and version 3.
const entryPrefix = "\x00\x00" + "\x00\x01" + "\xa0\x03\x02\x01\x02"

// AlgorithmIdentifier encodings of the Baseline Requirements, Section 7.1.3.1 and of Chrome's policy.
const (
	algorithmRSA     = "\x30\x0d\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x01\x05\x00"
	algorithmP256    = "\x30\x13\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07"
	algorithmP384    = "\x30\x10\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x05\x2b\x81\x04\x00\x22"
	algorithmMLDSA44 = "\x30\x0b\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03\x11"
	algorithmMLDSA65 = "\x30\x0b\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03\x12"
	algorithmMLDSA87 = "\x30\x0b\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03\x13"
)

// lintEntry is the pre-issuance check of Chrome's policy, Section 2.4.4. It parses the encoded entry
// and compares it with the profile and the order, without using the code that built it.
func (p *Policy) lintEntry(entry []byte, identifiers []acme.Identifier, publicKeyInfo []byte, now time.Time) error {
	fields, err := mtc.ParseEntry(entry)
	if err != nil {
		return err
	}
	switch string(fields.PublicKeyAlgorithm) {
	case algorithmRSA, algorithmP256, algorithmP384, algorithmMLDSA44, algorithmMLDSA65, algorithmMLDSA87:
	default:
		return fmt.Errorf("public key algorithm %x is not permitted", fields.PublicKeyAlgorithm)
	}
	switch {
	case !bytes.HasPrefix(entry, []byte(entryPrefix)):
		return errors.New("it has entry extensions or is not of X.509 version 3")
	case !bytes.Equal(fields.Issuer, p.issuer):
		return fmt.Errorf("issuer %x is not this CA", fields.Issuer)
	case string(fields.Subject) != "\x30\x00":
		return fmt.Errorf("subject %x is not empty", fields.Subject)
	case fields.NotBefore.After(now) || now.Sub(fields.NotBefore) > maxBackdate:
		return fmt.Errorf("notBefore %s is not within %s before %s", fields.NotBefore, maxBackdate, now)
	case !fields.NotAfter.After(now) || fields.NotAfter.Sub(fields.NotBefore)+time.Second > MaxLifetime:
		return fmt.Errorf("the validity period from %s to %s has ended or exceeds %s", fields.NotBefore, fields.NotAfter, MaxLifetime)
	case fields.PublicKeyInfoHash != sha256.Sum256(publicKeyInfo) || !bytes.Contains(publicKeyInfo, fields.PublicKeyAlgorithm):
		return errors.New("its public key is not the requested one")
	}
	return p.lintExtensions(fields.Extensions, identifiers, fields.NotAfter)
}

// lintExtensions requires exactly the profile's extensions, in its order.
func (p *Policy) lintExtensions(input cryptobyte.String, identifiers []acme.Identifier, notAfter time.Time) error {
	list := unwrapElements(input, asn1.SEQUENCE)
	if string(readExtension(&list, oidKeyUsage, true)) != "\x03\x02\x07\x80" {
		return errors.New("keyUsage is not critical with digitalSignature alone")
	}
	if string(readExtension(&list, oidExtendedKeyUsage, false, asn1.SEQUENCE, asn1.OBJECT_IDENTIFIER)) != oidServerAuth {
		return errors.New("extKeyUsage is not serverAuth alone")
	}
	if string(readExtension(&list, oidCertificatePolicies, false, asn1.SEQUENCE, asn1.SEQUENCE, asn1.OBJECT_IDENTIFIER)) != oidDomainValidated {
		return errors.New("certificatePolicies is not domain-validated alone")
	}
	if string(readExtension(&list, oidAuthorityKeyID, false, asn1.SEQUENCE, tagKeyIdentifier)) != string(p.config.CAID) {
		return errors.New("authorityKeyIdentifier is not the CA ID")
	}
	if p.config.CACertificateURL != "" {
		description := readExtension(&list, oidAuthorityInfoAccess, false, asn1.SEQUENCE, asn1.SEQUENCE)
		if !skipOID(&description, oidCAIssuers) || string(unwrapElements(description, tagURI)) != p.config.CACertificateURL {
			return errors.New("authorityInfoAccess is not the CA certificate's URL alone")
		}
	}
	if p.config.CRLURL != nil {
		url := readExtension(&list, oidCRLDistributionPoints, false, asn1.SEQUENCE, asn1.SEQUENCE, tagDistributionPoint, tagFullName, tagURI)
		if len(url) == 0 || string(url) != p.config.CRLURL(notAfter) {
			return errors.New("cRLDistributionPoints is not the URL of the certificate's CRL alone")
		}
	}
	if !hasExactNames(readExtension(&list, oidSubjectAltName, true, asn1.SEQUENCE), identifiers) {
		return errors.New("subjectAltName is not critical with exactly the order's identifiers")
	}
	if !list.Empty() {
		return fmt.Errorf("it has the additional extensions %x", []byte(list))
	}
	return nil
}

func hasExactNames(names cryptobyte.String, identifiers []acme.Identifier) bool {
	for index, identifier := range identifiers {
		var name cryptobyte.String
		var tag asn1.Tag
		if !names.ReadAnyASN1(&name, &tag) || slices.Contains(identifiers[:index], identifier) {
			return false
		}
		if identifier.Type == acme.IdentifierIP {
			if address, _ := netip.AddrFromSlice(name); tag != tagIPAddress || address.String() != identifier.Value {
				return false
			}
		} else if tag != tagDNSName || string(name) != identifier.Value {
			return false
		}
	}
	return names.Empty() && len(identifiers) > 0 && len(identifiers) <= MaxIdentifierCount
}

// readExtension reads the next extension of list and returns its value, unwrapped from tags. It
// returns nil if the extension has another type, criticality or structure.
func readExtension(list *cryptobyte.String, oid string, critical bool, tags ...asn1.Tag) cryptobyte.String {
	var extension cryptobyte.String
	if !list.ReadASN1(&extension, asn1.SEQUENCE) || !skipOID(&extension, oid) {
		return nil
	}
	if isCritical := false; critical && (!extension.ReadASN1Boolean(&isCritical) || !isCritical) {
		return nil
	}
	return unwrapElements(unwrapElements(extension, asn1.OCTET_STRING), tags...)
}

func skipOID(input *cryptobyte.String, expected string) bool {
	var oid cryptobyte.String
	return input.ReadASN1(&oid, asn1.OBJECT_IDENTIFIER) && string(oid) == expected
}

// unwrapElements returns the contents of nested elements with tags, the outermost first. It returns
// nil unless each level contains exactly one element.
func unwrapElements(input cryptobyte.String, tags ...asn1.Tag) cryptobyte.String {
	for _, tag := range tags {
		var contents cryptobyte.String
		if !input.ReadASN1(&contents, tag) || !input.Empty() {
			return nil
		}
		input = contents
	}
	return input
}
