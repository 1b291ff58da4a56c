package tuning

import (
	"testing"
	"time"
)

// growthStep is a sample after elapsed, in which the process used userCores and systemCores. The sizes exclude the ballast.
type growthStep struct {
	elapsed                time.Duration
	userCores, systemCores float64
	mappedMiB, usedMiB     int64
	expectedPercent        int
}

func TestHeapGrowthPausesOnlyWhileNewMemoryIsSlow(t *testing.T) {
	const ballastMiB = 256
	steady := growthStep{time.Minute, 2, 0.6, 1044, 394, 100}
	slow := growthStep{growthSampleInterval, 0.1, 2.6, 1048, 544, 50} // 80% of the free 504 MiB is half of the scanned 800.
	for name, steps := range map[string][]growthStep{
		"fast growth":                {steady, {growthSampleInterval, 2.8, 1.4, 1100, 544, 100}},
		"system time without growth": {steady, {growthSampleInterval, 1, 2, 1044, 544, 100}},
		"an idle process":            {steady, {growthSampleInterval, 0.01, 0.02, 1048, 544, 100}},
		"slow growth":                {steady, slow, {growthPauseTime / 2, 2, 0.6, 1048, 544, 50}, {growthPauseTime / 2, 2, 0.6, 1048, 544, 100}},
		"released pages":             {steady, slow, {time.Second, 2, 0.6, 900, 544, 50}},
		"no free memory":             {steady, slow, {time.Second, 2, 0.6, 1048, 1024, 20}},
	} {
		pacer, sample := growthPacer{ballastSize: ballastMiB << 20}, growthSample{time: time.Unix(1e9, 0)}
		for index, step := range steps {
			sample.time = sample.time.Add(step.elapsed)
			sample.userTime += time.Duration(step.userCores * float64(step.elapsed))
			sample.systemTime += time.Duration(step.systemCores * float64(step.elapsed))
			usedSize := (ballastMiB + step.usedMiB) << 20
			sample.memoryUsage = memoryUsage{mappedSize: (ballastMiB + step.mappedMiB) << 20, usedSize: usedSize, scannedSize: usedSize}
			if percent := pacer.addSample(sample); percent != step.expectedPercent {
				t.Errorf("%s: the percentage after step %d is %d, expected %d", name, index, percent, step.expectedPercent)
			}
		}
	}
}
