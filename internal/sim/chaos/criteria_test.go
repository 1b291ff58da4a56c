package chaos

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sim/check"
	"heliotrope.example/mtca/internal/sim/load"
)

// newPassingResult describes a fault from second 10 to 40 of a run at 100 orders/s.
func newPassingResult() *Result {
	result := &Result{
		Faults:   []FaultResult{{Start: 10, End: 40}},
		Promises: []check.Result{{Promise: check.Stored, Outcome: check.Passed}, {Promise: check.Outage, Outcome: check.Passed}},
		Load: &load.Report{
			Summary: load.Summary{OfferedPerSecond: 100, WithinTarget: 1, P99: new(1.0)},
			Orders:  load.Tally{Outcomes: map[load.Outcome]int64{load.OutcomeIssued: 1}},
			Nodes:   map[string]*load.NodeUsage{"shard-1-1": {Memory: []load.MemorySample{{Seconds: 25, Bytes: 100 << 20}, {Seconds: 35, Bytes: 110 << 20}}}},
		},
	}
	for range 60 {
		result.Load.Timeline = append(result.Load.Timeline, load.Second{Delivered: 100})
	}
	return result
}

func TestEachCriterionCanFail(t *testing.T) {
	var all Scenario
	for _, name := range []string{"leader-faults", "slow-mirror", "mirror-outage"} {
		all.criteria = append(all.criteria, listScenarios()[name].criteria...)
	}
	checkViolations(t, all, newPassingResult, map[string]func(*Result){
		"every node recovers without an operator":   func(r *Result) { r.Incomplete = "mirror-1 is not ready" },
		"certificates are issued and none is wrong": func(r *Result) { r.Load.WrongResponses = 1 },
		"no correct order fails permanently":        func(r *Result) { r.Load.Orders.Outcomes[load.OutcomeInvalid] = 1 },
		"deliveries resume within 3s":               func(r *Result) { r.Load.LongestGapSeconds = 3.1 },
		"99% of orders finish within 10s":           func(r *Result) { r.Load.Summary.WithinTarget = 0.989 },
		"p99 is under 2s":                           func(r *Result) { r.Load.Summary.P99 = nil },
		"every request is answered within 6s":       func(r *Result) { r.Load.Traffic.RequestTimeouts = 1 },
		"memory is flat":                            func(r *Result) { r.Load.Nodes["shard-1-1"].Memory[1].Bytes = 140 << 20 },
		"the full rate returns within 10s":          func(r *Result) { clear(r.Load.Timeline[:50]) },
		`the history tests "stored"`:                func(r *Result) { r.Promises = r.Promises[1:] },
		`the history tests "outage"`:                func(r *Result) { r.Promises[1].Outcome = check.NotTested },
		"no criterion, but a promise":               func(r *Result) { r.Promises[1].Outcome = check.Failed },
	})
}

func TestEachCriterionOfABacklogCanFail(t *testing.T) {
	newResult := func() *Result {
		result := newPassingResult()
		result.Certbot = []CertbotResult{{}}
		result.Load.Orders.Outcomes[load.OutcomeIssued] = 6000
		for index := range result.Load.Timeline {
			orders := load.Tally{Outcomes: map[load.Outcome]int64{load.OutcomeIssued: 100}, Latencies: load.Histogram{}}
			orders.Latencies.AddLatency(29 * time.Second)
			result.Load.Timeline[index].Orders = orders
		}
		return result
	}
	checkViolations(t, Scenario{criteria: listScenarios()["mirror-backlog"].criteria}, newResult, map[string]func(*Result){
		"no order is refused":                       func(r *Result) { r.Load.Traffic.Rejections = 1 },
		"the backlog is gone within 30s":            func(r *Result) { r.Load.Timeline[10].Orders.Latencies.AddLatency(time.Minute) },
		"99% of the later orders finish within 10s": func(r *Result) { r.Load.Timeline[40].Orders.Late = 21 },
		"certbot obtains its certificate":           func(r *Result) { r.Certbot[0].Error = "exit status 1" },
	})
}

// checkViolations expects all to pass newResult, and each of changes to fail only the criterion that is its key.
func checkViolations(t *testing.T, all Scenario, newResult func() *Result, changes map[string]func(*Result)) {
	checkError(t, all.Evaluate(newResult(), true))
	for expected, change := range changes {
		result := newResult()
		change(result)
		if all.Evaluate(result, true) == nil {
			t.Errorf("%q did not fail", expected)
		}
		for _, checkResult := range result.Results {
			if checkResult.Passed == (checkResult.Criterion == expected) {
				t.Errorf("with a violation of %q, the verdict is %+v", expected, checkResult)
			}
		}
	}
}
