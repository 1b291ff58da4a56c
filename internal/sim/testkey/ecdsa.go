package testkey

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"io"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
)

const nonceCount = 1024

// nonceTable contains the part of an ECDSA signature that depends on neither the key nor the message.
// The signed digest selects a row, so the scalars that a verifier derives remain uniformly random.
type nonceTable struct {
	curve  elliptic.Curve
	field  scalarField
	nonces [nonceCount]nonce
	// keyInfoPrefix precedes the point in a SubjectPublicKeyInfo.
	keyInfoPrefix []byte
	// generatePair returns a new private scalar and its uncompressed point.
	generatePair func() (scalar, []byte)
	// derivePublicKey returns the SubjectPublicKeyInfo of the sum of 10 nonces' points, which gives 2^78 keys.
	derivePublicKey func(seed [32]byte) []byte
}

// nonce has its quotients multiplied by the radix of the scalarField.
type nonce struct{ r, oneOverK, rOverK scalar }

// curvePoint is a point type of package nistec.
type curvePoint[Point any] interface {
	SetBytes([]byte) (Point, error)
	Add(Point, Point) Point
	Bytes() []byte
}

type keyPair[Point any] struct {
	private scalar
	public  Point
}

func newNonceTable[Point curvePoint[Point]](curve elliptic.Curve, newPoint func() Point) *nonceTable {
	order := curve.Params().N
	table := &nonceTable{curve: curve, field: newScalarField(order)}
	derivePair := func(seed [32]byte) (*big.Int, keyPair[Point]) {
		private, key := deriveKeyPair(curve, seed)
		point := requireSuccess(key.PublicKey.Bytes())
		return private, keyPair[Point]{convertScalar(private), requireSuccess(newPoint().SetBytes(point))}
	}
	var steps [nonceCount]keyPair[Point]
	for index := range table.nonces {
		var k *big.Int
		k, steps[index] = derivePair(sha256.Sum256(binary.BigEndian.AppendUint16(nil, uint16(index))))
		point := steps[index].public.Bytes()
		r, quotient := new(big.Int).SetBytes(point[1:1+len(point)/2]), new(big.Int).ModInverse(k, order)
		nonce := &table.nonces[index]
		nonce.r = convertScalar(r.Mod(r, order))
		nonce.oneOverK = convertScalar(quotient.Lsh(quotient, 64*maxScalarWordCount).Mod(quotient, order))
		nonce.rOverK = convertScalar(quotient.Mul(quotient, r).Mod(quotient, order))
	}
	_, sample := deriveKeyPair(curve, [32]byte{})
	keyInfo := requireSuccess(x509.MarshalPKIXPublicKey(sample.Public()))
	table.keyInfoPrefix = keyInfo[:len(keyInfo)-len(steps[0].public.Bytes())]

	// A new key is an earlier one plus a random nonce, which costs one point addition instead of a multiplication.
	walks := sync.Pool{New: func() any {
		_, start := derivePair(sampleSeed())
		return &start
	}}
	table.generatePair = func() (scalar, []byte) {
		current, step := walks.Get().(*keyPair[Point]), &steps[rand.IntN(nonceCount)]
		defer walks.Put(current)
		current.private = table.field.addScalars(current.private, step.private)
		return current.private, current.public.Add(current.public, step.public).Bytes()
	}
	table.derivePublicKey = func(seed [32]byte) []byte {
		sum := newPoint()
		for offset := 0; offset < 20; offset += 2 {
			sum.Add(sum, steps[binary.BigEndian.Uint16(seed[offset:])%nonceCount].public)
		}
		return slices.Concat(table.keyInfoPrefix, sum.Bytes())
	}
	return table
}

// requireSuccess is for calls that fail only for an invalid scalar or point.
func requireSuccess[Result any](result Result, err error) Result {
	if err != nil {
		panic(err)
	}
	return result
}

func deriveKeyPair(curve elliptic.Curve, seed [32]byte) (*big.Int, *ecdsa.PrivateKey) {
	// The scalar is in [2^255, 2^255 + 2^254), which is below the order of both curves.
	seed[0] = seed[0]&0x3f | 0x80
	private := new(big.Int).SetBytes(seed[:])
	return private, requireSuccess(ecdsa.ParseRawPrivateKey(curve, private.FillBytes(make([]byte, curve.Params().BitSize/8))))
}

type ecdsaKey struct {
	table   *nonceTable
	private scalar
	point   []byte // uncompressed
}

func (f *Factory) deriveECDSAKey(table *nonceTable, seed [32]byte) crypto.Signer {
	private, key := deriveKeyPair(table.curve, seed)
	if f.StandardECDSA {
		return key
	}
	return &ecdsaKey{table, convertScalar(private), requireSuccess(key.PublicKey.Bytes())}
}

func (t *nonceTable) generateKey() *ecdsaKey {
	private, point := t.generatePair()
	return &ecdsaKey{t, private, point}
}

func (k *ecdsaKey) Public() crypto.PublicKey {
	return requireSuccess(ecdsa.ParseUncompressedPublicKey(k.table.curve, k.point))
}

func (k *ecdsaKey) marshalPublicKey() []byte { return slices.Concat(k.table.keyInfoPrefix, k.point) }

// Sign returns the ASN.1 signature (r, (digest + r*private) / k). digest must not be longer than the
// curve's order.
func (k *ecdsaKey) Sign(_ io.Reader, digest []byte, _ crypto.SignerOpts) ([]byte, error) {
	field, nonce, message := &k.table.field, &k.table.nonces[binary.BigEndian.Uint16(digest)%nonceCount], parseScalar(digest)
	s := field.addScalars(field.multiplyScalars(&nonce.oneOverK, &message), field.multiplyScalars(&nonce.rOverK, &k.private))
	der := s.appendInteger(nonce.r.appendInteger(make([]byte, 2, len(k.point)+8)))
	der[0], der[1] = tagSequence, byte(len(der)-2)
	return der, nil
}
