package ecverify

import (
	"bytes"
	"encoding/binary"
	"math/big"
	"math/bits"

	"heliotrope.example/mtca/internal/sigverify/modinv"
)

// integer has its least significant word first.
type integer [maxByteSize / 8]uint64

// decodeInteger requires at most maxByteSize bytes, which are big-endian.
func decodeInteger(encoded []byte) (value integer) {
	var padded [maxByteSize]byte
	copy(padded[maxByteSize-len(encoded):], encoded)
	for index := range value {
		value[index] = binary.BigEndian.Uint64(padded[maxByteSize-8*(index+1):])
	}
	return value
}

// subtractIntegers returns a - b modulo 2^384.
func subtractIntegers(a, b *integer) (difference integer, isNegative bool) {
	var borrow uint64
	for index := range difference {
		difference[index], borrow = bits.Sub64(a[index], b[index], borrow)
	}
	return difference, borrow == 1
}

func isLess(a, b *integer) bool {
	_, isNegative := subtractIntegers(a, b)
	return isNegative
}

// groupOrder computes modulo a curve's order n, which fills wordCount words. R is 2^(64 wordCount).
type groupOrder struct {
	value, rSquared integer
	negatedInverse  uint64 // -1/n modulo 2^64
	wordCount       int
	inverter        *modinv.Modulus
}

func newGroupOrder(order *big.Int) *groupOrder {
	rSquared := new(big.Int).Lsh(big.NewInt(1), uint(2*order.BitLen()))
	return &groupOrder{
		value: decodeInteger(order.Bytes()), rSquared: decodeInteger(rSquared.Mod(rSquared, order).Bytes()),
		negatedInverse: modinv.ComputeNegatedInverse(decodeInteger(order.Bytes())[0]), wordCount: order.BitLen() / 64, inverter: modinv.NewModulus(order),
	}
}

// decodeScalar accepts the numbers from 1 to n-1.
func (o *groupOrder) decodeScalar(encoded []byte) (value integer, isInRange bool) {
	if encoded = bytes.TrimLeft(encoded, "\x00"); len(encoded) == 0 || len(encoded) > 8*o.wordCount {
		return integer{}, false
	}
	value = decodeInteger(encoded)
	return value, isLess(&value, &o.value)
}

// multiply returns a*b/R modulo n, for a < R and b < n. Before the final subtraction, (a*b + q*n) / R is below 2n for q < R.
func (o *groupOrder) multiply(a, b *integer) (result integer) {
	var product [2 * len(integer{})]uint64
	count := o.wordCount
	for index, word := range a[:count] {
		product[index+count] = addMultiple(product[index:], b[:count], word)
	}
	var carry uint64
	for index := range count {
		high := addMultiple(product[index:], o.value[:count], product[index]*o.negatedInverse)
		product[index+count], carry = bits.Add64(product[index+count], high, carry)
	}
	copy(result[:], product[count:2*count])
	if difference, isNegative := subtractIntegers(&result, &o.value); carry == 1 || !isNegative {
		result = integer{}
		copy(result[:], difference[:count])
	}
	return result
}

// addMultiple adds factor*words to as many words of sum, and returns the carry.
func addMultiple(sum, words []uint64, factor uint64) (carry uint64) {
	sum = sum[:len(words)]
	for index, word := range words {
		high, low := bits.Mul64(word, factor)
		low, lowCarry := bits.Add64(low, carry, 0)
		high, _ = bits.Add64(high, 0, lowCarry)
		sum[index], lowCarry = bits.Add64(sum[index], low, 0)
		carry, _ = bits.Add64(high, 0, lowCarry)
	}
	return carry
}

// divideScalars returns digest/s and r/s, for digest < R. isInverted confirms that s/s is 1.
func (o *groupOrder) divideScalars(digest, r, s *integer) (u1, u2 scalar, isInverted bool) {
	var inverse integer
	modinv.Invert(o.inverter, inverse[:o.wordCount], s[:o.wordCount], 64)
	inverse = o.multiply(&inverse, &o.rSquared)
	return o.newScalar(o.multiply(digest, &inverse)), o.newScalar(o.multiply(r, &inverse)), o.multiply(s, &inverse) == integer{1}
}

// newScalar requires residue < n.
func (o *groupOrder) newScalar(residue integer) (result scalar) {
	if result.negative = residue[0]%2 == 0; result.negative {
		residue, _ = subtractIntegers(&o.value, &residue)
	}
	copy(result.magnitude[:], residue[:])
	return result
}
