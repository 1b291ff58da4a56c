// Package wal is the Raft log of one replica: the format of its entries, its segment files, and their index in memory.
package wal

import (
	"fmt"
	"iter"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const MaxCachedEntryBytes = 16 << 20

// Log indexes the durable part of the Raft log. It belongs to the loop, and callers only read its fields, except ReadsOneEntry.
type Log struct {
	// Segments are the files in order. The last one is being written.
	Segments []*Segment
	// Base precedes the first entry. base.Index never exceeds the flushed applied index.
	Base    Position
	entries []entryLocation
	// baseChecksum is the chained checksum of base, or 0.
	baseChecksum uint32
	// Marks are those of entries, in order.
	Marks []ArchiveMark
	// The last cachedCount entries, of cachedBytes in all, have their cached field set.
	cachedCount, cachedBytes int
	// ReadsOneEntry makes Entries return the least that Raft accepts.
	ReadsOneEntry bool
}

type entryLocation struct {
	term    uint64
	segment *Segment
	offset  int64
	size    int // of the record
	cached  *raftpb.Entry
	// Checksum is chained; applyChange sets it.
	checksum uint32
}

// Change describes a durable record: the header of location.segment if index is 0, else an entry.
type Change struct {
	index    uint64
	location entryLocation
	data     []byte // of the entry
}

// GetLast returns the last entry, or the base of an empty log.
func (l *Log) GetLast() Position {
	if len(l.entries) == 0 {
		return l.Base
	}
	return Position{l.entries[len(l.entries)-1].term, l.Base.Index + uint64(len(l.entries))}
}

// GetEntryID returns a zero id unless index is from the base to the last entry.
func (l *Log) GetEntryID(index uint64) (id EntryID, isKnown bool) {
	switch {
	case index == l.Base.Index:
		return EntryID{Term: l.Base.Term, Index: index, Checksum: l.baseChecksum}, true
	case index < l.Base.Index || index > l.GetLast().Index:
		return id, false
	}
	location := &l.entries[index-l.Base.Index-1]
	return EntryID{Term: location.term, Index: index, Checksum: location.checksum}, true
}

// ListPositionsAfter iterates over the entries after index, which must be from the base to the last entry.
func (l *Log) ListPositionsAfter(index uint64) iter.Seq[Position] {
	return func(yield func(Position) bool) {
		for offset, location := range l.entries[index-l.Base.Index:] {
			if !yield(Position{location.term, index + 1 + uint64(offset)}) {
				return
			}
		}
	}
}

// HasDataAfter reports whether an entry after index, which must not precede the base, has data.
func (l *Log) HasDataAfter(index uint64) bool {
	later := l.entries[min(index-l.Base.Index, uint64(len(l.entries))):]
	return slices.ContainsFunc(later, func(entry entryLocation) bool { return entry.size > recordHeaderBytes })
}

// ApplyChanges indexes what a Writer has made durable.
func (l *Log) ApplyChanges(changes []Change) {
	for _, change := range changes {
		l.applyChange(change)
	}
}

func (l *Log) applyChange(change Change) {
	location := change.location
	location.segment.Size = location.offset + int64(location.size)
	switch {
	case change.index == 0:
		if location.segment.reset || len(l.Segments) == 0 {
			l.reset(location.segment.Previous)
		}
		l.Segments = append(l.Segments, location.segment)
	case change.index <= l.Base.Index:
		// During replay only: the entry replaces one whose segment has been deleted.
		l.reset(Position{location.term, change.index})
	default:
		l.truncate(int(change.index - l.Base.Index - 1))
		previous, _ := l.GetEntryID(change.index - 1)
		header, _ := SplitEntry(change.data)
		location.checksum = header.ChainChecksum(previous.Checksum)
		l.entries = append(l.entries, location)
		if mark, isMark := ParseArchiveMark(change.index, change.data); isMark {
			l.Marks = append(l.Marks, mark)
		}
		if location.cached != nil {
			l.cachedCount++
			l.cachedBytes += location.size
		}
		for l.cachedBytes > MaxCachedEntryBytes {
			l.evictOldest()
		}
	}
}

func (l *Log) reset(base Position) {
	l.truncate(0)
	l.Base, l.baseChecksum = base, 0
}

func (l *Log) truncate(entryCount int) {
	for _, location := range l.entries[entryCount:] {
		if location.cached != nil {
			l.cachedCount--
			l.cachedBytes -= location.size
		}
	}
	l.entries = slices.Delete(l.entries, entryCount, len(l.entries))
	for len(l.Marks) > 0 && l.Marks[len(l.Marks)-1].Index > l.Base.Index+uint64(entryCount) {
		l.Marks = l.Marks[:len(l.Marks)-1]
	}
}

func (l *Log) evictOldest() {
	oldest := &l.entries[len(l.entries)-l.cachedCount]
	oldest.cached = nil
	l.cachedCount--
	l.cachedBytes -= oldest.size
}

// DropSegments forgets the segments before first, and the entries up to its predecessor position.
func (l *Log) DropSegments(first *Segment) (dropped []*Segment) {
	count := slices.Index(l.Segments, first)
	dropped, l.Segments = l.Segments[:count], slices.Clone(l.Segments[count:])
	if index := first.Previous.Index; index > l.Base.Index {
		entryCount := int(index - l.Base.Index)
		for l.cachedCount > len(l.entries)-entryCount {
			l.evictOldest()
		}
		l.Base, l.baseChecksum = Position{l.entries[entryCount-1].term, index}, l.entries[entryCount-1].checksum
		l.Marks = slices.DeleteFunc(l.Marks, func(mark ArchiveMark) bool { return mark.Index <= index })
		l.entries = slices.Clone(l.entries[entryCount:])
	}
	return dropped
}

// Entries implements raft.Storage.
func (l *Log) Entries(start, end, maxBytes uint64) ([]*raftpb.Entry, error) {
	if start <= l.Base.Index {
		return nil, raft.ErrCompacted
	}
	if end > l.GetLast().Index+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	var byteCount uint64
	for index := start; index < end; index++ {
		location := l.entries[index-l.Base.Index-1]
		byteCount += uint64(location.size)
		if len(entries) > 0 && (byteCount > maxBytes || l.ReadsOneEntry) {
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
func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.Base.Index:
		return 0, raft.ErrCompacted
	case index == l.Base.Index:
		return l.Base.Term, nil
	case index > l.GetLast().Index:
		return 0, raft.ErrUnavailable
	}
	return l.entries[index-l.Base.Index-1].term, nil
}

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) { return l.Base.Index + 1, nil }

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.GetLast().Index, nil }
