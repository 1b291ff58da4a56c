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
		Promises: []check.Verdict{{Promise: check.Stored, Outcome: check.Passed}, {Promise: check.Outage, Outcome: check.Passed}},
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
	checkError(t, all.Evaluate(newPassingResult(), true))

	for expected, change := range map[string]func(*Result){
		"every node recovers without an operator":   func(r *Result) { r.Incomplete = "mirror-1 is not ready" },
		"certificates are issued and none is wrong": func(r *Result) { r.Load.WrongAnswers = 1 },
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
	} {
		result := newPassingResult()
		change(result)
		if all.Evaluate(result, true) == nil {
			t.Errorf("%q did not fail", expected)
		}
		for _, verdict := range result.Verdicts {
			if verdict.Passed == (verdict.Criterion == expected) {
				t.Errorf("with a violation of %q, the verdict is %+v", expected, verdict)
			}
		}
	}
}

func TestBacklogCriteria(t *testing.T) {
	// 100 orders arrive in each second. None is delivered from second 10 to 20, and then 25 more than arrive.
	newResult := func() *Result {
		result := &Result{Faults: []FaultResult{{Start: 10, End: 20}}, Load: &load.Report{}}
		for index := range 80 {
			second := load.Second{Delivered: 100, Orders: load.Tally{Outcomes: map[load.Outcome]int64{load.OutcomeIssued: 100}}}
			if index >= 10 && index < 20 {
				second.Delivered = 0
			} else if index >= 20 && index < 60 {
				second.Delivered = 125
			}
			result.Load.Timeline = append(result.Load.Timeline, second)
		}
		return result
	}
	for name, test := range map[string]struct {
		change                      func(timeline []load.Second)
		expectsOnTime, expectsDrain bool
	}{
		"late orders during the fault": {func(timeline []load.Second) { timeline[19].Orders.Late = 100 }, true, true},
		"1% late in two intervals":     {func(timeline []load.Second) { timeline[29].Orders.Late, timeline[30].Orders.Late = 10, 10 }, true, true},
		"1.1% late in one interval":    {func(timeline []load.Second) { timeline[35].Orders.Late = 11 }, false, true},
		"drained after 51 s":           {func(timeline []load.Second) { timeline[59].Delivered, timeline[70].Delivered = 100, 125 }, true, false},
		"drained by timeouts": {func(timeline []load.Second) {
			timeline[10].Orders.Outcomes = map[load.Outcome]int64{load.OutcomeIssued: 75, load.OutcomeTimeout: 25}
			timeline[20].Delivered = 100
		}, true, false},
	} {
		result := newResult()
		test.change(result.Load.Timeline)
		if passed, measured := requireLatencyTargetAfterFault().evaluate(result); passed != test.expectsOnTime {
			t.Errorf("%s: the latency verdict is %v with %s", name, passed, measured)
		}
		if passed, measured := limitBacklogTime(50 * time.Second).evaluate(result); passed != test.expectsDrain {
			t.Errorf("%s: the backlog verdict is %v with %s", name, passed, measured)
		}
	}
}
