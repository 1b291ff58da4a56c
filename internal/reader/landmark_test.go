package reader

import (
	"testing"
	"time"
)

// TestStormReturnsWithoutAPeak adds up the expected downloads in the first second after a landmark, the busiest one.
func TestStormReturnsWithoutAPeak(t *testing.T) {
	const ordersPerSecond = 50_000
	for interval, stormDuration := range map[time.Duration]time.Duration{30 * time.Second: 30 * time.Second, time.Hour: 800 * time.Second} {
		var downloadCount float64
		var entryCount uint64
		for delay := stormDuration; delay > 0; delay -= time.Second {
			entryCount += ordersPerSecond
			downloadCount += ordersPerSecond / (1 + computeLandmarkJitter(delay, interval, entryCount).Seconds())
		}
		if downloadCount > 2*ordersPerSecond {
			t.Errorf("interval %v: %.0f downloads in one second, expected at most twice the order rate", interval, downloadCount)
		}
	}
}

func TestFewSubscribersReturnRightAfterADueLandmark(t *testing.T) {
	if jitter := computeLandmarkJitter(0, time.Hour, 10); jitter > time.Second {
		t.Errorf("jitter is %v, expected at most 1s", jitter)
	}
}
