package accounts

import (
	"crypto/sha256"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/frontend/blockedkeys"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/frontend/jws"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/rpc"
)

// A frontend records changeBurst changes of an account, and then one per changeInterval, whatever other clients do.
const changeInterval, changeBurst = 10 * time.Minute, 100

// NewChangeBudget returns the usual value of Config.ChangeBudget.
func NewChangeBudget() *audit.Budget { return audit.NewBudget(changeInterval, changeBurst) }

// Config lists the dependencies of a Service.
type Config struct {
	View        *cluster.View
	Store       *Store
	Keys        *KeyIndex
	BlockedKeys *blockedkeys.Set
	Recorder    *audit.Recorder
	// ChangeBudget bounds the audit records of each account's changes.
	ChangeBudget *audit.Budget
	Logger       *slog.Logger
}

// Service creates and changes accounts. It is safe for concurrent use.
type Service struct {
	view         *cluster.View
	store        *Store
	keys         *KeyIndex
	blockedKeys  *blockedkeys.Set
	recorder     *audit.Recorder
	changeBudget *audit.Budget
	logger       *slog.Logger
}

// NewService returns a service that uses config.
func NewService(config Config) *Service {
	return &Service{
		view: config.View, store: config.Store, keys: config.Keys, blockedKeys: config.BlockedKeys,
		recorder: config.Recorder, changeBudget: config.ChangeBudget, logger: config.Logger,
	}
}

// Register returns the account that has key. If there is none, it creates one from request, unless checkRequest fails.
func (s *Service) Register(ctx *call.Context, key *jws.Key, request *acme.AccountRequest, checkRequest func() error) (_ *shardapi.Account, isCreated bool, _ error) {
	if _, err := s.view.GetIssuanceSettings(); err != nil && !request.OnlyReturnExisting {
		return nil, false, err
	}
	thumbprint, err := key.ComputeThumbprint()
	if err != nil {
		return nil, false, err
	}
	var created *shardapi.Account
	for {
		claim, owner, err := s.keys.findKeyOwner(ctx, thumbprint)
		switch {
		case err != nil:
			return nil, false, err
		case owner != nil && owner.Deactivated:
			return nil, false, newDeactivatedProblem()
		case owner != nil && owner.IsSuspended():
			return nil, false, ErrSuspended
		case owner != nil && s.blockedKeys.IsBlocked(owner.KeyHash):
			return nil, false, newCompromisedKeyProblem()
		case owner != nil:
			return owner.Account, false, nil
		case request.OnlyReturnExisting:
			return nil, false, acme.NewProblem(acme.AccountDoesNotExist, "no account has this key")
		case created == nil:
			if err := checkRequest(); err != nil {
				return nil, false, err
			}
			created = &shardapi.Account{
				ID: shardapi.NewAccountID(s.keys.selectKeyShard(thumbprint)), PublicKeyInfo: key.PublicKeyInfo, Thumbprint: thumbprint,
				Contact: request.Contact, TermsAgreed: request.TermsOfServiceAgreed,
				ExternalBinding: request.ExternalAccountBinding, CreatedAt: s.view.Now().Unix(), ClientAddress: audit.EncodeAddress(ctx.Address),
			}
		}
		registration, err := quota.ApplyEvent(ctx, func() *quota.Event { return s.view.Limiter.NewRegistration(ctx.Address, thumbprint, claim) })
		if err != nil {
			return nil, false, err
		}
		isClaimed, err := s.keys.claimKey(ctx, &shardapi.ClaimRequest{
			Thumbprint: thumbprint, Previous: claim, Claim: shardapi.KeyClaim{Account: created.ID}, NewAccount: created,
		})
		if !isClaimed && !errors.Is(err, rpc.ErrUnavailable) {
			registration.Refund()
		}
		if err != nil {
			return nil, false, err
		}
		if isClaimed {
			return created, true, nil
		}
	}
}

// CheckKey returns a problem unless an account may have key.
func (s *Service) CheckKey(key *jws.Key) error {
	if err := s.view.Load().Policy.CheckKey(key.PublicKeyInfo); err != nil {
		return acme.NewProblem(acme.BadPublicKey, "account key: %v", err)
	}
	if s.blockedKeys.IsCompromised(sha256.Sum256(key.PublicKeyInfo)) {
		return newCompromisedKeyProblem()
	}
	return nil
}

// Update applies the contacts and the deactivation in request to signer, and returns the current account (RFC 8555, Sections
// 7.3.2 and 7.3.6). isFetched is the result of Store.GetLeased for signer.
func (s *Service) Update(ctx *call.Context, signer *Account, isFetched bool, request *acme.AccountRequest) (*shardapi.Account, error) {
	if err := CheckContacts(request.Contact); err != nil {
		return nil, err
	}
	if request.Status == acme.StatusDeactivated {
		if err := s.blockedKeys.ConfirmAccountKey(ctx, signer.KeyHash); err != nil {
			return nil, err
		}
	}
	return s.updateAccount(ctx, signer, isFetched, func(stored *shardapi.Account) (bool, error) {
		deactivate := request.Status == acme.StatusDeactivated && !stored.Deactivated
		setContact := request.Contact != nil && !slices.Equal(request.Contact, stored.Contact)
		stored.Deactivated = stored.Deactivated || deactivate
		if setContact {
			stored.Contact = request.Contact
		}
		return deactivate || setContact, nil
	})
}

// updateAccount applies change to the current version of signer, and repeats that
// only if a concurrent update is known to have prevented it. isFetched is the result of Store.GetLeased for signer.
func (s *Service) updateAccount(ctx *call.Context, signer *Account, isFetched bool, change func(*shardapi.Account) (bool, error)) (*shardapi.Account, error) {
	fetched := signer
	if !isFetched {
		var err error
		if fetched, err = s.store.Fetch(signer.ID, ctx.GetTimeout()); err != nil {
			return nil, err
		}
	}
	if fetched == nil {
		return nil, call.NewNotFound("account")
	}
	current := fetched.Account
	for {
		next := *current
		changed, err := change(&next)
		switch {
		case err != nil || !changed:
			return current, err
		case current.Suspended:
			return nil, ErrSuspended
		case current.Deactivated || current.Thumbprint != signer.Thumbprint:
			return nil, newConcurrentRestrictionProblem()
		}
		s.requestAccountRecord(ctx, &next)
		updateID := rand.Uint64()
		if next.Thumbprint != current.Thumbprint {
			updateID = deriveKeyChangeID(current.Version, current.PublicKeyInfo, next.PublicKeyInfo)
		}
		current, err = s.store.write(ctx, &next, updateID)
		if err != nil {
			return nil, err
		}
		if slices.Contains(current.UpdateIDs, next.UpdateIDs[0]) {
			return &next, nil
		}
		// After a single update, change can tell from the contents whether anything is left to do.
		if current.Version-next.Version > uint64(max(len(current.UpdateIDs), 1)) {
			return nil, call.NewUnavailable("concurrent updates of the account hide whether this one took effect")
		}
	}
}

// requestAccountRecord sets next.ClientAddress, which makes the shard record the change. Changes have no rate limit, so
// those beyond the account's budget and the recorder's are only counted. A deactivation is always recorded.
func (s *Service) requestAccountRecord(ctx *call.Context, next *shardapi.Account) {
	next.ClientAddress = nil
	if next.Deactivated || s.changeBudget.Take(call.IdentifyAccount(next.ID), 1) || s.recorder.AdmitRecord(ctx.Address, next.Msgsize()) {
		next.ClientAddress = audit.EncodeAddress(ctx.Address)
	}
}
