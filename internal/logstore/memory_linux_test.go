package logstore

import (
	"fmt"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const summarizedSegmentHeight, summarizedSegmentCount = 13, 32

// openSummarizedLog returns a log whose segments are all complete and have summaries.
func openSummarizedLog(t *testing.T) (*Log, sequencerapi.LogHead) {
	store := testutil.Must(Open(Options{Tiles: tilestore.Options{FS: vfs.NewMem(), Directory: "/logs", SegmentHeight: summarizedSegmentHeight}, Logger: slog.New(slog.DiscardHandler)}))
	t.Cleanup(func() { testutil.RequireNoError(t, store.Close()) })
	log, notBefore := testutil.Must(store.OpenLog(1)), time.Unix(1_800_000_000, 0)
	fields := mtc.TBSEntry{Issuer: []byte{0x30, 0}, NotBefore: notBefore, NotAfter: notBefore.AddDate(0, 0, 7), PublicKeyAlgorithm: []byte{0x30, 0}}
	entries := make([][]byte, 1<<summarizedSegmentHeight)
	for i := range entries {
		entries[i] = testutil.Must(fields.Marshal())
	}
	hashes := tilestore.HashEntries(entries)
	for range summarizedSegmentCount {
		start := log.Tiles.Size()
		testutil.RequireNoError(t, log.Tiles.Append(start, entries, hashes))
		testutil.RequireNoError(t, log.Batches.Append(&sequencerapi.BatchRecord{
			LogNumber: 1, Start: start, End: log.Tiles.Size(),
			Ranges: []sequencerapi.IndexRange{{FirstSequence: start, FirstSerial: mtc.NewSerial(1, start), Count: 1 << summarizedSegmentHeight}},
		}))
	}
	head := sequencerapi.LogHead{Size: log.Tiles.Size()}
	updateSummaries(t, log, head, math.MaxInt)
	return log, head
}

// On the heap they would need twice their size between collections.
func TestSummariesOfCompleteSegmentsAreOutsideTheHeap(t *testing.T) {
	log, head := openSummarizedLog(t)
	for _, source := range []string{"derived", "stored"} {
		if _, found := log.Summaries.Find(head.Size - 1); !found {
			t.Fatalf("the last entry has no %s summary", source)
		}
		startBytes := testutil.ReadLiveHeapBytes()
		clear(log.Summaries.segments)
		if byteCount := startBytes - testutil.ReadLiveHeapBytes(); byteCount > int64(head.Size) {
			t.Errorf("%d %s summaries take %d bytes of the heap, expected at most one each", head.Size, source, byteCount)
		}
		updateSummaries(t, log, head, 0)
	}
}

func TestSummariesEndAtMaxSummaryCount(t *testing.T) {
	log, head := openSummarizedLog(t)
	const segmentSize = 1 << summarizedSegmentHeight
	head.Size = maxSummaryCount + 10*segmentSize
	_, _ = log.Summaries.Update(t.Context(), &head, 0) // The log does not have the later entries.
	_, hasEarlier := log.Summaries.Find(10*segmentSize - 1)
	if _, hasFirst := log.Summaries.Find(10 * segmentSize); hasEarlier || !hasFirst || len(log.Summaries.segments) != maxSummaryCount/segmentSize {
		t.Errorf("%d segments are in memory (segment 9: %v, segment 10: %v), expected %d from segment 10", len(log.Summaries.segments), hasEarlier, hasFirst, maxSummaryCount/segmentSize)
	}
}

func TestKnownIssueReaderMemoryGrowsWithUnexpiredEntries(t *testing.T) {
	log, head := openSummarizedLog(t)
	countBytes := func() (byteCount int) {
		for _, slot := range log.Summaries.segments {
			byteCount += len(slot.summary.Load().encoded)
		}
		return byteCount
	}
	totalBytes := countBytes()
	head.ExpiredSize = head.Size / 2
	updateSummaries(t, log, head, 0)
	var violation error
	if byteCount := totalBytes - countBytes(); byteCount > 0 {
		violation = fmt.Errorf("each unexpired entry takes %.1f bytes", float64(byteCount)/float64(head.ExpiredSize))
	}
	testutil.ExpectFailure(t, violation, `each unexpired entry takes ([\d.]+) bytes`, testutil.Severity{Min: 4, Max: 4.5})
}
