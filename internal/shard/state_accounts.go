package shard

import (
	"time"

	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

func getAccount(reader writebuffer.Reader, id shardapi.AccountID) (*shardapi.Account, error) {
	return getRecord[shardapi.Account](reader, makeAccountKey(id))
}

// getKeyClaim returns the zero claim for an unclaimed key.
func getKeyClaim(reader writebuffer.Reader, thumbprint shardapi.Thumbprint) (*shardapi.KeyClaim, error) {
	claim, err := getRecord[shardapi.KeyClaim](reader, makeClaimKey(thumbprint))
	if claim == nil {
		claim = new(shardapi.KeyClaim)
	}
	return claim, err
}

func (s *state) claimKey(buffer *writebuffer.Buffer, now time.Time, request *shardapi.ClaimRequest) error {
	current, err := getKeyClaim(buffer, request.Thumbprint)
	if err != nil || *current != request.Previous {
		return err
	}
	if account := request.NewAccount; account != nil {
		if existing, err := getAccount(buffer, account.ID); err != nil || existing != nil {
			return err
		}
		s.auditAccount(buffer, now, nil, account)
		if err := s.putRecord(buffer, makeAccountKey(account.ID), account); err != nil {
			return err
		}
	}
	if err := s.appendKeyHash(buffer, request.KeyHash); err != nil {
		return err
	}
	return s.putRecord(buffer, makeClaimKey(request.Thumbprint), &request.Claim)
}

func (s *state) updateAccount(buffer *writebuffer.Buffer, now time.Time, account *shardapi.Account) error {
	current, err := getAccount(buffer, account.ID)
	if err != nil || current == nil || current.Version != account.Version {
		return err
	}
	if account.Deactivated != current.Deactivated || account.Thumbprint != current.Thumbprint {
		s.onAccountRestricted(account.ID)
	}
	s.accounts.evict(account.ID)
	account.Version++
	s.auditAccount(buffer, now, current, account)
	return s.putRecord(buffer, makeAccountKey(account.ID), account)
}
