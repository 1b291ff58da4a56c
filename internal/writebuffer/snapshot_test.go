package writebuffer

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
)

// A snapshot can be created with the sequence number of the previous flush after such a compaction has started.
// Pebble has no hook at that point, so the test checks the compaction's output.
func TestCompactionDuringIngestionKeepsOverwrittenKeys(t *testing.T) {
	var db *pebble.DB
	var isOverwriting bool
	var compactionError error
	options := &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6, DisableAutomaticCompactions: true}
	options.EventListener = &pebble.EventListener{TableIngested: func(pebble.TableIngestInfo) {
		if isOverwriting {
			compactionError = db.Compact(t.Context(), []byte("a"), []byte("b"), false)
		}
	}}
	options.EnsureDefaults()
	db, err := pebble.Open("db", options)
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, db.Close()) }()
	buffer := New(db, options, "ingest")
	for _, value := range []string{"old", "new"} {
		isOverwriting = value == "new"
		testutil.RequireNoError(t, buffer.Update(func() error {
			buffer.Set([]byte("a"), []byte(value))
			return nil
		}))
		testutil.RequireNoError(t, buffer.Flush())
	}
	testutil.RequireNoError(t, compactionError)
	if snapshots := db.Metrics().Snapshots; snapshots.PinnedKeys != 1 || snapshots.Count != 0 {
		t.Fatalf("the compaction kept %d overwritten keys and %d snapshots are open, expected 1 and 0", snapshots.PinnedKeys, snapshots.Count)
	}
}
