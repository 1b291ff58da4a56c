package raftgroup

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

func (g *testGroup) discardEntriesAfter(member *testMember, lastIndex uint64) error {
	outcome := new(errPending)
	member.Process().Post(func() { member.replica.DiscardEntriesAfter(lastIndex, func(err error) { *outcome = err }) })
	return g.awaitOutcome(outcome)
}

// startHaltedGroup returns a group whose replicas have failed to apply the entry after lastIndex.
func startHaltedGroup(t *testing.T, replicaCount, commandCount int) (g *testGroup, lastIndex uint64) {
	g = newTestGroup(t, replicaCount)
	g.archive = simenv.NewArchiveServer()
	for _, member := range g.members {
		member.configure = func(*Config) { member.list.applyError = errors.New("the command cannot be applied") }
	}
	g.startAll()
	g.commit(commandCount)
	leader, _ := g.splitRoles()
	lastIndex = leader.replica.Status().Applied
	if g.discardEntriesAfter(leader, lastIndex-1) == nil {
		t.Error("an applied entry was discarded")
	}
	g.propose(leader, "fail")
	g.Run(5 * time.Second)
	return g, lastIndex
}

func TestGroupContinuesBeforeACommandThatHaltsEveryReplica(t *testing.T) {
	for _, commandCount := range []int{0, 5, 100} {
		for _, isErased := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d commands, erased: %v", commandCount, isErased), func(t *testing.T) {
				g, lastIndex := startHaltedGroup(t, 3, commandCount)
				if isErased {
					g.restoreDisks()
				}
				g.checkNoLeaderAmong(g.members...)
				requireErrorIs(t, g.discardEntriesAfter(g.members[1], lastIndex), nil)
				g.overrideOnAdvice("has discarded")
				g.commit(2)
				g.checkArchiveHasEverything()
				if commands := g.members[0].list.commands; !slices.Contains(commands, "override") {
					t.Errorf("the commands %q are missing the override", commands)
				}
			})
		}
	}
}

func TestDiscardIsRejectedWhileAReplicaIsDown(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for _, isErased := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d replicas, erased: %v", replicaCount, isErased), func(t *testing.T) {
				g, lastIndex := startHaltedGroup(t, replicaCount, 5)
				absent := g.members[2]
				absent.Kill()
				requireErrorIs(t, g.discardEntriesAfter(g.members[0], lastIndex), rpc.ErrRejected)
				if isErased {
					absent.Disk = simenv.NewDisk()
				}
				absent.Start()
				g.Run(5 * time.Second)
				requireErrorIs(t, g.discardEntriesAfter(g.members[0], lastIndex), nil)
				g.overrideOnAdvice("has discarded")
				g.commit(2)
				g.checkArchiveHasEverything()
			})
		}
	}
}

// The archive still has the discarded entry until a leader starts a generation.
func TestDiscardSurvivesRestartsBeforeTheNextElection(t *testing.T) {
	g, lastIndex := startHaltedGroup(t, 3, 5)
	requireErrorIs(t, g.discardEntriesAfter(g.members[0], lastIndex), nil)
	g.Run(time.Second)
	outcome := new(errPending)
	g.members[0].replica.RequestOverride(func(err error) { *outcome = err })
	requireErrorIs(t, g.awaitOutcome(outcome), nil)
	for _, member := range g.members {
		member.Kill()
		member.Start()
	}
	g.waitUntil(10*time.Second, "all replicas have joined", func() bool {
		return !slices.ContainsFunc(g.members, func(member *testMember) bool {
			return member.replica.session == nil || member.replica.session.node == nil
		})
	})
	for _, member := range g.members {
		for _, peer := range g.members {
			g.Block(member.Name, peer.Name)
		}
	}
	g.Run(10 * time.Second)
	g.Heal()
	g.commit(2)
	g.checkArchiveHasEverything()
}
