package maintenance

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
)

func deleteSegments(t *testing.T, fs vfs.FS, numbers []uint64) {
	t.Helper()
	for _, number := range numbers {
		testutil.RequireNoError(t, fs.Remove(fmt.Sprintf("%s/segments/%013d.seg", storetest.Directory, number)))
	}
}

// createPartlyArchivedStore returns a store of 10 segments. The first 4 are in options.Archive, unless that is nil.
func createPartlyArchivedStore(t *testing.T, options tilestore.Options) *tilestore.Store {
	t.Helper()
	entries := storetest.NewEntries(t, 10*segmentSize)
	store, local := storetest.Create(t, options, entries[:4*segmentSize]), entries[4*segmentSize:]
	if options.Archive != nil {
		testutil.RequireNoError(t, store.Offload(t.Context(), 0))
	}
	testutil.RequireNoError(t, errors.Join(store.Append(store.Size(), local, tilestore.HashEntries(local)), store.Sync()))
	return store
}

func TestOneScrubFindsAllDeletedSegments(t *testing.T) {
	for _, archive := range []tilestore.Archive{nil, &storetest.Archive{}} {
		options, deleted := tilestore.Options{FS: vfs.NewMem(), Archive: archive}, []uint64{4, 6, 7}
		log := Log{Store: createPartlyArchivedStore(t, options)}
		maintainer := newMaintainer(Policy{HasArchive: archive != nil, LocalBytes: 1 << 30})
		deleteSegments(t, options.FS, deleted)
		testutil.RequireNoError(t, maintainer.maintainLog(t.Context(), log, getTime(0))) // Offload precedes the scrub.
		err := maintainer.maintainLog(t.Context(), log, getTime(0).Add(scrubInterval))
		if numbers := log.Store.Repairer.CorruptSegments(); !slices.Equal(numbers, deleted) {
			t.Errorf("archive %v: corrupt segments are %v, expected %v; error %v", archive != nil, numbers, deleted, err)
		}
	}
}

// The store of an earlier release has no record of its archived segments.
func TestSegmentsDeletedBeforeTheStartAreFoundOnceTheArchiveResponds(t *testing.T) {
	for _, deleted := range [][]uint64{nil, {5, 8}, {4, 5, 6, 7, 8, 9}} {
		archive := &storetest.Archive{}
		options := tilestore.Options{FS: vfs.NewMem(), Archive: archive}
		testutil.RequireNoError(t, createPartlyArchivedStore(t, options).Close())
		deleteSegments(t, options.FS, deleted)
		testutil.RequireNoError(t, options.FS.Remove(storetest.Directory+"/retention"))
		endOutage := archive.StartOutage(false)
		log, maintainer := Log{Store: storetest.Create(t, options, nil)}, newMaintainer(Policy{HasArchive: true, LocalBytes: 1 << 30})
		if err := maintainer.maintainLog(t.Context(), log, getTime(0)); !errors.Is(err, tilestore.ErrArchiveUnavailable) || len(log.Store.Repairer.CorruptSegments()) > 0 {
			t.Errorf("corrupt segments are %v during the outage, expected none; error %v", log.Store.Repairer.CorruptSegments(), err)
		}
		endOutage()
		testutil.RequireNoError(t, maintainer.maintainLog(t.Context(), log, getTime(0)))
		if numbers := log.Store.Repairer.CorruptSegments(); !slices.Equal(numbers, deleted) {
			t.Errorf("corrupt segments are %v, expected %v", numbers, deleted)
		}
		requestCount := archive.CountRequests()
		testutil.RequireNoError(t, maintainer.maintainLog(t.Context(), log, getTime(0)))
		if count := archive.CountRequests() - requestCount; count != 0 {
			t.Errorf("the next pass sent %d requests, expected 0", count)
		}
	}
}
