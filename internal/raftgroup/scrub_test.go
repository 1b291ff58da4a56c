package raftgroup

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/sim/simenv"
)

// Loading the state reads only some of the blocks.
func TestScrubReplacesEveryTableThatFailsTheOfflineCheck(t *testing.T) {
	g := startTestGroup(t, 3)
	g.commit(150)
	g.Run(time.Second)
	member := g.members[0]
	backup := member.Disk.Clone()
	tables := slices.DeleteFunc(backup.ListFiles(), func(name string) bool { return !strings.HasSuffix(name, ".sst") })
	latentCount := 0
	for name, bit := range g.sampleBitOfEachBlock(backup, tables) {
		corrupt := backup.Clone()
		corrupt.FlipBit(name, bit)
		member.restartWithDisk(corrupt)
		g.checkConvergence()
		if g.checkCopyOfDisk(member) == nil {
			continue
		}
		latentCount++
		g.Run(time.Duration(len(tables)+1) * minScrubInterval)
		g.checkConvergence()
		if err := g.checkCopyOfDisk(member); err != nil {
			t.Fatalf("after a scrub of all tables: %v", err)
		}
	}
	if latentCount == 0 {
		t.Error("no flipped bit survived the start of the replica and failed the offline check")
	}
}

// A shard of 200 GB has about this many tables.
func TestScrubOfAnOldShardKeepsItsRateAndListsRarely(t *testing.T) {
	const tableCount, tableBytes = 140_000, 1500 << 10
	tables := make([]pebble.SSTableInfo, 2*maxPendingTables)
	var listing tableListing
	listing.selectTables(tables, 0, 0, 0)
	if len(listing.pending) != maxPendingTables || listing.expiryTime > minScrubInterval {
		t.Errorf("the listing has %d tables for %v, expected %d for at most %v", len(listing.pending), listing.expiryTime, maxPendingTables, minScrubInterval)
	}
	listing.selectTables(make([]pebble.SSTableInfo, tableCount), 0, 0, 0)
	if passTime := tableCount * listing.computeDelay(tableBytes); passTime > 30*time.Hour || listing.expiryTime < 4*time.Minute {
		t.Errorf("a pass takes %v, with a listing every %v; expected at most 30 hours, and at least 4 minutes", passTime, listing.expiryTime)
	}
}

// sampleBitOfEachBlock yields a random bit of each 32 bytes of the named files. A filter block is twice as long.
func (g *testGroup) sampleBitOfEachBlock(disk *simenv.Disk, names []string) iter.Seq2[string, int] {
	const stride = 32 * 8
	return func(yield func(string, int) bool) {
		for _, name := range names {
			info, err := disk.MountDurableCopy().Stat(name)
			if err != nil {
				g.t.Fatal(err)
			}
			for bit := 0; bit < 8*int(info.Size()); bit += stride {
				if !yield(name, bit+g.Random.IntN(stride)) {
					return
				}
			}
		}
	}
}

func (g *testGroup) checkCopyOfDisk(member *testMember) error {
	machine := g.AddMachine(fmt.Sprint("checker-", g.Elapsed()), "", func(*simenv.Process) func() { return nil })
	machine.Disk = member.Disk.Clone()
	machine.Start()
	return CheckDirectory(machine.Process().FS, "/data/raft")
}
