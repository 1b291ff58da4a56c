package statedb

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
)

// Each flush of a shard's spans or summaries overlaps only the previous one. No key is then in more than two files, but each
// file adds a sublevel, and every scan opens all sublevels.
func TestChainOfOverlappingFlushesIsCompacted(t *testing.T) {
	const flushCount, maxSublevelCount = 60, 4
	options := makePebbleOptions(Config{IsBuffered: true, Logger: slog.New(slog.DiscardHandler)}, new(Fence))
	options.FS = vfs.NewMem()
	db := testutil.Must(pebble.Open("", options))
	defer db.Close()
	for number := range uint16(flushCount) {
		for _, key := range []uint16{number, number + 1} {
			testutil.RequireNoError(t, db.Set(binary.BigEndian.AppendUint16([]byte{'s'}, key), nil, pebble.NoSync))
		}
		testutil.RequireNoError(t, db.Flush())
	}
	testutil.WaitUntil(t, time.Minute, func() error {
		if count := db.Metrics().Levels[0].Sublevels; count > maxSublevelCount {
			return fmt.Errorf("level 0 has %d sublevels, expected at most %d", count, maxSublevelCount)
		}
		return nil
	})
}
