package shard

import "time"

const (
	// targetDrainTime is the time in which a log that is the bottleneck should be able to certify a shard's backlog.
	targetDrainTime = 3 * time.Second
	// The target is at least targetSampleCount samples, so that a log with long rounds is not taken for an overloaded one.
	targetSampleCount = 3
	// A sample lasts from one certification to the first after minSampleTime.
	minSampleTime = 500 * time.Millisecond
	// Throttling starts after minGrowthCount samples in a row in which the backlog has grown. An outage or a failover is only one.
	minGrowthCount = 3
	// minThrottledBacklog is the size below which a backlog is too small to measure a rate.
	minThrottledBacklog = 256
	// minCreditPerEntry is the share of the log's rate that new orders get however long the backlog is.
	minCreditPerEntry = 0.25
)

// orderThrottle admits new orders at about the rate of certification while a log advances, but more slowly than entries arrive
// (journal/log-backpressure.md). It never starts during an outage, after which a log with spare capacity catches up by itself.
type orderThrottle struct {
	// The monotonic time and the counts at the start of the current sample.
	sampleTime                    time.Duration
	sampleCertified, sampleLength uint64
	growthCount                   int

	// creditPerEntry is the number of new orders for each certified entry, or 0 without throttling.
	creditPerEntry    float64
	credit, maxCredit float64
	certified         uint64 // at the last certification
}

// recordCertification is called when the certified count of a backlog has risen.
func (t *orderThrottle) recordCertification(finalized, certified uint64, now time.Duration) {
	length, sampleDuration := finalized-certified, now-t.sampleTime
	switch {
	case length < minThrottledBacklog || certified <= t.sampleCertified || t.sampleTime == 0:
		*t = orderThrottle{sampleTime: now, sampleCertified: certified, sampleLength: length, certified: certified}
		return
	case sampleDuration >= minSampleTime:
		if t.growthCount++; length <= t.sampleLength {
			t.growthCount = 0
		}
		entryCount := float64(certified - t.sampleCertified)
		targetLength := entryCount * max(float64(targetDrainTime)/float64(sampleDuration), targetSampleCount)
		switch ratio := targetLength / float64(length); {
		case ratio >= 2:
			t.creditPerEntry = 0
		case t.creditPerEntry > 0 || ratio < 1 && t.growthCount >= minGrowthCount:
			t.creditPerEntry = max(ratio, minCreditPerEntry)
		}
		t.maxCredit = max(2*entryCount*t.creditPerEntry, 1)
		t.sampleTime, t.sampleCertified, t.sampleLength = now, certified, length
	}
	t.credit = min(t.credit+float64(certified-t.certified)*t.creditPerEntry, t.maxCredit)
	t.certified = certified
}

func (t *orderThrottle) hasCredit() bool { return t.creditPerEntry == 0 || t.credit >= 1 }

func (t *orderThrottle) countOrder() { t.credit = max(t.credit-1, 0) }
