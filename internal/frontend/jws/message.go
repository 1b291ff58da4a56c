// Package jws parses and verifies the JSON Web Signatures of ACME requests (RFC 8555, Section 6.2).
package jws

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/json/jsontext"
	"errors"
	"fmt"
	"hash"
	"slices"
	"strings"

	"github.com/valyala/fastjson"
)

// maxUncheckedContainers exceeds the objects and arrays of any usual JWS or protected header.
const maxUncheckedContainers = 8

var encoding = base64.RawURLEncoding.Strict()

var parserPool fastjson.ParserPool

// Header is the protected header.
type Header struct {
	Algorithm, KeyID, Nonce, URL string
	JWK                          []byte // JSON, or nil
}

// Message is a JWS whose signature has not been verified.
type Message struct {
	Header  Header
	Payload []byte // empty in a POST-as-GET request

	signingInput []byte
	signature    []byte
}

// Parse decodes the flattened JSON serialization. It keeps the data for verifying the signature in
// scratch, if that has twice the capacity of body's length. Header and Payload alias neither.
func Parse(body, scratch []byte) (*Message, error) {
	parser := parserPool.Get()
	defer parserPool.Put(parser)
	var members [5]*fastjson.Value
	if err := parseObject(parser, body, members[:], "protected", "payload", "signature", "header", "signatures"); err != nil {
		return nil, fmt.Errorf("JWS %w", err)
	}
	switch {
	case members[4] != nil:
		return nil, errors.New(`JWS has "signatures"; use the flattened serialization`)
	case members[3] != nil:
		return nil, errors.New(`JWS has an unprotected "header"`)
	}
	var text, decoded [3][]byte
	buffer := slices.Grow(scratch[:0], 2*len(body))
	for i, name := range [...]string{"protected", "payload", "signature"} {
		if members[i] == nil || members[i].Type() != fastjson.TypeString {
			return nil, fmt.Errorf("JWS lacks the string %q", name)
		}
		text[i] = members[i].GetStringBytes()
		part, err := encoding.AppendDecode(buffer, text[i])
		// The decoder skips line breaks, which RFC 7515 forbids.
		if err != nil || encoding.EncodedLen(len(part)) != len(text[i]) {
			return nil, fmt.Errorf("JWS %q is not base64url without padding", name)
		}
		decoded[i], buffer = slices.Clip(part), part[len(part):]
	}
	m := &Message{Payload: bytes.Clone(decoded[1]), signature: decoded[2], signingInput: append(append(append(buffer, text[0]...), '.'), text[1]...)}
	if err := m.Header.parse(parser, decoded[0]); err != nil {
		return nil, fmt.Errorf("JWS protected header %w", err)
	}
	return m, nil
}

func (h *Header) parse(parser *fastjson.Parser, encoded []byte) error {
	names := [...]string{"alg", "kid", "nonce", "url", "jwk", "crit", "b64"}
	var members [len(names)]*fastjson.Value
	if err := parseObject(parser, encoded, members[:], names[:]...); err != nil {
		return err
	}
	var values strings.Builder // one allocation for all
	values.Grow(len(encoded))
	for i, field := range [...]*string{&h.Algorithm, &h.KeyID, &h.Nonce, &h.URL} {
		if members[i] != nil && members[i].Type() != fastjson.TypeString {
			return fmt.Errorf("has %q, which is not a string", names[i])
		}
		start := values.Len()
		values.Write(members[i].GetStringBytes())
		*field = values.String()[start:]
	}
	if members[4] != nil {
		h.JWK = members[4].MarshalTo(nil)
	}
	switch {
	case members[5] != nil || members[6] != nil: // ACME allows no extension.
		return errors.New(`has "crit" or "b64"`)
	case (h.KeyID == "") == (h.JWK == nil):
		return errors.New(`must have exactly one of "kid" and "jwk"`)
	}
	return nil
}

// parseObject stores in members, which are valid until parser is used again, the values of names.
// It leaves out null values.
func parseObject(parser *fastjson.Parser, encoded []byte, members []*fastjson.Value, names ...string) error {
	// At each level of nesting fastjson copies its error message, which can quote the whole input.
	if bytes.Count(encoded, []byte("{"))+bytes.Count(encoded, []byte("[")) > maxUncheckedContainers {
		if _, err := jsontext.NewDecoder(bytes.NewBuffer(encoded)).ReadValue(); err != nil {
			return fmt.Errorf("is not a valid JSON object: %.200s", err.Error())
		}
	}
	var object *fastjson.Object
	value, err := parser.ParseBytes(encoded)
	if err == nil {
		object, err = value.Object()
	}
	if err != nil {
		return fmt.Errorf("is not a valid JSON object: %.200s", err.Error())
	}
	object.Visit(func(name []byte, member *fastjson.Value) {
		index := slices.Index(names, string(name))
		switch {
		case index < 0:
		case members[index] != nil:
			err = fmt.Errorf("has a duplicate %q", names[index])
		case member.Type() != fastjson.TypeNull:
			members[index] = member
		}
	})
	return err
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
