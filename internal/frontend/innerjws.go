package frontend

import (
	"bytes"
	"encoding/json/jsontext"
	"encoding/json/v2"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/frontend/accounts"
	"heliotrope.example/mtca/internal/frontend/jws"
)

const maxBindingSize = 4 << 10

// parseInnerJWS parses a JWS inside a request's payload, which has the same URL and no nonce.
func (a *authenticator) parseInnerJWS(c *requestContext, encoded []byte) (*jws.Message, error) {
	message, err := jws.Parse(encoded, nil)
	switch {
	case err != nil:
		return nil, acme.NewProblem(acme.Malformed, "inner %.300s", err.Error())
	case message.Header.Nonce != "":
		return nil, acme.NewProblem(acme.Malformed, `inner JWS has a "nonce"`)
	case message.Header.URL != a.urls.base+c.Path:
		return nil, acme.NewProblem(acme.Malformed, `inner JWS "url" is %.300q, expected that of the outer JWS`, message.Header.URL)
	}
	return message, nil
}

// checkExternalBinding implements RFC 8555, Section 7.3.4.
func (a *authenticator) checkExternalBinding(c *requestContext, binding []byte) error {
	settings := a.view.Load()
	if len(binding) == 0 || string(binding) == "null" {
		if settings.Meta.ExternalAccountRequired {
			return acme.NewProblem(acme.ExternalAccountRequired, `newAccount requires "externalAccountBinding"`)
		}
		return nil
	}
	if len(binding) > maxBindingSize {
		return acme.NewProblem(acme.Malformed, "external account binding exceeds %d bytes", maxBindingSize)
	}
	message, err := a.parseInnerJWS(c, binding)
	if err != nil {
		return err
	}
	macKey, found := settings.ExternalAccountKeys[message.Header.KeyID]
	if !found {
		return acme.NewProblem(acme.Unauthorized, "external account %.100q does not exist", message.Header.KeyID)
	}
	if err := message.VerifyMAC(macKey); err != nil {
		return acme.NewProblem(acme.Unauthorized, "external account binding: %v", err)
	}
	if bound, err := jws.ParseJWK(message.Payload); err != nil || !bytes.Equal(bound.PublicKeyInfo, c.key.PublicKeyInfo) {
		return acme.NewProblem(acme.Malformed, "payload of the external account binding is not the account key")
	}
	return nil
}

// isLastKeyChange reports whether message requests the last update of c.account, with valid signatures of the replaced key and
// the current one. The inner JWS has no nonce, so after any later update the response could reveal that to the replaced key.
func (a *authenticator) isLastKeyChange(c *requestContext, message *jws.Message) bool {
	oldKey, newKey, err := a.parseKeyChange(c, message.Payload)
	return err == nil && bytes.Equal(newKey.PublicKeyInfo, c.account.PublicKeyInfo) &&
		accounts.HasKeyChangeSince(c.account.Account, c.account.Version-1, oldKey, newKey) && oldKey.Verify(a.verifier, message) == nil
}

// parseKeyChange checks the inner JWS, and returns its "oldKey" and the key that signed it.
func (a *authenticator) parseKeyChange(c *requestContext, payload []byte) (oldKey, newKey *jws.Key, err error) {
	inner, err := a.parseInnerJWS(c, payload)
	if err != nil {
		return nil, nil, err
	}
	if inner.Header.JWK == nil {
		return nil, nil, acme.NewProblem(acme.Malformed, `inner JWS must have "jwk" instead of "kid"`)
	}
	if err := checkAccountAlgorithm(inner.Header.Algorithm); err != nil {
		return nil, nil, err
	}
	key, err := parseKey(inner.Header.JWK)
	if err != nil {
		return nil, nil, err
	}
	if err := a.service.CheckKey(key); err != nil {
		return nil, nil, err
	}
	if err := key.Verify(a.verifier, inner); err != nil {
		return nil, nil, acme.NewProblem(acme.Malformed, "inner %v", err)
	}
	var request struct {
		Account string         `json:"account"`
		OldKey  jsontext.Value `json:"oldKey"`
	}
	if err := json.Unmarshal(inner.Payload, &request); err != nil {
		return nil, nil, acme.NewProblem(acme.Malformed, "inner JWS payload is invalid: %.300s", err.Error())
	}
	if request.Account != c.account.URL {
		return nil, nil, acme.NewProblem(acme.Malformed, `"account" is %.300q, expected %q`, request.Account, c.account.URL)
	}
	oldKey, err = jws.ParseJWK(request.OldKey)
	if err != nil {
		return nil, nil, accounts.NewOldKeyProblem()
	}
	return oldKey, key, nil
}
