package sequencer

import (
	"testing"
	"time"
)

const testInterval = 256 * time.Millisecond

func TestSealFollowsTheRunsOfAllActiveShards(t *testing.T) {
	s := newSchedule(0, testInterval)
	checkSealTime := func(situation string, now, expected time.Duration) {
		t.Helper()
		if sealTime := s.getSealTime(now); sealTime != expected {
			t.Fatalf("%s: the seal time is %v, expected %v", situation, sealTime, expected)
		}
	}
	addRun := func(now time.Duration, shard uint16, expectedTime time.Duration) (finish func()) {
		t.Helper()
		delay, finish := s.addRun(now, shard, 1)
		if now+delay != expectedTime {
			t.Fatalf("after a run at %v, shard %d is asked for the next at %v, expected %v", now, shard, now+delay, expectedTime)
		}
		return finish
	}
	const first, second = 10 * testInterval, 11 * testInterval
	addRun(first+time.Millisecond, 1, second)()
	checkSealTime("after an idle period", first+time.Millisecond, first)
	s.addSeal(first+time.Millisecond, 1, false)
	addRun(first+testInterval/2, 2, second)()

	finish := addRun(second-time.Millisecond, 1, second+testInterval)
	checkSealTime("during the commit of a run", second, second+testInterval/2)
	finish()
	checkSealTime("without the run of shard 2", second, second+testInterval/toleranceDivisor)
	addRun(second+time.Millisecond, 2, second+testInterval)()
	checkSealTime("with both runs", second+time.Millisecond, second)
}

func TestRoundRateFollowsTheEntryRateTheDurationOfSealsAndSpareCPUTime(t *testing.T) {
	const duration = 100 * testInterval
	s, now := newSchedule(0, testInterval), time.Duration(0)
	for _, step := range []struct {
		entryRate, sealMilliseconds int
		isCPUScarce                 bool
		expectedCount               int
	}{
		{70, 4, false, 100}, {1500, 4, false, 200}, {100_000, 4, false, 400}, {100_000, 32, false, 200}, {5000, 4, true, 100}, {16_000, 4, true, 200},
	} {
		countSeals := func() (sealCount int) {
			for end := now + duration; now < end; sealCount++ {
				previous, previousInterval := now, s.interval
				now = s.getSealTime(now)
				s.addSealDuration(time.Duration(step.sealMilliseconds) * time.Millisecond)
				s.addSeal(now, uint64(float64(step.entryRate)*(now-previous).Seconds()), step.isCPUScarce)
				if s.interval > previousInterval*21/20 {
					t.Fatalf("a slot of %v followed one of %v, expected at most 5%% more", s.interval, previousInterval)
				}
			}
			return sealCount
		}
		countSeals() // The interval settles.
		sealCount := countSeals()
		if sealCount < step.expectedCount-3 || sealCount > step.expectedCount+3 {
			t.Errorf("%d entries/s gave %d seals in %v, expected %d", step.entryRate, sealCount, duration, step.expectedCount)
		}
	}
}
