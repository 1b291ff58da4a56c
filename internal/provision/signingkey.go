package provision

import (
	"crypto"
	"fmt"

	"heliotrope.example/mtca/internal/secretfile"
	"heliotrope.example/mtca/internal/signingkey"
	"heliotrope.example/mtca/mtc"
)

// prepareSigningKey returns the content of a key file and its public key: those of keyFile if that is set, or else new ones.
func prepareSigningKey(scheme mtc.Scheme, id mtc.TrustAnchorID, keyFile string) ([]byte, crypto.PublicKey, error) {
	if keyFile == "" {
		key, err := mtc.GenerateKey(scheme)
		if err != nil {
			return nil, nil, err
		}
		content, err := secretfile.MarshalPrivateKey(key)
		return content, key.Public(), err
	}
	key, err := signingkey.Load(keyFile)
	if err != nil {
		return nil, nil, fmt.Errorf("the key of %v: %w", id, err)
	}
	verifier, err := mtc.NewVerifier(id, key.Public())
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", keyFile, err)
	}
	if verifier.Scheme() != scheme {
		return nil, nil, fmt.Errorf("%s has a key for %s, expected the CA's signature scheme %s", keyFile, verifier.Scheme(), scheme)
	}
	content, err := secretfile.Read(keyFile)
	return content, key.Public(), err
}
