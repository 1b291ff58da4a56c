package raftgroup

import (
	"cmp"
	"errors"
	"time"

	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/walarchive"
)

// A store may list its head without returning it. The name shows neither who wrote that object, nor what the next append must
// follow. So each replica keeps the last head that a leader has written or compared with its log in hardState.OwnHead, and sends
// it in each envelope. Objects are immutable, so an outdated value is still true, and at worst makes a leader wait for a read.

// ownHeadStoreTicks is the longest wait of a changed hardState.OwnHead for a write of entries, with which it needs no fsync.
const ownHeadStoreTicks = 5

// Appends that take minSlowAppendLatency overlap with most writes of entries, and an fsync costs little beside them.
const minSlowAppendLatency = 10 * time.Millisecond

// recordOwnHead takes an intact head whose last entry is in the log.
func (s *session) recordOwnHead(head walarchive.Head) {
	s.hardState.OwnHead = wal.OwnHead{
		Incarnation: head.Incarnation, Generation: head.Generation, FirstIndex: head.FirstIndex, Last: wal.Position{Term: head.Last.Term, Index: head.Last.Index},
		Checksum: head.Last.Checksum, IsSuspended: head.IsSuspended, Tag: head.Tag, KeyID: s.config.Archive.GetKeyID(),
	}
}

// getOwnHead returns the zero Head if the replica knows none.
func (s *session) getOwnHead() walarchive.Head {
	own := &s.hardState.OwnHead
	return walarchive.Head{
		Incarnation: own.Incarnation, Generation: own.Generation, FirstIndex: own.FirstIndex,
		Last: wal.EntryID{Term: own.Last.Term, Index: own.Last.Index, Checksum: own.Checksum}, IsSuspended: own.IsSuspended, Tag: own.Tag,
	}
}

// hasOtherKey reports whether the group writes its generation with another key than this replica's.
func (a *archiver) hasOtherKey() bool {
	own := &a.session.hardState.OwnHead
	return own.Generation != 0 && own.Generation == a.record.Generation && own.KeyID != a.session.config.Archive.GetKeyID()
}

// isKnownHead reports whether hardState.OwnHead can stand in for a read of listed.
func (a *archiver) isKnownHead(listed walarchive.Head) bool {
	own := a.session.getOwnHead()
	return own.Generation != 0 && own.HasSameName(listed) && own.Incarnation == listed.Incarnation && a.session.hardState.OwnHead.KeyID == a.session.config.Archive.GetKeyID()
}

// adoptOwnHead takes a peer's hardState.OwnHead if it is the later one of the log's generation.
func (s *session) adoptOwnHead(received *wal.OwnHead) {
	own := &s.hardState.OwnHead
	order := cmp.Or(received.Last.Compare(own.Last), cmp.Compare(received.FirstIndex, own.FirstIndex))
	if received.Generation == own.Generation && (order < 0 || order == 0 && !received.IsOvertaken) {
		return
	}
	if record, _ := s.projectArchiveRecord(s.log.GetLast().Index); received.Generation == record.Generation {
		*own = *received
	}
}

// isUnprovenHead reports whether the listed head has the group's generation, and a copy of the group may have written it.
//
// One object may follow the entries that are known to be archived, because a leader can fail during an append. A copy that
// has started from a disk has acknowledged nothing with that one, and the generation that replaces it fences the copy.
func (a *archiver) isUnprovenHead(listed walarchive.Head) bool {
	s := a.session
	own, archivedIndex := s.getOwnHead(), max(a.findAppliedIndex(), a.archivedIndex)
	isOwnUsable := own.Generation == listed.Generation && s.relateEntry(own.Last) <= relationCompacted
	if isOwnUsable {
		archivedIndex = max(archivedIndex, own.Last.Index)
	}
	return listed.Generation == a.record.Generation && (listed.FirstIndex > archivedIndex+1 || a.isForeignName(listed) ||
		listed.FirstIndex > archivedIndex && isOwnUsable && s.hardState.OwnHead.IsOvertaken)
}

// isForeignName reports whether neither this leader nor an earlier one has tried to append an object with the name of listed.
// Earlier leaders have appended only entries before firstIndex, and this one has started no object after nextIndex.
func (a *archiver) isForeignName(listed walarchive.Head) bool {
	return listed.Generation == a.record.Generation && listed.FirstIndex >= a.firstIndex && listed.FirstIndex > a.nextIndex
}

// findAppliedIndex returns the last entry that any replica is known to have applied. The leader's own index is old after a restart.
func (a *archiver) findAppliedIndex() uint64 {
	index := a.session.applied.Position.Index
	for _, peer := range a.session.transport.links {
		if peer.applied < a.firstIndex { // A higher index is of another history, or adds nothing to the leader's.
			index = max(index, peer.applied)
		}
	}
	return index
}

// fenceUnlessOwn follows each listing of the head.
func (a *archiver) fenceUnlessOwn(listed walarchive.Head) {
	s := a.session
	fence, own := &s.writerFence, &s.hardState.OwnHead
	// If the name is that of the leader's next append, the store has rejected the first attempt.
	isOvertaken := a.isForeignName(listed) || fence.isFenced && listed.FirstIndex >= a.firstIndex && listed.FirstIndex == a.nextIndex
	if isOvertaken && !a.isKnownHead(listed) && listed.Generation == a.record.Generation && own.Generation == listed.Generation {
		own.IsOvertaken = true
	}
	switch {
	case a.isUnprovenHead(listed):
		fence.isFenced = true
	case listed.Generation == a.record.Generation:
		// A copy may have suspended the archive during its check too, so this history passes its own only after a read or a claim.
		isReplaceable := listed.Generation != 0 && !a.hasOtherKey() && !errors.Is(s.archiveHealth.lastError, walarchive.ErrForeign)
		if isReplaceable && a.isCheckingDuringSuspension() && !a.isKnownHead(listed) {
			fence.waitTicks = comparisonTicks
		}
	case !a.record.IsActive && errors.Is(s.archiveHealth.lastError, walarchive.ErrForeign):
	case listed.Generation > a.record.Generation && own.Generation != 0 && listed.Incarnation == own.Incarnation:
		fence.isFenced = true // The store is the same, so a copy may have started that generation.
	case a.record.IsActive && !listed.HasSameName(a.head) && !listed.HasSameName(a.listedHead):
		fence.waitTicks = comparisonTicks // The store may be another CA's, so each head delays a suspension only once.
	}
}
