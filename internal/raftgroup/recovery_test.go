package raftgroup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

func (g *testGroup) waitForHalt(member *testMember) {
	g.t.Helper()
	g.waitUntil(5*time.Second, "the replica halts", func() bool { return strings.HasPrefix(member.replica.Status().Reason, "halted") })
}

func TestReplicaRecoversFromFullDisk(t *testing.T) {
	g := startTestGroup(t, 3)
	leader, _ := g.splitRoles()
	leader.Disk.Intercept = simenv.FailWhenFull
	requireErrorIs(t, g.awaitOutcome(g.propose(leader, "unknown outcome")), rpc.ErrUnavailable)
	g.waitForHalt(leader)
	_, _, err := leader.replica.State().Get([]byte("c"))
	requireErrorIs(t, err, rpc.ErrUnavailable)
	g.commit(200)
	leader.Disk.Intercept = nil
	g.checkConvergence()
}

func TestReplicaWithFullDiskDoesNotBlockARestart(t *testing.T) {
	g := startTestGroup(t, 3)
	_, followers := g.splitRoles()
	followers[0].Disk.Intercept = simenv.FailWhenFull
	g.commit(2)
	g.waitForHalt(followers[0])
	followers[1].restartWithDisk(followers[1].Disk)
	g.commit(2)
}

// TestFaultAtEveryDiskOperation takes a replica through its first start, a snapshot, appends and
// log compaction, once for each fault at each operation.
func TestFaultAtEveryDiskOperation(t *testing.T) {
	faults := map[string]func(*testGroup, *testMember) (func(), error){
		"error":             func(*testGroup, *testMember) (func(), error) { return nil, syscall.EIO },
		"power loss before": func(g *testGroup, m *testMember) (func(), error) { m.CutPower(); g.After(0, m.Start); return nil, nil },
		"power loss after": func(g *testGroup, m *testMember) (func(), error) {
			return func() { m.CutPower(); g.After(0, m.Start) }, nil
		},
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for faultIndex, reached := 0, true; reached; faultIndex++ {
				t.Run(fmt.Sprint(faultIndex), func(t *testing.T) {
					g := newTestGroup(t, 3)
					g.commandPadding = 400
					g.startAll()
					g.commit(12)
					g.Run(time.Second)
					_, followers := g.splitRoles()
					member, operationCount := followers[0], 0
					member.restartWithDisk(simenv.NewDisk())
					member.Disk.Intercept = func(simenv.Operation, string) (func(), error) {
						if operationCount++; operationCount == faultIndex+1 {
							return inject(g, member)
						}
						return nil, nil
					}
					g.checkConvergence()
					g.commit(12)
					g.Run(time.Second)
					g.checkConvergence()
					reached = operationCount > faultIndex
					member.Disk.Intercept = nil
					member.CutPower()
					g.startAll()
				})
				reached = reached && !t.Failed()
			}
		})
	}
}

func TestFlippedBitInAnyFileIsRepaired(t *testing.T) {
	g := startTestGroup(t, 3)
	g.commit(150)
	g.Run(time.Second)
	member := g.members[0]
	backup := member.Disk.Clone()
	for _, name := range backup.ListFiles() {
		for range 4 {
			corrupt := backup.Clone()
			corrupt.FlipBit(name, g.Random.Int())
			member.restartWithDisk(corrupt)
			g.checkConvergence()
		}
	}
}

// The new log starts at segment 1. A corrupt file with a higher number must not pass for its successor.
func TestEntriesAfterTheLossOfTheOnlySegmentAreKept(t *testing.T) {
	g := startTestGroup(t, 3)
	member := g.members[0]
	const corruptPath = "/data/raft/log/0000000000000014.log"
	if err := member.Process().FS.Rename("/data/raft/log/0000000000000001.log", corruptPath); err != nil {
		t.Fatal(err)
	}
	member.Kill()
	member.Disk.FlipBit(corruptPath, 0)
	g.startAll()
	g.commit(3)
	g.checkConvergence()
	expected := member.replica.session.tail.last
	g.Isolate(member.Name)
	member.restartWithDisk(member.Disk)
	g.Run(time.Second)
	if last := member.replica.session.tail.last; last != expected {
		t.Errorf("the log ends at %v after a restart, expected %v", last, expected)
	}
}

func TestCorruptionOnAllReplicasDeletesNothing(t *testing.T) {
	g := startTestGroup(t, 3)
	g.commit(3)
	g.checkConvergence()
	for _, member := range g.members {
		member.replica.Halt(storage.ErrCorrupt)
	}
	g.Run(time.Minute)
	for _, member := range g.members {
		g.waitForHalt(member)
		member.Kill()
	}
	g.startAll()
}

func TestUnclassifiedErrorHaltsPermanently(t *testing.T) {
	g := startTestGroup(t, 3)
	leader, followers := g.splitRoles()
	followers[0].list.applyError = errors.New("root mismatch")
	requireErrorIs(t, g.awaitOutcome(g.propose(leader, "fail")), nil)
	g.Run(time.Minute)
	if status := followers[0].replica.Status(); status.Ready || !strings.Contains(status.Reason, "root mismatch") {
		t.Errorf("status = %+v, expected a halt with its cause", status)
	}
	g.commit(1)
}

func TestPanicInCallbackReopensTheReplica(t *testing.T) {
	g := startTestGroup(t, 3)
	leader, _ := g.splitRoles()
	leader.replica.Propose([]byte("panic"), func(any, error) { panic("assertion") })
	requireErrorIs(t, g.awaitOutcome(g.propose(leader, "same entry")), rpc.ErrUnavailable)
	g.waitForHalt(leader)
	g.checkConvergence()
}

func TestNewerFormatIsRejectedAndKept(t *testing.T) {
	g := startTestGroup(t, 3)
	member := g.members[0]
	if err := member.Process().FS.Rename("/data/raft/marker.state.000001.v1-1", "/data/raft/marker.state.000001.v2-1"); err != nil {
		t.Fatal(err)
	}
	member.restartWithDisk(member.Disk)
	g.Run(time.Minute)
	hasLog := slices.ContainsFunc(member.Disk.ListFiles(), func(name string) bool { return strings.HasPrefix(name, "/data/raft/log/") })
	if reason := member.replica.Status().Reason; !strings.Contains(reason, `format "v2-1"`) || !hasLog {
		t.Errorf("reason = %q, log kept = %v; expected a halt that names the format", reason, hasLog)
	}
}
