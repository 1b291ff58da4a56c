package config

import (
	"crypto"
	"crypto/x509"
	"encoding/base64"
	"fmt"

	"heliotrope.example/mtca/mtc"
)

// PublicKey is a DER SubjectPublicKeyInfo, which is base64 in a file.
type PublicKey string

// NewPublicKey encodes key.
func NewPublicKey(key crypto.PublicKey) (PublicKey, error) {
	der, err := x509.MarshalPKIXPublicKey(key)
	return PublicKey(der), err
}

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, []byte(k)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error {
	der, err := base64.StdEncoding.AppendDecode(nil, text)
	if err == nil {
		_, err = x509.ParsePKIXPublicKey(der)
	}
	if err != nil {
		return fmt.Errorf("expected a base64 SubjectPublicKeyInfo: %w", err)
	}
	*k = PublicKey(der)
	return nil
}

// NewVerifier returns the verifier of the cosigner id that has this key.
func (k PublicKey) NewVerifier(id mtc.TrustAnchorID) (*mtc.Verifier, error) {
	key, err := x509.ParsePKIXPublicKey([]byte(k))
	if err != nil {
		return nil, fmt.Errorf("public_key of cosigner %s: %w", id, err)
	}
	return mtc.NewVerifier(id, key)
}
