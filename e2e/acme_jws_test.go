package e2e

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/hmac"
	"crypto/mldsa"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// signer is a key and, unless requests carry it as "jwk", its account URL.
type signer struct {
	key crypto.Signer
	url string
}

// signedRequest is a POST request before it is signed. An edit may make it invalid.
type signedRequest struct {
	key        any // a crypto.Signer, or the []byte of a MAC key
	protected  map[string]any
	payload    []byte
	envelope   map[string]any // replaces or adds members of the JWS
	httpHeader http.Header
}

// newSignedRequest encodes payload as JSON, unless it is nil (POST-as-GET) or a string.
func newSignedRequest(by signer, url string, payload any) *signedRequest {
	r := &signedRequest{
		key: by.key, protected: map[string]any{"url": url, "kid": by.url, "alg": selectAlgorithm(by.key)},
		envelope: map[string]any{}, httpHeader: http.Header{"Content-Type": {acme.MediaTypeJOSE}},
	}
	if by.url == "" {
		delete(r.protected, "kid")
		r.protected["jwk"] = encodeJWK(by.key.Public())
	}
	if text, isText := payload.(string); isText {
		r.payload = []byte(text)
	} else if payload != nil {
		r.payload = testutil.Must(json.Marshal(payload))
	}
	return r
}

func encodeBase64URL(data []byte) string { return base64.RawURLEncoding.EncodeToString(data) }

func encodeJWK(key crypto.PublicKey) jsontext.Value {
	if key, isMLDSA := key.(*mldsa.PublicKey); isMLDSA {
		return fmt.Appendf(nil, `{"kty":"AKP","alg":%q,"pub":%q}`, key.Parameters(), encodeBase64URL(key.Bytes()))
	}
	return testutil.Must(jose.JSONWebKey{Key: key}.MarshalJSON())
}

func selectAlgorithm(key crypto.Signer) string {
	switch key := key.Public().(type) {
	case *ecdsa.PublicKey:
		return fmt.Sprint("ES", min(key.Params().BitSize, 512))
	case *rsa.PublicKey:
		return "RS256"
	case *mldsa.PublicKey:
		return key.Parameters().String()
	}
	return "EdDSA"
}

func computeSignature(key any, input []byte) []byte {
	switch key := key.(type) {
	case []byte:
		mac := hmac.New(sha256.New, key)
		mac.Write(input)
		return mac.Sum(nil)
	case *ecdsa.PrivateKey:
		size := (key.Params().BitSize + 7) / 8
		hash := map[int]crypto.Hash{32: crypto.SHA256, 48: crypto.SHA384, 66: crypto.SHA512}[size].New()
		hash.Write(input)
		r, s, err := ecdsa.Sign(rand.Reader, key, hash.Sum(nil))
		return append(testutil.Must(r, err).FillBytes(make([]byte, size)), s.FillBytes(make([]byte, size))...)
	case *rsa.PrivateKey:
		return testutil.Must(crypto.SignMessage(key, rand.Reader, input, crypto.SHA256))
	}
	return testutil.Must(key.(crypto.Signer).Sign(rand.Reader, input, crypto.Hash(0)))
}

func (r *signedRequest) encode() jsontext.Value {
	protected, payload := encodeBase64URL(testutil.Must(json.Marshal(r.protected))), encodeBase64URL(r.payload)
	members := map[string]any{"protected": protected, "payload": payload}
	for name, value := range r.envelope {
		members[name] = value
	}
	if members["signature"] == nil {
		members["signature"] = encodeBase64URL(computeSignature(r.key, fmt.Appendf(nil, "%s.%s", members["protected"], members["payload"])))
	}
	return testutil.Must(json.Marshal(members))
}

// postRequest repeats a request that admission control rejected. Only after a fault does it repeat one that got another 503,
// or badNonce for a fresh nonce.
func (s *acmeServer) postRequest(ctx context.Context, by signer, url string, payload any, edits ...func(*signedRequest)) (*acmeResponse, error) {
	for deadline := time.Now().Add(testcluster.Timeout); ; {
		response, err := s.sendRequest(ctx, http.MethodHead, s.directory.NewNonce, nil, nil)
		if err != nil {
			return nil, err
		}
		request, nonce := newSignedRequest(by, url, payload), response.Header.Get("Replay-Nonce")
		request.protected["nonce"] = nonce
		for _, edit := range edits {
			edit(request)
		}
		if response, err = s.sendRequest(ctx, http.MethodPost, url, request.httpHeader, request.encode()); err != nil {
			return nil, err
		}
		isNonceLost := request.protected["nonce"] == nonce && bytes.Contains(response.body, []byte(acme.BadNonce))
		isUnavailable := response.StatusCode == http.StatusServiceUnavailable
		isOverloaded := isUnavailable && bytes.Contains(response.body, []byte("the service is overloaded"))
		if isRepeatable := isOverloaded || s.HasHadFault() && (isNonceLost || isUnavailable); !isRepeatable || time.Now().After(deadline) {
			return response, nil
		}
		s.t.Logf("repeating POST %s after %s", url, response.body)
	}
}

func (s *acmeServer) post(t *testing.T, by signer, url string, payload any, edits ...func(*signedRequest)) *acmeResponse {
	t.Helper()
	response, err := s.postRequest(t.Context(), by, url, payload, edits...)
	testutil.RequireNoError(t, err)
	return response
}

func setProtected(name string, value any) func(*signedRequest) {
	return func(r *signedRequest) {
		if r.protected[name] = value; value == nil {
			delete(r.protected, name)
		}
	}
}

func setMember(name string, value any) func(*signedRequest) {
	return func(r *signedRequest) { r.envelope[name] = value }
}

func setHTTPHeader(name, value string) func(*signedRequest) {
	return func(r *signedRequest) { r.httpHeader.Set(name, value) }
}
