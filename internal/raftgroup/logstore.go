package raftgroup

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const maxCachedEntryBytes = 16 << 20

// logStore indexes the durable part of the Raft log. It belongs to the loop.
type logStore struct {
	// segments are the files in order. The last one is being written.
	segments []*segment
	// base precedes the first entry. base.Index never exceeds the flushed applied index.
	base    position
	entries []entryLocation
	// baseChecksum is the chained checksum of base, or 0.
	baseChecksum uint32
	// marks are those of entries, in order.
	marks []archiveMark
	// The last cachedCount entries, of cachedBytes in all, have their cached field set.
	cachedCount, cachedBytes int
	// readsOneEntry makes Entries return the least that Raft accepts.
	readsOneEntry bool
}

type entryLocation struct {
	term    uint64
	segment *segment
	offset  int64
	size    int // of the record
	cached  *raftpb.Entry
	// checksum is chained; applyChange sets it.
	checksum uint32
}

// logChange describes a durable record: the header of location.segment if index is 0, else an entry.
type logChange struct {
	index    uint64
	location entryLocation
	data     []byte // of the entry
}

func (l *logStore) getLast() position {
	if len(l.entries) == 0 {
		return l.base
	}
	return position{l.entries[len(l.entries)-1].term, l.base.Index + uint64(len(l.entries))}
}

// getEntryID returns a zero id unless index is from the base to the last entry.
func (l *logStore) getEntryID(index uint64) (id entryID, isKnown bool) {
	switch {
	case index == l.base.Index:
		return entryID{Term: l.base.Term, Index: index, Checksum: l.baseChecksum}, true
	case index < l.base.Index || index > l.getLast().Index:
		return id, false
	}
	location := &l.entries[index-l.base.Index-1]
	return entryID{Term: location.term, Index: index, Checksum: location.checksum}, true
}

func (l *logStore) applyChanges(changes []logChange) {
	for _, change := range changes {
		l.applyChange(change)
	}
}

func (l *logStore) applyChange(change logChange) {
	location := change.location
	location.segment.size = location.offset + int64(location.size)
	switch {
	case change.index == 0:
		if location.segment.reset || len(l.segments) == 0 {
			l.reset(location.segment.previous)
		}
		l.segments = append(l.segments, location.segment)
	case change.index <= l.base.Index:
		// During replay only: the entry replaces one whose segment has been deleted.
		l.reset(position{location.term, change.index})
	default:
		l.truncate(int(change.index - l.base.Index - 1))
		previous, _ := l.getEntryID(change.index - 1)
		header, _ := splitEntry(change.data)
		location.checksum = header.chainChecksum(previous.Checksum)
		l.entries = append(l.entries, location)
		if mark, isMark := parseArchiveMark(change.index, change.data); isMark {
			l.marks = append(l.marks, mark)
		}
		if location.cached != nil {
			l.cachedCount++
			l.cachedBytes += location.size
		}
		for l.cachedBytes > maxCachedEntryBytes {
			l.evictOldest()
		}
	}
}

func (l *logStore) reset(base position) {
	l.truncate(0)
	l.base, l.baseChecksum = base, 0
}

func (l *logStore) truncate(entryCount int) {
	for _, location := range l.entries[entryCount:] {
		if location.cached != nil {
			l.cachedCount--
			l.cachedBytes -= location.size
		}
	}
	l.entries = slices.Delete(l.entries, entryCount, len(l.entries))
	for len(l.marks) > 0 && l.marks[len(l.marks)-1].index > l.base.Index+uint64(entryCount) {
		l.marks = l.marks[:len(l.marks)-1]
	}
}

func (l *logStore) evictOldest() {
	oldest := &l.entries[len(l.entries)-l.cachedCount]
	oldest.cached = nil
	l.cachedCount--
	l.cachedBytes -= oldest.size
}

// dropSegments forgets the segments before first, and the entries up to its predecessor position.
func (l *logStore) dropSegments(first *segment) (dropped []*segment) {
	count := slices.Index(l.segments, first)
	dropped, l.segments = l.segments[:count], slices.Clone(l.segments[count:])
	if index := first.previous.Index; index > l.base.Index {
		entryCount := int(index - l.base.Index)
		for l.cachedCount > len(l.entries)-entryCount {
			l.evictOldest()
		}
		l.base, l.baseChecksum = position{l.entries[entryCount-1].term, index}, l.entries[entryCount-1].checksum
		l.marks = slices.DeleteFunc(l.marks, func(mark archiveMark) bool { return mark.index <= index })
		l.entries = slices.Clone(l.entries[entryCount:])
	}
	return dropped
}

// Entries implements raft.Storage.
func (l *logStore) Entries(start, end, maxBytes uint64) ([]*raftpb.Entry, error) {
	if start <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	if end > l.getLast().Index+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	var byteCount uint64
	for index := start; index < end; index++ {
		location := l.entries[index-l.base.Index-1]
		if byteCount += uint64(location.size); len(entries) > 0 && (byteCount > maxBytes || l.readsOneEntry) {
			break
		}
		entry := location.cached
		if entry == nil {
			var err error
			if entry, err = location.segment.readEntry(location.offset, location.size); err != nil {
				return nil, fmt.Errorf("reading log entry %d: %w", index, err)
			}
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// Term implements raft.Storage.
func (l *logStore) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index == l.base.Index:
		return l.base.Term, nil
	case index > l.getLast().Index:
		return 0, raft.ErrUnavailable
	}
	return l.entries[index-l.base.Index-1].term, nil
}

// FirstIndex implements raft.Storage.
func (l *logStore) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }

// LastIndex implements raft.Storage.
func (l *logStore) LastIndex() (uint64, error) { return l.getLast().Index, nil }

// raftStorage adds the methods of raft.Storage that depend on the applied state.
type raftStorage struct {
	*logStore
	session *session
}

// InitialState implements raft.Storage.
func (r raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	s := r.session
	state := &raftpb.HardState{Term: new(s.hardState.Term), Vote: new(s.hardState.Vote), Commit: new(s.applied.Position.Index)}
	return state, s.makeConfState(), nil
}

// Snapshot implements raft.Storage. The data travels outside Raft.
func (r raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return r.session.describeSnapshot(r.session.applied.Position), nil
}

func (s *session) describeSnapshot(p position) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: s.makeConfState(), Index: &p.Index, Term: &p.Term}}
}
