package adx

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"math/bits"
	"slices"
	"sync"

	"heliotrope.example/mtca/internal/sigverify/modinv"
)

const (
	blockWords, blockBytes, blockBits = 8, 64, 512
	maxBlockCount                     = 8

	// MaxModulusBits is the size of the largest Modulus.
	MaxModulusBits = maxBlockCount * blockBits
)

// block has its least significant word first, and so has a slice of blocks.
type block [blockWords]uint64

// Modulus is an odd number m > 1 below R = 2^(512 len(blocks)). It is safe for concurrent use.
type Modulus struct {
	value          *big.Int
	blocks         []block
	negatedInverse uint64 // -1/m modulo 2^64
}

// NewModulus keeps value, which must not change.
func NewModulus(value *big.Int) (*Modulus, error) {
	size := value.BitLen()
	if value.Sign() <= 0 || value.Bit(0) == 0 || size < 2 || size > MaxModulusBits {
		return nil, fmt.Errorf("the modulus has %d bits, expected a positive, odd number of 2 to %d bits", size, MaxModulusBits)
	}
	m := &Modulus{value: value, blocks: make([]block, (size+blockBits-1)/blockBits)}
	copyToBlocks(m.blocks, value)
	m.negatedInverse = modinv.ComputeNegatedInverse(m.blocks[0][0])
	return m, nil
}

// copyToBlocks requires that value fits. A big.Word has 64 bits wherever IsSupported.
func copyToBlocks(blocks []block, value *big.Int) {
	clear(blocks)
	for index, word := range value.Bits() {
		blocks[index/blockWords][index%blockWords] = uint64(word)
	}
}

type powerWorkspace struct {
	product                     [2 * maxBlockCount]block
	base, montgomeryBase, power [maxBlockCount]block
	number, shifted, quotient   big.Int
}

var powerWorkspaces = sync.Pool{New: func() any { return new(powerWorkspace) }}

// Exponentiate sets power to base^exponent modulo m. Both are big-endian and have the modulus's size in bytes.
// It fails if a size differs, if base is not less than m, or if exponent is even or less than 3.
func (m *Modulus) Exponentiate(power, base []byte, exponent uint) bool {
	if size := (m.value.BitLen() + 7) / 8; len(power) != size || len(base) != size || exponent < 3 || exponent%2 == 0 {
		return false
	}
	w := powerWorkspaces.Get().(*powerWorkspace)
	defer powerWorkspaces.Put(w)
	if w.number.SetBytes(base).Cmp(m.value) >= 0 {
		return false
	}
	count := len(m.blocks)
	product, result := w.product[:2*count], w.power[:count]
	copyToBlocks(w.base[:count], &w.number)
	// This division costs about as much as a multiplication by R², and a new key needs no R².
	w.quotient.QuoRem(w.shifted.Lsh(&w.number, uint(count*blockBits)), m.value, &w.number)
	copyToBlocks(w.montgomeryBase[:count], &w.number)
	copy(result, w.montgomeryBase[:count])
	for bit := bits.Len(exponent) - 2; bit >= 0; bit-- {
		square(product, result)
		m.reduce(result, product)
		if bit > 0 && exponent>>bit&1 == 1 {
			multiply(product, result, w.montgomeryBase[:count])
			m.reduce(result, product)
		}
	}
	// This is for the exponent's last bit, and also leaves the Montgomery domain. base is below m, so the result is below 2m.
	multiply(product, result, w.base[:count])
	m.reduce(result, product)
	if difference := product[:count]; !subtract(difference, result, m.blocks) {
		result = difference
	}
	encodeBlocks(power, result)
	return true
}

// multiply requires factors of equal length, and a product of twice that.
func multiply(product, a, b []block) {
	clear(product[:len(a)])
	for index := range b {
		multiplyBlock(&product[index], &a[0], len(a), &b[index])
	}
}

// square computes each product of two different words once.
func square(product, a []block) {
	clear(product[:len(a)])
	for index := range a {
		multiplyPairs(&product[2*index], &a[index], len(a)-index-1)
	}
	finishSquare(&product[0], &a[0], len(a))
}

// reduce overwrites product, and sets result to a number below R that is product/R modulo m. For some q < R it computes
// (product + q*m) / R, which is below R + m, and subtracts m unless that fits.
func (m *Modulus) reduce(result, product []block) {
	var carry uint64
	for index := range m.blocks {
		carry = reduceBlock(&product[index], &m.blocks[0], len(m.blocks)-1, m.negatedInverse, carry)
	}
	if high := product[len(m.blocks):]; carry == 0 {
		copy(result, high)
	} else {
		subtract(result, high, m.blocks)
	}
}

// subtract sets difference to a - b modulo R.
func subtract(difference, a, b []block) (isNegative bool) {
	var borrow uint64
	for index := range difference {
		d, x, y := &difference[index], &a[index], &b[index]
		for word := range d {
			d[word], borrow = bits.Sub64(x[word], y[word], borrow)
		}
	}
	return borrow == 1
}

// encodeBlocks writes the low bytes of blocks in big-endian order.
func encodeBlocks(encoded []byte, blocks []block) {
	var buffer [maxBlockCount * blockBytes]byte
	full := buffer[:0]
	for _, b := range slices.Backward(blocks) {
		for _, word := range slices.Backward(b[:]) {
			full = binary.BigEndian.AppendUint64(full, word)
		}
	}
	copy(encoded, full[len(full)-len(encoded):])
}
