package verify

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"
	cryptobyteasn1 "golang.org/x/crypto/cryptobyte/asn1"

	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/mtc"
)

// ErrNoCurrentCRL wraps ErrUntrusted. None of Options.CRLs says whether the certificate is revoked.
var ErrNoCurrentCRL = fmt.Errorf("%w: no current CRL", ErrUntrusted)

// MaxCRLFileSize is the limit of mtca verify. It allows a CRL of 40 million entries, of 40 bytes each.
const MaxCRLFileSize = 2_000_000_000

const (
	// PEMTypeCRL is the label of a CRL (RFC 7468, Section 6).
	PEMTypeCRL = "X509 CRL"

	// The context-specific tags of an issuingDistributionPoint.
	tagDistributionPoint    = cryptobyteasn1.Tag(0xa0)
	tagFullName             = cryptobyteasn1.Tag(0xa0)
	tagURI                  = cryptobyteasn1.Tag(0x86)
	tagOnlyUserCertificates = cryptobyteasn1.Tag(0x81)
)

var oidIssuingDistributionPoint = asn1.ObjectIdentifier{2, 5, 29, 28}

// OIDRevokedRanges identifies the CRL extension with the revoked ranges of all of a CA's logs: an OCTET
// STRING of mtc.AppendSerialRanges. It is derived from a random UUID, under an arc that needs no registration.
var OIDRevokedRanges = asn1.ObjectIdentifier{1, 2, 840, 113556, 1, 8000, 2554, 57506, 5573, 55811, 18133, 33284, 12777622, 16417771, 1}

var errCRLScope = errors.New("the issuingDistributionPoint is not a URL with at most onlyContainsUserCerts")

// CRL is a certificate revocation list whose signature was verified. It is immutable.
type CRL struct {
	issuerName []byte
	// urls names the distribution point of the certificates that the list covers. Empty means all certificates.
	urls                   []string
	thisUpdate, nextUpdate time.Time
	revocationTimes        map[mtc.Serial]time.Time
	revokedRanges          []mtc.SerialRange
}

// DecodeCRLs returns the CRLs in a PEM or DER file. Each must be a complete CRL that one of the CAs signed.
func (p *Policy) DecodeCRLs(data []byte) ([]*CRL, error) {
	blocks, err := inputfile.DecodeBlocks(data, PEMTypeCRL)
	if err != nil {
		return nil, err
	}
	crls := make([]*CRL, len(blocks))
	for i, block := range blocks {
		if block.Type != PEMTypeCRL {
			return nil, fmt.Errorf("PEM block %d has type %.64q, expected %s", i+1, block.Type, PEMTypeCRL)
		}
		if crls[i], err = p.parseCRL(block.Bytes); err != nil {
			return nil, fmt.Errorf("CRL %d: %w", i+1, err)
		}
	}
	return crls, nil
}

func (p *Policy) parseCRL(der []byte) (*CRL, error) {
	list, err := x509.ParseRevocationList(der)
	if err != nil {
		return nil, err
	}
	issuer := p.ListCAs()[p.findIssuerIndex(list.RawIssuer)]
	if !bytes.Equal(list.RawIssuer, issuer.issuerName) {
		return nil, fmt.Errorf("the issuer is not %s", p.describeCAs())
	}
	if err := CheckCRLSignature(issuer.CAVerifier(), list); err != nil {
		return nil, fmt.Errorf("the signature of CA %v is invalid: %w", issuer.ca.ID, err)
	}
	crl := &CRL{issuerName: issuer.issuerName, thisUpdate: list.ThisUpdate, nextUpdate: list.NextUpdate, revocationTimes: make(map[mtc.Serial]time.Time)}
	if crl.urls, err = FindCRLScope(list.Extensions); err != nil {
		return nil, err
	}
	if crl.revokedRanges, err = FindRevokedRanges(list); err != nil {
		return nil, err
	}
	for _, entry := range list.RevokedCertificateEntries {
		if slices.ContainsFunc(entry.Extensions, func(extension pkix.Extension) bool { return extension.Critical }) {
			return nil, fmt.Errorf("the entry for serial number %x has an unsupported critical extension", entry.SerialNumber)
		}
		if entry.SerialNumber.IsUint64() {
			crl.revocationTimes[mtc.Serial(entry.SerialNumber.Uint64())] = entry.RevocationTime
		}
	}
	return crl, nil
}

// CheckCRLSignature checks that the key of ca signed list.
func CheckCRLSignature(ca *mtc.Verifier, list *x509.RevocationList) error {
	signer := x509.Certificate{PublicKey: ca.PublicKey()}
	return signer.CheckSignature(list.SignatureAlgorithm, list.RawTBSRevocationList, list.Signature)
}

// FindCRLScope returns the URLs of the issuingDistributionPoint (RFC 5280, Section 5.2.5). It rejects every
// other restriction, such as that of a delta CRL, because such a list may omit a revoked certificate. The caller must
// also apply FindRevokedRanges, whose extension may be critical.
func FindCRLScope(extensions []pkix.Extension) (urls []string, _ error) {
	for _, extension := range extensions {
		if !extension.Id.Equal(oidIssuingDistributionPoint) {
			if extension.Critical && !extension.Id.Equal(OIDRevokedRanges) {
				return nil, fmt.Errorf("the critical extension %v is not supported", extension.Id)
			}
			continue
		}
		var point, name, fullName cryptobyte.String
		if value := cryptobyte.String(extension.Value); !value.ReadASN1(&point, cryptobyteasn1.SEQUENCE) ||
			!point.ReadASN1(&name, tagDistributionPoint) || !name.ReadASN1(&fullName, tagFullName) || fullName.Empty() ||
			!point.SkipOptionalASN1(tagOnlyUserCertificates) || !point.Empty() {
			return nil, errCRLScope
		}
		for !fullName.Empty() {
			var url cryptobyte.String
			if !fullName.ReadASN1(&url, tagURI) || url.Empty() {
				return nil, errCRLScope
			}
			urls = append(urls, string(url))
		}
	}
	return urls, nil
}

// FindRevokedRanges returns the ranges in the OIDRevokedRanges extension of list, if it has one.
func FindRevokedRanges(list *x509.RevocationList) ([]mtc.SerialRange, error) {
	i := slices.IndexFunc(list.Extensions, func(extension pkix.Extension) bool { return extension.Id.Equal(OIDRevokedRanges) })
	if i < 0 {
		return nil, nil
	}
	var ranges cryptobyte.String
	if value := cryptobyte.String(list.Extensions[i].Value); !value.ReadASN1(&ranges, cryptobyteasn1.OCTET_STRING) || !value.Empty() {
		return nil, errors.New("the extension with the revoked ranges is not an OCTET STRING")
	}
	return mtc.ParseSerialRanges(ranges)
}

// checkCRLs requires a CRL that covers the certificate at now, and that none lists it.
func checkCRLs(crls []*CRL, result *Result, now time.Time) error {
	certificate, isCovered := result.Certificate, false
	for _, crl := range crls {
		if !bytes.Equal(crl.issuerName, certificate.RawIssuer) {
			continue
		}
		if slices.ContainsFunc(crl.revokedRanges, func(revoked mtc.SerialRange) bool { return revoked.Contains(result.Serial) }) {
			return fmt.Errorf("%w: %s is in a revoked range of a CRL", ErrRevoked, result.Serial.Describe())
		}
		if revocationTime, found := crl.revocationTimes[result.Serial]; found {
			return fmt.Errorf("%w: a CRL lists %s since %s", ErrRevoked, result.Serial.Describe(), revocationTime.UTC().Format(time.RFC3339))
		}
		// A CRL from after the certificate's expiry may have dropped its entry.
		isCurrent := !now.After(crl.nextUpdate) && !crl.thisUpdate.After(certificate.NotAfter)
		isNamed := slices.ContainsFunc(crl.urls, func(url string) bool { return slices.Contains(certificate.CRLDistributionPoints, url) })
		isCovered = isCovered || isCurrent && (len(crl.urls) == 0 || isNamed)
	}
	if !isCovered {
		return fmt.Errorf("%w for the certificate, whose distribution points are %q", ErrNoCurrentCRL, certificate.CRLDistributionPoints)
	}
	return nil
}
