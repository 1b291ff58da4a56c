package raftgroup

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sim/simenv"
)

// Loading the state reads only some of the blocks.
func TestScrubReplacesEveryTableThatFailsTheOfflineCheck(t *testing.T) {
	g := startTestGroup(t, 3)
	g.commit(150)
	g.Run(time.Second)
	member := g.members[0]
	latentCount := 0
	for range 100 {
		damaged := member.Disk.Clone() // A snapshot would replace the tables of an old disk.
		tables := slices.DeleteFunc(damaged.ListFiles(), func(name string) bool { return !strings.HasSuffix(name, ".sst") })
		damaged.FlipBit(tables[g.Random.IntN(len(tables))], g.Random.Int())
		member.restartWithDisk(damaged)
		g.checkConvergence()
		if g.checkCopyOfDisk(member) == nil {
			continue
		}
		latentCount++
		g.Run(time.Duration(len(tables)+1) * minScrubInterval * 3 / 2)
		g.checkConvergence()
		if err := g.checkCopyOfDisk(member); err != nil {
			t.Fatalf("after a scrub of all tables: %v", err)
		}
	}
	if latentCount == 0 {
		t.Error("no flipped bit survived the start of the replica and failed the offline check")
	}
}

func (g *testGroup) checkCopyOfDisk(member *testMember) error {
	machine := g.AddMachine(fmt.Sprint("checker-", g.Elapsed()), "", func(*simenv.Process) func() { return nil })
	machine.Disk = member.Disk.Clone()
	machine.Start()
	return CheckDirectory(machine.Process().FS, "/data/raft")
}
