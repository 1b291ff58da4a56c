package statedb

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
)

func TestCompactionsAreSpreadOverTimeAndKeepUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{Logger: slog.New(slog.DiscardHandler), Tune: func(options *pebble.Options) { options.MemTableSize = 4 << 20 }}
		state, err := Open(config, NewFence(vfs.NewMem(), func(error) {}), "state", true)
		testutil.RequireNoError(t, err)
		random := rand.NewChaCha8([32]byte{})
		flushMebibyte := func() {
			for range 1024 {
				var record [1024]byte
				_, _ = random.Read(record[1:])
				testutil.RequireNoError(t, state.Pebble.Set(record[:3], record[:], pebble.NoSync))
			}
			testutil.RequireNoError(t, state.Flush())
			synctest.Wait()
		}
		isCompacting := func() bool { return state.Pebble.Metrics().Compact.NumInProgress > 0 }

		for range 4 {
			flushMebibyte()
		}
		if time.Sleep(100 * time.Millisecond); !isCompacting() {
			t.Error("no compaction runs 100 ms after 4 flushes")
		}
		for range 40 { // 10 MiB/s, which is 5 times the initial pace
			flushMebibyte()
			time.Sleep(100 * time.Millisecond)
			if count := state.Pebble.Metrics().Levels[0].Sublevels; count > 12 {
				t.Errorf("level 0 has %d sublevels, expected at most 12", count)
			}
		}
		for attempt := 0; attempt < 8 && !isCompacting(); attempt++ {
			flushMebibyte()
		}
		start := time.Now()
		if testutil.RequireNoError(t, state.Close()); time.Since(start) > 0 {
			t.Errorf("closing waited %v for a compaction", time.Since(start))
		}
	})
}

func TestOpenWaitsForNoPacedCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, random := vfs.NewMem(), rand.NewChaCha8([32]byte{})
		config := Config{Logger: slog.New(slog.DiscardHandler), Tune: func(options *pebble.Options) { options.DisableAutomaticCompactions = true }}
		state, err := Open(config, NewFence(disk, func(error) {}), "state", true)
		testutil.RequireNoError(t, err)
		for range 8 {
			for range 256 {
				var record [1024]byte
				_, _ = random.Read(record[1:])
				testutil.RequireNoError(t, state.Pebble.Set(record[:3], record[:], pebble.NoSync))
			}
			testutil.RequireNoError(t, state.Flush())
		}
		testutil.RequireNoError(t, state.Close())

		config.Tune = nil
		start := time.Now()
		state, err = Open(config, NewFence(disk, func(error) {}), "state", false)
		testutil.RequireNoError(t, err)
		if duration := time.Since(start); duration > 0 {
			t.Errorf("opening waited %v for a compaction", duration)
		}
		testutil.RequireNoError(t, state.Close())
	})
}
