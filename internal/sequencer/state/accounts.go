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

// maxScannedAccountCount bounds the time for which one ListAccounts call occupies the loop.
const maxScannedAccountCount = 4096

// The byte after the shard number in a key of prefixAccounts.
const (
	partCopyPosition = 0 // sequencerapi.CopyPosition
	partAccountCopy  = 1 // the shard's key: sequencerapi.AccountCopy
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
func ListAccounts(database pebble.Reader, request *sequencerapi.AccountsRequest) (*sequencerapi.AccountPage, error) {
	page := new(sequencerapi.AccountPage)
	lower, upper := makeAccountsKey(request.Shard, partAccountCopy, request.StartKey), makeAccountsKey(request.Shard, partAccountCopy+1, nil)
	return page, visitKeys(database, lower, upper, func(iterator *pebble.Iterator) error {
		scannedCount, byteCount := 0, 0
		for iterator.First(); iterator.Valid(); iterator.Next() {
			key := bytes.Clone(iterator.Key()[len(upper):])
			scannedCount++
			if scannedCount > maxScannedAccountCount || byteCount >= sequencerapi.MaxAccountBatchBytes {
				page.NextKey = key
				return nil
			}
			stored, err := rpc.Decode[sequencerapi.AccountCopy](iterator.Value())
			if err != nil {
				return err
			}
			if stored.Position.IsAfter(request.After) {
				page.Records = append(page.Records, sequencerapi.AccountRecord{Key: key, Value: stored.Value, Position: stored.Position})
				byteCount += len(key) + len(stored.Value)
			}
		}
		return nil
	})
}
