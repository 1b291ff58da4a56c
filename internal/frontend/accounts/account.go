// Package accounts registers and updates ACME accounts (RFC 8555, Section 7.3), and pauses names that keep failing validation.
//
// An account is a versioned record on one shard. Store reads it under a lease and writes it by compare-and-swap. KeyIndex maps each
// key to a claim, which names one version of one account and may be on another shard. Service combines the two.
//
// Invariants:
//   - A cached account is used for at most shardapi.AccountLease after its read was sent. The shard withholds a restriction until all
//     earlier leases have ended, so no frontend accepts a key or status that a confirmed change has replaced.
//   - At most one account has a key. A claim precedes the update that it allows, and is replaced only once that update cannot succeed.
//   - A witness's mark precedes each claim, so the witnesses of a shard can prove that a key has no account while that shard is down.
//   - An update is repeated only if it is known to have failed. Account.UpdateIDs decides that after a lost reply.
package accounts

import (
	"crypto/sha256"
	"net/http"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/blockedkeys"
	"heliotrope.example/mtca/internal/frontend/jws"
)

// Account is an immutable version of an account, prepared for authenticating requests.
type Account struct {
	*shardapi.Account
	Key               *jws.Key
	KeyHash           [sha256.Size]byte // of PublicKeyInfo
	URL               string
	EncodedThumbprint string // base64url, as in a key authorization
	hasSuspensionRule bool
}

// ErrSuspended is the result of CheckStatus for a suspended account. It must not be modified.
var ErrSuspended = acme.NewProblem(acme.Unauthorized, "account is suspended by the CA")

// IsSuspended reports whether the stored account or a rule has a suspension.
func (a *Account) IsSuspended() bool { return a.Suspended || a.hasSuspensionRule }

// CheckStatus rejects an account that is deactivated, is suspended or has a blocked key.
func (a *Account) CheckStatus(blockedKeys *blockedkeys.Set) error {
	switch {
	case a.Deactivated:
		return newDeactivatedProblem()
	case a.IsSuspended():
		return ErrSuspended
	case blockedKeys.IsBlocked(a.KeyHash):
		return blockedkeys.NewAccountProblem()
	}
	return nil
}

func newDeactivatedProblem() *acme.Problem {
	return acme.NewProblem(acme.Unauthorized, "account is deactivated").WithStatus(http.StatusUnauthorized)
}

func newCompromisedKeyProblem() *acme.Problem {
	return acme.NewProblem(acme.BadPublicKey, "account key was reported as compromised")
}

func newConcurrentRestrictionProblem() *acme.Problem {
	return acme.NewProblem(acme.Unauthorized, "account was deactivated or changed its key during the request")
}
