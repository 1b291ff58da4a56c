package tuning

import (
	"context"
	"log/slog"
	"os"
	"runtime/debug"
	"time"
)

const (
	growthSampleInterval = 200 * time.Millisecond
	// Growth is slow in a sample whose system time exceeds both its user time and minSlowSystemUsage cores. It then stops for growthPauseTime.
	minSlowSystemUsage, growthPauseTime = 0.25, 5 * time.Second
	// Garbage may fill garbageFraction of the free memory. The rest is for fragments, and for stacks that grow.
	garbageFraction = 0.8
	// A change of the collector's percentage stops all goroutines, so it is a multiple of gcPercentStep.
	defaultGCPercent, gcPercentStep = 100, 5
	growthLogInterval               = time.Minute
)

// growthSample is the state of the process at one time.
type growthSample struct {
	memoryUsage
	time                 time.Time
	userTime, systemTime time.Duration
}

// growthPacer decides the collector's percentage from samples.
//
// A busy host can need 100 ms to back one MiB of a virtual machine's memory, which the guest counts as system time. Once the collector
// has raised the heap's goal, every allocation waits for that until the goal is reached. Collecting earlier costs far less. A memory limit
// would make the runtime release pages and touch others (journal/fixes/overload/heap-growth-stalled-frontends.md).
type growthPacer struct {
	ballastSize int64
	previous    growthSample
	pauseEnd    time.Time
	// pausedSize is the largest mappedSize of this pause. The present one would follow the runtime's releases downwards.
	pausedSize int64
}

// addSample returns the value for debug.SetGCPercent.
func (p *growthPacer) addSample(sample growthSample) int {
	userTime, systemTime := sample.userTime-p.previous.userTime, sample.systemTime-p.previous.systemTime
	if sample.mappedSize > p.previous.mappedSize && systemTime > userTime && systemTime.Seconds() > minSlowSystemUsage*sample.time.Sub(p.previous.time).Seconds() {
		p.pauseEnd = sample.time.Add(growthPauseTime)
	}
	if p.previous = sample; !sample.time.Before(p.pauseEnd) {
		p.pausedSize = 0
		return defaultGCPercent
	}
	p.pausedSize = max(p.pausedSize, sample.mappedSize)
	garbageSize := max(int64(garbageFraction*float64(p.pausedSize-sample.usedSize)), (sample.usedSize-p.ballastSize)/minGrowthDivisor)
	percent := int(100 * garbageSize / max(sample.scannedSize, 1))
	return min(max(percent-percent%gcPercentStep, gcPercentStep), defaultGCPercent)
}

// PaceHeapGrowth keeps the heap within the memory that the process already has while new memory is slow, until ctx ends.
// ballastSize is as for LimitMemory. The environment variable GOGC turns that off.
func PaceHeapGrowth(ctx context.Context, ballastSize int64, logger *slog.Logger) {
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(defaultGCPercent)
	pacer, percent := growthPacer{ballastSize: ballastSize}, defaultGCPercent
	var logTime time.Time
	for ; ctx.Err() == nil; time.Sleep(growthSampleInterval) {
		sample := growthSample{memoryUsage: readMemoryUsage(), time: time.Now()}
		sample.userTime, sample.systemTime = readUserAndSystemTime()
		previousPercent := percent
		if percent = pacer.addSample(sample); percent == previousPercent {
			continue
		}
		debug.SetGCPercent(percent)
		if previousPercent == defaultGCPercent && sample.time.Sub(logTime) >= growthLogInterval {
			logTime = sample.time
			logger.Info("collecting garbage earlier, because new memory costs much system time", "gc_percent", percent)
		}
	}
}
