package parallelism

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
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
	checkLimits(t, governor{workload: Requests}, []loadStep{
		{"idle", window, 0, 0, 1},
		{"one burst", sampleInterval, 1, 100 * time.Millisecond, 1},
		{"after the burst", window - sampleInterval, 0.5, 0, 2},
		{"busy without queueing", window, 0.95, 0, 3},
		{"queueing", 2 * sampleInterval, 2, time.Second, 6},
		{"more queueing on contended cores", sampleInterval, 0.5, time.Second, 32},
		{"held", holdTime - window, 6, 0, 32},
		{"settled", 2 * window, 6, 0, 9},
		{"within the band", 5 * window, 6.9, 0, 9},
		{"steady short queues", window, 6, 20 * time.Millisecond, 10},
	})
}

func TestBusyPipelineHasNoLimit(t *testing.T) {
	checkLimits(t, governor{workload: Pipeline}, []loadStep{
		{"light load", 2 * window, 0.05, 0, 1},
		{"one burst", sampleInterval, 1, 0, 1},
		{"busy without queueing", smoothingTime, 0.8, 0, 32},
		{"still busy", 2 * holdTime, 0.6, 0, 32},
		{"light load again", holdTime + 2*window, 0.05, 0, 1},
	})
}

func TestFrontendHasNoSpareThreadWhileCoresAreScarce(t *testing.T) {
	checkLimits(t, governor{workload: Frontend, hasScarceCores: true}, []loadStep{
		{"below one core", window, 0.8, 0, 1},
		{"busy without queueing", window, 0.95, 0, 2},
		{"queueing", 3 * sampleInterval, 2, time.Second, 32},
		{"settled", holdTime + window, 5, 0, 6},
		{"steady short queues", window, 5, 20 * time.Millisecond, 7},
	})
}

func TestCPUIsScarceFromNearSaturationUntilTheLoadHasClearlyFallen(t *testing.T) {
	var meter Meter
	counters := procfs.CPUStat{Idle: 1000}
	for _, step := range []struct {
		utilization float64
		duration    time.Duration
		expected    bool
	}{{0.7, time.Minute, false}, {1, meterInterval, false}, {0.8, time.Minute, false}, {0.95, time.Minute, true}, {0.8, time.Minute, true}, {0.6, time.Minute, false}} {
		for range step.duration / meterInterval {
			counters.User, counters.Steal = counters.User+step.utilization/2, counters.Steal+step.utilization/2
			counters.Idle += 1 - step.utilization
			meter.addCounters(meterInterval, []procfs.CPUStat{counters})
		}
		if meter.isScarce != step.expected {
			t.Errorf("after %v at a utilization of %v, isScarce = %v", step.duration, step.utilization, meter.isScarce)
		}
	}
}

func checkLimits(t *testing.T, g governor, steps []loadStep) {
	t.Helper()
	g.limit, g.maxLimit = 32, 32
	for _, step := range steps {
		for range step.duration / sampleInterval {
			g.addSample(sampleInterval, time.Duration(step.cores*float64(sampleInterval)), step.delay)
		}
		if g.limit != step.expected {
			t.Errorf("%s: limit = %d, expected %d", step.name, g.limit, step.expected)
		}
	}
}

func TestLoadGeneratorHasALimitOnlyWhileCoresAreScarce(t *testing.T) {
	checkLimits(t, governor{workload: LoadGenerator}, []loadStep{{"spare cores", 2 * window, 5, 0, 32}})
	checkLimits(t, governor{workload: LoadGenerator, hasScarceCores: true}, []loadStep{{"scarce cores", 2 * window, 5, 0, 6}})
}
