package adx

import (
	"crypto/elliptic"
	"math/big"
	"math/rand/v2"
	"testing"

	"heliotrope.example/mtca/internal/sigverify/curvetest"
)

func joinWords[E Element](element *E) *big.Int {
	value := new(big.Int)
	for index := len(*element) - 1; index >= 0; index-- {
		value.Lsh(value, 64).Add(value, new(big.Int).SetUint64((*element)[index]))
	}
	return value
}

// sampleElement returns a number below prime that is near 0, prime/2 or prime, or that has extreme words.
func sampleElement[E Element](random *rand.Rand, prime *big.Int) (element E) {
	value := new(big.Int)
	if random.IntN(4) == 0 {
		value.Mul(prime, big.NewInt(random.Int64N(2))).Rsh(value, 1).Add(value, big.NewInt(random.Int64N(5)-2))
	} else {
		for index := range len(element) {
			element[index] = []uint64{0, 1, 1<<32 - 1, 1 << 32, 1 << 63, 1<<64 - 1<<32, 1<<64 - 2, 1<<64 - 1, 1<<64 - 1, random.Uint64()}[random.IntN(10)]
		}
		value = joinWords(&element)
	}
	value.Mod(value, prime)
	for index := range len(element) {
		element[index] = value.Uint64()
		value.Rsh(value, 64)
	}
	return element
}

// checkCurve runs each function on extreme operands, which need not be points of the curve. It expects the exact
// results of the model, and so also that they are below the prime.
func checkCurve[E Element](t *testing.T, c *Curve[E], prime *big.Int, seed uint64) {
	m, random := curvetest.Model{Modulus: prime}, rand.New(rand.NewPCG(seed, 0))
	r := new(big.Int).Lsh(big.NewInt(1), uint(prime.BitLen()))
	rInverse := new(big.Int).ModInverse(r, prime)
	var first, operand Point[E]
	var v []*big.Int
	for _, element := range []*E{&first.X, &first.Y, &first.Z, &operand.X, &operand.Y, &operand.Z} {
		*element = sampleElement[E](random, prime)
		v = append(v, m.Multiply(joinWords(element), rInverse))
	}
	check := func(name string, run func(*Point[E]), expected ...*big.Int) {
		p := first
		run(&p)
		for index, actual := range []*E{&p.X, &p.Y, &p.Z} {
			if joinWords(actual).Cmp(m.Multiply(expected[index], r)) != 0 {
				t.Fatalf("%s of %x and %x: coordinate %d is %x, expected %x", name, first, operand, index, *actual, m.Multiply(expected[index], r))
			}
		}
	}
	check("Multiply", func(p *Point[E]) {
		c.Multiply(&p.X, &p.X, &operand.X)
		c.Multiply(&p.Y, &operand.Y, &p.Y)
		c.Multiply(&p.Z, &p.Z, &p.Z)
	}, m.Multiply(v[0], v[3]), m.Multiply(v[1], v[4]), m.Multiply(v[2], v[2]))
	check("Negate", func(p *Point[E]) { c.Negate(&p.Y) }, v[0], m.Subtract(new(big.Int), v[1]), v[2])
	twice := m.Double(v[0], v[1], v[2])
	check("DoublePoint", func(p *Point[E]) { c.DoublePoint(p, 1) }, twice...)
	check("DoublePoint twice", func(p *Point[E]) { c.DoublePoint(p, 2) }, m.Double(twice[0], twice[1], twice[2])...)
	check("AddPoint", func(p *Point[E]) { c.AddPoint(p, &operand) }, m.Add(v[0], v[1], v[2], v[3], v[4], v[5])...)
	check("AddAffinePoint", func(p *Point[E]) { c.AddAffinePoint(p, &AffinePoint[E]{operand.X, operand.Y}) },
		m.Add(v[0], v[1], v[2], v[3], v[4], big.NewInt(1))...)
}

func checkCurves(t *testing.T, seed uint64) {
	if !IsSupported() {
		t.Skip("the processor lacks ADX")
	}
	checkCurve(t, &P256, elliptic.P256().Params().P, seed)
	checkCurve(t, &P384, elliptic.P384().Params().P, seed)
}

func TestCurvesWithExtremeOperands(t *testing.T) {
	for seed := range uint64(5000) {
		checkCurves(t, seed)
	}
}

func FuzzCurves(f *testing.F) {
	f.Add(uint64(1 << 32))
	f.Fuzz(checkCurves)
}
