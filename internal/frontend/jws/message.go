// Package jws parses and verifies the JSON Web Signatures of ACME requests (RFC 8555, Section 6.2).
package jws

import (
	"bytes"
	"cmp"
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
	"sync"
)

var encoding = base64.RawURLEncoding.Strict()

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
	names := [...]string{"protected", "payload", "signature", "header", "signatures"}
	var members [len(names)]jsontext.Value
	if err := parseObject(body, names[:], members[:]); err != nil {
		return nil, fmt.Errorf("JWS is not a valid JSON object: %.200s", err.Error())
	}
	switch {
	case members[4] != nil:
		return nil, errors.New(`JWS has "signatures"; use the flattened serialization`)
	case members[3] != nil:
		return nil, errors.New(`JWS has an unprotected "header"`)
	}
	var text, decoded [3][]byte
	buffer := slices.Grow(scratch[:0], 2*len(body))
	for i, name := range names[:3] {
		if members[i].Kind() != '"' {
			return nil, fmt.Errorf("JWS is missing the string %q", name)
		}
		text[i] = unquoteString(members[i])
		part, err := encoding.AppendDecode(buffer, text[i])
		// The decoder skips line breaks, which RFC 7515 forbids.
		if err != nil || encoding.EncodedLen(len(part)) != len(text[i]) {
			return nil, fmt.Errorf("JWS %q is not base64url without padding", name)
		}
		decoded[i], buffer = slices.Clip(part), part[len(part):]
	}
	m := &Message{Payload: bytes.Clone(decoded[1]), signature: decoded[2], signingInput: append(append(append(buffer, text[0]...), '.'), text[1]...)}
	if err := m.Header.parse(decoded[0]); err != nil {
		return nil, fmt.Errorf("JWS protected header %w", err)
	}
	if err := checkNesting(m.Payload); err != nil {
		return nil, fmt.Errorf("JWS payload is invalid: %w", err)
	}
	return m, nil
}

func (h *Header) parse(encoded []byte) error {
	names := [...]string{"alg", "kid", "nonce", "url", "jwk", "crit", "b64"}
	var members [len(names)]jsontext.Value
	if err := parseObject(encoded, names[:], members[:]); err != nil {
		return fmt.Errorf("is not a valid JSON object: %.200s", err.Error())
	}
	var values strings.Builder // one allocation for all
	values.Grow(len(encoded))
	for i, field := range [...]*string{&h.Algorithm, &h.KeyID, &h.Nonce, &h.URL} {
		if members[i] == nil {
			continue
		}
		if members[i].Kind() != '"' {
			return fmt.Errorf("has %q, which is not a string", names[i])
		}
		start := values.Len()
		values.Write(unquoteString(members[i]))
		*field = values.String()[start:]
	}
	h.JWK = bytes.Clone(members[4])
	switch {
	case members[5] != nil || members[6] != nil: // ACME allows no extension.
		return errors.New(`has "crit" or "b64"`)
	case (h.KeyID == "") == (h.JWK == nil):
		return errors.New(`must have exactly one of "kid" and "jwk"`)
	}
	return nil
}

// objectParser reads from a bytes.Buffer, which jsontext does without a copy.
type objectParser struct {
	input   bytes.Buffer
	decoder jsontext.Decoder
}

var parserPool = sync.Pool{New: func() any { return new(objectParser) }}

// parseObject requires encoded to be one I-JSON object (RFC 7493): valid UTF-8, and no duplicate name at
// any depth. It stores the values of names, except null, in members, as subslices of encoded.
func parseObject(encoded []byte, names []string, members []jsontext.Value) error {
	if err := checkNesting(encoded); err != nil {
		return err
	}
	parser := parserPool.Get().(*objectParser)
	defer parserPool.Put(parser)
	parser.input = *bytes.NewBuffer(encoded)
	decoder := &parser.decoder
	decoder.Reset(&parser.input)
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return cmp.Or(err, errors.New("it does not start with {"))
	}
	for decoder.PeekKind() != '}' {
		name, err := decoder.ReadValue()
		if err != nil {
			return err
		}
		index := slices.Index(names, string(unquoteString(name)))
		value, err := decoder.ReadValue()
		if err != nil {
			return err
		}
		if end := int(decoder.InputOffset()); index >= 0 && value.Kind() != 'n' {
			members[index] = encoded[end-len(value) : end]
		}
	}
	if _, err := decoder.ReadToken(); err != nil {
		return err
	}
	if len(bytes.TrimLeft(encoded[decoder.InputOffset():], " \t\r\n")) > 0 {
		return errors.New("text follows the final }")
	}
	return nil
}

// maxNestingDepth bounds the stack of the recursive JSON decoders, which would otherwise take megabytes per request.
const maxNestingDepth = 300

// checkNesting leaves syntax errors to the decoder that follows, which stops at the same byte.
func checkNesting(encoded []byte) error {
	if bytes.Count(encoded, []byte("["))+bytes.Count(encoded, []byte("{")) <= maxNestingDepth {
		return nil
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(encoded))
	for _, err := decoder.ReadToken(); err == nil; _, err = decoder.ReadToken() {
		if decoder.StackDepth() > maxNestingDepth {
			return fmt.Errorf("it is nested more than %d levels deep", maxNestingDepth)
		}
	}
	return nil
}

// unquoteString returns the contents of a valid JSON string. It copies them only if they have an escape.
func unquoteString(quoted jsontext.Value) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	unquoted, _ := jsontext.AppendUnquote(nil, quoted)
	return unquoted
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
