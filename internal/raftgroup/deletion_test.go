package raftgroup

import (
	"fmt"
	"path/filepath"
	"slices"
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

// checkRestartOfAll checks that the disks alone store every acknowledged command.
func (g *testGroup) checkRestartOfAll() {
	g.t.Helper()
	for _, member := range g.members {
		member.restartWithDisk(member.Disk)
	}
	g.checkConvergence()
}

var deletions = []struct{ directory, pattern string }{
	{"/data", "raft"},
	{"/data/raft", "log"},
	{"/data/raft", "marker.*"},
	{"/data/raft/log", "*01.log"},
	{"/data/raft/state-1", "*"},
	{"/data/raft/state-1", "*.sst"},
	{"/data/raft/state-1", "MANIFEST-*"},
	{"/data/raft/state-1", "marker.format-version.*"},
	{"/data/raft/state-1", "marker.manifest.*"},
}

// startGroupForDeletion returns a group with tables and several log segments, of which the state covers only some.
func startGroupForDeletion(t *testing.T, archive *simenv.ArchiveServer, commandCount int) *testGroup {
	g := newTestGroup(t, 3)
	g.archive, g.retainedLogBytes = archive, 1<<20
	g.startAll()
	g.commit(commandCount)
	g.Run(time.Second)
	return g
}

func TestReplicaWithDeletedFilesCopiesTheGroupsData(t *testing.T) {
	for _, test := range deletions {
		t.Run(test.directory+"/"+test.pattern, func(t *testing.T) {
			g := startGroupForDeletion(t, nil, 100)
			leader, followers := g.splitRoles()
			for _, member := range append([]*testMember{leader}, followers...) {
				g.deleteFiles(test.directory, test.pattern, member)
				g.commit(1)
				g.Run(time.Minute)
				g.checkConvergence()
				testutil.RequireNoError(t, g.checkCopyOfDisk(member))
			}
		})
	}
}

func TestFilesDeletedOnAllReplicasLoseNoCommand(t *testing.T) {
	for _, test := range deletions {
		for name, commandCount := range map[string]int{"no flush": 2, "short log": 30, "long log": 100} {
			t.Run(test.directory+"/"+test.pattern+", "+name, func(t *testing.T) {
				g := startGroupForDeletion(t, simenv.NewArchiveServer(), commandCount)
				g.deleteFiles(test.directory, test.pattern, g.members...)
				g.commit(2)
				g.Run(time.Minute)
				g.commit(2)
				g.checkConvergence()
				for _, member := range g.members {
					testutil.RequireNoError(t, g.checkCopyOfDisk(member))
				}
				g.archive.IsDown = true
				g.checkRestartOfAll()
			})
		}
	}
}

func TestFilesDeletedOnAllReplicasWithoutAnArchiveAreReportedAsLost(t *testing.T) {
	for _, test := range deletions {
		for _, commandCount := range []int{2, 100} {
			t.Run(fmt.Sprintf("%s/%s, %d commands", test.directory, test.pattern, commandCount), func(t *testing.T) {
				g := startGroupForDeletion(t, nil, commandCount)
				leader, _ := g.splitRoles()
				g.deleteFiles(test.directory, test.pattern, g.members...)
				g.propose(leader, "after the deletion")
				g.Run(time.Minute)
				for _, member := range g.members {
					if member.replica.Status().Ready && !slices.Contains(member.list.commands, g.acknowledged[commandCount-1]) {
						t.Errorf("%s is ready without an acknowledged command", member.Name)
					}
				}
			})
		}
	}
}

func TestOverrideEndsTheWaitAfterTheLogsOfAllReplicasAreDeleted(t *testing.T) {
	g := startGroupForDeletion(t, nil, 2)
	leader, _ := g.splitRoles()
	g.deletePath("/data/raft/log", g.members...)
	g.propose(leader, "after the deletion")
	g.Run(time.Second)
	g.checkWaitsForOperator(leader)
	leader.replica.OverrideRestartRule()
	g.acknowledged = nil
	g.commit(1)
	g.checkConvergence()
}

// The padding makes the state database flush while the disk is full.
func TestLogsDeletedOnFullDisksLoseNoCommand(t *testing.T) {
	for _, padding := range []int{0, 2 << 10} {
		g := startArchivedGroup(t, 3)
		g.commandPadding = padding
		g.commit(2)
		g.checkConvergence()
		leader, _ := g.splitRoles()
		for _, member := range g.members {
			member.Disk.Intercept = simenv.FailWhenFull
		}
		g.deletePath("/data/raft/log", g.members...)
		outcome := g.propose(leader, "waits for space")
		if g.Run(time.Minute); *outcome == nil {
			t.Error("the group acknowledged a command that is on no disk")
		}
		for _, member := range g.members {
			member.Disk.Intercept = nil
		}
		g.checkConvergence()
		g.commit(2)
		g.checkRestartOfAll()
	}
}

func TestNoCommandIsAcknowledgedToDeletedFiles(t *testing.T) {
	for _, path := range []string{"/data/raft", "/data/raft/log"} {
		g := startTestGroup(t, 3)
		leader, _ := g.splitRoles()
		g.deletePath(path, g.members...)
		if err := g.awaitOutcome(g.propose(leader, "not durable")); err == nil {
			t.Errorf("the group acknowledged a command after %s was deleted", path)
		}
	}
}
