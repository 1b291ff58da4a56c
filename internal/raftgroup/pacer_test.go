package raftgroup

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCompactionsAreSpreadOverTimeAndKeepUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := &Config{Logger: slog.New(slog.DiscardHandler), TunePebble: func(options *pebble.Options) { options.MemTableSize = 4 << 20 }}
		state, err := openStateStore(config, newFence(vfs.NewMem(), func(error) {}), "state", true)
		requireErrorIs(t, err, nil)
		random := rand.NewChaCha8([32]byte{})
		flushMebibyte := func() {
			for range 1024 {
				var record [1024]byte
				_, _ = random.Read(record[1:])
				requireErrorIs(t, state.db.Set(record[:3], record[:], pebble.NoSync), nil)
			}
			requireErrorIs(t, state.flush(), nil)
			synctest.Wait()
		}
		isCompacting := func() bool { return state.db.Metrics().Compact.NumInProgress > 0 }

		for range 4 {
			flushMebibyte()
		}
		if time.Sleep(100 * time.Millisecond); !isCompacting() {
			t.Error("no compaction runs 100 ms after 4 flushes")
		}
		for range 40 { // 10 MiB/s, which is 5 times the initial pace
			flushMebibyte()
			time.Sleep(100 * time.Millisecond)
			if count := state.db.Metrics().Levels[0].Sublevels; count > 12 {
				t.Errorf("level 0 has %d sublevels, expected at most 12", count)
			}
		}
		for attempt := 0; attempt < 8 && !isCompacting(); attempt++ {
			flushMebibyte()
		}
		start := time.Now()
		if requireErrorIs(t, state.close(), nil); time.Since(start) > 0 {
			t.Errorf("closing waited %v for a compaction", time.Since(start))
		}
	})
}
