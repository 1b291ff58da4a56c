package accounts

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/frontend/jws"
)

// KeyIndex finds the account that has a key. Its state is on the account shards. It is safe for concurrent use.
type KeyIndex struct {
	view  *cluster.View
	store *Store
}

// NewKeyIndex returns an index that needs a call of MaintainMarks.
func NewKeyIndex(view *cluster.View, store *Store) *KeyIndex {
	return &KeyIndex{view: view, store: store}
}

// SelectShard returns the shard of a new account.
func SelectShard(thumbprint shardapi.Thumbprint, shardCount int) uint16 {
	return uint16(binary.BigEndian.Uint64(thumbprint[:]) % uint64(shardCount))
}

func (k *KeyIndex) selectKeyShard(thumbprint shardapi.Thumbprint) uint16 {
	return SelectShard(thumbprint, k.view.Load().AccountShardCount)
}

// IsAccountKey reports whether any account, a deactivated one included, has the key. It is linearizable.
func (k *KeyIndex) IsAccountKey(ctx *call.Context, signer *Account, publicKeyInfo []byte) (bool, error) {
	if bytes.Equal(publicKeyInfo, signer.PublicKeyInfo) {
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
	claim, err := k.fetchKeyClaimOrAbsence(ctx, thumbprint)
	if err != nil {
		return false, err
	}
	owner, err := k.resolveKeyClaim(ctx, thumbprint, *claim)
	return owner != nil, err
}

// findKeyOwner returns the claim on a key and the account that has the key. If there is no such
// account, the claim can no longer take effect, and the caller may replace it.
func (k *KeyIndex) findKeyOwner(ctx *call.Context, thumbprint shardapi.Thumbprint) (shardapi.KeyClaim, *Account, error) {
	claim, err := k.fetchKeyClaim(ctx, thumbprint)
	if err != nil {
		return shardapi.KeyClaim{}, nil, err
	}
	owner, err := k.resolveKeyClaim(ctx, thumbprint, *claim)
	return *claim, owner, err
}

func (k *KeyIndex) fetchKeyClaim(ctx *call.Context, thumbprint shardapi.Thumbprint) (*shardapi.KeyClaim, error) {
	return shardapi.GetKeyClaim.Call(k.view.GetShard(k.selectKeyShard(thumbprint)), &shardapi.KeyRequest{Thumbprint: thumbprint}, ctx.GetTimeout())
}

// resolveKeyClaim returns the account of claim if it has the key. Otherwise it ensures that claim cannot take effect, and returns nil.
func (k *KeyIndex) resolveKeyClaim(ctx *call.Context, thumbprint shardapi.Thumbprint, claim shardapi.KeyClaim) (*Account, error) {
	if claim == (shardapi.KeyClaim{}) {
		return nil, nil
	}
	for {
		claimant, err := k.store.Fetch(claim.Account, ctx.GetTimeout())
		switch {
		case claimant == nil:
			return nil, err
		case claimant.Thumbprint == thumbprint:
			return claimant, nil
		case claimant.Version > claim.Version:
			return nil, nil
		}
		// A key change is in progress or was abandoned. A new version of the account makes it fail.
		if _, err := k.store.write(ctx, new(*claimant.Account), rand.Uint64()); err != nil {
			return nil, err
		}
	}
}

// claimKey reports whether request.Claim is stored afterwards.
func (k *KeyIndex) claimKey(ctx *call.Context, request *shardapi.ClaimRequest) (bool, error) {
	if err := k.markKey(ctx, request.Thumbprint); err != nil {
		return false, err
	}
	current, err := shardapi.ClaimKey.Call(k.view.GetShard(k.selectKeyShard(request.Thumbprint)), request, ctx.GetTimeout())
	return err == nil && *current == request.Claim, err
}

// claimNewKey reports whether a key change may send its update: request.Claim is stored, or its version is outdated, so that
// the update fails and is repeated.
func (k *KeyIndex) claimNewKey(ctx *call.Context, request *shardapi.ClaimRequest) (bool, error) {
	previous := request.Previous
	claim := request.Claim
	if previous == claim { // An earlier attempt made it, and the read has waited for its copy.
		return true, nil
	}
	owner, err := k.resolveKeyClaim(ctx, request.Thumbprint, previous)
	switch {
	case err != nil:
		return false, err
	case previous.Account == claim.Account && (previous.Version > claim.Version || owner != nil):
		return true, nil
	case owner != nil:
		return false, &KeyConflictError{owner.URL}
	}
	isClaimed, err := k.claimKey(ctx, request)
	if isClaimed && previous.Account != claim.Account && ctx.GetTimeout() < shardapi.WithholdTime {
		// The update would take effect after a 503. A retry finds the claim, even if a look-up has superseded it, and so does not stop here.
		return false, call.NewUnavailable("too little time is left to confirm the key change")
	}
	return isClaimed, err
}
