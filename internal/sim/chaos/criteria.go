package chaos

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/sim/check"
	"heliotrope.example/mtca/internal/sim/load"
)

// Memory is flat if a node's peak in the last third of a fault is within these margins of its peak
// in the middle third. The first third is for caches and queues to reach their bounds.
const (
	flatMemoryFactor = 1.15
	flatMemoryMargin = 16 << 20
)

// CriterionResult is the result of one criterion.
type CriterionResult struct {
	Criterion string `json:"criterion"`
	// Performance marks a criterion that depends on the speed of the machine.
	Performance bool   `json:"performance"`
	Passed      bool   `json:"passed"`
	Measured    string `json:"measured"`
}

type criterion struct {
	name        string
	performance bool
	evaluate    func(*Result) (passed bool, measured string)
}

// Evaluate sets result.Results, and returns an error if one of them or a promise failed. Without
// withPerformance it evaluates only correctness.
func (s Scenario) Evaluate(result *Result, withPerformance bool) (err error) {
	criteria := slices.Concat(listCommonCriteria(), s.criteria)
	if s.Script.ShiftsClocks() {
		criteria = append(criteria, requireNoticedClocks(), requireTested(check.Timestamps))
	}
	for _, criterion := range criteria {
		if criterion.performance && !withPerformance {
			continue
		}
		checkResult := CriterionResult{Criterion: criterion.name, Performance: criterion.performance}
		if checkResult.Passed, checkResult.Measured = criterion.evaluate(result); !checkResult.Passed {
			err = errors.Join(err, fmt.Errorf("failed: %s", checkResult.Criterion))
		}
		result.Results = append(result.Results, checkResult)
	}
	if !withPerformance {
		result.Promises = slices.DeleteFunc(result.Promises, func(checkResult check.Result) bool { return checkResult.Promise == check.Latency })
	}
	return errors.Join(err, check.JoinFailures(result.Promises))
}

func listCommonCriteria() []criterion {
	return []criterion{
		{name: "every node recovers without an operator", evaluate: func(r *Result) (bool, string) {
			return r.Incomplete == "", cmp.Or(r.Incomplete, fmt.Sprintf("%d faults, slowest recovery %.1f s", len(r.Faults), r.SlowestRecovery))
		}},
		{name: "certificates are issued and none is wrong", evaluate: func(r *Result) (bool, string) {
			issued := r.Load.Orders.Outcomes[load.OutcomeIssued]
			return issued > 0 && r.Load.WrongResponses == 0, fmt.Sprintf("%d issued, %d wrong", issued, r.Load.WrongResponses)
		}},
		requireTested(check.Stored),
		{name: "no correct order fails permanently", evaluate: func(r *Result) (bool, string) {
			invalid, failed := r.Load.Orders.Outcomes[load.OutcomeInvalid], r.Load.Orders.Outcomes[load.OutcomeError]+r.Load.Failing.Outcomes[load.OutcomeError]
			return invalid+failed == 0, fmt.Sprintf("%d invalid, %d other errors", invalid, failed)
		}},
	}
}

func limitDeliveryGap(limit time.Duration) criterion {
	return criterion{fmt.Sprint("deliveries resume within ", limit), true, func(r *Result) (bool, string) {
		return r.Load.LongestGapSeconds <= limit.Seconds(), fmt.Sprintf("longest gap %.2f s", r.Load.LongestGapSeconds)
	}}
}

func requireLatencyTarget() criterion {
	return criterion{"99% of orders finish within 10s", true, func(r *Result) (bool, string) {
		return r.Load.Summary.WithinTarget >= 0.99, fmt.Sprintf("%.3f%%", 100*r.Load.Summary.WithinTarget)
	}}
}

func limitP99(limit time.Duration) criterion {
	return criterion{fmt.Sprint("p99 is under ", limit), true, func(r *Result) (bool, string) {
		p99 := r.Load.Summary.P99
		return p99 != nil && *p99 < limit.Seconds(), load.FormatLatency(p99)
	}}
}

func limitRequestTime(limit time.Duration) criterion {
	return criterion{fmt.Sprint("every request is answered within ", limit), true, func(r *Result) (bool, string) {
		traffic := r.Load.Traffic
		return traffic.RequestTimeouts == 0 && traffic.LongestRequestSeconds <= limit.Seconds(),
			fmt.Sprintf("longest %.2f s, %d unanswered", traffic.LongestRequestSeconds, traffic.RequestTimeouts)
	}}
}

func requireGoodput(fraction float64) criterion {
	return criterion{fmt.Sprintf("%.0f%% of the capacity is delivered", 100*fraction), true, func(r *Result) (bool, string) {
		summary := r.Load.Summary
		return r.Capacity > 0 && summary.CertificatesPerSecond >= fraction*r.Capacity, fmt.Sprintf("%.1f%%: %.0f/s of %.0f/s, with %.0f/s offered",
			100*summary.CertificatesPerSecond/r.Capacity, summary.CertificatesPerSecond, r.Capacity, summary.OfferedPerSecond)
	}}
}

func requireOnlyRejections() criterion {
	return criterion{"every miss is a refusal with Retry-After", true, func(r *Result) (bool, string) {
		rejectedCount := r.Load.Orders.Outcomes[load.OutcomeRejected] + r.Load.Failing.Outcomes[load.OutcomeRejected] + r.Load.Flood.Outcomes[load.OutcomeRejected]
		otherCount := r.Load.Orders.CountMisses() + r.Load.Failing.CountMisses() + r.Load.Flood.CountMisses() - rejectedCount
		return otherCount == 0 && r.Load.Traffic.MissingRetryAfter == 0,
			fmt.Sprintf("%d refused, %d without Retry-After, %d other misses", rejectedCount, r.Load.Traffic.MissingRetryAfter, otherCount)
	}}
}

// requireFullRateWithin looks, after the first fault, for 3 consecutive seconds that each deliver
// 90% of the offered rate.
func requireFullRateWithin(limit time.Duration) criterion {
	return criterion{fmt.Sprint("the full rate returns within ", limit), true, func(r *Result) (bool, string) {
		isSlow := func(second load.Second) bool { return float64(second.Delivered) < 0.9*r.Load.Summary.OfferedPerSecond }
		for _, fault := range r.Faults[:min(1, len(r.Faults))] {
			for second := int(fault.End); second+3 <= len(r.Load.Timeline); second++ {
				if !slices.ContainsFunc(r.Load.Timeline[second:second+3], isSlow) {
					delay := float64(second+1) - fault.End
					return delay <= limit.Seconds(), fmt.Sprintf("after %.1f s", delay)
				}
			}
		}
		return false, "never"
	}}
}

// requireFlatMemory evaluates the first fault, on the nodes that ran throughout it.
func requireFlatMemory() criterion {
	return criterion{"memory is flat", true, func(r *Result) (bool, string) {
		if len(r.Faults) == 0 {
			return false, "no fault was injected"
		}
		fault := r.Faults[0]
		third := (fault.End - fault.Start) / 3
		passed, largest, measured := true, int64(-1<<62), "no samples"
		for _, name := range slices.Sorted(maps.Keys(r.Load.Nodes)) {
			middle := findPeakMemory(r.Load.Nodes[name], fault.Start+third, fault.End-third)
			last := findPeakMemory(r.Load.Nodes[name], fault.End-third, fault.End)
			if strings.HasPrefix(name, load.GeneratorRole) || middle == 0 {
				continue
			}
			passed = passed && float64(last) <= flatMemoryFactor*float64(middle)+flatMemoryMargin
			if last-middle > largest {
				largest, measured = last-middle, fmt.Sprintf("largest growth: %s, %d to %d MiB", name, middle>>20, last>>20)
			}
		}
		return passed && measured != "no samples", measured
	}}
}

func findPeakMemory(node *load.NodeUsage, start, end float64) (peak int64) {
	for _, sample := range node.Memory {
		if sample.Seconds >= start && sample.Seconds < end {
			peak = max(peak, sample.Bytes)
		}
	}
	return peak
}

// requireTested fails if the history has no case of promise.
func requireTested(promise check.Promise) criterion {
	return criterion{name: fmt.Sprintf("the history tests %q", promise), evaluate: func(r *Result) (bool, string) {
		index := slices.IndexFunc(r.Promises, func(checkResult check.Result) bool { return checkResult.Promise == promise })
		if index < 0 {
			return false, "the history was not checked"
		}
		return r.Promises[index].Outcome != check.NotTested, r.Promises[index].FormatCounts()
	}}
}
