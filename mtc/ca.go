package mtc

import (
	"crypto"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"
)

// DefaultMaxLogNumber is the highest log number that a CA certificate allows by
// default. Clients trust the unused numbers from the start, so that the CA can
// move to the next log without updating them.
const DefaultMaxLogNumber = 5

// derUnsignedAttribute is id-rdna-unsigned with an empty UTF8String (RFC 9925).
const derUnsignedAttribute = "\x06\x08\x2b\x06\x01\x05\x05\x07\x19\x01\x0c\x00"

var (
	oidUnsigned         = asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 7, 6, 36}
	oidMTCAuthority     = asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 7, 1, 38}
	oidPrefixURLs       = asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 64829, 2, 2}
	oidSubjectKeyID     = asn1.ObjectIdentifier{2, 5, 29, 14}
	oidKeyUsage         = asn1.ObjectIdentifier{2, 5, 29, 15}
	oidBasicConstraints = asn1.ObjectIdentifier{2, 5, 29, 19}

	schemeOIDs = map[Scheme]asn1.ObjectIdentifier{
		SchemeMLDSA44: {2, 16, 840, 1, 101, 3, 4, 3, 17},
		// No standard defines this scheme, so its OID is in the arc of RFC 5612.
		SchemeEd25519Padded: {1, 3, 6, 1, 4, 1, 32473, 25519, 1},
	}
)

// CA is the contents of a CA certificate (Section 5.5).
type CA struct {
	ID                  TrustAnchorID
	PublicKey           crypto.PublicKey
	NotBefore, NotAfter time.Time
	// MinSerial and MaxSerial are the inclusive bounds of trusted serial numbers.
	// For CreateCACertificate, zero selects logs 1 to DefaultMaxLogNumber.
	MinSerial, MaxSerial Serial
	// PrefixURLs are the CA prefix URLs of mtc-tlog. Log N is served at "<prefix>/N".
	PrefixURLs []string
}

// authorityExtension is the ASN.1 type MTCCertificationAuthority.
type authorityExtension struct {
	SignatureAlgorithm   pkix.AlgorithmIdentifier
	MinSerial, MaxSerial *big.Int
}

// unsignedCertificate is an X.509 certificate in the profile of RFC 9925, which
// x509.CreateCertificate cannot produce.
type unsignedCertificate struct {
	TBS struct {
		Version       int `asn1:"explicit,tag:0"`
		Serial        int
		Algorithm     pkix.AlgorithmIdentifier
		Issuer        asn1.RawValue
		Validity      asn1.RawValue
		Subject       asn1.RawValue
		PublicKeyInfo asn1.RawValue
		Extensions    []pkix.Extension `asn1:"explicit,tag:3"`
	}
	Algorithm pkix.AlgorithmIdentifier
	Signature asn1.BitString
}

// CreateCACertificate returns the unsigned DER certificate that represents a CA
// as a trust anchor. The key may sign subtrees and CRLs.
func CreateCACertificate(ca CA) ([]byte, error) {
	verifier, err := NewVerifier(ca.ID, ca.PublicKey)
	if err != nil {
		return nil, err
	}
	publicKeyInfo, err := x509.MarshalPKIXPublicKey(ca.PublicKey)
	if err != nil {
		return nil, err
	}
	var certificate unsignedCertificate
	certificate.Algorithm.Algorithm = oidUnsigned
	tbs := &certificate.TBS
	tbs.Version, tbs.Serial, tbs.Algorithm = 2, 1, certificate.Algorithm
	tbs.Issuer.FullBytes = marshalName([]byte(derUnsignedAttribute))
	tbs.Validity.FullBytes = appendValidity(nil, ca.NotBefore, ca.NotAfter)
	tbs.Subject.FullBytes = MarshalIssuerName(ca.ID)
	tbs.PublicKeyInfo.FullBytes = publicKeyInfo
	if tbs.Extensions, err = marshalCAExtensions(ca, verifier.Scheme()); err != nil {
		return nil, err
	}
	der, err := asn1.Marshal(certificate)
	if err != nil {
		return nil, err
	}
	if _, err := ParseCACertificate(der); err != nil {
		return nil, err
	}
	return der, nil
}

func marshalCAExtensions(ca CA, scheme Scheme) ([]pkix.Extension, error) {
	if ca.MinSerial == 0 {
		ca.MinSerial = NewSerial(1, 0)
	}
	if ca.MaxSerial == 0 {
		ca.MaxSerial = NewSerial(DefaultMaxLogNumber, MaxTreeSize)
	}
	var extensions []pkix.Extension
	var errs []error
	addExtension := func(oid asn1.ObjectIdentifier, critical bool, value any) {
		der, err := asn1.Marshal(value)
		extensions, errs = append(extensions, pkix.Extension{Id: oid, Critical: critical, Value: der}), append(errs, err)
	}
	addExtension(oidKeyUsage, true, asn1.BitString{Bytes: []byte{0x06}, BitLength: 7}) // keyCertSign, cRLSign
	addExtension(oidBasicConstraints, true, struct{ IsCA bool }{true})
	addExtension(oidSubjectKeyID, false, []byte(ca.ID))
	addExtension(oidMTCAuthority, true, authorityExtension{
		SignatureAlgorithm: pkix.AlgorithmIdentifier{Algorithm: schemeOIDs[scheme]},
		MinSerial:          new(big.Int).SetUint64(uint64(ca.MinSerial)),
		MaxSerial:          new(big.Int).SetUint64(uint64(ca.MaxSerial)),
	})
	if len(ca.PrefixURLs) > 0 {
		var urls []asn1.RawValue
		for _, url := range ca.PrefixURLs {
			urls = append(urls, asn1.RawValue{Tag: asn1.TagIA5String, Bytes: []byte(url)})
		}
		addExtension(oidPrefixURLs, false, urls)
	}
	return extensions, errors.Join(errs...)
}

// ParseCACertificate decodes a DER CA certificate (Section 7.1). The certificate
// is a trust anchor, so its signature, if any, is not checked.
func ParseCACertificate(der []byte) (*CA, error) {
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	if !certificate.IsCA || certificate.KeyUsage&x509.KeyUsageCertSign == 0 {
		return nil, errors.New("not a CA certificate: basicConstraints is missing cA or keyUsage is missing keyCertSign")
	}
	if !slices.EqualFunc(certificate.UnhandledCriticalExtensions, []asn1.ObjectIdentifier{oidMTCAuthority}, asn1.ObjectIdentifier.Equal) {
		return nil, fmt.Errorf("CA certificate has the nonstandard critical extensions %v, expected only the Merkle Tree CA extension %v",
			certificate.UnhandledCriticalExtensions, oidMTCAuthority)
	}
	ca := &CA{PublicKey: certificate.PublicKey, NotBefore: certificate.NotBefore, NotAfter: certificate.NotAfter}
	if ca.ID, err = ParseIssuerName(certificate.RawSubject); err != nil {
		return nil, fmt.Errorf("CA certificate subject: %w", err)
	}
	for _, extension := range certificate.Extensions {
		switch {
		case extension.Id.Equal(oidMTCAuthority):
			err = ca.parseAuthorityExtension(extension.Value)
		case extension.Id.Equal(oidPrefixURLs):
			err = unmarshalExtension(extension.Value, &ca.PrefixURLs)
		}
		if err != nil {
			return nil, fmt.Errorf("CA certificate extension %v: %w", extension.Id, err)
		}
	}
	return ca, nil
}

// IsCACertificate reports whether ParseCACertificate accepts der.
func IsCACertificate(der []byte) bool {
	_, err := ParseCACertificate(der)
	return err == nil
}

func (ca *CA) parseAuthorityExtension(der []byte) error {
	var extension authorityExtension
	if err := unmarshalExtension(der, &extension); err != nil {
		return err
	}
	key, err := newPublicKey(ca.PublicKey)
	if err != nil {
		return err
	}
	if algorithm := extension.SignatureAlgorithm; !algorithm.Algorithm.Equal(schemeOIDs[key.scheme]) || len(algorithm.Parameters.FullBytes) > 0 {
		return fmt.Errorf("signature algorithm %v does not match the key's scheme %s", algorithm.Algorithm, key.scheme)
	}
	for _, serial := range []*big.Int{extension.MinSerial, extension.MaxSerial} {
		if !serial.IsUint64() || Serial(serial.Uint64()).LogNumber() == 0 {
			return fmt.Errorf("serial number bound %v is not from 2^48 to 2^64-1", serial)
		}
	}
	ca.MinSerial, ca.MaxSerial = Serial(extension.MinSerial.Uint64()), Serial(extension.MaxSerial.Uint64())
	return nil
}

func unmarshalExtension(der []byte, value any) error {
	rest, err := asn1.Unmarshal(der, value)
	if err == nil && len(rest) > 0 {
		return fmt.Errorf("%d bytes of trailing data", len(rest))
	}
	return err
}
