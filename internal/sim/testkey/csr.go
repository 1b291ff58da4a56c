package testkey

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/mldsa"
	"crypto/rand"
	"crypto/x509"
	"math/bits"
	"slices"
)

// ASN.1 tags.
const (
	tagInteger     = 0x02
	tagBitString   = 0x03
	tagOctetString = 0x04
	tagSequence    = 0x30
	tagSet         = 0x31
	tagDNSName     = 0x82
	tagAttributes  = 0xa0
)

// Constant DER elements.
const (
	versionAndEmptySubject = "\x02\x01\x00\x30\x00"
	oidExtensionRequest    = "\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x09\x0e" // RFC 2985, Section 5.4.2
	oidSubjectAltName      = "\x06\x03\x55\x1d\x11"
	ecdsaWithSHA256        = "\x30\x0a\x06\x08\x2a\x86\x48\xce\x3d\x04\x03\x02"
	ecdsaWithSHA384        = "\x30\x0a\x06\x08\x2a\x86\x48\xce\x3d\x04\x03\x03"
	rsaWithSHA256          = "\x30\x0d\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x0b\x05\x00"
	mldsaWithoutLastArc    = "\x30\x0b\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03"
)

// MarshalPublicKey returns the SubjectPublicKeyInfo of key.
func MarshalPublicKey(key crypto.Signer) ([]byte, error) {
	if own, isOwn := key.(*ecdsaKey); isOwn {
		return own.marshalPublicKey(), nil
	}
	return x509.MarshalPKIXPublicKey(key.Public())
}

// CreateCSR returns a PKCS #10 request for dnsNames with an empty subject, and the key's
// SubjectPublicKeyInfo. x509.CreateCertificateRequest is not used because it verifies the signature
// that it made, which costs more than all other cryptography of a simulated order.
func CreateCSR(key crypto.Signer, dnsNames []string) (csr, publicKeyInfo []byte, err error) {
	if publicKeyInfo, err = MarshalPublicKey(key); err != nil {
		return nil, nil, err
	}
	csr = append(append(make([]byte, 0, 2*len(publicKeyInfo)+128), versionAndEmptySubject...), publicKeyInfo...)
	csr = wrapElement(appendAttributes(csr, dnsNames), 0, tagSequence)
	algorithm, hash := selectSignatureAlgorithm(key)
	signature, err := crypto.SignMessage(key, rand.Reader, csr, hash)
	if err != nil {
		return nil, nil, err
	}
	csr = append(csr, algorithm...)
	csr = wrapElement(append(append(csr, 0), signature...), len(csr), tagBitString)
	return wrapElement(csr, 0, tagSequence), publicKeyInfo, nil
}

// appendAttributes appends an extension request with a subjectAltName.
func appendAttributes(der []byte, dnsNames []string) []byte {
	attributeStart := len(der)
	extensionStart := attributeStart + len(oidExtensionRequest)
	der = append(der, oidExtensionRequest+oidSubjectAltName...)
	namesStart := len(der)
	for _, name := range dnsNames {
		der = wrapElement(append(der, name...), len(der), tagDNSName)
	}
	der = wrapElement(der, namesStart, tagSequence, tagOctetString)
	der = wrapElement(der, extensionStart, tagSequence, tagSequence, tagSet)
	return wrapElement(der, attributeStart, tagSequence, tagAttributes)
}

// wrapElement makes der[start:] the content of nested elements with tags, innermost first.
func wrapElement(der []byte, start int, tags ...byte) []byte {
	for _, tag := range tags {
		size := len(der) - start
		header := append(make([]byte, 0, 10), tag, byte(size))
		if size >= 0x80 {
			byteCount := (bits.Len(uint(size)) + 7) / 8
			for header[1] = 0x80 | byte(byteCount); byteCount > 0; byteCount-- {
				header = append(header, byte(size>>(8*byteCount-8)))
			}
		}
		der = slices.Insert(der, start, header...)
	}
	return der
}

// selectSignatureAlgorithm returns an encoded AlgorithmIdentifier.
func selectSignatureAlgorithm(signer crypto.Signer) (string, crypto.Hash) {
	var curve elliptic.Curve
	switch key := signer.(type) {
	case *ecdsaKey:
		curve = key.table.curve
	case *ecdsa.PrivateKey:
		curve = key.Curve
	case *mldsa.PrivateKey:
		lastArcs := map[mldsa.Parameters]string{mldsa.MLDSA44(): "\x11", mldsa.MLDSA65(): "\x12", mldsa.MLDSA87(): "\x13"}
		return mldsaWithoutLastArc + lastArcs[key.PublicKey().Parameters()], 0
	default:
		return rsaWithSHA256, crypto.SHA256
	}
	if curve == elliptic.P384() {
		return ecdsaWithSHA384, crypto.SHA384
	}
	return ecdsaWithSHA256, crypto.SHA256
}
