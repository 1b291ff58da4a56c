package tilestore

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
)

// The tile handler chooses by that index whether a request queues behind reads of the archive.
func TestFirstLocalIndexFollowsTheFilesDuringAnOutage(t *testing.T) {
	log := newReferenceLog(5 * testSegmentSize)
	options, archive := getArchiveOptions(vfs.NewMem())
	store := createStore(t, options, newReferenceLog(2*testSegmentSize))
	testutil.RequireNoError(t, errors.Join(store.Offload(t.Context(), 0), log.appendTo(store, 5*testSegmentSize), store.Sync()))
	archive.err = errors.New("unavailable")
	if store.Offload(t.Context(), 0) == nil {
		t.Error("Offload succeeded during an outage")
	}
	for name, store := range map[string]*Store{"running": store, "restarted": openStore(t, options)} {
		if index := store.FirstLocalIndex(); index != 2*testSegmentSize {
			t.Errorf("the %s store has first local index %d, expected %d", name, index, 2*testSegmentSize)
		}
	}
}
