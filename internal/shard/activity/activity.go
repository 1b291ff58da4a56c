// Package activity counts the certificates that a shard replica issued as the leader in the last ten minutes, by
// latency, for the plots of the status page. It has no timer and a fixed size, so it costs one increment
// per certificate.
package activity

import (
	"math"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/rpc"
)

const (
	// IntervalSeconds is the length of an interval, and IntervalCount the number of complete ones that are kept.
	IntervalSeconds = 5
	IntervalCount   = 120

	// Bucket i counts latencies up to firstBound * bucketRatio^i. The last, at 152 s, also counts all longer ones.
	bucketRatio = 1.15
	firstBound  = 10 * time.Millisecond
)

// Fetch returns the intervals in which a replica issued a certificate.
var Fetch = rpc.NewMethod[rpc.Empty, Report](590, "shard.FetchActivity", rpc.ListStatusRoles()...)

// getIntervalNumber returns the number of the interval that contains now.
func getIntervalNumber(now time.Time) int64 { return now.Unix() / IntervalSeconds }

// Recorder is safe for concurrent use.
type Recorder struct {
	startTime time.Time

	mutex sync.Mutex
	// intervals[n % len] is interval n, or an older one. The additional element is the incomplete interval.
	intervals [IntervalCount + 1]Interval
}

// NewRecorder returns a recorder that knows nothing about the time before now.
func NewRecorder(now time.Time) *Recorder { return &Recorder{startTime: now} }

// Record counts a certificate that was issued at now, latency after its order was created.
func (r *Recorder) Record(now time.Time, latency time.Duration) {
	bucket := int(math.Ceil(math.Log(float64(max(latency, firstBound))/float64(firstBound)) / math.Log(bucketRatio)))
	number := getIntervalNumber(now)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	interval := &r.intervals[number%int64(len(r.intervals))]
	if interval.Number != number {
		*interval = Interval{Number: number}
	}
	interval.Counts[min(bucket, bucketCount-1)]++
}

// Serve handles Fetch on mux.
func (r *Recorder) Serve(mux *rpc.Mux) {
	Fetch.Handle(mux, func(_ *rpc.Empty, reply func(*Report, error)) { reply(r.buildReport(), nil) })
}

func (r *Recorder) buildReport() *Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := &Report{FirstComplete: getIntervalNumber(r.startTime) + 1}
	for i := range r.intervals {
		if r.intervals[i].Number != 0 {
			report.Intervals = append(report.Intervals, r.intervals[i])
		}
	}
	return report
}

// MergeReports returns the IntervalCount complete intervals before now, oldest first, with the sums of all reports.
func MergeReports(reports []*Report, now time.Time) []Interval {
	first := getIntervalNumber(now) - IntervalCount
	merged := make([]Interval, IntervalCount)
	for i := range merged {
		merged[i].Number = first + int64(i)
	}
	for _, report := range reports {
		for _, interval := range report.Intervals {
			if offset := interval.Number - first; offset >= 0 && offset < IntervalCount {
				for bucket, count := range interval.Counts {
					merged[offset].Counts[bucket] += count
				}
			}
		}
	}
	return merged
}

// CountCertificates returns the number of certificates that were issued in the interval.
func (i *Interval) CountCertificates() (total uint64) {
	for _, count := range i.Counts {
		total += uint64(count)
	}
	return total
}

// EstimateQuantile interpolates a quantile of the latency within its bucket. It returns 0 for an empty interval.
func (i *Interval) EstimateQuantile(quantile float64) time.Duration {
	remaining := quantile * float64(i.CountCertificates())
	for bucket, count := range i.Counts {
		if remaining -= float64(count); count > 0 && remaining <= 0 {
			return time.Duration(float64(firstBound) * math.Pow(bucketRatio, float64(bucket)+remaining/float64(count)))
		}
	}
	return 0
}
