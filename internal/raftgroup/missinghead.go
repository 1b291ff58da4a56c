package raftgroup

import (
	"cmp"
	"fmt"

	"go.etcd.io/raft/v3"

	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/walarchive"
)

// A replica that has seen a head of the archive beyond its log stores it in hardState.MissingHead, and sends it with each
// request. While its log is missing that head, it does not count as caught up. So it does not lead, and can neither serve nor
// suspend the archive, whatever happens to the archive meanwhile. Only the entries, a later generation or an override end that.

func describeHead(head walarchive.Head) wal.ArchiveHead {
	if head.IsCorrupt {
		return wal.ArchiveHead{Generation: head.Generation, Index: head.FirstIndex}
	}
	return wal.ArchiveHead{Generation: head.Generation, Term: head.Last.Term, Index: head.Last.Index, Checksum: head.Last.Checksum}
}

// precedesOverride reports whether the override with the given number is later than head.
func precedesOverride(head wal.ArchiveHead, number uint64) bool {
	return max(head.Generation, head.Term)+1 < number
}

// isHeadMissing reports whether the durable log is missing head, and the group has not given it up.
func (s *session) isHeadMissing(head wal.ArchiveHead) bool {
	if head.Generation == 0 || precedesOverride(head, max(s.hardState.Override, s.applied.Override)) {
		return false
	}
	lastIndex := s.log.GetLast().Index
	switch record, _ := s.projectArchiveRecord(lastIndex); {
	case head.Term == 0: // Nothing authenticates the name of an unreadable object, so that of another generation may be another CA's.
		return head.Generation == record.Generation && head.Index > lastIndex
	case head.Generation != record.Generation:
		return head.Generation > record.Generation
	}
	return s.relateEntry(wal.EntryID{Term: head.Term, Index: head.Index, Checksum: head.Checksum}) > relationCompacted
}

// getMissingHead returns nil unless the replica is missing a head.
func (s *session) getMissingHead() *wal.ArchiveHead {
	if !s.opened || !s.isHeadMissing(s.hardState.MissingHead) {
		return nil
	}
	return new(s.hardState.MissingHead)
}

// recordMissingHead stores head unless the replica has it, or is missing a later one.
func (s *session) recordMissingHead(head wal.ArchiveHead) (isRecorded bool) {
	known := s.getMissingHead()
	if !s.isHeadMissing(head) || known != nil && cmp.Or(cmp.Compare(head.Generation, known.Generation), cmp.Compare(head.Index, known.Index)) <= 0 {
		return false
	}
	s.hardState.MissingHead, s.restart.isCaughtUp = head, false
	s.writes.storeHardState(nil)
	s.replay.result, s.replay.waitTicks = nil, 0
	if s.node != nil && s.node.BasicStatus().RaftState != raft.StateFollower {
		s.raiseTerm(s.hardState.Term + 1)
	}
	return true
}

// adoptMissingHead takes the head that a peer is missing, or nil. A follower leaves that to its leader, which the peer tells too.
func (s *session) adoptMissingHead(head *wal.ArchiveHead) {
	if head != nil && (s.leaderID == raft.None || s.leaderID == s.config.ID) && s.recordMissingHead(*head) {
		s.replay.isHeadOutdated = true
	}
}

// retireMissingHead forgets a head that is no longer missing, once the replica has applied the entry or the override.
func (s *session) retireMissingHead() {
	if s.hardState.MissingHead.Generation != 0 && s.replica.Status().Ready {
		s.hardState.MissingHead = wal.ArchiveHead{}
		s.downloads.discardInterrupted()
		s.writes.storeHardState(nil)
	}
}

// canSupply reports whether the replica of r, which has been told of head, has that entry or a later generation.
func (r *report) canSupply(head *wal.ArchiveHead) bool {
	return r.MissingHead == nil && (r.Last.Index >= head.Index && r.Last.Term >= head.Term || r.Applied.Archive.Generation > head.Generation)
}

// describeMissingHead returns why no replica of the round may lead, or "".
func (rule *restartRule) describeMissingHead(summary *roundSummary) string {
	head := rule.session.getMissingHead()
	if head == nil || rule.overridden && !rule.hasMinimumPosition || precedesOverride(*head, summary.highest.PendingOverride) {
		return ""
	}
	for _, query := range rule.queries {
		if query.report != nil && query.report.canSupply(head) {
			return ""
		}
	}
	return fmt.Sprintf("the replicas are missing the archived entries up to index %d, and %s", head.Index, rule.session.replay.describeRemedy())
}
