package raftgroup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/sim/simenv"
)

func corruptTables(member *testMember) {
	for _, name := range listFilesWith(member, ".sst") {
		member.Disk.FlipBit(name, 0)
	}
}

func TestLogOfReplicaWithCorruptStateSurvivesSecondDiskFault(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for _, fault := range []string{"empty", "old", "corrupt"} {
			t.Run(fmt.Sprint(replicaCount, fault), func(t *testing.T) {
				g, majority, lagging := commitOnMajority(t, replicaCount, replicaCount/2+1)
				corruptTables(majority[0])
				for _, member := range majority[1:] {
					switch fault {
					case "empty":
						member.Disk = simenv.NewDisk()
					case "old":
						member.Disk = lagging[0].Disk.Clone()
					default:
						corruptTables(member)
					}
				}
				g.startAll()
				g.commit(1)
				g.checkConvergence()
				if !slices.ContainsFunc(majority, func(member *testMember) bool { return len(listFilesWith(member, "/state-1.superseded-")) > 0 }) {
					t.Error("no replica has kept its corrupt state")
				}
			})
		}
	}
}

func TestStateRepairSurvivesPowerLossAtEveryDiskOperation(t *testing.T) {
	for faultIndex, reached := 0, true; reached; faultIndex++ {
		g, majority, _ := commitOnMajority(t, 3, 2)
		member, operationCount := majority[0], 0
		corruptTables(member)
		majority[1].Disk = simenv.NewDisk()
		member.Disk.Intercept = func(simenv.Operation, string) (func(), error) {
			if operationCount++; operationCount == faultIndex+1 {
				member.CutPower()
				g.After(0, member.Start)
			}
			return nil, nil
		}
		g.startAll()
		reached = operationCount > faultIndex
	}
}

func TestOverrideGivesUpTheLogOfAHaltedReplica(t *testing.T) {
	g, majority, lagging := commitOnMajority(t, 3, 2)
	corruptTables(majority[0])
	majority[0].Start()
	majority[1].restartWithDisk(simenv.NewDisk())
	requireErrorIs(t, g.requestOverride(majority[1]), nil)
	g.acknowledged = g.acknowledged[:2]
	g.waitUntil(2*time.Second, "the lagging replica leads", func() bool { return g.findLeader() == lagging[0] })
	g.checkDataIsRenamed(majority[0])
}

// unreadableFS fails the reads of the files for which isUnreadable is true.
type unreadableFS struct {
	vfs.FS
	isUnreadable func(name string) bool
}

type unreadableFile struct {
	vfs.File
	isUnreadable func() bool
}

func (f unreadableFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	return unreadableFile{file, func() bool { return f.isUnreadable(name) }}, err
}

func (f unreadableFile) Read(buffer []byte) (int, error) {
	if f.isUnreadable() {
		return 0, syscall.EIO
	}
	return f.File.Read(buffer)
}

func (f unreadableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.isUnreadable() {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func restartWithUnreadableFiles(member *testMember, isUnreadable func(name string) bool) {
	member.configure = func(config *Config) { config.FS = unreadableFS{config.FS, isUnreadable} }
	member.restartWithDisk(member.Disk)
}

func TestUnreadableFileIsReplaced(t *testing.T) {
	for _, substring := range []string{"/log/", ".sst", "MANIFEST"} {
		t.Run(substring, func(t *testing.T) {
			g := startTestGroup(t, 3)
			g.commit(3)
			member, isReplaced := g.members[0], false
			member.Disk.Intercept = func(_ simenv.Operation, name string) (func(), error) {
				isReplaced = isReplaced || strings.Contains(name, "marker.state")
				return nil, nil
			}
			restartWithUnreadableFiles(member, func(name string) bool { return !isReplaced && strings.Contains(name, substring) })
			g.checkConvergence()
			if !errors.Is(member.replica.recovery.haltCause, syscall.EIO) {
				t.Errorf("the replica halted with %v, expected EIO", member.replica.recovery.haltCause)
			}
		})
	}
}

func TestGroupResumesWhenAllItsDisksAreReadableAgain(t *testing.T) {
	for _, substring := range []string{"/log/", ".sst", "/"} {
		t.Run(substring, func(t *testing.T) {
			g := startTestGroup(t, 3)
			g.commit(3)
			isFailing := true
			for _, member := range g.members {
				restartWithUnreadableFiles(member, func(name string) bool { return isFailing && strings.Contains(name, substring) })
			}
			g.checkNoLeaderAmong(g.members...)
			isFailing = false
			g.checkConvergence()
		})
	}
}
