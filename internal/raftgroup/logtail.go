package raftgroup

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/raftgroup/wal"
)

// logTail describes the end of the log as Raft sees it, which includes the entries that are not yet durable. session.log has
// only the durable ones.
type logTail struct {
	session *session

	last    wal.Position
	lineage lineage // of the log up to last
}

// load sets last and lineage from the applied record and the durable entries after it.
func (t *logTail) load() {
	s := t.session
	previous := s.applied.Position
	t.last, t.lineage = s.log.GetLast(), s.applied.Lineage
	for next := range s.log.ListPositionsAfter(previous.Index) {
		t.lineage = extendLineage(t.lineage, previous, next.Term)
		previous = next
	}
}

// trackEntries updates last and lineage for entries that are about to be written.
func (t *logTail) trackEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if index := entry.GetIndex() - 1; index != t.last.Index {
			t.last = wal.Position{Term: t.findTerm(index), Index: index}
		}
		t.lineage, t.last = extendLineage(t.lineage, t.last, entry.GetTerm()), wal.GetPosition(entry)
	}
}

// trackSnapshot updates last and lineage for a snapshot that is about to replace the log.
func (t *logTail) trackSnapshot(applied *appliedRecord) {
	t.last, t.lineage = applied.Position, applied.Lineage
}

// trackProposal advances last by an entry that Raft has accepted from the leader of term, and returns its index.
func (t *logTail) trackProposal(term uint64) (index uint64) {
	t.last = wal.Position{Term: term, Index: t.last.Index + 1}
	return t.last.Index
}

// findTerm returns the term of the entry at index, durable or not, which must be between the applied and the last one.
func (t *logTail) findTerm(index uint64) uint64 {
	s := t.session
	for _, request := range slices.Backward(slices.Concat(s.writes.inProgress, s.writes.requests)) {
		if len(request.entries) > 0 && request.entries[0].GetIndex() <= index {
			return request.entries[index-request.entries[0].GetIndex()].GetTerm()
		}
		if request.install != nil {
			return request.install.applied.Position.Term
		}
	}
	term, err := s.log.Term(index)
	if err != nil {
		panic(fmt.Errorf("reading the term of log entry %d: %w", index, err))
	}
	return term
}

// contradictsCommit reports whether m follows another entry than a committed one of this log. The terms of two copies of a group
// can interleave, so that no lineage shows it. Raft would reject that probe without end.
func (t *logTail) contradictsCommit(m *raftpb.Message) bool {
	s := t.session
	return m.GetType() == raftpb.MsgApp && s.config.Archive != nil && m.GetIndex() > s.applied.Position.Index &&
		m.GetIndex() <= s.getCommitIndex() && t.findTerm(m.GetIndex()) != m.GetLogTerm()
}

// admitLineage keeps the replica from voting for, or acknowledging, a log that is missing entries which it has committed.
// Raft assumes that there is no such log, and acknowledges its commit index without comparing terms.
func (t *logTail) admitLineage(m *raftpb.Message, sender *envelope) bool {
	s := t.session
	senderLineage := sender.Lineage
	isExcluded := excludesPosition(senderLineage, s.applied.Position)
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap, raftpb.MsgTimeoutNow:
		if m.GetTerm() < s.hardState.Term {
			return true // Raft only tells the sender that it is deposed.
		}
		// A history that the sender has not applied may yet give way to the archive.
		if isExcluded && excludesPosition(cutLineage(senderLineage, sender.Applied), s.applied.Position) {
			s.failWithOtherHistory()
		} else if d := s.downloads.current; d != nil && d.complete && !d.accepted && excludesPosition(senderLineage, d.applied.Position) {
			s.downloads.fail(errOtherHistory)
		}
	default:
		return true
	}
	if !isExcluded && t.contradictsCommit(m) {
		s.replay.requestReplay(fmt.Sprintf("the leader has another entry at the committed index %d", m.GetIndex()))
		return false
	}
	if isExcluded || !excludesPosition(senderLineage, t.last) {
		return !isExcluded
	}
	commitIndex := s.node.BasicStatus().GetCommit()
	if !excludesPosition(senderLineage, wal.Position{Term: t.findTerm(commitIndex), Index: commitIndex}) {
		return true
	}
	// The released entries are applied first. The others were never revealed, so the leader may replace them.
	if !s.release.hasReleasedBacklog() && m.GetType() != raftpb.MsgVote && m.GetType() != raftpb.MsgPreVote {
		s.stopNode(s.startNode)
	}
	return false
}
