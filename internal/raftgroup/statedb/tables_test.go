package statedb

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heliotrope.example/mtca/internal/testutil"
)

func TestEveryBlockOfATableWithTwoVersionsOfAKeyIsVerified(t *testing.T) {
	directory := t.TempDir()
	db := testutil.Must(Open(Config{Logger: slog.New(slog.DiscardHandler)}, NewFence(vfs.Default, func(error) {}), directory, true))
	defer db.Close()
	testutil.RequireNoError(t, db.Pebble.Set([]byte("a"), []byte("the version that a snapshot keeps"), pebble.NoSync))
	snapshot := db.Pebble.NewSnapshot()
	defer snapshot.Close()
	testutil.RequireNoError(t, db.Pebble.Set([]byte("a"), []byte("the current version"), pebble.NoSync))
	testutil.RequireNoError(t, db.Flush())

	table, corruptDirectory := testutil.Must(ListTables(db.Pebble))[0], t.TempDir()
	data := testutil.Must(os.ReadFile(filepath.Join(directory, formatTableName(table))))
	for offset := 0; offset < len(data); offset += 8 {
		data[offset] ^= 4
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(corruptDirectory, formatTableName(table)), data, 0o600))
		data[offset] ^= 4
		if checkTable(db.options, corruptDirectory, table) == nil {
			t.Errorf("a flipped bit at offset %d of %d is not detected", offset, len(data))
		}
	}
}

func TestCheckWritesNothing(t *testing.T) {
	directory, settings := t.TempDir(), Config{Logger: slog.New(slog.DiscardHandler)}
	db := testutil.Must(Open(settings, NewFence(vfs.Default, func(error) {}), directory, true))
	testutil.RequireNoError(t, db.Pebble.Set([]byte("key"), []byte("value"), pebble.NoSync))
	testutil.RequireNoError(t, db.Flush())
	testutil.RequireNoError(t, db.Close())
	readOnlyFS := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
			return syscall.EROFS
		}
		return nil
	}))
	testutil.RequireNoError(t, Check(readOnlyFS, settings, directory, func(*DB) error { return nil }))
}
