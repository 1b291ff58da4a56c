package raftgroup

import (
	"fmt"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/raftgroup/leadership"
)

func TestLeaderStaysIfAllWritesStall(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			g := startTestGroup(t, replicaCount)
			leader, _ := g.splitRoles()
			term := leader.replica.Status().Term
			for _, member := range g.members {
				member.MinWorkLatency = 1700 * time.Millisecond
			}
			g.commitFor(time.Minute)
			g.requireLeader(leader, term)
		})
	}
}

func TestLeaderDoesNotTransferToAReplicaWithoutAQuorum(t *testing.T) {
	for name, isBusy := range map[string]bool{"idle and preferred": false, "busy and more eligible": true} {
		t.Run(name, func(t *testing.T) {
			g := startProbedGroup(t, 5)
			preferred := g.members[0]
			preferred.replica.SetIneligible(leadership.CauseClock, "wrong clock")
			g.Run(20 * time.Second)
			leader, followers := g.splitRoles()
			term := leader.replica.Status().Term
			for _, follower := range followers[1:] {
				g.cutLink(preferred.Name, follower.Name)
			}
			g.Run(5 * time.Second)
			preferred.replica.SetIneligible(leadership.CauseClock, "")
			if isBusy {
				for _, member := range g.members[1:] {
					g.cutLink(member.Name, g.clients[0].Name)
				}
				g.countLeaderChanges(time.Minute)
			}
			g.Run(time.Minute)
			g.requireLeader(leader, term)
			g.Heal()
			g.waitUntil(20*time.Second, "the preferred replica leads", func() bool { return preferred.list.leader })
		})
	}
}
