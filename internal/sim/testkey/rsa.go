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
	maxFactorCount = 64
	// sha256DigestInfo is the DER prefix of RFC 8017, Section 9.2, note 1.
	sha256DigestInfo = "\x30\x31\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x01\x05\x00\x04\x20"
)

type rsaPrime struct {
	value    uint64
	exponent uint64 // inverse of publicExponent modulo value-1
	inverse  uint64 // of value modulo 2^64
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
			primes = append(primes, rsaPrime{value: candidate, exponent: inverse.Uint64(), inverse: invertWord(candidate)})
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
	key := &rsaKey{publicKey: rsa.PublicKey{N: allocateNumber(1), E: publicExponent}}
	var factor big.Int
	for len(key.primes) < bitCount/64 {
		if prime := &primes[random.IntN(len(primes))]; !slices.Contains(key.primes, prime) {
			key.primes = append(key.primes, prime)
			key.publicKey.N.Mul(key.publicKey.N, factor.SetUint64(prime.value))
		}
	}
	key.coefficients = slices.Repeat([]uint64{1}, len(key.primes))
	for _, other := range key.primes {
		for index, prime := range key.primes {
			if other != prime {
				key.coefficients[index] = multiplyModulo(key.coefficients[index], other.value, prime.value)
			}
		}
	}
	key.raiseResidues(key.coefficients, func(prime *rsaPrime) uint64 { return prime.value - 2 })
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

	residues := make([]uint64, len(k.primes), maxFactorCount)
	for chunk := range slices.Chunk(message, 8) {
		for index, prime := range k.primes {
			_, residues[index] = bits.Div64(residues[index], binary.BigEndian.Uint64(chunk), prime.value)
		}
	}
	k.raiseResidues(residues, func(prime *rsaPrime) uint64 { return prime.exponent })

	// Chinese remainder theorem: sum/product accumulates the fractions residue/prime.
	var word big.Int
	sum, term, product := allocateNumber(0), allocateNumber(0), allocateNumber(1)
	for index, prime := range k.primes {
		term.Mul(product, word.SetUint64(multiplyModulo(residues[index], k.coefficients[index], prime.value)))
		word.SetUint64(prime.value)
		sum.Mul(sum, &word).Add(sum, term)
		product.Mul(product, &word)
	}
	return sum.Mod(sum, product).FillBytes(message), nil
}

// allocateNumber returns a number that can grow beyond any modulus in place.
func allocateNumber(value big.Word) *big.Int {
	return new(big.Int).SetBits(append(make([]big.Word, 0, maxFactorCount+4), value))
}

// multiplyModulo requires left < modulus.
func multiplyModulo(left, right, modulus uint64) uint64 {
	high, low := bits.Mul64(left, right)
	_, remainder := bits.Div64(high, low, modulus)
	return remainder
}

// multiplyMontgomery returns left*right/2^64 modulo p.value. left must be below p.value.
func (p *rsaPrime) multiplyMontgomery(left, right uint64) uint64 {
	high, low := bits.Mul64(left, right)
	subtrahend, _ := bits.Mul64(low*p.inverse, p.value)
	difference, borrow := bits.Sub64(high, subtrahend, 0)
	return difference + p.value&-borrow
}

// raiseResidues exponentiates each residue modulo the prime with its index. All inner loops are over the primes, so
// that the processor overlaps their multiplications.
func (k *rsaKey) raiseResidues(residues []uint64, getExponent func(*rsaPrime) uint64) {
	const windowSize = 2
	type power struct {
		prime            rsaPrime
		exponent, result uint64
		table            [1 << windowSize]uint64 // the first powers of the residue, times 2^64
	}
	powers := make([]power, len(residues), maxFactorCount)
	for index, prime := range k.primes {
		one := -prime.value
		base := multiplyModulo(residues[index], one, prime.value)
		square := prime.multiplyMontgomery(base, base)
		powers[index] = power{*prime, getExponent(prime), one, [...]uint64{one, base, square, prime.multiplyMontgomery(square, base)}}
	}
	for range 64 / windowSize {
		for range windowSize {
			for index := range powers {
				p := &powers[index]
				p.result = p.prime.multiplyMontgomery(p.result, p.result)
			}
		}
		for index := range powers {
			p := &powers[index]
			p.result, p.exponent = p.prime.multiplyMontgomery(p.result, p.table[p.exponent>>(64-windowSize)]), p.exponent<<windowSize
		}
	}
	for index, prime := range k.primes {
		residues[index] = prime.multiplyMontgomery(powers[index].result, 1)
	}
}
