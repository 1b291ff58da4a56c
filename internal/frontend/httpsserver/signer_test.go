package httpsserver

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

func TestHandshakeSignatureDependsOnlyOnItsMessage(t *testing.T) {
	key := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), nil))
	original := &tls.Certificate{PrivateKey: key}
	config := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return original, nil }}
	useDeterministicSignatures(config)
	digest := sha256.Sum256(nil)
	signDigest := func() []byte {
		return testutil.Must(testutil.Must(config.GetCertificate(nil)).PrivateKey.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256))
	}
	if first, second := signDigest(), signDigest(); !bytes.Equal(first, second) || !ecdsa.VerifyASN1(&key.PublicKey, digest[:], first) {
		t.Errorf("the signatures are %x and %x, expected the same valid one", first, second)
	}
	if original.PrivateKey != key {
		t.Error("the shared certificate was modified")
	}
}
