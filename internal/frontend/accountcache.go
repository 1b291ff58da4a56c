package frontend

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/jws"
	"heliotrope.example/mtca/internal/workerpool"
)

const (
	maxCachedAccounts = 50_000
	// renewAfter is the age of a lease at which a request renews it in the background, so that the
	// requests of a busy account never wait for its shard.
	renewAfter = shardapi.AccountLease * 3 / 4
)

// account is an immutable version of an account, prepared for authenticating requests.
type account struct {
	*shardapi.Account
	key        *jws.Key
	keyHash    [sha256.Size]byte // of PublicKeyInfo
	url        string
	thumbprint string // base64url, as in a key authorization
}

// accountLease allows the use of an account until shardapi.AccountLease after startTime.
type accountLease struct {
	account   *account
	startTime time.Time // before the read that returned the account was sent
	renewing  atomic.Bool
}

// covers reports whether l, which may be nil, is a lease on the account id that has not expired at instant.
func (l *accountLease) covers(id shardapi.AccountID, instant time.Time) bool {
	return l != nil && l.account.ID == id && instant.Sub(l.startTime) < shardapi.AccountLease
}

type accountCache = otter.Cache[shardapi.AccountID, *accountLease]

func newAccountCache() *accountCache {
	return otter.Must(&otter.Options[shardapi.AccountID, *accountLease]{MaximumSize: maxCachedAccounts})
}

// getLeasedAccount returns a version of the account that was current at some time during the
// request, or nil if the account does not exist.
func (f *Frontend) getLeasedAccount(e *exchange, id shardapi.AccountID) (*account, error) {
	lease := e.lease
	if !lease.covers(id, e.startTime) {
		lease, _ = f.accounts.GetIfPresent(id)
	}
	if !lease.covers(id, e.startTime) {
		e.isAccountFetched = true
		return f.fetchAccount(id, e.getTimeout())
	}
	if e.startTime.Sub(lease.startTime) >= renewAfter && !lease.renewing.Swap(true) {
		// After a failure the lease expires, and the next request reports the error.
		go workerpool.LogPanic(f.config.Logger, func() { _, _ = f.fetchAccount(id, shardapi.AccountLease) })
	}
	return lease.account, nil
}

// getAccountWithLease returns the account, or nil if it does not exist, and the start of a lease on it
// that is less than maxAge before the call.
func (f *Frontend) getAccountWithLease(id shardapi.AccountID, maxAge, timeout time.Duration) (*account, time.Time, error) {
	if lease, found := f.accounts.GetIfPresent(id); found && time.Since(lease.startTime) < maxAge {
		return lease.account, lease.startTime, nil
	}
	startTime := time.Now()
	fetched, err := f.fetchAccount(id, timeout)
	return fetched, startTime, err
}

// fetchAccount returns the current version of the account, or nil if it does not exist.
func (f *Frontend) fetchAccount(id shardapi.AccountID, timeout time.Duration) (*account, error) {
	shard := f.getShard(id.Shard())
	if shard == nil {
		return nil, nil
	}
	startTime := time.Now()
	reply, err := shardapi.GetAccount.Call(shard, &shardapi.AccountRequest{ID: id}, timeout)
	if err != nil || reply.Account == nil {
		return nil, err
	}
	if err := f.loadRules(shard, reply.RuleVersion, timeout-time.Since(startTime)); err != nil {
		return nil, err
	}
	lease := &accountLease{startTime: startTime}
	// Only the parsed key is reused: a restored shard gives other contents the same version again.
	if previous, found := f.accounts.GetIfPresent(id); found && bytes.Equal(previous.account.PublicKeyInfo, reply.Account.PublicKeyInfo) {
		lease.account = new(*previous.account)
		lease.account.Account = reply.Account
	} else if lease.account, err = f.prepareAccount(reply.Account); err != nil {
		return nil, err
	}
	f.accounts.Set(id, lease)
	return lease.account, nil
}

func (f *Frontend) prepareAccount(stored *shardapi.Account) (*account, error) {
	key, err := jws.ParsePublicKeyInfo(stored.PublicKeyInfo)
	if err != nil {
		return nil, err
	}
	return &account{
		Account: stored, key: key, keyHash: sha256.Sum256(stored.PublicKeyInfo), url: f.urls.formatAccount(pathAccount, stored.ID),
		thumbprint: base64.RawURLEncoding.EncodeToString(stored.Thumbprint[:]),
	}, nil
}
