package raftgroup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
)

// A backup that is behind can hold the leader's log at up to this multiple of RetainedLogBytes.
const backupRetentionFactor = 8

// ErrDiscontinued says that the log does not continue a Cursor, because it is compacted or an override followed.
var ErrDiscontinued = errors.New("the log does not continue the backup")

// Cursor identifies a committed prefix of a group's history. Term and Index alone do not: an override may reuse them.
type Cursor struct {
	Term     uint64 `json:"term"`
	Index    uint64 `json:"index"`
	Override uint64 `json:"override"`
}

func (a *appliedRecord) getCursor() Cursor {
	return Cursor{a.Position.Term, a.Position.Index, a.Override}
}

// RetainLog asks the replica to keep the entries after index, or with 0 none. It may be called from any goroutine.
func (r *Replica) RetainLog(index uint64) {
	if store := r.sharedState.Load(); store != nil {
		store.retainedIndex.Store(index)
	}
}

func (s *session) isNeededByBackup(index uint64, logBytes int64) bool {
	retained := s.state.retainedIndex.Load()
	return retained != 0 && retained < index && logBytes < backupRetentionFactor*s.config.Limits.RetainedLogBytes
}

// runAfterRead calls work on the loop after a linearizable read. The caller must not be on the loop.
func (r *Replica) runAfterRead(ctx context.Context, work func(*session) error) error {
	result := make(chan error, 1)
	r.config.Loop.Post(func() {
		r.Read(func(err error) {
			if err == nil {
				err = r.checkLeader()
			}
			if err == nil {
				err = work(r.session)
			}
			result <- err
		})
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ConfirmLeadership returns nil if no later leader existed at the time of the call. The caller must not be on the loop.
func (r *Replica) ConfirmLeadership(ctx context.Context) error {
	return r.runAfterRead(ctx, func(*session) error { return nil })
}

// CommittedLog reads committed entries off the loop.
type CommittedLog struct {
	// Cursor is the last entry that was read.
	Cursor    Cursor
	remaining []entryLocation
	session   *session
}

// ReadCommittedLog returns the entries after a cursor that an earlier call or a Snapshot gave, on any replica. They include
// all that were committed before the call. If the cursor proves that the group has lost entries, the replica stops
// serving until an override. The caller must not be on the loop.
func (r *Replica) ReadCommittedLog(ctx context.Context, after Cursor) (*CommittedLog, error) {
	log := &CommittedLog{Cursor: after}
	err := r.runAfterRead(ctx, func(s *session) error {
		applied, baseIndex := s.applied.getCursor(), s.log.base.Index
		isOverridden := after.Override != applied.Override
		if after.Override < applied.Override || !isOverridden && after.Index < baseIndex {
			return ErrDiscontinued
		}
		if term, _ := s.log.Term(after.Index); isOverridden || after.Index > applied.Index || term != after.Term {
			s.loss = lossEvidence{applied.Override, after.Override, fmt.Sprintf("the backup ends at %v, which the replicas lack; unless you restore it, %s",
				position{after.Term, after.Index}, OverrideAdvice)}
			s.post(func() {}) // updateServing follows every event.
			return errors.New(s.loss.objection)
		}
		log.session = s
		log.remaining = slices.Clone(s.log.entries[after.Index-baseIndex : applied.Index-baseIndex])
		return nil
	})
	if err != nil {
		return nil, err
	}
	return log, nil
}

// IsExhausted reports whether all entries were read.
func (l *CommittedLog) IsExhausted() bool { return len(l.remaining) == 0 }

// AppendRecords appends the log records of the next entries, for Restorer.ApplyRecords, until dst has minBytes.
func (l *CommittedLog) AppendRecords(dst []byte, minBytes int) ([]byte, error) {
	for ; len(l.remaining) > 0 && len(dst) < minBytes; l.remaining = l.remaining[1:] {
		location := l.remaining[0]
		entry, err := l.session.readEntryOffLoop(location)
		if err != nil {
			return nil, err
		}
		dst = appendRecord(dst, logRecord{recordEntry, [3]uint64{entry.GetTerm(), entry.GetIndex()}, entry.GetData()})
		l.Cursor.Term, l.Cursor.Index = location.term, l.Cursor.Index+1
	}
	return dst, nil
}

// readEntryOffLoop fails, without harm to the session, if a compaction or the session's end has closed the entry's file.
func (s *session) readEntryOffLoop(location entryLocation) (entry *raftpb.Entry, err error) {
	if location.cached != nil {
		if _, _, err := parseEntry(location.cached.GetData()); err == nil { // Damaged memory must not reach the backup.
			return location.cached, nil
		}
	}
	err = s.guard.run(func() error {
		writer := s.disk.writer
		writer.mutex.Lock()
		defer writer.mutex.Unlock()
		if writer.readFiles[location.segment.number] == nil {
			return ErrDiscontinued
		}
		if entry, err = location.segment.readEntry(location.offset, location.size); err != nil {
			s.fence.activate(err)
		}
		return err
	})
	return entry, err
}

// Snapshot is the state database at one entry. Its methods may be called from any goroutine, and fail once the replica has
// closed that database.
type Snapshot struct {
	Cursor Cursor
	store  *stateStore
	export *export
}

// TakeSnapshot flushes the state database and returns a snapshot of it. The caller must not be on the loop.
func (r *Replica) TakeSnapshot() (*Snapshot, error) {
	store := r.sharedState.Load()
	if store == nil {
		return nil, errNotOpen
	}
	if err := store.flush(); err != nil {
		store.fence.activate(err)
		return nil, err
	}
	snapshot := &Snapshot{store: store, export: new(export)}
	err := store.guard.run(func() error {
		snapshot.export.snapshot = store.db.NewSnapshot()
		store.backupExports.Store(snapshot.export, nil)
		return nil
	})
	if err != nil {
		return nil, err
	}
	applied, err := store.readAppliedRecord(snapshot.export.snapshot, false)
	if err != nil {
		snapshot.Close()
		return nil, err
	}
	snapshot.Cursor = applied.getCursor()
	return snapshot, nil
}

// Read calls read with the snapshot. It delays the closing of the replica, so read must not wait for the network.
func (s *Snapshot) Read(read func(pebble.Reader) error) error {
	return s.export.guard.run(func() error { return read(s.export.snapshot) })
}

// ExportKeys passes all keys and values to write, in parts of about partBytes for Restorer.ImportKeys. write must not keep them.
func (s *Snapshot) ExportKeys(partBytes int, write func(part []byte) error) error {
	part := chunk{Batch: make([]byte, 0, partBytes+partBytes/8)}
	for startKey := []byte{0}; startKey != nil; { // With the race detector, Pebble cannot seek to an empty key.
		part.NextKey = nil
		if err := s.Read(func(pebble.Reader) error { return s.export.fillChunk(&part, startKey, partBytes) }); err != nil {
			return err
		}
		if err := write(part.Batch); err != nil {
			return err
		}
		startKey = part.NextKey
	}
	return nil
}

// Close releases the snapshot.
func (s *Snapshot) Close() {
	s.export.close()
	s.store.backupExports.Delete(s.export)
}
