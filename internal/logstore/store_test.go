package logstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/loggen"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

func openStore(t testing.TB, fs vfs.FS) (*Store, *Log) {
	t.Helper()
	store, err := Open(Options{Tiles: tilestore.Options{FS: fs, Directory: "/logs", SegmentHeight: 9}, Logger: slog.New(slog.DiscardHandler)})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, store.Close()) })
	log, err := store.OpenLog(1)
	testutil.RequireNoError(t, err)
	return store, log
}

// extendLog appends batchCount records of 2 entries each, and returns the resulting target.
func extendLog(t *testing.T, log *Log, label string, batchCount int) (target Target) {
	t.Helper()
	for range batchCount {
		start := log.Tiles.Size()
		entries := [][]byte{fmt.Append(nil, label, start), fmt.Append(nil, label, start+1)}
		hashes := tilestore.HashEntries(entries)
		testutil.RequireNoError(t, log.Tiles.Append(start, entries, hashes))
		record := &sequencerapi.BatchRecord{LogNumber: 1, Start: start, End: start + 2}
		record.Subtrees[0].Subtree, record.Subtrees[1].Subtree = mtc.CoverInterval(start, start+2)
		record.Subtrees[0].Hash, record.Subtrees[1].Hash = hashes[0], hashes[1]
		testutil.RequireNoError(t, log.Batches.Append(record))
	}
	root, err := log.Tiles.Root(log.Tiles.Size())
	testutil.RequireNoError(t, err)
	return Target{Size: log.Tiles.Size(), Root: root, CertifiedSize: log.Tiles.Size()}
}

// checkBatches checks that the record of each index in [start, end) is readable.
func checkBatches(t *testing.T, log *Log, start, end uint64) {
	t.Helper()
	for index := start; index < end; index++ {
		record, err := log.Batches.Read(index)
		testutil.RequireNoError(t, err)
		if record.Start != index&^1 {
			t.Fatalf("the record for index %d starts at %d", index, record.Start)
		}
		testutil.RequireNoError(t, log.VerifyBatch(record))
	}
}

func flipBit(t *testing.T, fs vfs.FS, path string, offset int64) {
	t.Helper()
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	testutil.RequireNoError(t, err)
	corrupt := make([]byte, 1)
	_, readErr := file.ReadAt(corrupt, offset)
	corrupt[0] ^= 1
	_, writeErr := file.WriteAt(corrupt, offset)
	testutil.RequireNoError(t, errors.Join(readErr, writeErr, file.Sync(), file.Close()))
}

// runCopier runs operation with a copier from source to destination.
func runCopier(source, destination *Store, operation func(*Copier, func(error))) error {
	loop, mux := eventloop.New(), rpc.NewMux()
	defer loop.Stop()
	Serve(mux, loop, func() *Store { return source })
	done := make(chan error)
	loop.Post(func() {
		operation(&Copier{Loop: loop, Source: rpc.LocalCaller{Mux: mux, Role: rpc.RoleReader}, Store: destination}, func(err error) { done <- err })
	})
	return <-done
}

func copyTarget(source, destination *Store, target Target) error {
	return runCopier(source, destination, func(copier *Copier, done func(error)) { copier.Copy([]Target{target}, done) })
}

func TestBatchRecordsSurviveACrash(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store, log := openStore(t, fs)
	synchronized := extendLog(t, log, "entry", recordsPerFile+10)
	testutil.RequireNoError(t, store.Sync())
	extendLog(t, log, "entry", 5)

	_, log = openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	if end := log.Batches.End(); end != synchronized.Size {
		t.Fatalf("after the crash the records end at %d, expected %d", end, synchronized.Size)
	}
	testutil.RequireNoError(t, log.Batches.Append(&sequencerapi.BatchRecord{Start: 0, End: 2})) // A replay is ignored.
	if err := log.Batches.Append(&sequencerapi.BatchRecord{Start: synchronized.Size + 2, End: synchronized.Size + 4}); err == nil {
		t.Error("a record after a gap was accepted")
	}
	checkBatches(t, log, 0, extendLog(t, log, "entry", 5).Size)
}

func TestExpiredBatchFilesAreDeleted(t *testing.T) {
	fs := vfs.NewMem()
	_, log := openStore(t, fs)
	target := extendLog(t, log, "entry", 2*recordsPerFile+1)
	testutil.RequireNoError(t, log.Batches.DeleteBefore(2*recordsPerFile+2))
	names, err := fs.List("/logs/log-1/batches")
	testutil.RequireNoError(t, err)
	if _, err := log.Batches.Read(2*recordsPerFile - 1); len(names) != 2 || !errors.Is(err, ErrNoBatch) {
		t.Errorf("files %q and error %v for an expired record; expected 2 files and ErrNoBatch", names, err)
	}
	if _, err := log.Batches.Read(target.Size); err == nil || errors.Is(err, ErrNoBatch) {
		t.Errorf("error %v for a record beyond the last; expected one other than ErrNoBatch", err)
	}
	checkBatches(t, log, 2*recordsPerFile, target.Size)
}

func TestCopyInSteps(t *testing.T) {
	source, sourceLog := openStore(t, vfs.NewMem())
	destination, log := openStore(t, vfs.NewMem())
	for _, batchCount := range []int{1, 126, 1, 1, 700, maxReplyEntries/2 + 200} {
		target := extendLog(t, sourceLog, "entry", batchCount)
		extendLog(t, sourceLog, "entry", 1) // The source is ahead of the target.
		testutil.RequireNoError(t, copyTarget(source, destination, target))
		if log.Tiles.Size() != target.Size || log.Batches.End() != target.Size {
			t.Fatalf("copied %d entries and records to %d, expected %d", log.Tiles.Size(), log.Batches.End(), target.Size)
		}
	}
	checkBatches(t, log, 0, 2000)
}

func TestCopyStoresNothingOfAFork(t *testing.T) {
	honest, honestLog := openStore(t, vfs.NewMem())
	forked, forkedLog := openStore(t, vfs.NewMem())
	destination, log := openStore(t, vfs.NewMem())
	extendLog(t, forkedLog, "entry", 100)
	testutil.RequireNoError(t, copyTarget(honest, destination, extendLog(t, honestLog, "entry", 100)))
	forkedTarget, target := extendLog(t, forkedLog, "fork", 300), extendLog(t, honestLog, "entry", 300)
	if err := copyTarget(forked, destination, target); !errors.Is(err, tilestore.ErrConflict) || log.Tiles.Size() != 200 {
		t.Fatalf("copy of other entries: error %v and size %d; expected a conflict and size 200", err, log.Tiles.Size())
	}
	testutil.RequireNoError(t, copyTarget(honest, destination, target))
	if err := copyTarget(forked, destination, forkedTarget); !errors.Is(err, tilestore.ErrConflict) {
		t.Fatalf("copy of a conflicting target: %v, expected a conflict", err)
	}
}

func TestCopyJoinsAPrunedLog(t *testing.T) {
	source, sourceLog := openStore(t, vfs.NewMem())
	destination, log := openStore(t, vfs.NewMem())
	target := extendLog(t, sourceLog, "entry", 1000)
	target.ExpiredSize = 1600
	testutil.RequireNoError(t, errors.Join(source.Sync(), sourceLog.Tiles.Prune(context.Background(), 1536)))
	testutil.RequireNoError(t, copyTarget(source, destination, target))
	if minimumIndex := log.Tiles.MinimumIndex(); minimumIndex != 1536 {
		t.Errorf("the copy has the minimum index %d, expected 1536", minimumIndex)
	}
	checkBatches(t, log, 1600, 2000)
	if err := new(EventIndex).VerifyLandmark(log, &sequencerapi.LandmarkRecord{LogNumber: 1, Number: 1, Size: 7}); err != nil {
		t.Errorf("a landmark in the pruned part is rejected: %v", err)
	}
}

func TestRepairReplacesCorruptFiles(t *testing.T) {
	source, sourceLog := openStore(t, vfs.NewMem())
	target := extendLog(t, sourceLog, "entry", recordsPerFile+10)
	const batchFile = "/logs/log-1/batches/000000000000000.batches"
	for name, offset := range map[string]int64{"magic": 0, "frame header": int64(len(fileMagic)) + 3, "payload": 100} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			destination, _ := openStore(t, fs)
			testutil.RequireNoError(t, copyTarget(source, destination, target))
			flipBit(t, fs, batchFile, offset)
			destination, log := openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
			if _, err := log.Batches.Read(0); !errors.Is(err, tilestore.ErrCorrupt) || !destination.NeedsRepair() {
				t.Fatalf("reading a corrupt record: %v, expected corruption", err)
			}
			testutil.RequireNoError(t, runCopier(source, destination, (*Copier).Repair))
			checkBatches(t, log, 0, target.Size)
			if destination.NeedsRepair() {
				t.Error("the store still needs repair")
			}
		})
	}
}

func TestRepairReplacesACorruptBundleOfTheTailFile(t *testing.T) {
	source, sourceLog := openStore(t, vfs.NewMem())
	target, fs := extendLog(t, sourceLog, "entry", 150), vfs.NewMem()
	destination := testutil.Must(Open(Options{
		Tiles: tilestore.Options{FS: fs, Directory: "/logs", SegmentHeight: 9, ResidentBytes: 1}, Logger: slog.New(slog.DiscardHandler),
	}))
	defer destination.Close()
	testutil.RequireNoError(t, errors.Join(copyTarget(source, destination, target), destination.Sync()))
	flipBit(t, fs, "/logs/log-1/tiles/tail", tilestore.TileWidth*int64(len(mtc.Hash{}))+100)
	tiles := destination.GetLog(1).Tiles
	if _, err := tiles.ReadBundle(0); err == nil || !destination.NeedsRepair() {
		t.Fatalf("error is %v and NeedsRepair is %t, expected corruption that starts a repair", err, destination.NeedsRepair())
	}
	testutil.RequireNoError(t, runCopier(source, destination, (*Copier).Repair))
	if _, err := tiles.ReadBundle(0); err != nil || destination.NeedsRepair() {
		t.Errorf("error is %v and NeedsRepair is %t after the repair", err, destination.NeedsRepair())
	}
}

func TestEventFileDropsACorruptTail(t *testing.T) {
	fs := vfs.NewMem()
	store, _ := openStore(t, fs)
	lists := []*sequencerapi.EventList{
		{Events: []sequencerapi.Event{{Position: 3}, {Position: 5}}, Next: 6},
		{Events: []sequencerapi.Event{{Position: 6, BlockedKey: &sequencerapi.BlockedKey{}}}, Next: 7},
	}
	reopen := func() (file *EventFile, loaded []*sequencerapi.EventList) {
		file, err := store.OpenEventFile(func(list *sequencerapi.EventList) { loaded = append(loaded, list) })
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { testutil.RequireNoError(t, file.Close()) })
		return file, loaded
	}
	file, _ := reopen()
	testutil.RequireNoError(t, errors.Join(file.Append(lists[0]), file.Append(lists[1])))
	if list, err := file.Read(4, 100); err != nil || len(list.Events) != 1 || list.Next != 6 {
		t.Errorf("events from position 4: %+v, error %v; expected that of position 5", list, err)
	}
	flipBit(t, fs, "/logs/events", file.current.frames[1].nextOffset()-1)
	file, loaded := reopen()
	if !reflect.DeepEqual(loaded, lists[:1]) {
		t.Fatalf("loaded %d lists from a corrupt file, expected the first", len(loaded))
	}
	testutil.RequireNoError(t, file.Append(lists[1]))
	if _, loaded = reopen(); !reflect.DeepEqual(loaded, lists) {
		t.Errorf("loaded %d lists, expected both", len(loaded))
	}
}

// TestCompactionKeepsUnexpiredEventsAtEveryCrash cuts the power before each file operation of a
// compaction, during which a list is appended, and of the next append.
func TestCompactionKeepsUnexpiredEventsAtEveryCrash(t *testing.T) {
	fs, confirmed := vfs.NewCrashableMem(), []sequencerapi.EventPosition(nil)
	loadPositions := func(fs vfs.FS) (positions []sequencerapi.EventPosition, next sequencerapi.EventPosition) {
		store, _ := openStore(t, fs)
		file := testutil.Must(store.OpenEventFile(func(list *sequencerapi.EventList) {
			for _, event := range list.Events {
				positions = append(positions, event.Position)
			}
			next = list.Next
		}))
		testutil.RequireNoError(t, file.Close())
		return positions, next
	}
	checkCrash := func(errorfs.Op) error {
		if len(confirmed) == 0 {
			return nil
		}
		positions, next := loadPositions(fs.CrashClone(vfs.CrashCloneCfg{}))
		for _, position := range confirmed {
			if position >= next || position%3 == 0 && !slices.Contains(positions, position) {
				t.Fatalf("after a crash the positions are %v and the next is %d, but %d was confirmed", positions, next, position)
			}
		}
		return nil
	}
	store, _ := openStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(checkCrash)))
	file := testutil.Must(store.OpenEventFile(func(*sequencerapi.EventList) {}))
	defer file.Close()
	appendEvent := func() {
		position := sequencerapi.EventPosition(len(confirmed))
		testutil.RequireNoError(t, file.Append(&sequencerapi.EventList{Events: []sequencerapi.Event{{Position: position}}, Next: position + 1}))
		confirmed = append(confirmed, position)
	}
	for range 6 {
		appendEvent()
	}
	testutil.RequireNoError(t, file.Compact(t.Context(), func(event sequencerapi.Event) bool {
		if event.Position <= 1 {
			appendEvent()
		}
		return event.Position%3 != 0
	}))
	appendEvent()
	_ = checkCrash(errorfs.Op{})
	if positions, next := loadPositions(fs); !slices.Equal(positions, []sequencerapi.EventPosition{0, 3, 6, 8}) || next != 9 {
		t.Errorf("positions are %v and the next is %d, expected [0 3 6 8] and 9", positions, next)
	}
	if list, err := file.Read(1, 100); err != nil || len(list.Events) != 1 || list.Events[0].Position != 3 || list.Next != 4 {
		t.Errorf("events from position 1: %+v, error %v; expected that of position 3", list, err)
	}
}

// FuzzScanFrames checks that the frames of any file are contiguous, and encode to the same bytes.
func FuzzScanFrames(f *testing.F) {
	file, err := vfs.NewMem().Create("seed", vfs.WriteCategoryUnspecified)
	testutil.RequireNoError(f, err)
	written, err := writeFrame(file, 0, 0, 2, &sequencerapi.BatchRecord{End: 2})
	testutil.RequireNoError(f, err)
	encoded := make([]byte, written.nextOffset())
	_, err = file.ReadAt(encoded, 0)
	testutil.RequireNoError(f, err)
	f.Add(slices.Concat([]byte(fileMagic), encoded, encoded))
	f.Fuzz(func(t *testing.T, data []byte) {
		frames, _ := scanFrames(bytes.NewReader(data), 0)
		var end uint64
		for _, found := range frames {
			if found.start != end || found.end <= end {
				t.Fatalf("frame %+v follows index %d", found, end)
			}
			end = found.end
			if payload, err := found.readPayload(bytes.NewReader(data)); err == nil {
				testutil.RequireNoError(t, found.write(comparingWriter(data), payload))
			}
		}
	})
}

// comparingWriter fails a write that would change its bytes.
type comparingWriter []byte

func (w comparingWriter) WriteAt(data []byte, offset int64) (int, error) {
	if !bytes.HasPrefix(w[offset:], data) {
		return 0, fmt.Errorf("the bytes at offset %d differ", offset)
	}
	return len(data), nil
}

// BenchmarkCopy measures the time of the source and the destination together to copy realistic entries.
func BenchmarkCopy(b *testing.B) {
	const entryCount = 1 << 17
	entrySource, err := loggen.NewEntrySource("\x01", entryCount, time.Now())
	testutil.RequireNoError(b, err)
	entries := entrySource.Generate(new(loggen.EntryBuffer), 0, entryCount)
	source, log := openStore(b, vfs.NewMem())
	testutil.RequireNoError(b, errors.Join(log.Tiles.Append(0, entries, tilestore.HashEntries(entries)), source.Sync()))
	root, err := log.Tiles.Root(entryCount)
	testutil.RequireNoError(b, err)
	for b.Loop() {
		destination, _ := openStore(b, vfs.NewMem())
		testutil.RequireNoError(b, copyTarget(source, destination, Target{Size: entryCount, Root: root}))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*entryCount), "ns/entry")
}

func TestCopyReplacesRecordsWithOtherBoundaries(t *testing.T) {
	const size = 2*recordsPerFile + 4
	fs := vfs.NewCrashableMem()
	destination, copied := openStore(t, fs)
	extendLog(t, copied, "entry", size/2-1)
	source, log := openStore(t, vfs.NewMem())
	target := extendLog(t, log, "entry", size/2)
	testutil.RequireNoError(t, log.Batches.DeleteFrom(size-8))
	for _, bounds := range [][2]uint64{{size - 8, size - 5}, {size - 5, size}} { // The second spans two of the destination's files.
		record := &sequencerapi.BatchRecord{LogNumber: 1, Start: bounds[0], End: bounds[1]}
		record.Subtrees[0].Subtree, record.Subtrees[1].Subtree = mtc.CoverInterval(record.Start, record.End)
		for i, signed := range record.Subtrees {
			record.Subtrees[i].Hash = testutil.Must(log.Tiles.HashSubtree(signed.Subtree))
		}
		testutil.RequireNoError(t, log.Batches.Append(record))
	}
	err := copyTarget(source, destination, target)
	for attempt := 0; err != nil && attempt < 2; attempt++ {
		err = copyTarget(source, destination, target)
	}
	testutil.RequireNoError(t, err)
	_, copied = openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	checkBatches(t, copied, 0, size-8)
	for index := uint64(size - 8); index < size; index++ {
		if record, expected := testutil.Must(copied.Batches.Read(index)), testutil.Must(log.Batches.Read(index)); record.Start != expected.Start || record.End != expected.End {
			t.Errorf("the record of index %d is [%d, %d), expected [%d, %d)", index, record.Start, record.End, expected.Start, expected.End)
		}
	}
}

func TestReadEntryReturnsTheLoggedEntryWhateverIsExpected(t *testing.T) {
	store, log := openStore(t, vfs.NewMem())
	extendLog(t, log, "entry", 300)
	testutil.RequireNoError(t, store.Sync())
	for _, index := range []uint64{7, 599} { // in a sealed segment, and in memory
		logged := fmt.Append(nil, "entry", index)
		for _, expected := range [][]byte{nil, logged, fmt.Append(nil, "entry", index-1)} {
			if entry := testutil.Must(log.ReadEntry(index, expected)); !bytes.Equal(entry, logged) {
				t.Errorf("with %q expected, entry %d is %q", expected, index, entry)
			}
		}
	}
}

func TestFindSubtreeReturnsTheSubtreesOfEachKindOfRecord(t *testing.T) {
	_, log := openStore(t, vfs.NewMem())
	extendLog(t, log, "entry", 8) // pairs, as earlier releases wrote them
	checkSubtrees := func(expected map[uint64]mtc.Subtree) {
		t.Helper()
		for index, subtree := range expected {
			if found := testutil.Must(log.Batches.FindSubtree(index)); found != subtree {
				t.Errorf("index %d has the subtree %v, expected %v", index, found, subtree)
			}
		}
	}
	checkSubtrees(map[uint64]mtc.Subtree{14: {Start: 14, End: 15}, 15: {Start: 15, End: 16}})
	for _, start := range []uint64{14, 11} { // A round that overlaps another covers that one's entries too.
		testutil.RequireNoError(t, log.Batches.DeleteFrom(14))
		record := &sequencerapi.BatchRecord{LogNumber: 1, Start: 14, End: 16}
		for side, subtree := range sequencerapi.CoverBatch(start, 16) {
			record.Subtrees[side] = sequencerapi.SignedSubtree{Subtree: subtree, Hash: testutil.Must(log.Tiles.HashSubtree(subtree))}
		}
		testutil.RequireNoError(t, errors.Join(log.VerifyBatch(record), log.Batches.Append(record)))
		single := mtc.Subtree{Start: map[uint64]uint64{14: 14, 11: 8}[start], End: 16}
		checkSubtrees(map[uint64]mtc.Subtree{13: {Start: 13, End: 14}, 14: single, 15: single})
	}
}

func TestOnlyTheNewestBatchFilesKeepTheirIndexes(t *testing.T) {
	const fileCount, maxIndexedCount = 400, 256
	_, log := openStore(t, vfs.NewMem())
	for range 2 { // The second pass follows reads of all records.
		for range fileCount {
			extendLog(t, log, "entry", 2)
			testutil.RequireNoError(t, log.Batches.completeTail())
		}
		indexedCount := 0
		for _, file := range log.Batches.files {
			if file.frames != nil {
				indexedCount++
			}
		}
		if indexedCount != maxIndexedCount {
			t.Errorf("%d of %d files have an index in memory, expected %d", indexedCount, len(log.Batches.files), maxIndexedCount)
		}
		checkBatches(t, log, 0, log.Batches.End())
	}
	extendLog(t, log, "entry", 1)
	testutil.RequireNoError(t, log.Batches.completeTail())
	if testutil.RequireNoError(t, log.Batches.DeleteFrom(6)); log.Batches.End() != 6 {
		t.Errorf("the records end at %d after a deletion in a file without an index, expected 6", log.Batches.End())
	}
	checkBatches(t, log, 0, 6)
}
