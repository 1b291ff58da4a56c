package ecverify

const (
	windowWidth      = 5
	oddMultipleCount = 1 << (windowWidth - 2)
	maxDigitCount    = 384 + windowWidth
)

// sumWithoutTable is computeSum for a key that has no comb. It multiplies point by the width-5
// non-adjacent form of factor, in which one digit in six is not zero.
func (c *curve[P, T]) sumWithoutTable(w *workspace[P, T], point *P, factor scalar) {
	// w.multiples[i] is 2*(i-oddMultipleCount)+1 times point.
	twice := &w.sum
	c.set(twice, point)
	c.set(&w.multiples[oddMultipleCount], point)
	c.double(twice, 1)
	for index := oddMultipleCount; index < len(w.multiples); index++ {
		if index > oddMultipleCount {
			c.set(&w.multiples[index], &w.multiples[index-1])
			c.add(&w.multiples[index], twice)
		}
		opposite := &w.multiples[len(w.multiples)-1-index]
		c.set(opposite, &w.multiples[index])
		c.negate(opposite)
	}

	digits := computeWindowDigits(&factor, 8*c.byteSize)
	for position, previous := len(digits)-1, 0; position >= 0; position-- {
		if digits[position] == 0 && position >= c.generator.spacing {
			continue
		}
		if w.hasSum {
			c.double(&w.sum, previous-position)
		}
		previous = position
		if digit := digits[position]; digit != 0 {
			if multiple := &w.multiples[oddMultipleCount+digit>>1]; w.hasSum {
				c.add(&w.sum, multiple)
			} else {
				c.set(&w.sum, multiple)
				w.hasSum = true
			}
		}
		c.addTerms(w, c.generator, &w.generatorTerms, position)
	}
}

// computeWindowDigits returns digits, each zero or odd from -15 to 15, whose sum of digit * 2^position
// is factor.
func computeWindowDigits(factor *scalar, bitCount int) (digits [maxDigitCount]int8) {
	carry := 0
	for position := 0; position < bitCount || carry != 0; {
		bits := factor.getBits(position)
		if int(bits&1) == carry {
			position++
			continue
		}
		window := carry + int(bits&(1<<windowWidth-1))
		carry = window >> (windowWidth - 1)
		if digits[position] = int8(window - carry<<windowWidth); factor.negative {
			digits[position] = -digits[position]
		}
		position += windowWidth
	}
	return digits
}
