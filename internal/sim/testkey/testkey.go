// Package testkey derives deterministic, INSECURE signing keys for simulated subscribers.
//
// A verifier does the same work for these keys as for real ones, but ECDSA and RSA signatures cost
// the signer 20 to 100 times less, because ECDSA nonces repeat and RSA moduli have 64-bit factors.
// Anyone can recover such a private key. Only mtca-sim may import this package.
package testkey

import (
	"crypto"
	"crypto/elliptic"
	"crypto/mldsa"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"filippo.io/nistec"
)

// Type names a key algorithm and size.
type Type string

// Key types.
const (
	P256    Type = "p256"
	P384    Type = "p384"
	RSA2048 Type = "rsa2048"
	RSA3072 Type = "rsa3072"
	RSA4096 Type = "rsa4096"
	MLDSA44 Type = "mldsa44"
	MLDSA65 Type = "mldsa65"
	MLDSA87 Type = "mldsa87"
)

// Factory contains the tables that its keys share. It is safe for concurrent use.
type Factory struct {
	// StandardECDSA makes the same ECDSA keys sign through crypto/ecdsa, with unique nonces.
	StandardECDSA bool

	p256, p384         func() *nonceTable
	primes             func() []rsaPrime
	publicKeyTemplates sync.Map // Type to a SubjectPublicKeyInfo
}

// NewFactory returns a Factory that computes each table on first use.
func NewFactory() *Factory {
	return &Factory{
		p256:   sync.OnceValue(func() *nonceTable { return newNonceTable(elliptic.P256(), nistec.NewP256Point) }),
		p384:   sync.OnceValue(func() *nonceTable { return newNonceTable(elliptic.P384(), nistec.NewP384Point) }),
		primes: sync.OnceValue(findPrimes),
	}
}

// GenerateKey returns a new key of keyType. For ECDSA it is several times cheaper than DeriveKey.
func (f *Factory) GenerateKey(keyType Type) (crypto.Signer, error) {
	switch {
	case keyType == P256 && !f.StandardECDSA:
		return f.p256().generateKey(), nil
	case keyType == P384 && !f.StandardECDSA:
		return f.p384().generateKey(), nil
	}
	return f.DeriveKey(keyType, sampleSeed())
}

// DerivePublicKey returns the well-formed SubjectPublicKeyInfo that seed determines, for a key that never signs.
func (f *Factory) DerivePublicKey(keyType Type, seed [32]byte) ([]byte, error) {
	switch keyType {
	case P256:
		return f.p256().derivePublicKey(seed), nil
	case P384:
		return f.p384().derivePublicKey(seed), nil
	}
	template, found := f.publicKeyTemplates.Load(keyType)
	if !found {
		key, err := f.DeriveKey(keyType, [32]byte{})
		if err == nil {
			template, err = MarshalPublicKey(key)
		}
		if err != nil {
			return nil, err
		}
		f.publicKeyTemplates.Store(keyType, template)
	}
	// These sizes cover the DER headers, the first and last byte of an RSA modulus, and its exponent.
	const prefixSize, suffixSize = 40, 6
	keyInfo := slices.Clone(template.([]byte))
	_, err := rand.NewChaCha8(seed).Read(keyInfo[prefixSize : len(keyInfo)-suffixSize])
	return keyInfo, err
}

func sampleSeed() (seed [32]byte) {
	for offset := 0; offset < len(seed); offset += 8 {
		binary.BigEndian.PutUint64(seed[offset:], rand.Uint64())
	}
	return seed
}

// DeriveKey returns the key of keyType that seed determines.
func (f *Factory) DeriveKey(keyType Type, seed [32]byte) (crypto.Signer, error) {
	switch keyType {
	case P256:
		return f.deriveECDSAKey(f.p256(), seed), nil
	case P384:
		return f.deriveECDSAKey(f.p384(), seed), nil
	case RSA2048:
		return deriveRSAKey(f.primes(), 2048, seed), nil
	case RSA3072:
		return deriveRSAKey(f.primes(), 3072, seed), nil
	case RSA4096:
		return deriveRSAKey(f.primes(), 4096, seed), nil
	case MLDSA44:
		return mldsa.NewPrivateKey(mldsa.MLDSA44(), seed[:])
	case MLDSA65:
		return mldsa.NewPrivateKey(mldsa.MLDSA65(), seed[:])
	case MLDSA87:
		return mldsa.NewPrivateKey(mldsa.MLDSA87(), seed[:])
	}
	return nil, fmt.Errorf("unknown key type %q", keyType)
}
