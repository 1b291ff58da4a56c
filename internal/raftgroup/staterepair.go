package raftgroup

import (
	"errors"
	"slices"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/walarchive"
)

// A state database can be corrupted long before a read finds out, and meanwhile another disk may be lost. The log of the
// corrupt replica may then store the only copy of committed entries. So the replica keeps reporting its log, and if the
// group cannot commit without it, replaces only the database, with that of any peer from which the log continues.

// openLogOnly starts a session that has no state database, and serves only requests for the report of its log.
func (rec *recovery) openLogOnly() {
	r := rec.replica
	if r.stopped {
		return
	}
	s := r.newSession()
	s.isLogOnly = true
	// The external state may not be open, so no flush synchronizes it. Load finds out if it is behind.
	s.disk.config = new(r.config)
	s.disk.config.StateMachine = nil
	var log *wal.Log
	s.runWork(func() (err error) {
		log, err = s.disk.openLogOnly()
		return err
	}, func() {
		// The flushed state covered the base of the log, so that is committed.
		s.log, s.applied.Position = log, log.Base
		s.tail = logTail{session: s, last: log.GetLast()}
		s.hardState = s.disk.writer.HardState
		s.hardState.Term = max(s.hardState.Term, s.tail.last.Term)
		s.voters.applyMembership()
		rec.haltedReport = s.makeReport()
		rec.awaitHealthyGroup(rec.unusable)
	})
}

// findStateSource copies the state of the first peer that has a usable one.
func (rec *recovery) findStateSource(s *session) {
	r := rec.replica
	r.peers.callAll(methodReport, func(reports map[uint64]*report) {
		if s.detached || s.downloads.current != nil {
			return
		}
		index := slices.IndexFunc(r.peers.ids, func(id uint64) bool {
			source := reports[id]
			return source != nil && !source.LogOnly && s.canContinueFrom(&source.Applied) &&
				(!source.isEmpty() || source.Applied.Position.Term > initialTerm)
		})
		if index >= 0 {
			rec.haltedReport = s.makeReport()
			s.downloads.start(r.peers.ids[index])
			return
		}
		if len(reports) == len(r.peers.ids) {
			rec.haltedReport = &rec.unusable.lossReport // The log is of no use to anybody.
		}
		rec.replaceDiskFromArchive(func(head walarchive.Head) bool {
			return !s.detached && s.downloads.current == nil && s.isLogArchived(head)
		})
		rec.retryUnreadableDisk()
	})
}

// isLogArchived reports whether an archive that ends at head, outside a suspension, has every entry of the log that may have been released.
func (s *session) isLogArchived(head walarchive.Head) bool {
	last := wal.Position{Term: head.Last.Term, Index: head.Last.Index}
	if term, err := s.log.Term(last.Index); err == nil && term == last.Term {
		return !slices.ContainsFunc(s.log.Marks, func(mark wal.ArchiveMark) bool { return mark.Index > last.Index })
	}
	return last.Compare(s.tail.last) > 0
}

// canContinueFrom reports whether the log and a state with the record applied are missing nothing that the corrupt disk had.
func (s *session) canContinueFrom(applied *appliedRecord) bool {
	p := applied.Position
	term, err := s.log.Term(p.Index)
	isContinued := err == nil && term == p.Term || p.Compare(s.tail.last) > 0
	return isContinued && !(&report{Applied: *applied}).supersedes(s.makeReport())
}

// replaceCorruptState reopens the disk with the state of a complete download. The corrupt one is set aside, because
// it may be ahead of a log that was cut. A crash before the marker has moved repeats the repair.
func (rec *recovery) replaceCorruptState(s *session, d *download) {
	if !s.canContinueFrom(&d.applied) {
		s.downloads.fail(errors.New("the source has lost the state that it reported"))
		return
	}
	suffix := durablefile.MakeSupersededSuffix(s.config.Loop.Now())
	// The new state skips entries, so nothing would compare their effects with what a lost history has left in the external state.
	starts := d.applied.Lineage
	if external, ok := s.config.StateMachine.(UnverifiableState); ok && len(starts) > 0 && starts[len(starts)-1].Term > s.log.Base.Term {
		if err := external.RenameUnverifiable(suffix); err != nil {
			s.downloads.fail(err)
			return
		}
	}
	rec.unusable = nil
	s.runWork(func() error {
		if err := durablefile.RenameWithSuffix(s.config.FS, s.disk.corruptStatePath, suffix); err != nil {
			return err
		}
		return s.disk.selectState(d.state)
	}, func() {
		s.config.Logger.Warn("replaced the damaged state database", "position", d.applied.Position, "kept", s.disk.corruptStatePath+suffix)
		rec.hasReplacedState = true
		rec.end(rec.replica.openSession)
	})
}
