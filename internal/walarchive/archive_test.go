package walarchive

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var testKey = bytes.Repeat([]byte{7}, KeySize)

// failer is the part of testing.T that rapid.T has too.
type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func requireErrorIs(t failer, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error = %v, expected %v", err, expected)
	}
}

func newTestArchive(t failer, store Store, parallelism int) *Archive {
	t.Helper()
	archive, err := New(Options{Store: store, Group: "group", Key: testKey, CA: "32473.1", Parallelism: parallelism, PartBytes: 256})
	requireErrorIs(t, err, nil)
	return archive
}

// makeBatch returns entryCount entries that name their writer and index.
func makeBatch(previous EntryID, entryCount int, writer string) Batch {
	batch := Batch{Previous: previous, Last: previous}
	for range entryCount {
		batch.Last = EntryID{Term: 1, Index: batch.Last.Index + 1, Checksum: batch.Last.Checksum + 3}
		batch.Entries = append(batch.Entries, Entry{Term: 1, Data: fmt.Appendf(nil, "%s %d", writer, batch.Last.Index)})
	}
	return batch
}

// appendObjects appends objects of two entries each.
func appendObjects(t *testing.T, archive *Archive, generation uint64, objectCount int) Head {
	t.Helper()
	head, err := archive.FindHead(t.Context())
	requireErrorIs(t, err, nil)
	for range objectCount {
		head, err = archive.Append(t.Context(), head, generation, makeBatch(head.Last, 2, "leader"))
		requireErrorIs(t, err, nil)
	}
	return head
}

func openState(t *testing.T, records map[string]string) *pebble.DB {
	t.Helper()
	state, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: quietLogger{pebble.DefaultLogger}})
	requireErrorIs(t, err, nil)
	t.Cleanup(func() { state.Close() })
	for key, value := range records {
		requireErrorIs(t, state.Set([]byte(key), []byte(value), pebble.NoSync), nil)
	}
	return state
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func makeRecords(count int) map[string]string {
	records := map[string]string{}
	for index := range count {
		records[fmt.Sprintf("key %04d", index)] = fmt.Sprintf("value %d", index)
	}
	return records
}

func writeRecords(t *testing.T, writer *SnapshotWriter, records map[string]string) {
	t.Helper()
	_, err := writer.WriteState(t.Context(), openState(t, records), StateOptions{})
	requireErrorIs(t, err, nil)
}

func commitSnapshot(t *testing.T, archive *Archive, records map[string]string, info SnapshotInfo) *Snapshot {
	t.Helper()
	writer, err := archive.BeginSnapshot(t.Context())
	requireErrorIs(t, err, nil)
	writeRecords(t, writer, records)
	snapshot, err := writer.Commit(t.Context(), info)
	requireErrorIs(t, err, nil)
	return snapshot
}

func requireState(t *testing.T, snapshot *Snapshot, expected map[string]string) {
	t.Helper()
	records := map[string]string{}
	lastKey := ""
	err := snapshot.ReadState(t.Context(), 0, func(repr []byte) error {
		var batch pebble.Batch
		requireErrorIs(t, batch.SetRepr(repr), nil)
		reader := batch.Reader()
		for range batch.Count() {
			_, key, value, _, err := reader.Next()
			requireErrorIs(t, err, nil)
			if string(key) <= lastKey {
				t.Fatalf("key %q follows %q", key, lastKey)
			}
			lastKey = string(key)
			records[lastKey] = string(value)
		}
		return nil
	})
	requireErrorIs(t, err, nil)
	if !maps.Equal(records, expected) {
		t.Fatalf("the snapshot's %d records differ from the expected %d", len(records), len(expected))
	}
}

func TestSnapshotAndLogRoundTrip(t *testing.T) {
	for _, parallelism := range []int{1, 4} {
		archive := newTestArchive(t, NewMemoryStore(), parallelism)
		head := appendObjects(t, archive, 3, 700)
		records := makeRecords(500)
		commitSnapshot(t, archive, records, SnapshotInfo{Generation: 3, Index: 11, Metadata: []byte("metadata")})

		found, err := archive.FindHead(t.Context())
		if err != nil || found != head {
			t.Fatalf("head = %+v, %v, expected %+v", found, err, head)
		}
		snapshot, err := archive.FindSnapshot(t.Context())
		if err != nil || snapshot.Generation != 3 || snapshot.Index != 11 || string(snapshot.Metadata) != "metadata" {
			t.Fatalf("snapshot = %+v, %v", snapshot, err)
		}
		requireState(t, snapshot, records)
		for index := snapshot.Index; index < head.Last.Index; {
			batch, err := archive.ReadLog(t.Context(), 3, index, 1<<20)
			requireErrorIs(t, err, nil)
			for _, entry := range batch.Entries[index-batch.Previous.Index:] {
				index++
				if expected := fmt.Sprint("leader ", index); string(entry.Data) != expected {
					t.Fatalf("entry = %q, expected %q", entry.Data, expected)
				}
			}
		}
		_, err = archive.ReadLog(t.Context(), 3, 9, 1<<20)
		requireErrorIs(t, err, ErrPruned)
		scrubber := archive.NewScrubber(0)
		for range 30 {
			requireErrorIs(t, scrubber.Step(t.Context()), nil)
		}
	}
}
