package raftgroup

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

// commitOnMajority commits two commands on all replicas, and three more on the leader and majorityCount-1 others.
// It stops the holders, so that they can be started with any disks.
func commitOnMajority(t *testing.T, replicaCount, majorityCount int) (g *testGroup, majority, lagging []*testMember) {
	g = startTestGroup(t, replicaCount)
	g.commit(2)
	g.checkConvergence()
	leader, followers := g.splitRoles()
	majority, lagging = append([]*testMember{leader}, followers[:majorityCount-1]...), followers[majorityCount-1:]
	for _, member := range lagging {
		g.Isolate(member.Name)
	}
	g.commit(3)
	for _, member := range majority {
		member.Kill()
	}
	g.Heal()
	return g, majority, lagging
}

func (g *testGroup) checkWaitsForOperator(member *testMember) {
	g.t.Helper()
	g.checkNoLeaderAmong(g.members...)
	if reason := member.replica.Status().Reason; !strings.Contains(reason, "have lost their data") || !strings.Contains(reason, OverrideAdvice) {
		g.t.Fatalf("%s has the reason %q, expected the loss and the command", member.Name, reason)
	}
}

func TestMajorityOfEmptyDisksWaitsForOverride(t *testing.T) {
	for _, counts := range [][2]int{{3, 2}, {5, 3}, {5, 4}} {
		for _, target := range []string{"erased", "running survivor", "restarted survivor"} {
			t.Run(fmt.Sprint(counts, target), func(t *testing.T) {
				g, erased, survivors := commitOnMajority(t, counts[0], counts[1])
				for _, member := range erased {
					member.restartWithDisk(simenv.NewDisk())
				}
				g.checkWaitsForOperator(erased[0])
				overridden := survivors[0]
				switch target {
				case "erased":
					overridden = erased[0]
				case "restarted survivor":
					overridden.restartWithDisk(overridden.Disk)
					g.checkWaitsForOperator(overridden)
				}
				overridden.replica.OverrideRestartRule()
				g.acknowledged = g.acknowledged[:2]
				g.checkConvergence()
				if expected := append(slices.Clone(g.acknowledged), "override"); !slices.Equal(overridden.list.commands, expected) {
					t.Fatalf("commands = %q, expected %q", overridden.list.commands, expected)
				}

				// The override does not cover a later loss.
				for _, member := range g.members {
					if member != overridden {
						member.restartWithDisk(simenv.NewDisk())
					}
				}
				g.waitUntil(2*time.Second, "the leader steps down", func() bool { return g.findLeader() == nil })
				g.checkWaitsForOperator(erased[1])
			})
		}
	}
}

func TestOverrideOnReadyReplicaActsOnlyIfTheGroupIsLost(t *testing.T) {
	for _, isLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("leader=", isLeader), func(t *testing.T) {
			g := startTestGroup(t, 3)
			g.commit(1)
			g.checkConvergence()
			survivor, followers := g.splitRoles()
			if !isLeader {
				survivor = followers[0]
			}
			override := func() {
				outcome := new(errPending)
				survivor.Process().Post(func() { survivor.replica.OverrideUnlessServing(t.Context(), func(err error) { *outcome = err }) })
				requireErrorIs(t, g.awaitOutcome(outcome), nil)
				g.checkConvergence()
			}
			if override(); slices.Contains(survivor.list.commands, "override") {
				t.Fatal("a group that serves has applied an override")
			}
			for _, member := range g.members {
				if member != survivor {
					member.restartWithDisk(simenv.NewDisk())
				}
			}
			if !survivor.replica.Status().Ready {
				t.Fatal("the survivor has noticed the loss already")
			}
			override()
		})
	}
}

func TestMinorityOfEmptyDisksRecoversByItself(t *testing.T) {
	g, majority, _ := commitOnMajority(t, 5, 3)
	majority[0].restartWithDisk(simenv.NewDisk())
	majority[1].restartWithDisk(simenv.NewDisk())
	majority[2].Start()
	g.checkConvergence()
}

func TestWaitEndsWhenDiskIsMountedAgain(t *testing.T) {
	g, majority, _ := commitOnMajority(t, 3, 2)
	disk := majority[0].Disk
	for _, member := range majority {
		member.restartWithDisk(simenv.NewDisk())
	}
	g.checkWaitsForOperator(majority[0])
	majority[0].restartWithDisk(disk)
	g.checkConvergence()
}

func TestReplicaThatHasNotCaughtUpCountsAsEmpty(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			g, majority, _ := commitOnMajority(t, 3, 2)
			first, second := majority[0], majority[1]
			first.restartWithDisk(simenv.NewDisk())
			second.Start()
			g.waitUntil(time.Second, "the erased replica has its minimum position", func() bool {
				return strings.Contains(first.replica.Status().Reason, "to the floor")
			})
			second.Kill()
			g.Run(time.Second)
			if restarts {
				first.restartWithDisk(first.Disk)
			}
			second.restartWithDisk(simenv.NewDisk())
			g.checkWaitsForOperator(first)
		})
	}
}

// droppingCaller never sends or completes the calls of one method.
type droppingCaller struct {
	rpc.Caller
	droppedMethod *uint16
}

func (c droppingCaller) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	if method != *c.droppedMethod {
		c.Caller.Send(method, request, timeout, done)
	}
}

// The lagging replica elects a leader with only one of the two that were rolled back.
func TestOldDisksThatReturnOneAfterAnotherStartAHistory(t *testing.T) {
	for _, voter := range []string{"first", "second"} {
		t.Run(voter, func(t *testing.T) {
			g, droppedMethods := newTestGroup(t, 3), make(map[*testMember]*uint16)
			for _, member := range g.members {
				droppedMethods[member] = new(uint16)
				member.configure = func(config *Config) {
					for id, peer := range config.Peers {
						config.Peers[id] = droppingCaller{peer, droppedMethods[member]}
					}
				}
			}
			g.startAll()
			second, followers := g.splitRoles()
			first, lagging := followers[0], followers[1]
			previousID, _ := lagging.replica.GetHistory()
			oldDisk := g.cloneFlushedDisk(lagging)
			g.Isolate(lagging.Name)
			g.commit(3)
			*droppedMethods[second] = methodStep.ID()
			g.Heal()
			first.restartWithDisk(oldDisk.Clone())
			g.waitUntil(time.Second, "the first replica has its minimum position", func() bool { return strings.Contains(first.replica.Status().Reason, "to the floor") })
			if voter == "first" {
				second.restartWithDisk(oldDisk)
				*droppedMethods[second] = methodReport.ID()
			} else {
				*droppedMethods[first] = methodReport.ID()
				g.Run(time.Second)
				second.restartWithDisk(oldDisk)
				*droppedMethods[second] = 0
			}
			leader, _ := g.splitRoles()
			if id, _ := leader.replica.GetHistory(); id == previousID || len(leader.list.commands) > 0 {
				t.Errorf("history %d has the commands %q, expected none in another history than %d", id, leader.list.commands, previousID)
			}
		})
	}
}

func TestNewGroupStartsInAnyOrderAndAfterCrashes(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for crashTime := time.Duration(0); crashTime < 800*time.Millisecond; crashTime += 9 * time.Millisecond {
			g := newTestGroup(t, replicaCount)
			for _, member := range g.members {
				g.Run(130 * time.Millisecond)
				member.Start()
			}
			g.Run(crashTime)
			for _, member := range g.members {
				member.CutPower()
			}
			g.startAll()
		}
	}
}

// A replica that has reported its empty disk to a new group, but never joined it, has lost nothing.
func TestCrashDuringFirstStartIsNoLossOfData(t *testing.T) {
	g := newTestGroup(t, 3)
	late, erased := g.members[0], g.members[1]
	for _, member := range g.members {
		member.Start()
		g.Run(tickInterval / 5)
	}
	late.Kill() // It has responded to the others, and has not repeated its own queries yet.
	g.Run(5 * time.Second)
	erased.restartWithDisk(simenv.NewDisk())
	late.Start()
	g.checkConvergence()
}
