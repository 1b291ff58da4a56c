package sequencer

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/eventloop"
)

func TestRevocationWaitsInProportionToThePreviousBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, startTime := eventloop.New(), time.Now()
		defer loop.Stop()
		var revocations revocationBatcher
		arrivals := []int{0, 11, 12, 13, 22, 23, 24, 25, 26, 27, 42, 200}
		runTimes := make(chan int64, len(arrivals))
		for _, arrival := range arrivals {
			loop.After(time.Duration(arrival)*time.Millisecond, func() {
				revocations.enqueue(loop, func() { runTimes <- time.Since(startTime).Milliseconds() })
			})
		}
		var actual []int64
		for range arrivals {
			actual = append(actual, <-runTimes)
		}
		if expected := []int64{0, 11, 21, 21, 41, 41, 41, 41, 41, 41, 91, 200}; !slices.Equal(actual, expected) {
			t.Errorf("the revocations ran after %v ms, expected %v", actual, expected)
		}
	})
}
