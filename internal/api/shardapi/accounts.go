package shardapi

import (
	"time"

	"heliotrope.example/mtca/internal/rpc"
)

//msgp:vartuple Account KeyClaim AccountRequest AccountReply Backlog KeyRequest ClaimRequest

// AccountLease is how long a frontend may authenticate requests with an account that it read,
// counted from the start of the read. A shard withholds a changed key or a deactivation for longer.
const AccountLease = 2 * time.Second

// WithholdTime is how long a shard withholds such a change. It exceeds the lease by a margin for the different clock rates of machines.
const WithholdTime = AccountLease + AccountLease/10

// Account is a stored ACME account.
type Account struct {
	ID AccountID
	// Version counts the updates. It orders a key change against the reclaiming of the new key.
	Version       uint64
	PublicKeyInfo []byte
	Thumbprint    Thumbprint
	Deactivated   bool
	Contact       []string
	TermsAgreed   bool
	// ExternalBinding is the JWS of RFC 8555, Section 7.3.4, if there was one.
	ExternalBinding []byte
	CreatedAt       int64 // Unix seconds
	// UpdateIDs contains the IDs of the latest updates, newest first and without gaps. A frontend finds in
	// it whether a repeated UpdateAccount call has committed.
	UpdateIDs []uint64
	// Suspended is set by an operator, and unlike Deactivated is reversible.
	Suspended bool
	// FailureHashes is the ascending FailureHash of each FailureStreak of the account. UpdateAccount does not change it.
	FailureHashes []byte
	// ClientAddress is that of the request that makes this version, for the audit trail. The stored account has none.
	ClientAddress []byte
	// SuspensionNumber is the SuspensionRequest.Number that was applied last.
	SuspensionNumber uint64
}

// KeyClaim is the key index entry of one key, on the shard that the thumbprint selects. It counts
// only while the account has that key. The zero value means that the key is unclaimed.
type KeyClaim struct {
	Account AccountID
	// Version is the only version of the account that may change to this key under this claim.
	Version uint64
}

// AccountRequest names an account.
type AccountRequest struct {
	ID AccountID
	// WithDiversions is set in a frontend's periodic probe.
	WithDiversions bool
	// RuleVersion is, in a probe, that of the frontend's rules.
	RuleVersion uint64
}

// AccountReply contains the current state of an account, or nil if it does not exist.
type AccountReply struct {
	Account *Account
	// Diversions contains the distinct Order.WorkingShards of the shard's orders that may still count for a renewal.
	Diversions [][]uint16
	// HasOrdersPlacedByAccount means that an order without IsPlacedByName may still count for a renewal.
	HasOrdersPlacedByAccount bool
	// OrderAgeSeconds is the time since the shard's first order, or 0.
	OrderAgeSeconds int64
	Backlogs        []Backlog // by CA
	// RuleVersion is the shard's RuleList.Version.
	RuleVersion uint64
}

// GetBacklog returns the element of Backlogs for a CA, or the zero value. r may be nil.
func (r *AccountReply) GetBacklog(caIndex int) Backlog {
	if r == nil || caIndex >= len(r.Backlogs) {
		return Backlog{}
	}
	return r.Backlogs[caIndex]
}

// Backlog describes the finalized entries of a shard that await certification by one CA.
type Backlog struct {
	// StallTime is for how long entries have waited without any being certified.
	StallTime time.Duration
	// IsFull means that the shard rejects new orders.
	IsFull bool
}

// KeyRequest names a key.
type KeyRequest struct{ Thumbprint Thumbprint }

// ClaimRequest replaces the claim Previous by Claim. If that succeeds and NewAccount is set, it
// creates that account in the same step.
type ClaimRequest struct {
	Thumbprint Thumbprint
	Previous   KeyClaim
	Claim      KeyClaim
	NewAccount *Account
	Unused     uint64 // Stored Raft logs have a hash of the key here.
	// IsChecked is set by a leader that knows the claim to succeed, so that no replica reads the disk to apply it.
	IsChecked bool
}

// The account calls. All are linearizable and idempotent.
var (
	GetAccount = rpc.NewMethod[AccountRequest, AccountReply](400, "shard.GetAccount", rpc.RoleFrontend)
	// UpdateAccount stores the account with the next version if its Version is current.
	UpdateAccount = rpc.NewMethod[Account, AccountReply](401, "shard.UpdateAccount", rpc.RoleFrontend)
	GetKeyClaim   = rpc.NewMethod[KeyRequest, KeyClaim](402, "shard.GetKeyClaim", rpc.RoleFrontend)
	// ClaimKey returns the claim that is in effect afterwards.
	ClaimKey = rpc.NewMethod[ClaimRequest, KeyClaim](403, "shard.ClaimKey", rpc.RoleFrontend)
)
