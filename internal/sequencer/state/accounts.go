package state

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
)

// Shards of format version 2 copied their account records to the sequencer. The copy stays as it was at the upgrade, for
// a shard that is restored from a backup of that version.

// maxScannedAccountCount bounds the time for which one page occupies the loop.
const maxScannedAccountCount = 4096

// The byte after the shard number in a key of prefixAccounts.
const (
	partCopyPosition = 0 // sequencerapi.CopyPosition
	partAccountCopy  = 1 // the shard's key: sequencerapi.AccountCopy

	partRestrictionCursor = 2 // sequencerapi.RestrictionCursor
	partRestriction       = 3 // the shard's key: sequencerapi.Restriction
)

func makeAccountsKey(shard uint16, part byte, key []byte) []byte {
	return append(append(binary.BigEndian.AppendUint16([]byte{prefixAccounts}, shard), part), key...)
}

func readCopyPosition(database pebble.Reader, shard uint16) (*sequencerapi.CopyPosition, error) {
	return readRecord[sequencerapi.CopyPosition](database, makeAccountsKey(shard, partCopyPosition, nil))
}

// applyAccounts ignores a batch that a later one has overtaken, so that no record returns to an earlier value.
func applyAccounts(batch *pebble.Batch, accounts *sequencerapi.AccountBatch) (*sequencerapi.CopyPosition, error) {
	if stored, err := readCopyPosition(batch, accounts.Shard); err != nil || stored.IsAfter(accounts.Position) {
		return stored, err
	}
	for _, record := range accounts.Records {
		value := rpc.Encode(&sequencerapi.AccountCopy{Position: accounts.Position, Value: record.Value})
		if err := batch.Set(makeAccountsKey(accounts.Shard, partAccountCopy, record.Key), value, nil); err != nil {
			return nil, err
		}
	}
	return &accounts.Position, batch.Set(makeAccountsKey(accounts.Shard, partCopyPosition, nil), rpc.Encode(&accounts.Position), nil)
}

// ListAccounts returns a page of a shard's account records.
func ListAccounts(database pebble.Reader, request *sequencerapi.AccountsRequest) (page *sequencerapi.AccountPage, err error) {
	page = new(sequencerapi.AccountPage)
	page.NextKey, err = scanAccountsPage(database, request.Shard, partAccountCopy, request.StartKey, func(key, value []byte) (int, error) {
		stored, err := rpc.Decode[sequencerapi.AccountCopy](value)
		if err != nil || !stored.Position.IsAfter(request.After) {
			return 0, err
		}
		page.Records = append(page.Records, sequencerapi.AccountRecord{Key: key, Value: stored.Value, Position: stored.Position})
		return len(key) + len(stored.Value), nil
	})
	return page, err
}

// scanAccountsPage visits one page of the records in part from startKey on, and returns the first key of the next page, if any. visit
// returns the number of bytes that it has added to the page.
func scanAccountsPage(database pebble.Reader, shard uint16, part byte, startKey []byte, visit func(key, value []byte) (int, error)) (nextKey []byte, err error) {
	lower, upper := makeAccountsKey(shard, part, startKey), makeAccountsKey(shard, part+1, nil)
	err = visitKeys(database, lower, upper, func(iterator *pebble.Iterator) error {
		scannedCount, byteCount := 0, 0
		for iterator.First(); iterator.Valid(); iterator.Next() {
			key := bytes.Clone(iterator.Key()[len(upper):])
			scannedCount++
			if scannedCount > maxScannedAccountCount || byteCount >= sequencerapi.MaxAccountBatchBytes {
				nextKey = key
				return nil
			}
			addedCount, err := visit(key, iterator.Value())
			if err != nil {
				return err
			}
			byteCount += addedCount
		}
		return nil
	})
	return nextKey, err
}
