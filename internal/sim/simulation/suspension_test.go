package simulation

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/sim/simenv"
)

// The lost command is no finalization and no restriction, and the archive ends before the suspension.
func TestShardNoticesALossDuringAnUnrecordedSuspension(t *testing.T) {
	for name, isErased := range map[string]bool{"old disks": false, "empty disks": true} {
		t.Run(name, func(t *testing.T) {
			s := startArchivedScenario(t)
			rollBack := s.backUpGroup(s.shard)
			s.archive.IsDown = true
			account := s.registerAccount(1)
			s.run(time.Second)
			if rollBack(); isErased {
				restartWithDisks(s.shard.nodes, func(*node) *simenv.Disk { return simenv.NewDisk() })
			}
			s.archive.IsDown = false
			isAnswered := false
			callUntilResponse(s.client, shardapi.GetAccount, &shardapi.AccountRequest{ID: account.ID}, func(*shardapi.AccountReply) { isAnswered = true })
			if s.run(10 * time.Second); isAnswered {
				t.Error("the shard responds without the account")
			}
			s.overrideDataLoss(s.shard)
			s.issue(1)
			restartWithDisks(s.shard.nodes, func(n *node) *simenv.Disk { return n.Disk })
			s.issue(1)
			s.finish()
		})
	}
}
