package rpc

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestBatchPeriodFollowsTheRateAndTheSpareCPUTime(t *testing.T) {
	for _, test := range []struct {
		rate     int
		isScarce bool
		expected time.Duration
	}{{400, false, 0}, {400, true, 0}, {1000, false, mediumPeriod}, {5000, false, shortPeriod}, {1000, true, scarcePeriod}} {
		var pacer Pacer
		for step := range 100 {
			pacer.AddRequests(time.Duration(step)*10*time.Millisecond, test.rate/100, func() bool { return test.isScarce })
		}
		if period := pacer.GetPeriod(); period != test.expected {
			t.Errorf("%d requests/s with isScarce = %v give a period of %v, expected %v", test.rate, test.isScarce, period, test.expected)
		}
	}
}

func TestBatchPeriodGrowsSlowlyAndShrinksAtOnce(t *testing.T) {
	var pacer Pacer
	var now time.Duration
	for _, step := range []struct {
		isScarce           bool
		duration, expected time.Duration
	}{
		{false, time.Second, shortPeriod}, {true, growthInterval - time.Second, shortPeriod}, {true, growthInterval, mediumPeriod},
		{true, time.Minute, scarcePeriod}, {false, rateWindow, shortPeriod},
	} {
		for end := now + step.duration; now < end; {
			now += rateWindow
			pacer.AddRequests(now, shortPeriodRate, func() bool { return step.isScarce })
		}
		if period := pacer.GetPeriod(); period != step.expected {
			t.Errorf("period at %v = %v, expected %v", now, period, step.expected)
		}
	}
}

func TestBusyStreamSendsAtMultiplesOfThePeriodUnlessFlushed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, frameTimes := newFramePacer(), make(chan time.Time, 1000)
		pacer.isCPUScarce = func() bool { return true }
		stream := newBatcher(pacer)
		go func() {
			_ = stream.run(t.Context(), func(any) error { frameTimes <- time.Now(); return nil })
		}()
		listPhases := func() (phases []time.Duration) {
			synctest.Wait()
			for len(frameTimes) > 0 {
				phases = append(phases, time.Duration((<-frameTimes).UnixNano())%scarcePeriod)
			}
			return phases
		}
		addRecords := func(count time.Duration) []time.Duration {
			for range count {
				stream.add(record{})
				time.Sleep(time.Millisecond)
			}
			return listPhases()
		}
		addRecords(15*scarcePeriod/time.Millisecond + 1)
		if phases := addRecords(3 * scarcePeriod / time.Millisecond); !slices.Equal(phases, []time.Duration{0, 0, 0}) {
			t.Errorf("phases of the frames = %v, expected three of 0", phases)
		}
		stream.add(record{})
		stream.flush()
		if phases := listPhases(); !slices.Equal(phases, []time.Duration{time.Millisecond}) {
			t.Errorf("phases of the frames after flush = %v, expected 1ms", phases)
		}
	})
}
