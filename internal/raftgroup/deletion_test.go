package raftgroup

import (
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/durablefile"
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
		for _, member := range g.members {
			member.restartWithDisk(member.Disk)
		}
		g.checkConvergence()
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

func TestKnownIssueDeletedFilesOfTheStateDatabaseAreNotNoticed(t *testing.T) {
	g := startTestGroup(t, 3)
	member := g.members[0]
	for _, name := range testutil.Must(member.Process().FS.List("/data/raft/state-1")) {
		g.deletePath("/data/raft/state-1/"+name, member)
	}
	g.commit(1)
	g.Run(time.Minute)
	g.checkConvergence()
	testutil.ExpectFailure(t, g.checkCopyOfDisk(member), "lacks its empty file marker.manifest")
}
