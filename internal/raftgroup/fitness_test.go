package raftgroup

import (
	"testing"
	"time"
)

func TestUnfitLeaderHandsOverAtOnceAndIsNotPreferred(t *testing.T) {
	g := startTestGroup(t, 3)
	preferred := g.members[0]
	preferred.restartAsPreferred(preferred.Disk)
	g.waitUntil(20*time.Second, "the preferred replica leads", func() bool { return preferred.list.leader })
	g.Run(time.Second)

	preferred.replica.SetUnfit(CauseClock, "the clock is 2 days ahead")
	g.waitUntil(200*time.Millisecond, "another replica leads", func() bool { return g.findLeader() != nil && !preferred.list.leader })
	leader, _ := g.splitRoles()
	term := leader.replica.Status().Term
	g.countLeaderChanges(time.Minute)
	g.requireLeader(leader, term)
	if status := preferred.replica.Status(); status.Unfit != "the clock is 2 days ahead" {
		t.Errorf("status = %+v, expected the reason in Unfit", status)
	}

	preferred.replica.SetUnfit(CauseClock, "")
	g.waitUntil(20*time.Second, "the preferred replica leads again", func() bool { return preferred.list.leader })
}

func TestUnfitReplicaLeavesElectionsAndTransfersToFitOne(t *testing.T) {
	for name, depose := range map[string]func(*testMember){
		"crash":    func(m *testMember) { m.Kill() },
		"transfer": func(m *testMember) { m.replica.TransferLeadership() },
	} {
		for unfitIndex := range 2 {
			t.Run(name, func(t *testing.T) {
				g := startTestGroup(t, 3)
				leader, followers := g.splitRoles()
				term := leader.replica.Status().Term
				followers[unfitIndex].replica.SetUnfit(CauseClock, "wrong clock")
				g.Run(time.Second)
				depose(leader)
				g.Run(5 * time.Second)
				g.requireLeader(followers[1-unfitIndex], term+1)
			})
		}
	}
}

func TestUnfitReplicaLeadsIfNoneIsFitter(t *testing.T) {
	g := startTestGroup(t, 3)
	leader, followers := g.splitRoles()
	term := leader.replica.Status().Term
	for _, member := range g.members {
		member.replica.SetUnfit(CauseDependency, "no mirror responds")
		g.Run(ProbeInterval / 2)
	}
	g.countLeaderChanges(time.Minute)
	g.requireLeader(leader, term)

	// The more severe cause decides.
	leader.replica.SetUnfit(CauseClock, "wrong clock")
	followers[0].replica.SetUnfit(CauseClock, "wrong clock")
	g.Run(5 * time.Second)
	if !followers[1].list.leader {
		t.Fatalf("%s does not lead, although only its clock is right", followers[1].Name)
	}
	followers[1].Kill()
	g.commit(1)
}
