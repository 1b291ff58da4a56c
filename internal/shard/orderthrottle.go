package shard

import "time"

const (
	// targetDrainTime is the time in which a log that is the bottleneck should be able to certify a shard's backlog. It rises to
	// targetRoundCount rounds if those do not get shorter with fewer entries.
	targetDrainTime, targetRoundCount = 6 * time.Second, 3
	// A sample lasts from one certification to the first after minSampleTime.
	minSampleTime = 500 * time.Millisecond
	// Throttling starts once the backlog has exceeded its target and not shrunk for minExcessTime without an outage. That
	// outlasts the slow start of a new sequencer leader.
	minExcessTime = 5 * time.Second
	// Under a severe overload each round is several times as long as the last. So it also starts within a round, once an entry has
	// waited for maxBusyWait, if the last sample had severeLoadFactor times as many new entries as certified ones.
	maxBusyWait, severeLoadFactor = 4 * time.Second, 1.5
	// minThrottledBacklog is the size below which a backlog is too small to start it.
	minThrottledBacklog = 128
	// The rate of new orders is that of the log, times a factor within these bounds.
	minRateFactor, maxRateFactor = 0.25, 2
)

// orderThrottle admits new orders at about the rate of certification while a log advances, but more slowly than entries arrive
// (journal/log-backpressure.md). It never starts during an outage, after which a log with spare capacity catches up by itself.
// All times are monotonic.
type orderThrottle struct {
	// The current sample has started at sampleTime with these counts. previous describes the one before.
	sampleTime                       time.Duration
	sampleFinalized, sampleCertified uint64
	previous                         certificationSample
	// logRate is the rate of certification in the last two samples.
	logRate float64
	// outageTime is when the sequencer was last unreachable, or unable to certify.
	outageTime time.Duration
	// Since excessTime, unless that is 0, the backlog has exceeded its target and excessLength.
	excessTime   time.Duration
	excessLength uint64
	// fixedRoundTime is the duration of a sample that throttling has failed to shorten, or 0.
	fixedRoundTime time.Duration

	// rate is in orders per second, and 0 without throttling. credit is what it had left at creditTime.
	rate, credit float64
	creditTime   time.Duration
	hasRejected  bool // in the current sample
}

type certificationSample struct {
	entryCount, finalizedCount float64
	duration                   time.Duration
}

// recordCertification is called when the certified count of a backlog has risen.
func (t *orderThrottle) recordCertification(finalized, certified uint64, now time.Duration) {
	length := finalized - certified
	switch {
	case t.sampleTime == 0 || certified <= t.sampleCertified:
	case now-t.sampleTime < minSampleTime:
		return
	default:
		t.refillCredit(now)
		t.finishSample(certificationSample{float64(certified - t.sampleCertified), float64(finalized) - float64(t.sampleFinalized), now - t.sampleTime}, length, now)
	}
	t.sampleTime = now
	t.sampleFinalized = finalized
	t.sampleCertified = certified
	t.hasRejected = false
}

// finishSample takes the length of the backlog at the end of sample.
func (t *orderThrottle) finishSample(sample certificationSample, length uint64, now time.Duration) {
	t.fixedRoundTime = min(t.fixedRoundTime, 2*sample.duration)
	if t.rate > 0 && sample.entryCount < 0.7*t.previous.entryCount && sample.duration > t.previous.duration*9/10 {
		t.fixedRoundTime = min(sample.duration, t.previous.duration)
	}
	// Overlapping rounds make large and small samples alternate.
	t.logRate = (sample.entryCount + t.previous.entryCount) / (sample.duration + t.previous.duration).Seconds()
	t.previous = sample
	factor := t.computeFactor(length)
	switch {
	case factor >= 1 || length < minThrottledBacklog:
		t.excessTime = 0
	case t.excessTime == 0 || length <= t.excessLength:
		t.excessTime = now
		t.excessLength = length
	}
	switch {
	case factor >= maxRateFactor && !t.hasRejected:
		t.rate = 0
	case factor >= maxRateFactor && t.rate > 0: // The log is no bottleneck, so logRate only shows how many admitted orders are finalized.
		t.rate = maxRateFactor * max(t.rate, t.logRate)
	case t.rate > 0 || t.excessTime != 0 && now-max(t.excessTime, t.outageTime) >= minExcessTime:
		t.setRate(factor)
	}
}

// computeFactor returns the target of the backlog divided by its length.
func (t *orderThrottle) computeFactor(length uint64) float64 {
	return t.logRate * max(targetDrainTime, targetRoundCount*t.fixedRoundTime).Seconds() / float64(length+1)
}

func (t *orderThrottle) setRate(factor float64) {
	t.rate = max(t.logRate*min(max(factor, minRateFactor), maxRateFactor), 1)
}

func (t *orderThrottle) recordOutage(outageTime time.Duration) {
	t.outageTime = max(t.outageTime, outageTime)
}

// checkRound starts throttling before the current round ends. The first of the backlog's entries was finalized at oldestTime,
// and the sequencer has just reported that its links have been saturated for busyTime.
func (t *orderThrottle) checkRound(length uint64, oldestTime, busyTime, now time.Duration) {
	busyStart := max(t.outageTime, now-busyTime)
	isBusy := oldestTime > busyStart && now-oldestTime >= maxBusyWait
	isSevere := t.previous.finalizedCount > severeLoadFactor*t.previous.entryCount && t.sampleTime-t.previous.duration > busyStart
	if factor := t.computeFactor(length); t.rate == 0 && isBusy && isSevere && factor < 1 && length >= minThrottledBacklog {
		t.refillCredit(now)
		t.setRate(factor)
	}
}

func (t *orderThrottle) refillCredit(now time.Duration) {
	t.credit = min(t.credit+t.rate*(now-t.creditTime).Seconds(), 1+t.rate*minSampleTime.Seconds())
	t.creditTime = now
}

// admitOrder reports whether a new order may be stored. If it is, countOrder must follow.
func (t *orderThrottle) admitOrder(backlogLength uint64, now time.Duration) bool {
	if backlogLength == 0 { // No further sample may come.
		t.rate = 0
	}
	t.refillCredit(now)
	isAdmitted := t.rate == 0 || t.credit >= 1
	t.hasRejected = t.hasRejected || !isAdmitted
	return isAdmitted
}

func (t *orderThrottle) countOrder() { t.credit = max(t.credit-1, 0) }
