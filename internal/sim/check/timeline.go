package check

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/sim/history"
)

// Interval is a span of time. Its text form is two RFC 3339 times, separated by a slash.
type Interval struct{ Start, End history.Time }

// UnmarshalText parses the text form.
func (i *Interval) UnmarshalText(text []byte) error {
	startText, endText, _ := strings.Cut(string(text), "/")
	start, startErr := time.Parse(time.RFC3339, startText)
	end, endErr := time.Parse(time.RFC3339, endText)
	if errors.Join(startErr, endErr) != nil || end.Before(start) {
		return fmt.Errorf("interval is %q, expected one such as 2027-01-08T12:00:00Z/2027-01-08T12:10:00Z", text)
	}
	*i = Interval{history.Time(start.UnixMicro()), history.Time(end.UnixMicro())}
	return nil
}

func isWithinAny(intervals []Interval, start, end history.Time) bool {
	return slices.ContainsFunc(intervals, func(interval Interval) bool { return interval.Start <= start && end <= interval.End })
}

// timeline says which promises apply when.
type timeline struct {
	// degraded contains the arrival times to which no latency promise applies: each fault, extended on both sides by
	// latencyLimit, for the orders in progress and for the recovery.
	degraded []Interval
	// outages contains the times at which no quorum of mirrors could respond.
	outages []Interval
}

func (c *checker) buildTimeline() timeline {
	result := timeline{degraded: slices.Concat(c.config.Degraded, c.config.Outages), outages: slices.Concat(c.config.Outages, c.findOutages())}
	for _, fault := range c.faults {
		result.degraded = append(result.degraded, Interval{fault.Start, fault.End})
	}
	margin := history.Time(latencyLimit.Microseconds())
	for index, interval := range result.degraded {
		result.degraded[index] = Interval{interval.Start - margin, interval.End + margin}
	}
	return result
}

// stopsResponses reports whether fault keeps its nodes from responding to the sequencer.
func stopsResponses(fault *history.Fault) bool {
	switch fault.Kind {
	case "kill", "stop", "pause", "empty-disk", "flip-bit", "power-loss":
		return true
	case "partition", "block-inbound", "block-outbound": // The nodes of such a fault still reach each other.
		return !slices.ContainsFunc(fault.Nodes, func(node string) bool { return strings.HasPrefix(node, "sequencer-") })
	}
	return false
}

// findOutages sweeps over the recorded faults. A mirror has one at a time.
func (c *checker) findOutages() (outages []Interval) {
	changes := map[history.Time]int{}
	for _, fault := range c.faults {
		for _, node := range fault.Nodes {
			if c.config.Mirrors[node] != "" && stopsResponses(fault) {
				changes[fault.Start]--
				changes[fault.End]++
			}
		}
	}
	respondingCount := c.summary.MirrorCount
	for _, moment := range slices.Sorted(maps.Keys(changes)) {
		hadQuorum := respondingCount >= c.keys.quorum
		respondingCount += changes[moment]
		if hasQuorum := respondingCount >= c.keys.quorum; hadQuorum && !hasQuorum {
			outages = append(outages, Interval{Start: moment})
		} else if hasQuorum && !hadQuorum {
			outages[len(outages)-1].End = moment
		}
	}
	return outages
}
