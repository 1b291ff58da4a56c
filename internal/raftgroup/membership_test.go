package raftgroup

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

// startChangingGroup starts replicas 1 to 3 of five machines.
func startChangingGroup(t *testing.T) *testGroup {
	g := newTestGroup(t, 5)
	for _, member := range g.members {
		member.Start() // This sets its fields.
		member.Kill()
	}
	g.distributeFile(NewReplicaRange(3), 0)
	g.commit(2)
	g.checkConvergence()
	return g
}

// loadFile gives the replica id a configuration, for its running process and for later ones.
func (g *testGroup) loadFile(id uint64, listed, standby ReplicaSet) {
	dialPeers := func(p *simenv.Process) map[uint64]rpc.Caller {
		peers := make(map[uint64]rpc.Caller)
		for _, peerID := range listed.List() {
			peers[peerID] = p.Dial(g.members[peerID-1].Name)
		}
		return peers
	}
	member := g.members[id-1]
	member.configure = func(config *Config) {
		config.Peers, config.Standby, config.InitialVoters = dialPeers(config.Loop.(*simenv.Process)), standby, NewReplicaRange(3)
	}
	if p := member.Process(); p != nil {
		member.replica.SetPeers(dialPeers(p), dialPeers(p), standby)
	}
}

// distributeFile gives all listed replicas the configuration, and starts them.
func (g *testGroup) distributeFile(listed, standby ReplicaSet) {
	for _, id := range listed.List() {
		g.loadFile(id, listed, standby)
		g.members[id-1].Start()
	}
}

// waitForVoters commits commands until all of expected know that they are the voters.
func (g *testGroup) waitForVoters(expected ReplicaSet) {
	g.t.Helper()
	for deadline := g.Elapsed() + 30*time.Second; slices.ContainsFunc(expected.List(), func(id uint64) bool {
		status := g.members[id-1].replica.Status()
		return status.Voters != expected || status.Changing || !status.Ready
	}); g.commit(1) {
		if g.Elapsed() > deadline {
			g.waitUntil(0, "the voters are "+expected.String(), func() bool { return false })
		}
	}
}

// moveToLastThree makes replicas 3 to 5 the voters, and leaves 1 and 2 running as standby.
func (g *testGroup) moveToLastThree() {
	g.t.Helper()
	g.distributeFile(NewReplicaRange(5), NewReplicaSet(1, 2))
	g.waitForVoters(NewReplicaSet(3, 4, 5))
}

func (g *testGroup) retireFirstTwo() {
	g.distributeFile(NewReplicaSet(3, 4, 5), 0)
	g.members[0].Kill()
	g.members[1].Kill()
}

func TestGrownGroupToleratesADeadAndARestartedReplica(t *testing.T) {
	g := startChangingGroup(t)
	g.commit(200) // The added replicas need a snapshot.
	g.distributeFile(NewReplicaRange(5), 0)
	g.waitForVoters(NewReplicaRange(5))
	g.members[0].Kill()
	g.members[1].restartWithDisk(simenv.NewDisk())
	g.commit(2)
	g.checkConvergence()
}

func TestGroupRemovesItsLeaderAndADeadReplica(t *testing.T) {
	g := startChangingGroup(t)
	g.distributeFile(NewReplicaRange(5), 0)
	g.waitForVoters(NewReplicaRange(5))
	leader, followers := g.splitRoles()
	standby := NewReplicaSet(leader.replica.config.ID, followers[0].replica.config.ID)
	g.distributeFile(NewReplicaRange(5), standby)
	followers[0].Kill()
	g.waitForVoters(NewReplicaRange(5) &^ standby)
	leader.Kill()
	followers[1].Kill()
	g.commit(2) // Two of five machines are a quorum now.
	g.checkConvergence()
}

func TestMembershipSurvivesAPowerLossOfAllVoters(t *testing.T) {
	g := startChangingGroup(t)
	g.moveToLastThree()
	g.retireFirstTwo()
	g.Run(time.Second)
	for _, member := range g.members[2:] {
		member.CutPower()
		member.Start()
	}
	g.checkConvergence()
}

func TestChangeWaitsUntilAllNewVotersHaveTheFile(t *testing.T) {
	g := startChangingGroup(t)
	leader, followers := g.splitRoles()
	outdatedID := followers[0].replica.config.ID
	for _, id := range (NewReplicaRange(5) &^ NewReplicaSet(outdatedID)).List() {
		g.loadFile(id, NewReplicaRange(5), 0)
	}
	g.Run(10 * time.Second)
	if status, awaited := leader.replica.Status(), NewReplicaSet(outdatedID, 4, 5); status.Voters != NewReplicaRange(3) || status.Awaited != awaited {
		t.Fatalf("the leader has the status %+v, expected 3 voters and a wait for %v", status, awaited)
	}
	g.distributeFile(NewReplicaRange(5), 0)
	g.waitForVoters(NewReplicaRange(5))
}

func TestOldDiskAndFileDoNotReviveTheOldVoters(t *testing.T) {
	g := startChangingGroup(t)
	stale, rolledBack := g.members[0], g.members[2]
	backup := rolledBack.Disk.Clone()
	g.Isolate(stale.Name)
	g.moveToLastThree()
	g.Isolate(g.members[1].Name)
	g.commit(2)

	rolledBack.Kill()
	g.loadFile(3, NewReplicaRange(3), 0)
	rolledBack.restartWithDisk(backup)
	g.Heal()
	for _, member := range g.members[3:] {
		g.Isolate(member.Name)
	}
	g.checkNoLeaderAmong(g.members[:3]...)
	g.Heal()
	g.loadFile(3, NewReplicaRange(5), NewReplicaSet(1, 2))
	g.checkConvergence()
}

func TestReusedNumbersAndAnEmptyDiskFormNoNewGroup(t *testing.T) {
	g := startChangingGroup(t)
	g.moveToLastThree()
	g.retireFirstTwo()
	for _, member := range g.members[:3] {
		member.Kill()
		member.Disk = simenv.NewDisk()
	}
	for _, member := range g.members[3:] {
		g.Isolate(member.Name)
	}
	g.distributeFile(NewReplicaRange(5), NewReplicaSet(4, 5))
	g.checkNoLeaderAmong(g.members[:3]...)
	g.Heal()
	g.waitForVoters(NewReplicaRange(3))
	g.checkConvergence()
}

func TestRemovedReplicaGetsNoVote(t *testing.T) {
	g := startChangingGroup(t)
	g.moveToLastThree()
	g.checkConvergence()
	voter, term := g.members[2].replica, g.members[2].replica.Status().Term
	// A transfer's vote request overrides the lease of the leader.
	request := message{Type: int32(raftpb.MsgVote), Term: term + 1, LogTerm: term, Index: 1 << 20, Context: []byte("CampaignTransfer")}
	for _, candidateID := range []uint64{1, 4} {
		methodStep.Notify(g.members[candidateID-1].Process().Dial(g.members[2].Name),
			&envelope{Address: address{Group: "test", From: candidateID, To: 3}, Messages: []message{request}})
		hasVoted := g.RunUntil(time.Second, func() bool { return voter.session.hardState.Term > term && voter.session.hardState.Vote == candidateID })
		if hasVoted != (candidateID == 4) {
			t.Errorf("replica 3 has voted for replica %d: %v", candidateID, hasVoted)
		}
	}
}

func TestOverrideContinuesFromABackupWithOtherVoters(t *testing.T) {
	for name, backupID := range map[string]uint64{"from before the change": 3, "of a replica without a vote yet": 4} {
		t.Run(name, func(t *testing.T) {
			g := startChangingGroup(t)
			g.distributeFile(NewReplicaRange(5), NewReplicaSet(4, 5))
			g.commit(2)
			g.checkConvergence()
			backup := g.members[backupID-1].Disk.Clone()
			for _, member := range g.members {
				member.Kill()
				member.Disk = simenv.NewDisk()
			}
			g.members[backupID-1].Disk = backup
			voters := map[uint64]ReplicaSet{3: NewReplicaSet(3, 4, 5), 4: NewReplicaRange(5)}[backupID]
			g.distributeFile(voters, 0)
			g.checkNoLeaderAmong(g.members[voters.List()[0]-1:]...)
			g.members[4].replica.OverrideFloor()
			g.waitForVoters(voters)
			g.checkConvergence()
		})
	}
}

func TestOverrideContinuesFromTheOnlyCopyOnAStandbyReplica(t *testing.T) {
	for name, test := range map[string]struct {
		isRestarted  bool
		overriddenID uint64
	}{
		"running, override on a voter": {false, 1}, "running, override on it": {false, 4},
		"started last, override on a voter": {true, 1}, "started last, override on it": {true, 4},
	} {
		t.Run(name, func(t *testing.T) {
			g := startChangingGroup(t)
			g.distributeFile(NewReplicaRange(4), NewReplicaSet(4))
			g.commit(2)
			g.checkConvergence()
			if test.isRestarted {
				g.members[3].Kill()
			}
			for _, member := range g.members[:3] {
				member.restartWithDisk(simenv.NewDisk())
			}
			g.checkNoLeaderAmong(g.members[:3]...)
			g.members[3].Start()
			g.checkWaitsForOperator(g.members[0])
			g.members[test.overriddenID-1].replica.OverrideFloor()
			g.waitForVoters(NewReplicaRange(3))
			g.checkConvergence()
		})
	}
}
