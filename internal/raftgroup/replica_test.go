package raftgroup

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/rpc"
)

func TestGroupKeepsCommandsAcrossPowerLoss(t *testing.T) {
	for _, replicaCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			g := startTestGroup(t, replicaCount)
			for _, commandCount := range []int{5, 200, 1} {
				g.commit(commandCount)
				for _, member := range g.members {
					member.CutPower()
				}
				g.startAll()
			}
		})
	}
}

func TestFollowerNamesTheLeader(t *testing.T) {
	g := startTestGroup(t, 3)
	leader, followers := g.splitRoles()
	expected := rpc.NotLeaderError{LeaderID: leader.replica.config.ID}
	requireErrorIs(t, g.awaitOutcome(g.propose(followers[0], "refused")), expected)
	requireErrorIs(t, g.awaitOutcome(g.read(followers[0])), expected)
	requireErrorIs(t, g.awaitOutcome(g.read(leader)), nil)
}

func TestFailoverTakesAboutOneSecond(t *testing.T) {
	faults := map[string]func(*testGroup, *testMember){
		"kill":    func(_ *testGroup, leader *testMember) { leader.Kill() },
		"pause":   func(_ *testGroup, leader *testMember) { leader.Pause() },
		"isolate": func(g *testGroup, leader *testMember) { g.Isolate(leader.Name) },
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			g := startTestGroup(t, 3)
			g.commit(3)
			oldLeader, _ := g.splitRoles()
			inject(g, oldLeader)
			g.waitUntil(1300*time.Millisecond, "another replica leads", func() bool {
				return g.findLeader() != nil && g.findLeader() != oldLeader
			})
			g.commit(3)
			g.Heal()
			oldLeader.Resume()
			oldLeader.Start()
			g.checkConvergence()
		})
	}
}

// Replicas that resume together tick together, and sample the same jitter in a quarter of the elections.
func TestSimultaneousCandidatesDoNotSplitTheVote(t *testing.T) {
	g := startTestGroup(t, 3)
	for range 40 {
		g.commit(1)
		oldLeader, followers := g.splitRoles()
		oldTerm := oldLeader.replica.Status().Term
		g.checkConvergence()
		for _, member := range g.members {
			member.Pause()
		}
		g.Run(2 * tickInterval)
		for _, follower := range followers {
			follower.Resume()
		}
		g.waitUntil(10*time.Second, "another replica leads", func() bool { return g.findLeader() != nil && g.findLeader() != oldLeader })
		if term := g.findLeader().replica.Status().Term; term != oldTerm+1 {
			t.Errorf("the successor of term %d leads in term %d", oldTerm, term)
		}
		oldLeader.Resume()
		g.checkConvergence()
	}
}

func TestStallOfAllReplicasKeepsTheLeader(t *testing.T) {
	g := startTestGroup(t, 3)
	leader, _ := g.splitRoles()
	term := leader.replica.Status().Term
	for range 20 {
		for _, member := range g.members {
			member.Pause()
			g.After(3*time.Second+g.SampleDuration(300*time.Millisecond), member.Resume)
		}
		g.Run(3500 * time.Millisecond)
	}
	if status := leader.replica.Status(); !status.Leader || status.Term != term {
		t.Errorf("status = %+v, expected the leader of term %d", status, term)
	}
}

func TestSlowDisksStillElectALeader(t *testing.T) {
	g := startTestGroup(t, 3)
	leader, followers := g.splitRoles()
	for _, follower := range followers {
		follower.WorkLatency = 1200 * time.Millisecond
	}
	leader.Kill()
	g.commit(2)
}

func TestLeaderWithStalledDiskTransfersLeadership(t *testing.T) {
	g := startTestGroup(t, 3)
	leader, _ := g.splitRoles()
	leader.WorkLatency = time.Hour
	requireErrorIs(t, g.awaitOutcome(g.propose(leader, "stalled")), rpc.ErrUnavailable)
	g.commit(1)
}

func TestTransferNeedsNoElectionTimeout(t *testing.T) {
	g := startTestGroup(t, 3)
	leader, _ := g.splitRoles()
	leader.replica.TransferLeadership()
	g.waitUntil(50*time.Millisecond, "another replica leads", func() bool { return g.findLeader() != nil && g.findLeader() != leader })
}

func TestCommandsArePackedUnderLoad(t *testing.T) {
	g := startTestGroup(t, 3)
	leader, _ := g.splitRoles()
	firstIndex := leader.replica.Status().Applied
	const commandCount = 2000
	for i := range commandCount { // 20,000 per second
		leader.replica.Propose(fmt.Append(nil, i), func(result any, err error) {
			if result != i || err != nil {
				t.Errorf("command %d: result = %v, error = %v", i, result, err)
			}
		})
		g.Run(50 * time.Microsecond)
	}
	g.waitUntil(time.Second, "all commands are applied", func() bool { return len(leader.list.commands) == commandCount })
	if entryCount := leader.replica.Status().Applied - firstIndex; entryCount > 15 {
		t.Errorf("100 ms of commands took %d entries, expected at most 15", entryCount)
	}
}

func TestQueueIsBounded(t *testing.T) {
	g := startTestGroup(t, 3)
	leader, _ := g.splitRoles()
	g.Isolate(leader.Name)
	requireErrorIs(t, g.awaitOutcome(g.propose(leader, strings.Repeat("x", MaxCommandBytes+1))), rpc.ErrRejected)
	first := g.read(leader)
	for range maxPendingCount - 1 {
		g.read(leader)
	}
	requireErrorIs(t, g.awaitOutcome(g.propose(leader, "refused")), rpc.ErrOverloaded)
	requireErrorIs(t, g.awaitOutcome(first), rpc.ErrNotLeader)
}

func TestReplicaOfAnotherGroupIsRejected(t *testing.T) {
	g := startTestGroup(t, 3)
	outcome := new(errPending)
	request := &address{Group: "other", From: 2, To: 1}
	methodReport.Go(g.members[1].Process().Dial(g.members[0].Name), request, time.Second, func(_ *report, err error) { *outcome = err })
	requireErrorIs(t, g.awaitOutcome(outcome), rpc.ErrRejected)
}
