package ecverify

import (
	"bytes"
	"crypto/elliptic"
	"math/big"
	"testing"
)

// FuzzMultiplyModuloOrder compares with math/big. b is subtracted from the order, so that short inputs reach large values.
func FuzzMultiplyModuloOrder(f *testing.F) {
	seeds := [][]byte{{}, {1}, {2}, bytes.Repeat([]byte{0xff}, 8), bytes.Repeat([]byte{0xff}, maxByteSize), bytes.Repeat([]byte{0xc5, 0}, maxByteSize)}
	for _, a := range seeds {
		for _, b := range seeds {
			f.Add(a, b)
		}
	}
	f.Fuzz(func(t *testing.T, aBytes, bBytes []byte) {
		for _, order := range []*big.Int{elliptic.P256().Params().N, elliptic.P384().Params().N} {
			r := new(big.Int).Lsh(big.NewInt(1), uint(order.BitLen()))
			a, b := new(big.Int).SetBytes(aBytes), new(big.Int).SetBytes(bBytes)
			a.Mod(a, r)
			b.Neg(b).Mod(b, order)
			expected := new(big.Int).ModInverse(r, order)
			expected.Mul(expected, a).Mul(expected, b).Mod(expected, order)
			if actual := newGroupOrder(order).multiply(new(decodeInteger(a.Bytes())), new(decodeInteger(b.Bytes()))); actual != decodeInteger(expected.Bytes()) {
				t.Errorf("%x times %x modulo %x is %x, expected %x", a, b, order, actual, expected)
			}
		}
	})
}
