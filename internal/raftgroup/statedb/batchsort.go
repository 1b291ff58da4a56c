package statedb

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// commitSorted commits an indexed batch in key order and without overwritten keys. A memtable finds
// the position of a key far faster after its neighbor (journal/raft-write-path.md).
func commitSorted(db *pebble.DB, batch *pebble.Batch) error {
	for reader := batch.Reader(); len(reader) > 0; {
		kind, _, _, _, err := reader.Next()
		if err != nil {
			return err
		}
		if kind != pebble.InternalKeyKindSet {
			return batch.Commit(pebble.NoSync) // The iterator below hides deletions.
		}
	}
	iterator, err := batch.NewBatchOnlyIter(context.Background(), nil)
	if err != nil {
		return err
	}
	sorted := db.NewBatch()
	defer sorted.Close()
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		err = sorted.Set(iterator.Key(), iterator.Value(), nil)
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return err
	}
	return sorted.Commit(pebble.NoSync)
}
