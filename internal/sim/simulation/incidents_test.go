package simulation

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

// scenario is a cluster with groups of three, whose faults the test chooses.
type scenario struct {
	*client
	t *testing.T
}

func startScenario(t *testing.T) scenario {
	return startShapedScenario(t, shape{sequencerCount: 3, shardReplicaCount: 3})
}

func startShapedScenario(t *testing.T, selected shape) scenario {
	c := newCluster(1, slog.NewTextHandler(t.Output(), nil))
	t.Cleanup(c.Close)
	c.build(selected)
	c.startMonitor()
	s := scenario{newClient(c), t}
	s.issue(2)
	return s
}

func (s scenario) waitUntil(description string, condition func() bool) {
	s.t.Helper()
	if !s.runUntil(recoveryTimeout, condition) {
		s.t.Fatalf("waiting until %s: %v\n%s", description, s.violation, s.describeNodes())
	}
}

func (s scenario) isIdle() bool { return s.activeCount == 0 }

func (s scenario) startOrder() {
	s.prepareOrder(shardapi.AccountID{}, func(o *order) { s.finalizeOrder(o, func() {}) })
}

func (s scenario) issue(orderCount int) {
	s.t.Helper()
	for range orderCount {
		s.startOrder()
		s.waitUntil("an order is valid", s.isIdle)
	}
}

func (s scenario) finish() {
	s.t.Helper()
	for _, o := range s.orders {
		s.rereadOrder(o)
	}
	if s.checkRecovery(s.isIdle); s.violation != nil {
		s.t.Fatal(s.violation)
	}
}

func splitRoles(g *group) (leader *node, followers []*node) {
	leader = g.findLeader()
	for _, n := range g.nodes {
		if n != leader {
			followers = append(followers, n)
		}
	}
	return leader, followers
}

// loseOnlyQuorum issues on two of three replicas, then stops one and erases the other.
func (s scenario) loseOnlyQuorum(g *group) (stopped, erased *node) {
	stopped, followers := splitRoles(g)
	erased = followers[0]
	s.Isolate(followers[1].Name)
	s.issue(3)
	stopped.Kill()
	erased.Kill()
	erased.Disk = simenv.NewDisk()
	erased.Start()
	s.Heal()
	return stopped, erased
}

// https://github.com/etcd-io/etcd/issues/13509
func TestErasedReplicaFormsNoQuorumWithoutCommittedEntries(t *testing.T) {
	for index, name := range []string{"sequencer", "shard"} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t)
			g := []*group{s.sequencers, s.shard}[index]
			stopped, _ := s.loseOnlyQuorum(g)
			s.startOrder()
			if s.runUntil(20*time.Second, func() bool { return g.findLeader() != nil }) {
				t.Errorf("%s leads without the committed entries", g.findLeader().Name)
			}
			stopped.Start()
			s.finish()
		})
	}
}

func TestOverriddenShardReusesNoSequenceNumber(t *testing.T) {
	s := startScenario(t)
	stopped, erased := s.loseOnlyQuorum(s.shard)
	erased.replica.OverrideRestartRule()
	s.orders = append(s.orders[:2], &order{}, &order{}, &order{}) // The override gives up three orders.
	s.issue(4)
	stopped.Disk = simenv.NewDisk()
	stopped.Start()
	s.finish()
}

func TestOnlyTheBacklogFromBeforeAnOverrideIsMarkedAsRestored(t *testing.T) {
	s := startScenario(t)
	for _, n := range s.sequencers.nodes {
		s.Isolate(n.Name)
	}
	s.startOrder()
	s.run(time.Second)
	countBefore := s.counts["run of a restored shard"]
	s.shard.findLeader().replica.RepeatOverride()
	s.Heal()
	if s.waitUntil("the order is valid", s.isIdle); countBefore != 0 || s.counts["run of a restored shard"] == 0 {
		t.Errorf("%d runs were marked before the override and %d in all, expected only later ones", countBefore, s.counts["run of a restored shard"])
	}
}

func TestOverriddenSequencerThatLostSignedEntriesHalts(t *testing.T) {
	s := startScenario(t)
	_, erased := s.loseOnlyQuorum(s.sequencers)
	signatureCount := len(s.audit.signers)
	erased.replica.OverrideRestartRule()
	s.startOrder()
	s.Run(20 * time.Second)
	if status := erased.sequencer.Status(); !status.Halted || len(s.audit.signers) != signatureCount {
		t.Errorf("status = %+v with %d new statements signed, expected a halt and none", status, len(s.audit.signers)-signatureCount)
	}
}

// Few seeds keep the mirrors away for long enough to reach the limit, which the monitor checks.
func TestBacklogIsBoundedWithoutAQuorumOfMirrors(t *testing.T) {
	s := startScenario(t)
	for _, mirror := range s.mirrors[:3] {
		mirror.Pause()
	}
	filler := startFiller(s.cluster)
	s.run(20 * time.Second)
	if s.violation != nil || filler.acknowledgedCount == 0 {
		t.Fatalf("after %d acknowledged entries: %v", filler.acknowledgedCount, s.violation)
	}
	for _, mirror := range s.mirrors[:3] {
		mirror.Resume()
	}
	filler.stopped = true
	s.waitUntil("the backlog is certified", func() bool { return filler.certifiedCount == len(filler.entries) })
	s.finish()
}

// The monitor allows one long run beyond the limit, and the filler never has two runs in flight.
func TestBacklogIsBoundedExactlyUnderConcurrentRuns(t *testing.T) {
	s := startScenario(t)
	for _, mirror := range s.mirrors[:3] {
		mirror.Pause()
	}
	const runCount = 3 * maxUncertifiedEntries
	leader, acceptedCount, rejectedCount := s.startFillerProcess().DialLeader(s.sequencers.listNames()), 0, 0
	for index := range runCount {
		run := &sequencerapi.Run{Shard: uint16(fillerShard + index), Entries: []sequencerapi.RunEntry{s.makeRunEntry(index)}}
		sequencerapi.Submit.Go(leader, run, callTimeout, func(_ *sequencerapi.SubmitReply, err error) {
			if err == nil {
				acceptedCount++
			} else if errors.Is(err, rpc.ErrOverloaded) {
				rejectedCount++
			}
		})
	}
	s.run(2 * callTimeout)
	if acceptedCount != maxUncertifiedEntries || rejectedCount != runCount-acceptedCount {
		t.Errorf("%d of %d runs of one entry were accepted and %d refused, with a limit of %d", acceptedCount, runCount, rejectedCount, maxUncertifiedEntries)
	}
}

// https://github.com/etcd-io/etcd/issues/741
func TestDeposedShardLeaderServesNothingFromStaleState(t *testing.T) {
	s := startScenario(t)
	var account *shardapi.Account
	var ready *order
	s.createAccount(1, func(created *shardapi.Account) {
		account = created
		s.prepareOrder(account.ID, func(o *order) { ready = o })
	})
	s.waitUntil("an order is ready", s.isIdle)

	// The pause keeps the former leader from noticing the partition before the requests arrive.
	former, followers := splitRoles(s.shard)
	for _, follower := range followers {
		s.Block(former.Name, follower.Name)
		s.Block(follower.Name, former.Name)
	}
	former.Pause()
	s.deactivateAccount(*account, func() {})
	s.waitUntil("the account is deactivated", s.isIdle)
	var outcomes []error
	target := s.process.Dial(former.Name)
	recordOrder := func(_ *shardapi.OrderReply, err error) { outcomes = append(outcomes, err) }
	shardapi.GetAccount.Go(target, &shardapi.AccountRequest{ID: account.ID}, callTimeout, func(_ *shardapi.AccountReply, err error) { recordOrder(nil, err) })
	shardapi.GetOrder.Go(target, &shardapi.OrderRequest{ID: ready.id}, callTimeout, recordOrder)
	shardapi.FinalizeOrder.Go(target, s.makeFinalization(ready, s.Now()), callTimeout, recordOrder)
	former.Resume()
	if !former.replica.Status().Leader {
		t.Fatal("the former leader has already stepped down")
	}
	s.waitUntil("the former leader answers", func() bool { return len(outcomes) == 3 })
	for _, err := range outcomes {
		if !errors.Is(err, rpc.ErrNotLeader) && !errors.Is(err, rpc.ErrUnavailable) {
			t.Errorf("the former leader answered with error %v, expected a refusal", err)
		}
	}
	s.Heal()
	s.finish() // It finds any leaf of the rejected finalization.
}
