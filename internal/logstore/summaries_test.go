package logstore

import (
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
	"heliotrope.example/mtca/mtc"
)

// fillLog appends batchCount records of 10 entries from 3 shards. It returns their summaries, which are zero for the null
// entries, the entries without an origin and the abandoned records among them.
func fillLog(t *testing.T, log *Log, seed uint64, batchCount int) (expected []Summary) {
	random, nextSequences := rand.New(rand.NewPCG(seed, 0)), [3]uint64{}
	for range batchCount {
		start := log.Tiles.Size()
		record, entries := &sequencerapi.BatchRecord{LogNumber: 1, Start: start, End: start + 10, IsAbandoned: random.IntN(20) == 0}, [][]byte(nil)
		for index := start; index < record.End; index++ {
			notBefore := time.Unix(1_800_000_000+int64(index/50)-random.Int64N(3), 0)
			fields := mtc.TBSEntry{Issuer: []byte{0x30, 0}, NotBefore: notBefore, NotAfter: notBefore.AddDate(0, 0, 2+5*random.IntN(2)), PublicKeyAlgorithm: []byte{0x30, 0}}
			fields.PublicKeyInfoHash[0], fields.PublicKeyInfoHash[1] = byte(index), byte(seed)
			entry, shard := testutil.Must(fields.Marshal()), random.IntN(len(nextSequences))
			summary := Summary{readerapi.SummarizeEntry(entry), sequencerapi.Location{Found: true, Shard: uint16(shard), Epoch: 7, Sequence: nextSequences[shard]}}
			nextSequences[shard]++
			if random.IntN(30) == 0 {
				entry, summary.Entry = mtc.NullEntry(), readerapi.EntrySummary{}
			}
			hasOrigin := random.IntN(30) > 0
			if hasOrigin {
				record.Ranges = append(record.Ranges, sequencerapi.IndexRange{Shard: uint16(shard), Epoch: 7, FirstSequence: summary.Location.Sequence, FirstSerial: mtc.NewSerial(1, index), Count: 1})
			}
			if !hasOrigin || record.IsAbandoned || !summary.Entry.IsKnown() {
				summary = Summary{}
			}
			entries, expected = append(entries, entry), append(expected, summary)
		}
		testutil.RequireNoError(t, log.Tiles.Append(start, entries, tilestore.HashEntries(entries)))
		testutil.RequireNoError(t, log.Batches.Append(record))
	}
	return expected
}

func updateSummaries(t *testing.T, log *Log, head sequencerapi.LogHead, maxSegmentCount int) (isIncomplete bool) {
	t.Helper()
	isIncomplete, err := log.Summaries.Update(t.Context(), &head, maxSegmentCount)
	testutil.RequireNoError(t, err)
	return isIncomplete
}

// checkSummaries requires the summaries of expected in [start, end), and no others.
func checkSummaries(t *testing.T, log *Log, expected []Summary, start, end int) {
	t.Helper()
	for index, summary := range expected {
		if index < start || index >= end {
			summary = Summary{}
		}
		if actual, found := log.Summaries.Find(uint64(index)); actual != summary || found != summary.Location.Found {
			t.Fatalf("entry %d has the summary %+v, expected %+v", index, actual, summary)
		}
	}
}

func TestSummariesFollowTheCertifiedEntriesUntilTheyExpire(t *testing.T) {
	fs := vfs.NewMem()
	_, log := openStore(t, fs)
	expected := fillLog(t, log, 1, 190)
	for _, size := range []uint64{0, 255, 256, 700, 800, 1900} {
		updateSummaries(t, log, sequencerapi.LogHead{Size: size}, math.MaxInt)
		checkSummaries(t, log, expected, 0, int(size))
	}
	updateSummaries(t, log, sequencerapi.LogHead{Size: 1900, ExpiredSize: 1100}, math.MaxInt)
	checkSummaries(t, log, expected, 1024, 1900)
	if names := testutil.Must(fs.List(log.Summaries.directory)); len(names) != 1 {
		t.Errorf("the files are %q, expected that of the only complete segment", names)
	}
}

func TestSummariesAreReadFromIntactFilesAndOtherwiseRebuilt(t *testing.T) {
	head, fs, otherFS := sequencerapi.LogHead{Size: 2600, ExpiredSize: 300}, vfs.NewCrashableMem(), vfs.NewMem()
	store, log := openStore(t, fs)
	_, other := openStore(t, otherFS)
	expected := fillLog(t, log, 1, 260)
	fillLog(t, other, 2, 260)
	testutil.RequireNoError(t, store.Sync())
	updateSummaries(t, log, head, math.MaxInt)
	updateSummaries(t, other, head, math.MaxInt)

	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	testutil.RequireNoError(t, fs.Remove(log.Summaries.formatPath(0)))
	flipBit(t, fs, log.Summaries.formatPath(1), 500)
	testutil.RequireNoError(t, vfs.CopyAcrossFS(otherFS, log.Summaries.formatPath(2), fs, log.Summaries.formatPath(2)))
	_, log = openStore(t, fs)
	log.Summaries.Read(1600, &head)
	checkSummaries(t, log, expected, 1536, 2048)
	for step, start := range []int{1536, 1536, 1024, 512, 300} { // The newest missing segment is first, and the last has no file.
		if isIncomplete := updateSummaries(t, log, head, min(step, 1)); isIncomplete != (start > 300) {
			t.Errorf("with the summaries from %d, the update is incomplete: %v", start, isIncomplete)
		}
		checkSummaries(t, log, expected, start, 2560+40*min(step, 1))
	}
	_, log = openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	updateSummaries(t, log, head, 0)
	checkSummaries(t, log, expected, 300, 2560)
}

func TestTileWithOnlyDistinctPeriodsOrRunsOmitsItsLastSummary(t *testing.T) {
	for _, steps := range [][2]int64{{1, 1}, {0, 2}} {
		var summaries [tilestore.TileWidth]Summary
		for i := range int64(len(summaries)) {
			summaries[i] = Summary{readerapi.EntrySummary{NotAfter: 1 + i*steps[0]}, sequencerapi.Location{Found: true, Sequence: uint64(i * steps[1])}}
		}
		var segment segmentSummary
		segment.appendTile(&summaries, 0)
		summaries[len(summaries)-1] = Summary{}
		for i, expected := range summaries {
			if actual, _ := segment.findSummary(uint64(i)); actual != expected {
				t.Errorf("entry %d has the summary %+v, expected %+v", i, actual, expected)
			}
		}
	}
}

func FuzzParseSegmentSummary(f *testing.F) {
	var segment segmentSummary
	segment.appendTile(&[tilestore.TileWidth]Summary{{readerapi.EntrySummary{NotAfter: 1}, sequencerapi.Location{Found: true}}}, 0)
	f.Add(segment.encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		parsed, err := parseSegmentSummary(encoded, 1)
		for offset := range uint64(tilestore.TileWidth + 1) {
			if _, found := parsed.findSummary(offset); found && (err != nil || offset == tilestore.TileWidth) {
				t.Fatalf("offset %d has a summary, after the error %v", offset, err)
			}
		}
	})
}

func TestSummariesAreRebuiltFromTheArchive(t *testing.T) {
	archive := &storetest.Archive{}
	store := testutil.Must(Open(Options{Tiles: tilestore.Options{FS: vfs.NewMem(), Directory: "/logs", SegmentHeight: 9, Archive: archive}, Logger: slog.New(slog.DiscardHandler)}))
	defer store.Close()
	log, head := testutil.Must(store.OpenLog(1)), sequencerapi.LogHead{Size: 1100}
	expected := fillLog(t, log, 1, 110)
	testutil.RequireNoError(t, errors.Join(store.Sync(), log.Tiles.Offload(t.Context(), 0)))
	endOutage := archive.StartOutage(false)
	if _, err := log.Summaries.Update(t.Context(), &head, math.MaxInt); err == nil {
		t.Error("the update has succeeded without the archive")
	}
	checkSummaries(t, log, expected, 1024, 1100)
	endOutage()
	updateSummaries(t, log, head, math.MaxInt)
	checkSummaries(t, log, expected, 0, 1100)
}

func TestSummariesLocateBatchRecordsWithoutAScanOfTheirFile(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store, log := openStore(t, fs)
	extendLog(t, log, "entry", 5)
	testutil.RequireNoError(t, log.Batches.completeTail()) // The next files start inside a tile.
	size := extendLog(t, log, "entry", 3*recordsPerFile).Size
	testutil.RequireNoError(t, store.Sync())
	updateSummaries(t, log, sequencerapi.LogHead{Size: size}, math.MaxInt)
	for _, offsetError := range []int64{0, 1, 1 << 30} {
		_, log = openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		updateSummaries(t, log, sequencerapi.LogHead{Size: size}, 0)
		log.Batches.findTileOffset = func(index uint64) int64 { return log.Summaries.findBatchOffset(index) + offsetError }
		checkBatches(t, log, 0, size)
		if isScanned := log.Batches.files[1].frames != nil; isScanned != (offsetError != 0) {
			t.Errorf("with offsets that are wrong by %d, the file was scanned: %v", offsetError, isScanned)
		}
	}
}

// BenchmarkSummaries has 40 million entries from 8 shards at 66 a second. Its start reads the files from the page cache.
func BenchmarkSummaries(b *testing.B) {
	const segmentCount, segmentSize = 611, 1 << tilestore.DefaultSegmentHeight
	store := testutil.Must(Open(Options{Tiles: tilestore.Options{FS: vfs.Default, Directory: b.TempDir()}, Logger: slog.New(slog.DiscardHandler)}))
	defer store.Close()
	log := testutil.Must(store.OpenLog(1))
	testutil.RequireNoError(b, log.Tiles.SkipTo(make([]mtc.Hash, segmentCount)))
	var nextSequences [8]uint64
	for number := range uint64(segmentCount) {
		var segment segmentSummary
		for index := number * segmentSize; index < (number+1)*segmentSize; index += tilestore.TileWidth {
			var summaries [tilestore.TileWidth]Summary
			for i := range summaries {
				notBefore, shard := int64(index+uint64(i))/66, rand.IntN(len(nextSequences))
				summaries[i] = Summary{readerapi.EntrySummary{NotBefore: notBefore, NotAfter: notBefore + 1}, sequencerapi.Location{Found: true, Shard: uint16(shard), Sequence: nextSequences[shard]}}
				nextSequences[shard]++
			}
			segment.appendTile(&summaries, 0)
		}
		testutil.RequireNoError(b, log.Summaries.writeFile(number, &segment))
	}
	startTime := time.Now()
	for number := range uint64(segmentCount) {
		log.Summaries.loadSegment(number)
	}
	startDuration := time.Since(startTime)
	byteCount := 0
	for _, slot := range log.Summaries.segments {
		byteCount += len(slot.summary.Load().encoded)
	}
	for b.Loop() {
		if _, found := log.Summaries.Find(rand.Uint64N(segmentCount * segmentSize)); !found {
			b.Fatal("an entry has no summary")
		}
	}
	b.ReportMetric(startDuration.Seconds(), "s/start")
	b.ReportMetric(float64(byteCount)/(1<<20), "MiB")
}
