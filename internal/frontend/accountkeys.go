package frontend

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/jws"
	"heliotrope.example/mtca/internal/workerpool"
)

func (f *Frontend) selectKeyShard(thumbprint shardapi.Thumbprint) uint16 {
	return SelectAccountShard(thumbprint, f.settings.Load().AccountShardCount)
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
	claim, err := f.fetchKeyClaimOrAbsence(e, thumbprint)
	if err != nil {
		return false, err
	}
	owner, err := f.resolveKeyClaim(e, thumbprint, *claim)
	return owner != nil, err
}

// findKeyOwner returns the claim on a key and the account that has the key. If there is no such
// account, the claim can no longer take effect, and the caller may replace it.
func (f *Frontend) findKeyOwner(e *exchange, thumbprint shardapi.Thumbprint) (shardapi.KeyClaim, *account, error) {
	claim, err := f.fetchKeyClaim(e, thumbprint)
	if err != nil {
		return shardapi.KeyClaim{}, nil, err
	}
	owner, err := f.resolveKeyClaim(e, thumbprint, *claim)
	return *claim, owner, err
}

func (f *Frontend) fetchKeyClaim(e *exchange, thumbprint shardapi.Thumbprint) (*shardapi.KeyClaim, error) {
	return shardapi.GetKeyClaim.Call(f.getShard(f.selectKeyShard(thumbprint)), &shardapi.KeyRequest{Thumbprint: thumbprint}, e.getTimeout())
}

// resolveKeyClaim returns the account of claim if it has the key. Otherwise it ensures that claim cannot take effect, and returns nil.
func (f *Frontend) resolveKeyClaim(e *exchange, thumbprint shardapi.Thumbprint, claim shardapi.KeyClaim) (*account, error) {
	if claim == (shardapi.KeyClaim{}) {
		return nil, nil
	}
	for {
		claimant, err := f.fetchAccount(claim.Account, e.getTimeout())
		switch {
		case claimant == nil:
			return nil, err
		case claimant.Thumbprint == thumbprint:
			return claimant, nil
		case claimant.Version > claim.Version:
			return nil, nil
		}
		// A key change is in progress or was abandoned. A new version of the account makes it fail.
		if _, err := f.storeAccount(e, new(*claimant.Account), rand.Uint64()); err != nil {
			return nil, err
		}
	}
}

// claimKey reports whether request.Claim on key holds afterwards.
func (f *Frontend) claimKey(e *exchange, key *jws.Key, request *shardapi.ClaimRequest) (bool, error) {
	if err := f.markKey(e, request.Thumbprint); err != nil {
		return false, err
	}
	current, err := shardapi.ClaimKey.Call(f.getShard(f.selectKeyShard(request.Thumbprint)), request, e.getTimeout())
	return err == nil && *current == request.Claim, err
}

// changeKey implements RFC 8555, Section 7.3.5. The key index and the account may be on different
// shards, so it first claims the new key for one version of the account, and then updates that version.
func (f *Frontend) changeKey(e *exchange) error {
	if e.isRepeatedKeyChange {
		return f.writeAccount(e, http.StatusOK, e.account.Account)
	}
	oldKey, key, err := f.parseKeyChange(e, e.payload)
	if err != nil {
		return err
	}
	if !bytes.Equal(oldKey.PublicKeyInfo, e.account.PublicKeyInfo) {
		return newOldKeyProblem()
	}
	thumbprint, err := key.ComputeThumbprint()
	if err != nil {
		return err
	}
	// The confirmation overlaps the reads of the account and the claim, so that distant nodes meet responseTimeout.
	awaitConfirmation := sync.OnceValue(func() error { return f.confirmAccountKey(e) })
	go workerpool.LogPanic(f.config.Logger, func() { _ = awaitConfirmation() }) // The later calls return the error.
	updated, err := f.updateAccount(e, func(stored *shardapi.Account) (bool, error) {
		if stored.Thumbprint == thumbprint {
			if err := awaitConfirmation(); err != nil || thumbprint != e.account.Thumbprint {
				return false, err
			}
			return false, e.reportKeyConflict(e.account)
		}
		if hasKeyChangeSince(stored, e.account.Version, oldKey, key) { // A retry has applied it, and a later request has replaced key.
			return false, newConcurrentRestrictionProblem()
		}
		request := &shardapi.ClaimRequest{Thumbprint: thumbprint, Claim: shardapi.KeyClaim{Account: stored.ID, Version: stored.Version}}
		for canUpdate := false; !canUpdate; {
			previous, err := f.fetchKeyClaim(e, thumbprint)
			if err := cmp.Or(awaitConfirmation(), err); err != nil {
				return false, err
			}
			request.Previous = *previous
			if canUpdate, err = f.claimNewKey(e, key, request); err != nil {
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

// claimNewKey reports whether a key change may send its update: request.Claim holds, or its version is outdated, so that
// the update fails and is repeated.
func (f *Frontend) claimNewKey(e *exchange, key *jws.Key, request *shardapi.ClaimRequest) (bool, error) {
	previous, claim := request.Previous, request.Claim
	if previous == claim { // An earlier attempt made it, and the read has waited for its copy.
		return true, nil
	}
	owner, err := f.resolveKeyClaim(e, request.Thumbprint, previous)
	switch {
	case err != nil:
		return false, err
	case previous.Account == claim.Account && (previous.Version > claim.Version || owner != nil):
		return true, nil
	case owner != nil:
		return false, e.reportKeyConflict(owner)
	}
	isClaimed, err := f.claimKey(e, key, request)
	if isClaimed && previous.Account != claim.Account && e.getTimeout() < shardapi.WithholdTime {
		// The update would take effect after a 503. A retry finds the claim, even if a look-up has superseded it, and so does not stop here.
		return false, newUnavailable("too little time is left to confirm the key change")
	}
	return isClaimed, err
}

func (e *exchange) reportKeyConflict(owner *account) error {
	e.response.Location = owner.url
	return acme.NewProblem(acme.Malformed, "the new key belongs to account %s", owner.url).WithStatus(http.StatusConflict)
}

// deriveKeyChangeID returns the update ID of a key change of the account's given version. The keys are SubjectPublicKeyInfos.
func deriveKeyChangeID(version uint64, oldKey, newKey []byte) uint64 {
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(slices.Concat(oldKey, newKey), version))
	return binary.BigEndian.Uint64(hash[:])
}

// hasKeyChangeSince reports whether stored.UpdateIDs records a change from oldKey to newKey of firstVersion or a later version.
func hasKeyChangeSince(stored *shardapi.Account, firstVersion uint64, oldKey, newKey *jws.Key) bool {
	for index, updateID := range stored.UpdateIDs {
		if version := stored.Version - 1 - uint64(index); version >= firstVersion &&
			updateID == deriveKeyChangeID(version, oldKey.PublicKeyInfo, newKey.PublicKeyInfo) {
			return true
		}
	}
	return false
}

// isLastKeyChange reports whether message requests the last update of e.account, with valid signatures of the replaced key and
// the current one. The inner JWS has no nonce, so after any later update the response could reveal that to the replaced key.
func (f *Frontend) isLastKeyChange(e *exchange, message *jws.Message) bool {
	oldKey, newKey, err := f.parseKeyChange(e, message.Payload)
	return err == nil && bytes.Equal(newKey.PublicKeyInfo, e.account.PublicKeyInfo) &&
		hasKeyChangeSince(e.account.Account, e.account.Version-1, oldKey, newKey) && oldKey.Verify(f.verifier, message) == nil
}

// parseKeyChange checks the inner JWS, and returns its "oldKey" and the key that signed it.
func (f *Frontend) parseKeyChange(e *exchange, payload []byte) (oldKey, newKey *jws.Key, err error) {
	inner, err := f.parseInnerJWS(e, payload)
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
	if err := f.checkAccountKey(key); err != nil {
		return nil, nil, err
	}
	if err := key.Verify(f.verifier, inner); err != nil {
		return nil, nil, acme.NewProblem(acme.Malformed, "inner %v", err)
	}
	var request struct {
		Account string         `json:"account"`
		OldKey  jsontext.Value `json:"oldKey"`
	}
	if err := json.Unmarshal(inner.Payload, &request); err != nil {
		return nil, nil, acme.NewProblem(acme.Malformed, "inner JWS payload is invalid: %.300s", err.Error())
	}
	if request.Account != e.account.url {
		return nil, nil, acme.NewProblem(acme.Malformed, `"account" is %.300q, expected %q`, request.Account, e.account.url)
	}
	oldKey, err = jws.ParseJWK(request.OldKey)
	if err != nil {
		return nil, nil, newOldKeyProblem()
	}
	return oldKey, key, nil
}

func newOldKeyProblem() *acme.Problem {
	return acme.NewProblem(acme.Malformed, `"oldKey" is not the current key of the account`)
}
