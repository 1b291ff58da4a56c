package tuning

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// loadStep is a period of constant load, and the limit at its end.
type loadStep struct {
	name     string
	duration time.Duration
	cores    float64
	delay    time.Duration
	expected int
}

func TestLimitFollowsTheLoad(t *testing.T) {
	checkLimits(t, Requests, []loadStep{
		{"idle", window, 0, 0, 1},
		{"one burst", sampleInterval, 1, 100 * time.Millisecond, 1},
		{"after the burst", window - sampleInterval, 0.5, 0, 2},
		{"busy without queueing", window, 0.95, 0, 3},
		{"queueing", 2 * sampleInterval, 2, time.Second, 6},
		{"more queueing on contended cores", sampleInterval, 0.5, time.Second, 32},
		{"cooldown", cooldownPeriod - window, 6, 0, 32},
		{"stable", 2 * window, 6, 0, 9},
		{"within the band", 5 * window, 6.9, 0, 9},
		{"steady short queues", window, 6, 20 * time.Millisecond, 10},
	})
}

func TestFrontendHasNoSpareThread(t *testing.T) {
	checkLimits(t, Frontend, []loadStep{
		{"idle", window, 0, 0, 1},
		{"light load", window, 0.5, 0, 1},
		{"moderate load", window, 0.6, 0, 2},
		{"one busy thread", window, 1, 0, 2},
		{"busy without queueing", window, 1.9, 0, 3},
		{"queueing", 3 * sampleInterval, 3, time.Second, 32},
		{"stable", cooldownPeriod + 2*window, 3.2, 0, 4},
		{"within the band", 5 * window, 3.4, 0, 4},
		{"above the band", 2 * window, 3.6, 0, 5},
	})
}

func TestBusyPipelineHasNoLimit(t *testing.T) {
	checkLimits(t, Pipeline, []loadStep{
		{"light load", 2 * window, 0.2, 0, 1},
		{"one burst", sampleInterval, 1, 0, 1},
		{"busy without queueing", smoothingTime, 0.8, 0, 32},
		{"still busy", 2 * cooldownPeriod, 0.6, 0, 32},
		{"light load again", cooldownPeriod + 2*window, 0.2, 0, 1},
	})
}

func TestStarvedProcessIsNotTakenForIdle(t *testing.T) {
	for delay, expected := range map[time.Duration]int{0: 1, 2 * maxDelay: 32} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*window)
			defer cancel()
			g, startTime := governor{workload: Frontend, limit: 2, maxLimit: 32}, time.Now()
			readCPUTime := func() time.Duration { return time.Since(startTime) / 10 }
			takeSamples(ctx, readCPUTime, func() time.Duration { return delay }, func(elapsed, cpuTime, delay time.Duration) { g.addSample(elapsed, cpuTime, delay) })
			if g.limit != expected {
				t.Errorf("at 0.1 cores and a delay of %v, limit = %d, expected %d", delay, g.limit, expected)
			}
		})
	}
}

func checkLimits(t *testing.T, workload Workload, steps []loadStep) {
	t.Helper()
	g := governor{workload: workload, limit: 32, maxLimit: 32}
	for _, step := range steps {
		for range step.duration / sampleInterval {
			g.addSample(sampleInterval, time.Duration(step.cores*float64(sampleInterval)), step.delay)
		}
		if g.limit != step.expected {
			t.Errorf("%s: limit = %d, expected %d", step.name, g.limit, step.expected)
		}
	}
}
