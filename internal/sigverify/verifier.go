// Package sigverify verifies subscribers' signatures with less CPU than the standard library, by
// keeping precomputed values for keys that recur. It caches no result: each call checks its
// signature in full. It runs in variable time, so it is for public data only.
package sigverify

import (
	"crypto"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/x509"
	"errors"
	"fmt"

	"heliotrope.example/mtca/internal/sigverify/ecverify"
)

// ErrInvalidSignature reports a signature that is malformed or does not match.
var ErrInvalidSignature = errors.New("the signature does not match the key and the message")

// Verifier is safe for concurrent use. Keys are SubjectPublicKeyInfo structures in DER: ECDSA on
// P-256 or P-384, RSA, or ML-DSA. Whether a key is strong enough is for the caller to check.
type Verifier struct {
	cache *keyCache
	// smallTableUseCount is the use of a key at which it gets its first table.
	smallTableUseCount int
}

// NewAccountVerifier returns a verifier for keys that sign several messages within seconds, as an
// account does for each order. It builds a table at a key's first use.
func NewAccountVerifier() *Verifier {
	return &Verifier{cache: newKeyCache(64 << 20), smallTableUseCount: 1}
}

// NewRequestVerifier returns a verifier for keys that mostly sign once, as those of certificate
// requests do. It builds a table at a key's second use.
func NewRequestVerifier() *Verifier {
	return &Verifier{cache: newKeyCache(16 << 20), smallTableUseCount: 2}
}

// VerifyJWS checks a signature with the one algorithm that ACME accounts use for the key's type:
// ES256, ES384, RS256 (RFC 7518, Section 3) or ML-DSA.
func (v *Verifier) VerifyJWS(publicKeyInfo, message, signature []byte) error {
	key, err := v.loadKey(publicKeyInfo)
	if err != nil {
		return err
	}
	if !key.verifyJWS(message, signature) {
		return ErrInvalidSignature
	}
	return nil
}

// VerifyX509 checks a signature in the encoding of X.509 and PKCS #10. It rejects algorithms that
// do not fit the key, and those that use MD5 or SHA-1.
func (v *Verifier) VerifyX509(publicKeyInfo []byte, algorithm x509.SignatureAlgorithm, message, signature []byte) error {
	key, err := v.loadKey(publicKeyInfo)
	if err != nil {
		return err
	}
	isValid, isSupported := key.verifyX509(algorithm, message, signature)
	if !isSupported {
		return fmt.Errorf("the signature algorithm %s is not supported for this key", algorithm)
	}
	if !isValid {
		return ErrInvalidSignature
	}
	return nil
}

// loadKey counts one use of a key. A key gets its large table once the time that it would have
// saved equals the time to build it, so that the table at most doubles the cost of any sequence.
func (v *Verifier) loadKey(publicKeyInfo []byte) (publicKey, error) {
	cached, useCount := v.cache.recordUse(publicKeyInfo)
	key := cached
	if key == nil {
		var err error
		if key, err = parsePublicKey(publicKeyInfo); err != nil {
			return nil, fmt.Errorf("invalid public key: %w", err)
		}
	}
	if elliptic, ok := key.(*ecdsaKey); ok {
		switch useCount {
		case v.smallTableUseCount:
			key = elliptic.withTable(ecverify.SmallTable)
		case v.smallTableUseCount + ecverify.LargeTableUseCount:
			key = elliptic.withTable(ecverify.LargeTable)
		}
	}
	if key != cached {
		v.cache.store(publicKeyInfo, key)
	}
	return key, nil
}

// computeDigest supports SHA-256, SHA-384 and SHA-512.
func computeDigest(hash crypto.Hash, message []byte) []byte {
	switch hash {
	case crypto.SHA256:
		return new(sha256.Sum256(message))[:]
	case crypto.SHA384:
		return new(sha512.Sum384(message))[:]
	default:
		return new(sha512.Sum512(message))[:]
	}
}
