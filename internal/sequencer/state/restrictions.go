package state

import (
	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
)

func readRestrictionCursor(database pebble.Reader, shard uint16) (*sequencerapi.RestrictionCursor, error) {
	return readRecord[sequencerapi.RestrictionCursor](database, makeAccountsKey(shard, partRestrictionCursor, nil))
}

// applyRestrictions skips the records that the cursor has passed, so that a late batch returns none to an earlier value.
func applyRestrictions(batch *pebble.Batch, added *sequencerapi.RestrictionBatch) (*sequencerapi.RestrictionCursor, error) {
	cursor, err := readRestrictionCursor(batch, added.Shard)
	if err != nil || cursor.Number < added.After {
		return cursor, err
	}
	if added.Unarchived.IsAfter(cursor.Unarchived) {
		cursor.Unarchived = added.Unarchived
	}
	for _, record := range added.Records {
		if record.Number <= cursor.Number {
			continue
		}
		cursor.Number = record.Number
		if err := batch.Set(makeAccountsKey(added.Shard, partRestriction, record.Key), rpc.Encode(&record), nil); err != nil {
			return nil, err
		}
	}
	return cursor, batch.Set(makeAccountsKey(added.Shard, partRestrictionCursor, nil), rpc.Encode(cursor), nil)
}

// ListRestrictions returns a page of a shard's restrictions.
func ListRestrictions(database pebble.Reader, request *sequencerapi.RestrictionsRequest) (page *sequencerapi.RestrictionPage, err error) {
	page = new(sequencerapi.RestrictionPage)
	page.NextKey, err = scanAccountsPage(database, request.Shard, partRestriction, request.StartKey, func(_, value []byte) (int, error) {
		record, err := rpc.Decode[sequencerapi.Restriction](value)
		if err != nil || record.Number <= request.After {
			return 0, err
		}
		page.Records = append(page.Records, *record)
		return len(value), nil
	})
	return page, err
}
