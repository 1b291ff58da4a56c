package stores

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testutil"
)

func TestSequencerMemTablesStaySmallAfterManyRevocations(t *testing.T) {
	const keyCount, maxMemTableBytes = 400_000, 16 << 20                                                                   // A revocation has 2 keys.
	options := &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, MemTableSize: 32 << 20, MemTableStopWritesThreshold: 4} // as in raftgroup
	NewPebbleTuner(config.RoleSequencer)(options)
	if stallBytes := options.MemTableSize * uint64(options.MemTableStopWritesThreshold); stallBytes != 128<<20 {
		t.Errorf("writes stall at %d bytes of memtables, expected 128 MiB", stallBytes)
	}
	database := testutil.Must(pebble.Open("state", options))
	defer database.Close()
	for index := range uint64(keyCount) {
		testutil.RequireNoError(t, database.Set(binary.BigEndian.AppendUint64(nil, index), make([]byte, 40), pebble.NoSync))
	}
	testutil.RequireNoError(t, database.Flush())
	if size := database.Metrics().MemTable.Size; size > maxMemTableBytes {
		t.Errorf("the memtables have %d bytes after %d keys, expected at most %d", size, keyCount, maxMemTableBytes)
	}
}
