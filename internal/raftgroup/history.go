package raftgroup

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/raftgroup/wal"
)

const (
	// historyTermGap is the least difference between the first term of a history and the term before it.
	historyTermGap = 1 << 16
	// maxHistoryTermJitter bounds the random part of the first term of a history.
	maxHistoryTermJitter = 1 << 32
	maxLineageLength     = 32
)

// errOtherHistory marks a disk with commands that the group has lost through a restore or an override.
var errOtherHistory = errors.New("the local data belongs to another history of the group")

// lineage lists the starts of the latest histories of a log, oldest first. A history starts whenever the group may have
// lost committed entries: at an override, when a replica joins while no majority is at its floor, and when one lowers its floor.
// A lineage is never modified in place.
type lineage = []historyStart

// GetHistory identifies the history of the applied state, and says whether an override was applied in it. No restore
// repeats an id. It is 0 until the group has started a history, and during Apply it is the same on all replicas.
func (r *Replica) GetHistory() (id uint64, isOverridden bool) {
	if r.session == nil || len(r.session.applied.Lineage) == 0 {
		return 0, false
	}
	start := r.session.applied.Lineage[len(r.session.applied.Lineage)-1]
	return start.Term, start.Overridden
}

// GetOverrideID identifies the last history of the applied state in which an override was applied. It is 0 if none is known.
func (r *Replica) GetOverrideID() uint64 {
	if r.session != nil {
		for _, start := range slices.Backward(r.session.applied.Lineage) {
			if start.Overridden {
				return start.Term
			}
		}
	}
	return 0
}

// GetAppliedPosition returns the last applied entry. During Apply, that is the entry before the command's.
func (r *Replica) GetAppliedPosition() (term, index uint64) {
	if r.session == nil {
		return 0, 0
	}
	return r.session.applied.Position.Term, r.session.applied.Position.Index
}

// IsMissingEntry reports whether the applied state lacks an entry that any history of the group has committed.
func (r *Replica) IsMissingEntry(term, index uint64) bool {
	appliedTerm, appliedIndex := r.GetAppliedPosition()
	return r.session == nil || term > appliedTerm || index > appliedIndex || excludesPosition(r.session.applied.Lineage, wal.Position{Term: term, Index: index})
}

// IsTermForgotten reports whether IsMissingEntry may miss an entry of term, because the lineage has dropped the start of the next history.
func (r *Replica) IsTermForgotten(term uint64) bool {
	if r.session == nil || len(r.session.applied.Lineage) < maxLineageLength {
		return false
	}
	starts := r.session.applied.Lineage
	index := slices.IndexFunc(starts, func(start historyStart) bool { return start.Term > term })
	return index >= 0 && starts[index].Previous.Term >= term+historyTermGap
}

// FindHistoryEnd returns the last applied entry of the history id, or index 0 if that history is current or forgotten.
func (r *Replica) FindHistoryEnd(id uint64) (term, index uint64) {
	if r.session != nil && !r.IsTermForgotten(id) {
		for _, start := range r.session.applied.Lineage {
			if start.Term > id {
				return start.Previous.Term, start.Previous.Index
			}
		}
	}
	return 0, 0
}

// cutLineage returns the lineage of the entries up to index.
func cutLineage(starts lineage, index uint64) lineage {
	for len(starts) > 0 && starts[len(starts)-1].Previous.Index >= index {
		starts = starts[:len(starts)-1]
	}
	return starts
}

// extendLineage returns the lineage of a log whose entries after previous are replaced by one of term.
func extendLineage(starts lineage, previous wal.Position, term uint64) lineage {
	starts = cutLineage(starts, previous.Index)
	if term < previous.Term+historyTermGap {
		return starts
	}
	if starts = slices.Clone(starts); len(starts) >= maxLineageLength {
		// Most histories are restarts that lost nothing, so those go first.
		index := max(slices.IndexFunc(starts, func(start historyStart) bool { return !start.Overridden }), 0)
		starts = slices.Delete(starts, index, index+1)
	}
	return append(starts, historyStart{Term: term, Previous: previous})
}

// excludesPosition reports whether starts proves that its log lacks the entry at p, and always will.
func excludesPosition(starts lineage, p wal.Position) bool {
	return slices.ContainsFunc(starts, func(start historyStart) bool {
		return p.Term < start.Term && (p.Term > start.Previous.Term || p.Index > start.Previous.Index)
	})
}

// supersedes reports whether r has committed a history that lacks committed entries of other. The commit index is
// not stored, so all entries of a replica that has missed an override count as committed.
func (r *report) supersedes(other *report) bool {
	return excludesPosition(r.Applied.Lineage, other.Applied.Position) ||
		r.Applied.Override > other.KnownOverride && excludesPosition(r.Applied.Lineage, other.Last)
}

// makeHistoryTerm returns the first term of a history, which identifies it. The wall clock puts it above the terms of
// histories that no present disk knows. The random part keeps it distinct from them if the clock is behind highestTerm.
func (s *session) makeHistoryTerm(highestTerm uint64) uint64 {
	now := uint64(max(s.config.Loop.Now().UnixMicro(), 0))
	term := max(highestTerm+historyTermGap, now)
	return term + s.config.Random.Uint64N(min(historyTermGap+(term-now)/16, maxHistoryTermJitter))
}

// raiseTerm makes a replica that has joined a follower in term, unless it has reached that term.
func (s *session) raiseTerm(term uint64) {
	if term > s.hardState.Term && s.node != nil {
		s.stepTerm(term)
		s.processReady()
	}
}

// stepTerm relies on Raft adopting the higher term of any response.
func (s *session) stepTerm(term uint64) {
	s.step(&raftpb.Message{Type: new(raftpb.MsgHeartbeatResp), From: new(s.config.ID), To: new(s.config.ID), Term: &term})
}

// loadLineage sets the lineage of the log from the applied record and the entries after it.
func (s *session) loadLineage() {
	previous := s.applied.Position
	s.lineage = s.applied.Lineage
	for next := range s.log.ListPositionsAfter(previous.Index) {
		s.lineage = extendLineage(s.lineage, previous, next.Term)
		previous = next
	}
}

// trackEntries updates last and lineage for entries that are about to be written.
func (s *session) trackEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if index := entry.GetIndex() - 1; index != s.last.Index {
			s.last = wal.Position{Term: s.findTerm(index), Index: index}
		}
		s.lineage, s.last = extendLineage(s.lineage, s.last, entry.GetTerm()), wal.GetPosition(entry)
	}
}

// findTerm returns the term of the entry at index, durable or not, which must be between the applied and the last one.
func (s *session) findTerm(index uint64) uint64 {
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

// admitLineage keeps the replica from voting for, or acknowledging, a log that lacks entries which it has committed.
// Raft assumes that there is no such log, and acknowledges its commit index without comparing terms.
func (s *session) admitLineage(m *raftpb.Message, sender *envelope) bool {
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
		} else if d := s.download; d != nil && d.complete && !d.accepted && excludesPosition(senderLineage, d.applied.Position) {
			s.failDownload(errOtherHistory)
		}
	default:
		return true
	}
	if isExcluded || !excludesPosition(senderLineage, s.last) {
		return !isExcluded
	}
	commitIndex := s.node.BasicStatus().GetCommit()
	if !excludesPosition(senderLineage, wal.Position{Term: s.findTerm(commitIndex), Index: commitIndex}) {
		return true
	}
	// The released entries are applied first. The others were never revealed, so the leader may replace them.
	if !s.release.hasReleasedBacklog() && m.GetType() != raftpb.MsgVote && m.GetType() != raftpb.MsgPreVote {
		s.stopNode(s.startNode)
	}
	return false
}

func (s *session) failWithOtherHistory() {
	s.fail(fmt.Errorf("%w: it is applied up to %v, and its log ends at %v", errOtherHistory, s.applied.Position, s.last))
}

// flushAppliedRecord makes the start of a history durable, so that the replica reports it after a crash.
func (s *session) flushAppliedRecord() {
	state := s.state
	s.runWork(func() error {
		if err := state.Flush(); !errors.Is(err, storage.ErrNotOpen) { // A snapshot may have replaced the state.
			return err
		}
		return nil
	}, func() {})
}
