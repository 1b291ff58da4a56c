package eventloop

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyABlockedLoopIsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := New()
		defer loop.Stop()
		reports := make(chan bool, 100)
		go loop.WatchStalls(t.Context(), func(stalled bool) { reports <- stalled })
		checkAfter := func(delay time.Duration, state string, expected ...bool) {
			time.Sleep(delay)
			var actual []bool
			for len(reports) > 0 {
				actual = append(actual, <-reports)
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("%s loop: reports = %v, expected %v", state, actual, expected)
			}
		}
		checkAfter(5*time.Second, "idle")
		for range 10 {
			loop.Post(func() { time.Sleep(500 * time.Millisecond) })
		}
		checkAfter(6*time.Second, "busy")
		loop.Post(func() { time.Sleep(5 * time.Second) })
		checkAfter(1250*time.Millisecond, "blocked", true)
		checkAfter(4*time.Second, "resumed", false)
	})
}
