package raftgroup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

func (m *testMember) restartAsPreferred(disk *simenv.Disk) {
	m.configure = func(config *Config) { config.Preferred = true }
	m.restartWithDisk(disk)
}

// commitFor commits without interruption for duration, and returns the longest time that a command took.
func (g *testGroup) commitFor(duration time.Duration) (longest time.Duration) {
	g.t.Helper()
	for deadline := g.Elapsed() + duration; g.Elapsed() < deadline; {
		startTime := g.Elapsed()
		g.commit(1)
		longest = max(longest, g.Elapsed()-startTime)
		g.Run(20 * time.Millisecond)
	}
	return longest
}

func (g *testGroup) requireLeader(expected *testMember, term uint64) {
	g.t.Helper()
	if status := expected.replica.Status(); !status.Leader || status.Term != term {
		g.t.Fatalf("%s has the status %+v, expected it to lead in term %d", expected.Name, status, term)
	}
}

func TestPreferredReplicaLeadsAfterItHasCaughtUp(t *testing.T) {
	g := startTestGroup(t, 3)
	g.commit(100)
	leader, followers := g.splitRoles()
	followers[0].restartAsPreferred(simenv.NewDisk())
	g.checkConvergence()
	term := leader.replica.Status().Term
	g.commitFor(4 * time.Second)
	g.requireLeader(leader, term)
	if longest := g.commitFor(30 * time.Second); longest > 30*time.Millisecond {
		t.Errorf("a command took %v during the leadership transfer, expected at most 30ms", longest)
	}
	g.requireLeader(followers[0], term+1)
	g.checkConvergence()
}

func TestUnhealthyPreferredReplicaDoesNotLead(t *testing.T) {
	faults := map[string]func(*testGroup, *testMember){
		"slow disk": func(_ *testGroup, m *testMember) { m.WorkLatency = 2 * time.Second },
		"pauses": func(g *testGroup, m *testMember) {
			for delay := time.Duration(0); delay < time.Minute; delay += 3 * time.Second {
				g.After(delay, m.Pause)
				g.After(delay+time.Second, m.Resume)
			}
		},
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			g := startTestGroup(t, 3)
			leader, followers := g.splitRoles()
			followers[0].restartAsPreferred(followers[0].Disk)
			g.checkConvergence()
			term := leader.replica.Status().Term
			inject(g, followers[0])
			if longest := g.commitFor(time.Minute); longest > 20*time.Millisecond {
				t.Errorf("a command took %v, expected at most 20ms", longest)
			}
			g.requireLeader(leader, term)
		})
	}
}

func TestTwoPreferredReplicasDoNotAlternate(t *testing.T) {
	g := startTestGroup(t, 3)
	for _, member := range g.members[:2] {
		member.restartAsPreferred(member.Disk)
		g.checkConvergence()
	}
	g.Run(10 * time.Second)
	leader, _ := g.splitRoles()
	term := leader.replica.Status().Term
	g.Run(time.Minute)
	g.requireLeader(leader, term)
}

func TestReplicaThatFailsAsLeaderIsTriedLessOften(t *testing.T) {
	g := startTestGroup(t, 3)
	_, followers := g.splitRoles()
	preferred, leadershipTransferCount := followers[0], 0
	preferred.restartAsPreferred(preferred.Disk)
	for g.RunUntil(10*time.Minute-g.Elapsed(), func() bool { return preferred.list.leader }) {
		leadershipTransferCount++
		preferred.Pause()
		g.Run(2 * time.Second)
		preferred.Resume()
		g.checkConvergence()
	}
	if leadershipTransferCount < 5 || leadershipTransferCount > 12 {
		t.Errorf("%d leadership transfers in 10 minutes, expected 5 to 12", leadershipTransferCount)
	}
}

func TestTransferLeavesNoOutcomeUnknown(t *testing.T) {
	g := startArchivedGroup(t, 3)
	for round := range 10 {
		leader, _ := g.splitRoles()
		var earlier, later []*error
		for i := range 20 {
			g.Run(time.Millisecond)
			earlier = append(earlier, g.propose(leader, fmt.Sprint("earlier-", round, "-", i)), g.read(leader))
		}
		leader.replica.TransferLeadership()
		for i := range 20 {
			g.Run(time.Millisecond)
			later = append(later, g.propose(leader, fmt.Sprint("later-", round, "-", i)))
		}
		for _, outcome := range earlier {
			requireErrorIs(t, g.awaitOutcome(outcome), nil)
		}
		for _, outcome := range later {
			requireErrorIs(t, g.awaitOutcome(outcome), rpc.ErrNotLeader)
		}
		g.checkConvergence()
		if commands := g.findLeader().list.commands; !slices.Equal(commands, g.acknowledged) {
			t.Fatalf("the group has the commands %q, expected only %q", commands, g.acknowledged)
		}
	}
}

func TestRequestsDuringAFailedTransferAreServed(t *testing.T) {
	g := startTestGroup(t, 3)
	leader, followers := g.splitRoles()
	term := leader.replica.Status().Term
	leader.replica.session.post(func() { leader.replica.session.transfer.drainAndTransferTo(followers[0].replica.config.ID) })
	g.Isolate(followers[0].Name)
	g.Run(tickInterval)
	command, read := g.propose(leader, "delayed"), g.read(leader)
	requireErrorIs(t, g.awaitOutcome(command), nil)
	requireErrorIs(t, g.awaitOutcome(read), nil)
	g.requireLeader(leader, term)
}
