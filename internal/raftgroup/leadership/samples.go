package leadership

import (
	"slices"
	"time"
)

const maxSampleCount = 3

// Samples contains the latest values of a measurement, oldest first.
type Samples []time.Duration

// Add replaces the oldest value if there are maxSampleCount.
func (s *Samples) Add(value time.Duration) {
	if len(*s) == maxSampleCount {
		*s = slices.Delete(*s, 0, 1)
	}
	*s = append(*s, value)
}

// GetMean returns 0 without values.
func (s *Samples) GetMean() (mean time.Duration) {
	for _, value := range *s {
		mean += value / time.Duration(len(*s))
	}
	return mean
}
