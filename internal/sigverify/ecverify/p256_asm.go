//go:build !purego && (amd64 || arm64)

package ecverify

import (
	"crypto/elliptic"
	_ "unsafe" // for go:linkname

	"filippo.io/nistec"

	"heliotrope.example/mtca/internal/sigverify/adx"
)

// This file links to the unexported routines behind nistec.P256Point. The exported Add is complete
// and constant-time, so it also computes a doubling and cannot take an affine operand, which makes it
// twice as slow (journal/signature-verification.md). The build tag purego selects the exported API.
// After an upgrade of nistec, compare these declarations with its p256_asm.go; a removed routine
// fails to link, and a changed one fails the tests.

// These have the layouts and the Montgomery domain of nistec's types.
type (
	p256Element = [4]uint64
	p256Point   = adx.Point[p256Element]
	p256Entry   = adx.AffinePoint[p256Element]
)

//go:linkname p256Mul filippo.io/nistec.p256Mul
//go:noescape
func p256Mul(product, a, b *p256Element)

//go:linkname p256NegCond filippo.io/nistec.p256NegCond
//go:noescape
func p256NegCond(a *p256Element, negate int)

//go:linkname p256PointDoubleAsm filippo.io/nistec.p256PointDoubleAsm
//go:noescape
func p256PointDoubleAsm(double, a *p256Point)

// In both additions the result's z is a multiple of each operand's z and of the difference of their
// x-coordinates, and in a doubling it is a multiple of the operand's z. So an exceptional case makes
// z zero, and it stays zero, as the interface arithmetic requires.

//go:linkname p256PointAddAsm filippo.io/nistec.p256PointAddAsm
//go:noescape
func p256PointAddAsm(sum, a, b *p256Point) (wereEqual int)

//go:linkname p256PointAddAffineAsm filippo.io/nistec.p256PointAddAffineAsm
//go:noescape
func p256PointAddAffineAsm(sum, a *p256Point, b *p256Entry, negateB, useB, useA int)

func newLibraryP256Arithmetic() arithmetic[p256Point, p256Entry] {
	return newJacobianArithmetic(elliptic.P256(), adx.Curve[p256Element]{
		Multiply: p256Mul,
		Negate:   func(a *p256Element) { p256NegCond(a, 1) },
		DoublePoint: func(point *p256Point, count int) {
			for range count {
				p256PointDoubleAsm(point, point)
			}
		},
		AddPoint:       func(point, operand *p256Point) { p256PointAddAsm(point, point, operand) },
		AddAffinePoint: func(point *p256Point, operand *p256Entry) { p256PointAddAffineAsm(point, point, operand, 0, 1, 1) },
	}, nistec.NewP256Point)
}
