package modinv

import (
	"crypto/elliptic"
	"math/big"
	"math/bits"
	"testing"
)

func FuzzInvert(f *testing.F) {
	for _, seed := range []string{"", "\x01", "\x02", "\x80\x00\x00\x00\x00\x00\x00\x00\x00", "a number that is longer than the order of the larger curve"} {
		f.Add([]byte(seed), false)
		f.Add([]byte(seed), true)
	}
	f.Fuzz(func(t *testing.T, encoded []byte, isNegated bool) {
		for _, prime := range []*big.Int{elliptic.P256().Params().N, elliptic.P384().Params().N, elliptic.P384().Params().P} {
			value := new(big.Int).SetBytes(encoded)
			if value.Mod(value, prime); isNegated {
				value.Sub(prime, value)
			}
			words := make([]big.Word, len(prime.Bits()))
			Invert(NewModulus(prime), words, value.Bits(), bits.UintSize)
			actual, expected := new(big.Int).SetBits(words), new(big.Int).ModInverse(value, prime)
			if actual.Cmp(prime) >= 0 || expected != nil && actual.Cmp(expected) != 0 {
				t.Errorf("the inverse of %x modulo %x is %x, expected %x", value, prime, actual, expected)
			}
		}
	})
}
