// Package storetest creates tile stores in memory for the tests of other packages.
package storetest

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// Directory is the default directory of a store.
const Directory = "log"

// NewEntry returns a distinct log entry for each index, valid for 7 days from notBefore.
func NewEntry(t testing.TB, index int, notBefore time.Time) []byte {
	t.Helper()
	emptySequence := []byte{0x30, 0}
	entry, err := (&mtc.TBSEntry{
		Issuer: emptySequence, PublicKeyAlgorithm: emptySequence, PublicKeyInfoHash: mtc.HashLeaf(strconv.AppendInt(nil, int64(index), 10)),
		NotBefore: notBefore, NotAfter: notBefore.Add(7 * 24 * time.Hour),
	}).Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return entry
}

// NewEntries returns count entries, the same in every call.
func NewEntries(t testing.TB, count int) [][]byte {
	t.Helper()
	entries := make([][]byte, count)
	for index := range entries {
		entries[index] = NewEntry(t, index, time.Unix(1_700_000_000, 0))
	}
	return entries
}

// Create returns a synchronized store of entries. Unless options say otherwise, it is in memory and
// each tile is a segment.
func Create(t testing.TB, options tilestore.Options, entries [][]byte) *tilestore.Store {
	t.Helper()
	if options.FS == nil {
		options.FS = vfs.NewMem()
	}
	options.Directory = cmp.Or(options.Directory, Directory)
	options.SegmentHeight = cmp.Or(options.SegmentHeight, tilestore.TileHeight)
	store, err := tilestore.Open(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() })
	if err := errors.Join(store.Append(0, entries, tilestore.HashEntries(entries)), store.Sync()); err != nil {
		t.Fatal(err)
	}
	return store
}

// AddRunningTime ages all entries of store, as if its node had run for duration.
func AddRunningTime(t testing.TB, store *tilestore.Store, duration time.Duration) {
	t.Helper()
	state := store.GetPruningState()
	state.Ages.Record(store.Size())
	state.Ages.Advance(state.Ages.Now() + duration)
	if err := store.SavePruningState(state); err != nil {
		t.Fatal(err)
	}
}

// RequireEntries fails the test unless store contains exactly the unpruned part of entries.
func RequireEntries(t testing.TB, store *tilestore.Store, entries [][]byte) {
	t.Helper()
	stored, err := store.ReadEntries(store.MinimumIndex(), store.Size())
	if err != nil || !slices.EqualFunc(stored, entries[store.MinimumIndex():], bytes.Equal) {
		t.Fatalf("entries [%d, %d) differ from the expected ones, error %v", store.MinimumIndex(), store.Size(), err)
	}
}
