package activity

import (
	"testing"
	"time"
)

func TestMergedQuantilesAreWithinOneBucket(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	var first, second Recorder
	for range 98 {
		first.Record(start, 400*time.Millisecond)
	}
	second.Record(start.Add(time.Second), 8*time.Second)
	second.Record(start.Add(time.Second), 8*time.Second)
	second.Record(start.Add(IntervalSeconds*time.Second), time.Second) // Its interval is incomplete.

	merged := MergeReports([]*Report{first.buildReport(), second.buildReport()}, start.Add(IntervalSeconds*time.Second))
	latest := merged[IntervalCount-1]
	if count := latest.CountCertificates(); count != 100 {
		t.Errorf("the latest interval has %d certificates, expected 100", count)
	}
	for quantile, expected := range map[float64]time.Duration{0.5: 400 * time.Millisecond, 0.99: 8 * time.Second} {
		if actual := latest.EstimateQuantile(quantile); float64(max(actual, expected)) > bucketRatio*float64(min(actual, expected)) {
			t.Errorf("quantile %v is %v, expected %v within one bucket", quantile, actual, expected)
		}
	}
	if actual := merged[0].EstimateQuantile(0.5); actual != 0 {
		t.Errorf("the median of an empty interval is %v, expected 0", actual)
	}
}

func TestRecorderKeepsOnlyRecentIntervals(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	var recorder Recorder
	for range 3 * IntervalCount {
		now = now.Add(IntervalSeconds * time.Second)
		recorder.Record(now, -time.Second) // A frontend whose clock is ahead created the order.
		recorder.Record(now, 24*time.Hour)
	}
	reports := []*Report{recorder.buildReport()}
	for delay, expected := range map[time.Duration]uint64{0: 2, time.Hour: 0} {
		for _, interval := range MergeReports(reports, now.Add(delay)) {
			if count := interval.CountCertificates(); count != expected {
				t.Fatalf("after %v, interval %d has %d certificates, expected %d", delay, interval.Number, count, expected)
			}
		}
	}
}
