package raftgroup

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/raftgroup/leadership"
)

func TestIneligibleLeaderTransfersAtOnceAndIsNotPreferred(t *testing.T) {
	g := startTestGroup(t, 3)
	preferred := g.members[0]
	preferred.restartAsPreferred(preferred.Disk)
	g.waitUntil(20*time.Second, "the preferred replica leads", func() bool { return preferred.list.leader })
	g.Run(time.Second)

	preferred.replica.SetIneligible(leadership.CauseClock, "the clock is 2 days ahead")
	g.waitUntil(200*time.Millisecond, "another replica leads", func() bool { return g.findLeader() != nil && !preferred.list.leader })
	leader, _ := g.splitRoles()
	term := leader.replica.Status().Term
	g.Run(time.Minute)
	g.requireLeader(leader, term)

	preferred.replica.SetIneligible(leadership.CauseClock, "")
	g.waitUntil(20*time.Second, "the preferred replica leads again", func() bool { return preferred.list.leader })
}

func TestIneligibleReplicaLeavesElectionsAndTransfersToAnEligibleOne(t *testing.T) {
	for name, depose := range map[string]func(*testMember){
		"crash":    func(m *testMember) { m.Kill() },
		"transfer": func(m *testMember) { m.replica.TransferLeadership() },
	} {
		for ineligibleIndex := range 2 {
			t.Run(name, func(t *testing.T) {
				g := startTestGroup(t, 3)
				leader, followers := g.splitRoles()
				term := leader.replica.Status().Term
				followers[ineligibleIndex].replica.SetIneligible(leadership.CauseClock, "wrong clock")
				g.Run(time.Second)
				depose(leader)
				g.Run(5 * time.Second)
				g.requireLeader(followers[1-ineligibleIndex], term+1)
			})
		}
	}
}

func TestIneligibleReplicaLeadsIfNoneIsMoreEligible(t *testing.T) {
	g := startTestGroup(t, 3)
	for _, member := range g.members {
		member.replica.SetIneligible(leadership.CauseClock, "wrong clock")
	}
	g.Run(5 * time.Second)
	leader, followers := g.splitRoles()
	term := leader.replica.Status().Term
	g.Run(time.Minute)
	g.requireLeader(leader, term)

	followers[1].replica.SetIneligible(leadership.CauseClock, "")
	g.Run(5 * time.Second)
	if !followers[1].list.leader {
		t.Fatalf("%s does not lead, although only its clock is right", followers[1].Name)
	}
	followers[1].Kill()
	g.commit(1)
}

func TestFailedSignerCostsOneChangeOfLeader(t *testing.T) {
	g := startTestGroup(t, 3)
	failed, _ := g.splitRoles()
	g.countLeaderChanges(5 * time.Second)
	term := failed.replica.Status().Term
	for _, reason := range []string{"the token does not respond", ""} {
		failed.replica.SetIneligible(CauseKey, reason)
		g.Run(time.Second)
		g.countLeaderChanges(time.Minute)
		if leader, _ := g.splitRoles(); leader == failed || leader.replica.Status().Term != term+1 {
			t.Fatalf("with the failure %q, %s leads term %d, expected another replica in term %d", reason, leader.Name, leader.replica.Status().Term, term+1)
		}
	}
}
