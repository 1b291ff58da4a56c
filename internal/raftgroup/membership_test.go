package raftgroup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

// groupFile is what a cluster file says about a group.
type groupFile struct{ listedCount, voterCount int }

// startChangingGroup starts the first 3 of 5 machines.
func startChangingGroup(t *testing.T, archive *simenv.ArchiveServer) *testGroup {
	g := newTestGroup(t, 5)
	g.archive = archive
	g.startFirstThree()
	g.commit(2)
	g.checkConvergence()
	return g
}

func (g *testGroup) startFirstThree() {
	for _, member := range g.members {
		member.Start() // This sets its fields.
		member.Kill()
	}
	g.distributeFile(groupFile{3, 3})
}

func (g *testGroup) dialListed(p *simenv.Process, file groupFile) map[uint64]rpc.Caller {
	var names []string
	for _, member := range g.members[:file.listedCount] {
		names = append(names, member.Name)
	}
	return p.DialGroup(names)
}

// loadFile gives member a configuration, for its running process and for later ones.
func (g *testGroup) loadFile(member *testMember, file groupFile) {
	member.file = file
	if p, replica := member.Process(), member.replica; p != nil {
		p.Post(func() { replica.SetPeers(g.dialListed(p, file), g.dialListed(p, file), file.voterCount) })
	}
}

// distributeFile gives all listed replicas the configuration, and starts them. It stops the others.
func (g *testGroup) distributeFile(file groupFile) {
	for i, member := range g.members {
		if i < file.listedCount {
			g.loadFile(member, file)
			member.Start()
		} else {
			member.Kill()
		}
	}
}

func (g *testGroup) hasVoters(expectedCount int) bool {
	return !slices.ContainsFunc(g.members[:expectedCount], func(member *testMember) bool {
		status := member.replica.Status()
		return member.Process() == nil || status.Voters != VoterStatus{Count: expectedCount, TargetCount: expectedCount} || !status.Ready
	})
}

// waitForVoters commits commands until the first expectedCount replicas know that they are the voters.
func (g *testGroup) waitForVoters(expectedCount int) {
	g.t.Helper()
	for deadline := g.Elapsed() + 30*time.Second; !g.hasVoters(expectedCount); g.commit(1) {
		if g.Elapsed() > deadline {
			g.waitUntil(0, fmt.Sprint("the group has ", expectedCount, " voters"), func() bool { return false })
		}
		g.Run(10 * time.Millisecond)
	}
}

func (g *testGroup) changeVoters(voterCount int) {
	g.t.Helper()
	g.distributeFile(groupFile{5, voterCount})
	g.waitForVoters(voterCount)
	g.distributeFile(groupFile{voterCount, voterCount})
}

func TestGrownGroupToleratesADeadAndARestartedReplica(t *testing.T) {
	g := startChangingGroup(t, nil)
	g.commit(200) // The added replicas need a snapshot.
	g.changeVoters(5)
	g.members[0].Kill()
	g.members[1].restartWithDisk(simenv.NewDisk())
	g.commit(2)
	g.checkConvergence()
}

func TestGroupRemovesItsLeaderAndADeadReplica(t *testing.T) {
	g := startChangingGroup(t, nil)
	g.changeVoters(5)
	leader, _ := g.splitRoles()
	leader.replica.session.transfer.drainAndTransferTo(4)
	g.waitUntil(5*time.Second, "replica 4 leads", func() bool { return g.findLeader() == g.members[3] })
	g.distributeFile(groupFile{5, 3})
	g.members[4].Kill()
	g.waitForVoters(3)
	g.members[3].Kill()
	g.members[0].Kill()
	g.commit(2) // Two of five machines are a quorum now.
	g.checkConvergence()
}

func TestChangeWaitsUntilAllNewVotersHaveTheFile(t *testing.T) {
	g := startChangingGroup(t, nil)
	_, followers := g.splitRoles()
	for _, member := range g.members {
		if member != followers[0] {
			g.loadFile(member, groupFile{5, 5})
			member.Start()
		}
	}
	g.Run(10 * time.Second)
	leader, _ := g.splitRoles()
	if voters := leader.replica.Status().Voters; voters.Count != 3 || leader != followers[0] && voters.AwaitedID != followers[0].replica.config.ID {
		t.Fatalf("the leader has the voters %+v, expected 3 and a wait for %s", voters, followers[0].Name)
	}
	g.changeVoters(5)
}

func TestOldDiskAndFileDoNotReviveTheOldVoters(t *testing.T) {
	g := startChangingGroup(t, nil)
	stale, rolledBack := g.members[0], g.members[2]
	backup := rolledBack.Disk.Clone()
	g.changeVoters(5)
	g.Isolate(stale.Name)
	g.Isolate(g.members[1].Name)
	g.commit(2)

	rolledBack.Kill()
	g.loadFile(rolledBack, groupFile{3, 3})
	rolledBack.restartWithDisk(backup)
	g.Heal()
	g.Isolate(g.members[3].Name)
	g.Isolate(g.members[4].Name)
	g.Run(2 * time.Second)
	g.checkNoLeaderAmong(g.members[:3]...)
	g.Heal()
	g.loadFile(rolledBack, groupFile{5, 5})
	g.checkConvergence()
}

func TestRemovedReplicaGetsNoVote(t *testing.T) {
	g := startChangingGroup(t, nil)
	g.distributeFile(groupFile{5, 3})
	g.checkConvergence()
	voter, term := g.members[2].replica, g.members[2].replica.Status().Term
	// A transfer's vote request overrides the lease of the leader.
	request := message{Type: int32(raftpb.MsgVote), Term: term + 1, LogTerm: term, Index: 1 << 20, Context: []byte("CampaignTransfer")}
	for _, candidateID := range []uint64{4, 1} {
		methodStep.Notify(g.members[candidateID-1].Process().Dial(g.members[2].Name),
			&envelope{Address: address{Group: "test", From: candidateID, To: 3}, Messages: []message{request}})
		hasVoted := g.RunUntil(time.Second, func() bool { return voter.session.hardState.Term > term && voter.session.hardState.Vote == candidateID })
		if hasVoted != (candidateID == 1) {
			t.Errorf("replica 3 has voted for replica %d: %v", candidateID, hasVoted)
		}
	}
}

func TestArchiveRestoresDisksFromBeforeAChange(t *testing.T) {
	g := startChangingGroup(t, simenv.NewArchiveServer())
	for _, voterCount := range []int{5, 3} {
		disks := g.cloneDisks()
		g.changeVoters(voterCount)
		for _, restored := range [][]*simenv.Disk{disks, nil} {
			g.commit(2)
			g.restoreDisks(restored...)
			g.distributeFile(groupFile{voterCount, voterCount})
			if voterCount == 5 {
				g.members[0].Kill()
			}
			g.commit(2)
			g.members[0].Start()
			g.checkConvergence()
		}
	}
}

func TestOverrideContinuesFromABackupWithOtherVoters(t *testing.T) {
	for name, test := range map[string]struct {
		before, after groupFile
		backupIndex   int
	}{
		"from before a removal":       {groupFile{5, 5}, groupFile{3, 3}, 2},
		"from before an addition":     {groupFile{3, 3}, groupFile{5, 5}, 2},
		"of a replica without a vote": {groupFile{5, 3}, groupFile{5, 3}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			g := startChangingGroup(t, nil)
			g.distributeFile(test.before)
			g.waitForVoters(test.before.voterCount)
			g.checkConvergence()
			backup := g.members[test.backupIndex].Disk.Clone()
			for _, member := range g.members {
				member.Kill()
				member.Disk = simenv.NewDisk()
			}
			g.members[test.backupIndex].Disk = backup
			g.distributeFile(test.after)
			g.checkNoLeaderAmong(g.members[:test.after.listedCount]...)
			g.members[test.backupIndex].replica.OverrideRestartRule()
			g.waitForVoters(test.after.voterCount)
			g.checkConvergence()
		})
	}
}
