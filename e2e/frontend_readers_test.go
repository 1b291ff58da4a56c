package e2e

import (
	"testing"

	"heliotrope.example/mtca/internal/sim/chaos"
)

func TestFrontendWithoutReadersIsNotReady(t *testing.T) {
	t.Parallel()
	requireEveryPromise(t, recordFaultRunWith(t, chaos.Config{}, func(r *faultRun) {
		fault := r.injectFault("pairwise-partition", "frontend-1", "reader")
		r.waitForReason(fault.Nodes, "list of blocked keys")
		r.repairFaults(fault)
		r.waitUntilIssuing()
	}, "--rate=20"))
}
