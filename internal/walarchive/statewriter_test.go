package walarchive

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/writebuffer"
	"heliotrope.example/mtca/internal/writebuffer/buffertest"
)

func TestSnapshotThatSkipsUnchangedFilesHasTheWholeState(t *testing.T) {
	random, records := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	buffer, archive := buffertest.Open(t, vfs.NewMem()), newTestArchive(t, NewMemoryStore(), 3)
	makeKey := func(table byte, number int) []byte { return fmt.Appendf(nil, "%c%06d", table, number) }
	var options StateOptions
	var earlierFiles writebuffer.FileList
	skippedCount, partCount := 0, 0
	for round := range 60 {
		for range random.IntN(3) {
			requireErrorIs(t, buffer.Update(func() error {
				table, first := "abcd"[random.IntN(4)], random.IntN(2000)
				if end := first + random.IntN(200); random.IntN(4) == 0 {
					lower, upper := makeKey(table, first), makeKey(table, end)
					buffer.DeleteRange(lower, upper)
					maps.DeleteFunc(records, func(key, _ string) bool { return string(lower) <= key && key < string(upper) })
					return nil
				}
				for number := first; number < first+100; number += 1 + random.IntN(3) {
					if key := makeKey(table, number); random.IntN(8) == 0 {
						buffer.Delete(key)
						delete(records, string(key))
					} else {
						records[string(key)] = fmt.Sprint("round ", round)
						buffer.Set(key, []byte(records[string(key)]))
					}
				}
				return nil
			}), nil)
			requireErrorIs(t, buffer.Flush(), nil)
		}
		if round%20 == 19 {
			archive = newTestArchive(t, NewMemoryStore(), 3) // It has no blob of the earlier parts.
		}
		state, files := buffer.TakeFlushedSnapshot()
		options.IsUnchanged = writebuffer.CompareFiles(earlierFiles, files)
		writer, err := archive.BeginSnapshot(t.Context())
		requireErrorIs(t, err, nil)
		parts, err := writer.WriteState(t.Context(), state, options)
		requireErrorIs(t, err, nil)
		requireErrorIs(t, state.Close(), nil)
		snapshot, err := writer.Commit(t.Context(), SnapshotInfo{Index: uint64(round)})
		requireErrorIs(t, err, nil)
		requireState(t, snapshot, records)
		for start, part := range parts {
			if partCount++; options.Earlier[start] == part {
				skippedCount++
			}
		}
		options.Earlier, earlierFiles = parts, files
	}
	if skippedCount < partCount/4 {
		t.Errorf("%d of %d parts were not read again, expected at least a quarter", skippedCount, partCount)
	}
}

func TestPacedSnapshotPausesUntilItIsNeeded(t *testing.T) {
	const chunkCount, pacedCount = 10, 4
	records := map[string]string{}
	for index := range chunkCount {
		records[fmt.Sprint(index)] = strings.Repeat("v", pacedChunkBytes)
	}
	synctest.Test(t, func(t *testing.T) {
		writer, err := newTestArchive(t, NewMemoryStore(), 3).BeginSnapshot(t.Context())
		requireErrorIs(t, err, nil)
		state, startTime := openState(t, records), time.Now()
		_, err = writer.WriteState(t.Context(), state, StateOptions{IsPaced: func() bool { return time.Since(startTime) < pacedCount*pacedChunkPause }})
		if elapsed := time.Since(startTime); err != nil || elapsed != pacedCount*pacedChunkPause {
			t.Errorf("WriteState took %v with the error %v, expected %v", elapsed, err, pacedCount*pacedChunkPause)
		}
	})
}
