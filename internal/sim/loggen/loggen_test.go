package loggen

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

func newTestSource(t *testing.T, size uint64, endTime time.Time) *EntrySource {
	t.Helper()
	caID, _ := mtc.ParseTrustAnchorID("32473.1")
	source, err := NewEntrySource(caID, size, endTime)
	if err != nil {
		t.Fatal(err)
	}
	return source
}

func openTestStore(t *testing.T) *tilestore.Store {
	t.Helper()
	store, err := tilestore.Open(tilestore.Options{FS: vfs.NewMem(), Directory: "log", SegmentHeight: 10})
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func TestEntriesAreValidDistinctAndInTimeOrder(t *testing.T) {
	const size = 10_000_000_000
	endTime := time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
	keyHashes, names := map[mtc.Hash]bool{}, map[string]bool{}
	var notBefore time.Time
	for i, entry := range newTestSource(t, size, endTime).Generate(&EntryBuffer{}, size-2000, size) {
		fields, err := mtc.ParseEntry(entry)
		if err != nil {
			t.Fatal(err)
		}
		entryNames, err := fields.SubjectAltNames()
		if err != nil || keyHashes[fields.PublicKeyInfoHash] || names[entryNames[0]] || fields.NotBefore.Before(notBefore) {
			t.Fatalf("entry %d for %v repeats a key or a name, or is out of order; error %v", i, entryNames, err)
		}
		if lifetime := fields.NotAfter.Sub(fields.NotBefore); lifetime != 7*24*time.Hour-time.Second {
			t.Fatalf("entry %d has the lifetime %v", i, lifetime)
		}
		keyHashes[fields.PublicKeyInfoHash], names[entryNames[0]], notBefore = true, true, fields.NotBefore
	}
	if age := endTime.Sub(notBefore); age < 0 || age > 2*time.Hour {
		t.Errorf("the last entry is valid from %v, expected shortly before %v", notBefore, endTime)
	}
}

func TestRootDoesNotDependOnKeepCount(t *testing.T) {
	const size = 5000
	source := newTestSource(t, size, time.Now())
	expected := mtc.HashLeaves(tilestore.HashEntries(source.Generate(&EntryBuffer{}, 0, size)))
	for keepCount, minimumIndex := range map[uint64]uint64{size + 1: 0, 2000: 2048, 0: 4096} {
		store, job := openTestStore(t), &Job{Source: source, Size: size, KeepCount: keepCount, WorkerCount: 3}
		if err := job.Run(t.Context(), store); err != nil {
			t.Fatal(err)
		}
		root, rootErr := store.Root(size)
		corrupted, checkErr := store.Check(t.Context(), func(uint64) {})
		if root != expected || store.MinimumIndex() != minimumIndex || job.DoneCount.Load() != size || corrupted != nil || checkErr != nil {
			t.Errorf("keep count %d: root %v (%v), minimum index %d, done count %d, check %v (%v)",
				keepCount, root, rootErr, store.MinimumIndex(), job.DoneCount.Load(), corrupted, checkErr)
		}
	}
}

func TestRunStopsWhenCanceled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	job := &Job{Source: newTestSource(t, 1<<30, time.Now()), Size: 1 << 30, KeepCount: 1 << 30}
	if err := job.Run(ctx, openTestStore(t)); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected context.Canceled", err)
	}
}

func TestLimitAgeRaisesNotBefore(t *testing.T) {
	source, minNotBefore := newTestSource(t, 6_000_000, time.Now()), time.Now().Add(-12*time.Hour)
	source.LimitAge(minNotBefore)
	if notBefore, _, err := mtc.ReadEntryValidity(source.Generate(new(EntryBuffer), 0, 1)[0]); err != nil || notBefore != minNotBefore.Unix() {
		t.Errorf("notBefore is %d with error %v, expected %d", notBefore, err, minNotBefore.Unix())
	}
}
