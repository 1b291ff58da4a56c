package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/sim/simenv"
)

func restartWithDisks(nodes []*node, getDisk func(*node) *simenv.Disk) {
	for _, n := range nodes {
		n.Kill()
		n.Disk = getDisk(n)
	}
	for _, n := range nodes {
		n.Start()
	}
}

func makeEmptyDisk(*node) *simenv.Disk { return simenv.NewDisk() }

// overrideDataLoss checks that g has no leader and asks for an override, and gives it.
func (s scenario) overrideDataLoss(g *group) {
	s.t.Helper()
	if s.runUntil(20*time.Second, func() bool { return g.findLeader() != nil }) {
		s.t.Fatalf("%s leads without an override", g.findLeader().Name)
	} else if s.violation != nil { // It has ended the wait.
		s.t.Fatal(s.violation)
	}
	advice := raftgroup.OverrideAdvice
	if s.archive != nil && s.archive.IsDown {
		advice = "only if it is permanently lost"
	}
	index := slices.IndexFunc(g.nodes, func(n *node) bool { return strings.Contains(n.replica.Status().Reason, advice) })
	if index < 0 {
		s.t.Fatalf("no replica asks for an override (violation: %v)\n%s", s.violation, s.describeNodes())
	}
	g.nodes[index].replica.OverrideRestartRule()
}

// forgetOrdersAfter gives up the acknowledged orders after the first keptCount.
func (s scenario) forgetOrdersAfter(keptCount int) {
	for index := keptCount; index < len(s.orders); index++ {
		s.orders[index] = &order{}
	}
}

func TestMajorityOfErasedReplicasWaitsForOverride(t *testing.T) {
	eraseMajority := func(s scenario, g *group) {
		leader, followers := splitRoles(g)
		s.Isolate(followers[1].Name)
		s.issue(3)
		restartWithDisks([]*node{leader, followers[0]}, makeEmptyDisk)
		s.Heal()
		s.overrideDataLoss(g)
	}
	t.Run("shard", func(t *testing.T) {
		s := startScenario(t)
		eraseMajority(s, s.shard)
		s.forgetOrdersAfter(2)
		s.issue(4)
		s.finish()
	})
	t.Run("sequencer", func(t *testing.T) {
		s := startScenario(t)
		eraseMajority(s, s.sequencers)
		if !s.RunUntil(recoveryTimeout, func() bool { return s.sequencers.nodes[0].sequencer.Status().Halted }) {
			t.Errorf("the sequencer has not halted\n%s", s.describeNodes())
		}
	})
}

func TestShardWithOnlyEmptyDisksWaitsForOverride(t *testing.T) {
	s := startScenario(t)
	restartWithDisks(s.shard.nodes, makeEmptyDisk)
	s.overrideDataLoss(s.shard)
	s.forgetOrdersAfter(0)
	s.issue(3)
	s.finish()
}

// restoreShardBackups makes the shard forget 3 logged orders, while the sequencer is cut off.
func (s scenario) restoreShardBackups() {
	backups := s.shard.cloneDisks()
	s.issue(3)
	s.forgetOrdersAfter(2)
	s.blockShardFromSequencer()
	restartWithDisks(s.shard.nodes, func(n *node) *simenv.Disk { return backups[n] })
}

func TestShardWithOnlyOldDisksWaitsForOverride(t *testing.T) {
	s := startScenario(t)
	s.restoreShardBackups()
	s.Heal()
	s.run(5 * time.Second)
	s.overrideDataLoss(s.shard)
	s.issue(4)
	s.finish()
}

func TestOrderThatWouldReuseALoggedSequenceNumberNamesTheLoss(t *testing.T) {
	s := startScenario(t)
	var finalized *order
	s.prepareOrder(shardapi.AccountID{}, func(o *order) { finalized = o })
	s.waitUntil("an order is ready", s.isIdle)
	s.run(time.Second) // Every replica has it.
	s.restoreShardBackups()
	var problem *acme.Problem
	callUntilResponse(s.client, shardapi.FinalizeOrder, s.makeFinalization(finalized, s.Now()), func(reply *shardapi.OrderReply) {
		problem = reply.State.Finalization.Problem
	})
	if s.runUntil(5*time.Second, s.isIdle) {
		t.Fatal("the shard finalized an order before the sequencer had answered")
	}
	s.Heal()
	s.Run(10 * time.Second)
	s.overrideDataLoss(s.shard)
	s.waitUntil("the finalization is answered", s.isIdle)
	if problem == nil || !strings.Contains(problem.Detail, "lost stored data") {
		t.Errorf("the order has the problem %v, expected the loss as its cause", problem)
	}
}

func TestOverrideGivesNoOrderASecondLeaf(t *testing.T) {
	s := startScenario(t)
	var repeated *order
	s.prepareOrder(shardapi.AccountID{}, func(o *order) { repeated = o })
	s.waitUntil("an order is ready", s.isIdle)
	s.Run(time.Second)
	leader, followers := splitRoles(s.shard)
	s.Isolate(followers[1].Name)
	s.finalizeOrder(repeated, func() {})
	s.waitUntil("the order is valid", s.isIdle)
	restartWithDisks([]*node{leader, followers[0]}, makeEmptyDisk)
	s.Heal()
	s.overrideDataLoss(s.shard)

	callUntilResponse(s.client, shardapi.FinalizeOrder, s.makeFinalization(repeated, s.Now()), func(reply *shardapi.OrderReply) {
		if stage := reply.State.Finalization.Stage; stage != shardapi.FinalizationFailed {
			t.Errorf("the second finalization has stage %v, expected a failure", stage)
		}
	})
	renewal := shardapi.Order{ID: shardapi.FirstOrderID(0, s.Now()), Identifiers: []acme.Identifier{{Type: acme.IdentifierDNS, Value: repeated.name}}}
	callUntilResponse(s.client, shardapi.CreateOrder, &shardapi.CreateOrderRequest{Order: renewal}, func(reply *shardapi.OrderReply) {
		if reused := reply.State.Order.Reused; reused != nil {
			t.Errorf("a new order reuses the authorizations %v from before the override", reused)
		}
	})
	s.waitUntil("the shard answers", s.isIdle)
	s.forgetOrdersAfter(2)
	s.issue(2)
	s.finish()
}

func TestSequencerWithOnlyEmptyDisksHalts(t *testing.T) {
	s := startScenario(t)
	restartWithDisks(s.sequencers.nodes, makeEmptyDisk)
	signatureCount := len(s.audit.signers)
	s.startOrder()
	s.Run(20 * time.Second)
	if status := s.sequencers.nodes[0].sequencer.Status(); !status.Halted || len(s.audit.signers) != signatureCount {
		t.Errorf("status = %+v with %d new statements signed, expected a halt and none", status, len(s.audit.signers)-signatureCount)
	}
}

func TestRepeatedRestoreFromOneBackupReusesNoEpoch(t *testing.T) {
	s := startScenario(t)
	s.Run(time.Second)
	restored := s.shard.nodes[0]
	backup := restored.Disk.Clone()
	for range 3 {
		restartWithDisks(s.shard.nodes, func(n *node) *simenv.Disk {
			if n == restored {
				return backup.Clone()
			}
			return simenv.NewDisk()
		})
		s.forgetOrdersAfter(2)
		s.overrideDataLoss(s.shard)
		s.issue(3)
	}
	s.finish()
}

func TestSequencerWithCorruptStateSuppliesItsLog(t *testing.T) {
	s := startScenario(t)
	s.Run(time.Second)
	backups := s.sequencers.cloneDisks()
	corrupted, rolledBack := s.loseOnlyQuorum(s.sequencers)
	rolledBack.restartWithDisk(backups[rolledBack], false)
	for _, name := range corrupted.Disk.ListFiles() {
		if strings.HasSuffix(name, ".sst") {
			corrupted.Disk.FlipBit(name, 0)
		}
	}
	corrupted.Start()
	s.issue(1)
	s.finish()
}

func TestSequencerDiskFromBeforeOverrideIsSetAside(t *testing.T) {
	s := startScenario(t)
	stopped, erased := s.loseOnlyQuorum(s.sequencers)
	erased.replica.OverrideRestartRule()
	s.Run(10 * time.Second)
	stopped.Start()
	s.Run(20 * time.Second)
	isKept := slices.ContainsFunc(stopped.Disk.ListFiles(), func(name string) bool { return strings.Contains(name, ".superseded-") })
	if actual, expected := stopped.sequencer.Status(), erased.sequencer.Status(); !isKept || !stopped.replica.Status().Ready || actual.Size != expected.Size {
		t.Errorf("data kept = %t, status = %+v; expected a copy of the log of %d entries", isKept, actual, expected.Size)
	}
}
