package accounts

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/frontend/jws"
	"heliotrope.example/mtca/internal/workerpool"
)

const (
	maxCachedAccounts = 50_000
	// renewAfter is the age of a lease at which a request renews it in the background, so that the
	// requests of a busy account never wait for its shard.
	renewAfter = shardapi.AccountLease * 3 / 4
)

// MaxUpdateIDCount bounds Account.UpdateIDs.
const MaxUpdateIDCount = 32

// Lease allows the use of an account until shardapi.AccountLease after startTime.
type Lease struct {
	account   *Account
	startTime time.Time // before the read that returned the account was sent
	renewing  atomic.Bool
}

// covers reports whether l, which may be nil, is a lease on the account id that has not expired at instant.
func (l *Lease) covers(id shardapi.AccountID, instant time.Time) bool {
	return l != nil && l.account.ID == id && instant.Sub(l.startTime) < shardapi.AccountLease
}

// Store reads and writes accounts on their shards, and caches the leases. It is safe for concurrent use.
type Store struct {
	view   *cluster.View
	logger *slog.Logger
	leases *otter.Cache[shardapi.AccountID, *Lease]
	reads  *sharedReads
}

// NewStore returns a store without leases.
func NewStore(view *cluster.View, logger *slog.Logger) *Store {
	s := &Store{view: view, logger: logger, leases: otter.Must(&otter.Options[shardapi.AccountID, *Lease]{MaximumSize: maxCachedAccounts})}
	s.reads = newSharedReads(s.Fetch)
	return s
}

// FindLease returns the cached lease on the account id, which may have expired.
func (s *Store) FindLease(id shardapi.AccountID) (_ *Lease, found bool) {
	return s.leases.GetIfPresent(id)
}

// GetLeased returns a version of the account that was current at some time during the
// request, or nil if the account does not exist. lease is a result of FindLease, or nil. isFetched means that the account was
// read during the call.
func (s *Store) GetLeased(ctx *call.Context, id shardapi.AccountID, lease *Lease) (_ *Account, isFetched bool, _ error) {
	receiveTime := ctx.GetReceiveTime()
	if !lease.covers(id, receiveTime) {
		lease, _ = s.leases.GetIfPresent(id)
	}
	if !lease.covers(id, receiveTime) {
		callTime := time.Now()
		fetched, startTime, err := s.reads.fetchLease(id, receiveTime.Add(-shardapi.AccountLease), ctx.GetTimeout())
		return fetched, !startTime.Before(callTime), err
	}
	if receiveTime.Sub(lease.startTime) >= renewAfter && !lease.renewing.Swap(true) {
		// After a failure the lease expires, and the next request reports the error.
		go workerpool.LogPanic(s.logger, func() { _, _ = s.Fetch(id, shardapi.AccountLease) })
	}
	return lease.account, false, nil
}

// GetWithLease returns the account, or nil if it does not exist, and the start of a lease on it
// that is less than maxAge before the call.
func (s *Store) GetWithLease(id shardapi.AccountID, maxAge, timeout time.Duration) (*Account, time.Time, error) {
	if lease, found := s.leases.GetIfPresent(id); found && time.Since(lease.startTime) < maxAge {
		return lease.account, lease.startTime, nil
	}
	return s.reads.fetchLease(id, time.Now().Add(-maxAge), timeout)
}

// Fetch returns the current version of the account, or nil if it does not exist.
func (s *Store) Fetch(id shardapi.AccountID, timeout time.Duration) (*Account, error) {
	shard := s.view.GetShard(id.Shard())
	if shard == nil {
		return nil, nil
	}
	startTime := time.Now()
	reply, err := shardapi.GetAccount.Call(shard, &shardapi.AccountRequest{ID: id}, timeout)
	if err != nil || reply.Account == nil {
		return nil, err
	}
	if err := s.view.LoadRules(shard, reply.RuleVersion, timeout-time.Since(startTime)); err != nil {
		return nil, err
	}
	lease := &Lease{startTime: startTime}
	// Only the parsed key is reused: a restored shard gives other contents the same version again.
	previous, found := s.leases.GetIfPresent(id)
	if found && bytes.Equal(previous.account.PublicKeyInfo, reply.Account.PublicKeyInfo) {
		lease.account = new(*previous.account)
		lease.account.Account = reply.Account
	} else {
		lease.account, err = s.prepareAccount(reply.Account)
		if err != nil {
			return nil, err
		}
	}
	lease.account.hasSuspensionRule = s.view.HasSuspensionRule(id)
	s.leases.Set(id, lease)
	return lease.account, nil
}

// FetchByReference returns the account that an operator has named by its URL or ID.
func (s *Store) FetchByReference(reference string) (*Account, error) {
	id, err := shardapi.ParseAccountReference(reference)
	if err != nil {
		return nil, err
	}
	fetched, err := s.Fetch(id, cluster.RuleTimeout)
	if fetched == nil && err == nil {
		err = fmt.Errorf("account %s does not exist", id)
	}
	return fetched, err
}

func (s *Store) prepareAccount(stored *shardapi.Account) (*Account, error) {
	key, err := jws.ParsePublicKeyInfo(stored.PublicKeyInfo)
	if err != nil {
		return nil, err
	}
	return &Account{
		Account: stored, Key: key, KeyHash: sha256.Sum256(stored.PublicKeyInfo), URL: s.view.GetAccountURLPrefix() + stored.ID.String(),
		EncodedThumbprint: base64.RawURLEncoding.EncodeToString(stored.Thumbprint[:]),
	}, nil
}

// write adds updateID to next, stores it if its version is current, and returns the current account.
func (s *Store) write(ctx *call.Context, next *shardapi.Account, updateID uint64) (*shardapi.Account, error) {
	next.UpdateIDs = append([]uint64{updateID}, next.UpdateIDs[:min(len(next.UpdateIDs), MaxUpdateIDCount-1)]...)
	next.FailureHashes = nil // The shard keeps its own.
	reply, err := shardapi.UpdateAccount.Call(s.view.GetShard(next.ID.Shard()), next, ctx.GetTimeout())
	if err != nil {
		return nil, err
	}
	if reply.Account == nil {
		return nil, call.NewNotFound("account")
	}
	return reply.Account, nil
}
