package state

import (
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// accountTable applies the commands that change accounts, with their key claims, key marks and failure streaks, and the rules.
// It caches nothing, so the reads are functions that may run off the loop.
type accountTable struct {
	metadata *metadataRecord
	trails   *AuditTrails
	shard    uint16
	observer Observer
	encoder  recordEncoder
}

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

func (t *accountTable) claimKey(batch *writebuffer.Buffer, now time.Time, request *shardapi.ClaimRequest) error {
	if !request.IsChecked {
		if succeeds, err := CheckClaim(batch, request); !succeeds {
			return err
		}
	}
	if account := request.NewAccount; account != nil {
		t.trails.recordAccount(batch, now, nil, account)
		if err := t.encoder.put(batch, makeAccountKey(account.ID), account); err != nil {
			return err
		}
	} else if err := t.markRestriction(batch, makeClaimKey(request.Thumbprint), false); err != nil {
		return err
	}
	t.metadata.ClaimCount++
	if err := t.metadata.put(batch); err != nil {
		return err
	}
	return t.encoder.put(batch, makeClaimKey(request.Thumbprint), &request.Claim)
}

func (t *accountTable) updateAccount(batch *writebuffer.Buffer, now time.Time, account *shardapi.Account) error {
	current, err := GetAccount(batch, account.ID)
	if err != nil || current == nil || current.Version != account.Version {
		return err
	}
	isBySubscriber := account.Deactivated != current.Deactivated || account.Thumbprint != current.Thumbprint
	if isBySubscriber || account.Suspended != current.Suspended {
		if t.observer.OnAccountRestricted != nil {
			t.observer.OnAccountRestricted(account.ID)
		}
		if err := t.markAccount(batch, account, isBySubscriber); err != nil {
			return err
		}
	}
	account.Version++
	account.FailureHashes = current.FailureHashes
	t.trails.recordAccount(batch, now, current, account)
	return t.encoder.put(batch, makeAccountKey(account.ID), account)
}

// suspendAccount raises the version, so that an update from before the change fails. A request that confirms the current
// status takes its number too, because an earlier request with the opposite status may still arrive.
func (t *accountTable) suspendAccount(batch *writebuffer.Buffer, now time.Time, request *shardapi.SuspensionRequest) error {
	account, err := GetAccount(batch, request.ID)
	switch {
	case account == nil:
		return err
	case request.Number == 0 && account.Suspended == request.Suspended:
		return nil
	case request.Number != 0 && request.Number != account.SuspensionNumber+1:
		return nil
	}
	account.Suspended, account.SuspensionNumber = request.Suspended, max(account.SuspensionNumber, request.Number)
	return t.updateAccount(batch, now, account)
}
