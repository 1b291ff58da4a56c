package raftgroup

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

func (g *testGroup) awaitDiagnosis(member *testMember) Diagnosis {
	g.t.Helper()
	var diagnosis *Diagnosis
	member.Process().Post(func() { member.replica.Diagnose(func(result Diagnosis) { diagnosis = &result }) })
	g.waitUntil(2*diagnosisTimeout, "the diagnosis has ended", func() bool { return diagnosis != nil })
	return *diagnosis
}

func TestDiagnosisAwaitsAGroupThatRecoversByItself(t *testing.T) {
	for name, inject := range map[string]func(g *testGroup, leader, follower *testMember) *testMember{
		"restarted follower": func(_ *testGroup, _, follower *testMember) *testMember {
			follower.restartWithDisk(follower.Disk)
			return follower
		},
		"restarted leader": func(_ *testGroup, leader, _ *testMember) *testMember {
			leader.restartWithDisk(leader.Disk)
			return leader
		},
		"dead leader": func(_ *testGroup, leader, follower *testMember) *testMember {
			leader.Kill()
			return follower
		},
		"empty disks": func(g *testGroup, leader, _ *testMember) *testMember {
			g.restoreDisks()
			return leader
		},
		"restart without the archive": func(g *testGroup, leader, _ *testMember) *testMember {
			g.archive.IsDown = true
			g.restoreDisks(g.cloneDisks()...)
			return leader
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := startArchivedGroup(t, 3)
			g.commit(70)
			leader, followers := g.splitRoles()
			if diagnosis := g.awaitDiagnosis(inject(g, leader, followers[0])); !diagnosis.IsServing {
				t.Errorf("the diagnosis is %+v, expected a group that serves", diagnosis)
			}
		})
	}
}

func TestDiagnosisReportsALongReplayOnAnotherReplica(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(40)
	g.members[2].Kill()
	g.members[1].MinWorkLatency = 300 * time.Millisecond
	g.archive.Latency = 900 * time.Millisecond
	for _, member := range g.members {
		member.restartWithDisk(simenv.NewDisk())
	}
	if diagnosis := g.awaitDiagnosis(g.members[0]); !strings.Contains(diagnosis.Progress, "replaying the archive") {
		t.Errorf("the diagnosis is %+v, expected a replay", diagnosis)
	}
}

func TestDiagnosisNamesWhatAnOverrideLeavesOut(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	survivor := g.members[0]
	requireErrorIs(t, survivor.Process().FS.MkdirAll("/data/raft.superseded-1", 0o700), nil)
	g.members[1].restartWithDisk(g.members[1].Disk)
	g.members[2].Kill()
	g.archive.IsDown = true
	diagnosis := g.awaitDiagnosis(survivor)
	for _, expected := range []string{"Replica 3 does not respond", "raft.superseded-1", "only the WAL archive"} {
		if diagnosis.Progress != "" || !slices.ContainsFunc(diagnosis.Omissions, func(sentence string) bool { return strings.Contains(sentence, expected) }) {
			t.Errorf("the diagnosis is %+v, expected no progress and the omission %q", diagnosis, expected)
		}
	}
}

func TestOverrideOnARestartedFollowerSparesAGroupThatServes(t *testing.T) {
	g := startArchivedGroup(t, 3)
	_, followers := g.splitRoles()
	follower, outcome := followers[0], new(errPending)
	follower.restartWithDisk(follower.Disk)
	follower.Process().Post(func() { follower.replica.OverrideUnlessServing(t.Context(), func(err error) { *outcome = err }) })
	requireErrorIs(t, g.awaitOutcome(outcome), nil)
	g.commit(1)
	if g.checkConvergence(); slices.Contains(follower.list.commands, "override") {
		t.Error("a group that serves has applied an override")
	}
}

func TestDiscardAcceptsOnlyTheIndexBeforeAFailure(t *testing.T) {
	g, lastIndex := startHaltedGroup(t, 3, 5)
	g.archive.IsDown = true // The restarted replicas apply nothing for 5 s.
	g.restoreDisks(g.cloneDisks()...)
	g.Run(time.Second)
	requireErrorIs(t, g.discardEntriesAfter(g.members[0], lastIndex-2), rpc.ErrRejected)
	g.archive.IsDown = false
	g.Run(5 * time.Second)
	requireErrorIs(t, g.discardEntriesAfter(g.members[0], lastIndex+1), rpc.ErrRejected)
	requireErrorIs(t, g.discardEntriesAfter(g.members[0], lastIndex), nil)
}

// panickingMachine panics at the command "fail".
type panickingMachine struct {
	*listMachine
	cause error
}

func (m panickingMachine) Apply(batch *pebble.Batch, command []byte) (any, error) {
	if string(command) == "fail" {
		panic(m.cause)
	}
	return m.listMachine.Apply(batch, command)
}

func TestDiscardDependsOnTheCauseOfTheFailure(t *testing.T) {
	for cause, expected := range map[error]error{errors.New("a violated assertion"): nil, syscall.ENOSPC: rpc.ErrRejected} {
		g := newTestGroup(t, 3)
		g.archive = simenv.NewArchiveServer()
		for _, member := range g.members {
			member.wrap = func(*simenv.Process) StateMachine { return panickingMachine{member.list, cause} }
		}
		g.startAll()
		g.commit(5)
		leader, _ := g.splitRoles()
		lastIndex := leader.replica.Status().Applied
		g.propose(leader, "fail")
		g.Run(20 * time.Second)
		requireErrorIs(t, g.discardEntriesAfter(leader, lastIndex), expected)
	}
}

func TestNonVoterSurvivesAHeartbeatOfALostLeader(t *testing.T) {
	g := newTestGroup(t, 5)
	for _, member := range g.members {
		member.file = groupFile{5, 3}
		member.Start()
	}
	g.commit(5)
	g.Run(time.Second)
	s := g.members[4].replica.session
	heartbeat := message{Type: int32(raftpb.MsgHeartbeat), Term: s.hardState.Term + 1, Commit: s.tail.last.Index + 5}
	s.post(func() {
		s.transport.receive(&envelope{Address: address{From: 1, To: 5}, Messages: []message{heartbeat}, Lineage: s.tail.lineage})
	})
	if g.Run(tickInterval); s.detached {
		t.Errorf("the replica has halted: %+v", g.members[4].replica.Status())
	}
	g.commit(1)
}

func TestLateNonVoterStartsNoHistoryAfterAnOverride(t *testing.T) {
	g := newTestGroup(t, 5)
	for _, member := range g.members[:3] {
		member.file = groupFile{3, 3}
		member.Start()
	}
	g.commit(5)
	g.members[1].Kill()
	g.members[2].Kill()
	for i, member := range g.members {
		member.Kill()
		if member.file = (groupFile{5, 5}); i > 0 {
			member.Disk = simenv.NewDisk()
		}
		member.Start()
		g.Run(15 * time.Millisecond) // The replicas then tick, and join, in the order of their IDs.
	}
	g.checkNoLeaderAmong(g.members...)
	g.members[0].replica.OverrideRestartRule()
	g.waitForVoters(5)
	g.commit(1)
	if id, isOverridden := g.findLeader().replica.GetHistory(); !isOverridden {
		t.Errorf("history %d has started after that of the override", id)
	}
}
