package load

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/sim/testkey"
)

// accountSet derives accounts from the seed and remembers the registered ones. Numbers below
// Config.Accounts are ordinary accounts, the next is the flooding account, and probes use higher ones.
type accountSet struct {
	config *Config
	keys   *testkey.Factory
	slots  []accountSlot
}

type accountSlot struct {
	mutex      sync.Mutex // held during registration
	registered atomic.Pointer[acmeclient.Account]
}

// deriveAccount returns the unregistered account with the given number.
func (a *accountSet) deriveAccount(number uint32) (*acmeclient.Account, error) {
	input := binary.BigEndian.AppendUint64(nil, a.config.Seed)
	input = binary.BigEndian.AppendUint32(input, a.config.Instance)
	seed := sha256.Sum256(binary.BigEndian.AppendUint32(input, number))
	key, err := a.keys.DeriveKey(a.config.AccountKeys.Choose(rand.New(rand.NewChaCha8(seed))), seed)
	if err != nil {
		return nil, err
	}
	return acmeclient.NewAccount(key)
}

// findAccount returns the account with the given number, registered or not.
func (a *accountSet) findAccount(number uint32) (*acmeclient.Account, error) {
	if int(number) < len(a.slots) {
		if account := a.slots[number].registered.Load(); account != nil {
			return account, nil
		}
	}
	return a.deriveAccount(number)
}

// ensureAccount returns the ordinary or flooding account with the given number, registering it once.
func (a *accountSet) ensureAccount(ctx context.Context, s *subscriber, number uint32) (*acmeclient.Account, error) {
	slot := &a.slots[number]
	if account := slot.registered.Load(); account != nil {
		return account, nil
	}
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if account := slot.registered.Load(); account != nil {
		return account, nil
	}
	account, err := a.registerAccount(ctx, s, number)
	if err == nil {
		slot.registered.Store(account)
	}
	return account, err
}

func (a *accountSet) registerAccount(ctx context.Context, s *subscriber, number uint32) (*acmeclient.Account, error) {
	account, err := a.deriveAccount(number)
	if err != nil {
		return nil, err
	}
	operation := history.AccountOperation{Account: uint64(number), Action: history.ActionRegister}
	start := a.config.History.Now()
	if operation.Created, err = s.Register(ctx, account, acme.AccountRequest{TermsOfServiceAgreed: true}); err == nil {
		operation.URL = history.ComputeDigest(account.URL)
	}
	operation.Call = describeCall(a.config.History, start, err)
	a.config.History.Write(history.Record{Account: &operation})
	return account, err
}
