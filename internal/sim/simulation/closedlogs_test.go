package simulation

import (
	"fmt"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/testutil"
)

func TestBackupWithAnUncommittedMoveToTheNextLog(t *testing.T) {
	for seed := range *rollbackSeedCount / 10 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(seed, nil)
			defer c.Close()
			r := startRollbackRun(c, false)
			r.runUntilViolation(5 * time.Second)
			var leader *node
			r.RunUntil(recoveryTimeout, func() bool { // The move would otherwise wait for a landmark.
				leader = r.sequencers.findLeader()
				return leader != nil && leader.sequencer.Status().LandmarkSize == leader.sequencer.Status().CertifiedSize
			})
			for _, peer := range r.sequencers.nodes {
				r.Block(leader.Name, peer.Name)
			}
			operator := r.operator.Sequencer.(blockingCaller)
			operator.target = operator.process.Dial(leader.Name)
			_, _ = sequencerapi.MoveToNextLog.Call(operator, &sequencerapi.NextLogRequest{LogNumber: 1, Abandon: true}, callTimeout) // It cannot commit.
			backup := r.takeBackup()
			r.Heal()
			r.runNormally()
			restartWithDisks(r.sequencers.nodes, func(n *node) *simenv.Disk {
				if n == leader {
					return backup[n].Clone()
				}
				return simenv.NewDisk()
			})
			r.recoverSequencer()
			r.backups = append(r.backups, backup)
			r.loseSequencer()
			if r.recoverSequencer(); r.violation == nil {
				r.finish()
			}
			testutil.RequireNoError(t, r.violation)
		})
	}
}
