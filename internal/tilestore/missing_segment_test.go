package tilestore

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
)

func TestDeletedSegmentIsNotTakenForArchived(t *testing.T) {
	for _, deleted := range [][]uint64{nil, {1}, {3}, {1, 3, 4}} {
		options, _ := getArchiveOptions(vfs.NewMem())
		options.RecordsCorruption = true
		log := newReferenceLog(5 * testSegmentSize)
		store := openStore(t, options)
		const pinnedSize = testSegmentSize + 1 // Only the segments 0 and 2 are archived.
		testutil.RequireNoError(t, errors.Join(log.appendTo(store, 3*testSegmentSize), store.Sync(), store.Offload(t.Context(), 0, pinnedSize)))
		testutil.RequireNoError(t, errors.Join(log.appendTo(store, 5*testSegmentSize), store.Sync(), store.Close()))
		for _, number := range deleted {
			testutil.RequireNoError(t, options.FS.Remove(store.segments.files.directory.join(formatSegmentName(number))))
		}
		if numbers := openStore(t, options).Repairer.CorruptSegments(); !slices.Equal(numbers, deleted) {
			t.Errorf("the segments %v are listed for repair, expected %v", numbers, deleted)
		}
	}
}

func TestTornSlotOfTheRetentionFileLeavesThePreviousRecord(t *testing.T) {
	options, _ := getArchiveOptions(vfs.NewMem())
	store := openStore(t, options)
	for index := range uint64(3) {
		testutil.RequireNoError(t, store.SavePruningState(PruningState{ReleasedIndex: index}))
	}
	testutil.RequireNoError(t, errors.Join(store.segments.retention.overwriteSlot(store.segments.retention.get().sequence%2, []byte("torn")), store.Close()))
	if index := openStore(t, options).GetPruningState().ReleasedIndex; index != 1 {
		t.Errorf("the released index is %d, expected 1", index)
	}
}

func TestTruncatedEntriesLoseTheirAge(t *testing.T) {
	options, _ := getArchiveOptions(vfs.NewMem())
	store := createStore(t, options, newReferenceLog(2*testSegmentSize))
	var state PruningState
	state.Ages.Record(store.Size())
	state.Ages.Advance(time.Hour)
	testutil.RequireNoError(t, errors.Join(store.SavePruningState(state), store.Close(), Truncate(options, testSegmentSize+1)))
	state = openStore(t, options).GetPruningState()
	if end := state.Ages.FindAgedEnd(time.Hour); end != testSegmentSize+1 {
		t.Errorf("the entries below index %d have an age, expected %d", end, testSegmentSize+1)
	}
}

func FuzzRetentionSlot(f *testing.F) {
	record := retentionRecord{sequence: 1, archivedEnd: 3, skipped: []uint64{1}}
	record.pruning.Ages.Record(10)
	record.pruning.Ages.Advance(time.Hour)
	f.Add(record.marshal()[:100])
	f.Fuzz(func(t *testing.T, prefix []byte) {
		body := make([]byte, retentionSlotSize-checksumSize)
		copy(body, prefix)
		if parsed, err := parseRetentionSlot(appendChecksum(body, 0, 0)); err == nil {
			if again, err := parseRetentionSlot(parsed.marshal()); err != nil || !reflect.DeepEqual(again, parsed) {
				t.Errorf("%+v is parsed again as %+v, error %v", parsed, again, err)
			}
		}
	})
}
