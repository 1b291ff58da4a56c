package frontend

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"net/http"
	"slices"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/frontend/jws"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

func (f *Frontend) selectKeyShard(thumbprint shardapi.Thumbprint) uint16 {
	return uint16(binary.BigEndian.Uint64(thumbprint[:]) % uint64(f.settings.Load().AccountShardCount))
}

// isAccountKey reports whether any account, a deactivated one included, has the key. It is linearizable.
func (f *Frontend) isAccountKey(e *exchange, publicKeyInfo []byte) (bool, error) {
	if bytes.Equal(publicKeyInfo, e.account.PublicKeyInfo) {
		return true, nil
	}
	key, err := jws.ParsePublicKeyInfo(publicKeyInfo)
	if err != nil || !slices.Contains(jws.ListAccountAlgorithms(), key.Algorithm) {
		return false, err
	}
	thumbprint, err := key.ComputeThumbprint()
	if err != nil {
		return false, err
	}
	_, owner, err := f.findKeyOwner(e, thumbprint)
	return owner != nil, err
}

// findKeyOwner returns the claim on a key and the account that has the key. If there is no such
// account, the claim can no longer take effect, and the caller may replace it.
func (f *Frontend) findKeyOwner(e *exchange, thumbprint shardapi.Thumbprint) (shardapi.KeyClaim, *account, error) {
	shard := f.getShard(f.selectKeyShard(thumbprint))
	claim, err := shardapi.GetKeyClaim.Call(shard, &shardapi.KeyRequest{Thumbprint: thumbprint}, e.getTimeout())
	if err != nil || *claim == (shardapi.KeyClaim{}) {
		return shardapi.KeyClaim{}, nil, err
	}
	for {
		claimant, err := f.fetchAccount(claim.Account, e.getTimeout())
		switch {
		case claimant == nil:
			return *claim, nil, err
		case claimant.Thumbprint == thumbprint:
			return *claim, claimant, nil
		case claimant.Version > claim.Version:
			return *claim, nil, nil
		}
		// A key change is in progress or was abandoned. A new version of the account makes it fail.
		if _, err := f.storeAccount(e, new(*claimant.Account)); err != nil {
			return *claim, nil, err
		}
	}
}

// claimKey reports whether request.Claim on key holds afterwards.
func (f *Frontend) claimKey(e *exchange, key *jws.Key, request *shardapi.ClaimRequest) (bool, error) {
	request.KeyHash = shardapi.TruncateKeyHash(sha256.Sum256(key.PublicKeyInfo))
	current, err := shardapi.ClaimKey.Call(f.getShard(f.selectKeyShard(request.Thumbprint)), request, e.getTimeout())
	return err == nil && *current == request.Claim, err
}

// changeKey implements RFC 8555, Section 7.3.5. The key index and the account may be on different
// shards, so it first claims the new key for one version of the account, and then updates that version.
func (f *Frontend) changeKey(e *exchange) error {
	key, err := f.parseKeyChange(e)
	if err != nil {
		return err
	}
	if err := f.confirmAccountKey(e); err != nil {
		return err
	}
	thumbprint, err := key.ComputeThumbprint()
	if err != nil {
		return err
	}
	updated, err := f.updateAccount(e, func(stored *shardapi.Account) (bool, error) {
		if stored.Thumbprint == thumbprint && thumbprint != e.account.Thumbprint {
			return false, nil
		}
		for claimed := false; !claimed; {
			previous, owner, err := f.findKeyOwner(e, thumbprint)
			if err != nil {
				return false, err
			}
			if owner != nil {
				e.response.Location = owner.url
				return false, acme.NewProblem(acme.Malformed, "the new key belongs to account %s", owner.url).WithStatus(http.StatusConflict)
			}
			claim := shardapi.KeyClaim{Account: stored.ID, Version: stored.Version}
			if previous.Account == claim.Account && previous.Version >= claim.Version {
				break // findKeyOwner has superseded this version, so the update fails and is repeated.
			}
			if claimed, err = f.claimKey(e, key, &shardapi.ClaimRequest{Thumbprint: thumbprint, Previous: previous, Claim: claim}); err != nil {
				return false, err
			}
		}
		stored.PublicKeyInfo, stored.Thumbprint = key.PublicKeyInfo, thumbprint
		return true, nil
	})
	if err != nil {
		return err
	}
	return f.writeAccount(e, http.StatusOK, updated)
}

// parseKeyChange checks the inner JWS and returns the new key.
func (f *Frontend) parseKeyChange(e *exchange) (*jws.Key, error) {
	inner, err := f.parseInnerJWS(e, e.payload)
	if err != nil {
		return nil, err
	}
	if inner.Header.JWK == nil {
		return nil, acme.NewProblem(acme.Malformed, `inner JWS must have "jwk" instead of "kid"`)
	}
	if err := checkAccountAlgorithm(inner.Header.Algorithm); err != nil {
		return nil, err
	}
	key, err := parseKey(inner.Header.JWK)
	if err != nil {
		return nil, err
	}
	if err := f.checkAccountKey(key); err != nil {
		return nil, err
	}
	if err := key.Verify(f.verifier, inner); err != nil {
		return nil, acme.NewProblem(acme.Malformed, "inner %v", err)
	}
	var request struct {
		Account string         `json:"account"`
		OldKey  jsontext.Value `json:"oldKey"`
	}
	if err := json.Unmarshal(inner.Payload, &request); err != nil {
		return nil, acme.NewProblem(acme.Malformed, "inner JWS payload is invalid: %.300s", err.Error())
	}
	if request.Account != e.account.url {
		return nil, acme.NewProblem(acme.Malformed, `"account" is %.300q, expected %q`, request.Account, e.account.url)
	}
	if oldKey, err := jws.ParseJWK(request.OldKey); err != nil || !bytes.Equal(oldKey.PublicKeyInfo, e.account.PublicKeyInfo) {
		return nil, acme.NewProblem(acme.Malformed, `"oldKey" is not the current key of the account`)
	}
	return key, nil
}
