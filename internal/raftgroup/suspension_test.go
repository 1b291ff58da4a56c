package raftgroup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/testutil"
)

// startCopiesOfPausedGroup pauses g, and returns copies of it that have acknowledged further commands.
func startCopiesOfPausedGroup(g *testGroup) *testGroup {
	for _, member := range g.members {
		member.Pause()
	}
	copies := addTestGroup(g.t, g.Environment, "clone-", len(g.members))
	copies.archive, copies.acknowledged = g.archive, slices.Clone(g.acknowledged)
	copies.restoreDisks(g.cloneDisks()...)
	copies.commit(2)
	copies.Run(3 * time.Second)
	return copies
}

// checkOneHistory sends commands to the leaders of both groups for duration. The applied commands must never diverge.
func checkOneHistory(first, second *testGroup, duration time.Duration) {
	first.t.Helper()
	for endTime := first.Elapsed() + duration; first.Elapsed() < endTime; first.Run(100 * time.Millisecond) {
		var longest []string
		for _, g := range []*testGroup{first, second} {
			if leader := g.findLeader(); leader != nil {
				g.propose(leader, fmt.Sprint(leader.Name, " at ", g.Elapsed()))
			}
			for _, member := range g.members {
				commands := member.list.commands
				if length := min(len(commands), len(longest)); !slices.Equal(commands[:length], longest[:length]) {
					g.t.Fatalf("fork: %s has applied %q, and another replica %q", member.Name, commands, longest)
				} else if len(commands) > length {
					longest = commands
				}
			}
		}
	}
}

func TestResumedGroupDoesNotForkFromItsCopies(t *testing.T) {
	for _, latency := range []time.Duration{0, 200 * time.Millisecond, 350 * time.Millisecond, 700 * time.Millisecond} {
		for _, dropsConnections := range []bool{false, true} {
			t.Run(fmt.Sprintf("latency %v, dead connections %t", latency, dropsConnections), func(t *testing.T) {
				g := startArchivedGroup(t, 3)
				g.commit(5)
				copies := startCopiesOfPausedGroup(g)
				g.archive.Latency = latency
				for _, member := range g.members {
					if dropsConnections {
						member.DropArchiveConnections()
					}
					member.Resume()
				}
				checkOneHistory(g, copies, 40*time.Second)
			})
		}
	}
}

func TestFencedLeaderNeverSuspends(t *testing.T) {
	g := startOvertakenGroup(t)
	leader := g.findLeader()
	outcome := g.propose(leader, "fenced")
	g.waitUntil(time.Second, "the append fails", func() bool { return leader.replica.session.archiveHealth.lastError != nil })
	g.archive.IsDown = true
	g.Run(time.Minute)
	requireErrorIs(t, *outcome, errPending)
	g.awaitArchiveProblem("a copy of the group may have changed the archive")
	g.archive.IsDown = false
	g.commit(1)
	g.checkConvergence()
}

func TestResumedGroupSuspendsAnArchiveThatStaysDown(t *testing.T) {
	g := startArchivedGroup(t, 3)
	for _, member := range g.members {
		member.Pause()
		g.After(5*time.Second, member.Resume)
	}
	g.archive.IsDown = true
	g.Run(5*time.Second + (comparisonTicks-10)*tickInterval)
	if status := g.findLeader().replica.Status().Archive; !g.findLeader().replica.session.applied.Archive.IsActive {
		t.Errorf("the archive is suspended before the timeout: %+v", status)
	}
	g.commit(3)
}

func TestResumedGroupRevealsNothingBeforeItHasComparedASlowArchive(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.archive.WriteLatency = 500 * time.Millisecond
	g.commit(20)
	g.awaitArchiveProblem("slow")
	g.Run(3 * time.Second)
	copies := startCopiesOfPausedGroup(g)
	for _, member := range g.members {
		member.Resume()
	}
	checkOneHistory(g, copies, 20*time.Second)
}

func TestSlowArchiveIsSuspendedUntilItIsFast(t *testing.T) {
	for _, latency := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond, time.Second, 1500 * time.Millisecond, 2500 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) {
			g := startArchivedGroup(t, 3)
			g.archive.WriteLatency = latency
			for endTime := g.Elapsed() + 10*time.Second; g.Elapsed() < endTime; {
				g.commit(1)
			}
			for range 5 { // An idle group does not resume, although its reads are fast.
				startTime := g.Elapsed()
				g.commit(25)
				status := g.findLeader().replica.Status().Archive
				if duration := g.Elapsed() - startTime; duration > time.Second || !strings.Contains(status.Problem, "slow") {
					t.Fatalf("25 commands took %v of virtual time, and the status is %+v", duration, status)
				}
				g.Run(20 * time.Second)
			}
			g.archive.WriteLatency = 0
			g.checkArchiveHasEverything()
		})
	}
}

// countLostCommands returns the number of acknowledged commands that the leader is missing.
func (g *testGroup) countLostCommands() int {
	commands := g.findLeader().list.commands
	return len(slices.DeleteFunc(slices.Clone(g.acknowledged), func(command string) bool { return slices.Contains(commands, command) }))
}

// A suspended archive gets the entries only after they are acknowledged, so it is missing the last ones when all disks are lost.
func TestKnownIssueSlowArchiveIsNoCompleteBackup(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.archive.WriteLatency = 300 * time.Millisecond
	g.commit(50)
	for range 10 {
		g.Run(20 * time.Second)
		g.commit(25)
	}
	status := g.findLeader().replica.Status().Archive

	g.restoreDisks()
	g.archive.WriteLatency = 0
	if !g.RunUntil(time.Minute, func() bool { return g.findLeader() != nil }) {
		g.overrideOnAdvice("suspended")
		g.waitUntil(time.Minute, "a replica leads", func() bool { return g.findLeader() != nil })
	}
	var violation error
	if lostCount := g.countLostCommands(); lostCount > 0 {
		violation = fmt.Errorf("the restore loses %d acknowledged commands, after the problem %q", lostCount, status.Problem)
	}
	testutil.ExpectFailure(t, violation, `the restore loses (\d+) acknowledged commands, after the problem "the archive is slow: a call took 30\dms, and max_latency is 250ms"`,
		testutil.Severity{Min: 1, Max: 25})
}

func TestSlowArchiveIsMissingOnlyTheCommandsOfTwoAppends(t *testing.T) {
	for _, latency := range []time.Duration{300 * time.Millisecond, time.Second, 2500 * time.Millisecond, 8 * time.Second} {
		t.Run(latency.String(), func(t *testing.T) {
			const interval = 100 * time.Millisecond
			g := startArchivedGroup(t, 3)
			g.archive.WriteLatency = latency
			generation := g.findLeader().replica.Status().Archive.Generation
			for range 600 {
				g.commit(1)
				g.Run(interval)
			}
			if status := g.findLeader().replica.Status().Archive; status.Generation != generation {
				t.Errorf("the status is %+v, expected the generation %d, whose next entries the log must keep", status, generation)
			}
			g.restoreDisks()
			g.archive.WriteLatency = 0
			g.overrideOnAdvice("suspended")
			g.waitUntil(time.Minute, "a replica leads", func() bool { return g.findLeader() != nil })
			// The leader also measures a read now and then.
			if lostCount, limit := g.countLostCommands(), int(2*latency/interval)+1; lostCount > limit {
				t.Errorf("the restore loses %d acknowledged commands, expected at most %d", lostCount, limit)
			}
		})
	}
}

// A follower knows nothing of the append that has fenced its leader, and has the entries that this leader could not archive.
func TestSuccessorOfAFencedLeaderWaitsForAnUnreadableHead(t *testing.T) {
	g := startOvertakenGroup(t)
	g.archive.IsUnreadable = func(string) bool { return true }
	leader := g.findLeader()
	for index := range 3 {
		g.propose(leader, fmt.Sprint("fenced ", index))
		g.Run(50 * time.Millisecond)
	}
	leader.Kill()
	g.Run(7 * time.Second)
	for _, member := range g.members {
		if slices.Contains(member.list.commands, "fenced 0") {
			t.Fatalf("fork: %s has applied %q", member.Name, member.list.commands)
		}
	}
	g.archive.IsUnreadable = nil
	leader.Start()
	g.checkConvergence()
}

func TestModerateLatencyAndSingleStallsCauseNoSuspension(t *testing.T) {
	g := startArchivedGroup(t, 3)
	for index := range 100 {
		g.archive.WriteLatency = 100 * time.Millisecond
		if index%20 == 0 {
			g.archive.WriteLatency = 1500 * time.Millisecond
		}
		g.commit(1)
		if status := g.findLeader().replica.Status().Archive; !status.IsComplete {
			t.Fatalf("the status is %+v after %d commands", status, index+1)
		}
	}
}

func TestOldDisksWaitForOverrideAfterARecordedSuspension(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	disks := g.cloneDisks()
	g.archive.WriteLatency = time.Second
	g.commit(5)
	g.awaitArchiveProblem("slow")
	g.Run(3 * time.Second)
	g.archive.IsDown = true
	g.commit(5)
	g.restoreDisks(disks...)
	g.archive.IsDown, g.archive.WriteLatency = false, 0
	g.overrideOnAdvice("suspended")
	g.acknowledged = g.acknowledged[:5]
	g.checkConvergence()
	g.checkArchiveHasEverything()
}

func TestPreferredReplicaWithoutTheArchiveDoesNotLead(t *testing.T) {
	for name, impair := range map[string]func(*testGroup, *testMember){
		"unreachable": func(g *testGroup, member *testMember) { g.Block(member.Name, simenv.ArchiveName) },
		"slow":        func(_ *testGroup, member *testMember) { member.ArchiveLatency = 500 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			g := newTestGroup(t, 3)
			preferred := g.members[0]
			g.archive, preferred.configure = simenv.NewArchiveServer(), func(config *Config) { config.Preferred = true }
			g.startAll()
			isLeading := func() bool { return g.findLeader() == preferred }
			g.waitUntil(20*time.Second, "the preferred replica leads", isLeading)
			impair(g, preferred)
			g.commit(20)
			g.awaitCompleteArchive()
			if isLeading() || g.RunUntil(2*time.Minute, isLeading) {
				t.Error("the preferred replica leads")
			}
			g.Heal()
			preferred.ArchiveLatency = 0
			g.waitUntil(time.Minute, "the preferred replica leads again", isLeading)
		})
	}
}

func TestHigherLatencyLimitKeepsASlowArchiveComplete(t *testing.T) {
	g := newTestGroup(t, 3)
	g.archive = simenv.NewArchiveServer()
	for _, member := range g.members {
		member.configure = func(config *Config) { config.Limits.MaxArchiveLatency = time.Second }
	}
	g.archive.WriteLatency = 500 * time.Millisecond
	g.startAll()
	g.commit(30)
	g.checkArchiveHasEverything()
}

func TestArchiveCatchesUpOverASlowLink(t *testing.T) {
	g := newTestGroup(t, 3)
	g.archive, g.retainedLogBytes = simenv.NewArchiveServer(), 64<<20
	g.startAll()
	g.awaitCompleteArchive()
	g.archive.IsDown, g.archive.MaxCreateBytes = true, 1<<20
	g.commit(1)
	source := rand.NewChaCha8([32]byte{})
	for range 24 {
		command := make([]byte, 64<<10)
		_, _ = source.Read(command) // It must not be compressible.
		testutil.RequireNoError(t, g.awaitOutcome(g.propose(g.findLeader(), string(command))))
	}
	g.archive.IsDown = false
	g.Run(5 * archiveCallTimeout)
	g.checkArchiveHasEverything()
}
