package raftgroup

import (
	"fmt"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sim/simenv"
)

const loadInterval = 20 * time.Millisecond

func startDeferringGroup(t *testing.T, replicaCount int) *testGroup {
	g := newTestGroup(t, replicaCount)
	g.archive, g.retainedLogBytes = simenv.NewArchiveServer(), 1<<30
	for _, member := range g.members {
		member.configure = func(config *Config) { config.DeferCommitNotices, config.DeferSpareFollowers = true, true }
	}
	g.startAll()
	g.awaitCompleteArchive()
	return g
}

// runLoad proposes an entry after each loadInterval. It returns the longest latency, and how often a follower's log has grown in an interval.
func (g *testGroup) runLoad(entryCount int) (maxLatency time.Duration, growthCount int) {
	leader, followers := g.splitRoles()
	lastIndexes, completedCount := make(map[*testMember]uint64), 0
	for range entryCount {
		command, startTime := fmt.Sprint("command-", g.Elapsed()), g.Elapsed()
		leader.replica.Propose([]byte(command), func(_ any, err error) {
			if err != nil {
				g.t.Errorf("%s failed: %v", command, err)
			}
			g.acknowledged = append(g.acknowledged, command)
			maxLatency, completedCount = max(maxLatency, g.Elapsed()-startTime), completedCount+1
		})
		g.Run(loadInterval)
		for _, follower := range followers {
			if follower.Process() != nil && follower.replica.session.tail.last.Index != lastIndexes[follower] {
				lastIndexes[follower] = follower.replica.session.tail.last.Index
				growthCount++
			}
		}
	}
	for follower := range lastIndexes {
		if lag := leader.replica.Status().Applied - follower.replica.Status().Applied; lag > uint64(3*tickInterval/loadInterval) {
			g.t.Errorf("%s has applied %d entries fewer than the leader, expected at most those of 3 ticks", follower.Name, lag)
		}
	}
	g.waitUntil(time.Second, "all commands are completed", func() bool { return completedCount == entryCount })
	return maxLatency, growthCount
}

func TestSpareFollowersReceiveEntriesOncePerTick(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		g := startDeferringGroup(t, replicaCount)
		g.runLoad(20)
		maxLatency, growthCount := g.runLoad(200)
		if actual, expected := growthCount, replicaCount/2*(200+50); actual > expected || maxLatency > loadInterval {
			t.Errorf("%d replicas: the followers' logs have grown %d times and a command took %v, expected at most %d and %v",
				replicaCount, actual, maxLatency, expected, loadInterval)
		}
		g.checkConvergence()
	}
}

func TestSpareFollowerReplacesAFailedOne(t *testing.T) {
	g := startDeferringGroup(t, 3)
	g.runLoad(50)
	leader, _ := g.splitRoles()
	g.members[leader.replica.session.spares.ranking[0].id-1].Kill()
	if maxLatency, _ := g.runLoad(5); maxLatency > 2*loadInterval {
		t.Errorf("a command took %v after the failure, expected at most %v", maxLatency, 2*loadInterval)
	}
	if maxLatency, _ := g.runLoad(50); maxLatency > loadInterval {
		t.Errorf("a later command took %v, expected at most %v", maxLatency, loadInterval)
	}
	g.checkConvergence()
}

func TestNoFollowerIsSpareWithoutTheArchive(t *testing.T) {
	g := newTestGroup(t, 3)
	for _, member := range g.members {
		member.configure = func(config *Config) { config.DeferSpareFollowers = true }
	}
	g.startAll()
	if _, growthCount := g.runLoad(100); growthCount != 2*100 {
		t.Errorf("the followers' logs have grown %d times, expected 100 times each", growthCount)
	}
}

func TestLeaderWithASpareFollowerIsReplacedWithinTheElectionTimeout(t *testing.T) {
	for entryCount := 50; entryCount < 55; entryCount++ { // The spare is between 0 and 4 entries behind.
		g := startDeferringGroup(t, 3)
		g.runLoad(entryCount)
		leader, _ := g.splitRoles()
		leader.Kill()
		g.waitUntil((electionTicks+jitterTicks+1)*tickInterval, "another replica serves", func() bool { return g.findLeader() != nil })
		g.checkConvergence()
	}
}
