//go:build !purego && (amd64 || arm64)

package ecverify

import (
	"encoding/binary"
	"math/big"
	"unsafe"

	"filippo.io/nistec"
)

// This file links to the unexported routines behind nistec.P256Point. The exported Add is complete
// and constant-time, so it also computes a doubling and cannot take an affine operand, which makes it
// twice as slow (journal/signature-verification.md). The build tag purego selects the exported API.
// After an upgrade of nistec, compare these declarations with its p256_asm.go; a removed routine
// fails to link, and a changed one fails the tests.

// p256Element is a fully reduced field element in the Montgomery domain, least significant word first.
type p256Element [4]uint64

// p256Point has Jacobian coordinates and the layout of nistec.P256Point.
type p256Point struct{ x, y, z p256Element }

// p256Entry has affine coordinates.
type p256Entry struct{ x, y p256Element }

//go:linkname p256Mul filippo.io/nistec.p256Mul
//go:noescape
func p256Mul(product, a, b *p256Element)

//go:linkname p256Sqr filippo.io/nistec.p256Sqr
//go:noescape
func p256Sqr(square, a *p256Element, repeatCount int)

//go:linkname p256Inverse filippo.io/nistec.p256Inverse
//go:noescape
func p256Inverse(inverse, a *p256Element)

//go:linkname p256FromMont filippo.io/nistec.p256FromMont
//go:noescape
func p256FromMont(plain, a *p256Element)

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

// The conversion in asP256Point needs equal sizes; otherwise this index does not compile.
var _ = [1]struct{}{}[unsafe.Sizeof(p256Point{})-unsafe.Sizeof(nistec.P256Point{})]

func asP256Point(point *nistec.P256Point) *p256Point { return (*p256Point)(unsafe.Pointer(point)) }

type p256Arithmetic struct{ one p256Element }

func newP256Arithmetic() arithmetic[p256Point, p256Entry] {
	return &p256Arithmetic{one: asP256Point(nistec.NewP256Point().SetGenerator()).z}
}

func (*p256Arithmetic) parsePoint(point *p256Point, encoded []byte) error {
	parsed, err := nistec.NewP256Point().SetBytes(encoded)
	if err == nil {
		*point = *asP256Point(parsed)
	}
	return err
}

func (*p256Arithmetic) set(point, source *p256Point) { *point = *source }

func (*p256Arithmetic) double(point *p256Point) { p256PointDoubleAsm(point, point) }

func (*p256Arithmetic) negate(point *p256Point) { p256NegCond(&point.y, 1) }

func (*p256Arithmetic) add(sum, a, b *p256Point) { p256PointAddAsm(sum, a, b) }

// makeEntries converts points to affine coordinates with one inversion (Montgomery's trick).
func (c *p256Arithmetic) makeEntries(points []p256Point) []p256Entry {
	entries := make([]p256Entry, len(points))
	product := c.one
	for index := range points {
		entries[index].x = product // of the z-coordinates before index
		p256Mul(&product, &product, &points[index].z)
	}
	var inverse, zInverse, scale p256Element
	p256Inverse(&inverse, &product)
	for index := len(points) - 1; index >= 0; index-- {
		point, entry := &points[index], &entries[index]
		p256Mul(&zInverse, &inverse, &entry.x)
		p256Mul(&inverse, &inverse, &point.z)
		p256Sqr(&scale, &zInverse, 1)
		p256Mul(&entry.x, &point.x, &scale)
		p256Mul(&scale, &scale, &zInverse)
		p256Mul(&entry.y, &point.y, &scale)
	}
	return entries
}

func (*p256Arithmetic) getEntrySize() int { return int(unsafe.Sizeof(p256Entry{})) }

func (c *p256Arithmetic) setEntry(point *p256Point, entry *p256Entry, negative bool) {
	if *point = (p256Point{entry.x, entry.y, c.one}); negative {
		c.negate(point)
	}
}

func (*p256Arithmetic) addEntry(point *p256Point, entry *p256Entry, negative bool) {
	negateEntry := 0
	if negative {
		negateEntry = 1
	}
	p256PointAddAffineAsm(point, point, entry, negateEntry, 1, 1)
}

func (*p256Arithmetic) isInfinity(point *p256Point) bool { return point.z == p256Element{} }

// hasX compares X with x·Z², which needs no inversion. Both sides are outside the Montgomery domain.
func (*p256Arithmetic) hasX(point *p256Point, x *big.Int) bool {
	var encoded [32]byte
	x.FillBytes(encoded[:])
	var expected, zSquared, actual p256Element
	for index := range expected {
		expected[index] = binary.BigEndian.Uint64(encoded[24-8*index:])
	}
	p256Sqr(&zSquared, &point.z, 1)
	p256Mul(&expected, &expected, &zSquared)
	p256FromMont(&actual, &point.x)
	return actual == expected
}
