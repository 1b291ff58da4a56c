package sigverify

import (
	"bytes"
	"crypto"
	"crypto/mldsa"
	"crypto/rsa"
	"crypto/x509"
	"fmt"

	"heliotrope.example/mtca/internal/sigverify/ecverify"
)

// What precedes the point in the SubjectPublicKeyInfo of an uncompressed key (RFC 5480).
const (
	p256KeyPrefix = "\x30\x59\x30\x13\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07\x03\x42\x00"
	p384KeyPrefix = "\x30\x76\x30\x10\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x05\x2b\x81\x04\x00\x22\x03\x62\x00"
)

// publicKey is an immutable key with whatever was precomputed for it.
type publicKey interface {
	verifyJWS(message, signature []byte) bool
	verifyX509(algorithm x509.SignatureAlgorithm, message, signature []byte) (isValid, isSupported bool)
	// getSize returns the bytes of the precomputed values.
	getSize() int
}

// IsP256Key reports whether publicKeyInfo starts as the canonical encoding of a P-256 key does. A
// successful verification proves that the rest is a point on the curve.
func IsP256Key(publicKeyInfo []byte) bool {
	return bytes.HasPrefix(publicKeyInfo, []byte(p256KeyPrefix))
}

// parsePublicKey keeps no reference to publicKeyInfo.
func parsePublicKey(publicKeyInfo []byte) (publicKey, error) {
	if IsP256Key(publicKeyInfo) {
		key, err := ecverify.ParseP256(bytes.Clone(publicKeyInfo[len(p256KeyPrefix):]))
		return &ecdsaKey{key: key, jwsHash: crypto.SHA256}, err
	}
	if point, found := bytes.CutPrefix(publicKeyInfo, []byte(p384KeyPrefix)); found {
		key, err := ecverify.ParseP384(bytes.Clone(point))
		return &ecdsaKey{key: key, jwsHash: crypto.SHA384}, err
	}
	parsed, err := x509.ParsePKIXPublicKey(publicKeyInfo)
	if err != nil {
		return nil, err
	}
	switch key := parsed.(type) {
	case *rsa.PublicKey:
		return newRSAKey(key)
	case *mldsa.PublicKey:
		return newMLDSAKey(key)
	default:
		return nil, fmt.Errorf("this %T is not RSA, ML-DSA, or ECDSA on P-256 or P-384", key)
	}
}
