package shard

import "heliotrope.example/mtca/internal/shard/shardapi"

const (
	// maxCachedAccounts exceeds the number of hosting providers' accounts, which each frontend reads once per lease.
	maxCachedAccounts = 1 << 14
	// maxCachedBindingBytes bounds the only field of an account that can be large.
	maxCachedBindingBytes = 2048
)

// accountCache holds the current records of recently read accounts, which nobody modifies.
type accountCache struct {
	accounts map[shardapi.AccountID]*shardapi.Account
	// changeCount increases whenever a stored account may have changed.
	changeCount uint64
}

func (c *accountCache) evictAll() {
	c.accounts = make(map[shardapi.AccountID]*shardapi.Account)
	c.changeCount++
}

func (c *accountCache) evict(id shardapi.AccountID) {
	delete(c.accounts, id)
	c.changeCount++
}

// insert caches the result of a read that started at changeCount, unless it may be outdated.
func (c *accountCache) insert(account *shardapi.Account, changeCount uint64) {
	if account == nil || changeCount != c.changeCount || len(account.ExternalBinding) > maxCachedBindingBytes {
		return
	}
	if len(c.accounts) >= maxCachedAccounts {
		c.accounts = make(map[shardapi.AccountID]*shardapi.Account)
	}
	c.accounts[account.ID] = account
}
