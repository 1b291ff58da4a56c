package ecverify

// scalarWordCount holds 384 bits, the bits by which a comb or a window may extend past them, and a word for getBits.
const scalarWordCount = 8

// scalar is a signed, odd integer whose magnitude is at most the group order. Every residue has
// such a representative, because the order is odd.
type scalar struct {
	magnitude [scalarWordCount]uint64 // least significant word first
	negative  bool
}

// getBits returns the 64 bits from position on.
func (s *scalar) getBits(position int) uint64 {
	index, shift := position>>6, position&63
	return s.magnitude[index]>>shift | s.magnitude[index+1]<<1<<(63-shift)
}

// gatherBits returns 4 fields of 16 bits. For j < count, bit j of field i is the scalar's bit position + j*stride + i.
func (s *scalar) gatherBits(position, stride, count int) (packed uint64) {
	for index := count - 1; index >= 0; index-- {
		// The product has copies of the 4 bits at multiples of 15, so bit i of copy i is at 16i.
		packed = packed<<1 | s.getBits(position+index*stride)&15*(1|1<<15|1<<30|1<<45)&(1|1<<16|1<<32|1<<48)
	}
	return packed
}

func (s *scalar) setBit(position int) {
	s.magnitude[position>>6] |= 1 << (position & 63)
}
