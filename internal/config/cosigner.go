package config

import (
	"crypto"
	"crypto/x509"
	"encoding/base64"
	"fmt"

	"heliotrope.example/mtca/mtc"
)

// ID is a trust anchor ID in dotted form. It is a struct because the TOML library ignores the text methods of a
// string type.
type ID struct{ mtc.TrustAnchorID }

// PublicKey is a SubjectPublicKeyInfo in base64.
type PublicKey string

// NewPublicKey encodes key.
func NewPublicKey(key crypto.PublicKey) (PublicKey, error) {
	der, err := x509.MarshalPKIXPublicKey(key)
	return PublicKey(base64.StdEncoding.EncodeToString(der)), err
}

// DER returns the SubjectPublicKeyInfo, or nil if k is not base64.
func (k PublicKey) DER() []byte {
	der, err := base64.StdEncoding.DecodeString(string(k))
	if err != nil {
		return nil
	}
	return der
}

// NewVerifier returns the verifier of the cosigner id that has this key.
func (k PublicKey) NewVerifier(id ID) (*mtc.Verifier, error) {
	key, err := x509.ParsePKIXPublicKey(k.DER())
	if err != nil {
		return nil, fmt.Errorf("expected a base64 SubjectPublicKeyInfo: %w", err)
	}
	return mtc.NewVerifier(id.TrustAnchorID, key)
}

// checkCosigner checks the keys id and public_key of the table at prefix. publicKey may be empty.
func checkCosigner(problems *checker, prefix string, id ID, publicKey PublicKey) {
	problems.require(id != ID{}, prefix+".id", "", `a trust anchor ID such as "32473.1"`)
	if id == (ID{}) || publicKey == "" {
		return
	}
	if _, err := publicKey.NewVerifier(id); err != nil {
		problems.add("%s.public_key = %.24q...: %v", prefix, publicKey, err)
	}
}
