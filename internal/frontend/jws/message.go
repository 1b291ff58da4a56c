// Package jws parses and verifies the JSON Web Signatures of ACME requests (RFC 8555, Section 6.2).
package jws

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"errors"
	"fmt"
	"hash"
)

var encoding = base64.RawURLEncoding.Strict()

// Header is the protected header.
type Header struct {
	Algorithm string         `json:"alg"`
	KeyID     string         `json:"kid"`
	JWK       jsontext.Value `json:"jwk"`
	Nonce     string         `json:"nonce"`
	URL       string         `json:"url"`
	// ACME allows no extension, so Parse rejects a header that has one of these.
	Critical jsontext.Value `json:"crit"`
	Base64   jsontext.Value `json:"b64"`
}

// Message is a JWS whose signature has not been verified.
type Message struct {
	Header  Header
	Payload []byte // empty in a POST-as-GET request

	signingInput []byte
	signature    []byte
}

// Parse decodes the flattened JSON serialization. The result does not alias body.
func Parse(body []byte) (*Message, error) {
	var envelope struct {
		Protected  string         `json:"protected"`
		Payload    *string        `json:"payload"`
		Signature  string         `json:"signature"`
		Header     jsontext.Value `json:"header"`
		Signatures jsontext.Value `json:"signatures"`
	}
	switch err := json.Unmarshal(body, &envelope); {
	case err != nil:
		return nil, fmt.Errorf("JWS is not a valid JSON object: %w", err)
	case envelope.Signatures != nil:
		return nil, errors.New(`JWS has "signatures"; use the flattened serialization`)
	case envelope.Header != nil:
		return nil, errors.New(`JWS has an unprotected "header"`)
	case envelope.Protected == "" || envelope.Payload == nil:
		return nil, errors.New(`JWS lacks "protected" or "payload"`)
	}
	m := &Message{signingInput: []byte(envelope.Protected + "." + *envelope.Payload)}
	header, err := encoding.DecodeString(envelope.Protected)
	if err != nil {
		return nil, fmt.Errorf("JWS protected header is not base64url: %w", err)
	}
	if m.Payload, err = encoding.DecodeString(*envelope.Payload); err != nil {
		return nil, fmt.Errorf("JWS payload is not base64url: %w", err)
	}
	if m.signature, err = encoding.DecodeString(envelope.Signature); err != nil {
		return nil, fmt.Errorf("JWS signature is not base64url: %w", err)
	}
	if err := json.Unmarshal(header, &m.Header); err != nil {
		return nil, fmt.Errorf("JWS protected header is not a valid JSON object: %w", err)
	}
	switch {
	case m.Header.Critical != nil || m.Header.Base64 != nil:
		return nil, errors.New(`JWS protected header has "crit" or "b64"`)
	case (m.Header.KeyID == "") == (m.Header.JWK == nil):
		return nil, errors.New(`JWS protected header must have exactly one of "kid" and "jwk"`)
	}
	return m, nil
}

// VerifyMAC checks the MAC of an external account binding (RFC 8555, Section 7.3.4).
func (m *Message) VerifyMAC(key []byte) error {
	var newHash func() hash.Hash
	switch m.Header.Algorithm {
	case "HS256":
		newHash = sha256.New
	case "HS384":
		newHash = sha512.New384
	case "HS512":
		newHash = sha512.New
	default:
		return fmt.Errorf("JWS algorithm is %.32q, expected HS256, HS384 or HS512", m.Header.Algorithm)
	}
	mac := hmac.New(newHash, key)
	mac.Write(m.signingInput)
	if !hmac.Equal(mac.Sum(nil), m.signature) {
		return errors.New("JWS MAC is invalid")
	}
	return nil
}
