package ecverify

import (
	"crypto/elliptic"
	"encoding/binary"
	"math/big"

	"heliotrope.example/mtca/internal/sigverify/adx"
)

// jacobianArithmetic builds on the assembly of package adx or of nistec. Table entries have affine coordinates.
type jacobianArithmetic[E adx.Element] struct {
	adx.Curve[E]
	prime        *big.Int
	checkOnCurve func(encoded []byte) error
	// These are 0, R, R² and R³ modulo the prime.
	zero, one, rSquared, rCubed E
}

func newJacobianArithmetic[E adx.Element, P nistPoint[P]](standard elliptic.Curve, operations adx.Curve[E], newPoint func() P) arithmetic[adx.Point[E], adx.AffinePoint[E]] {
	c := &jacobianArithmetic[E]{Curve: operations, prime: standard.Params().P, checkOnCurve: func(encoded []byte) error {
		_, err := newPoint().SetBytes(encoded)
		return err
	}}
	for index, power := range []*E{&c.one, &c.rSquared, &c.rCubed} {
		value := new(big.Int).Lsh(big.NewInt(1), uint((index+1)*c.prime.BitLen()))
		*power = decodeElement[E](value.Mod(value, c.prime).Bytes())
	}
	return c
}

// convertElement requires that value fits.
func convertElement[E adx.Element](value integer) (element E) {
	for index := range len(element) {
		element[index] = value[index]
	}
	return element
}

func decodeElement[E adx.Element](encoded []byte) E { return convertElement[E](decodeInteger(encoded)) }

func (c *jacobianArithmetic[E]) parsePoint(point *adx.Point[E], encoded []byte) error {
	if err := c.checkOnCurve(encoded); err != nil { // It also rejects coordinates that are not below the prime.
		return err
	}
	size := len(encoded) / 2
	*point = adx.Point[E]{X: decodeElement[E](encoded[1 : 1+size]), Y: decodeElement[E](encoded[1+size:]), Z: c.one}
	c.Multiply(&point.X, &point.X, &c.rSquared)
	c.Multiply(&point.Y, &point.Y, &c.rSquared)
	return nil
}

func (*jacobianArithmetic[E]) set(point, source *adx.Point[E]) { *point = *source }

func (c *jacobianArithmetic[E]) double(point *adx.Point[E], count int) { c.DoublePoint(point, count) }

func (c *jacobianArithmetic[E]) negate(point *adx.Point[E]) { c.Negate(&point.Y) }

func (c *jacobianArithmetic[E]) add(point, operand *adx.Point[E]) { c.AddPoint(point, operand) }

// makeEntries converts points to affine coordinates with one inversion (Montgomery's trick).
func (c *jacobianArithmetic[E]) makeEntries(points []adx.Point[E]) []adx.AffinePoint[E] {
	entries := make([]adx.AffinePoint[E], len(points))
	t := &struct{ product, zInverse, scale E }{product: c.one}
	for index := range points {
		entries[index].X = t.product // of the z-coordinates before index
		c.Multiply(&t.product, &t.product, &points[index].Z)
	}
	c.invert(&t.product)
	for index := len(points) - 1; index >= 0; index-- {
		point, entry := &points[index], &entries[index]
		c.Multiply(&t.zInverse, &t.product, &entry.X)
		c.Multiply(&t.product, &t.product, &point.Z)
		c.Multiply(&t.scale, &t.zInverse, &t.zInverse)
		c.Multiply(&entry.Y, &point.Y, &t.zInverse)
		c.Multiply(&entry.X, &point.X, &t.scale)
		c.Multiply(&entry.Y, &entry.Y, &t.scale)
	}
	return entries
}

// invert requires a nonzero element.
func (c *jacobianArithmetic[E]) invert(element *E) {
	var encoded []byte
	for index := len(*element) - 1; index >= 0; index-- {
		encoded = binary.BigEndian.AppendUint64(encoded, (*element)[index])
	}
	*element = decodeElement[E](new(big.Int).ModInverse(new(big.Int).SetBytes(encoded), c.prime).Bytes())
	c.Multiply(element, element, &c.rCubed)
}

func (c *jacobianArithmetic[E]) getEntrySize() int { return 2 * 8 * len(c.one) }

func (c *jacobianArithmetic[E]) setEntry(point *adx.Point[E], entry *adx.AffinePoint[E], negative bool) {
	if *point = (adx.Point[E]{X: entry.X, Y: entry.Y, Z: c.one}); negative {
		c.negate(point)
	}
}

func (c *jacobianArithmetic[E]) addEntry(point *adx.Point[E], entry *adx.AffinePoint[E], negative bool) {
	if negative {
		c.Negate(&entry.Y)
	}
	c.AddAffinePoint(point, entry)
}

func (c *jacobianArithmetic[E]) isInfinity(point *adx.Point[E]) bool { return point.Z == c.zero }

// hasX compares X with x·Z², which needs no inversion. It uses Y for the latter.
func (c *jacobianArithmetic[E]) hasX(point *adx.Point[E], x integer) bool {
	point.Y = convertElement[E](x)
	for _, factor := range [...]*E{&c.rSquared, &point.Z, &point.Z} {
		c.Multiply(&point.Y, &point.Y, factor)
	}
	return point.X == point.Y
}
