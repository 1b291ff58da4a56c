package lanes

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha512"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

type testCurve struct {
	*Curve
	standard elliptic.Curve
}

func requireSupport(t testing.TB) {
	if !IsSupported() {
		t.Skip("the processor lacks AVX-512 IFMA")
	}
}

func listCurves(t testing.TB) []testCurve {
	requireSupport(t)
	return []testCurve{{P256(), elliptic.P256()}, {P384(), elliptic.P384()}}
}

func (c testCurve) encode(value *big.Int) []byte { return value.FillBytes(make([]byte, c.byteSize)) }

// multiplyGenerator returns nil for the point at infinity.
func (c testCurve) multiplyGenerator(factor *big.Int) *ecdsa.PublicKey {
	private, err := ecdsa.ParseRawPrivateKey(c.standard, c.encode(new(big.Int).Mod(factor, c.standard.Params().N)))
	if err != nil {
		return nil
	}
	return &private.PublicKey
}

// findPoint returns the point with the first x-coordinate from x on, and that coordinate.
func (c testCurve) findPoint(x *big.Int) (_, y *big.Int) {
	for x = new(big.Int).Set(x); ; x.Add(x, big.NewInt(1)) {
		x.Mod(x, c.standard.Params().P)
		if _, y := elliptic.UnmarshalCompressed(c.standard, append([]byte{2}, c.encode(x)...)); y != nil {
			return x, y
		}
	}
}

// testSignature is valid or not; crypto/ecdsa decides.
type testSignature struct {
	key          *ecdsa.PublicKey
	digest, r, s []byte
	// mustDecide is set for ordinary signatures. Undecided would hide a defect behind the caller's fallback.
	mustDecide bool
}

func (c testCurve) generateSignature(digestSize int) testSignature {
	key, digest := testutil.Must(ecdsa.GenerateKey(c.standard, rand.Reader)), new(sha512.Sum512([]byte(rand.Text())))[:digestSize]
	r, s, _ := ecdsa.Sign(rand.Reader, key, digest)
	return testSignature{&key.PublicKey, digest, c.encode(r), c.encode(s), true}
}

// flipBit returns a copy with one bit of the digest, r or s changed.
func (s testSignature) flipBit(position int) testSignature {
	changed := []*[]byte{&s.digest, &s.r, &s.s}[position%3]
	*changed = slices.Clone(*changed)
	(*changed)[position/24%len(*changed)] ^= 1 << (position / 3 % 8)
	return s
}

func (s testSignature) verifyStandard() bool {
	return ecdsa.Verify(s.key, s.digest, new(big.Int).SetBytes(s.r), new(big.Int).SetBytes(s.s))
}

func (c testCurve) parseBatch(tests []testSignature) (signatures []*Signature, keys []*Key) {
	for _, test := range tests {
		key := testutil.Must(c.ParseKey(testutil.Must(test.key.Bytes())))
		signatures, keys = append(signatures, &Signature{Key: key, Digest: test.digest, R: test.r, S: test.s}), append(keys, key)
	}
	return signatures, keys
}

// checkResults verifies a batch in all three ways.
func (c testCurve) checkResults(t *testing.T, tests []testSignature, expected []bool) {
	signatures, keys := c.parseBatch(tests)
	check := func(method string) {
		for lane, test := range tests {
			verdict := signatures[lane].Result
			if verdict == Undecided && test.mustDecide || verdict != Undecided && (verdict == Valid) != expected[lane] {
				t.Fatalf("%s, lane %d, key %x, digest %x, r %x, s %x: verdict %d, but crypto/ecdsa gives %t",
					method, lane, testutil.Must(test.key.Bytes()), test.digest, test.r, test.s, verdict, expected[lane])
			}
			signatures[lane].Result = -1
		}
	}
	c.VerifyBatch(signatures)
	check("batch without tables")
	c.BuildTables(keys)
	if lane := slices.IndexFunc(keys, func(key *Key) bool { return key.TableBytes() == 0 }); lane >= 0 {
		t.Fatalf("the key %x gets no table", testutil.Must(tests[lane].key.Bytes()))
	}
	c.VerifyBatch(signatures)
	check("batch with tables")
	for _, signature := range signatures {
		signature.Result = signature.Key.Verify(signature.Digest, signature.R, signature.S)
	}
	check("single")
}

// checkBesideOthers checks test, a changed copy and some valid neighbors in one batch, in lanes that depend on change.
func (c testCurve) checkBesideOthers(t *testing.T, test testSignature, neighbors []testSignature, change int) {
	changed := test.flipBit(change)
	tests, expected := slices.Clone(neighbors[:change%7]), slices.Repeat([]bool{true}, change%7)
	for index, added := range []testSignature{test, changed} {
		lane := change >> (4 + 3*index) % (len(tests) + 1)
		tests, expected = slices.Insert(tests, lane, added), slices.Insert(expected, lane, added.verifyStandard())
	}
	c.checkResults(t, tests, expected)
}

func (c testCurve) generateSignatures(count int) (tests []testSignature) {
	for index := range count {
		tests = append(tests, c.generateSignature([]int{32, 48, 64}[index%3]))
	}
	return tests
}

func FuzzP256(f *testing.F) { fuzzCurve(f, listCurves(f)[0]) }

func FuzzP384(f *testing.F) { fuzzCurve(f, listCurves(f)[1]) }

// fuzzCurve constructs a valid signature for chosen multipliers u1 of the generator and u2 of the key. The low
// bits of flags negate first, u1 and u2, and the next two select what first is:
//
//	0: the private key, so that short inputs reach equal and opposite operands;
//	1: the x-coordinate of the key, for extreme limbs;
//	2: the x-coordinate of the sum, for coordinates above the order;
//	3: a seed. All values are then hashes, and the verdict must not be Undecided.
//
//nolint:staticcheck // Only the deprecated methods of elliptic.Curve add points.
func fuzzCurve(f *testing.F, c testCurve) {
	order, prime := c.standard.Params().N, c.standard.Params().P
	values := [][]byte{{}, {1}, {2}, {3}, {1, 0, 0, 0, 0}, {1, 0, 0, 0, 0, 0, 0}, order.Bytes(), slices.Repeat([]byte{0xff}, c.byteSize-5)}
	for i, first := range values {
		for j, u1 := range values {
			for k, u2 := range values[1:4] {
				f.Add(first, u1, u2, uint8(11*i+5*j+8*k), uint16(997*i+89*j+k))
			}
		}
	}
	neighbors := c.generateSignatures(LaneCount)
	f.Fuzz(func(t *testing.T, firstBytes, u1Bytes, u2Bytes []byte, flags uint8, change uint16) {
		mode := flags >> 3 & 3
		var numbers [3]*big.Int
		for index, encoded := range [][]byte{firstBytes, u1Bytes, u2Bytes} {
			if mode == 3 {
				encoded = new(sha512.Sum512(fmt.Append(nil, index, encoded)))[:]
			}
			if numbers[index] = new(big.Int).SetBytes(encoded); flags>>index&1 == 1 {
				numbers[index].Neg(numbers[index])
			}
		}
		reduce := func(value *big.Int) *big.Int { return new(big.Int).Mod(value, order) }
		multiply := func(a, b *big.Int) *big.Int { return reduce(new(big.Int).Mul(a, b)) }
		first, u1, u2 := numbers[0], reduce(numbers[1]), reduce(numbers[2])
		if u2.Sign() == 0 {
			return
		}
		u2Inverse := new(big.Int).ModInverse(u2, order)
		var x, y *big.Int
		switch mode {
		case 1:
			x, y = c.findPoint(first)
		case 2:
			x, y = c.findPoint(first)
			generatorX, generatorY := c.standard.ScalarBaseMult(reduce(new(big.Int).Neg(u1)).Bytes())
			x, y = c.standard.Add(x, y, generatorX, generatorY)
			x, y = c.standard.ScalarMult(x, y, u2Inverse.Bytes())
		default:
			x, y = c.standard.ScalarBaseMult(reduce(first).Bytes())
		}
		key, err := ecdsa.ParseUncompressedPublicKey(c.standard, slices.Concat([]byte{4}, c.encode(x), c.encode(y)))
		if err != nil {
			return // The key is infinite.
		}
		generatorX, generatorY := c.standard.ScalarBaseMult(u1.Bytes())
		x, y = c.standard.ScalarMult(x, y, u2.Bytes())
		x, _ = c.standard.Add(x, y, generatorX, generatorY)
		r := reduce(x)
		switch {
		case r.Sign() == 0:
			r.SetInt64(1)
		case flags&0x20 != 0: // An invalid r, for which r + order is the coordinate modulo the prime.
			r = reduce(new(big.Int).Add(x, prime))
		}
		s := multiply(r, u2Inverse)
		digest := multiply(u1, s)
		if unreduced := new(big.Int).Add(digest, order); flags&0x40 != 0 && unreduced.BitLen() <= order.BitLen() {
			digest = unreduced
		}
		c.checkBesideOthers(t, testSignature{key, c.encode(digest), c.encode(r), c.encode(s), mode == 3}, neighbors, int(change))
	})
}

func TestOrdinarySignaturesGetTheirResults(t *testing.T) {
	for _, c := range listCurves(t) {
		for change := range 100 {
			c.checkBesideOthers(t, c.generateSignature(20+change%45), c.generateSignatures(6), 601*change)
		}
	}
}

func TestInfiniteSumIsUndecidedInItsLaneOnly(t *testing.T) {
	for _, c := range listCurves(t) {
		// With r = s = 1, the sum is (digest + private)·G.
		private := big.NewInt(0x123456789abcdef)
		infinite := testSignature{c.multiplyGenerator(private), c.encode(new(big.Int).Sub(c.standard.Params().N, private)), []byte{1}, []byte{1}, false}
		for change := range 7 {
			c.checkBesideOthers(t, infinite, c.generateSignatures(6), 16*change+6)
		}
		signatures, _ := c.parseBatch([]testSignature{infinite})
		c.VerifyBatch(signatures)
		if signatures[0].Result != Undecided {
			t.Errorf("verdict %d, expected Undecided", signatures[0].Result)
		}
	}
}

func TestRejectsInvalidPointsAndScalars(t *testing.T) {
	for _, c := range listCurves(t) {
		parameters := c.standard.Params()
		x, y := c.findPoint(new(big.Int))
		for name, encoded := range map[string][]byte{
			"empty": {}, "infinity": {0}, "compressed": append([]byte{2}, c.encode(x)...),
			"hybrid":        slices.Concat([]byte{6}, c.encode(x), c.encode(y)),
			"zero":          append([]byte{4}, make([]byte, 2*c.byteSize)...),
			"off the curve": slices.Concat([]byte{4}, c.encode(x), c.encode(parameters.Gy)),
			"unreduced":     slices.Concat([]byte{4}, c.encode(new(big.Int).Add(x, parameters.P)), c.encode(y)),
		} {
			if _, err := c.ParseKey(encoded); err == nil {
				t.Errorf("%s: the point is accepted", name)
			}
		}
		valid := c.generateSignature(32)
		r, s := new(big.Int).SetBytes(valid.r), new(big.Int).SetBytes(valid.s)
		for index, pair := range [][2]*big.Int{
			{new(big.Int), s}, {r, new(big.Int)}, {parameters.N, s}, {r, parameters.N},
			{new(big.Int).Add(r, parameters.N), s}, {r, new(big.Int).Add(s, parameters.N)}, {new(big.Int).SetBit(r, 416, 1), s},
		} {
			invalid := testSignature{valid.key, valid.digest, pair[0].Bytes(), pair[1].Bytes(), true}
			c.checkResults(t, []testSignature{invalid}, []bool{false})
			c.checkResults(t, slices.Insert(c.generateSignatures(7), index, invalid), slices.Insert(slices.Repeat([]bool{true}, 7), index, false))
		}
	}
}

func BenchmarkECDSA(b *testing.B) {
	for _, c := range listCurves(b) {
		signatures, keys := c.parseBatch(c.generateSignatures(32 * LaneCount))
		run := func(name string, count int, operation func(first int)) {
			b.Run(fmt.Sprint(c.standard.Params().Name, "/", name, "-", count), func(b *testing.B) {
				b.ReportAllocs()
				for first := 0; b.Loop(); first = (first + count) % len(keys) {
					operation(first)
				}
			})
		}
		verifyBatch := func(first int) { c.VerifyBatch(signatures[first:][:LaneCount]) }
		run("batch-without-tables", LaneCount, verifyBatch)
		for batch := range slices.Chunk(keys, LaneCount) {
			c.BuildTables(batch)
		}
		for _, count := range []int{1, LaneCount} {
			run("build", count, func(first int) { c.BuildTables(keys[first:][:count]) })
		}
		run("batch-with-tables", LaneCount, verifyBatch)
		run("single", 1, func(index int) {
			keys[index].Verify(signatures[index].Digest, signatures[index].R, signatures[index].S)
		})
	}
}
