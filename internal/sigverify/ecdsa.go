package sigverify

import (
	"crypto"
	"crypto/x509"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"heliotrope.example/mtca/internal/sigverify/ecverify"
)

type ecdsaKey struct {
	key ecverify.Key
	// jwsHash has the size of the curve's scalars.
	jwsHash crypto.Hash
}

func (k *ecdsaKey) withTable(size ecverify.TableSize) *ecdsaKey {
	return &ecdsaKey{key: k.key.WithTable(size), jwsHash: k.jwsHash}
}

func (k *ecdsaKey) getSize() int { return k.key.TableBytes() }

// verifyJWS reads r and s as integers of a fixed size (RFC 7518, Section 3.4).
func (k *ecdsaKey) verifyJWS(message, signature []byte) bool {
	size := k.jwsHash.Size()
	return len(signature) == 2*size && k.key.Verify(computeDigest(k.jwsHash, message), signature[:size], signature[size:])
}

func (k *ecdsaKey) verifyX509(algorithm x509.SignatureAlgorithm, message, signature []byte) (isValid, isSupported bool) {
	var hash crypto.Hash
	switch algorithm {
	case x509.ECDSAWithSHA256:
		hash = crypto.SHA256
	case x509.ECDSAWithSHA384:
		hash = crypto.SHA384
	case x509.ECDSAWithSHA512:
		hash = crypto.SHA512
	default:
		return false, false
	}
	input := cryptobyte.String(signature)
	var integers cryptobyte.String
	var r, s []byte
	return input.ReadASN1(&integers, asn1.SEQUENCE) && input.Empty() &&
		integers.ReadASN1Integer(&r) && integers.ReadASN1Integer(&s) && integers.Empty() &&
		k.key.Verify(computeDigest(hash, message), r, s), true
}
