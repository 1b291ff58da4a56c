package raftgroup

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/testutil"
)

func (g *testGroup) deletePath(path string, members ...*testMember) {
	for _, member := range members {
		fs := member.Process().FS
		testutil.RequireNoError(g.t, fs.RemoveAll(path))
		testutil.RequireNoError(g.t, durablefile.SyncDirectory(fs, fs.PathDir(path)))
	}
}

func TestDeletedLogFilesOfAllReplicasLoseNoCommand(t *testing.T) {
	g := startTestGroup(t, 3)
	for _, commandCount := range []int{2, 30, 100} {
		g.commit(commandCount)
		g.deletePath("/data/raft/log", g.members...)
		g.commit(2)
		g.checkConvergence()
		g.checkRestartOfAll()
	}
}

func TestReplicaWithADeletedDirectoryCopiesTheGroupsData(t *testing.T) {
	g := startTestGroup(t, 3)
	g.commit(2)
	leader, followers := g.splitRoles()
	for _, member := range append([]*testMember{leader}, followers...) {
		g.deletePath("/data/raft", member)
		g.commit(1)
		g.Run(time.Second)
		g.checkConvergence()
		testutil.RequireNoError(t, g.checkCopyOfDisk(member))
	}
}

func TestReplicasWithDeletedDirectoriesAcknowledgeNothingAndStayOpen(t *testing.T) {
	g := startTestGroup(t, 3)
	g.commit(2)
	leader, _ := g.splitRoles()
	g.deletePath("/data/raft", g.members...)
	outcome := g.propose(leader, "not durable")
	g.Run(time.Minute)
	if *outcome == nil {
		t.Error("the group acknowledged a command that is on no disk")
	}
	for _, member := range g.members {
		if status := member.replica.Status(); status.Ready || !strings.Contains(status.Reason, "deleted") {
			t.Errorf("%s has the status %+v, expected a reason that names the deletion", member.Name, status)
		}
		_, closer, err := member.replica.State().Get([]byte("c00000000"))
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, closer.Close())
	}
}

// deleteFiles deletes the files in directory whose names match pattern.
func (g *testGroup) deleteFiles(directory, pattern string, members ...*testMember) {
	g.t.Helper()
	for _, member := range members {
		names := slices.DeleteFunc(testutil.Must(member.Process().FS.List(directory)), func(name string) bool {
			return !testutil.Must(filepath.Match(pattern, name))
		})
		if len(names) == 0 {
			g.t.Fatalf("%s has no file %s in %s", member.Name, pattern, directory)
		}
		for _, name := range names {
			g.deletePath(directory+"/"+name, member)
		}
	}
}

// checkRestartOfAll checks that the disks alone hold every acknowledged command.
func (g *testGroup) checkRestartOfAll() {
	g.t.Helper()
	for _, member := range g.members {
		member.restartWithDisk(member.Disk)
	}
	g.checkConvergence()
}

func TestReplicaWithDeletedFilesOfItsStateDatabaseCopiesTheGroupsData(t *testing.T) {
	for _, test := range []struct {
		pattern      string
		commandCount int
	}{{"*", 0}, {"*.sst", 100}, {"MANIFEST-*", 100}} {
		t.Run(test.pattern, func(t *testing.T) {
			g := startTestGroup(t, 3)
			g.commit(test.commandCount)
			leader, followers := g.splitRoles()
			for _, member := range append([]*testMember{leader}, followers...) {
				g.deleteFiles("/data/raft/state-1", test.pattern, member)
				g.commit(1)
				g.Run(time.Minute)
				g.checkConvergence()
				testutil.RequireNoError(t, g.checkCopyOfDisk(member))
			}
		})
	}
}

func TestDeletedMarkersOfAllReplicasAreCreatedAgain(t *testing.T) {
	g := startTestGroup(t, 3)
	g.deleteFiles("/data/raft", "marker.*", g.members...)
	g.deleteFiles("/data/raft/state-1", "marker.*", g.members...)
	g.commit(100)
	g.Run(minScrubInterval + time.Second)
	g.commit(1)
	g.checkRestartOfAll()
}

func TestDeletedOlderLogFilesOfAllReplicasLoseNoCommand(t *testing.T) {
	g := newTestGroup(t, 3)
	g.retainedLogBytes = 1 << 20
	g.startAll()
	for leader, _ := g.splitRoles(); len(leader.replica.session.log.segments) < 3; {
		g.commit(1)
	}
	g.checkConvergence()
	g.deleteFiles("/data/raft/log", "*01.log", g.members...)
	g.Run(minScrubInterval + time.Second)
	g.checkRestartOfAll()
}

// failLogCopies leaves space for everything but the copy of a deleted log file.
func failLogCopies(operation simenv.Operation, name string) (after func(), err error) {
	if operation == simenv.OperationWrite && strings.HasSuffix(name, "/log.tmp") {
		return nil, syscall.ENOSPC
	}
	return nil, nil
}

func TestDeletedLogFilesStayOpenUntilThereIsSpaceForTheirCopy(t *testing.T) {
	checkDeletedLogFilesStayOpen(t, failLogCopies, 0, 2<<10) // The second fills a segment with each command.
}

func TestDeletedLogFilesStayOpenOnAFullDisk(t *testing.T) {
	checkDeletedLogFilesStayOpen(t, simenv.FailWhenFull, 0)
}

// The padding makes the state database flush while the disk is full.
func TestKnownIssueFailedFlushClosesDeletedLogFiles(t *testing.T) {
	g := startTestGroup(t, 3)
	g.commandPadding = 2 << 10
	g.commit(2)
	g.checkConvergence()
	leader, _ := g.splitRoles()
	for _, member := range g.members {
		member.Disk.Intercept = simenv.FailWhenFull
	}
	g.deletePath("/data/raft/log", g.members...)
	g.propose(leader, "waits for space")
	g.Run(time.Minute)
	for _, member := range g.members {
		member.Disk.Intercept = nil
	}
	g.Run(time.Minute)
	var violation error
	if leader.replica.Status().Ready && !slices.Contains(leader.list.commands, g.acknowledged[0]) {
		violation = errors.New("the group is ready without an acknowledged command")
	}
	testutil.ExpectFailure(t, violation, "without an acknowledged command")
}

func checkDeletedLogFilesStayOpen(t *testing.T, intercept func(simenv.Operation, string) (func(), error), paddings ...int) {
	for _, padding := range paddings {
		g := startTestGroup(t, 3)
		g.commandPadding = padding
		g.commit(2)
		g.checkConvergence()
		leader, _ := g.splitRoles()
		for _, member := range g.members {
			member.Disk.Intercept = intercept
		}
		g.deletePath("/data/raft/log", g.members...)
		outcome := g.propose(leader, "waits for space")
		if g.Run(time.Minute); *outcome == nil {
			t.Error("the group acknowledged a command that is on no disk")
		}
		for _, member := range g.members {
			if member.Disk.Intercept = nil; !durablefile.IsMissing(member.Process().FS, "/data/raft/log.tmp") {
				t.Errorf("%s has left log.tmp behind", member.Name)
			}
		}
		g.checkConvergence()
		g.commit(2)
		g.checkRestartOfAll()
	}
}

func TestReplicaWithoutSpaceForItsDeletedLogCopiesTheGroupsData(t *testing.T) {
	g := startTestGroup(t, 3)
	g.commit(100)
	leader, _ := g.splitRoles()
	leader.Disk.Intercept = failLogCopies
	g.deletePath("/data/raft/log", leader)
	g.commit(1)
	g.Run(time.Minute)
	g.checkConvergence()
	testutil.RequireNoError(t, g.checkCopyOfDisk(leader))
}

func TestReplicasThatAllLackTheirManifestAreReplacedInTurn(t *testing.T) {
	g := startTestGroup(t, 3)
	g.commit(100)
	g.deleteFiles("/data/raft/state-1", "MANIFEST-*", g.members...)
	for range 10 {
		g.Run(deletionRetryInterval)
		g.commit(1)
	}
	g.checkConvergence()
	for _, member := range g.members {
		testutil.RequireNoError(t, g.checkCopyOfDisk(member))
	}
	g.checkRestartOfAll()
}

func TestGroupThatNeedsAReplicaWithoutItsManifestKeepsCommitting(t *testing.T) {
	g := startTestGroup(t, 3)
	leader, followers := g.splitRoles()
	followers[0].Kill()
	g.deleteFiles("/data/raft/state-1", "MANIFEST-*", leader)
	for second := range 300 {
		if second == 150 {
			followers[0].Start()
		}
		g.Run(time.Second)
		g.commit(1)
	}
	g.checkConvergence()
	testutil.RequireNoError(t, g.checkCopyOfDisk(leader))
}
