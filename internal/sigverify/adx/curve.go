// Package adx has the point arithmetic of P-256 and P-384, and RSA's public operation, for amd64 processors with BMI2 and
// ADX. It runs in variable time, so it is for public data only.
package adx

//go:generate go run ../generator adx

// Element is a number below a curve's prime p, in the Montgomery domain unless stated, with the least significant word first.
type Element interface{ [4]uint64 | [6]uint64 }

// AffinePoint is a finite point.
type AffinePoint[E Element] struct{ X, Y E }

// Point has Jacobian coordinates: it is (X/Z², Y/Z³).
type Point[E Element] struct{ X, Y, Z E }

// Curve holds the arithmetic of one curve.
type Curve[E Element] struct {
	// Multiply sets result to a*b/R modulo p, where R is 2^64 to the number of words. result may be a or b.
	Multiply func(result, a, b *E)
	Negate   func(a *E)
	// DoublePoint doubles p count > 0 times. The group's order is odd, so no finite point is exceptional.
	DoublePoint func(p *Point[E], count int)
	// The additions add operand, which must not alias p, to p.
	//
	// They are incomplete. But the result's Z is the product of both operands' Z and of a multiple of the difference of their
	// x-coordinates, and in a doubling it is a multiple of Z. So equal or opposite operands make Z zero, and it stays
	// zero in every point computed from the result. Any other result is correct.
	AddPoint       func(p, operand *Point[E])
	AddAffinePoint func(p *Point[E], operand *AffinePoint[E])
}
