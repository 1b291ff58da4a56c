package frontend

import (
	"cmp"
	"mime"
	"net/http"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/jws"
	"heliotrope.example/mtca/internal/frontend/nonce"
)

// redeemTimeout bounds the wait for the frontend that issued a nonce. A client answers badNonce
// by repeating the request with a nonce from this frontend.
const redeemTimeout = time.Second

// authenticate checks the JWS of a POST request (RFC 8555, Sections 6.2 to 6.5), and sets
// e.payload, e.key and e.account.
func (f *Frontend) authenticate(e *exchange, message *jws.Message, target endpoint) (err error) {
	// An endpoint for GET accepts POST-as-GET too (RFC 8555, Section 6.3).
	header, allowed := &message.Header, cmp.Or(target.signer, signerAccount)
	if path, ok := strings.CutPrefix(header.URL, f.config.BaseURL); !ok || path != e.Path {
		problemType := acme.Unauthorized
		if header.URL == "" {
			problemType = acme.Malformed
		}
		return acme.NewProblem(problemType, `JWS "url" is %.300q, expected %.300q`, header.URL, f.config.BaseURL+e.Path)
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
		e.key, err = parseKey(header.JWK)
	default:
		if e.account, err = f.resolveKeyID(e, header.KeyID); err == nil {
			e.key = e.account.key
		}
	}
	if err != nil {
		return err
	}
	if err := e.key.Verify(f.verifier, message); err != nil {
		e.isRepeatedKeyChange = allowed&signerReplacedKey != 0 && f.isLastKeyChange(e, message)
		if !e.isRepeatedKeyChange {
			return acme.NewProblem(acme.Malformed, "%v", err)
		}
	}
	e.isVerified = true
	e.ReleaseBody()
	if !f.redeemNonce(e, header.Nonce) {
		return describeBadNonce(header.Nonce)
	}
	if e.account != nil {
		if err := f.checkAccountStatus(e.account); err != nil {
			return err
		}
	}
	if err := f.CheckBlockedKeys(); err != nil && (!target.allowsStaleKeys || !f.IsReady()) {
		return err
	}
	if e.account != nil {
		e.work.Client.Account = identifyAccount(e.account.ID)
	}
	e.payload = message.Payload
	return nil
}

// checkAccountStatus refuses an account that is deactivated, is suspended or has a blocked key.
func (f *Frontend) checkAccountStatus(owner *account) error {
	switch {
	case owner.Deactivated:
		return newDeactivatedProblem()
	case owner.Suspended:
		return newSuspendedProblem()
	case f.isKeyBlocked(owner.keyHash):
		return newBlockedAccountProblem()
	}
	return nil
}

func parseRequest(e *exchange) (*jws.Message, error) {
	if e.ContentType != acme.MediaTypeJOSE {
		if mediaType, _, _ := mime.ParseMediaType(e.ContentType); mediaType != acme.MediaTypeJOSE {
			return nil, acme.NewProblem(acme.Malformed, "Content-Type is %.100q, expected %s", e.ContentType, acme.MediaTypeJOSE).
				WithStatus(http.StatusUnsupportedMediaType)
		}
	}
	message, err := jws.Parse(e.Body, e.Body[len(e.Body):])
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

func newSuspendedProblem() *acme.Problem {
	return acme.NewProblem(acme.Unauthorized, "account is suspended by the CA")
}

func newDeactivatedProblem() *acme.Problem {
	return acme.NewProblem(acme.Unauthorized, "account is deactivated").WithStatus(http.StatusUnauthorized)
}

func (f *Frontend) resolveKeyID(e *exchange, keyID string) (found *account, err error) {
	if id, ok := f.urls.parseAccount(keyID); ok {
		found, err = f.getLeasedAccount(e, id)
	}
	if found == nil && err == nil {
		err = acme.NewProblem(acme.AccountDoesNotExist, "account %.300q does not exist", keyID)
	}
	return found, err
}

func (f *Frontend) redeemNonce(e *exchange, text string) bool {
	parsed, ok := nonce.Parse(text)
	if !ok {
		return false
	}
	if parsed.Frontend() == f.config.Number {
		return f.nonces.Redeem(parsed)
	}
	frontends := f.settings.Load().Frontends
	if int(parsed.Frontend()) >= len(frontends) {
		return false
	}
	reply, err := redeemNonce.Call(frontends[parsed.Frontend()], &redeemRequest{parsed}, min(redeemTimeout, e.getTimeout()))
	return err == nil && reply.Accepted
}

func describeBadNonce(text string) *acme.Problem {
	if strings.Trim(text, acme.Base64URLAlphabet) != "" { // RFC 8555, Section 6.5.2
		return acme.NewProblem(acme.Malformed, "JWS nonce %.64q is not base64url", text)
	}
	// acme.sh recognizes badNonce by this text.
	return acme.NewProblem(acme.BadNonce, "JWS has an invalid anti-replay nonce: %.64q", text)
}

// requireOwner refuses a request for an object of another account.
func (e *exchange) requireOwner(owner shardapi.AccountID) error {
	if e.account.ID != owner {
		return acme.NewProblem(acme.Unauthorized, "the resource belongs to another account")
	}
	e.gate.ConfirmStep(&e.work)
	return nil
}
