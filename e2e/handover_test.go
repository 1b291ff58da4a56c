package e2e

import (
	"fmt"
	"slices"
	"testing"

	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/node/nodeapi"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

func TestImpairedLeaderHandsOverWhileTheFaultLasts(t *testing.T) {
	t.Parallel()
	requireEveryPromise(t, recordFaultRun(t, func(run *faultRun) {
		for _, words := range [][]string{
			{"pairwise-partition", "sequencer:leader", "mirror-1", "mirror-2", "mirror-3"},
			{"pairwise-partition", "shard:leader", "sequencer"},
			{"pairwise-partition", "sequencer:leader", "shard"},
			{"pairwise-partition", "shard:leader", "frontend"},
			{"outbound-delay", "sequencer:leader"},
		} {
			fault := run.injectFault(words[0], words[1:]...)
			impaired := fault.Nodes[0]
			testutil.WaitUntil(t, testcluster.Timeout, func() error {
				statuses := devcluster.CollectStatuses(t.Context(), run.listGroup(impaired.Group))
				if !slices.ContainsFunc(statuses, func(status nodeapi.Status) bool { return status.Leader && status.Name != impaired.Name }) {
					return fmt.Errorf("%s has not handed over during %v", impaired.Name, words)
				}
				return nil
			})
			run.waitForEntries(200)
			run.repairFaults(fault)
			run.waitUntilIssuing()
		}
	}))
}
