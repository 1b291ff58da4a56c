package logstore

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

func buildRecord(log *Log, start, end uint64, cover [2]mtc.Subtree) *sequencerapi.BatchRecord {
	record := &sequencerapi.BatchRecord{LogNumber: 1, Start: start, End: end}
	for i, subtree := range cover {
		record.Subtrees[i] = sequencerapi.SignedSubtree{Subtree: subtree, Hash: testutil.Must(log.Tiles.HashSubtree(subtree))}
	}
	return record
}

func TestSubtreeOfEachKindOfRecordIsFound(t *testing.T) {
	const batchSize, size = 5, 5 * (recordsPerFile + 10)
	fs := vfs.NewCrashableMem()
	store, log := openStore(t, fs)
	entries := make([][]byte, size)
	testutil.RequireNoError(t, log.Tiles.Append(0, entries, tilestore.HashEntries(entries)))
	var records []*sequencerapi.BatchRecord
	for start := uint64(0); start < size; start += batchSize {
		cover := sequencerapi.CoverWithSingle
		if start%3 == 0 {
			cover = sequencerapi.CoverWithPair
		}
		record := buildRecord(log, start, start+batchSize, cover(start, start+batchSize))
		testutil.RequireNoError(t, errors.Join(log.VerifyBatch(record), log.Batches.Append(record)))
		records = append(records, record)
	}
	testutil.RequireNoError(t, store.Sync())
	_, reopened := openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	for _, candidate := range []*Log{log, reopened} {
		for index := range uint64(size) {
			expected := records[index/batchSize].SelectSubtree(index).Subtree
			if subtree, err := candidate.Batches.FindSubtree(index); subtree != expected {
				t.Fatalf("index %d is in subtree %v with error %v, expected %v", index, subtree, err, expected)
			}
		}
	}

	// A reader derives the subtree from the interval, so it must refuse any other.
	larger := buildRecord(log, 9, 12, [2]mtc.Subtree{{End: 12}, {Start: 12, End: 12}})
	if err := log.VerifyBatch(larger); !errors.Is(err, tilestore.ErrConflict) {
		t.Errorf("a record with a larger subtree than necessary gives the error %v, expected a conflict", err)
	}
}
