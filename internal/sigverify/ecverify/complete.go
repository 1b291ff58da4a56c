package ecverify

// nistPoint is a pointer to one of nistec's point types.
type nistPoint[P any] interface {
	comparable
	Set(P) P
	SetBytes([]byte) (P, error)
	BytesX() ([]byte, error)
	Add(a, b P) P
	Double(P) P
	Negate(P) P
	IsInfinity() int
}

// completeArithmetic uses nistec's exported methods, whose addition is complete. Table entries are
// ordinary points.
type completeArithmetic[P nistPoint[P]] struct {
	newPoint       func() P
	coordinateSize int
}

// allocate returns *point, which it first allocates if it is nil.
func (c completeArithmetic[P]) allocate(point *P) P {
	var unset P
	if *point == unset {
		*point = c.newPoint()
	}
	return *point
}

func (c completeArithmetic[P]) parsePoint(point *P, encoded []byte) error {
	_, err := c.allocate(point).SetBytes(encoded)
	return err
}

func (c completeArithmetic[P]) set(point, source *P) { c.allocate(point).Set(*source) }

func (completeArithmetic[P]) double(point *P, count int) {
	for range count {
		(*point).Double(*point)
	}
}

func (completeArithmetic[P]) negate(point *P) { (*point).Negate(*point) }

func (completeArithmetic[P]) add(point, operand *P) { (*point).Add(*point, *operand) }

func (completeArithmetic[P]) makeEntries(points []P) []P { return points }

func (c completeArithmetic[P]) getEntrySize() int {
	const pointerBytes = 32
	return 3*c.coordinateSize + pointerBytes
}

func (c completeArithmetic[P]) setEntry(point, entry *P, negative bool) {
	if c.set(point, entry); negative {
		c.negate(point)
	}
}

func (c completeArithmetic[P]) addEntry(point, entry *P, negative bool) {
	if !negative {
		c.add(point, entry)
		return
	}
	// The entry points to a shared value: a - b is -(-a + b).
	c.negate(point)
	c.add(point, entry)
	c.negate(point)
}

func (completeArithmetic[P]) isInfinity(point *P) bool { return (*point).IsInfinity() == 1 }

func (completeArithmetic[P]) hasX(point *P, x integer) bool {
	actual, err := (*point).BytesX()
	return err == nil && decodeInteger(actual) == x
}
