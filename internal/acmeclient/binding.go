package acmeclient

import (
	"encoding/json/jsontext"
	"fmt"

	"github.com/go-jose/go-jose/v4"
)

// ExternalAccount is the key identifier and MAC key that a CA gave its customer.
type ExternalAccount struct {
	KeyID  string
	MACKey []byte
}

// SignBinding returns the externalAccountBinding of account's request to newAccountURL (RFC 8555, Section 7.3.4).
func (e *ExternalAccount) SignBinding(account *Account, newAccountURL string) (jsontext.Value, error) {
	options := new(jose.SignerOptions).WithHeader("kid", e.KeyID).WithHeader("url", newAccountURL)
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.HS256, Key: e.MACKey}, options)
	if err != nil {
		return nil, err
	}
	signature, err := signer.Sign([]byte(account.jwk))
	if err != nil {
		return nil, fmt.Errorf("sign the external account binding: %w", err)
	}
	return jsontext.Value(signature.FullSerialize()), nil
}
