package ecverify

import (
	"encoding/binary"
	"math/big"
)

// scalarWordCount holds 384 bits, and the bits by which a comb or a window may extend past them.
const scalarWordCount = 7

// scalar is a signed, odd integer whose magnitude is at most the group order. Every residue has
// such a representative, because the order is odd.
type scalar struct {
	magnitude [scalarWordCount]uint64 // least significant word first
	negative  bool
}

func newScalar(magnitude *big.Int, negative bool) scalar {
	result := scalar{negative: negative}
	var encoded [8 * scalarWordCount]byte
	magnitude.FillBytes(encoded[:])
	for index := range result.magnitude {
		result.magnitude[index] = binary.BigEndian.Uint64(encoded[len(encoded)-8*(index+1):])
	}
	return result
}

func (s *scalar) getBit(position int) int {
	return int(s.magnitude[position>>6] >> (position & 63) & 1)
}

func (s *scalar) setBit(position int) {
	s.magnitude[position>>6] |= 1 << (position & 63)
}
