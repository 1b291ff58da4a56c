package load

import (
	"maps"
	"math"
	"slices"
	"time"
)

const bucketGrowth = 1.01

// Histogram counts latencies. Bucket n counts those above bucketGrowth^(n-1) and up to bucketGrowth^n
// milliseconds, so a quantile is at most 1% too high, and histograms merge exactly.
type Histogram map[int]int64

// AddLatency counts one latency.
func (h Histogram) AddLatency(latency time.Duration) {
	h[int(math.Ceil(math.Log(max(latency.Seconds()*1000, 1))/math.Log(bucketGrowth)))]++
}

// ComputeQuantile returns, in seconds, the quantile of the latencies and of missCount infinite ones.
// It returns nil if that is infinite or if there are no values.
func (h Histogram) ComputeQuantile(quantile float64, missCount int64) *float64 {
	remaining := int64(math.Ceil(quantile * float64(sumValues(h)+missCount)))
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		if remaining -= h[bucket]; remaining <= 0 {
			return new(math.Pow(bucketGrowth, float64(bucket)) / 1000)
		}
	}
	return nil
}

func sumValues[K comparable](counts map[K]int64) int64 {
	var sum int64
	for _, count := range counts {
		sum += count
	}
	return sum
}

func addCounts[K comparable](sums, counts map[K]int64) {
	for key, count := range counts {
		sums[key] += count
	}
}

// SelectQuantile returns the nearest-rank quantile of sorted, which is not empty.
func SelectQuantile[T any](sorted []T, quantile float64) T {
	return sorted[int(math.Ceil(quantile*float64(len(sorted))))-1]
}
