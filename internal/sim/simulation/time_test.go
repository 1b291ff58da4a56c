package simulation

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
)

// startOrderUntilLogged returns a new order once the sequencer has appended its entry.
func (s scenario) startOrderUntilLogged() *order {
	s.t.Helper()
	leader := s.sequencers.findLeader().sequencer
	size := leader.Status().Size
	s.startOrder()
	s.waitUntil("the entry is logged", func() bool { return leader.Status().Size > size })
	return s.orders[len(s.orders)-1]
}

func (s scenario) restartSequencers(outage time.Duration) {
	for _, n := range s.sequencers.nodes {
		n.CutPower()
	}
	s.skipTime(outage)
	for _, n := range s.sequencers.nodes {
		n.Start()
	}
}

// During the outage of the mirrors the CA signs what it has, and records that for the next leader.
func TestOrdersOutlastALongOutageOfMirrorsAndSequencers(t *testing.T) {
	s := startScenario(t)
	for _, mirror := range s.mirrors[:mirrorQuorum] {
		mirror.Kill()
	}
	orders := []*order{s.startOrderUntilLogged()}
	s.run(500 * time.Millisecond) // The round starts, and stalls.
	orders = append(orders, s.startOrderUntilLogged())
	s.run(30 * time.Second)
	s.restartSequencers(12 * time.Hour)
	for _, mirror := range s.mirrors {
		mirror.Start()
	}
	s.finish()
	for _, o := range orders {
		if o.serial == 0 {
			t.Errorf("%s failed, although there was time to sign it", o.name)
		}
	}
}

func TestLongOutageRevokesNoDeliveredCertificate(t *testing.T) {
	s := startScenario(t)
	s.issue(1)
	s.restartSequencers(12 * time.Hour)
	s.issue(1)
	s.finish()
}

// Only the batch record shows that the entry was signed in time.
func TestLongOutageRevokesNoCertificateWhoseCosignaturesAreLost(t *testing.T) {
	s := startScenario(t)
	s.issue(1)
	restartWithDisks(s.mirrors[:mirrorQuorum], makeEmptyDisk)
	s.restartSequencers(12 * time.Hour)
	s.issue(1)
	s.finish()
}

func TestWaitingEntryIsLoggedShortlyBeforeItsDeadline(t *testing.T) {
	s := startScenario(t)
	for _, n := range s.sequencers.nodes {
		n.Kill()
	}
	s.startOrder()
	s.waitUntil("the shard sends the entry", func() bool { return s.orders[len(s.orders)-1].submission != nil })
	s.restartSequencers(caaLifetime - 10*time.Minute)
	s.finish()
}

func TestStopOfAllSequencersBetweenSealAndSignature(t *testing.T) {
	s := startScenario(t)
	sealCount := len(s.audit.seals)
	s.startOrder()
	s.waitUntil("the entry is sealed", func() bool { return len(s.audit.seals) > sealCount })
	s.restartSequencers(12 * time.Hour)
	if s.finish(); s.counts["late entry"] != 1 {
		t.Errorf("%d entries were signed late and revoked, expected 1", s.counts["late entry"])
	}
}

// The monotonic clock stands still, so the leader's time is wrong until its peers confirm the step.
func TestSuspensionOfAllMachinesJustBeforeASignature(t *testing.T) {
	s := startScenario(t)
	s.run(5 * time.Second) // The leader signs its CRLs.
	s.sequencers.findLeader().key.runBeforeNextSignature(func() { s.skipTime(12 * time.Hour) })
	s.startOrder()
	if s.finish(); s.counts["late entry"] != 1 {
		t.Errorf("%d entries were signed late and revoked, expected 1", s.counts["late entry"])
	}
}

// Here no node compares clocks, so the leader believes its own.
func TestUndetectedClockStepOfTheSequencerOnlyDelaysOrders(t *testing.T) {
	s := startShapedScenario(t, shape{sequencerCount: 3, shardReplicaCount: 3, trustsClocks: true})
	s.run(time.Second) // The status is updated once per tick.
	leader := s.sequencers.findLeader()
	size := leader.sequencer.Status().Size
	leader.ClockOffset = 2 * day
	s.startOrder()
	s.run(20 * time.Second)
	if leader.ClockOffset = 0; leader.sequencer.Status().Size != size {
		t.Error("the leader accepted a run with a wrong time")
	}
	s.issue(1)

	// The second entry waits for the round of the first, so its seal follows the step.
	for _, mirror := range s.mirrors {
		mirror.Pause()
	}
	s.startOrderUntilLogged()
	s.run(time.Second)
	s.startOrderUntilLogged()
	s.run(time.Second)
	leader.ClockOffset = 2 * day
	for _, mirror := range s.mirrors {
		mirror.Resume()
	}
	s.run(time.Second)
	leader.ClockOffset = 0
	s.finish()
}

func TestShardWithAWrongClockExpiresNothing(t *testing.T) {
	s := startScenario(t)
	var ready *order
	s.prepareOrder(shardapi.AccountID{}, func(o *order) { ready = o })
	s.waitUntil("an order is ready", s.isIdle)
	for i, n := range s.shard.nodes {
		n.Kill()
		n.ClockOffset = day * time.Duration(2+i)
		n.Start()
	}
	s.rereadOrder(ready)
	s.run(10 * time.Second)
	for _, n := range s.shard.nodes {
		n.ClockOffset = 0
	}
	s.finalizeOrder(ready, func() {})
	s.finish()
}

// An unresponsive mirror delays the new leader's rollback check, and so the revocation, until after the cosignatures.
func TestLateEntryIsNotCertifiedBeforeItsRevocation(t *testing.T) {
	for latency := time.Millisecond; latency < 300*time.Millisecond; latency *= 2 {
		t.Run(latency.String(), func(t *testing.T) { checkRevocationPrecedesCertification(t, latency) })
	}
}

func checkRevocationPrecedesCertification(t *testing.T, workLatency time.Duration) {
	s := startScenario(t)
	leader, sealCount := s.sequencers.findLeader(), len(s.audit.seals)
	s.mirrors[0].Pause()
	s.startOrder()
	s.waitUntil("the entry is sealed", func() bool { return len(s.audit.seals) > sealCount })
	leader.Kill()
	for _, n := range s.sequencers.nodes {
		n.WorkLatency = workLatency // Only the revocation reads the entries.
	}
	s.skipTime(12 * time.Hour)
	s.waitUntil("the entry is certified", func() bool {
		successor := s.sequencers.findLeader()
		return successor != nil && successor.sequencer.Store().GetLog(1).Batches.End() == uint64(len(s.orders))
	})
	if s.counts["revoked entries whose first signature may have followed their deadline; see docs/operation/runbook.md"] == 0 {
		t.Error("the batch record precedes the revocation")
	}
	s.mirrors[0].Resume()
	leader.Start()
	if s.finish(); s.counts["late entry"] != 1 {
		t.Errorf("%d entries were signed late and revoked, expected 1", s.counts["late entry"])
	}
}
