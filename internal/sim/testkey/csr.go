package testkey

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/mldsa"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/asn1"

	"golang.org/x/crypto/cryptobyte"
	tag "golang.org/x/crypto/cryptobyte/asn1"
)

// CreateCSR returns a PKCS #10 request for dnsNames with an empty subject, and the key's
// SubjectPublicKeyInfo. x509.CreateCertificateRequest is not used because it verifies the signature
// that it made, which costs more than all other cryptography of a simulated order.
func CreateCSR(key crypto.Signer, dnsNames []string) (csr, publicKeyInfo []byte, err error) {
	if publicKeyInfo, err = x509.MarshalPKIXPublicKey(key.Public()); err != nil {
		return nil, nil, err
	}
	info := cryptobyte.NewBuilder(make([]byte, 0, len(publicKeyInfo)+128))
	info.AddASN1(tag.SEQUENCE, func(b *cryptobyte.Builder) {
		b.AddASN1Int64(0)
		b.AddASN1(tag.SEQUENCE, func(*cryptobyte.Builder) {})
		b.AddBytes(publicKeyInfo)
		b.AddASN1(tag.Tag(0).ContextSpecific().Constructed(), func(b *cryptobyte.Builder) { addExtensionRequest(b, dnsNames) })
	})
	infoDER, err := info.Bytes()
	if err != nil {
		return nil, nil, err
	}
	algorithm, hash := selectSignatureAlgorithm(key.Public())
	signature, err := crypto.SignMessage(key, rand.Reader, infoDER, hash)
	if err != nil {
		return nil, nil, err
	}
	request := cryptobyte.NewBuilder(make([]byte, 0, len(infoDER)+len(signature)+32))
	request.AddASN1(tag.SEQUENCE, func(b *cryptobyte.Builder) {
		b.AddBytes(infoDER)
		b.AddASN1(tag.SEQUENCE, func(b *cryptobyte.Builder) {
			b.AddASN1ObjectIdentifier(algorithm)
			if _, isRSA := key.Public().(*rsa.PublicKey); isRSA {
				b.AddASN1NULL()
			}
		})
		b.AddASN1BitString(signature)
	})
	csr, err = request.Bytes()
	return csr, publicKeyInfo, err
}

// addExtensionRequest adds the attribute of RFC 2985, Section 5.4.2, with a subjectAltName.
func addExtensionRequest(b *cryptobyte.Builder, dnsNames []string) {
	addNames := func(b *cryptobyte.Builder) {
		for _, name := range dnsNames {
			b.AddASN1(tag.Tag(2).ContextSpecific(), func(b *cryptobyte.Builder) { b.AddBytes([]byte(name)) })
		}
	}
	addExtension := func(b *cryptobyte.Builder) {
		b.AddASN1ObjectIdentifier(asn1.ObjectIdentifier{2, 5, 29, 17})
		b.AddASN1(tag.OCTET_STRING, func(b *cryptobyte.Builder) { b.AddASN1(tag.SEQUENCE, addNames) })
	}
	b.AddASN1(tag.SEQUENCE, func(b *cryptobyte.Builder) {
		b.AddASN1ObjectIdentifier(asn1.ObjectIdentifier{1, 2, 840, 113549, 1, 9, 14})
		b.AddASN1(tag.SET, func(b *cryptobyte.Builder) {
			b.AddASN1(tag.SEQUENCE, func(b *cryptobyte.Builder) { b.AddASN1(tag.SEQUENCE, addExtension) })
		})
	})
}

func selectSignatureAlgorithm(publicKey crypto.PublicKey) (asn1.ObjectIdentifier, crypto.Hash) {
	switch key := publicKey.(type) {
	case *ecdsa.PublicKey:
		if key.Curve == elliptic.P384() {
			return asn1.ObjectIdentifier{1, 2, 840, 10045, 4, 3, 3}, crypto.SHA384
		}
		return asn1.ObjectIdentifier{1, 2, 840, 10045, 4, 3, 2}, crypto.SHA256
	case *mldsa.PublicKey:
		lastArcs := map[mldsa.Parameters]int{mldsa.MLDSA44(): 17, mldsa.MLDSA65(): 18, mldsa.MLDSA87(): 19}
		return asn1.ObjectIdentifier{2, 16, 840, 1, 101, 3, 4, 3, lastArcs[key.Parameters()]}, 0
	default:
		return asn1.ObjectIdentifier{1, 2, 840, 113549, 1, 1, 11}, crypto.SHA256
	}
}
