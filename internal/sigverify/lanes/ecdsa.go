package lanes

import (
	"bytes"
	"sync"
)

// Result is the result of an ECDSA verification.
type Result int

const (
	// Invalid means that the signature does not match.
	Invalid Result = iota
	// Valid means that it does.
	Valid
	// Undecided means that an addition had equal or opposite operands, which only a constructed input causes.
	// The caller must ask another implementation.
	Undecided
)

// verifyWorkspace exceeds the allocator's size classes, so it is aligned to a page.
type verifyWorkspace struct {
	temporaries            scratch
	sum, operand, multiple point
	a, b, c                element
	multiples              [1 << windowWidth]point

	keyTerms, generatorTerms termList
}

var verifyWorkspaces = sync.Pool{New: func() any { return new(verifyWorkspace) }}

// Verify checks whether the big-endian integers r and s are a signature of digest (FIPS 186-5, Section 6.4.2).
// Each lane sums one block of the tables. The verdict is Undecided if the key has no table.
func (k *Key) Verify(digest, r, s []byte) Result {
	c := k.curve
	rValue, isRInRange := c.decodeScalar(r)
	sValue, isSInRange := c.decodeScalar(s)
	if !isRInRange || !isSInRange {
		return Invalid
	}
	w := verifyWorkspaces.Get().(*verifyWorkspace)
	defer verifyWorkspaces.Put(w)
	u1, u2, isInverted := c.divideScalars(w, new(c.decodeDigest(digest)), &rValue, &sValue)
	if !isInverted || k.table.limbs == nil || c.generator.table.limbs == nil {
		return Undecided
	}
	w.keyTerms.selectEntries(k, u2, 0, 1)
	w.generatorTerms.selectEntries(c.generator, u1, 0, 1)
	c.sumCombs(w, k.table.spacing, 1)
	limbCount := c.coordinates.limbCount
	for distance := 1; distance < LaneCount; distance *= 2 { // Every lane gets the sum of all.
		w.operand.x.exchangeLanes(&w.sum.x, distance, limbCount)
		w.operand.y.exchangeLanes(&w.sum.y, distance, limbCount)
		w.operand.z.exchangeLanes(&w.sum.z, distance, limbCount)
		c.addPoint(&w.sum, &w.operand, &w.temporaries)
	}
	return c.compareX(w, []integer{rValue})[0]
}

// decodeDigest returns a number that may exceed the order, but not twice the order.
func (c *Curve) decodeDigest(digest []byte) integer {
	return decodeInteger(digest[:min(len(digest), c.byteSize)])
}

// decodeScalar accepts the numbers from 1 to the order minus 1.
func (c *Curve) decodeScalar(encoded []byte) (value integer, isInRange bool) {
	if encoded = bytes.TrimLeft(encoded, "\x00"); len(encoded) == 0 || len(encoded) > c.byteSize {
		return integer{}, false
	}
	value = decodeInteger(encoded)
	return value, isLess(value[:], c.scalars.modulus[:])
}

// divideScalars returns digest/s and r/s, each at most the order. isInverted confirms that s/s is 1.
func (c *Curve) divideScalars(w *verifyWorkspace, digest, r, s *integer) (u1, u2 integer, isInverted bool) {
	f := c.scalars
	w.a.setAllLanes(s)
	w.a.setLane(0, digest)
	w.a.setLane(1, r)
	f.multiply(&w.a, &w.a, &f.rCubed)
	w.b.setAllLanes(new(f.invert(s)))
	f.multiply(&w.a, &w.a, &w.b)
	f.leaveMontgomery(&w.a)
	return f.getLane(&w.a, 0), f.getLane(&w.a, 1), f.getLane(&w.a, 2) == integer{1}
}

// compareX checks whether the affine x-coordinate in lane i of w.sum is r[i] modulo the order. The prime is less
// than twice the order, so the coordinate would be r[i] or r[i] plus the order. It overwrites w.sum.
func (c *Curve) compareX(w *verifyWorkspace, r []integer) (verdicts [LaneCount]Result) {
	w.c = element{}
	for lane := range r {
		w.c.setLane(lane, &r[lane])
	}
	matches, canWrap := c.findMatchingLanes(w, &w.c), false
	for lane, wrapped := range r {
		if isLess(wrapped[:], c.wrapLimit[:]) {
			for index, limb := range c.scalars.modulus {
				wrapped[index] += limb
			}
			propagateCarries(wrapped[:])
			w.c.setLane(lane, &wrapped)
			canWrap = true
		}
	}
	if canWrap {
		matches |= c.findMatchingLanes(w, &w.c)
	}
	exceptions := c.coordinates.findZeroLanes(&w.sum.z)
	for lane := range r {
		if exceptions>>lane&1 == 1 {
			verdicts[lane] = Undecided
		} else if matches>>lane&1 == 1 {
			verdicts[lane] = Valid
		}
	}
	return verdicts
}

// findMatchingLanes compares w.sum.x with affineX * w.sum.z², which needs no inversion.
func (c *Curve) findMatchingLanes(w *verifyWorkspace, affineX *element) (mask uint8) {
	f := c.coordinates
	f.multiply(&w.a, affineX, &f.rSquared)
	f.multiply(&w.b, &w.sum.z, &w.sum.z)
	f.multiply(&w.a, &w.a, &w.b)
	c.subtractCoordinates(&w.a, &w.a, &w.sum.x)
	return f.findZeroLanes(&w.a)
}
