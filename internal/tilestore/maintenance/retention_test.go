package maintenance

import (
	"testing"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
)

func TestKnownIssueClocksAheadOfTheRetentionPruneUnexpiredEntries(t *testing.T) {
	// On day 0, the clocks of the CA and of this node step to day 43, and the CA issues one tile of entries.
	entries, wrongTime := newDatedEntries(t, segmentSize), getTime(43)
	for range tilestore.TileWidth {
		entries = append(entries, storetest.NewEntry(t, len(entries), wrongTime))
	}
	log := Log{Store: storetest.Create(t, tilestore.Options{}, entries), PublishedSize: uint64(len(entries))}
	testutil.RequireNoError(t, newMaintainer(Policy{Retention: 35 * day}).maintainLog(t.Context(), log, wrongTime))
	_, err := log.Store.ReadEntries(0, 1)
	testutil.ExpectFailure(t, err, tilestore.ErrPruned.Error())
}
