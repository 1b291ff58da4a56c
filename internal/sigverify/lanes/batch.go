package lanes

import "slices"

// windowWidth is the number of a scalar's bits for each addition of a key that has no table.
const windowWidth = 5

// Signature holds the arguments of Key.Verify, and its result.
type Signature struct {
	Key          *Key
	Digest, R, S []byte
	Result       Result
}

// batch holds the signatures whose r and s are in range. The lanes from count on repeat the last of them.
type batch struct {
	count      int
	signatures [LaneCount]*Signature
	keys       [LaneCount]*Key
	r, u1, u2  [LaneCount]integer
}

// VerifyBatch sets the verdicts of at most LaneCount signatures on this curve, one in each lane. It takes as long
// for one signature as for all. It uses the keys' tables if all have one.
func (c *Curve) VerifyBatch(signatures []*Signature) {
	w := verifyWorkspaces.Get().(*verifyWorkspace)
	defer verifyWorkspaces.Put(w)
	var b batch
	if !c.prepareBatch(w, &b, signatures) || c.generator.table.limbs == nil {
		return
	}
	for lane := range LaneCount {
		w.generatorTerms.selectEntries(c.generator, b.u1[lane], lane, LaneCount)
	}
	if slices.ContainsFunc(b.keys[:], func(key *Key) bool { return key.curve != c || key.table.limbs == nil }) {
		c.sumWithoutTables(w, &b)
	} else {
		for lane, key := range b.keys {
			w.keyTerms.selectEntries(key, b.u2[lane], lane, LaneCount)
		}
		c.sumCombs(w, b.keys[0].table.spacing, LaneCount)
	}
	verdicts := c.compareX(w, b.r[:b.count])
	for lane, signature := range b.signatures[:b.count] {
		signature.Result = verdicts[lane]
	}
}

// prepareBatch makes each verdict Invalid or Undecided, and reports whether b has work left. It computes
// u1 = digest/s and u2 = r/s, each at most the order.
func (c *Curve) prepareBatch(w *verifyWorkspace, b *batch, signatures []*Signature) bool {
	f, digests, rs, inverses := c.scalars, &w.a, &w.b, &w.c
	for _, signature := range signatures {
		r, isRInRange := c.decodeScalar(signature.R)
		s, isSInRange := c.decodeScalar(signature.S)
		if !isRInRange || !isSInRange {
			signature.Result = Invalid
			continue
		}
		signature.Result = Undecided
		b.signatures[b.count], b.keys[b.count], b.r[b.count] = signature, signature.Key, r
		digests.setLane(b.count, new(c.decodeDigest(signature.Digest)))
		rs.setLane(b.count, &r)
		inverses.setLane(b.count, &s)
		b.count++
	}
	if b.count == 0 {
		return false
	}
	for lane := b.count; lane < LaneCount; lane++ {
		b.keys[lane] = b.keys[lane-1]
		for _, e := range []*element{digests, rs, inverses} {
			e.setLane(lane, new(f.getLane(e, lane-1)))
		}
	}
	f.multiply(inverses, inverses, &f.rSquared)
	if !f.invertLanes(inverses, &w.temporaries) {
		return false
	}
	for _, e := range []*element{digests, rs} {
		f.multiply(e, e, &f.rSquared)
		f.multiply(e, e, inverses)
		f.leaveMontgomery(e)
	}
	for lane := range LaneCount {
		b.u1[lane], b.u2[lane] = f.getLane(digests, lane), f.getLane(rs, lane)
	}
	return true
}

// sumWithoutTables sets w.sum to u2 · key plus w.generatorTerms. windowWidth signs of the recoded u2, read as the
// number i, stand for the odd digit 2i + 1 - 2^windowWidth, and w.multiples[i] is that multiple of the key.
func (c *Curve) sumWithoutTables(w *verifyWorkspace, b *batch) {
	const lastIndex = len(w.multiples) - 1
	c.loadKeys(&w.operand, b.keys[:])
	w.multiples[len(w.multiples)/2], w.a = w.operand, element{}
	c.doublePoint(&w.operand, &w.temporaries, 1)
	for index := len(w.multiples) / 2; index <= lastIndex; index++ {
		multiple, opposite := &w.multiples[index], &w.multiples[lastIndex-index]
		if index > len(w.multiples)/2 {
			*multiple = w.multiples[index-1]
			c.addPoint(multiple, &w.operand, &w.temporaries)
		}
		opposite.x, opposite.z = multiple.x, multiple.z
		c.subtractCoordinates(&opposite.y, &w.a, &multiple.y)
	}

	bitCount := (8*c.byteSize + windowWidth - 1) / windowWidth * windowWidth
	var negationMasks [LaneCount]uint64
	for lane := range negationMasks {
		negationMasks[lane] = c.recodeScalar(&b.u2[lane], bitCount) * uint64(lastIndex)
	}
	selectMultiples := func(p *point, position int) {
		for lane, mask := range negationMasks {
			p.copyLane(lane, &w.multiples[b.u2[lane].getBits(position+1, windowWidth)^mask], lane, c.coordinates.limbCount)
		}
	}
	selectMultiples(&w.sum, bitCount-windowWidth)
	for position := bitCount - windowWidth - 1; position >= 0; position-- {
		if position%windowWidth == windowWidth-1 { // The stores complete during the doublings.
			selectMultiples(&w.multiple, position-position%windowWidth)
		}
		c.doublePoint(&w.sum, &w.temporaries, 1)
		if position%windowWidth == 0 {
			c.addPoint(&w.sum, &w.multiple, &w.temporaries)
		}
		c.addGeneratorRows(w, position, LaneCount)
	}
}
