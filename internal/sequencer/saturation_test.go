package sequencer

import (
	"testing"
	"time"
)

func TestLinkSaturationExcludesProbesAndStalls(t *testing.T) {
	var saturation linkSaturation
	now := time.Hour
	recordSamples := func(isSaturated bool, duration, expected time.Duration) {
		t.Helper()
		const step = 100 * time.Millisecond
		for range duration / step {
			now += step
			saturation.recordSample(isSaturated, now)
		}
		if actual := saturation.getDuration(); actual != expected {
			t.Errorf("after %v with isSaturated=%v, the duration is %v, expected %v", duration, isSaturated, actual, expected)
		}
	}
	for range 10 { // Probes of distant mirrors.
		recordSamples(false, 200*time.Millisecond, 0)
		recordSamples(true, 300*time.Millisecond, 0)
	}
	recordSamples(false, 5*time.Second, 0) // A stall.
	recordSamples(true, 2*time.Second, minSaturationTime+2*time.Second)
	recordSamples(false, time.Second, 0) // The gap between two rounds.
	recordSamples(true, 2*time.Second, minSaturationTime+5*time.Second)
}
