package sigverify

import (
	"bytes"
	"crypto/sha3"
	"fmt"
	"math/big"
	"testing"

	"heliotrope.example/mtca/internal/sigverify/adx"
	"heliotrope.example/mtca/internal/sigverify/lanes"
	"heliotrope.example/mtca/internal/testutil"
)

// expandPattern returns a number below 2^bitCount that repeats pattern, or that is its hash.
func expandPattern(pattern []byte, bitCount int, isHashed bool) *big.Int {
	size := (bitCount + 7) / 8
	encoded := sha3.SumSHAKE128(pattern, size)
	if !isHashed {
		encoded = append(bytes.Repeat(pattern, size/max(len(pattern), 1)+1), make([]byte, size)...)[:size]
	}
	encoded[0] &= 0xff >> (8*size - bitCount)
	return new(big.Int).SetBytes(encoded)
}

func makeModulus(pattern []byte, bitCount int, isHashed bool) *big.Int {
	value := expandPattern(pattern, bitCount, isHashed)
	return value.SetBit(value, bitCount-1, 1).SetBit(value, 0, 1)
}

// comparePower checks the assembly of each arithmetic that supports the modulus's size.
func comparePower(t *testing.T, modulus, base *big.Int, exponent uint) {
	expected := new(big.Int).Exp(base, big.NewInt(int64(exponent)), modulus)
	for _, selected := range listArithmetics() {
		prepared, usesAssembly := testutil.Must(newModulus(modulus, selected)).(assemblyModulus)
		if !usesAssembly {
			continue
		}
		power, isComputed := prepared.exponentiate(base.FillBytes(make([]byte, (modulus.BitLen()+7)/8)), exponent)
		if isComputed != (base.Cmp(modulus) < 0 && exponent >= 3 && exponent%2 == 1) {
			t.Fatalf("%s: modulus %x, base %x, exponent %d: exponentiate returns %t", selected, modulus, base, exponent, isComputed)
		}
		if isComputed && expected.Cmp(new(big.Int).SetBytes(power)) != 0 {
			t.Fatalf("%s: modulus %x, base %x, exponent %d: power %x, expected %x", selected, modulus, base, exponent, power, expected)
		}
	}
}

func TestEverySizeWithExtremeOperands(t *testing.T) {
	t.Parallel()
	for bitCount := 2; bitCount <= lanes.MaxModulusBits; bitCount++ {
		for _, modulus := range []*big.Int{makeModulus([]byte{0xff}, bitCount, false), makeModulus(nil, bitCount, false), makeModulus(nil, bitCount, true)} {
			largest := expandPattern([]byte{0xff}, (bitCount+7)/8*8, false)
			for _, base := range []*big.Int{new(big.Int), new(big.Int).Sub(modulus, big.NewInt(1)), modulus, largest, expandPattern(nil, bitCount-1, true)} {
				comparePower(t, modulus, base, 7)
			}
		}
	}
}

func TestRejectsUnsupportedModuli(t *testing.T) {
	for _, value := range []*big.Int{big.NewInt(-3), big.NewInt(0), big.NewInt(1), big.NewInt(4), makeModulus(nil, lanes.MaxModulusBits+1, true)} {
		_, lanesError := lanes.NewModulus(value)
		if _, adxError := adx.NewModulus(value); lanesError == nil || adxError == nil {
			t.Errorf("the modulus %x has the errors %v and %v, expected two", value, lanesError, adxError)
		}
	}
}

// FuzzExponentiate compares with math/big. Bits 0 and 1 of flags hash the patterns, and bit 2 subtracts the base from the modulus.
func FuzzExponentiate(f *testing.F) {
	for index, size := range []uint16{1024, 2047, 2048, 2078, 2079, 3072, 3326, 3327, 4096, lanes.MaxModulusBits} {
		for flags := range uint8(8) {
			f.Add([]byte{0xff}, []byte{0xff * (flags & 1)}, size-2, []uint32{3, 65537, 1<<31 - 1}[(index+int(flags))%3], flags)
		}
	}
	f.Fuzz(func(t *testing.T, modulusPattern, basePattern []byte, size uint16, exponent uint32, flags uint8) {
		bitCount := 2 + int(size)%(lanes.MaxModulusBits-1)
		modulus, base := makeModulus(modulusPattern, bitCount, flags&1 != 0), expandPattern(basePattern, bitCount, flags&2 != 0)
		if flags&4 != 0 {
			base.Sub(modulus, base).Abs(base)
		}
		comparePower(t, modulus, base, uint(exponent))
	})
}

func BenchmarkRSA(b *testing.B) {
	for _, bitCount := range []int{2048, 3072, 4096} {
		value, base := makeModulus(nil, bitCount, true), expandPattern([]byte{1}, bitCount-1, true).FillBytes(make([]byte, bitCount/8))
		for _, selected := range listArithmetics() {
			b.Run(fmt.Sprint(bitCount, "/", selected, "/prepare"), func(b *testing.B) {
				for b.Loop() {
					testutil.Must(newModulus(value, selected))
				}
			})
			b.Run(fmt.Sprint(bitCount, "/", selected, "/exponentiate"), func(b *testing.B) {
				for prepared := testutil.Must(newModulus(value, selected)); b.Loop(); {
					prepared.exponentiate(base, 65537)
				}
			})
		}
	}
}
