package raftgroup

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sim/simenv"
)

func (g *testGroup) discardEntriesAfter(member *testMember, lastIndex uint64) error {
	outcome := new(errPending)
	member.Process().Post(func() { member.replica.DiscardEntriesAfter(lastIndex, func(err error) { *outcome = err }) })
	return g.awaitOutcome(outcome)
}

func TestGroupContinuesBeforeACommandThatHaltsEveryReplica(t *testing.T) {
	for _, commandCount := range []int{0, 5, 100} {
		for _, isErased := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d commands, erased: %v", commandCount, isErased), func(t *testing.T) {
				g := newTestGroup(t, 3)
				g.archive = simenv.NewArchiveServer()
				for _, member := range g.members {
					member.configure = func(*Config) { member.list.applyError = errors.New("the command cannot be applied") }
				}
				g.startAll()
				g.commit(commandCount)
				leader, _ := g.splitRoles()
				lastIndex := leader.replica.Status().Applied
				if g.discardEntriesAfter(leader, lastIndex-1) == nil {
					t.Error("an applied entry was discarded")
				}
				g.propose(leader, "fail")
				if g.Run(5 * time.Second); isErased {
					g.restoreDisks()
				}
				g.checkNoLeaderAmong(g.members...)
				requireErrorIs(t, g.discardEntriesAfter(g.members[1], lastIndex), nil)
				g.overrideOnAdvice("has discarded")
				g.commit(2)
				g.checkArchiveHasEverything()
				if commands := g.members[0].list.commands; !slices.Contains(commands, "override") {
					t.Errorf("the commands %q lack the override", commands)
				}
			})
		}
	}
}
