// Package buffertest opens write buffers for tests.
package buffertest

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/writebuffer"
)

// Open returns an empty buffer for the database in fs, which it creates if it is missing. It is closed at the end of the test.
func Open(t testing.TB, fs vfs.FS) *writebuffer.Buffer {
	options := &pebble.Options{FS: fs, DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6, MemTableSize: 1 << 20, Logger: testLogger{t}}
	options.EnsureDefaults()
	db := testutil.Must(pebble.Open("db", options))
	t.Cleanup(func() { testutil.RequireNoError(t, db.Close()) })
	return writebuffer.New(db, options, "db")
}

// testLogger drops Pebble's progress messages.
type testLogger struct{ testing.TB }

func (testLogger) Infof(string, ...any) {}
