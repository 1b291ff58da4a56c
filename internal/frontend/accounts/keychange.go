package accounts

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"slices"
	"sync"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/jws"
	"heliotrope.example/mtca/internal/workerpool"
)

// KeyConflictError reports that the new key of a key change belongs to the account at OwnerURL.
type KeyConflictError struct{ OwnerURL string }

func (e *KeyConflictError) Error() string { return e.Unwrap().Error() }

// Unwrap returns the problem for the client.
func (e *KeyConflictError) Unwrap() error {
	return acme.NewProblem(acme.Malformed, "the new key belongs to account %s", e.OwnerURL).WithStatus(http.StatusConflict)
}

// ChangeKey replaces oldKey of signer with key (RFC 8555, Section 7.3.5). The key index and the account may be on different shards, so it
// first claims the new key for one version of the account, and then updates that version. isFetched is as in Update.
func (s *Service) ChangeKey(ctx *call.Context, signer *Account, isFetched bool, oldKey, key *jws.Key) (*shardapi.Account, error) {
	if !bytes.Equal(oldKey.PublicKeyInfo, signer.PublicKeyInfo) {
		return nil, NewOldKeyProblem()
	}
	thumbprint, err := key.ComputeThumbprint()
	if err != nil {
		return nil, err
	}
	// The confirmation overlaps the reads of the account and the claim, so that distant nodes meet call.ResponseTimeout.
	awaitConfirmation := sync.OnceValue(func() error { return s.blockedKeys.ConfirmAccountKey(ctx, signer.KeyHash) })
	go workerpool.LogPanic(s.logger, func() { _ = awaitConfirmation() }) // The later calls return the error.
	return s.updateAccount(ctx, signer, isFetched, func(stored *shardapi.Account) (bool, error) {
		if stored.Thumbprint == thumbprint {
			if err := awaitConfirmation(); err != nil || thumbprint != signer.Thumbprint {
				return false, err
			}
			return false, &KeyConflictError{signer.URL}
		}
		if HasKeyChangeSince(stored, signer.Version, oldKey, key) { // A retry has applied it, and a later request has replaced key.
			return false, newConcurrentRestrictionProblem()
		}
		request := &shardapi.ClaimRequest{Thumbprint: thumbprint, Claim: shardapi.KeyClaim{Account: stored.ID, Version: stored.Version}}
		for canUpdate := false; !canUpdate; {
			previous, err := s.keys.fetchKeyClaim(ctx, thumbprint)
			if err := cmp.Or(awaitConfirmation(), err); err != nil {
				return false, err
			}
			request.Previous = *previous
			canUpdate, err = s.keys.claimNewKey(ctx, request)
			if err != nil {
				return false, err
			}
		}
		stored.PublicKeyInfo = key.PublicKeyInfo
		stored.Thumbprint = thumbprint
		return true, nil
	})
}

// deriveKeyChangeID returns the update ID of a key change of the account's given version. The keys are SubjectPublicKeyInfos.
func deriveKeyChangeID(version uint64, oldKey, newKey []byte) uint64 {
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(slices.Concat(oldKey, newKey), version))
	return binary.BigEndian.Uint64(hash[:])
}

// HasKeyChangeSince reports whether stored.UpdateIDs records a change from oldKey to newKey of firstVersion or a later version.
func HasKeyChangeSince(stored *shardapi.Account, firstVersion uint64, oldKey, newKey *jws.Key) bool {
	for index, updateID := range stored.UpdateIDs {
		if version := stored.Version - 1 - uint64(index); version >= firstVersion &&
			updateID == deriveKeyChangeID(version, oldKey.PublicKeyInfo, newKey.PublicKeyInfo) {
			return true
		}
	}
	return false
}

// NewOldKeyProblem returns the problem for a key change with a wrong "oldKey".
func NewOldKeyProblem() *acme.Problem {
	return acme.NewProblem(acme.Malformed, `"oldKey" is not the current key of the account`)
}
