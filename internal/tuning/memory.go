package tuning

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// memoryTarget leaves 256 MiB of a node's 2 GiB for the program's code and for the time until a collection ends.
	memoryTarget = 1792 << 20
	// The heap may always grow by the used memory divided by minGrowthDivisor, so the collector never runs continuously.
	minGrowthDivisor = 4
)

// LimitMemory makes the collector run earlier whenever the process would otherwise exceed memoryTarget, until ctx ends.
// ballastSize is that of the process's ballast, which is not resident. The environment variable GOMEMLIMIT replaces this limit.
func LimitMemory(ctx context.Context, ballastSize int64) {
	if os.Getenv("GOMEMLIMIT") != "" || ctx.Err() != nil {
		return
	}
	debug.SetMemoryLimit(selectMemoryLimit(readMemoryUsage().usedSize, ballastSize))
	// The cleanup runs after the next collection. An object without pointers could share its block with a live one.
	runtime.AddCleanup(new(*byte), func(ctx context.Context) { LimitMemory(ctx, ballastSize) }, ctx)
}

// selectMemoryLimit returns the runtime's limit. That and usedSize include the ballast. An operator who
// asks for a large ballast gets twice its size.
func selectMemoryLimit(usedSize, ballastSize int64) int64 {
	residentSize := max(usedSize-ballastSize, 0)
	return ballastSize + max(memoryTarget, 2*ballastSize, residentSize+residentSize/minGrowthDivisor)
}

// memoryUsage is the runtime's memory in bytes. Each size includes the ballast.
type memoryUsage struct {
	// mappedSize is all that the runtime has not released. usedSize excludes the free pages, and the garbage as of the last collection.
	mappedSize, usedSize int64
	// scannedSize is the live heap and the stacks, to which the collector's percentage applies.
	scannedSize int64
}

func readMemoryUsage() memoryUsage {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/scan/stack:bytes"},
	}
	metrics.Read(samples)
	getValue := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	mappedSize, liveSize := getValue(0)-getValue(1), getValue(2)
	return memoryUsage{mappedSize: mappedSize, usedSize: mappedSize + liveSize - getValue(3) - getValue(4), scannedSize: liveSize + getValue(5)}
}
