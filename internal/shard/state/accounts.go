package state

import (
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

func GetAccount(reader writebuffer.Reader, id shardapi.AccountID) (*shardapi.Account, error) {
	return getRecord[shardapi.Account](reader, makeAccountKey(id))
}

// GetKeyClaim returns the zero claim for an unclaimed key.
func GetKeyClaim(reader writebuffer.Reader, thumbprint shardapi.Thumbprint) (*shardapi.KeyClaim, error) {
	claim, err := getRecord[shardapi.KeyClaim](reader, makeClaimKey(thumbprint))
	if claim == nil {
		claim = new(shardapi.KeyClaim)
	}
	return claim, err
}

// CheckClaim reports whether request would succeed.
func CheckClaim(reader writebuffer.Reader, request *shardapi.ClaimRequest) (bool, error) {
	current, err := GetKeyClaim(reader, request.Thumbprint)
	if err != nil || *current != request.Previous || request.NewAccount == nil {
		return err == nil && *current == request.Previous, err
	}
	existing, err := GetAccount(reader, request.NewAccount.ID)
	return err == nil && existing == nil, err
}

func (s *State) claimKey(batch *writebuffer.Buffer, now time.Time, request *shardapi.ClaimRequest) error {
	if !request.IsChecked {
		if succeeds, err := CheckClaim(batch, request); !succeeds {
			return err
		}
	}
	if account := request.NewAccount; account != nil {
		s.auditAccount(batch, now, nil, account)
		if err := s.putRecord(batch, makeAccountKey(account.ID), account); err != nil {
			return err
		}
	}
	s.metadata.ClaimCount++
	if err := s.putMetadata(batch); err != nil {
		return err
	}
	return s.putRecord(batch, makeClaimKey(request.Thumbprint), &request.Claim)
}

func (s *State) updateAccount(batch *writebuffer.Buffer, now time.Time, account *shardapi.Account) error {
	current, err := GetAccount(batch, account.ID)
	if err != nil || current == nil || current.Version != account.Version {
		return err
	}
	isRestricted := account.Deactivated != current.Deactivated || account.Suspended != current.Suspended || account.Thumbprint != current.Thumbprint
	if isRestricted && s.observer.OnAccountRestricted != nil {
		s.observer.OnAccountRestricted(account.ID)
	}
	account.Version++
	account.FailureHashes = current.FailureHashes
	s.auditAccount(batch, now, current, account)
	return s.putRecord(batch, makeAccountKey(account.ID), account)
}

// suspendAccount raises the version, so that an update from before the change fails.
func (s *State) suspendAccount(batch *writebuffer.Buffer, now time.Time, request *shardapi.SuspensionRequest) error {
	account, err := GetAccount(batch, request.ID)
	if account == nil || account.Suspended == request.Suspended {
		return err
	}
	account.Suspended = request.Suspended
	return s.updateAccount(batch, now, account)
}
