package raftgroup

import (
	"errors"
	"fmt"
	"math"

	"heliotrope.example/mtca/internal/writebuffer"
)

// Restorer builds the directory of a replica from a Snapshot and the entries that follow it, without a loop or peers. The
// result is a committed prefix of the group's history, so the restart rule treats it as any old disk (I7). The order of calls
// is ImportKeys, LoadState, ApplyRecords, Finish and Close. Before Finish has returned, the directory is not usable.
type Restorer struct{ session *session }

// NewRestorer creates config.Directory. It uses only the storage settings of config, Group, Logger and StateMachine.
func NewRestorer(config Config) (*Restorer, error) {
	replica := &Replica{config: config.applyDefaults()}
	replica.metrics = newMetrics(nil, replica.Status)
	s := &session{replica: replica, config: &replica.config, fence: newFence(config.FS, func(error) {})}
	s.disk = &disk{config: s.config, fence: s.fence}
	contents, err := s.disk.open()
	if err != nil {
		return nil, errors.Join(err, s.disk.close())
	}
	s.state = contents.state
	s.hardState.Membership.Position.Term = math.MaxUint64 // Adopting a membership needs a loop; Finish stores the last one.
	return &Restorer{s}, nil
}

// Buffer is Replica.Buffer for the state machine of a restorer.
func (r *Restorer) Buffer() *writebuffer.Buffer { return r.session.state.buffer }

// Cursor returns the last entry that the state includes.
func (r *Restorer) Cursor() Cursor { return r.session.applied.getCursor() }

// ImportKeys stores a part from Snapshot.ExportKeys, which it keeps.
func (r *Restorer) ImportKeys(part []byte) error { return r.session.state.writeBatch(part) }

// LoadState loads the state machine from the imported keys.
func (r *Restorer) LoadState() (err error) {
	s := r.session
	if err := s.state.flushMemtable(); err != nil {
		return err
	}
	if s.applied, err = s.state.readFlushedRecord(); err != nil {
		return err
	}
	return s.config.StateMachine.Load(s.state.db)
}

// ApplyRecords applies a result of CommittedLog.AppendRecords, which it keeps. It skips the entries that the state includes.
func (r *Restorer) ApplyRecords(records []byte) error {
	s := r.session
	for len(records) > 0 {
		record, size := parseRecord(records)
		entry, applied := record.getPosition(), s.applied.Position
		switch {
		case size == 0:
			return fmt.Errorf("the record after entry %v fails its checksum", applied)
		case entry.Index > applied.Index+1 || entry.Index == applied.Index && entry != applied:
			return fmt.Errorf("entry %v does not continue entry %v", entry, applied)
		case entry.Index > applied.Index:
			if _, err := s.applyEntry(makeEntry(entry, record.data)); err != nil {
				return fmt.Errorf("applying entry %v: %w", entry, err)
			}
		}
		records = records[size:]
	}
	if s.state.buffer != nil && s.state.buffer.Size() >= int(s.state.options.MemTableSize) {
		return s.state.flush()
	}
	return nil
}

// Finish makes the directory durable. The group continues in terms above highestTerm, so that its next override number differs
// from all those of the backup.
func (r *Restorer) Finish(highestTerm uint64) error {
	s := r.session
	if err := s.state.flush(); err != nil {
		return err
	}
	s.disk.writer.hardState = hardState{Term: max(highestTerm, s.applied.Position.Term), Override: s.applied.Override, Membership: s.applied.Membership}
	return s.disk.writer.startSegment(s.applied.Position, true)
}

// Close closes the files.
func (r *Restorer) Close() error { return r.session.disk.close() }
