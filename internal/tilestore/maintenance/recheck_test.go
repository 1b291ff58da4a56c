package maintenance

import (
	"testing"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
)

// corruptingArchive applies mask to the first byte of each response.
type corruptingArchive struct {
	storetest.Archive
	mask byte
}

func (a *corruptingArchive) ReadAt(name string, buffer []byte, offset int64) error {
	err := a.Archive.ReadAt(name, buffer, offset)
	buffer[0] ^= a.mask
	return err
}

func TestIntactObjectNeedsNoSourceAfterCorruptResponses(t *testing.T) {
	archive, maintainer := &corruptingArchive{mask: 1}, newMaintainer(Policy{})
	log := Log{
		Store:      storetest.Create(t, tilestore.Options{Archive: archive}, newDatedEntries(t, segmentSize)),
		SourceURLs: []string{startSource(t, storetest.Create(t, tilestore.Options{}, nil), nil)},
	}
	testutil.RequireNoError(t, log.Store.Offload(t.Context(), 0))
	_, _ = log.Store.ReadBundle(0) // It lists the segment.
	for _, archive.mask = range []byte{1, 0} {
		for range lostRetryPassCount {
			_ = maintainer.maintainLog(t.Context(), log, getTime(0)) // Each repair fails.
		}
		if numbers := log.Store.Repairer.CorruptSegments(); len(numbers) != int(archive.mask) {
			t.Errorf("mask %d: the corrupt segments are %v", archive.mask, numbers)
		}
	}
}
