package raftgroup

import (
	"errors"
	"testing"

	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/testutil"
)

// The disk then equals an older one, so only the archive's head shows the loss.
func TestLostLogFileBeyondTheFlushedStateShowsAsADistanceToTheArchive(t *testing.T) {
	for _, isFlushed := range []bool{true, false} {
		g := startArchivedGroup(t, 3)
		leader, _ := g.splitRoles()
		s := leader.replica.session
		for len(s.log.Segments) < 2 {
			g.commit(1)
		}
		if g.commit(1); isFlushed {
			testutil.RequireNoError(t, s.state.Flush())
		}
		g.deletePath(s.disk.writer.GetActivePath(), leader)
		if err := g.checkCopyOfDisk(leader); errors.Is(err, storage.ErrCorrupt) != isFlushed {
			t.Errorf("the check returned %v with isFlushed = %v", err, isFlushed)
		}
		if index := testutil.Must(ReadLastIndex(leader.Process().FS, "/data/raft")); index >= leader.replica.Status().Archive.Index {
			t.Errorf("the log ends at index %d, and the archive at %d", index, leader.replica.Status().Archive.Index)
		}
		g.restoreDisks(leader.Disk)
		g.checkConvergence()
	}
}
