package sequencer

import "time"

const (
	// A slot shrinks to the time in which fullRoundEntries arrive, which bounds the fixed cost per entry, and at most to
	// a quarter. While CPU time is scarce it waits for scarceRoundEntries. It stays sealsPerSlot times as long as a seal takes.
	fullRoundEntries   = 192
	scarceRoundEntries = 2048
	sealsPerSlot       = 4
	// A slot grows by at most the elapsed time divided by growthDivisor, for the reason of the batch period in package rpc.
	growthDivisor = 64
	// A run counts as punctual within the round interval divided by toleranceDivisor, before or after its time.
	toleranceDivisor = 8
	// A run of largeRunEntries amortizes its commit, so the shard's next one follows within largeRunDelay.
	largeRunEntries = 1024
	largeRunDelay   = 32 * time.Millisecond
)

// schedule divides the leader's monotonic time into slots, each with at most one seal. It asks all shards for their runs at
// the start of a slot, so a round costs one run per shard, and an entry waits for one timer instead of two.
type schedule struct {
	longInterval time.Duration
	// The first slot without a seal is [slotStart, slotStart+interval).
	slotStart, interval time.Duration
	dueTimes            map[uint16]time.Duration // by shard: when its next run is expected
	collectedCount      int                      // expected runs that have arrived but are not applied
	lastSealTime        time.Duration
	sealDuration        time.Duration // a moving average, of confirmation and commit
}

func newSchedule(now, interval time.Duration) schedule {
	return schedule{longInterval: interval, slotStart: now, interval: interval, dueTimes: make(map[uint16]time.Duration), lastSealTime: now}
}

// skipPastSlots moves to the slot that contains now, if that is later.
func (s *schedule) skipPastSlots(now time.Duration) {
	if now > s.slotStart {
		s.slotStart = now - (now-s.slotStart)%s.interval
	}
}

// addRun records the arrival of a run, and returns the delay before the shard's next one. The caller calls finish when the
// run is applied or has failed.
func (s *schedule) addRun(now time.Duration, shard uint16, entryCount uint64) (delay time.Duration, finish func()) {
	s.skipPastSlots(now)
	dueTime, finish := s.slotStart, func() {}
	if now >= s.slotStart-s.interval/toleranceDivisor {
		dueTime += s.interval
		if s.dueTimes[shard] == s.slotStart {
			s.collectedCount++
			finish = func() { s.collectedCount-- }
		}
	}
	s.dueTimes[shard] = dueTime
	if entryCount >= largeRunEntries {
		return min(dueTime-now, largeRunDelay), finish
	}
	return dueTime - now, finish
}

// getSealTime returns the earliest time of the next seal, unless a run arrives or is applied before.
func (s *schedule) getSealTime(now time.Duration) time.Duration {
	s.skipPastSlots(now)
	if s.collectedCount > 0 {
		return s.slotStart + s.interval/2 // Where a commit takes longer than a slot, some run is always in progress.
	}
	for _, dueTime := range s.dueTimes {
		if dueTime == s.slotStart {
			return s.slotStart + s.interval/toleranceDivisor
		}
	}
	return s.slotStart
}

// addSeal ends the slot with a seal of entryCount new entries.
func (s *schedule) addSeal(now time.Duration, entryCount uint64, isCPUScarce bool) {
	targetCount := float64(fullRoundEntries)
	if isCPUScarce {
		targetCount = scarceRoundEntries
	}
	elapsed := max(now-s.lastSealTime, s.interval)
	fillTime := time.Duration(min(float64(elapsed)*targetCount/float64(max(entryCount, 1)), float64(s.longInterval)))
	s.slotStart += s.interval
	s.interval = min(max(fillTime, sealsPerSlot*s.sealDuration, s.longInterval/4), s.longInterval, s.interval+elapsed/growthDivisor)
	s.lastSealTime = now
}

// addSealDuration records how long a seal took from its start to its commit.
func (s *schedule) addSealDuration(duration time.Duration) {
	s.sealDuration += (min(duration, s.longInterval/sealsPerSlot*2) - s.sealDuration) / 8
}
