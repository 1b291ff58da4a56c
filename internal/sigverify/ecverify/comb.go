package ecverify

// maxTermCount is the largest blockCount * spacing of any comb.
const maxTermCount = 64

// combShape divides a scalar's bits among blocks of up to 16 teeth that are spacing bits apart. The product of
// the three is at least the size of the group order in bits. A multiplication takes spacing-1
// doublings and blockCount*spacing additions, from blockCount << (toothCount-1) entries.
type combShape struct {
	blockCount, toothCount, spacing int
}

// comb is a table for signed-digit comb multiplication of one point Q (M. Hamburg, "Fast and compact
// elliptic-curve cryptography", 2012).
//
// Tooth j of block b is the point 2^((b*toothCount + j) * spacing) · Q. Entry i of a block is the sum
// of its last tooth and of each other tooth j, which is positive if bit j of i is set and otherwise
// negative. The sums with a negative last tooth are the negations of these.
type comb[T any] struct {
	combShape
	entries []T
}

// combTerms holds the entries that one scalar selects, by round and then by block.
type combTerms[T any] struct {
	entries  [maxTermCount]T
	negative [maxTermCount]bool
}

// buildComb may use incomplete additions: the group has prime order, so whether two operands
// coincide depends on shape alone, and the tests cover every shape.
func (c *curve[P, T]) buildComb(point *P, shape combShape) *comb[T] {
	blockSize := 1 << (shape.toothCount - 1)
	sums := make([]P, shape.blockCount*blockSize)
	teeth := make([]P, shape.blockCount*shape.toothCount)
	c.set(&teeth[0], point)
	for index := 1; index < len(teeth); index++ {
		c.set(&teeth[index], &teeth[index-1])
		c.double(&teeth[index], shape.spacing)
	}
	for block := range shape.blockCount {
		c.sumTeeth(sums[block*blockSize:][:blockSize], teeth[block*shape.toothCount:][:shape.toothCount])
	}
	return &comb[T]{combShape: shape, entries: c.makeEntries(sums)}
}

// sumTeeth computes the entries of one block, with about one addition each. It overwrites teeth.
func (c *curve[P, T]) sumTeeth(sums, teeth []P) {
	last := len(teeth) - 1
	c.set(&sums[0], &teeth[0])
	for index := 1; index < last; index++ {
		c.add(&sums[0], &teeth[index])
	}
	c.negate(&sums[0])
	c.add(&sums[0], &teeth[last])
	for tooth := range last {
		c.double(&teeth[tooth], 1) // Changing the sign of a tooth adds it twice.
		for index := range 1 << tooth {
			c.set(&sums[index|1<<tooth], &sums[index])
			c.add(&sums[index|1<<tooth], &teeth[tooth])
		}
	}
}

// selectTerms copies the entries for factor. An odd k below 2^n is the sum of ±2^i for i < n, where
// the sign of 2^i is bit i+1 of k + 2^n.
func (c *comb[T]) selectTerms(terms *combTerms[T], factor scalar) {
	factor.setBit(c.blockCount * c.toothCount * c.spacing)
	blockSize := 1 << (c.toothCount - 1)
	var indexes [maxTermCount]int
	for block := range c.blockCount {
		for firstRound := 0; firstRound < c.spacing; firstRound += 4 {
			packed := factor.gatherBits(block*c.toothCount*c.spacing+firstRound+1, c.spacing, c.toothCount)
			for round := firstRound; round < min(firstRound+4, c.spacing); round, packed = round+1, packed>>16 {
				signs := int(uint16(packed))
				lastSign := signs >> (c.toothCount - 1)
				term := round*c.blockCount + block
				indexes[term] = block*blockSize + (signs^(lastSign-1))&(blockSize-1)
				terms.negative[term] = (lastSign == 0) != factor.negative
			}
		}
	}
	// A loop of its own lets the cache misses overlap.
	for term, index := range indexes[:c.spacing*c.blockCount] {
		terms.entries[term] = c.entries[index]
	}
}

// addTerms adds to w.sum the terms that are to be doubled round more times.
func (c *curve[P, T]) addTerms(w *workspace[P, T], table *comb[T], terms *combTerms[T], round int) {
	if round >= table.spacing {
		return
	}
	for term := round * table.blockCount; term < (round+1)*table.blockCount; term++ {
		if w.hasSum {
			c.addEntry(&w.sum, &terms.entries[term], terms.negative[term])
		} else {
			c.setEntry(&w.sum, &terms.entries[term], terms.negative[term])
			w.hasSum = true
		}
	}
}
