package walarchive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
)

func listNames(store *MemoryStore, kind string) []string {
	return slices.DeleteFunc(store.ListNames(), func(name string) bool { return !strings.HasPrefix(name, "group/"+kind+"/") })
}

// createCompleteArchive returns a snapshot at index 6 of generation 1, and a log up to index 20.
func createCompleteArchive(t *testing.T) *MemoryStore {
	store := NewMemoryStore()
	archive := newTestArchive(t, store, 1)
	appendObjects(t, archive, 1, 10)
	commitSnapshot(t, archive, makeRecords(100), SnapshotInfo{Generation: 1, Index: 6})
	return store
}

func runScrubCycles(t *testing.T, archive *Archive) (err error) {
	scrubber := archive.NewScrubber(0)
	for step := 0; err == nil && step < 10; step++ {
		err = scrubber.Step(t.Context())
	}
	return err
}

// commitRepair commits the state of createCompleteArchive, and reuses parts unless the diagnosis of scrubErr forbids that.
func commitRepair(t *testing.T, archive *Archive, scrubErr error, info SnapshotInfo) *Snapshot {
	writer, err := archive.BeginSnapshot(t.Context())
	requireErrorIs(t, err, nil)
	if unreadable, matches := errors.AsType[*UnreadableError](archive.DiagnoseError(t.Context(), scrubErr)); matches && unreadable.IsBlob {
		writer.DisableReuse()
	}
	writeRecords(t, writer, makeRecords(100))
	snapshot, err := writer.Commit(t.Context(), info)
	requireErrorIs(t, err, nil)
	return snapshot
}

func TestScrubberFindsEachCorruptOrMissingObject(t *testing.T) {
	complete := createCompleteArchive(t)
	requireErrorIs(t, runScrubCycles(t, newTestArchive(t, complete, 1)), nil)
	head := listNames(complete, "log")[0]
	for _, name := range complete.ListNames() {
		for _, isDeleted := range []bool{false, true} {
			if isDeleted && name == head {
				continue // That is an old archive, which CheckHead finds.
			}
			store := complete.Clone()
			store.Corrupt(name)
			if isDeleted {
				requireErrorIs(t, store.Delete(t.Context(), name), nil)
			}
			archive := newTestArchive(t, store, 1)
			scrubErr := runScrubCycles(t, archive)
			if !errors.Is(scrubErr, ErrCorrupt) {
				t.Fatalf("error = %v for %s with isDeleted %t, expected ErrCorrupt", scrubErr, name, isDeleted)
			}

			// Another leader repairs the archive.
			repairer := newTestArchive(t, store, 1)
			found, err := repairer.FindHead(t.Context())
			requireErrorIs(t, err, nil)
			_, err = repairer.Append(t.Context(), found, 2, makeBatch(EntryID{Index: 20}, 1, "leader"))
			requireErrorIs(t, err, nil)
			requireState(t, commitRepair(t, repairer, scrubErr, SnapshotInfo{Generation: 2, Index: 21}), makeRecords(100))
			requireErrorIs(t, runScrubCycles(t, repairer), nil)
		}
	}
}

func TestOneCorruptPartEndsTheReuseOfAll(t *testing.T) {
	store := createCompleteArchive(t)
	archive := newTestArchive(t, store, 1)
	snapshot, err := archive.FindSnapshot(t.Context())
	requireErrorIs(t, err, nil)
	for _, part := range snapshot.parts {
		store.Corrupt(archive.names.formatBlobName(part.blob))
	}
	scrubErr := runScrubCycles(t, archive)
	requireErrorIs(t, scrubErr, ErrCorrupt)
	requireState(t, commitRepair(t, archive, scrubErr, SnapshotInfo{Generation: 1, Index: 8}), makeRecords(100))
}

func TestOutdatedSnapshotDoesNotReplaceAnUnreadableOne(t *testing.T) {
	store := createCompleteArchive(t)
	archive, manifestNames := newTestArchive(t, store, 1), listNames(store, "manifest")
	writer, err := archive.BeginSnapshotWithoutReads(t.Context())
	requireErrorIs(t, err, nil)
	writeRecords(t, writer, makeRecords(10))
	_, err = writer.Commit(t.Context(), SnapshotInfo{Generation: 1, Index: 2})
	if requireErrorIs(t, err, ErrHeadChanged); !slices.Equal(listNames(store, "manifest"), manifestNames) {
		t.Errorf("the manifests are %q, expected %q", listNames(store, "manifest"), manifestNames)
	}
}

func TestCorruptUploadOfAnInterruptedSnapshotIsReplaced(t *testing.T) {
	store := NewMemoryStore()
	archive := newTestArchive(t, store, 1)
	interrupted, err := archive.BeginSnapshot(t.Context())
	requireErrorIs(t, err, nil)
	writeRecords(t, interrupted, makeRecords(100))
	store.Corrupt(listNames(store, "blob")[0])
	requireState(t, commitSnapshot(t, archive, makeRecords(100), SnapshotInfo{Generation: 1}), makeRecords(100))
}

func TestReadLogReturnsTheIntactPrefix(t *testing.T) {
	store := createCompleteArchive(t)
	archive := newTestArchive(t, store, 4)
	store.Corrupt(archive.names.formatLogName(logPosition{1, 13}))
	batch, err := archive.ReadLog(t.Context(), 1, 7, 1<<20)
	if err != nil || batch.Previous.Index != 6 || batch.Last.Index != 12 {
		t.Fatalf("batch = %+v, %v, expected the entries 7 to 12", batch, err)
	}
	_, err = archive.ReadLog(t.Context(), 1, 12, 1<<20)
	requireErrorIs(t, err, ErrCorrupt)
}

func TestCorruptHeadIsIdentifiedByItsName(t *testing.T) {
	store := createCompleteArchive(t)
	store.Corrupt(listNames(store, "log")[0])
	archive := newTestArchive(t, store, 1)
	head, err := archive.FindHead(t.Context())
	if err != nil || !head.IsCorrupt || head.Generation != 1 || head.FirstIndex != 19 {
		t.Fatalf("head = %+v, %v, expected a corrupt one at index 19 of generation 1", head, err)
	}
	_, err = archive.Append(t.Context(), head, 1, makeBatch(head.Last, 1, "leader"))
	requireErrorIs(t, err, ErrCorrupt)
}

func TestObjectsAreBoundToTheKeyTheCAAndTheName(t *testing.T) {
	store := createCompleteArchive(t)
	for _, options := range []Options{{Key: make([]byte, KeySize), CA: "32473.1"}, {Key: testKey, CA: "32473.2"}} {
		options.Store, options.Group = store, "group"
		foreign, err := New(options)
		requireErrorIs(t, err, nil)
		_, err = foreign.FindHead(t.Context())
		requireErrorIs(t, err, ErrForeign)
		_, err = foreign.FindSnapshot(t.Context())
		requireErrorIs(t, err, ErrForeign)
		_, err = foreign.BeginSnapshot(t.Context())
		requireErrorIs(t, err, ErrForeign)
	}
	archive := newTestArchive(t, store, 1)
	for _, name := range store.ListNames() {
		data, err := store.Get(t.Context(), name)
		requireErrorIs(t, err, nil)
		if bytes.Contains(data, []byte("leader")) || bytes.Contains(data, []byte("value")) {
			t.Errorf("%s contains plaintext", name)
		}
		for _, otherName := range []string{"other" + strings.TrimPrefix(name, "group"), name[:len(name)-1] + "x"} {
			_, _, err = archive.cipher.decrypt(otherName, bytes.Clone(data))
			requireErrorIs(t, err, ErrCorrupt)
		}
	}
}

func TestAppendIsFenced(t *testing.T) {
	tests := map[string]struct {
		interfere func(*testing.T, *Archive, *MemoryStore)
		expected  error
	}{
		"by another writer": {func(t *testing.T, archive *Archive, _ *MemoryStore) { appendObjects(t, archive, 1, 1) }, ErrHeadChanged},
		"at a pruned index": {func(t *testing.T, archive *Archive, _ *MemoryStore) {
			commitSnapshot(t, archive, nil, SnapshotInfo{Generation: 1, Index: appendObjects(t, archive, 1, 5).Last.Index})
		}, ErrHeadChanged},
		"in a closed generation": {func(t *testing.T, archive *Archive, _ *MemoryStore) { appendObjects(t, archive, 2, 1) }, ErrHeadChanged},
		"by a restart":           {func(_ *testing.T, _ *Archive, store *MemoryStore) { store.Restart() }, ErrHeadChanged},
		"in an emptied bucket": {func(t *testing.T, _ *Archive, store *MemoryStore) {
			for _, name := range store.ListNames() {
				requireErrorIs(t, store.Delete(t.Context(), name), nil)
			}
		}, ErrCorrupt},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			store := NewMemoryStore()
			archive := newTestArchive(t, store, 1)
			head := appendObjects(t, archive, 1, 3)
			requireErrorIs(t, archive.CheckHead(t.Context(), head), nil)
			test.interfere(t, archive, store)
			requireErrorIs(t, archive.CheckHead(t.Context(), head), ErrHeadChanged)
			_, err := archive.Append(t.Context(), head, 1, makeBatch(head.Last, 1, "stale"))
			requireErrorIs(t, err, test.expected)
		})
	}
}

type blobCountingStore struct {
	Store
	blobCount int
}

func (s *blobCountingStore) Create(ctx context.Context, incarnation uint64, name string, data []byte) error {
	if strings.Contains(name, "/blob/") {
		s.blobCount++
	}
	return s.Store.Create(ctx, incarnation, name, data)
}

func TestOnlyChangedRangesAreUploaded(t *testing.T) {
	store := &blobCountingStore{Store: NewMemoryStore()}
	records := makeRecords(2000)
	interrupted, err := newTestArchive(t, store, 1).BeginSnapshot(t.Context())
	requireErrorIs(t, err, nil)
	writeRecords(t, interrupted, records)
	fullCount := store.blobCount

	archive := newTestArchive(t, store, 1)
	commitSnapshot(t, archive, records, SnapshotInfo{Generation: 1, Index: 1})
	if count := store.blobCount - fullCount; count != 1 || fullCount < 100 {
		t.Errorf("the leaders uploaded %d and %d blobs, expected at least 100, and only the list of parts", fullCount, count)
	}

	store.blobCount = 0
	records["key 0500 inserted"] = "value"
	delete(records, "key 1500")
	requireState(t, commitSnapshot(t, archive, records, SnapshotInfo{Generation: 2, Index: 2}), records)
	if store.blobCount > 5 {
		t.Errorf("two changed keys caused %d uploads, expected at most 5", store.blobCount)
	}
}

func TestCommitRejectsAnOutdatedSnapshot(t *testing.T) {
	store := createCompleteArchive(t)
	archive := newTestArchive(t, store, 1)
	commit := func(info SnapshotInfo, interfere func()) error {
		writer, err := archive.BeginSnapshot(t.Context())
		requireErrorIs(t, err, nil)
		requireErrorIs(t, writer.AddPart(t.Context(), "part", []byte("content")), nil)
		interfere()
		_, err = writer.Commit(t.Context(), info)
		return err
	}
	requireErrorIs(t, commit(SnapshotInfo{Generation: 1, Index: 5}, func() {}), ErrHeadChanged)
	requireErrorIs(t, commit(SnapshotInfo{Generation: 1, Index: 8}, store.Restart), ErrHeadChanged)
	requireErrorIs(t, commit(SnapshotInfo{Generation: 1, Index: 8}, func() {
		for _, name := range listNames(store, "blob") {
			requireErrorIs(t, store.Delete(t.Context(), name), nil)
		}
	}), ErrHeadChanged)
	requireErrorIs(t, commit(SnapshotInfo{Generation: 1, Index: 8}, func() { appendObjects(t, archive, 2, 1) }), ErrHeadChanged)
}

func TestPreviousGenerationIsKeptUntilItsMarkerIsDeleted(t *testing.T) {
	store := createCompleteArchive(t)
	archive := newTestArchive(t, store, 1)
	previousNames := store.ListNames()
	countPrevious := func() int {
		return len(slices.DeleteFunc(store.ListNames(), func(name string) bool { return !slices.Contains(previousNames, name) }))
	}
	for _, keepsPrevious := range []bool{true, false} {
		head := appendObjects(t, archive, 2, 3)
		commitSnapshot(t, archive, nil, SnapshotInfo{Generation: 2, Index: head.Last.Index, KeepsPrevious: keepsPrevious})
		if count := countPrevious(); count != len(previousNames) {
			t.Fatalf("%d of the previous generation's %d objects are left, expected all", count, len(previousNames))
		}
	}
	requireErrorIs(t, store.Delete(t.Context(), listNames(store, "kept")[0]), nil)
	commitSnapshot(t, archive, nil, SnapshotInfo{Generation: 2, Index: appendObjects(t, archive, 2, 1).Last.Index})
	if names := store.ListNames(); countPrevious() != 0 || len(names) != 3 {
		t.Errorf("the objects are %q, expected a manifest and the newest two of the log", names)
	}
}

func TestScrubberDelayLimitsItsRate(t *testing.T) {
	store := NewMemoryStore()
	archive := newTestArchive(t, store, 1)
	appendObjects(t, archive, 1, 2)
	writer := testutil.Must(archive.BeginSnapshot(t.Context()))
	for index := range byte(3) {
		testutil.RequireNoError(t, writer.AddPart(t.Context(), fmt.Sprint("part-", index), bytes.Repeat([]byte{index}, 4*minScrubBytesPerSecond)))
	}
	testutil.Must(writer.Commit(t.Context(), SnapshotInfo{Generation: 1, Index: 4}))
	scrubber := archive.NewScrubber(0)
	testutil.RequireNoError(t, scrubber.Step(t.Context()))
	if delay := scrubber.GetDelay(); delay != 4*time.Second {
		t.Errorf("the delay after one part is %v, expected 4s", delay)
	}
}

// A bucket has no incarnation, so a leader may learn of the replacement only from its append.
func TestAppendLeavesTheArchiveOfAnotherCAUnchanged(t *testing.T) {
	for _, foreignGeneration := range []uint64{1, 9} {
		store := NewMemoryStore()
		archive := newTestArchive(t, store, 1)
		appendObjects(t, archive, 5, 2)
		head := testutil.Must(archive.FindHead(t.Context()))
		for _, name := range store.ListNames() {
			testutil.RequireNoError(t, store.Delete(t.Context(), name))
		}
		foreign := testutil.Must(New(Options{Store: store, Group: "group", Key: make([]byte, KeySize), CA: "another CA"}))
		testutil.Must(foreign.Append(t.Context(), testutil.Must(foreign.FindHead(t.Context())), foreignGeneration, Batch{}))
		expected := store.ListNames()
		_, err := archive.Append(t.Context(), head, head.Generation, makeBatch(head.Last, 1, "leader"))
		if names := store.ListNames(); !errors.Is(err, ErrForeign) || !slices.Equal(names, expected) {
			t.Errorf("the error is %v and the objects are %q, expected ErrForeign and %q", err, names, expected)
		}
	}
}

func TestAppendNamesAnEmptiedOrOldBucket(t *testing.T) {
	for keptCount, expected := range []string{"is empty", "is old"} {
		store := NewMemoryStore()
		archive := newTestArchive(t, store, 1)
		head := appendObjects(t, archive, 1, 3)
		for _, name := range listNames(store, "log")[:3-keptCount] {
			testutil.RequireNoError(t, store.Delete(t.Context(), name))
		}
		_, err := archive.Append(t.Context(), head, 1, makeBatch(head.Last, 1, "leader"))
		if !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected ErrCorrupt with %q", err, expected)
		}
	}
}

func TestScrubberRepeatsALogThatGrowsBetweenAllSteps(t *testing.T) {
	store := createCompleteArchive(t)
	archive := newTestArchive(t, store, 1)
	scrubber := archive.NewScrubber(0)
	testutil.RequireNoError(t, scrubber.Step(t.Context()))
	testutil.RequireNoError(t, store.Delete(t.Context(), listNames(store, "log")[3]))
	var err error
	for step := 0; err == nil && step < 10; step++ {
		appendObjects(t, archive, 1, 1)
		err = scrubber.Step(t.Context())
	}
	requireErrorIs(t, err, ErrCorrupt)
}
