package chaos

import (
	"fmt"
	"math"
	"time"

	"heliotrope.example/mtca/internal/sim/load"
)

// The subscribers of a backlog scenario wait for as long as certbot does, and the generator drops none of them.
const backlogOrderTimeout, backlogMaxInFlight = 90 * time.Second, 200_000

// addBacklogScenarios adds the outages of the log through which every order must wait to scenarios.
func addBacklogScenarios(scenarios map[string]scenarioDefinition) map[string]scenarioDefinition {
	add := func(name, fault string, duration time.Duration) {
		scenarios[name] = scenarioDefinition{
			writeScript: func(w *scriptWriter) {
				duration := chooseVersion(w, duration, 8*time.Second)
				w.addStep("%s %v & %s frontend-1 0s after %v", fault, duration, certbotFault, duration/2)
				fmt.Fprintln(w, "sleep", chooseVersion(w, "30s", "2s"))
			},
			criteria: []criterion{requireNoRejection(), limitDrainTime(30 * time.Second), requireLatencyTargetAfterFault(), requireCertbotCertificate()},
			changeWorkload: func(workload *load.Workload) {
				workload.OrderTimeout, workload.MaxInFlight = max(workload.OrderTimeout, backlogOrderTimeout), max(workload.MaxInFlight, backlogMaxInFlight)
			},
		}
	}
	add("mirror-backlog", "kill mirror-1,mirror-2,mirror-3", 30*time.Second)
	add("sequencer-backlog", "pause sequencer", 15*time.Second)
	return scenarios
}

// requireNoRejection also counts a rejection after which the order succeeded, because certbot exits at its first.
func requireNoRejection() criterion {
	return criterion{"no order is refused", true, func(r *Result) (bool, string) {
		traffic, missCount := r.Load.Traffic, r.Load.Orders.CountMisses()
		return traffic.Rejections+traffic.Resets+missCount == 0,
			fmt.Sprintf("%d refused requests, %d reset connections, %d missed orders", traffic.Rejections, traffic.Resets, missCount)
	}}
}

// splitTimeline divides the timeline at the first second after the first fault.
func (r *Result) splitTimeline() (before, after []load.Second) {
	if len(r.Faults) == 0 {
		return nil, nil
	}
	index := min(int(math.Ceil(r.Faults[0].End)), len(r.Load.Timeline))
	return r.Load.Timeline[:index], r.Load.Timeline[index:]
}

// limitDrainTime bounds the time from the end of the first fault until every earlier order has its certificate. It takes each
// order to arrive at the end of its second.
func limitDrainTime(limit time.Duration) criterion {
	return criterion{fmt.Sprint("the backlog is gone within ", limit), true, func(r *Result) (bool, string) {
		before, _ := r.splitTimeline()
		var endSeconds float64
		for index, second := range before {
			if missCount := second.Orders.CountMisses(); missCount > 0 {
				return false, fmt.Sprintf("%d orders of second %d never finished", missCount, index)
			}
			if slowest := second.Orders.Latencies.ComputeQuantile(1, 0); slowest != nil {
				endSeconds = max(endSeconds, float64(index+1)+*slowest)
			}
		}
		if endSeconds == 0 {
			return false, "no order arrived before the end of a fault"
		}
		drainSeconds := endSeconds - r.Faults[0].End
		return drainSeconds <= limit.Seconds(), fmt.Sprintf("after %.1f s", drainSeconds)
	}}
}

func requireLatencyTargetAfterFault() criterion {
	return criterion{"99% of the later orders finish within 10s", true, func(r *Result) (bool, string) {
		_, after := r.splitTimeline()
		var orderCount, onTimeCount int64
		for _, second := range after {
			issuedCount := second.Orders.Outcomes[load.OutcomeIssued]
			orderCount += issuedCount + second.Orders.CountMisses()
			onTimeCount += issuedCount - second.Orders.Late
		}
		fraction := float64(onTimeCount) / float64(orderCount)
		return fraction >= 0.99, fmt.Sprintf("%.3f%% of %d", 100*fraction, orderCount)
	}}
}

func requirePromptRejections() criterion {
	return criterion{"99% of the other clients get a 503 or a reset within 6s", true, func(r *Result) (bool, string) {
		orders := r.Load.Orders
		fraction := float64(orders.PromptRejections) / float64(orders.CountMisses())
		return fraction >= 0.99, fmt.Sprintf("%.3f%% of %d", 100*fraction, orders.CountMisses())
	}}
}
