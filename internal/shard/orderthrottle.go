package shard

import "time"

const (
	// targetDrainTime is the time in which a log that is the bottleneck should be able to certify a shard's backlog. It rises to
	// targetRoundCount rounds if those do not get shorter with fewer entries.
	targetDrainTime, targetRoundCount = 6 * time.Second, 3
	// A sample lasts from one certification to the first after minSampleTime.
	minSampleTime = 500 * time.Millisecond
	// Throttling starts once the backlog has grown in every sample for minGrowthTime, after a first such sample, which may be an outage.
	minGrowthTime = 1500 * time.Millisecond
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
	sampleTime                    time.Duration
	sampleCertified, sampleLength uint64
	previous                      certificationSample
	// growthTime is the end of the first of the latest samples in which the backlog has grown, or 0.
	growthTime time.Duration
	// fixedRoundTime is the duration of a sample that throttling has failed to shorten, or 0.
	fixedRoundTime time.Duration

	// rate is in orders per second, and 0 without throttling. credit is what it had left at creditTime.
	rate, credit float64
	creditTime   time.Duration
	hasRejected  bool // in the current sample
}

type certificationSample struct {
	entryCount float64
	duration   time.Duration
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
		t.finishSample(certificationSample{float64(certified - t.sampleCertified), now - t.sampleTime}, length, now)
	}
	t.sampleTime, t.sampleCertified, t.sampleLength, t.hasRejected = now, certified, length, false
}

// finishSample takes the length of the backlog at the end of sample.
func (t *orderThrottle) finishSample(sample certificationSample, length uint64, now time.Duration) {
	switch {
	case length <= t.sampleLength || length < minThrottledBacklog:
		t.growthTime = 0
	case t.growthTime == 0:
		t.growthTime = now
	}
	t.fixedRoundTime = min(t.fixedRoundTime, 2*sample.duration)
	if t.rate > 0 && sample.entryCount < 0.7*t.previous.entryCount && sample.duration > t.previous.duration*9/10 {
		t.fixedRoundTime = min(sample.duration, t.previous.duration)
	}
	// Overlapping rounds make large and small samples alternate.
	logRate := (sample.entryCount + t.previous.entryCount) / (sample.duration + t.previous.duration).Seconds()
	t.previous = sample
	factor := logRate * max(targetDrainTime, targetRoundCount*t.fixedRoundTime).Seconds() / float64(length+1)
	switch {
	case factor >= maxRateFactor && !t.hasRejected:
		t.rate = 0
	case t.rate > 0 || factor < 1 && t.growthTime != 0 && now-t.growthTime >= minGrowthTime:
		t.rate = max(logRate*min(max(factor, minRateFactor), maxRateFactor), 1)
	}
}

func (t *orderThrottle) refillCredit(now time.Duration) {
	t.credit = min(t.credit+t.rate*(now-t.creditTime).Seconds(), 1+t.rate*minSampleTime.Seconds())
	t.creditTime = now
}

// admitOrder reports whether a new order may be stored. If it is, countOrder must follow.
func (t *orderThrottle) admitOrder(now time.Duration) bool {
	t.refillCredit(now)
	isAdmitted := t.rate == 0 || t.credit >= 1
	t.hasRejected = t.hasRejected || !isAdmitted
	return isAdmitted
}

func (t *orderThrottle) countOrder() { t.credit = max(t.credit-1, 0) }
