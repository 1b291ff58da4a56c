//nolint:staticcheck // Only the deprecated methods of elliptic.Curve compute with chosen points.
package sigverify

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"encoding/asn1"
	"flag"
	"fmt"
	"math/big"
	"math/rand/v2"
	"testing"
)

var constructedCount = flag.Int("constructed-count", 200, "number of signatures in TestConstructedSignaturesMatchTheStandardLibrary")

// signatureBuilder derives a key from a chosen signature. A signer would reach such values with a probability of about 2^-128 or less.
type signatureBuilder struct {
	random *rand.Rand
	curve  elliptic.Curve
}

// sampleBoundaryValue returns a number from 1 to modulus-1 whose limbs, or those of its Montgomery form, are at their bounds.
func (b signatureBuilder) sampleBoundaryValue(modulus *big.Int) *big.Int {
	value, bitCount := big.NewInt(b.random.Int64N(70)), modulus.BitLen()
	switch b.random.IntN(4) {
	case 0:
		value.Lsh(value, b.random.UintN(uint(bitCount)))
	case 1, 2:
		width := []int{5, 8, 32, 52, 64}[b.random.IntN(5)]
		mask := uint64(1)<<width - 1
		for range bitCount/width + 1 {
			limb := []uint64{0, 1, mask/2 + 1, mask - 1, mask, b.random.Uint64() & mask}[b.random.IntN(6)]
			value.Lsh(value, uint(width)).Or(value, new(big.Int).SetUint64(limb))
		}
		value.Mod(value, new(big.Int).Lsh(big.NewInt(1), uint(bitCount)))
	}
	switch b.random.IntN(4) {
	case 0:
		value.Neg(value)
	case 1:
		radixBits := []int{bitCount, (bitCount/52 + 1) * 52}[b.random.IntN(2)]
		value = divideModulo(value, new(big.Int).Lsh(big.NewInt(1), uint(radixBits)), modulus)
	}
	if value.Mod(value, modulus).Sign() == 0 {
		return big.NewInt(1)
	}
	return value
}

func divideModulo(numerator, denominator, modulus *big.Int) *big.Int {
	quotient := new(big.Int).ModInverse(denominator, modulus)
	return quotient.Mod(quotient.Mul(quotient, numerator), modulus)
}

// sampleSignature returns a key for which u1·G + u2·Q has a chosen x-coordinate, or nil if that is not on the curve.
// r is that coordinate modulo the order, or a value that only a wrong reduction would accept.
func (b signatureBuilder) sampleSignature(digest []byte) (_ *ecdsa.PublicKey, r, s *big.Int) {
	order, prime, size := b.curve.Params().N, b.curve.Params().P, b.curve.Params().BitSize/8
	e, gap := new(big.Int).SetBytes(digest[:min(len(digest), size)]), new(big.Int).Sub(prime, order)
	s = []*big.Int{b.sampleBoundaryValue(order), divideModulo(e, b.sampleBoundaryValue(order), order)}[b.random.IntN(2)] // The latter sets u1.
	offset := big.NewInt(b.random.Int64N(200) - 100)
	x := []*big.Int{
		new(big.Int).Add(order, offset), new(big.Int).Add(gap, offset), b.sampleBoundaryValue(prime),
		new(big.Int).Mod(new(big.Int).Mul(s, b.sampleBoundaryValue(order)), order), // This sets u2.
	}[b.random.IntN(4)]
	_, y := elliptic.UnmarshalCompressed(b.curve, append([]byte{byte(2 + b.random.IntN(2))}, x.FillBytes(make([]byte, size))...))
	r = new(big.Int).Mod([]*big.Int{x, x, new(big.Int).Add(x, gap), new(big.Int).Sub(x, gap)}[b.random.IntN(4)], order)
	if y == nil || r.Sign() == 0 {
		return nil, nil, nil
	}
	key := &ecdsa.PublicKey{Curve: b.curve}
	key.X, key.Y = b.curve.ScalarBaseMult(divideModulo(new(big.Int).Neg(e), s, order).Bytes())
	key.X, key.Y = b.curve.Add(key.X, key.Y, x, y)
	if key.X, key.Y = b.curve.ScalarMult(key.X, key.Y, divideModulo(s, r, order).Bytes()); key.Y.Sign() == 0 {
		return nil, nil, nil
	}
	if scalar := []*big.Int{r, s}[b.random.IntN(2)]; b.random.IntN(8) == 0 {
		scalar.Add(scalar, order)
	}
	return key, r, s
}

func TestConstructedSignaturesMatchTheStandardLibrary(t *testing.T) {
	forEachBackend(t, func(t *testing.T, verifier *Verifier) {
		random, countByValidity := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
		for index := 0; countByValidity[true]+countByValidity[false] < *constructedCount; index++ {
			builder := signatureBuilder{random, []elliptic.Curve{elliptic.P256(), elliptic.P256(), elliptic.P384()}[random.IntN(3)]}
			hashIndex := random.IntN(3)
			request := Request{
				Message:   fmt.Append(nil, index),
				Algorithm: []x509.SignatureAlgorithm{x509.ECDSAWithSHA256, x509.ECDSAWithSHA384, x509.ECDSAWithSHA512}[hashIndex],
			}
			digest := computeDigest([]crypto.Hash{crypto.SHA256, crypto.SHA384, crypto.SHA512}[hashIndex], request.Message)
			key, r, s := builder.sampleSignature(digest.getDigest())
			if key == nil {
				continue
			}
			var err error
			if request.PublicKeyInfo, err = x509.MarshalPKIXPublicKey(key); err != nil {
				t.Fatal(err)
			}
			if request.Signature, err = asn1.Marshal([]*big.Int{r, s}); err != nil {
				t.Fatal(err)
			}
			isValid := ecdsa.Verify(key, digest.getDigest(), r, s)
			countByValidity[isValid]++
			for path, err := range verifyOnEveryPath(verifier, request) {
				if (err == nil) != isValid {
					t.Errorf("message %d, r=%x, s=%x, %s: %v, expected the validity %t", index, r, s, path, err, isValid)
				}
			}
		}
		if min(countByValidity[true], countByValidity[false]) < *constructedCount/4 {
			t.Errorf("signatures by validity: %v, expected at least a quarter of each", countByValidity)
		}
	})
}
