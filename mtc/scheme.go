package mtc

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/mldsa"
	"crypto/rand"
	"crypto/sha3"
	"fmt"
)

// Scheme names a cosignature algorithm.
type Scheme string

const (
	// SchemeMLDSA44 is ML-DSA-44 with an empty context, which mtc-tlog requires.
	SchemeMLDSA44 Scheme = "ml-dsa-44"

	// SchemeEd25519Padded is an Ed25519 signature followed by the SHAKE256
	// output of that signature, up to SignatureSize bytes. It has the size of a
	// post-quantum signature but not the security, and no other implementation
	// supports it.
	SchemeEd25519Padded Scheme = "ed25519-padded"
)

// SignatureSize is the length of a signature in both schemes.
const SignatureSize = mldsa.MLDSA44SignatureSize

// Signature types in note key IDs (signed-note, Signature types).
const (
	noteTypeMLDSA44       = "\x06"
	noteTypeEd25519Padded = "\xffheliotrope.example/mtca/ed25519-padded/v1\n"
)

// GenerateKey returns a new private key. x509.MarshalPKCS8PrivateKey encodes it.
func GenerateKey(scheme Scheme) (crypto.Signer, error) {
	switch scheme {
	case SchemeMLDSA44:
		return mldsa.GenerateKey(mldsa.MLDSA44())
	case SchemeEd25519Padded:
		_, key, err := ed25519.GenerateKey(rand.Reader)
		return key, err
	}
	return nil, fmt.Errorf("unknown signature scheme %q, expected %q or %q", scheme, SchemeMLDSA44, SchemeEd25519Padded)
}

// publicKey is a public key together with the operations of its scheme.
type publicKey struct {
	key    crypto.PublicKey
	scheme Scheme
	// noteEncoding is the signature type and key material, as hashed into a note key ID.
	noteEncoding []byte
	verify       func(message, signature []byte) bool
}

func newPublicKey(key crypto.PublicKey) (publicKey, error) {
	switch key := key.(type) {
	case *mldsa.PublicKey:
		if key.Parameters() != mldsa.MLDSA44() {
			return publicKey{}, fmt.Errorf("unsupported cosigner key type %v, expected ML-DSA-44 or Ed25519", key.Parameters())
		}
		verify := func(message, signature []byte) bool { return mldsa.Verify(key, message, signature, nil) == nil }
		return publicKey{key, SchemeMLDSA44, append([]byte(noteTypeMLDSA44), key.Bytes()...), verify}, nil
	case ed25519.PublicKey:
		if len(key) != ed25519.PublicKeySize {
			return publicKey{}, fmt.Errorf("cosigner's Ed25519 key has %d bytes, expected %d", len(key), ed25519.PublicKeySize)
		}
		verify := func(message, signature []byte) bool { return verifyPaddedSignature(key, message, signature) }
		return publicKey{key, SchemeEd25519Padded, append([]byte(noteTypeEd25519Padded), key...), verify}, nil
	}
	return publicKey{}, fmt.Errorf("unsupported cosigner key type %T, expected ML-DSA-44 or Ed25519", key)
}

// padSignature extends an Ed25519 signature to SignatureSize bytes. The padding
// is pseudorandom so that it does not compress.
func padSignature(signature []byte) []byte {
	return append(bytes.Clone(signature), sha3.SumSHAKE256(signature, SignatureSize-len(signature))...)
}

func verifyPaddedSignature(key ed25519.PublicKey, message, padded []byte) bool {
	if len(padded) != SignatureSize {
		return false
	}
	signature := padded[:ed25519.SignatureSize]
	return bytes.Equal(padded, padSignature(signature)) && ed25519.Verify(key, message, signature)
}
