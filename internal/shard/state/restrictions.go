package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/writebuffer"
)

// A restriction is a change whose loss would let someone obtain a certificate: a key change with its claim, a deactivation, a
// suspension, a resumption, or a list of rules. Its command marks the record as pending. The leader of a checked history then
// numbers it, and copies the record to the sequencers. So a shard that has lost data cannot hide that by numbering others.
//
// Commands of earlier releases mark records only on the replicas that apply them after the upgrade. A RestrictionCommand therefore
// lists its keys, and all replicas assign the same numbers.

const (
	// A number has the count of earlier overrides above its low restrictionBitCount bits.
	restrictionBitCount = 48
	// maxPendingKeyCount bounds RestrictionCommand.PendingKeys.
	maxPendingKeyCount = 1024
	// pendingNumber is the number of the pending records in tableRestrictionOrder.
	pendingNumber = 0
)

func makeRestrictionKey(recordKey []byte) []byte {
	return append([]byte{tableRestrictions}, recordKey...)
}

func makeRestrictionOrderKey(number uint64, recordKey []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{tableRestrictionOrder}, number), recordKey...)
}

func getRestrictionMark(reader writebuffer.Reader, recordKey []byte) (*restrictionMark, error) {
	mark, err := getRecord[restrictionMark](reader, makeRestrictionKey(recordKey))
	return cmp.Or(mark, new(restrictionMark)), err
}

func (m *restrictionMark) isAwaitingCopy(copiedNumber uint64) bool {
	return m.IsRequired && (m.IsPending || m.Number > copiedNumber)
}

// IsAwaitingCopy reports whether the account has a key change or a deactivation beyond copiedNumber, a Metadata.CopiedRestriction.
func IsAwaitingCopy(reader writebuffer.Reader, id shardapi.AccountID, copiedNumber uint64) (bool, error) {
	mark, err := getRestrictionMark(reader, makeAccountKey(id))
	return mark.isAwaitingCopy(copiedNumber), err
}

// GetRestrictionLimit returns the highest number that a sequencer can have without a loss that no override has accepted.
func (s *State) GetRestrictionLimit() uint64 {
	return max(s.metadata.LastRestriction, uint64(s.Streams.GetOpen(0).Epoch)<<restrictionBitCount)
}

// markRestriction makes the record at recordKey pending. isRequired sets restrictionMark.IsRequired.
func (t *accountTable) markRestriction(batch *writebuffer.Buffer, recordKey []byte, isRequired bool) error {
	mark, err := getRestrictionMark(batch, recordKey)
	if err != nil {
		return err
	}
	mark.IsRequired, mark.IsPending = isRequired || mark.isAwaitingCopy(t.metadata.CopiedRestriction), true
	batch.Set(makeRestrictionOrderKey(pendingNumber, recordKey), nil)
	if t.observer.OnRestrictionPending != nil {
		t.observer.OnRestrictionPending()
	}
	return t.encoder.put(batch, makeRestrictionKey(recordKey), mark)
}

// markAccount also marks the claim of the account's key if that is on this shard, because the registration may be lost too.
func (t *accountTable) markAccount(batch *writebuffer.Buffer, account *shardapi.Account, isRequired bool) error {
	claim, err := GetKeyClaim(batch, account.Thumbprint)
	if err == nil && claim.Account == account.ID && *claim != (shardapi.KeyClaim{}) {
		err = t.markRestriction(batch, makeClaimKey(account.Thumbprint), false)
	}
	return cmp.Or(err, t.markRestriction(batch, makeAccountKey(account.ID), isRequired))
}

// ListPendingRestrictions returns the next RestrictionCommand.PendingKeys.
func ListPendingRestrictions(reader writebuffer.Reader) (recordKeys [][]byte, err error) {
	prefix := makeRestrictionOrderKey(pendingNumber, nil)
	err = reader.Scan(prefix, makeRestrictionOrderKey(pendingNumber+1, nil), func(key, _ []byte) (bool, error) {
		recordKeys = append(recordKeys, bytes.Clone(key[len(prefix):]))
		return len(recordKeys) < maxPendingKeyCount, nil
	})
	return recordKeys, err
}

// ListUnmarkedRules returns a RestrictionCommand.PendingKeys for the rules if an earlier release has stored them, without a mark.
func (s *State) ListUnmarkedRules(reader writebuffer.Reader) (recordKeys [][]byte, err error) {
	if s.accounts.shard != 0 || s.metadata.RuleVersion == 0 {
		return nil, nil
	}
	if mark, err := getRestrictionMark(reader, []byte{tableRules}); err != nil || *mark != (restrictionMark{}) {
		return nil, err
	}
	return [][]byte{{tableRules}}, nil
}

// ListRestrictions returns the current values of the next records whose number exceeds after.
func ListRestrictions(reader writebuffer.Reader, after uint64) (records []sequencerapi.Restriction, err error) {
	lower, byteCount := makeRestrictionOrderKey(after+1, nil), 0
	err = reader.Scan(lower, makeRestrictionOrderKey(math.MaxUint64, nil), func(key, _ []byte) (bool, error) {
		record := sequencerapi.Restriction{Number: binary.BigEndian.Uint64(key[1:]), Key: bytes.Clone(key[len(lower):])}
		value, err := reader.Get(record.Key)
		record.Value = bytes.Clone(value)
		records, byteCount = append(records, record), byteCount+record.Msgsize()
		return err == nil && byteCount < sequencerapi.MaxAccountBatchBytes, err
	})
	return records, err
}

func (s *State) applyRestrictionCommand(batch *writebuffer.Buffer, _ time.Time, command *RestrictionCommand) error {
	for _, record := range command.Restored {
		if err := s.accounts.restoreRestriction(batch, record); err != nil {
			return err
		}
	}
	s.metadata.LastRestriction = max(s.metadata.LastRestriction, command.RestoredNumber)
	s.metadata.CopiedRestriction = max(s.metadata.CopiedRestriction, command.CopiedNumber)
	for _, recordKey := range command.PendingKeys {
		mark, err := getRestrictionMark(batch, recordKey)
		if err != nil {
			return err
		}
		s.metadata.LastRestriction, mark.IsPending = s.GetRestrictionLimit()+1, false
		batch.Delete(makeRestrictionOrderKey(pendingNumber, recordKey))
		if err := s.accounts.setRestrictionNumber(batch, recordKey, mark, s.metadata.LastRestriction); err != nil {
			return err
		}
	}
	return s.metadata.put(batch)
}

func (t *accountTable) setRestrictionNumber(batch *writebuffer.Buffer, recordKey []byte, mark *restrictionMark, number uint64) error {
	if mark.Number != pendingNumber {
		batch.Delete(makeRestrictionOrderKey(mark.Number, recordKey))
	}
	mark.Number = number
	batch.Set(makeRestrictionOrderKey(number, recordKey), nil)
	return t.encoder.put(batch, makeRestrictionKey(recordKey), mark)
}

// restoreRestriction stores a sequencer's copy, unless the state has that restriction or a later one of the record.
func (t *accountTable) restoreRestriction(batch *writebuffer.Buffer, record sequencerapi.Restriction) error {
	mark, err := getRestrictionMark(batch, record.Key)
	if err != nil || mark.Number >= record.Number {
		return err
	}
	switch record.Key[0] {
	case tableAccounts:
		err = t.restoreAccount(batch, record.Value)
	case tableRules:
		var list *shardapi.RuleList
		if list, err = rpc.Decode[shardapi.RuleList](record.Value); err == nil && list.Version > t.metadata.RuleVersion {
			err = t.putRules(batch, list)
		}
	default:
		batch.Set(record.Key, record.Value)
	}
	return cmp.Or(err, t.setRestrictionNumber(batch, record.Key, mark, record.Number))
}

func (t *accountTable) restoreAccount(batch *writebuffer.Buffer, encoded []byte) error {
	restored, err := rpc.Decode[shardapi.Account](encoded)
	if err != nil {
		return err
	}
	own, err := GetAccount(batch, restored.ID)
	if err != nil {
		return err
	}
	if own = cmp.Or(own, new(shardapi.Account)); own.SuspensionNumber > restored.SuspensionNumber { // The shard served before it noticed the loss.
		restored.Suspended, restored.SuspensionNumber = own.Suspended, own.SuspensionNumber
	}
	restored.FailureHashes = own.FailureHashes // The streaks are not copied.
	if t.observer.OnAccountRestricted != nil {
		t.observer.OnAccountRestricted(restored.ID)
	}
	return t.encoder.put(batch, makeAccountKey(restored.ID), restored)
}
