package raftgroup

import (
	"maps"
	"slices"

	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/walarchive"
)

// A group that starts on empty or old disks begins a history before it can know of the loss, and that history has the highest
// terms. It acknowledges nothing until its HistoryChecker, the archive or an override accepts it. Until then it outranks nothing:
// it starts no generation, and it gives way to any disk or archive with entries that it is missing.

// uncheckedPollTicks paces the queries of yieldToCheckedPeer.
const uncheckedPollTicks = 5

// isUnchecked reports whether the group has acknowledged nothing since UncheckedStart.
func (r *appliedRecord) isUnchecked() bool { return r.UncheckedStart.Term != 0 }

// getCheckedEnd returns the last entry that the group may have acknowledged.
func (r *appliedRecord) getCheckedEnd() wal.Position {
	if r.isUnchecked() {
		return r.UncheckedStart.Previous
	}
	return r.Position
}

// trackCheck maintains UncheckedStart, after the record and machine have applied an entry of the given kind.
func (r *appliedRecord) trackCheck(machine StateMachine, kind wal.EntryKind, startsHistory bool) {
	checker, isChecker := machine.(HistoryChecker)
	if !isChecker || !startsHistory && !r.isUnchecked() {
		return
	}
	current, checkedID := r.Lineage[len(r.Lineage)-1], checker.GetCheckedHistoryID()
	if current.Overridden || current.Term == checkedID || kind == wal.EntryCommands && checkedID != 0 && r.isConfirmed(checkedID) {
		r.UncheckedStart = historyStart{}
	} else if !r.isUnchecked() {
		r.UncheckedStart = current
	}
}

// yieldsTo reports whether other has acknowledged entries that r has lost only in an unchecked history. That need not be the first
// one, which other may have continued beyond its check.
func (r *appliedRecord) yieldsTo(other *appliedRecord) bool {
	end := other.getCheckedEnd()
	return r.isUnchecked() && !excludesPosition(cutLineage(r.Lineage, r.UncheckedStart.Previous.Index), end) &&
		(excludesPosition(r.Lineage, end) || excludesPosition(lineage{r.UncheckedStart}, end)) // A full lineage drops starts.
}

// yieldsToArchive reports whether the archive with head wins a conflict, because it continues after the last acknowledged entry.
func (r *appliedRecord) yieldsToArchive(head walarchive.Head) bool {
	return r.isUnchecked() && !head.IsCorrupt && wal.Position{Term: head.Last.Term, Index: head.Last.Index}.Compare(r.getCheckedEnd()) > 0
}

// isHistoryUnchecked includes a history whose first entry is not applied yet.
func (s *session) isHistoryUnchecked() bool {
	_, isChecker := s.config.StateMachine.(HistoryChecker)
	starts := s.tail.lineage
	return s.applied.isUnchecked() || isChecker && len(starts) > 0 && starts[len(starts)-1].Term > s.applied.Position.Term
}

// findCheckedReport returns a report to which own yields and that no other supersedes, or nil.
func findCheckedReport(own *report, reports map[uint64]*report) *report {
	ids := slices.Sorted(maps.Keys(reports))
	for _, id := range ids {
		if own.Applied.yieldsTo(&reports[id].Applied) && !slices.ContainsFunc(ids, func(otherID uint64) bool { return reports[otherID].supersedes(reports[id]) }) {
			return reports[id]
		}
	}
	return nil
}

// yieldToCheckedPeer sets the disk of an unchecked history aside once a peer returns with entries that it is missing. That peer does not join meanwhile.
func (rule *restartRule) yieldToCheckedPeer() {
	s := rule.session
	if !s.applied.isUnchecked() || rule.ageTicks%uncheckedPollTicks != 0 {
		return
	}
	s.replica.peers.callAll(methodReport, func(reports map[uint64]*report) {
		s.run(func() {
			if checked := findCheckedReport(s.makeReport(), reports); checked != nil {
				s.replica.override.renew()
				s.failWithOtherHistory()
				s.replica.recovery.yieldTo(checked.Applied.getCheckedEnd())
			}
		})
	})
}

// deferGeneration suspends an archive that needs a new generation, and leaves it unchanged until the history is checked.
func (a *archiver) deferGeneration(cause string) {
	a.phase = phaseDeferring
	a.session.archiveHealth.cause = cause + "; the group writes to it once it has ruled out a loss of data"
	if a.record.IsActive && !a.proposeMark(wal.EntrySuspend, wal.GenerationStart{}) {
		a.phase, a.waitTicks = phaseLocating, archiveRetryTicks
	}
}

// isCheckingDuringSuspension reports whether the history is unchecked, and this term has appended nothing to its suspended archive.
func (a *archiver) isCheckingDuringSuspension() bool {
	return a.generation == 0 && !a.record.IsActive && a.session.isHistoryUnchecked()
}
