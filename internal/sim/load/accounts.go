package load

import (
	"cmp"
	"context"
	"crypto"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/shardapi"
	acmefrontend "heliotrope.example/mtca/internal/frontend"
	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/sim/testkey"
)

// accountSet derives accounts from the seed and remembers the registered ones. Numbers below
// Config.Accounts are ordinary accounts, the next is the flooding account, and probes use higher ones
// up to firstOwnAccount.
type accountSet struct {
	config     *Config
	population *Population // may be nil
	keys       *testkey.Factory
	slots      []accountSlot
	// ownCount starts at random, so that a later run does not find its own accounts in the server's caches.
	ownCount atomic.Uint32
	inUse    sync.Map // by number, the own accounts with an order in progress
}

// An own account belongs to one site. Its number is firstOwnAccount, plus the index of its key type shifted by
// ownKeyTypeShift, plus agedAccountFlag if it is of a Population, plus a counter.
const (
	firstOwnAccount    = 1 << 31
	ownKeyTypeShift    = 29
	ownCounterBitCount = 28
	agedAccountFlag    = 1 << ownCounterBitCount
	// agedInstance replaces Workload.Instance for the accounts of a Population, which all instances share.
	agedInstance = math.MaxUint32
)

var ownKeyTypes = [...]testkey.Type{testkey.P256, testkey.P384, testkey.RSA2048, testkey.RSA4096}

func getOwnKeyType(number uint32) testkey.Type {
	return ownKeyTypes[number>>ownKeyTypeShift%uint32(len(ownKeyTypes))]
}

// allocateOwnAccount returns an unused number for an account with a key of one of ownKeyTypes.
func (a *accountSet) allocateOwnAccount(keyType testkey.Type) uint32 {
	return makeOwnAccountNumber(keyType, a.ownCount.Add(1))
}

func makeOwnAccountNumber(keyType testkey.Type, counter uint32) uint32 {
	return firstOwnAccount | uint32(slices.Index(ownKeyTypes[:], keyType))<<ownKeyTypeShift | counter%(1<<ownCounterBitCount)
}

func isAgedOwnAccount(number uint32) bool {
	return number >= firstOwnAccount && number&agedAccountFlag != 0
}

type accountSlot struct {
	mutex      sync.Mutex // held during registration
	registered atomic.Pointer[acmeclient.Account]
}

// deriveAccountKey selects the type of a shared account's key from sharedKeyTypes.
func deriveAccountKey(keys *testkey.Factory, workloadSeed uint64, instance, number uint32, sharedKeyTypes Mix[testkey.Type]) (crypto.Signer, error) {
	input := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, workloadSeed), instance)
	seed := sha256.Sum256(binary.BigEndian.AppendUint32(input, number))
	keyType := getOwnKeyType(number)
	if number < firstOwnAccount {
		keyType = sharedKeyTypes.Choose(rand.New(rand.NewChaCha8(seed)))
	}
	return keys.DeriveKey(keyType, seed)
}

// deriveAccount returns the account with the given number. It is unregistered, unless it is an own account of the population.
func (a *accountSet) deriveAccount(number uint32) (*acmeclient.Account, error) {
	if a.population != nil && (int(number) < a.population.Accounts || isAgedOwnAccount(number)) {
		aged, err := a.population.DeriveAccount(a.keys, number)
		if err != nil {
			return nil, err
		}
		if isAgedOwnAccount(number) {
			aged.URL = acmefrontend.FormatResourceURLs(a.config.Directory, aged.ID, shardapi.OrderID{}).Account
		}
		return aged.Account, nil
	}
	key, err := deriveAccountKey(a.keys, a.config.Seed, a.config.Instance, number, a.config.AccountKeys)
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
	if account, found := a.inUse.Load(number); found {
		return account.(*acmeclient.Account), nil
	}
	return a.deriveAccount(number)
}

// openOwnAccount returns the own account with the given number, which it registers if it has no URL. The caller
// deletes it from inUse.
func (a *accountSet) openOwnAccount(ctx context.Context, s *subscriber, number uint32, url string) (account *acmeclient.Account, err error) {
	if url == "" && !isAgedOwnAccount(number) {
		account, err = a.registerAccount(ctx, s, number)
	} else {
		account, err = a.deriveAccount(number)
	}
	if err == nil {
		account.URL = cmp.Or(account.URL, url)
		a.inUse.Store(number, account)
	}
	return account, err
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
