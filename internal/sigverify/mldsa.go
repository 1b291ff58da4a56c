package sigverify

import (
	"crypto/mldsa"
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

func newMLDSAKey(standard *mldsa.PublicKey) (publicKey, error) {
	scheme, algorithm := mldsa44.Scheme(), x509.MLDSA44
	switch standard.Parameters() {
	case mldsa.MLDSA65():
		scheme, algorithm = mldsa65.Scheme(), x509.MLDSA65
	case mldsa.MLDSA87():
		scheme, algorithm = mldsa87.Scheme(), x509.MLDSA87
	}
	key, err := scheme.UnmarshalBinaryPublicKey(standard.Bytes())
	return &mldsaKey{key: key, algorithm: algorithm}, err
}

// getSize is an upper bound: the matrix of ML-DSA-87 is 22 times as large as its encoded key.
func (k *mldsaKey) getSize() int { return 28 * k.key.Scheme().PublicKeySize() }

func (k *mldsaKey) verifyJWS(message, signature []byte) bool {
	scheme := k.key.Scheme()
	return len(signature) == scheme.SignatureSize() && scheme.Verify(k.key, message, signature, nil)
}

func (k *mldsaKey) verifyX509(algorithm x509.SignatureAlgorithm, message, signature []byte) (isValid, isSupported bool) {
	if algorithm != k.algorithm {
		return false, false
	}
	return k.verifyJWS(message, signature), true
}
