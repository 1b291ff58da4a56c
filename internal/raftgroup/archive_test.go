package raftgroup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/walarchive"
)

// startArchivedGroup returns a group whose archive gets a snapshot after about 50 entries.
func startArchivedGroup(t *testing.T, replicaCount int) *testGroup {
	t.Helper()
	g := newTestGroup(t, replicaCount)
	g.archive = simenv.NewArchiveServer()
	g.startAll()
	g.awaitCompleteArchive()
	return g
}

func (g *testGroup) awaitCompleteArchive() {
	g.t.Helper()
	g.waitUntil(30*time.Second, "the archive is complete", func() bool {
		leader := g.findLeader()
		return leader != nil && leader.replica.Status().Archive.IsComplete
	})
}

func (g *testGroup) awaitArchiveProblem(expected string) {
	g.t.Helper()
	g.waitUntil(30*time.Second, fmt.Sprintf("the archive has the problem %q", expected), func() bool {
		return slices.ContainsFunc(g.members, func(member *testMember) bool {
			return strings.Contains(member.replica.Status().Archive.Problem, expected)
		})
	})
}

func (g *testGroup) cloneDisks() (disks []*simenv.Disk) {
	for _, member := range g.members {
		disks = append(disks, member.Disk.Clone())
	}
	return disks
}

// restoreDisks restarts all members. A missing disk is empty.
func (g *testGroup) restoreDisks(disks ...*simenv.Disk) {
	for i, member := range g.members {
		if i < len(disks) {
			member.restartWithDisk(disks[i].Clone())
		} else {
			member.restartWithDisk(simenv.NewDisk())
		}
	}
}

// checkArchiveHasEverything erases the group, which must return with every acknowledged command.
func (g *testGroup) checkArchiveHasEverything() {
	g.t.Helper()
	g.awaitCompleteArchive()
	g.restoreDisks()
	g.checkConvergence()
	g.commit(1)
}

// corruptObject flips a bit in the object with the given rank among those whose names contain part.
func (g *testGroup) corruptObject(part string, rank int) {
	g.archive.CorruptObject(g.listObjectNames(part)[rank])
}

func TestGroupReturnsFromItsArchive(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for _, commandCount := range []int{3, 200} {
			t.Run(fmt.Sprintf("%d replicas, %d commands", replicaCount, commandCount), func(t *testing.T) {
				g := startArchivedGroup(t, replicaCount)
				g.commit(5)
				oldest := g.cloneDisks()
				g.commit(commandCount)
				newer := g.cloneDisks()
				for _, disks := range [][]*simenv.Disk{oldest, nil, {newer[0], oldest[1]}, oldest[:1], newer} {
					g.commit(commandCount)
					leader, _ := g.splitRoles()
					checkedID, _ := leader.replica.GetHistory()
					g.restoreDisks(disks...)
					g.checkConvergence()
					if leader, _ = g.splitRoles(); !leader.replica.IsHistoryConfirmed(checkedID) {
						t.Errorf("the archive does not confirm the history: %+v", leader.replica.session.applied)
					}
				}
			})
		}
	}
}

func TestNothingIsAppliedBeforeItIsArchived(t *testing.T) {
	g := startArchivedGroup(t, 3)
	leader, _ := g.splitRoles()
	g.archive.IsDown = true
	write, read := g.propose(leader, "held"), g.read(leader)
	g.Run(1500 * time.Millisecond)
	requireErrorIs(t, *write, errPending)
	requireErrorIs(t, *read, errPending)
	for _, member := range g.members {
		if len(member.list.commands) > 0 {
			t.Errorf("%s has applied %q", member.Name, member.list.commands)
		}
	}
	g.archive.IsDown = false
	requireErrorIs(t, errors.Join(g.awaitOutcome(write), g.awaitOutcome(read)), nil)
	if status := leader.replica.Status().Archive; !status.IsComplete {
		t.Errorf("the archive has the status %+v after a short outage", status)
	}
}

func TestArchiveBecomesCompleteAfterEachFault(t *testing.T) {
	for _, test := range []struct {
		name, expectedProblem string
		inject                func(g *testGroup, backup *walarchive.MemoryStore)
	}{
		{"down", "refused", func(g *testGroup, _ *walarchive.MemoryStore) { g.archive.IsDown = true }},
		{"full", "is full", func(g *testGroup, _ *walarchive.MemoryStore) { g.archive.IsFull = true; g.commit(1) }},
		{"old", "is old", func(g *testGroup, backup *walarchive.MemoryStore) { g.archive.ReplaceStore(backup) }},
		{"empty", "is empty", func(g *testGroup, _ *walarchive.MemoryStore) { g.archive.ReplaceStore(walarchive.NewMemoryStore()) }},
		{"corrupt head", "corrupt", func(g *testGroup, _ *walarchive.MemoryStore) { g.corruptObject("/log/", 0) }},
		{"corrupt log", "corrupt", func(g *testGroup, _ *walarchive.MemoryStore) { g.corruptObject("/log/", 1) }},
		{"corrupt part", "corrupt", func(g *testGroup, _ *walarchive.MemoryStore) { g.corruptObject("/blob/", 0) }},
		{"corrupt manifest", "corrupt", func(g *testGroup, _ *walarchive.MemoryStore) { g.corruptObject("/manifest/", 0) }},
	} {
		for _, commandCount := range []int{5, 150} {
			t.Run(fmt.Sprintf("%s for %d commands", test.name, commandCount), func(t *testing.T) {
				g := startArchivedGroup(t, 3)
				g.commit(60)
				g.Run(2 * time.Second) // A later snapshot would replace a corrupt object.
				backup := g.archive.Store.Clone()
				g.commit(10)
				test.inject(g, backup)
				g.awaitArchiveProblem(test.expectedProblem)
				g.commit(commandCount)
				g.archive.IsDown, g.archive.IsFull = false, false
				g.checkArchiveHasEverything()
			})
		}
	}
}

func TestFailedArchiveDelaysCommandsForTwoSeconds(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.archive.IsDown = true
	startTime := g.Elapsed()
	g.commit(20)
	if duration := g.Elapsed() - startTime; duration > 2500*time.Millisecond {
		t.Errorf("20 commands took %v of virtual time", duration)
	}
}

func TestFullArchiveIsSuspendedSooner(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.archive.IsFull = true
	g.Run(5 * time.Second)
	startTime := g.Elapsed()
	g.commit(1)
	if duration := g.Elapsed() - startTime; duration > 1500*time.Millisecond {
		t.Errorf("the command took %v of virtual time", duration)
	}
}

func TestGroupRestartsWithoutItsArchive(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	leader, _ := g.splitRoles()
	checkedID, _ := leader.replica.GetHistory()
	g.archive.IsDown = true
	startTime := g.Elapsed()
	g.restoreDisks(g.cloneDisks()...)
	g.commit(1)
	if duration := g.Elapsed() - startTime; duration > 7*time.Second {
		t.Errorf("the restart took %v of virtual time", duration)
	}
	if leader, _ = g.splitRoles(); leader.replica.IsHistoryConfirmed(checkedID) {
		t.Error("an unreachable archive confirms the history")
	}
	g.archive.IsDown = false
	if g.awaitCompleteArchive(); !leader.replica.IsHistoryConfirmed(checkedID) {
		t.Error("the archive does not confirm the history after its return")
	}
}

func TestRestartDuringASuspensionIsNeverConfirmed(t *testing.T) {
	g := startArchivedGroup(t, 3)
	leader, _ := g.splitRoles()
	checkedID, _ := leader.replica.GetHistory()
	g.archive.IsDown = true
	g.commit(5)
	g.restoreDisks(g.cloneDisks()...)
	g.archive.IsDown = false
	g.checkConvergence()
	if g.awaitCompleteArchive(); g.findLeader().replica.IsHistoryConfirmed(checkedID) {
		t.Error("the archive confirms a history that began during a suspension")
	}
}

func TestErasedGroupWaitsForItsArchive(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	g.archive.IsDown = true
	g.restoreDisks()
	g.checkNoLeaderAmong(g.members...)
	g.archive.IsDown = false
	g.checkConvergence()
}

// overrideOnAdvice gives the override to a member that asks for one with a reason that contains expected.
func (g *testGroup) overrideOnAdvice(expected string) {
	g.t.Helper()
	g.checkNoLeaderAmong(g.members...)
	index := slices.IndexFunc(g.members, func(member *testMember) bool {
		reason := member.replica.Status().Reason
		return strings.Contains(reason, expected) && strings.HasSuffix(reason, OverrideAdvice)
	})
	if index < 0 {
		g.t.Fatalf("no reason contains %q; the first is %q", expected, g.members[0].replica.Status().Reason)
	}
	g.members[index].replica.OverrideRestartRule()
}

func TestLostMajorityWithAnOpenSuspensionWaitsForOverride(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	g.archive.IsDown = true
	g.commit(5)
	g.checkConvergence()
	g.restoreDisks(g.cloneDisks()[0])
	g.archive.IsDown = false
	g.overrideOnAdvice("the archive is old or was suspended")
	g.checkConvergence()
	g.checkArchiveHasEverything()
}

func TestGroupBehindACorruptArchiveWaitsForOverride(t *testing.T) {
	for name, isErased := range map[string]bool{"old disks": false, "empty disks": true} {
		t.Run(name, func(t *testing.T) {
			g := startArchivedGroup(t, 3)
			g.commit(5)
			disks := g.cloneDisks()
			g.commit(10)
			if g.corruptObject("/log/", 3); isErased {
				disks = nil
			}
			g.restoreDisks(disks...)
			g.overrideOnAdvice("the archive cannot be replayed")
			g.acknowledged = g.acknowledged[:11]
			g.checkConvergence()
			g.checkArchiveHasEverything()
		})
	}
}

func TestGroupThatContinuedOnOldDisksHaltsWhenItsArchiveReturns(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	disks := g.cloneDisks()
	g.commit(5)
	g.acknowledged, g.archive.IsDown = g.acknowledged[:5], true
	g.restoreDisks(disks...)
	g.commit(10)
	lostNames := g.archive.Store.ListNames()
	g.archive.IsDown = false
	g.awaitArchiveProblem(OverrideAdvice)
	g.overrideOnAdvice("another history")
	g.checkConvergence()
	g.checkArchiveHasEverything()
	if names := g.archive.Store.ListNames(); !slices.Contains(names, lostNames[slices.IndexFunc(lostNames, func(name string) bool { return strings.Contains(name, "/log/") })]) {
		t.Errorf("the lost entries are not among %q", names)
	}
}

// checkingMachine has checked the history checkedID.
type checkingMachine struct {
	*listMachine
	checkedID *uint64
}

func (m checkingMachine) GetCheckedHistoryID() uint64 { return *m.checkedID }

// startOnOldDisksWithoutArchive returns a group that has committed entries of a new history, and the last checked history.
func startOnOldDisksWithoutArchive(t *testing.T, replicaCount, lostCount int) (g *testGroup, checkedID *uint64) {
	g, checkedID = startArchivedGroup(t, replicaCount), new(uint64)
	for _, member := range g.members {
		member.wrap = func(*simenv.Process) StateMachine { return checkingMachine{member.list, checkedID} }
	}
	g.commit(5)
	*checkedID, _ = g.findLeader().replica.GetHistory()
	disks := g.cloneDisks()
	g.commit(lostCount)
	g.archive.IsDown = true
	g.restoreDisks(disks...)
	g.commit(2)
	g.acknowledged = g.acknowledged[:5+lostCount]
	return g, checkedID
}

func TestUncheckedHistoryGivesWayToALateArchive(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for _, lostCount := range []int{1, 10, 200} {
			t.Run(fmt.Sprintf("%d replicas, %d commands", replicaCount, lostCount), func(t *testing.T) {
				g, _ := startOnOldDisksWithoutArchive(t, replicaCount, lostCount)
				g.archive.IsDown = false
				g.awaitCompleteArchive()
				g.checkConvergence()
				g.checkArchiveHasEverything()
			})
		}
	}
}

func TestCheckedHistoryWaitsForOverrideBesideALateArchive(t *testing.T) {
	g, checkedID := startOnOldDisksWithoutArchive(t, 3, 10)
	*checkedID, _ = g.findLeader().replica.GetHistory()
	g.restoreDisks(g.cloneDisks()...) // The next history is unchecked.
	g.commit(1)
	g.archive.IsDown = false
	g.awaitArchiveProblem(OverrideAdvice)
}

// A create that was in flight at the rollback arrives after the replay, and before the new leader's first.
func TestLateAppendOfALostLeaderReplacesCommittedEntries(t *testing.T) {
	g := startArchivedGroup(t, 3)
	disks := g.cloneDisks()
	g.commit(5)
	var deliverLate func()
	g.archive.InterceptCreate = func(_, _ string, deliver func()) bool {
		deliverLate = deliver
		return true
	}
	leader, _ := g.splitRoles()
	g.propose(leader, "late")
	g.waitUntil(time.Second, "the leader appends", func() bool { return deliverLate != nil })
	g.restoreDisks(disks...)
	g.archive.InterceptCreate = func(string, string, func()) bool {
		deliverLate()
		return false
	}
	g.commit(5)
	if g.checkConvergence(); !slices.Contains(g.members[0].list.commands, "late") {
		t.Errorf("the group is missing the archived command: %q", g.members[0].list.commands)
	}
	g.checkArchiveHasEverything()
}

func TestCopiesOfAGroupShareOneHistory(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	clone := addTestGroup(t, g.Environment, "clone-", 3)
	clone.archive = g.archive
	clone.restoreDisks(g.cloneDisks()...)
	for range 5 {
		for _, pair := range [][]*testGroup{{clone, g}, {g, clone}} {
			writer, other := pair[0], pair[1]
			writer.acknowledged = slices.Clone(other.acknowledged)
			writer.commit(2)
			writer.checkConvergence()
			if stale := other.findLeader(); stale != nil {
				requireErrorIs(t, other.awaitOutcome(other.read(stale)), rpc.ErrNotLeader)
			}
		}
	}
}

// startOvertakenGroup returns a group whose archive has two further commands from a copy of its running replicas.
func startOvertakenGroup(t *testing.T) *testGroup {
	return startGroupOvertakenBy(t, "first of the other copy", "second")
}

func startGroupOvertakenBy(t *testing.T, commands ...string) *testGroup {
	other := startArchivedGroup(t, 3)
	other.commit(5)
	g := startArchivedGroup(t, 3) // The same seed gives the same run.
	g.commit(5)
	leader, _ := other.splitRoles()
	for _, command := range commands {
		requireErrorIs(t, other.awaitOutcome(other.propose(leader, command)), nil)
	}
	g.archive.Store, g.acknowledged = other.archive.Store, other.acknowledged
	return g
}

func TestReadOfAnOvertakenGroupFails(t *testing.T) {
	g := startOvertakenGroup(t)
	requireErrorIs(t, g.awaitOutcome(g.read(g.findLeader())), rpc.ErrNotLeader)
	g.checkConvergence()
}

func TestEntriesOfTheSameTermGiveWayToTheArchive(t *testing.T) {
	g := startOvertakenGroup(t)
	leader := g.findLeader()
	first := g.propose(leader, "first")
	g.Run(50 * time.Millisecond)
	g.propose(leader, "second")
	requireErrorIs(t, g.awaitOutcome(first), rpc.ErrUnavailable)
	g.commit(2)
	if g.checkConvergence(); slices.Contains(g.members[0].list.commands, "first") {
		t.Errorf("the group has applied a command that the archive is missing: %q", g.members[0].list.commands)
	}
}

func TestDiskFromBeforeARecoveryIsSetAsideByTheArchive(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	backup, disks := g.archive.Store.Clone(), g.cloneDisks()
	g.commit(100)
	lostDisks := g.cloneDisks()
	g.archive.ReplaceStore(backup)
	g.restoreDisks(disks...)
	g.acknowledged = g.acknowledged[:5]
	g.checkConvergence()
	g.members[0].replica.OverrideRestartRule()
	g.waitUntil(10*time.Second, "the override is applied", func() bool { return slices.Contains(g.members[0].list.commands, "override") })
	g.commit(5)
	g.awaitCompleteArchive()
	g.restoreDisks(lostDisks...)
	g.checkConvergence()
}

// The other replicas can elect one whose own writes are still in progress.
func TestLeaderWithASlowDiskLinksItsEntriesToItsWholeLog(t *testing.T) {
	g := startArchivedGroup(t, 5)
	leader, followers := g.splitRoles()
	followers[0].MinWorkLatency = time.Second
	g.commit(3)
	leader.Kill()
	followers[0].MinWorkLatency = 0
	g.Run(leaseTicks * tickInterval)
	s := followers[0].replica.session
	s.post(s.election.campaign)
	g.commit(3)
	if s = g.findLeader().replica.session; s.applied.Checksum != s.proposals.link {
		t.Errorf("the chained checksum is %x, expected %x", s.applied.Checksum, s.proposals.link)
	}
	leader.Start()
	g.checkArchiveHasEverything()
}

func TestSnapshotFromTheArchiveDiscardsNoAcknowledgedEntry(t *testing.T) {
	g := newTestGroup(t, 3)
	g.archive = simenv.NewArchiveServer()
	for _, member := range g.members {
		member.configure = func(config *Config) { config.Limits.SegmentBytes = 1 << 20 } // The state is not flushed.
	}
	g.startAll()
	g.commit(60)
	g.Run(2 * time.Second)
	g.commit(5)
	g.corruptObject("/log/", 0)
	g.corruptObject("/log/", 2)
	g.restoreDisks(g.cloneDisks()...)
	g.checkConvergence()
}

func TestLeaderTransfersIfOnlyItCannotReachTheArchive(t *testing.T) {
	g := startArchivedGroup(t, 3)
	leader, _ := g.splitRoles()
	g.Block(leader.Name, simenv.ArchiveName)
	g.commit(3)
	g.awaitCompleteArchive()
	g.Heal()
	g.checkArchiveHasEverything()
}

func TestOutageOfTheArchiveCausesNoLeadershipTransfer(t *testing.T) {
	g := startArchivedGroup(t, 3)
	leader, _ := g.splitRoles()
	term := leader.replica.Status().Term
	for seconds := range 10 {
		g.archive.IsDown = true
		g.commit(3)
		g.Run(time.Duration(seconds) * 1300 * time.Millisecond)
		g.archive.IsDown = false
		g.awaitCompleteArchive()
	}
	if status := leader.replica.Status(); status.Term != term {
		t.Errorf("the term has changed from %d to %d", term, status.Term)
	}
}

func TestArchivedLogOfALargeStateHasABoundedNumberOfObjects(t *testing.T) {
	const entryLimit = 30
	g := newTestGroup(t, 3)
	g.archive = simenv.NewArchiveServer()
	for _, member := range g.members {
		member.configure = func(config *Config) {
			config.Limits.ArchiveSnapshotBytes, config.Limits.ArchiveSnapshotEntries = 1<<40, entryLimit
		}
	}
	g.startAll()
	g.awaitCompleteArchive()
	for range 10 * entryLimit {
		g.commit(1)
		g.Run(200 * time.Millisecond)
	}
	logNames := slices.DeleteFunc(g.archive.Store.ListNames(), func(name string) bool { return !walarchive.IsLogName(name) })
	if len(logNames) > 2*entryLimit {
		t.Errorf("the archive has %d log objects, expected at most %d", len(logNames), 2*entryLimit)
	}
}
