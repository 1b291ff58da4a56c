package testkey

import (
	"bytes"
	"crypto"
	"crypto/rsa"
	"encoding/binary"
	"fmt"
	"io"
	"math/big"
	"math/bits"
	"math/rand/v2"
	"slices"
)

const (
	publicExponent = 65537
	primeCount     = 512
	// sha256DigestInfo is the DER prefix of RFC 8017, Section 9.2, note 1.
	sha256DigestInfo = "\x30\x31\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x01\x05\x00\x04\x20"
)

type rsaPrime struct {
	value    uint64
	exponent uint64 // inverse of publicExponent modulo value-1
}

// findPrimes returns fixed primes above 2^64 - 2^56, so that a product of up to 64 of them has
// exactly 64 bits per factor.
func findPrimes() []rsaPrime {
	random := rand.New(rand.NewPCG(0, 0))
	var primes []rsaPrime
	var number, inverse big.Int
	for len(primes) < primeCount {
		candidate := random.Uint64() | 0xff<<56 | 1
		if number.SetUint64(candidate).ProbablyPrime(0) &&
			inverse.ModInverse(big.NewInt(publicExponent), number.SetUint64(candidate-1)) != nil {
			primes = append(primes, rsaPrime{value: candidate, exponent: inverse.Uint64()})
		}
	}
	return primes
}

// rsaKey is a multi-prime key (RFC 8017, Section 3.2) whose factors fit in a machine word.
type rsaKey struct {
	publicKey rsa.PublicKey
	primes    []*rsaPrime
	// coefficients[i] is the inverse of modulus/primes[i] modulo primes[i].
	coefficients []uint64
}

func deriveRSAKey(primes []rsaPrime, bitCount int, seed [32]byte) *rsaKey {
	random := rand.New(rand.NewChaCha8(seed))
	key := &rsaKey{publicKey: rsa.PublicKey{N: big.NewInt(1), E: publicExponent}}
	var factor big.Int
	for len(key.primes) < bitCount/64 {
		if prime := &primes[random.IntN(len(primes))]; !slices.Contains(key.primes, prime) {
			key.primes = append(key.primes, prime)
			key.publicKey.N.Mul(key.publicKey.N, factor.SetUint64(prime.value))
		}
	}
	for _, prime := range key.primes {
		cofactor := uint64(1)
		for _, other := range key.primes {
			if other != prime {
				cofactor = multiplyModulo(cofactor, other.value, prime.value)
			}
		}
		key.coefficients = append(key.coefficients, exponentiateModulo(cofactor, prime.value-2, prime.value))
	}
	return key
}

func (k *rsaKey) Public() crypto.PublicKey { return &k.publicKey }

// Sign returns the RSASSA-PKCS1-v1_5 signature of a SHA-256 digest.
func (k *rsaKey) Sign(_ io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	if options != crypto.SHA256 {
		return nil, fmt.Errorf("signer options are %v, expected SHA-256", options)
	}
	message := bytes.Repeat([]byte{0xff}, k.publicKey.Size())
	suffix := append([]byte("\x00"+sha256DigestInfo), digest...)
	message[0], message[1] = 0, 1
	copy(message[len(message)-len(suffix):], suffix)

	// Chinese remainder theorem: sum/product accumulates the fractions residue/prime.
	var sum, term, word big.Int
	product := big.NewInt(1)
	for index, prime := range k.primes {
		var residue uint64
		for chunk := range slices.Chunk(message, 8) {
			_, residue = bits.Div64(residue, binary.BigEndian.Uint64(chunk), prime.value)
		}
		residue = exponentiateModulo(residue, prime.exponent, prime.value)
		term.Mul(product, word.SetUint64(multiplyModulo(residue, k.coefficients[index], prime.value)))
		word.SetUint64(prime.value)
		sum.Mul(&sum, &word).Add(&sum, &term)
		product.Mul(product, &word)
	}
	return sum.Mod(&sum, product).FillBytes(message), nil
}

// multiplyModulo requires left < modulus.
func multiplyModulo(left, right, modulus uint64) uint64 {
	high, low := bits.Mul64(left, right)
	_, remainder := bits.Div64(high, low, modulus)
	return remainder
}

// exponentiateModulo requires base < modulus.
func exponentiateModulo(base, exponent, modulus uint64) uint64 {
	result := uint64(1)
	for ; exponent > 0; exponent >>= 1 {
		if exponent&1 == 1 {
			result = multiplyModulo(result, base, modulus)
		}
		base = multiplyModulo(base, base, modulus)
	}
	return result
}
