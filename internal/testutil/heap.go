package testutil

import "runtime"

// ReadLiveHeapBytes returns the size of the heap's objects after a collection. No test may run in parallel with the caller.
func ReadLiveHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The first one only moves the contents of pools.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}
