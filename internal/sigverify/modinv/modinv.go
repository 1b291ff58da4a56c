// Package modinv inverts numbers modulo a prime of up to 384 bits, with the division steps of D. J. Bernstein and
// B.-Y. Yang, "Fast constant-time gcd computation and modular inversion", 2019. It runs in variable time, so it is for
// public data only. Every caller checks the result of Invert by a multiplication, so no verdict depends on it.
package modinv

import (
	"math/big"
	"math/bits"
)

const (
	digitBits = 30
	digitMask = 1<<digitBits - 1
	// maxDigitCount leaves 6 bits for the growth in Invert's at most 38 rounds.
	maxDigitCount = 13
)

// signedNumber has digits in [0, 2^30), least significant first, except that the last one in use is signed.
type signedNumber [maxDigitCount]int64

// transition is 2^30 times the matrix of 30 division steps. The magnitudes in a row sum to at most 2^30.
type transition struct{ u, v, q, r int64 }

// Modulus is an odd prime m.
type Modulus struct {
	digits     signedNumber
	digitCount int
	// negatedInverse is -1/m modulo 2^30.
	negatedInverse int64
}

// NewModulus keeps no reference to prime.
func NewModulus(prime *big.Int) *Modulus {
	m := &Modulus{digitCount: prime.BitLen()/digitBits + 1}
	convertLimbs(m.digits[:], digitBits, prime.Bits(), bits.UintSize)
	m.negatedInverse = int64(ComputeNegatedInverse(uint64(m.digits[0])) & digitMask)
	return m
}

// ComputeNegatedInverse returns -1/odd modulo 2^64, for Montgomery reduction. An odd number is its own inverse modulo 8,
// and each of Newton's iterations doubles the number of correct bits.
func ComputeNegatedInverse(odd uint64) uint64 {
	inverse := odd
	for range 5 {
		inverse *= 2 - odd*inverse
	}
	return -inverse
}

// convertLimbs copies the bits of source to destination. Each has the least significant limb first.
func convertLimbs[D, S ~int64 | ~uint64 | ~uint](destination []D, destinationBits int, source []S, sourceBits int) {
	index, shift := 0, 0
	for position := range destination {
		var limb uint64
		for filled := 0; filled < destinationBits && index < len(source); {
			limb |= uint64(source[index]) >> (shift & 63) << (filled & 63)
			count := min(sourceBits-shift, destinationBits-filled)
			if filled, shift = filled+count, shift+count; shift == sourceBits {
				index, shift = index+1, 0
			}
		}
		destination[position] = D(limb & (1<<destinationBits - 1))
	}
}

// Invert sets inverse to 1/value modulo m for 0 < value < m, and to some number below m for 0 and m. Both have
// limbBits bits in each limb, the least significant limb first.
func Invert[L ~uint64 | ~uint](m *Modulus, inverse, value []L, limbBits int) {
	var digits signedNumber
	convertLimbs(digits[:m.digitCount], digitBits, value, limbBits)
	digits = m.invertDigits(&digits)
	convertLimbs(inverse, limbBits, digits[:m.digitCount], digitBits)
}

func (m *Modulus) invertDigits(value *signedNumber) signedNumber {
	count, negatedInverse, modulus := m.digitCount, m.negatedInverse, &m.digits
	// Invariants: a = x*value and b = y*value modulo m, and a is odd. |x| and |y| grow by at most m/2 in a round.
	a, b, x, y := *modulus, *value, signedNumber{}, signedNumber{1}
	for delta := int64(1); b[0] != 0 || b != (signedNumber{}); {
		var t transition
		t, delta = computeTransition(delta, a[0], b[0])
		t.applyExactly(a[:count], b[:count])
		t.applyModulo(x[:count], y[:count], modulus[:count], negatedInverse)
	}
	if a[count-1] < 0 { // a is the greatest common divisor or its negation.
		combineDigits(x[:count], -1, modulus[:count], 0)
	}
	for x[count-1] >= 0 {
		combineDigits(x[:count], 1, modulus[:count], -1)
	}
	for x[count-1] < 0 {
		combineDigits(x[:count], 1, modulus[:count], 1)
	}
	return x
}

// computeTransition makes 30 division steps on the low digits of a and b.
func computeTransition(delta, a, b int64) (_ transition, nextDelta int64) {
	var u, v, q, r int64 = 1, 0, 0, 1
	for remaining := int64(digitBits); ; {
		zeroCount := int64(bits.TrailingZeros64(uint64(b|1<<(remaining&63)))) & 63
		b, u, v = b>>zeroCount, u<<zeroCount, v<<zeroCount
		delta, remaining = delta+zeroCount, remaining-zeroCount
		if remaining == 0 {
			return transition{u, v, q, r}, delta
		}
		if delta > 0 {
			delta, a, b, u, v, q, r = -delta, b, -a, q, r, -u, -v
		}
		// The next 1-delta steps exchange nothing, so one multiple of a does up to 6. a(a²-2) is -1/a modulo 2^6.
		factor := b * a * (a*a - 2) & (1<<(min(1-delta, remaining, 6)&63) - 1)
		b, q, r = b+factor*a, q+factor*u, r+factor*v
	}
}

// applyExactly multiplies (a, b) by the matrix and divides by 2^30, which leaves no remainder.
func (t transition) applyExactly(a, b []int64) {
	b = b[:len(a)]
	aCarry, bCarry := (t.u*a[0]+t.v*b[0])>>digitBits, (t.q*a[0]+t.r*b[0])>>digitBits
	for index := 1; index < len(a); index++ {
		aSum, bSum := t.u*a[index]+t.v*b[index]+aCarry, t.q*a[index]+t.r*b[index]+bCarry
		a[index-1], b[index-1], aCarry, bCarry = aSum&digitMask, bSum&digitMask, aSum>>digitBits, bSum>>digitBits
	}
	a[len(a)-1], b[len(a)-1] = aCarry, bCarry
}

// applyModulo is applyExactly after the addition of the smallest multiples of modulus that leave no remainder.
func (t transition) applyModulo(x, y, modulus []int64, negatedInverse int64) {
	const unusedBits = 64 - digitBits
	y, modulus = y[:len(x)], modulus[:len(x)]
	xSum, ySum := t.u*x[0]+t.v*y[0], t.q*x[0]+t.r*y[0]
	xFactor, yFactor := xSum*negatedInverse<<unusedBits>>unusedBits, ySum*negatedInverse<<unusedBits>>unusedBits
	xSum, ySum = xSum+xFactor*modulus[0], ySum+yFactor*modulus[0]
	for index := 1; index < len(x); index++ {
		xSum = t.u*x[index] + t.v*y[index] + xFactor*modulus[index] + xSum>>digitBits
		ySum = t.q*x[index] + t.r*y[index] + yFactor*modulus[index] + ySum>>digitBits
		x[index-1], y[index-1] = xSum&digitMask, ySum&digitMask
	}
	x[len(x)-1], y[len(x)-1] = xSum>>digitBits, ySum>>digitBits
}

// combineDigits sets x to xFactor*x + yFactor*y.
func combineDigits(x []int64, xFactor int64, y []int64, yFactor int64) {
	var sum int64
	for index := range x {
		sum = xFactor*x[index] + yFactor*y[index] + sum>>digitBits
		x[index] = sum & digitMask
	}
	x[len(x)-1] = sum
}
