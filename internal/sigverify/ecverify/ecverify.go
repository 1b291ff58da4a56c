// Package ecverify verifies ECDSA signatures on P-256 and P-384 (FIPS 186-5, Section 6.4.2), with
// optional precomputed tables for a key. The point arithmetic is that of package adx or of filippo.io/nistec; this
// package only chooses which points to add. It runs in variable time, so it is for public data only.
package ecverify

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"errors"
	"math/big"
	"sync"

	"filippo.io/nistec"

	"heliotrope.example/mtca/internal/sigverify/adx"
)

// Key is an immutable public key. It is safe for concurrent use.
type Key interface {
	// Verify reports whether the big-endian integers r and s are a signature of digest.
	Verify(digest, r, s []byte) bool
	// WithTable returns the same key with a precomputed table.
	WithTable(size TableSize) Key
	// TableBytes returns the memory that the key's table holds.
	TableBytes() int
}

// TableSize selects between a table that is quick to build and one that is quick to use.
type TableSize int

const (
	// SmallTable pays for itself at the second verification.
	SmallTable TableSize = iota
	// LargeTable pays for itself, against SmallTable, after about LargeTableUseCount verifications.
	LargeTable
)

// LargeTableUseCount is the cost of building a LargeTable, divided by what each use of it saves.
const LargeTableUseCount = 40

// arithmetic operates on points P and on table entries T, a form of point that is quicker to add.
// An addition may be incomplete: if its operands are equal, opposite or infinite, the result and
// every point computed from it must then satisfy isInfinity.
type arithmetic[P, T any] interface {
	// parsePoint decodes a SEC 1 point and checks that it is on the curve.
	parsePoint(point *P, encoded []byte) error
	// set copies source. Assignment does not, because P may be a pointer.
	set(point, source *P)
	// double doubles point count > 0 times.
	double(point *P, count int)
	negate(point *P)
	// add adds operand, which must be another variable, to point.
	add(point, operand *P)
	// makeEntries may overwrite or keep points.
	makeEntries(points []P) []T
	getEntrySize() int
	setEntry(point *P, entry *T, negative bool)
	// addEntry may assign to *entry.
	addEntry(point *P, entry *T, negative bool)
	isInfinity(point *P) bool
	// hasX reports whether the affine x-coordinate of a finite point is x, which is below the modulus.
	// Afterwards point is valid only for further calls of hasX.
	hasX(point *P, x integer) bool
}

// curve holds what all keys on one curve share.
type curve[P, T any] struct {
	arithmetic[P, T]
	standard    elliptic.Curve
	order       *groupOrder
	byteSize    int
	tableShapes [2]combShape // by TableSize
	generator   *comb[T]
	workspaces  sync.Pool // of *workspace[P, T]
}

// workspace holds the temporary values of one verification, so that it does not allocate them.
type workspace[P, T any] struct {
	sum                      P
	hasSum                   bool // false while sum is the empty sum
	multiples                [2 * oddMultipleCount]P
	keyTerms, generatorTerms combTerms[T]
}

// maxByteSize is the size of a scalar or a coordinate of P-384.
const maxByteSize = 48

func newP256[P, T any](operations arithmetic[P, T]) *curve[P, T] {
	return newCurve(elliptic.P256(), operations, combShape{2, 16, 8}, combShape{1, 6, 43}, combShape{4, 8, 8})
}

func newP384[P, T any](operations arithmetic[P, T]) *curve[P, T] {
	return newCurve(elliptic.P384(), operations, combShape{2, 13, 15}, combShape{1, 6, 64}, combShape{2, 9, 22})
}

var (
	getP256 = sync.OnceValue(func() *curve[p256Point, p256Entry] { return newP256(newLibraryP256Arithmetic()) })
	getP384 = sync.OnceValue(func() *curve[*nistec.P384Point, *nistec.P384Point] {
		return newP384(completeArithmetic[*nistec.P384Point]{nistec.NewP384Point, maxByteSize})
	})
	getP256WithADX = sync.OnceValue(func() *curve[adx.Point[[4]uint64], adx.AffinePoint[[4]uint64]] {
		return newP256(newJacobianArithmetic(elliptic.P256(), adx.P256, nistec.NewP256Point))
	})
	getP384WithADX = sync.OnceValue(func() *curve[adx.Point[[6]uint64], adx.AffinePoint[[6]uint64]] {
		return newP384(newJacobianArithmetic(elliptic.P384(), adx.P384, nistec.NewP384Point))
	})
)

// ParseP256 decodes an uncompressed P-256 point for the arithmetic of nistec. The key keeps encoded.
func ParseP256(encoded []byte) (Key, error) { return getP256().parseKey(encoded) }

// ParseP384 is ParseP256 for P-384.
func ParseP384(encoded []byte) (Key, error) { return getP384().parseKey(encoded) }

// ParseP256WithADX is ParseP256 for the arithmetic of package adx, which the processor must support.
func ParseP256WithADX(encoded []byte) (Key, error) { return getP256WithADX().parseKey(encoded) }

// ParseP384WithADX is ParseP256WithADX for P-384.
func ParseP384WithADX(encoded []byte) (Key, error) { return getP384WithADX().parseKey(encoded) }

// newCurve requires the spacing of generatorShape not to exceed that of the other shapes, because
// the generator's comb shares the doublings of the key's.
func newCurve[P, T any](standard elliptic.Curve, operations arithmetic[P, T], generatorShape, small, large combShape) *curve[P, T] {
	parameters := standard.Params()
	c := &curve[P, T]{
		arithmetic: operations, standard: standard, order: newGroupOrder(parameters.N),
		byteSize: parameters.BitSize / 8, tableShapes: [2]combShape{SmallTable: small, LargeTable: large},
	}
	c.workspaces.New = func() any { return new(workspace[P, T]) }
	encoded := make([]byte, 1+2*c.byteSize)
	encoded[0] = uncompressedPrefix
	parameters.Gx.FillBytes(encoded[1 : 1+c.byteSize])
	parameters.Gy.FillBytes(encoded[1+c.byteSize:])
	var generator P
	if err := c.parsePoint(&generator, encoded); err != nil {
		panic(err) // The generator is on the curve.
	}
	c.generator = c.buildComb(&generator, generatorShape)
	return c
}

type key[P, T any] struct {
	curve   *curve[P, T]
	encoded []byte
	point   P
	table   *comb[T] // may be nil
}

const uncompressedPrefix = 4

var errNotUncompressed = errors.New("the point is not in uncompressed form")

func (c *curve[P, T]) parseKey(encoded []byte) (Key, error) {
	if len(encoded) != 1+2*c.byteSize || encoded[0] != uncompressedPrefix {
		return nil, errNotUncompressed
	}
	parsed := &key[P, T]{curve: c, encoded: encoded}
	if err := c.parsePoint(&parsed.point, encoded); err != nil {
		return nil, err
	}
	return parsed, nil
}

func (k *key[P, T]) WithTable(size TableSize) Key {
	result := *k
	result.table = k.curve.buildComb(&k.point, k.curve.tableShapes[size])
	return &result
}

func (k *key[P, T]) TableBytes() int {
	if k.table == nil {
		return 0
	}
	return len(k.table.entries) * k.curve.getEntrySize()
}

func (k *key[P, T]) Verify(digest, r, s []byte) bool {
	c := k.curve
	rValue, isRInRange := c.order.decodeScalar(r)
	sValue, isSInRange := c.order.decodeScalar(s)
	if !isRInRange || !isSInRange {
		return false
	}
	u1, u2, isInverted := c.order.divideScalars(new(decodeInteger(digest[:min(len(digest), c.byteSize)])), &rValue, &sValue)
	w := c.workspaces.Get().(*workspace[P, T])
	defer c.workspaces.Put(w)
	k.computeSum(w, u1, u2)
	if !isInverted || c.isInfinity(&w.sum) {
		// An incomplete addition may have met equal operands, which only a constructed input causes.
		standardKey, err := ecdsa.ParseUncompressedPublicKey(c.standard, k.encoded)
		return err == nil && ecdsa.Verify(standardKey, digest, new(big.Int).SetBytes(r), new(big.Int).SetBytes(s))
	}
	if c.hasX(&w.sum, rValue) {
		return true
	}
	// r is x modulo the order, and the prime is less than twice the order.
	wrapped := new(big.Int).Add(new(big.Int).SetBytes(r), c.standard.Params().N)
	return wrapped.Cmp(c.standard.Params().P) < 0 && c.hasX(&w.sum, decodeInteger(wrapped.Bytes()))
}

// computeSum sets w.sum to u1·G + u2·Q.
func (k *key[P, T]) computeSum(w *workspace[P, T], u1, u2 scalar) {
	c := k.curve
	c.generator.selectTerms(&w.generatorTerms, u1)
	w.hasSum = false
	if k.table == nil {
		c.sumWithoutTable(w, &k.point, u2)
		return
	}
	k.table.selectTerms(&w.keyTerms, u2)
	for round := k.table.spacing - 1; round >= 0; round-- {
		if w.hasSum {
			c.double(&w.sum, 1)
		}
		c.addTerms(w, k.table, &w.keyTerms, round)
		c.addTerms(w, c.generator, &w.generatorTerms, round)
	}
}
