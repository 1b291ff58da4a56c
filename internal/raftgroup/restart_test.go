package raftgroup

import (
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

// checkNoLeaderAmong runs the group for a while and fails if one of members serves.
func (g *testGroup) checkNoLeaderAmong(members ...*testMember) {
	g.t.Helper()
	if g.RunUntil(15*time.Second, func() bool {
		return slices.ContainsFunc(members, func(member *testMember) bool { return member.list.leader })
	}) {
		g.t.Fatal("a replica that is missing a committed command became the leader")
	}
}

func TestReplicaReturnsWithOldOrEmptyDisk(t *testing.T) {
	for name, commandCount := range map[string]int{"from the log": 3, "after compaction": 300} {
		t.Run(name, func(t *testing.T) {
			g := startTestGroup(t, 3)
			for _, member := range g.members {
				g.commit(2)
				for _, disk := range []*simenv.Disk{member.Disk.Clone(), simenv.NewDisk()} {
					g.commit(commandCount)
					member.restartWithDisk(disk)
					g.checkConvergence()
				}
			}
		})
	}
}

func TestRolledBackReplicaDoesNotAcknowledgePausedLeader(t *testing.T) {
	g := startTestGroup(t, 3)
	oldLeader, followers := g.splitRoles()
	backup := followers[0].Disk.Clone()
	oldLeader.Pause()
	g.Isolate(oldLeader.Name)
	g.commit(2)
	g.Heal()
	g.Isolate(followers[1].Name)
	followers[0].restartWithDisk(backup)
	oldLeader.Resume()
	write, read := g.propose(oldLeader, "stale"), g.read(oldLeader)
	requireErrorIs(t, g.awaitOutcome(write), rpc.ErrUnavailable)
	requireErrorIs(t, g.awaitOutcome(read), rpc.ErrNotLeader)
	g.Heal()
	g.checkConvergence()
}

func TestAcknowledgmentDelayedPastRollbackIsHonored(t *testing.T) {
	g := startTestGroup(t, 5)
	leader, followers := g.splitRoles()
	rolledBack, late, others := followers[0], followers[1], followers[2:]
	backup := rolledBack.Disk.Clone()
	var delayed []func()
	g.Network.Intercept = func(from, to string, deliver func()) bool {
		if from == leader.Name && to == late.Name {
			delayed = append(delayed, deliver)
		}
		return from == leader.Name && to != rolledBack.Name
	}
	outcome := g.propose(leader, "delayed")
	g.Run(20 * time.Millisecond)

	// The replica hears from three others, none of which has the entry yet.
	g.Block(leader.Name, rolledBack.Name)
	g.Block(rolledBack.Name, leader.Name)
	rolledBack.restartWithDisk(backup)
	g.waitUntil(300*time.Millisecond, "only the leader has not reported", func() bool {
		s := rolledBack.replica.session
		return s != nil && (s.restart.hasMinimumPosition || len(s.restart.listUnresponsivePeers()) == 1)
	})
	g.Run(50 * time.Millisecond)
	for _, deliver := range delayed {
		deliver()
	}
	requireErrorIs(t, g.awaitOutcome(outcome), nil)
	g.Network.Intercept = nil
	g.Isolate(leader.Name)
	g.Isolate(late.Name)
	g.checkNoLeaderAmong(rolledBack, others[0], others[1])
	g.Heal()
	g.checkConvergence()
}

func TestStaleMatchIndexDoesNotCommitOldTail(t *testing.T) {
	g := startTestGroup(t, 3)
	oldLeader, _ := g.splitRoles()
	g.Isolate(oldLeader.Name)
	for _, command := range []string{"uncommitted 1", "uncommitted 2", "uncommitted 3"} {
		g.propose(oldLeader, command)
		g.Run(20 * time.Millisecond)
	}
	backup := oldLeader.Disk.Clone()
	g.Run(2 * time.Second)
	g.commit(2)
	g.Heal()
	g.checkConvergence()
	// The leader's heartbeats now carry a commit index that lies inside the old tail.
	oldLeader.restartWithDisk(backup)
	g.Run(time.Second)
	if slices.Contains(oldLeader.list.commands, "uncommitted 1") {
		t.Fatalf("the replica applied its uncommitted tail: %q", oldLeader.list.commands)
	}
	g.checkConvergence()
}

func TestMinimumPositionIsLoweredWhenItsOnlyCopyLosesItsDisk(t *testing.T) {
	g := startTestGroup(t, 3)
	g.commit(2)
	g.checkConvergence()
	leader, followers := g.splitRoles()
	g.Isolate(leader.Name)
	g.propose(leader, "uncommitted")
	g.Run(20 * time.Millisecond)
	for _, follower := range followers {
		follower.Kill()
	}
	g.Run(2 * time.Second)
	g.Heal()
	for _, follower := range followers {
		follower.Start()
	}
	g.waitUntil(time.Second, "both followers have the holder's minimum position", func() bool {
		return !slices.ContainsFunc(followers, func(member *testMember) bool {
			return !strings.Contains(member.replica.Status().Reason, "to the floor")
		})
	})
	leader.restartWithDisk(simenv.NewDisk())
	g.checkConvergence()
}

// loseOnlyQuorum commits commands on two of three replicas, stops one and erases the other.
func loseOnlyQuorum(t *testing.T) (g *testGroup, stopped, erased, lagging *testMember) {
	g = startTestGroup(t, 3)
	g.commit(2)
	g.checkConvergence()
	stopped, followers := g.splitRoles()
	erased, lagging = followers[0], followers[1]
	g.Isolate(lagging.Name)
	g.commit(3)
	stopped.Kill()
	erased.restartWithDisk(simenv.NewDisk())
	g.Heal()
	g.checkNoLeaderAmong(erased, lagging)
	return g, stopped, erased, lagging
}

// https://github.com/etcd-io/etcd/issues/13509
func TestErasedAndLaggingReplicasFormNoQuorum(t *testing.T) {
	g, stopped, erased, _ := loseOnlyQuorum(t)
	if status := erased.replica.Status(); status.Ready || !strings.Contains(status.Reason, "waiting for replicas") {
		t.Errorf("status = %+v, expected to wait for a replica", status)
	}
	stopped.Start()
	g.checkConvergence()
}

func TestReplicaBelowItsMinimumPositionDoesNotVote(t *testing.T) {
	g, stopped, erased, lagging := loseOnlyQuorum(t)
	stopped.Start()
	g.waitUntil(time.Second, "the erased replica has its minimum position", func() bool {
		return strings.Contains(erased.replica.Status().Reason, "to the floor")
	})
	stopped.Kill()
	g.checkNoLeaderAmong(erased, lagging)
	stopped.Start()
	g.checkConvergence()
}

func TestOverrideIsAppliedBeforeNewCommands(t *testing.T) {
	g, stopped, erased, _ := loseOnlyQuorum(t)
	erased.replica.OverrideRestartRule()
	leader, _ := g.splitRoles()
	g.acknowledged = g.acknowledged[:2]
	if expected := append(slices.Clone(g.acknowledged), "override"); !slices.Equal(leader.list.commands, expected) {
		t.Fatalf("the new leader has commands %q, expected %q", leader.list.commands, expected)
	}
	g.commit(1)
	stopped.restartWithDisk(simenv.NewDisk())
	erased.restartWithDisk(erased.Disk)
	g.checkConvergence()
	if commandCount := len(stopped.list.commands); commandCount != 4 {
		t.Errorf("commands = %q, expected one override", stopped.list.commands)
	}
}

func TestRejoinEntryStandsInForDeadReplica(t *testing.T) {
	g := startTestGroup(t, 5)
	g.commit(2)
	_, followers := g.splitRoles()
	followers[0].Kill()
	followers[1].restartWithDisk(simenv.NewDisk())
	g.checkConvergence()
}

func TestRestartOfFollowerInterruptsBriefly(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		g := startTestGroup(t, replicaCount)
		_, followers := g.splitRoles()
		followers[0].restartWithDisk(followers[0].Disk)
		g.waitUntil(time.Second, "the leader steps down", func() bool { return g.findLeader() == nil })
		g.waitUntil(20*time.Millisecond, "the leader is elected again", func() bool { return g.findLeader() != nil })
	}
}

// https://github.com/etcd-io/etcd/issues/741
func TestIsolatedLeaderConfirmsNoRead(t *testing.T) {
	g := startTestGroup(t, 3)
	leader, _ := g.splitRoles()
	leader.Pause()
	g.Isolate(leader.Name)
	g.commit(1)
	leader.Resume()
	requireErrorIs(t, g.awaitOutcome(g.read(leader)), rpc.ErrNotLeader)
}

func TestFourOfFiveReplicasRestartTogether(t *testing.T) {
	for name, startGroup := range map[string]func(*testing.T, int) *testGroup{"without an archive": startTestGroup, "with an archive": startArchivedGroup} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, 5)
			g.commit(5)
			leader, followers := g.splitRoles()
			leader.Kill()
			for _, member := range followers {
				member.CutPower()
				member.Start()
			}
			startTime := g.Elapsed()
			if g.commit(1); g.Elapsed()-startTime > 4*time.Second {
				t.Errorf("the restart took %v of virtual time", g.Elapsed()-startTime)
			}
			leader.Start()
			g.checkConvergence()
		})
	}
}

func TestUnresponsiveReplicaCountsAsLost(t *testing.T) {
	g := startTestGroup(t, 5)
	g.commit(5)
	g.members[0].Kill()
	for i, member := range g.members[1:] {
		member.restartWithDisk([]*simenv.Disk{member.Disk, simenv.NewDisk()}[i%2])
	}
	g.checkNoLeaderAmong(g.members[1:]...)
	g.members[0].Start()
	g.checkConvergence()
}

func TestUnresponsiveLeaderCommitsNothingWithAnAcknowledgmentFromBeforeARollback(t *testing.T) {
	g := startTestGroup(t, 5)
	leader, followers := g.splitRoles()
	rolledBack, late := followers[0], followers[1]
	backup := rolledBack.Disk.Clone()
	var delayed []func()
	g.Network.Intercept = func(from, to string, deliver func()) bool {
		if from == leader.Name && to == late.Name {
			delayed = append(delayed, deliver)
		}
		// The three other followers hear only the one that is rolled back, so they elect nobody.
		return from != rolledBack.Name && to != rolledBack.Name && to != leader.Name
	}
	outcome := g.propose(leader, "delayed")
	g.Run(20 * time.Millisecond)
	leader.Pause()
	g.Block(rolledBack.Name, leader.Name)
	rolledBack.restartWithDisk(backup)
	g.waitUntil(10*time.Second, "the replica has a minimum position", func() bool {
		return rolledBack.replica.session != nil && rolledBack.replica.session.restart.hasMinimumPosition
	})
	g.Block(leader.Name, rolledBack.Name)
	leader.Resume()
	for _, deliver := range delayed {
		deliver()
	}
	requireErrorIs(t, g.awaitOutcome(outcome), rpc.ErrUnavailable)
	g.Network.Intercept = nil
	g.Heal()
	g.checkConvergence()
}
