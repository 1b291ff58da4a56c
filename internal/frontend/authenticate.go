package frontend

import (
	"cmp"
	"mime"
	"net/http"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/frontend/accounts"
	"heliotrope.example/mtca/internal/frontend/blockedkeys"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/frontend/jws"
	"heliotrope.example/mtca/internal/frontend/nonce"
	"heliotrope.example/mtca/internal/sigverify"
)

// redeemTimeout bounds the wait for the frontend that issued a nonce. A client handles badNonce
// by repeating the request with a nonce from this frontend.
const redeemTimeout = time.Second

// authenticator verifies the signatures of requests, and owns the frontend's nonces.
type authenticator struct {
	urls        urlSet
	number      uint16 // Config.Number
	nonces      *nonce.Issuer
	verifier    *sigverify.Verifier
	view        *cluster.View
	store       *accounts.Store
	service     *accounts.Service
	blockedKeys *blockedkeys.Set
}

// authenticate checks the JWS of a POST request (RFC 8555, Sections 6.2 to 6.5), and sets
// c.payload, c.key and c.account.
func (a *authenticator) authenticate(c *requestContext, message *jws.Message, target endpoint) (err error) {
	// An endpoint for GET accepts POST-as-GET too (RFC 8555, Section 6.3).
	header := &message.Header
	allowed := cmp.Or(target.signer, signerAccount)
	if path, ok := strings.CutPrefix(header.URL, a.urls.base); !ok || path != c.Path {
		problemType := acme.Unauthorized
		if header.URL == "" {
			problemType = acme.Malformed
		}
		return acme.NewProblem(problemType, `JWS "url" is %.300q, expected %.300q`, header.URL, a.urls.base+c.Path)
	}
	isCertificateKey := allowed == signerAccount|signerKey && header.JWK != nil
	if !isCertificateKey || !strings.HasPrefix(header.Algorithm, "ML-DSA-") {
		if err := checkAccountAlgorithm(header.Algorithm); err != nil {
			return err
		}
	}
	switch {
	case header.JWK == nil && allowed&signerAccount == 0:
		return acme.NewProblem(acme.Malformed, `this request must have "jwk" instead of "kid"`)
	case header.JWK != nil && allowed&signerKey == 0:
		return acme.NewProblem(acme.Malformed, `this request must have "kid" instead of "jwk"`)
	case header.JWK != nil:
		c.key, err = parseKey(header.JWK)
	default:
		c.account, err = a.resolveKeyID(c, header.KeyID)
		if err == nil {
			c.key = c.account.Key
		}
	}
	if err != nil {
		return err
	}
	if err := c.key.Verify(a.verifier, message); err != nil {
		c.isRepeatedKeyChange = allowed&signerReplacedKey != 0 && a.isLastKeyChange(c, message)
		if !c.isRepeatedKeyChange {
			return acme.NewProblem(acme.Malformed, "%v", err)
		}
	}
	c.isVerified = true
	if c.account != nil {
		c.ctx.AccountID = &c.account.ID
	}
	c.ReleaseBody()
	if !a.redeemNonce(c, header.Nonce) {
		return describeBadNonce(header.Nonce)
	}
	if c.account != nil {
		if err := c.account.CheckStatus(a.blockedKeys); err != nil {
			return err
		}
	}
	if err := a.blockedKeys.CheckAge(); err != nil && (!target.allowsStaleKeys || a.blockedKeys.GetConfirmationTime() == nil) {
		return err
	}
	if c.account != nil {
		c.ctx.Work.Client.Account = call.IdentifyAccount(c.account.ID)
	}
	c.payload = message.Payload
	return nil
}

func parseRequest(c *requestContext) (*jws.Message, error) {
	if c.ContentType != acme.MediaTypeJOSE {
		if mediaType, _, _ := mime.ParseMediaType(c.ContentType); mediaType != acme.MediaTypeJOSE {
			return nil, acme.NewProblem(acme.Malformed, "Content-Type is %.100q, expected %s", c.ContentType, acme.MediaTypeJOSE).
				WithStatus(http.StatusUnsupportedMediaType)
		}
	}
	message, err := jws.Parse(c.Body, c.Body[len(c.Body):])
	if err != nil {
		return nil, acme.NewProblem(acme.Malformed, "%.300s", err.Error())
	}
	return message, nil
}

func checkAccountAlgorithm(algorithm string) error {
	if slices.Contains(jws.ListAccountAlgorithms(), algorithm) {
		return nil
	}
	algorithms := jws.ListAccountAlgorithms()
	problem := acme.NewProblem(acme.BadSignatureAlgorithm, "JWS algorithm is %.32q, expected one of %q", algorithm, algorithms)
	problem.Algorithms = algorithms
	return problem
}

func parseKey(jwk []byte) (*jws.Key, error) {
	key, err := jws.ParseJWK(jwk)
	if err != nil {
		return nil, acme.NewProblem(acme.BadPublicKey, "%.300s", err.Error())
	}
	return key, nil
}

func (a *authenticator) resolveKeyID(c *requestContext, keyID string) (found *accounts.Account, err error) {
	if id, ok := a.urls.parseAccount(keyID); ok {
		found, c.isAccountFetched, err = a.store.GetLeased(&c.ctx, id, c.lease)
	}
	if found == nil && err == nil {
		err = acme.NewProblem(acme.AccountDoesNotExist, "account %.300q does not exist", keyID)
	}
	return found, err
}

func (a *authenticator) redeemNonce(c *requestContext, text string) bool {
	parsed, ok := nonce.Parse(text)
	if !ok {
		return false
	}
	if parsed.Frontend() == a.number {
		return a.nonces.Redeem(parsed)
	}
	frontends := a.view.Load().Frontends
	if int(parsed.Frontend()) >= len(frontends) {
		return false
	}
	reply, err := redeemNonce.Call(frontends[parsed.Frontend()], &redeemRequest{parsed}, min(redeemTimeout, c.ctx.GetTimeout()))
	return err == nil && reply.Accepted
}

func describeBadNonce(text string) *acme.Problem {
	if strings.Trim(text, acme.Base64URLAlphabet) != "" { // RFC 8555, Section 6.5.2
		return acme.NewProblem(acme.Malformed, "JWS nonce %.64q is not base64url", text)
	}
	// acme.sh recognizes badNonce by this text.
	return acme.NewProblem(acme.BadNonce, "JWS has an invalid anti-replay nonce: %.64q", text)
}
