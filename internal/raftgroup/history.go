package raftgroup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/clock"
	"heliotrope.example/mtca/internal/raftgroup/wal"
)

const (
	// historyTermGap is the least difference between the first term of a history and the term before it.
	historyTermGap = 1 << 16
	// maxHistoryTermJitter bounds the random part of the first term of a history.
	maxHistoryTermJitter = 1 << 32
	// unconfirmedTermJitter is that bound without a clock. It is small, because the term may be ahead of the time by as many microseconds.
	unconfirmedTermJitter = 1 << 20
	maxLineageLength      = 32
	// A replica waits clockWaitTicks for the confirmation of its clock before it starts a history without it.
	clockWaitTicks = 20
)

// errOtherHistory marks a disk with commands that the group has lost through a restore or an override.
var errOtherHistory = errors.New("the local data belongs to another history of the group")

// lineage lists the starts of the latest histories of a log, oldest first. A history starts whenever the group may have
// lost committed entries: at an override, when a replica joins while no majority is at its minimum position, and when one lowers its minimum position.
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
	if r.session == nil {
		return 0
	}
	return r.session.applied.getOverrideID()
}

// GetAppliedPosition returns the last applied entry. During Apply, that is the entry before the command's.
func (r *Replica) GetAppliedPosition() (term, index uint64) {
	if r.session == nil {
		return 0, 0
	}
	return r.session.applied.Position.Term, r.session.applied.Position.Index
}

// IsMissingEntry reports whether the applied state is missing an entry that any history of the group has committed.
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
	starts = slices.Clone(starts)
	if len(starts) >= maxLineageLength {
		// Most histories are restarts that lost nothing, so those go first.
		index := max(slices.IndexFunc(starts, func(start historyStart) bool { return !start.Overridden }), 0)
		starts = slices.Delete(starts, index, index+1)
	}
	return append(starts, historyStart{Term: term, Previous: previous})
}

// excludesPosition reports whether starts proves that its log is missing the entry at p, and always will.
func excludesPosition(starts lineage, p wal.Position) bool {
	return slices.ContainsFunc(starts, func(start historyStart) bool {
		return p.Term < start.Term && (p.Term > start.Previous.Term || p.Index > start.Previous.Index)
	})
}

// supersedes reports whether r has committed a history that is missing committed entries of other. The commit index is
// not stored, so all entries of a replica that has missed an override count as committed. An unchecked history supersedes no checked one.
func (r *report) supersedes(other *report) bool {
	if isYielding := r.Applied.yieldsTo(&other.Applied); isYielding || other.Applied.yieldsTo(&r.Applied) {
		return !isYielding
	}
	if isMissing := r.isMissingOverrideOf(other); isMissing || other.isMissingOverrideOf(r) {
		return !isMissing
	}
	return excludesPosition(r.Applied.Lineage, other.Applied.Position) ||
		r.Applied.Override > other.KnownOverride && excludesPosition(r.Applied.Lineage, other.Last)
}

// isMissingOverrideOf reports whether r has terms beyond an override of other, without knowing it. Only wrong clocks give
// a history that an operator has given up such terms, so they decide nothing.
func (r *report) isMissingOverrideOf(other *report) bool {
	id := other.Applied.getOverrideID()
	return id != 0 && other.Applied.Override > r.Applied.Override && other.Applied.Override >= r.KnownOverride && r.Applied.Position.Term >= id &&
		!slices.ContainsFunc(r.Applied.Lineage, func(start historyStart) bool { return start.Term == id })
}

func (r *appliedRecord) getOverrideID() uint64 {
	for _, start := range slices.Backward(r.Lineage) {
		if start.Overridden {
			return start.Term
		}
	}
	return 0
}

// makeHistoryTerm returns the first term of a history, which identifies it. The wall clock puts it above the terms of
// histories that no present disk knows. The random part keeps it distinct from them if the clock is behind highestTerm.
// An unconfirmed clock is not used, because a term that is ahead would outrank later histories.
func (s *session) makeHistoryTerm(highestTerm uint64) uint64 {
	if s.config.Loop.CheckClock() != nil {
		s.historyClock.isPending, s.historyClock.startTime = true, s.config.Loop.Monotonic()
		return highestTerm + historyTermGap + s.config.Random.Uint64N(unconfirmedTermJitter)
	}
	now := uint64(max(s.config.Loop.Now().UnixMicro(), 0))
	term := max(highestTerm+historyTermGap, now)
	return term + s.config.Random.Uint64N(min(historyTermGap+(term-now)/16, maxHistoryTermJitter))
}

// historyClock makes the terms of histories follow a confirmed clock.
type historyClock struct {
	session *session

	unconfirmedTicks int
	// isPending means that a history has started without the clock, at the monotonic startTime.
	isPending bool
	startTime time.Duration
}

// tick starts another history once the clock is confirmed, unless a peer's clock has raised the term since startTime.
func (c *historyClock) tick() {
	s := c.session
	if s.config.Loop.CheckClock() != nil {
		c.unconfirmedTicks++
		return
	}
	c.unconfirmedTicks = 0
	if c.isPending && s.node != nil {
		c.isPending = false
		if s.hardState.Term < uint64(max(s.config.Loop.Now().Add(c.startTime-s.config.Loop.Monotonic()-clock.MaxOffset).UnixMicro(), 0)) {
			s.raiseTerm(s.makeHistoryTerm(s.hardState.Term))
		}
	}
}

// awaitClock reports whether the replica must wait before it starts a history. It rejects an override without a confirmed clock,
// because nothing else puts the number of that override above the histories that it gives up.
func (rule *restartRule) awaitClock() (isWaiting bool) {
	s := rule.session
	err := s.config.Loop.CheckClock()
	if err == nil || s.historyClock.unconfirmedTicks < clockWaitTicks {
		return err != nil
	}
	if isWaiting = rule.overridden; isWaiting {
		rule.overridden = false
		s.replica.override.finish(fmt.Errorf("an override needs a confirmed clock: %w", err))
	}
	return isWaiting
}

func (s *session) failWithOtherHistory() {
	s.fail(fmt.Errorf("%w: it is applied up to %v, and its log ends at %v", errOtherHistory, s.applied.Position, s.tail.last))
}
