package chaos

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/sim/load"
)

const (
	// arrivalIntervalSeconds is the length of the intervals whose arrivals must each meet the latency target.
	arrivalIntervalSeconds = 10
	// A backlog is gone at backlogMargin times the most orders that were in progress before the fault.
	backlogMargin = 1.1
)

// writeSequencerPause stops all certification, so that the orders of that time form a backlog.
func writeSequencerPause(w *scriptWriter) {
	w.addStep("sleep %s", chooseVersion(w, "4s", "0s"))
	fmt.Fprintln(w, "pause sequencer", chooseVersion(w, "10s", "3s"))
	fmt.Fprintln(w, "sleep", chooseVersion(w, "1m", "5s"))
}

// requireLatencyTargetAfterFault evaluates the orders that arrive after the first fault, by interval.
func requireLatencyTargetAfterFault() criterion {
	return criterion{"99% of the orders of each 10s after the fault finish within 10s", true, func(r *Result) (bool, string) {
		if len(r.Faults) == 0 {
			return false, "no fault was injected"
		}
		timeline := r.Load.Timeline
		passed, percentages := true, []string(nil)
		for interval := range slices.Chunk(timeline[min(int(math.Ceil(r.Faults[0].End)), len(timeline)):], arrivalIntervalSeconds) {
			var orderCount, onTimeCount int64
			for _, second := range interval {
				orderCount += countValidOrders(second)
				onTimeCount += second.Orders.Outcomes[load.OutcomeIssued] - second.Orders.Late
			}
			if orderCount > 0 {
				fraction := float64(onTimeCount) / float64(orderCount)
				passed, percentages = passed && fraction >= 0.99, append(percentages, fmt.Sprintf("%.1f%%", 100*fraction))
			}
		}
		return passed && len(percentages) > 0, strings.Join(percentages, ", ")
	}}
}

// limitBacklogTime evaluates the first fault. An order that is missed from its start on stays in the backlog,
// so a short order timeout does not drain it.
func limitBacklogTime(limit time.Duration) criterion {
	return criterion{fmt.Sprint("the backlog is gone within ", limit), true, func(r *Result) (bool, string) {
		if len(r.Faults) == 0 {
			return false, "no fault was injected"
		}
		fault := r.Faults[0]
		var backlogCount, usualCount, peakCount int64
		for index, second := range r.Load.Timeline {
			endSeconds := float64(index + 1)
			backlogCount += countValidOrders(second) - second.Delivered
			if endSeconds <= fault.Start {
				backlogCount -= second.Orders.CountMisses()
				usualCount = max(usualCount, backlogCount)
			}
			peakCount = max(peakCount, backlogCount)
			if delay := endSeconds - fault.End; delay > 0 && float64(backlogCount) <= backlogMargin*float64(usualCount) {
				return delay <= limit.Seconds(), fmt.Sprintf("%d orders, gone after %.1f s", peakCount, delay)
			}
		}
		return false, fmt.Sprintf("%d orders, of which %d were never issued", peakCount, backlogCount)
	}}
}

func countValidOrders(second load.Second) int64 {
	return second.Orders.Outcomes[load.OutcomeIssued] + second.Orders.CountMisses()
}
