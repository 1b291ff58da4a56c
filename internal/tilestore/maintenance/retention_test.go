package maintenance

import (
	"errors"
	"path"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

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

func TestKnownIssueNothingIsPrunedWhileEveryCopyIsFull(t *testing.T) {
	const size = 4 * segmentSize
	entries, signer := newDatedEntries(t, 10*segmentSize), newSigner(t)
	checkPruning := func(sourceSize int) error {
		isFull := false
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isFull = isFull && (operation.Kind != errorfs.OpRemove || path.Ext(operation.Path) != ".seg")
			if isFull && operation.Kind == errorfs.OpFileWrite {
				return syscall.ENOSPC
			}
			return nil
		}))
		log := Log{
			Origin: testOrigin, Store: storetest.Create(t, tilestore.Options{FS: fs}, entries[:size]), PublishedSize: size, Verifier: signer.Verifier(),
			SourceURLs: []string{startSource(t, storetest.Create(t, tilestore.Options{}, entries[:sourceSize]), signer)},
		}
		isFull = true
		next := entries[size : size+1]
		if err := errors.Join(log.Store.Append(size, next, tilestore.HashEntries(next)), log.Store.Sync()); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("error is %v, expected ENOSPC", err)
		}
		maintainer := newMaintainer(Policy{Retention: 35 * day})
		for range sourceTimePassCount {
			testutil.RequireNoError(t, maintainer.maintainLog(t.Context(), log, getTime(90)))
		}
		return log.Store.Recover()
	}
	testutil.RequireNoError(t, checkPruning(len(entries)))
	testutil.ExpectFailure(t, checkPruning(size), syscall.ENOSPC.Error())
}
