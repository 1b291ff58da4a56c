package acmeclient

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/mldsa"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json/jsontext"
	"errors"
	"fmt"
	"math/big"
	"strings"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// Account is an account key and its URL. Once registered, it is safe for concurrent use.
type Account struct {
	// URL is empty until Client.Register succeeds.
	URL string

	key        crypto.Signer
	algorithm  string
	hash       crypto.Hash
	jwk        string // canonical form of RFC 7638, Section 3
	thumbprint string
}

// NewAccount returns an unregistered account for a P-256, P-384 or RSA key. With an ML-DSA key it can only
// revoke a certificate for that key.
func NewAccount(key crypto.Signer) (*Account, error) {
	account := &Account{key: key, hash: crypto.SHA256}
	encode := base64.RawURLEncoding.EncodeToString
	switch publicKey := key.Public().(type) {
	case *ecdsa.PublicKey:
		curveName := publicKey.Curve.Params().Name
		switch publicKey.Curve {
		case elliptic.P256():
			account.algorithm = "ES256"
		case elliptic.P384():
			account.algorithm, account.hash = "ES384", crypto.SHA384
		default:
			return nil, fmt.Errorf("account key is on curve %s, expected P-256 or P-384", curveName)
		}
		point, err := publicKey.Bytes()
		if err != nil {
			return nil, err
		}
		x, y := point[1:1+len(point)/2], point[1+len(point)/2:]
		account.jwk = `{"crv":"` + curveName + `","kty":"EC","x":"` + encode(x) + `","y":"` + encode(y) + `"}`
	case *rsa.PublicKey:
		account.algorithm = "RS256"
		account.jwk = `{"e":"` + encode(big.NewInt(int64(publicKey.E)).Bytes()) + `","kty":"RSA","n":"` + encode(publicKey.N.Bytes()) + `"}`
	case *mldsa.PublicKey:
		account.algorithm, account.hash = publicKey.Parameters().String(), 0
		account.jwk = `{"alg":"` + account.algorithm + `","kty":"AKP","pub":"` + encode(publicKey.Bytes()) + `"}`
	default:
		return nil, fmt.Errorf("account key has type %T, expected ECDSA, RSA or ML-DSA", publicKey)
	}
	digest := sha256.Sum256([]byte(account.jwk))
	account.thumbprint = encode(digest[:])
	return account, nil
}

// Thumbprint returns the SHA-256 thumbprint of the key (RFC 7638) in base64url.
func (a *Account) Thumbprint() string { return a.thumbprint }

// KeyAuthorization returns the response to the challenge with token (RFC 8555, Section 8.1).
func (a *Account) KeyAuthorization(token string) string {
	return token + "." + a.thumbprint
}

// jwsEncoder makes flattened JWS objects (RFC 8555, Section 6.2) in buffers that it reuses.
type jwsEncoder struct {
	header, signingInput, body []byte
}

// encodeJWS returns a request body that is valid until the next call. It names the account by URL,
// or by its key if the account is unregistered. An inner JWS has an empty nonce, which is omitted.
func (e *jwsEncoder) encodeJWS(account *Account, url, nonce string, payload []byte) ([]byte, error) {
	header := append(append(e.header[:0], `{"alg":"`...), account.algorithm...)
	header, urlErr := jsontext.AppendQuote(append(header, `","url":`...), url)
	var nonceErr, keyIDErr error
	if nonce != "" {
		header, nonceErr = jsontext.AppendQuote(append(header, `,"nonce":`...), nonce)
	}
	if account.URL == "" {
		header = append(append(header, `,"jwk":`...), account.jwk...)
	} else {
		header, keyIDErr = jsontext.AppendQuote(append(header, `,"kid":`...), account.URL)
	}
	if err := errors.Join(nonceErr, urlErr, keyIDErr); err != nil {
		return nil, fmt.Errorf("encode JWS header for %q: %w", url, err)
	}
	e.header = append(header, '}')

	e.signingInput = base64.RawURLEncoding.AppendEncode(e.signingInput[:0], e.header)
	headerLength := len(e.signingInput)
	e.signingInput = base64.RawURLEncoding.AppendEncode(append(e.signingInput, '.'), payload)
	signature, err := crypto.SignMessage(account.key, rand.Reader, e.signingInput, account.hash)
	if err == nil && strings.HasPrefix(account.algorithm, "ES") {
		signature, err = convertECDSASignature(signature, account.hash.Size())
	}
	if err != nil {
		return nil, fmt.Errorf("sign request: %w", err)
	}

	body := append(append(e.body[:0], `{"protected":"`...), e.signingInput[:headerLength]...)
	body = append(append(body, `","payload":"`...), e.signingInput[headerLength+1:]...)
	body = base64.RawURLEncoding.AppendEncode(append(body, `","signature":"`...), signature)
	e.body = append(body, `"}`...)
	return e.body, nil
}

// convertECDSASignature turns an ASN.1 signature into the fixed-width form of RFC 7518, Section 3.4.
func convertECDSASignature(der cryptobyte.String, scalarSize int) ([]byte, error) {
	var sequence cryptobyte.String
	var r, s []byte
	if !der.ReadASN1(&sequence, asn1.SEQUENCE) || !sequence.ReadASN1Integer(&r) || !sequence.ReadASN1Integer(&s) ||
		max(len(r), len(s)) > scalarSize {
		return nil, errors.New("key returned a malformed ECDSA signature")
	}
	signature := make([]byte, 2*scalarSize)
	copy(signature[scalarSize-len(r):], r)
	copy(signature[2*scalarSize-len(s):], s)
	return signature, nil
}
