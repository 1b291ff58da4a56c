package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/testutil"
)

func isReadyLeader(n *node) bool {
	status := n.sequencer.Status()
	return status.Leader && status.Ready
}

// The log does not grow after the backup, so no mirror can reveal the rollback.
func TestRevocationThatOnlyAnUnresponsiveReaderStoresSurvivesARollback(t *testing.T) {
	c := newCluster(1, nil)
	defer c.Close()
	r := startRollbackRun(c, false)
	r.finish()
	backup := r.takeBackup()
	request := &sequencerapi.RevokeRequest{Serial: slices.Max(r.sources[1].serials)}
	reply, err := sequencerapi.Revoke.Call(r.operator.Sequencer, request, callTimeout)
	testutil.RequireNoError(t, err)
	if r.RunUntil(recoveryTimeout, func() bool { return r.head.NextEvent >= reply.NextEvent }); r.head.NextEvent < reply.NextEvent {
		t.Fatal("the reader has not copied the revocation")
	}
	r.readerMachine.Kill()
	restartWithDisks(r.sequencers.nodes, func(n *node) *simenv.Disk { return backup[n] })
	if r.RunUntil(maxAbsence, func() bool { return slices.ContainsFunc(r.sequencers.nodes, isReadyLeader) }) {
		t.Error("the sequencer is ready without the revocation")
	}
	r.readerMachine.Start()
	r.runUntilViolation(time.Second)
	if r.recoverSequencer(); r.violation == nil {
		r.finish()
	}
	testutil.RequireNoError(t, r.violation)
}

// restoreLastRound calls loseRound, which must restore the replicas from the backup of the previous round, for several seeds.
// TestRollbackSeeds rarely continues a log after so small a loss, because any node that is ahead of the backup closes it.
func restoreLastRound(t *testing.T, loseRound func(r *rollbackRun, restore func())) {
	for seed := range uint64(8) {
		c := newCluster(seed, nil)
		r := startRollbackRun(c, false)
		backup := r.backUpBetweenRounds()
		loseRound(r, func() { restartWithDisks(r.sequencers.nodes, func(n *node) *simenv.Disk { return backup[n] }) })
		if r.recoverSequencer(); r.violation == nil {
			r.finish()
		}
		if c.Close(); r.violation != nil {
			t.Errorf("seed %d: %v", seed, r.violation)
		}
	}
}

func TestCheckpointThatOnlyAnUnresponsiveMirrorStoresGetsNoSecondRoot(t *testing.T) {
	restoreLastRound(t, func(r *rollbackRun, restore func()) {
		witness := r.signForOneMirror()
		r.Isolate(witness.Name)
		for _, n := range r.sequencers.nodes {
			n.Kill()
		}
		r.runUntilViolation(2 * maxMessageDelay)
		r.observeMirrors()
		r.signedLeaves = maps.Clone(r.witnessed)
		r.readerMachine.Kill()
		r.readerMachine.Disk = simenv.NewDisk() // It loses its seal records.
		r.readerMachine.Start()
		witness.Kill()
		r.Heal()
		restore()
		r.runUntilViolation(maxAbsence / 2)
		witness.Start()
	})
}

func TestCheckpointThatNoMirrorHasReceivedGetsNoSecondRoot(t *testing.T) {
	restoreLastRound(t, func(r *rollbackRun, restore func()) {
		releaseMessages := r.delayMessages()
		restore()
		releaseMessages()
	})
}
