package sequencer

import "time"

const (
	// maxIntervalFactor times Limits.RoundInterval is the longest slot.
	maxIntervalFactor = 10
	// entriesPerRound is the number of entries that pay for one round. It trades latency for CPU time (journal/pipelined-rounds.md).
	entriesPerRound = 400
	// maxEntryCredit is the number of entries that get the shortest slots after an idle period.
	maxEntryCredit = 120
	// creditPerSlot is the credit that accrues in one longest slot. It is the rate of a client that awaits each certificate.
	creditPerSlot = 2
	// toleranceDivisor divides Limits.RoundInterval into the time by which a run may miss its slot, in either direction.
	toleranceDivisor = 3
)

// roundBudget chooses the length of each slot. A round has a fixed cost, in CPU time and in its batch record, so a
// sustained load gets one round for each longest slot, and one more for every entriesPerRound entries. Credit accrues
// with time, and every entry uses one unit. While some remains, slots are the shortest. So occasional orders are certified at
// once, a low sustained load gets long rounds, and a storm gets short ones.
type roundBudget struct {
	minInterval time.Duration
	credit      float64 // in entries, up to maxEntryCredit
	entryRate   float64 // per second; it rises at once, and falls over about one longest slot
	slotTime    time.Duration
	// lastIntervals are the last two results of startSlot. The runs that arrive at slotTime have the entries of the earlier one.
	lastIntervals [2]time.Duration
	entryCount    uint64 // since slotTime
}

// startSlot returns the length of a slot that starts at now.
func (b *roundBudget) startSlot(now time.Duration) time.Duration {
	maxSeconds, elapsedSeconds := (maxIntervalFactor * b.minInterval).Seconds(), (now - b.slotTime).Seconds()
	averageRate := (b.entryRate*maxSeconds + float64(b.entryCount)) / (maxSeconds + elapsedSeconds)
	b.entryRate = max(averageRate, float64(b.entryCount)/max(elapsedSeconds, b.lastIntervals[0].Seconds(), b.minInterval.Seconds()))
	b.credit = max(min(b.credit+creditPerSlot*elapsedSeconds/maxSeconds, maxEntryCredit)-float64(b.entryCount), 0)
	b.slotTime, b.entryCount = now, 0
	interval := b.minInterval
	if b.credit < 1 {
		roundRate := 1/maxSeconds + b.entryRate/entriesPerRound
		interval = max(time.Duration(float64(time.Second)/roundRate), b.minInterval)
	}
	b.lastIntervals = [2]time.Duration{b.lastIntervals[1], interval}
	return interval
}

// runScheduler divides the leader's monotonic time into slots, each of which permits one seal.
//
// The reply to a run tells its shard when the next slot starts, and the shard times its next run to arrive then. The
// scheduler delays the runs of a slot until the last expected one has arrived, and proposes them together. The seal is due
// when they are applied. So a round costs one Raft entry for the runs of all shards, and an entry waits for one timer
// instead of one in the shard and another in the sequencer.
//
// Nothing depends on a shard's punctuality. A run between two slots is proposed at once, and the next slot seals it. If no
// run arrives for a slot, that slot starts with the next run.
type runScheduler struct {
	*leadership
	budget       roundBudget
	nextSlotTime time.Duration
	dueTimes     map[uint16]time.Duration // by shard: the slot that the last reply has named

	// awaitedShards is not nil while a slot collects runs.
	awaitedShards map[uint16]bool
	collectedRuns []scheduledRun
	cancelTimer   func()
	// proposedSlotCount is the number of slots whose runs are proposed but not applied.
	proposedSlotCount int
	isSealDue         bool

	// sealTime is when the last seal began, until a quorum has stored its round. storeDurations has that time of the last two rounds.
	sealTime       *time.Duration
	storeDurations [2]time.Duration
}

// scheduledRun is a run that the leader has admitted.
type scheduledRun struct {
	propose func(done func()) // calls done when the run is applied or has failed
	fail    func(error)       // replaces propose if the leadership ends first
}

func newRunScheduler(l *leadership) *runScheduler {
	return &runScheduler{
		leadership: l, dueTimes: make(map[uint16]time.Duration), nextSlotTime: l.startTime, cancelTimer: func() {},
		budget: roundBudget{minInterval: l.config.Limits.RoundInterval, credit: maxEntryCredit, slotTime: l.startTime},
	}
}

func (s *runScheduler) getTolerance() time.Duration { return s.budget.minInterval / toleranceDivisor }

// scheduleRun records the arrival of a run of shard, and returns the time until its next one is due. The caller
// then calls addRun.
func (s *runScheduler) scheduleRun(shard uint16, entryCount uint64) (nextRunDelay time.Duration) {
	now := s.loop.Monotonic()
	if now >= s.nextSlotTime-s.getTolerance() {
		s.openSlot()
	}
	s.budget.entryCount += entryCount
	delete(s.awaitedShards, shard)
	s.dueTimes[shard] = s.nextSlotTime
	return s.nextSlotTime - now
}

// addRun proposes run, either at once or with the other runs of its slot.
func (s *runScheduler) addRun(run scheduledRun) {
	if s.awaitedShards == nil {
		run.propose(func() {})
		return
	}
	s.collectedRuns = append(s.collectedRuns, run)
	if len(s.awaitedShards) == 0 {
		s.closeSlot()
	}
}

// openSlot starts to collect the runs that are due at nextSlotTime.
func (s *runScheduler) openSlot() {
	if s.awaitedShards != nil {
		s.closeSlot()
	}
	now := s.loop.Monotonic()
	collectionTime := s.nextSlotTime + s.getTolerance() - now
	s.awaitedShards, s.isSealDue = make(map[uint16]bool), false
	for shard, dueTime := range s.dueTimes {
		if dueTime == s.nextSlotTime && collectionTime > 0 {
			s.awaitedShards[shard] = true
		}
	}
	// Runs that arrive before the mirrors permit a seal would only wait. The margin lets a late round catch up with the slots.
	storeDuration := min(s.storeDurations[0], s.storeDurations[1])
	mirrorInterval := min(storeDuration+storeDuration/8, maxIntervalFactor*s.budget.minInterval)
	s.nextSlotTime = max(s.nextSlotTime, now) + max(s.budget.startSlot(now), mirrorInterval)
	s.setTimer(max(collectionTime, 0), s.closeSlot)
}

// closeSlot proposes the collected runs.
func (s *runScheduler) closeSlot() {
	runs := s.collectedRuns
	s.awaitedShards, s.collectedRuns = nil, nil
	s.cancelTimer()
	s.proposedSlotCount++
	pendingCount := len(runs) + 1
	countResult := func() {
		pendingCount--
		if pendingCount == 0 {
			s.proposedSlotCount--
			s.isSealDue = true
			s.postChange()
		}
	}
	for _, run := range runs {
		run.propose(countResult)
	}
	countResult()
}

// requestSeal reports whether a seal is due. If not, the leader advances again when one is.
func (s *runScheduler) requestSeal() (isDue bool) {
	if !s.isSealDue && s.awaitedShards == nil && s.proposedSlotCount == 0 {
		s.setTimer(max(s.nextSlotTime-s.loop.Monotonic(), 0), s.openSlot)
	}
	return s.isSealDue
}

// recordSeal uses up the permission of the last slot.
func (s *runScheduler) recordSeal() {
	s.isSealDue = false
	s.sealTime = new(s.loop.Monotonic())
}

// recordStored is called when a quorum has stored the round of the last seal.
func (s *runScheduler) recordStored() {
	if s.sealTime != nil {
		s.storeDurations = [2]time.Duration{s.storeDurations[1], s.loop.Monotonic() - *s.sealTime}
		s.sealTime = nil
	}
}

// setTimer replaces the scheduler's only timer.
func (s *runScheduler) setTimer(delay time.Duration, callback func()) {
	s.cancelTimer()
	s.cancelTimer = s.After(delay, callback)
}

func (s *runScheduler) stop() {
	for _, run := range s.collectedRuns {
		run.fail(s.newNotLeaderError())
	}
	s.collectedRuns = nil
}
