package logstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// openStoreWithLostRecord returns a store with 8 entries whose record [4, 8) is not the committed one.
func openStoreWithLostRecord(t *testing.T) (*Store, *Log, Target) {
	store, log := openStore(t, vfs.NewMem())
	store.options.GetCertifiedSize = func(uint16) uint64 { return 4 }
	target := extendLog(t, log, "entry", 4)
	lost := &sequencerapi.BatchRecord{LogNumber: 1, Start: 4, End: 8}
	lost.Subtrees[0].Subtree, lost.Subtrees[1].Subtree = mtc.CoverInterval(lost.Start, lost.End)
	for i := range lost.Subtrees {
		lost.Subtrees[i].Hash = testutil.Must(mtc.HashSubtree(log.Tiles, lost.Subtrees[i].Subtree))
	}
	testutil.RequireNoError(t, log.Batches.DeleteFrom(lost.Start))
	testutil.RequireNoError(t, log.Batches.Append(lost))
	return store, log, target
}

func TestSnapshotReplacesUncommittedBatchRecords(t *testing.T) {
	source, sourceLog := openStore(t, vfs.NewMem())
	target := extendLog(t, sourceLog, "entry", 6)
	archive, _ := newWALArchive(t)
	snapshot := exportTargets(t, archive, source, 0, target)
	for name, install := range map[string]func(*Store) error{
		"peer":    func(store *Store) error { return copyTarget(source, store, target) },
		"archive": func(store *Store) error { return importTargets(snapshot, store, target) },
	} {
		t.Run(name, func(t *testing.T) {
			store, log, _ := openStoreWithLostRecord(t)
			testutil.RequireNoError(t, install(store))
			checkBatches(t, log, 0, target.CertifiedSize)
		})
	}
}

// The replica has applied the record [4, 8), and has missed the restore that replaced it.
func TestSnapshotDeletesBatchRecordsThatARestoreReplaced(t *testing.T) {
	source, sourceLog := openStore(t, vfs.NewMem())
	target := extendLog(t, sourceLog, "entry", 6)
	target.ReplacementStarts = []uint64{4}
	archive, _ := newWALArchive(t)
	snapshot := exportTargets(t, archive, source, 0, target)
	for name, install := range map[string]func(*Store) error{
		"peer":    func(store *Store) error { return copyTarget(source, store, target) },
		"archive": func(store *Store) error { return importTargets(snapshot, store, target) },
	} {
		t.Run(name, func(t *testing.T) {
			store, log, applied := openStoreWithLostRecord(t)
			store.options.GetCertifiedSize = func(uint16) uint64 { return applied.CertifiedSize }
			testutil.RequireNoError(t, install(store))
			checkBatches(t, log, 0, target.CertifiedSize)
		})
	}
}

func TestUncommittedBatchRecordsAreNotServed(t *testing.T) {
	source, _, target := openStoreWithLostRecord(t)
	destination, log := openStore(t, vfs.NewMem())
	if err := copyTarget(source, destination, target); err == nil || log.Batches.End() != 4 {
		t.Errorf("the copy has the records up to index %d and the error %v, expected index 4 and an error", log.Batches.End(), err)
	}
}
