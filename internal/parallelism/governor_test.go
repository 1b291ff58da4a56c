package parallelism

import (
	"testing"
	"time"
)

func TestLimitFollowsTheLoad(t *testing.T) {
	g := governor{limit: 32, maxLimit: 32}
	for _, step := range []struct {
		name     string
		duration time.Duration
		cores    float64
		delay    time.Duration
		expected int
	}{
		{"idle", window, 0, 0, 1},
		{"one burst", sampleInterval, 1, 100 * time.Millisecond, 1},
		{"after the burst", window - sampleInterval, 0.5, 0, 1},
		{"busy without queueing", window, 0.95, 0, 2},
		{"queueing", 2 * sampleInterval, 2, time.Second, 4},
		{"more queueing on contended cores", sampleInterval, 0.5, time.Second, 32},
		{"held", holdTime - window, 6, 0, 32},
		{"settled", 2 * window, 6, 0, 8},
		{"within the band", 5 * window, 6.9, 0, 8},
		{"steady short queues", window, 6, 20 * time.Millisecond, 9},
	} {
		for range step.duration / sampleInterval {
			g.addSample(sampleInterval, time.Duration(step.cores*float64(sampleInterval)), step.delay)
		}
		if g.limit != step.expected {
			t.Errorf("%s: limit = %d, expected %d", step.name, g.limit, step.expected)
		}
	}
}
