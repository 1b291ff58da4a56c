package sequencer

import "time"

const (
	// maxIntervalFactor times Limits.RoundInterval is the longest slot.
	maxIntervalFactor = 10
	// entriesPerRound is the number of entries that pay for one round. It trades latency for CPU time (journal/pipelined-rounds.md).
	entriesPerRound = 400
	// Frontends with a longer batch period than basePeriod have made that trade too, because their orders wait for distant sites
	// or for the CPU. Their entries pay proportionally less.
	basePeriod = 10 * time.Millisecond
	// maxEntryCredit is the number of entries that get the shortest slots after an idle period.
	maxEntryCredit = 120
	// creditPerSlot is the credit that accrues in one longest slot. It is the rate of a client that awaits each certificate.
	creditPerSlot = 2
	// maxSlotEntries take a slow replica about 25 ms to decode, replicate and apply.
	maxSlotEntries = 2500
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
	// batchPeriod is the shortest of the runs since slotTime, or of the last slot with entries.
	batchPeriod time.Duration
}

func (b *roundBudget) countRun(entryCount uint64, batchPeriod time.Duration) {
	if b.entryCount == 0 || batchPeriod < b.batchPeriod {
		b.batchPeriod = batchPeriod
	}
	b.entryCount += entryCount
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
		roundRate := 1/maxSeconds + b.entryRate/entriesPerRound*basePeriod.Seconds()/max(b.batchPeriod, basePeriod).Seconds()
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
	awaitedShards   map[uint16]bool
	collectedRuns   []scheduledRun
	cancelTimer     func()
	cancelSealTimer func() // of requestEarlySeal
	// proposedSlotCount is the number of slots whose runs are proposed but not applied.
	proposedSlotCount int
	isSealDue         bool

	// sealTime is when the last seal began, until it is signed. storeTime is when a quorum last stored a round.
	sealTime  *time.Duration
	storeTime time.Duration
	// sealDurations run from the start of a seal to its signature. uploadDurations end when a quorum has stored the round,
	// and start when it was signed and the previous one was stored.
	sealDurations, uploadDurations recentDurations
}

// recentDurations are the last three durations of a stage.
type recentDurations [3]time.Duration

func (r *recentDurations) add(duration time.Duration) { *r = recentDurations{r[1], r[2], duration} }

// getMedian ignores a single outlier, and is 0 before the second duration.
func (r *recentDurations) getMedian() time.Duration {
	return max(min(r[0], r[1]), min(max(r[0], r[1]), r[2]))
}

// scheduledRun is a run that the leader has admitted.
type scheduledRun struct {
	propose func(done func()) // calls done when the run is applied or has failed
	fail    func(error)       // replaces propose if the leadership ends first
}

func newRunScheduler(l *leadership) *runScheduler {
	return &runScheduler{
		leadership: l, dueTimes: make(map[uint16]time.Duration), nextSlotTime: l.startTime, cancelTimer: func() {}, cancelSealTimer: func() {},
		budget: roundBudget{minInterval: l.config.Limits.RoundInterval, credit: maxEntryCredit, slotTime: l.startTime},
	}
}

func (s *runScheduler) getTolerance() time.Duration { return s.budget.minInterval / toleranceDivisor }

// scheduleRun records the arrival of a run of shard, and returns the time until its next one is due. The caller
// then calls addRun.
func (s *runScheduler) scheduleRun(shard uint16, entryCount uint64, batchPeriod time.Duration) (nextRunDelay time.Duration) {
	now := s.loop.Monotonic()
	if now >= s.nextSlotTime-s.getTolerance() {
		s.openSlot()
	}
	s.budget.countRun(entryCount, batchPeriod)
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
	s.nextSlotTime = max(s.nextSlotTime, now) + max(s.budget.startSlot(now), s.getMirrorInterval())
	s.setTimer(max(collectionTime, 0), s.closeSlot)
}

// getMirrorInterval returns the slot that the mirrors permit. Runs that arrive before a seal is possible would only wait, unless
// they are so large that replicating them in the meantime saves time.
func (s *runScheduler) getMirrorInterval() time.Duration {
	duration := max(s.sealDurations.getMedian(), s.uploadDurations.getMedian())
	interval := min(duration+duration/8, maxIntervalFactor*s.budget.minInterval) // The margin lets a late round catch up with the slots.
	return interval / time.Duration(1+s.estimateEntryCount(interval)/maxSlotEntries)
}

// estimateEntryCount returns the number of entries that arrive within duration.
func (s *runScheduler) estimateEntryCount(duration time.Duration) uint64 {
	return uint64(s.budget.entryRate * duration.Seconds())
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

// recordSigned is called when the last seal is signed.
func (s *runScheduler) recordSigned() {
	if s.sealTime != nil {
		duration := s.loop.Monotonic() - *s.sealTime
		s.sealDurations.add(duration)
		s.metrics.sealSeconds.Observe(duration.Seconds())
		s.sealTime = nil
	}
}

// recordStored is called when a quorum has stored a round.
func (s *runScheduler) recordStored(stored *round) {
	now := s.loop.Monotonic()
	duration := now - max(stored.startTime, s.storeTime)
	s.uploadDurations.add(duration)
	s.metrics.uploadSeconds.Observe(duration.Seconds())
	s.storeTime = now
}

// requestEarlySeal reports whether a seal that starts now would be signed no sooner than a quorum is expected to store uploading.
// If that is only a matter of time, the leader advances again then.
func (s *runScheduler) requestEarlySeal(uploading *round) (isDue bool) {
	uploadDuration := s.uploadDurations.getMedian()
	if uploadDuration < s.getTolerance() {
		return false // The mirrors are near, and the upload is late.
	}
	delay := max(uploading.startTime, s.storeTime) + uploadDuration - s.sealDurations.getMedian() - s.loop.Monotonic()
	if delay > 0 {
		s.cancelSealTimer()
		s.cancelSealTimer = s.After(delay, s.postChange)
	}
	return delay <= 0
}

// setTimer replaces the timer of the slots.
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
