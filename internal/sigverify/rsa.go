package sigverify

import (
	"bytes"
	"crypto"
	"crypto/rsa"
	"crypto/x509"
	"fmt"
)

const (
	minRSABits = 1024
	maxRSABits = 8192
)

// rsaKey keeps the constants of modular reduction, which crypto/rsa computes again for each signature.
type rsaKey struct {
	standard *rsa.PublicKey
	modulus  modulus
}

func newRSAKey(key *rsa.PublicKey) (publicKey, error) {
	size := key.N.BitLen()
	if size < minRSABits || size > maxRSABits || key.N.Bit(0) == 0 || key.E < 3 || key.E%2 == 0 || key.E > 1<<31-1 {
		return nil, fmt.Errorf("an RSA key needs an odd modulus of %d to %d bits and an odd exponent from 3 to 2^31-1; this one has %d bits and the exponent %d",
			minRSABits, maxRSABits, size, key.E)
	}
	reducer, err := newModulus(key.N)
	return &rsaKey{standard: key, modulus: reducer}, err
}

func (k *rsaKey) getSize() int { return 4 * k.standard.Size() }

func (k *rsaKey) verifyJWS(message, signature []byte) bool {
	return k.verifyPKCS1(crypto.SHA256, message, signature)
}

func (k *rsaKey) verifyX509(algorithm x509.SignatureAlgorithm, message, signature []byte) (isValid, isSupported bool) {
	switch algorithm {
	case x509.SHA256WithRSA:
		return k.verifyPKCS1(crypto.SHA256, message, signature), true
	case x509.SHA384WithRSA:
		return k.verifyPKCS1(crypto.SHA384, message, signature), true
	case x509.SHA512WithRSA:
		return k.verifyPKCS1(crypto.SHA512, message, signature), true
	case x509.SHA256WithRSAPSS:
		return k.verifyPSS(crypto.SHA256, message, signature), true
	case x509.SHA384WithRSAPSS:
		return k.verifyPSS(crypto.SHA384, message, signature), true
	case x509.SHA512WithRSAPSS:
		return k.verifyPSS(crypto.SHA512, message, signature), true
	default:
		return false, false
	}
}

func (k *rsaKey) verifyPSS(hash crypto.Hash, message, signature []byte) bool {
	options := rsa.PSSOptions{SaltLength: rsa.PSSSaltLengthEqualsHash}
	return rsa.VerifyPSS(k.standard, hash, computeDigest(hash, message), signature, &options) == nil
}

// verifyPKCS1 follows RFC 8017, Section 8.2.2: it builds the one valid encoding and compares all of
// it, and parses nothing.
func (k *rsaKey) verifyPKCS1(hash crypto.Hash, message, signature []byte) bool {
	if len(signature) != k.standard.Size() {
		return false
	}
	var buffer [maxRSABits / 8]byte
	expected := buffer[:len(signature)]
	encodePKCS1(expected, hash, computeDigest(hash, message))
	actual, isReduced := k.modulus.exponentiate(signature, uint(k.standard.E))
	return isReduced && bytes.Equal(actual, expected)
}

// encodePKCS1 writes EMSA-PKCS1-v1_5 (RFC 8017, Section 9.2) to the zeroed buffer encoded.
func encodePKCS1(encoded []byte, hash crypto.Hash, digest []byte) {
	var digestInfoPrefix string
	switch hash {
	case crypto.SHA256:
		digestInfoPrefix = "\x30\x31\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x01\x05\x00\x04\x20"
	case crypto.SHA384:
		digestInfoPrefix = "\x30\x41\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x02\x05\x00\x04\x30"
	default:
		digestInfoPrefix = "\x30\x51\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x03\x05\x00\x04\x40"
	}
	digestStart := len(encoded) - len(digest)
	prefixStart := digestStart - len(digestInfoPrefix)
	encoded[1] = 1
	for index := 2; index < prefixStart-1; index++ {
		encoded[index] = 0xff
	}
	copy(encoded[prefixStart:], digestInfoPrefix)
	copy(encoded[digestStart:], digest)
}
