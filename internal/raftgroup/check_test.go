package raftgroup

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

func TestTornWriteIsToldFromAFlippedBit(t *testing.T) {
	first := appendRecord(nil, logRecord{kind: recordEntry, data: []byte("first")})
	contents := appendRecord(first, logRecord{kind: recordEntry, data: append(bytes.Repeat([]byte{1}, 2*sectorBytes), 0, 0)})
	for end := len(first); end < len(contents); end++ {
		if !isTornWrite(contents[:end], len(first)) {
			t.Errorf("a file that ends at %d counts as damaged", end)
		}
	}
	for _, end := range []int{len(first), sectorBytes, 2 * sectorBytes} {
		if !isTornWrite(slices.Concat(contents[:end], make([]byte, len(contents)-end)), len(first)) {
			t.Errorf("a file with zeros from %d counts as damaged", end)
		}
	}
	for bit := range 8 * len(contents) {
		damaged, offset := bytes.Clone(contents), 0
		if damaged[bit/8] ^= 1 << (bit % 8); bit/8 >= len(first) {
			offset = len(first)
		}
		if isTornWrite(damaged, offset) {
			t.Errorf("flipped bit %d counts as a torn write", bit)
		}
	}
}

// The disk then equals an older one, so only the archive's head shows the loss.
func TestLostLogFileBeyondTheFlushedStateShowsAsADistanceToTheArchive(t *testing.T) {
	for _, isFlushed := range []bool{true, false} {
		g := startArchivedGroup(t, 3)
		leader, _ := g.splitRoles()
		s := leader.replica.session
		for len(s.log.segments) < 2 {
			g.commit(1)
		}
		if g.commit(1); isFlushed {
			testutil.RequireNoError(t, s.state.flush())
		}
		g.deletePath(s.disk.writer.getSegmentPath(s.disk.writer.active.number), leader)
		if err := g.checkCopyOfDisk(leader); errors.Is(err, ErrCorrupt) != isFlushed {
			t.Errorf("the check returned %v with isFlushed = %v", err, isFlushed)
		}
		if index := testutil.Must(ReadLastIndex(leader.Process().FS, "/data/raft")); index >= leader.replica.Status().Archive.Index {
			t.Errorf("the log ends at index %d, and the archive at %d", index, leader.replica.Status().Archive.Index)
		}
		g.restoreDisks(leader.Disk)
		g.checkConvergence()
	}
}
