package counters

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
)

// On the heap they would need twice their size between collections.
func TestCountersOfAStormAreOutsideTheHeap(t *testing.T) {
	const recordCount, maxHeapBytes = 1_000_000, 2 << 20
	readHeapBytes := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
	startBytes := readHeapBytes()
	for range recordCount {
		key := random.Uint64()
		f.table.partitions[key%partitionCount].put(key, record{time.Hour, uint64(time.Hour)}, 0)
	}
	if byteCount := readHeapBytes() - startBytes; byteCount > maxHeapBytes || f.table.Len() != recordCount {
		t.Errorf("%d counters take %d bytes of the heap, expected %d in at most %d", f.table.Len(), byteCount, recordCount, maxHeapBytes)
	}
}
