package raftgroup

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/raftgroup/leadership"
	"heliotrope.example/mtca/internal/sim/simenv"
)

func listFilesWith(member *testMember, substring string) []string {
	return slices.DeleteFunc(member.Disk.ListFiles(), func(name string) bool { return !strings.Contains(name, substring) })
}

// cloneFlushedDisk returns the disk that a clean stop of member would leave.
func (g *testGroup) cloneFlushedDisk(member *testMember) *simenv.Disk {
	g.checkConvergence()
	requireErrorIs(g.t, member.replica.session.state.Flush(), nil)
	return member.Disk.Clone()
}

func (g *testGroup) requestOverride(member *testMember) error {
	outcome := new(errPending)
	member.Process().Post(func() { member.replica.RequestOverride(func(err error) { *outcome = err }) })
	return g.awaitOutcome(outcome)
}

// startFromBackup erases all disks, and starts only the first replica, on a copy of backup.
func (g *testGroup) startFromBackup(backup *simenv.Disk) {
	for _, member := range g.members {
		member.Kill()
		member.Disk = simenv.NewDisk()
	}
	g.Run(time.Second)
	g.members[0].restartWithDisk(backup.Clone())
}

func (g *testGroup) checkDataIsRenamed(member *testMember) {
	g.t.Helper()
	g.checkConvergence()
	if len(listFilesWith(member, "/raft.superseded-")) == 0 {
		g.t.Fatalf("%s has the files %q, expected its superseded data among them", member.Name, member.Disk.ListFiles())
	}
	g.commit(1)
	g.checkConvergence()
}

func TestReplicaThatMissedOverrideRejoinsByCopying(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for _, absence := range []string{"stopped", "killed", "isolated"} {
			t.Run(fmt.Sprint(replicaCount, absence), func(t *testing.T) {
				g := startTestGroup(t, replicaCount)
				g.commit(2)
				g.checkConvergence()
				absent, followers := g.splitRoles()
				erased, lagging := followers[:replicaCount/2], followers[replicaCount/2:]
				for _, member := range lagging {
					g.Isolate(member.Name)
				}
				g.commit(10)
				if absence == "stopped" {
					requireErrorIs(t, absent.replica.session.state.Flush(), nil)
				}
				if absence != "isolated" {
					absent.Kill()
				}
				g.Heal()
				g.Isolate(absent.Name)
				for _, member := range erased {
					member.restartWithDisk(simenv.NewDisk())
				}
				for _, member := range erased {
					requireErrorIs(t, g.requestOverride(member), nil)
				}
				g.acknowledged = g.acknowledged[:2]
				g.commit(2)
				g.Heal()
				absent.Start()
				g.checkDataIsRenamed(absent)
			})
		}
	}
}

func TestDiskFromBeforeRestoreRejoinsByCopying(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for _, variant := range []string{"one restart", "full restart", "restart after override", "no override", "clock behind"} {
			t.Run(fmt.Sprint(replicaCount, variant), func(t *testing.T) {
				g := startTestGroup(t, replicaCount)
				g.commit(2)
				restored, returning := g.members[0], g.members[2]
				backup := g.cloneFlushedDisk(restored)
				for range 3 {
					for _, member := range g.members { // Each restart raises the term.
						member.restartWithDisk(member.Disk)
						g.commit(3)
						g.checkConvergence()
						if variant == "clock behind" {
							member.ClockOffset -= time.Hour
						}
					}
					earlierDisk := g.cloneFlushedDisk(returning)
					g.startFromBackup(backup)
					if variant == "no override" {
						for _, member := range g.members[1:] {
							member.Disk = backup.Clone()
						}
					} else {
						requireErrorIs(t, g.requestOverride(restored), nil)
					}
					if variant == "restart after override" {
						restored.CutPower()
					}
					g.acknowledged = g.acknowledged[:2]
					g.startAll()
					g.commit(2)
					if variant == "full restart" || variant == "no override" {
						for _, member := range g.members {
							member.CutPower()
						}
					}
					returning.restartWithDisk(earlierDisk)
					g.startAll()
					g.checkDataIsRenamed(returning)
				}
			})
		}
	}
}

func TestEarlierHistoryWithHigherTermsDoesNotReplaceMajority(t *testing.T) {
	g := startTestGroup(t, 3)
	backup := g.cloneFlushedDisk(g.members[0])
	var disks []*simenv.Disk
	for _, offset := range []time.Duration{time.Hour, 0} {
		g.members[0].ClockOffset, g.acknowledged = offset, nil
		g.startFromBackup(backup)
		requireErrorIs(t, g.requestOverride(g.members[0]), nil)
		g.startAll()
		g.commit(2)
		disks = append(disks, g.members[2].Disk.Clone())
	}
	g.members[2].restartWithDisk(disks[0])
	for _, member := range g.members {
		member.restartWithDisk(member.Disk)
	}
	g.checkWaitsForOperator(g.members[0])
	g.members[2].restartWithDisk(simenv.NewDisk())
	g.checkConvergence()
}

func TestOverrideOnTheOnlyReplicaOfTheLatestHistoryReplacesTheOthers(t *testing.T) {
	g := startTestGroup(t, 3)
	backup := g.cloneFlushedDisk(g.members[0])
	g.commit(2)
	earlierDisks := []*simenv.Disk{g.cloneFlushedDisk(g.members[1]), g.cloneFlushedDisk(g.members[2])}
	g.startFromBackup(backup)
	requireErrorIs(t, g.requestOverride(g.members[0]), nil)
	g.acknowledged = nil
	g.startAll()
	g.commit(2)
	for i, disk := range append([]*simenv.Disk{g.cloneFlushedDisk(g.members[0])}, earlierDisks...) {
		g.members[i].restartWithDisk(disk)
	}
	g.checkWaitsForOperator(g.members[0])
	requireErrorIs(t, g.requestOverride(g.members[0]), nil)
	g.checkDataIsRenamed(g.members[1])
}

func TestBackupWithAnUnappliedLaterHistoryWaitsForOverride(t *testing.T) {
	g := startTestGroup(t, 3)
	g.commit(2)
	disks := []*simenv.Disk{g.cloneFlushedDisk(g.members[0]), g.cloneFlushedDisk(g.members[1]), nil}
	g.startFromBackup(simenv.NewDisk())
	g.acknowledged = nil
	g.members[1].Start()
	g.members[2].Start()
	g.waitUntil(5*time.Second, "a replica has written the first entry", func() bool {
		s := g.members[2].replica.session
		return s != nil && s.opened && s.log.GetLast().Index > 1
	})
	disks[2] = g.members[2].Disk.Clone()
	for i, disk := range disks {
		g.members[i].restartWithDisk(disk)
	}
	g.checkWaitsForOperator(g.members[2])
	requireErrorIs(t, g.requestOverride(g.members[2]), nil)
	g.checkDataIsRenamed(g.members[0])
}

func TestSnapshotOfALostHistoryIsNotInstalled(t *testing.T) {
	g := startTestGroup(t, 5)
	g.commit(2)
	g.checkConvergence()
	leader, followers := g.splitRoles()
	survivor, nextLeader := followers[0], followers[1]
	survivor.replica.SetIneligible(leadership.CauseClock, "another replica must lead")
	g.Run(time.Second)
	g.Isolate(survivor.Name)
	g.Isolate(nextLeader.Name)
	g.commit(300)
	g.Run(time.Second)
	g.Heal()
	g.Isolate(nextLeader.Name)
	session := survivor.replica.session
	g.waitUntil(5*time.Second, "the snapshot is copied", func() bool { return session.downloads.current != nil && session.downloads.current.complete })
	lostIndex := session.downloads.current.applied.Position.Index
	g.Isolate(leader.Name)
	for _, member := range append(followers[2:], leader) {
		member.restartWithDisk(simenv.NewDisk())
	}
	g.Run(2 * time.Second)
	g.Heal()
	if reason := survivor.replica.Status().Reason; reason != "no leader" {
		t.Errorf("the survivor has the reason %q, expected no leader", reason)
	}
	requireErrorIs(t, g.requestOverride(leader), nil)
	if g.RunUntil(10*time.Second, func() bool { return session.tail.last.Index >= lostIndex }) {
		t.Fatalf("the survivor has acknowledged index %d, which the leader is missing", lostIndex)
	}
	g.acknowledged = g.acknowledged[:2]
	g.checkConvergence()
}

func TestOverrideIsRememberedAfterManyHistories(t *testing.T) {
	g := startTestGroup(t, 3)
	g.startFromBackup(g.cloneFlushedDisk(g.members[0]))
	requireErrorIs(t, g.requestOverride(g.members[0]), nil)
	g.startAll()
	g.commit(1)
	expected := g.findLeader().replica.GetOverrideID()
	for range maxLineageLength + 1 {
		for _, member := range g.members {
			member.Kill()
		}
		g.startAll()
	}
	if actual := g.findLeader().replica.GetOverrideID(); actual != expected || actual == 0 {
		t.Errorf("the override has the ID %d, expected %d", actual, expected)
	}
}

func TestMissingFileOnAllReplicasDeletesNothing(t *testing.T) {
	for _, name := range []string{"marker.state.000001.v1-1", "log/0000000000000002.log"} {
		t.Run(name, func(t *testing.T) {
			g := newTestGroup(t, 3)
			g.retainedLogBytes = 1 << 20
			g.startAll()
			for len(listFilesWith(g.members[0], "/log/")) < 3 {
				g.commit(3)
			}
			g.commit(3)
			g.checkConvergence()
			var expected [][]string
			listData := func(member *testMember) []string {
				return append(listFilesWith(member, ".sst"), listFilesWith(member, "/log/")...)
			}
			for _, member := range g.members {
				requireErrorIs(t, member.Process().FS.Remove("/data/raft/"+name), nil)
				expected = append(expected, listData(member))
				member.restartWithDisk(member.Disk)
			}
			g.checkNoLeaderAmong(g.members...)
			for i, member := range g.members {
				if actual := listData(member); !slices.Equal(actual, expected[i]) {
					t.Errorf("%s has the files %q, expected %q", member.Name, actual, expected[i])
				}
			}
		})
	}
}

func TestOverrideKeepsIncompleteBackup(t *testing.T) {
	g := startTestGroup(t, 3)
	g.commit(5)
	restored := g.members[0]
	g.cloneFlushedDisk(restored)
	tables := listFilesWith(restored, ".sst")
	requireErrorIs(t, restored.Process().FS.Remove(tables[len(tables)-1]), nil)
	g.startFromBackup(restored.Disk.Clone())
	for range 2 { // While the disk is being opened, and after the halt.
		if err := g.requestOverride(restored); err == nil {
			t.Fatalf("the override returned %v, expected a rejection", err)
		}
	}
	g.members[1].Start()
	g.members[2].Start()
	g.checkWaitsForOperator(g.members[1])
	requireErrorIs(t, g.requestOverride(g.members[1]), nil)
	g.acknowledged = nil
	g.checkDataIsRenamed(restored)
}
