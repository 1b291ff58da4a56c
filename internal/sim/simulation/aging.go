package simulation

import (
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
)

// FirstAgingSeed is the first archive seed in which days of running time pass among the faults, so that the sequencer deletes records.
const FirstAgingSeed = 3_000_000_000

// agingStep is a jump of the running time, before which the log had at most size entries.
type agingStep struct {
	duration time.Duration
	size     uint64
}

// advanceRunningTime repeats itself until the faults stop.
func (f *faultInjector) advanceRunningTime() {
	step := agingStep{duration: f.SampleDuration(16 * day)}
	if f.SampleChance(0.5) { // An early deletion shows only just below the retention.
		step.duration = shardapi.OrderRetention - f.SampleDuration(day)
	}
	for size := range f.audit.seals {
		step.size = max(step.size, size)
	}
	f.logger.Info("running time passed", "duration", step.duration)
	f.SkipRunningTime(step.duration)
	f.agingSteps = append(f.agingSteps, step)
	f.outageCount++
	f.after(2*maxFaultLength, f.advanceRunningTime)
}

// checkExpiredSize reports the deletion of a batch record that is younger, in running time, than the retention of its order.
func (a *auditor) checkExpiredSize(expiredSize uint64) {
	if expiredSize == 0 {
		return
	}
	a.counts["expired batch records"]++
	var age time.Duration
	for index := len(a.agingSteps) - 1; index >= 0 && a.agingSteps[index].size >= expiredSize; index-- {
		age += a.agingSteps[index].duration
	}
	if age < shardapi.OrderRetention {
		a.report("retention", "the batch record of index %d expired after %v of running time", expiredSize-1, age)
	}
}
