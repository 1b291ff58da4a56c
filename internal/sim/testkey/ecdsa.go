package testkey

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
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
		k, key, err := table.deriveKeyPair(sha256.Sum256(binary.BigEndian.AppendUint16(nil, uint16(index))))
		if err != nil {
			panic(err) // The seeds are constants.
		}
		point, err := key.PublicKey.Bytes()
		if err != nil {
			panic(err)
		}
		nonce := &table.nonces[index]
		nonce.r.SetBytes(point[1:1+len(point)/2]).Mod(&nonce.r, table.order)
		nonce.kInverse.ModInverse(k, table.order)
	}
	return table
}

func (t *nonceTable) deriveKeyPair(seed [32]byte) (*big.Int, *ecdsa.PrivateKey, error) {
	// The scalar is in [2^255, 2^255 + 2^254), which is below the order of both curves.
	seed[0] = seed[0]&0x3f | 0x80
	scalar := new(big.Int).SetBytes(seed[:])
	key, err := ecdsa.ParseRawPrivateKey(t.curve, scalar.FillBytes(make([]byte, t.order.BitLen()/8)))
	return scalar, key, err
}

type ecdsaKey struct {
	table     *nonceTable
	scalar    *big.Int
	publicKey *ecdsa.PublicKey
}

func (f *Factory) deriveECDSAKey(table *nonceTable, seed [32]byte) (crypto.Signer, error) {
	scalar, key, err := table.deriveKeyPair(seed)
	if err != nil || f.StandardECDSA {
		return key, err
	}
	return &ecdsaKey{table: table, scalar: scalar, publicKey: &key.PublicKey}, nil
}

func (k *ecdsaKey) Public() crypto.PublicKey { return k.publicKey }

// Sign returns the ASN.1 signature (r, (digest + r*scalar) / k). digest must not be longer than the
// curve's order.
func (k *ecdsaKey) Sign(_ io.Reader, digest []byte, _ crypto.SignerOpts) ([]byte, error) {
	nonce := &k.table.nonces[binary.BigEndian.Uint16(digest)%nonceCount]
	var sum, s big.Int
	sum.Mul(&nonce.r, k.scalar).Add(&sum, s.SetBytes(digest))
	s.Mul(&sum, &nonce.kInverse)
	sum.QuoRem(&s, k.table.order, &s)

	builder := cryptobyte.NewBuilder(make([]byte, 0, 2*len(digest)+16))
	builder.AddASN1(asn1.SEQUENCE, func(sequence *cryptobyte.Builder) {
		sequence.AddASN1BigInt(&nonce.r)
		sequence.AddASN1BigInt(&s)
	})
	return builder.Bytes()
}
