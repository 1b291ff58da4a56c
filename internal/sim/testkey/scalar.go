package testkey

import (
	"encoding/binary"
	"math/big"
	"math/bits"
)

const maxScalarWordCount = 6

// scalar is a number of up to 384 bits, least significant word first.
type scalar [maxScalarWordCount]uint64

// parseScalar reads big-endian data whose length is a multiple of 8.
func parseScalar(data []byte) (result scalar) {
	for index := range len(data) / 8 {
		result[index] = binary.BigEndian.Uint64(data[len(data)-8*index-8:])
	}
	return result
}

func convertScalar(number *big.Int) scalar {
	return parseScalar(number.FillBytes(make([]byte, 8*maxScalarWordCount)))
}

// appendInteger appends s as an ASN.1 INTEGER.
func (s scalar) appendInteger(der []byte) []byte {
	content := make([]byte, 1, 1+8*maxScalarWordCount)
	for index := range s {
		content = binary.BigEndian.AppendUint64(content, s[len(s)-1-index])
	}
	for len(content) > 1 && content[0] == 0 && content[1] < 0x80 {
		content = content[1:]
	}
	return append(append(der, tagInteger, byte(len(content))), content...)
}

// scalarField computes modulo the order of a curve without the allocations and divisions of math/big. Its radix is 2^384.
type scalarField struct {
	order          scalar
	negatedInverse uint64 // of order, modulo 2^64
}

func newScalarField(order *big.Int) scalarField {
	converted := convertScalar(order)
	return scalarField{converted, -invertWord(converted[0])}
}

// invertWord returns the inverse of an odd number modulo 2^64. Each of Newton's steps doubles the correct bits.
func invertWord(odd uint64) uint64 {
	inverse := odd
	for range 5 {
		inverse *= 2 - odd*inverse
	}
	return inverse
}

// addScalars requires both operands below the order.
func (f *scalarField) addScalars(left, right scalar) scalar {
	var carry uint64
	for index := range left {
		left[index], carry = bits.Add64(left[index], right[index], carry)
	}
	return f.reduceOnce(left, carry)
}

// multiplyScalars returns left*right/2^384 (Montgomery multiplication). left must be below the order.
func (f *scalarField) multiplyScalars(left, right *scalar) scalar {
	var sum [2 * maxScalarWordCount]uint64
	var overflow uint64
	for index, word := range right {
		window := (*scalar)(sum[index:])
		first := window.addMultiple(left, word)
		second := window.addMultiple(&f.order, window[0]*f.negatedInverse)
		sum[index+maxScalarWordCount], overflow = bits.Add64(first, second, overflow)
	}
	return f.reduceOnce(scalar(sum[maxScalarWordCount:]), overflow)
}

// addMultiple adds other*factor to s, and returns the word that overflows.
func (s *scalar) addMultiple(other *scalar, factor uint64) (overflow uint64) {
	for index, word := range other {
		high, low := bits.Mul64(word, factor)
		low, carry := bits.Add64(low, s[index], 0)
		high += carry
		s[index], carry = bits.Add64(low, overflow, 0)
		overflow = high + carry
	}
	return overflow
}

// reduceOnce reduces overflow*2^384 + value, which is below twice the order.
func (f *scalarField) reduceOnce(value scalar, overflow uint64) scalar {
	var difference scalar
	var borrow uint64
	for index := range value {
		difference[index], borrow = bits.Sub64(value[index], f.order[index], borrow)
	}
	if borrow > overflow {
		return value
	}
	return difference
}
