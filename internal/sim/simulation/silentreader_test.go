package simulation

import (
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/testutil"
)

// The log does not grow after the backup, so no mirror can reveal the rollback.
func TestRevocationThatOnlyASilentReaderHoldsSurvivesARollback(t *testing.T) {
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
	r.runUntilViolation(maxAbsence)
	r.readerMachine.Start()
	r.runUntilViolation(time.Second)
	if r.recoverSequencer(); r.violation == nil {
		r.finish()
	}
	testutil.RequireNoError(t, r.violation)
}
