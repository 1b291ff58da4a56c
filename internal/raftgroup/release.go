package raftgroup

import (
	"fmt"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"heliotrope.example/mtca/internal/raftgroup/wal"
)

// releaser delays committed entries until they may be applied. Replies and signatures come from
// applied state, so this is what keeps the group from revealing anything that its archive is missing.
//
// An entry is released once it is committed and either
//
//   - the archive has it, or
//   - a committed wal.EntrySuspend or wal.EntryGeneration precedes or follows it, with no wal.EntryResume in between,
//     and the leader has no sign of another writer; see writerFence.
//
// The leader decides that, and tells each follower the identity of its last released entry.
type releaser struct {
	session *session

	// index is the last released entry. It never exceeds Raft's commit index, so Raft replaces no released entry.
	index uint64
	// awaitedIndex is that of the last notice that has waited for a write.
	awaitedIndex uint64
	// committed are the entries that Raft has handed out as committed and durable, and that are not applied.
	committed   []*raftpb.Entry
	isScheduled bool
}

// messageRelease is the message.Type of a notice. Raft's own types are not negative.
const messageRelease = -1

// applyMark does not maintain UnconfirmedHistory, LogBytes and the repair, which only the applied state has.
func (r *archiveRecord) applyMark(mark wal.ArchiveMark) {
	r.IsActive = mark.Kind == wal.EntryResume
	r.KeepsPrevious = !r.IsActive && (r.KeepsPrevious || mark.Start.KeepsPrevious)
	r.Generation = max(r.Generation, mark.Start.Generation)
}

// projectArchiveRecord returns the archiveRecord after the durable entry at index, which must not precede the applied
// one, and the last entry up to there that needs no archive to be released.
func (s *session) projectArchiveRecord(index uint64) (record archiveRecord, suspendedIndex uint64) {
	record = s.applied.Archive
	for _, mark := range s.log.Marks {
		if mark.Index > s.applied.Position.Index && mark.Index <= index {
			if !record.IsActive {
				suspendedIndex = mark.Index - 1
			}
			record.applyMark(mark)
		}
	}
	if !record.IsActive {
		suspendedIndex = index
	}
	return record, suspendedIndex
}

// getCommitIndex returns the last entry that is both committed and durable here.
func (s *session) getCommitIndex() uint64 {
	return min(s.node.BasicStatus().GetCommit(), s.log.GetLast().Index)
}

// addCommitted takes entries that Raft has handed out for applying.
func (r *releaser) addCommitted(entries []*raftpb.Entry) {
	r.committed = append(r.committed, entries...)
}

// reset forgets the commits of a stopped Raft node.
func (r *releaser) reset() { r.index, r.committed = 0, nil }

// hasReleasedBacklog reports whether any entry could be applied now.
func (r *releaser) hasReleasedBacklog() bool { return r.index > r.session.applied.Position.Index }

// releaseEntries releases what the archive or a suspension permits.
func (a *archiver) releaseEntries() {
	s := a.session
	_, suspendedIndex := s.projectArchiveRecord(s.getCommitIndex())
	if suspendedIndex > s.release.index && !a.mayBypassArchive() {
		suspendedIndex = 0
	}
	s.release.releaseUpTo(max(suspendedIndex, a.archivedIndex))
	s.proposals.completeReads()
}

func (r *releaser) releaseUpTo(index uint64) {
	r.index = max(r.index, index)
	r.scheduleApply()
}

// scheduleApply applies the released entries in a separate event, so that a long backlog does not delay
// heartbeats. Raft hands out no more than maxMessageBytes of entries until they are applied.
func (r *releaser) scheduleApply() {
	s, count := r.session, r.countReleasedEntries()
	if r.isScheduled || count == 0 {
		return
	}
	r.isScheduled = true
	// A deferred notice arrives with the next entry, whose acknowledgment would wait for the loop. A backlog waits for no write.
	if s.config.DeferCommitNotices && s.leaderTerm == 0 && s.writes.isBusy && r.committed[count-1].GetIndex() >= r.index {
		s.writes.postWhenDurable(r.applyReleasedEntries)
	} else {
		s.post(r.applyReleasedEntries)
	}
}

// countReleasedEntries includes the committed entries that a snapshot has covered.
func (r *releaser) countReleasedEntries() int {
	lastIndex := max(r.index, r.session.applied.Position.Index)
	return sort.Search(len(r.committed), func(i int) bool { return r.committed[i].GetIndex() > lastIndex })
}

func (r *releaser) applyReleasedEntries() {
	s := r.session
	node := s.node
	entries := r.committed[:r.countReleasedEntries()]
	r.isScheduled, r.committed = false, r.committed[len(entries):]
	for _, entry := range entries {
		if entry.GetIndex() > s.applied.Position.Index && (!s.applier.applyAndComplete(entry) || s.node != node) {
			return
		}
	}
	if len(entries) > 0 {
		s.step(&raftpb.Message{Type: new(raftpb.MsgStorageApplyResp), From: new(raft.LocalApplyThread), To: new(s.config.ID), Entries: entries})
	}
}

// queueReleaseNotices tells each follower the last released entry that it has been sent. A notice is repeated with
// all other messages until the follower has applied it, and follows them, because it counts only up to the commit index.
func (r *releaser) queueReleaseNotices() {
	s := r.session
	// A successor tolerates only one unknown object in the archive, so a notice is not deferred beyond the start of the next append.
	isUrgent := !s.config.DeferCommitNotices || s.archiver.isAppending
	s.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		peer := s.transport.links[id]
		released, _ := s.log.GetEntryID(min(r.index, progress.Next-1))
		if peer == nil || peer.isDeferred || s.config.Peers[id] == nil || progress.Match == 0 || released.Index <= peer.applied {
			return
		}
		notice := message{Type: messageRelease, LogTerm: released.Term, Index: released.Index, Commit: uint64(released.Checksum)}
		if len(peer.appends) > 0 || released.Index > peer.noticedIndex && isUrgent {
			peer.appends, peer.noticedIndex = append(peer.appends, notice), released.Index
		}
		if len(peer.otherMessages) > 0 {
			peer.otherMessages = append(peer.otherMessages, notice)
		}
	})
}

// receiveReleaseNotice considers notice once its entry is durable.
func (r *releaser) receiveReleaseNotice(m *message) {
	s := r.session
	notice := wal.EntryID{Term: m.LogTerm, Index: m.Index, Checksum: uint32(m.Commit)}
	if node := s.node; s.writes.isBusy && notice.Index > max(s.log.GetLast().Index, r.awaitedIndex) && notice.Index <= s.tail.last.Index {
		r.awaitedIndex = notice.Index
		s.writes.enqueue(writeRequest{done: func() {
			if s.node == node {
				r.acceptReleaseNotice(notice)
			}
		}})
	}
	r.acceptReleaseNotice(notice)
}

// acceptReleaseNotice is safe with a notice of any age and sender, because it names a whole log.
func (r *releaser) acceptReleaseNotice(notice wal.EntryID) {
	s := r.session
	if s.downloads.current != nil || notice.Index <= max(r.index, s.applied.Position.Index) || notice.Index > s.getCommitIndex() {
		return
	}
	// The durable log may end with entries that a queued write replaces.
	if own, _ := s.log.GetEntryID(notice.Index); own.Term != notice.Term || s.tail.findTerm(notice.Index) != notice.Term {
		return
	} else if !wal.IsChecksumCompatible(own.Checksum, notice.Checksum) {
		s.replay.requestReplay(fmt.Sprintf("the leader has released another entry at %v", wal.Position{Term: own.Term, Index: own.Index}))
		return
	}
	r.releaseUpTo(notice.Index)
}

// logRelation is how a log relates to an entry from elsewhere.
type logRelation int

const (
	relationContained logRelation = iota
	// relationCompacted is an entry before the log that the lineage does not exclude.
	relationCompacted
	// relationMissing is an entry that the log is missing, but that the applied state does not rule out.
	relationMissing
	// relationConflicting is an entry that can never be part of the applied state's history.
	relationConflicting
)

// relateEntry compares id with the durable log.
func (s *session) relateEntry(id wal.EntryID) logRelation {
	own, isKnown := s.log.GetEntryID(id.Index)
	switch applied := s.applied.Position; {
	case isKnown && own.Term == id.Term && wal.IsChecksumCompatible(own.Checksum, id.Checksum):
		return relationContained
	case id.Index > applied.Index && id.Term >= applied.Term:
		return relationMissing
	case !isKnown && id.Index <= applied.Index && id.Term <= applied.Term && !excludesPosition(s.applied.Lineage, wal.Position{Term: id.Term, Index: id.Index}):
		return relationCompacted
	}
	return relationConflicting
}
