package load

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestPhasesDivideTheLatencyOfTypicalAndSlowOrders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		phases, merged := newPhases(), newPhases()
		for index := range 100 {
			order := &plannedOrder{scheduled: time.Now()}
			order.startPhase(phaseAuthorize)
			time.Sleep(time.Second)
			if err := order.pause(t.Context(), 2*time.Second); err != nil {
				t.Fatal(err)
			}
			order.startPhase(phaseFinalize)
			time.Sleep(time.Duration(index/99) * 5 * time.Second)
			order.startPhase(phaseDownload)
			phases.addOrder(&order.phases, time.Since(order.scheduled))
		}
		merged.addPhases(phases)
		typical, slowest := merged.sumQuantiles(0.45, 0.55), merged.sumQuantiles(0.99, 1)
		if typical.Count != 99 || typical.Seconds["authorize"] != 99 || typical.Seconds["client pauses"] != 198 || typical.Seconds["finalize"] != 0 {
			t.Errorf("the typical orders are %+v, expected 99 with 1 s of authorization and 2 s of pauses", typical)
		}
		if slowest.Count != 1 || slowest.Seconds["finalize"] != 5 {
			t.Errorf("the slowest orders are %+v, expected one with 5 s of finalization", slowest)
		}
	})
}

func TestRejectionsAreDescribedByEndpointAndCause(t *testing.T) {
	for status, expected := range map[int]string{http.StatusServiceUnavailable: "finalize: overloaded", http.StatusTooManyRequests: "finalize: Too Many Requests"} {
		if reason := describeRejection("https://ca.test/finalize/1234", status, []byte(`{"detail": "overloaded"}`)); reason != expected {
			t.Errorf("status %d gives %q, expected %q", status, reason, expected)
		}
	}
}
