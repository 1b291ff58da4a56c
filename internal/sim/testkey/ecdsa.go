package testkey

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"encoding/binary"
	"io"
	"math/big"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

const nonceCount = 1024

// nonceTable holds the part of an ECDSA signature that depends on neither the key nor the message.
// The signed digest selects a row, so the scalars that a verifier derives remain uniformly random.
type nonceTable struct {
	curve  elliptic.Curve
	order  *big.Int
	nonces [nonceCount]struct{ r, kInverse big.Int }
}

func newNonceTable(curve elliptic.Curve) *nonceTable {
	table := &nonceTable{curve: curve, order: curve.Params().N}
	for index := range table.nonces {
		var seed [32]byte
		binary.BigEndian.PutUint64(seed[:], uint64(index))
		k, err := deriveECDSAKey(table, seed)
		if err != nil {
			panic(err) // The seeds are constants.
		}
		point, err := k.publicKey.Bytes()
		if err != nil {
			panic(err)
		}
		nonce := &table.nonces[index]
		nonce.r.SetBytes(point[1:1+len(point)/2]).Mod(&nonce.r, table.order)
		nonce.kInverse.ModInverse(&k.scalar, table.order)
	}
	return table
}

type ecdsaKey struct {
	table     *nonceTable
	scalar    big.Int
	publicKey *ecdsa.PublicKey
}

func deriveECDSAKey(table *nonceTable, seed [32]byte) (*ecdsaKey, error) {
	key := &ecdsaKey{table: table}
	// The scalar is in [2^255, 2^255 + 2^254), which is below the order of both curves.
	seed[0] = seed[0]&0x3f | 0x80
	key.scalar.SetBytes(seed[:])
	privateKey, err := ecdsa.ParseRawPrivateKey(table.curve, key.scalar.FillBytes(make([]byte, table.order.BitLen()/8)))
	if err != nil {
		return nil, err
	}
	key.publicKey = &privateKey.PublicKey
	return key, nil
}

func (k *ecdsaKey) Public() crypto.PublicKey { return k.publicKey }

// Sign returns the ASN.1 signature (r, (digest + r*scalar) / k). digest must not be longer than the
// curve's order.
func (k *ecdsaKey) Sign(_ io.Reader, digest []byte, _ crypto.SignerOpts) ([]byte, error) {
	nonce := &k.table.nonces[binary.BigEndian.Uint16(digest)%nonceCount]
	var sum, s big.Int
	sum.Mul(&nonce.r, &k.scalar).Add(&sum, s.SetBytes(digest))
	s.Mul(&sum, &nonce.kInverse)
	sum.QuoRem(&s, k.table.order, &s)

	builder := cryptobyte.NewBuilder(make([]byte, 0, 2*len(digest)+16))
	builder.AddASN1(asn1.SEQUENCE, func(sequence *cryptobyte.Builder) {
		sequence.AddASN1BigInt(&nonce.r)
		sequence.AddASN1BigInt(&s)
	})
	return builder.Bytes()
}
