package logstore

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sim/loggen"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
	"heliotrope.example/mtca/internal/walarchive"
	"heliotrope.example/mtca/mtc"
)

// countingStore counts the uploaded blobs.
type countingStore struct {
	walarchive.Store
	blobCount atomic.Int64
}

func (s *countingStore) Create(ctx context.Context, incarnation uint64, name string, data []byte) error {
	if strings.Contains(name, "/blob/") {
		s.blobCount.Add(1)
	}
	return s.Store.Create(ctx, incarnation, name, data)
}

func newWALArchive(t testing.TB) (*walarchive.Archive, *countingStore) {
	t.Helper()
	store := &countingStore{Store: walarchive.NewMemoryStore()}
	archive, err := walarchive.New(walarchive.Options{Store: store, Group: "sequencer", Key: make([]byte, walarchive.KeySize), Parallelism: 3})
	testutil.RequireNoError(t, err)
	return archive, store
}

func exportTargets(t testing.TB, archive *walarchive.Archive, source *Store, initialSize uint64, targets ...Target) *walarchive.Snapshot {
	t.Helper()
	writer, err := archive.BeginSnapshot(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, source.Export(t.Context(), targets, initialSize, writer))
	snapshot, err := writer.Commit(t.Context(), walarchive.SnapshotInfo{Generation: 1})
	testutil.RequireNoError(t, err)
	return snapshot
}

func importTargets(snapshot *walarchive.Snapshot, destination *Store, targets ...Target) error {
	return runCopier(nil, destination, func(copier *Copier, done func(error)) { copier.Import(snapshot, targets, done) })
}

func TestImportExtendsAnyPrefix(t *testing.T) {
	archive, _ := newWALArchive(t)
	source, sourceLog := openStore(t, vfs.NewMem())
	extended, _ := openStore(t, vfs.NewMem())
	for _, batchCount := range []int{0, 1, 127, 1, 127, 700} { // Sizes in and at the ends of tiles and segments.
		target := extendLog(t, sourceLog, "entry", batchCount)
		snapshot := exportTargets(t, archive, source, 0, target)
		fs := vfs.NewCrashableMem()
		empty, _ := openStore(t, fs)
		for _, destination := range []*Store{extended, extended, empty} {
			testutil.RequireNoError(t, importTargets(snapshot, destination, target))
			checkBatches(t, destination.GetLog(1), 0, target.Size)
		}
		_, log := openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		testutil.RequireNoError(t, log.VerifyRoot(target.Size, target.Root))
		checkBatches(t, log, 0, target.Size)
	}
}

func TestExportUploadsEachPartOnceFromAnyReplica(t *testing.T) {
	archive, store := newWALArchive(t)
	first, firstLog := openStore(t, vfs.NewMem())
	second, secondLog := openStore(t, vfs.NewMem())
	exportTargets(t, archive, first, 0, extendLog(t, firstLog, "entry", 3000))
	fullCount := store.blobCount.Swap(0)

	target := extendLog(t, secondLog, "entry", 3001)
	target.ExpiredSize = 1000
	extendLog(t, secondLog, "entry", 300) // The store is ahead of the state.
	snapshot := exportTargets(t, archive, second, 0, target)
	// The first and last batch records, the last segment, the roots and the list of parts.
	if count := store.blobCount.Load(); count > 5 || fullCount < 30 {
		t.Errorf("the snapshots uploaded %d and %d blobs, expected at least 30 and at most 5", fullCount, count)
	}
	destination, log := openStore(t, vfs.NewMem())
	testutil.RequireNoError(t, importTargets(snapshot, destination, target))
	checkBatches(t, log, target.ExpiredSize, target.Size)
	if log.Tiles.Size() != target.Size || log.Batches.End() != target.Size {
		t.Errorf("imported %d entries and records to %d, expected %d", log.Tiles.Size(), log.Batches.End(), target.Size)
	}
}

func TestImportOfAPrunedLogAndOfASegmentInSeveralParts(t *testing.T) {
	archive, _ := newWALArchive(t)
	source, sourceLog := openStore(t, vfs.NewMem())
	pruned := extendLog(t, sourceLog, "entry", 900)
	pruned.ExpiredSize = 1100
	testutil.RequireNoError(t, source.Sync())
	testutil.RequireNoError(t, sourceLog.Tiles.Prune(t.Context(), pruned.ExpiredSize))

	secondLog, err := source.OpenLog(2)
	testutil.RequireNoError(t, err)
	entries := make([][]byte, 600)
	for index := range entries {
		for counter := range 600 { // Incompressible, so that one tile fills a part.
			hash := mtc.HashLeaf([]byte{byte(index), byte(index >> 8), byte(counter), byte(counter >> 8)})
			entries[index] = append(entries[index], hash[:]...)
		}
	}
	hashes := tilestore.HashEntries(entries)
	testutil.RequireNoError(t, secondLog.Tiles.Append(0, entries, hashes))
	large := Target{Size: uint64(len(entries)), Root: mtc.HashLeaves(hashes)}

	snapshot := exportTargets(t, archive, source, 0, pruned, large)
	if names := snapshot.ListParts("log-2/entries/"); len(names) != 3 {
		t.Errorf("log 2 has the parts %q, expected 3", names)
	}
	destination, log := openStore(t, vfs.NewMem())
	extendLog(t, log, "entry", 300)
	testutil.RequireNoError(t, importTargets(snapshot, destination, pruned, large))
	if index := log.Tiles.MinimumIndex(); index != 1024 {
		t.Errorf("minimum index = %d, expected 1024", index)
	}
	checkBatches(t, log, pruned.ExpiredSize, pruned.Size)
	testutil.RequireNoError(t, destination.GetLog(2).VerifyRoot(large.Size, large.Root))
}

func TestExportOmitsTheInitialLog(t *testing.T) {
	archive, _ := newWALArchive(t)
	source, sourceLog := openStore(t, vfs.NewMem())
	target := extendLog(t, sourceLog, "entry", 900)
	snapshot := exportTargets(t, archive, source, 1100, target)
	if names := snapshot.ListParts("log-1/entries/"); len(names) != 2 {
		t.Errorf("the log has the parts %q, expected those of segments 2 and 3", names)
	}
	destination, log := openStore(t, vfs.NewMem())
	if err := importTargets(snapshot, destination, target); !errors.Is(err, walarchive.ErrCorrupt) {
		t.Errorf("error = %v without the initial log, expected ErrCorrupt", err)
	}
	extendLog(t, log, "entry", 550)
	testutil.RequireNoError(t, importTargets(snapshot, destination, target))
}

func TestImportAttributesAMismatch(t *testing.T) {
	archive, _ := newWALArchive(t)
	source, sourceLog := openStore(t, vfs.NewMem())
	target := extendLog(t, sourceLog, "entry", 400)
	snapshot := exportTargets(t, archive, source, 0, target)

	for _, batchCount := range []int{10, 300, 500} {
		forked, forkedLog := openStore(t, vfs.NewMem())
		extendLog(t, forkedLog, "fork", batchCount)
		if err := importTargets(snapshot, forked, target); !errors.Is(err, tilestore.ErrConflict) || errors.Is(err, walarchive.ErrCorrupt) {
			t.Errorf("error = %v for a store with %d other records, expected only ErrConflict", err, batchCount)
		}
	}

	_, otherLog := openStore(t, vfs.NewMem())
	destination, log := openStore(t, vfs.NewMem())
	if err := importTargets(snapshot, destination, extendLog(t, otherLog, "other", 400)); !errors.Is(err, walarchive.ErrCorrupt) || log.Tiles.Size() > 0 {
		t.Errorf("error = %v and %d stored entries for the snapshot of another log, expected ErrCorrupt and none", err, log.Tiles.Size())
	}

	importer := entryImporter{log: log, segmentRoots: sourceLog.Tiles.SegmentRoots()}
	leafHash := mtc.HashLeaf([]byte("forged"))
	forged := &entryPart{
		EntriesReply: &sequencerapi.EntriesReply{Tiles: []sequencerapi.EntryTile{{Entries: [][]byte{[]byte("forged")}}}},
		leafHashes:   [][]mtc.Hash{{leafHash}}, tileRoots: []mtc.Hash{leafHash},
	}
	if err := importer.appendPart(forged); !errors.Is(err, walarchive.ErrCorrupt) || log.Tiles.Size() > 0 {
		t.Errorf("error = %v and %d stored entries for a wrong part, expected ErrCorrupt and none", err, log.Tiles.Size())
	}
}

func TestExportReadsOffloadedSegmentsOnce(t *testing.T) {
	archive, _ := newWALArchive(t)
	bucket := &storetest.Archive{}
	source, err := Open(Options{
		Tiles: tilestore.Options{FS: vfs.NewMem(), Directory: "/logs", SegmentHeight: 9}, Logger: slog.New(slog.DiscardHandler),
		GetArchive: func(uint16) tilestore.Archive { return bucket },
	})
	testutil.RequireNoError(t, err)
	defer source.Close()
	sourceLog := testutil.Must(source.OpenLog(1))
	target := extendLog(t, sourceLog, "entry", 900)
	testutil.RequireNoError(t, errors.Join(source.Sync(), sourceLog.Tiles.Offload(t.Context(), 0)))

	exportTargets(t, archive, source, 0, target)
	requestCount := bucket.CountRequests()
	snapshot := exportTargets(t, archive, source, 0, target)
	if count := bucket.CountRequests() - requestCount; count != 0 {
		t.Errorf("the second snapshot made %d requests to the bucket, expected none", count)
	}
	destination, _ := openStore(t, vfs.NewMem())
	testutil.RequireNoError(t, importTargets(snapshot, destination, target))
}

// BenchmarkExportAndImport uses realistic entries, and a store and disks in memory.
func BenchmarkExportAndImport(b *testing.B) {
	const entryCount = 1 << 20
	entries := testutil.Must(loggen.NewEntrySource("\x01", entryCount, time.Now())).Generate(new(loggen.EntryBuffer), 0, entryCount)
	openLog := func() (*Store, *Log) {
		store := testutil.Must(Open(Options{Tiles: tilestore.Options{FS: vfs.NewMem(), Directory: "/logs"}, Logger: slog.New(slog.DiscardHandler)}))
		return store, testutil.Must(store.OpenLog(1))
	}
	source, log := openLog()
	testutil.RequireNoError(b, errors.Join(log.Tiles.Append(0, entries, tilestore.HashEntries(entries)), source.Sync()))
	target := Target{Size: entryCount, Root: testutil.Must(log.Tiles.Root(entryCount))}
	archive, _ := newWALArchive(b)
	snapshot := exportTargets(b, archive, source, 0, target)
	b.Logf("the snapshot has %d bytes per entry", snapshot.TotalBytes/entryCount)
	measure := func(name string, run func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*entryCount), "ns/entry")
		})
	}
	measure("import", func() {
		destination, _ := openLog()
		testutil.RequireNoError(b, errors.Join(importTargets(snapshot, destination, target), destination.Close()))
	})
	measure("first export", func() {
		empty, _ := newWALArchive(b)
		exportTargets(b, empty, source, 0, target)
	})
	measure("repeated export", func() { exportTargets(b, archive, source, 0, target) })
}
