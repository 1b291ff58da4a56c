package raftgroup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/walarchive"
)

// A backup from between an override and its entry looks like the disk of a replica that has crashed just then.
func TestKnownIssueBackupRepeatsAPendingOverride(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(3)
	restoreWithoutArchive := func(disk *simenv.Disk) {
		g.archive.ReplaceStore(walarchive.NewMemoryStore())
		g.restoreDisks(disk)
	}
	restoreWithoutArchive(g.members[0].Disk.Clone())
	g.overrideOnAdvice("lost their data")
	g.waitUntil(time.Minute, "the override is durable", func() bool { return g.members[0].replica.session.node != nil })
	backup := g.members[0].Disk.Clone()
	g.commit(3)
	g.checkConvergence()
	laterBackup, acknowledged := g.members[0].Disk.Clone(), slices.Clone(g.acknowledged)

	g.acknowledged = nil
	restoreWithoutArchive(backup)
	var violation error
	if g.RunUntil(time.Minute, func() bool { return g.findLeader() != nil }) {
		g.acknowledged = acknowledged
		violation = fmt.Errorf("the group serves without a command, and is missing %d commands", g.countLostCommands())
	}
	testutil.ExpectFailure(t, violation, "the group serves without a command, and is missing 3 commands")

	restoreWithoutArchive(laterBackup)
	g.overrideOnAdvice("lost their data")
	g.commit(1)
	g.checkConvergence()
}
