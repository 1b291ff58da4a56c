package profile

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/mldsa"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
)

// CheckKey returns an error if key has an unsupported type or size, is weak, or is blocked.
func (p *Policy) CheckKey(key crypto.PublicKey) error {
	_, err := p.checkAndMarshalKey(key)
	return err
}

// checkAndMarshalKey returns the canonical SubjectPublicKeyInfo of an acceptable key.
func (p *Policy) checkAndMarshalKey(key crypto.PublicKey) ([]byte, error) {
	if err := checkKeyStrength(key); err != nil {
		return nil, err
	}
	publicKeyInfo, err := x509.MarshalPKIXPublicKey(key) // rejects points that are not on the curve
	if err != nil {
		return nil, fmt.Errorf("the key is invalid: %w", err)
	}
	return publicKeyInfo, p.checkKeyNotBlocked(publicKeyInfo)
}

func (p *Policy) checkKeyNotBlocked(publicKeyInfo []byte) error {
	if p.blockedKeys[sha256.Sum256(publicKeyInfo)] {
		return errors.New("the key is blocked because it is known to be compromised")
	}
	return nil
}

func checkKeyStrength(key crypto.PublicKey) error {
	switch key := key.(type) {
	case *ecdsa.PublicKey:
		if key.Curve != elliptic.P256() && key.Curve != elliptic.P384() {
			return fmt.Errorf("the ECDSA curve %s is not supported; use P-256 or P-384", key.Params().Name)
		}
		return nil
	case *rsa.PublicKey:
		return checkRSAKey(key)
	case *mldsa.PublicKey:
		return nil
	default:
		return fmt.Errorf("the key type %T is not supported; use ECDSA, RSA or ML-DSA", key)
	}
}
