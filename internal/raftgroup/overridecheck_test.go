package raftgroup

import (
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/raftgroup/wal"
)

// startCopyFromSurvivor erases two replicas, gives the overrides, and returns once one of them copies the third's snapshot.
func startCopyFromSurvivor(t *testing.T, overriddenIndexes ...int) *testGroup {
	g := startTestGroup(t, 3)
	g.commandPadding = 300
	g.commit(40)
	g.startFromBackup(g.cloneFlushedDisk(g.members[0]))
	g.members[1].Start()
	g.members[2].Start()
	g.checkWaitsForOperator(g.members[1])
	for _, index := range overriddenIndexes {
		g.members[index].replica.OverrideRestartRule()
	}
	g.waitUntil(30*time.Second, "a replica copies the snapshot", func() bool {
		return slices.ContainsFunc(g.members, func(member *testMember) bool {
			return strings.Contains(member.replica.Status().Reason, "copying a snapshot")
		})
	})
	return g
}

func TestOverrideDoesNotGiveUpAReplicaThatStopsLater(t *testing.T) {
	g := startCopyFromSurvivor(t, 1, 2)
	g.members[0].Kill()
	g.checkNoLeaderAmong(g.members[1:]...)
	g.members[0].Start()
	g.checkConvergence()
}

func TestOverrideDoesNotGiveUpAReplicaThatFindsCorruptionLater(t *testing.T) {
	for _, overriddenIndex := range []int{0, 1} {
		g := startCopyFromSurvivor(t, overriddenIndex)
		g.members[0].Kill()
		corruptTables(g.members[0])
		g.members[0].Start()
		g.checkWaitsForOperator(g.members[2])
		requireErrorIs(t, g.requestOverride(g.members[2]), nil)
		g.acknowledged = nil
		g.checkDataIsRenamed(g.members[0])
	}
}

func TestCorruptBackupFailsTheCheckBeforeAnOverride(t *testing.T) {
	for name, corrupt := range map[string]func(*testGroup, *testMember){
		"none": func(*testGroup, *testMember) {},
		"record": func(_ *testGroup, member *testMember) {
			member.Disk.FlipBit(slices.Max(listFilesWith(member, "/log/")), 8*wal.RecordPrefixBytes)
		},
		"log": func(g *testGroup, member *testMember) {
			for _, name := range listFilesWith(member, "/log/") {
				requireErrorIs(g.t, member.Process().FS.Remove(name), nil)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := startTestGroup(t, 3)
			g.commit(5)
			restored := g.members[0]
			g.cloneFlushedDisk(restored)
			corrupt(g, restored)
			g.startFromBackup(restored.Disk)
			g.Run(time.Second)
			if err := restored.replica.CheckBeforeOverride(); (err == nil) != (name == "none") {
				t.Fatalf("the first check returned %v", err)
			}
			requireErrorIs(t, restored.replica.CheckBeforeOverride(), nil)
			if corruptTables(restored); restored.replica.CheckBeforeOverride() == nil {
				t.Error("the check passed with corrupt tables")
			}
		})
	}
}

func TestSecondStartRemembersTheCorruptionOfABackup(t *testing.T) {
	g := startTestGroup(t, 3)
	g.commit(5)
	restored := g.members[0]
	g.cloneFlushedDisk(restored)
	restored.Disk.FlipBit(slices.Max(listFilesWith(restored, "/log/")), 8*wal.RecordPrefixBytes)
	g.startFromBackup(restored.Disk)
	if g.Run(time.Second); restored.replica.discardedCorruption.Load() == nil {
		t.Fatal("the first start has found no corruption")
	}
	restored.restartWithDisk(restored.Disk)
	g.Run(time.Second)
	if restored.replica.CheckBeforeOverride() == nil {
		t.Error("the corrupt backup passes the check")
	}
}
