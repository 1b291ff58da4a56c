package sigverify

import (
	"crypto/x509"

	"github.com/cloudflare/circl/sign"
	"github.com/cloudflare/circl/sign/mldsa/mldsa44"
	"github.com/cloudflare/circl/sign/mldsa/mldsa65"
	"github.com/cloudflare/circl/sign/mldsa/mldsa87"
)

// mldsaKey uses CIRCL, which has vector instructions and keeps the expanded matrix.
type mldsaKey struct {
	key       sign.PublicKey
	algorithm x509.SignatureAlgorithm
}

type mldsaScheme struct {
	sign.Scheme
	algorithm x509.SignatureAlgorithm
	// keyPrefix precedes the key in a SubjectPublicKeyInfo (RFC 9881). Any bytes of the right size are a key.
	keyPrefix string
}

var mldsaSchemes = [...]mldsaScheme{
	{mldsa44.Scheme(), x509.MLDSA44, "\x30\x82\x05\x32\x30\x0b\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03\x11\x03\x82\x05\x21\x00"},
	{mldsa65.Scheme(), x509.MLDSA65, "\x30\x82\x07\xb2\x30\x0b\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03\x12\x03\x82\x07\xa1\x00"},
	{mldsa87.Scheme(), x509.MLDSA87, "\x30\x82\x0a\x32\x30\x0b\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03\x13\x03\x82\x0a\x21\x00"},
}

func (s *mldsaScheme) parseKey(publicKeyInfo []byte) (publicKey, error) {
	key, err := s.UnmarshalBinaryPublicKey(publicKeyInfo[len(s.keyPrefix):])
	return &mldsaKey{key: key, algorithm: s.algorithm}, err
}

// getSize is an upper bound: the matrix of ML-DSA-87 is 22 times as large as its encoded key.
func (k *mldsaKey) getSize() int { return 28 * k.key.Scheme().PublicKeySize() }

func (k *mldsaKey) verify(request *Request) error {
	if request.Algorithm != JWS && request.Algorithm != k.algorithm {
		return newAlgorithmError(request.Algorithm)
	}
	scheme := k.key.Scheme()
	return convertResult(len(request.Signature) == scheme.SignatureSize() && scheme.Verify(k.key, request.Message, request.Signature, nil))
}
