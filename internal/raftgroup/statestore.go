package raftgroup

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/raftgroup/statedb"
	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/rpc"
)

// stateStore is one generation of the state database, with the applied record in its decoded form.
type stateStore struct {
	*statedb.DB
	group      string
	generation uint64
	// archived describes the state that the last snapshot for the archive has read, or is nil.
	archived atomic.Pointer[archivedState]
}

func (c *Config) makeDatabaseConfig() statedb.Config {
	config := statedb.Config{Logger: c.Logger, Tune: c.TunePebble}
	_, config.IsBuffered = c.StateMachine.(BufferedMachine)
	if external, ok := c.StateMachine.(ExternalState); ok {
		config.SyncExternal = external.SyncExternal
	}
	return config
}

// loadMachine makes machine use this database.
func (s *stateStore) loadMachine(machine StateMachine) error {
	if s.Buffer != nil {
		if err := s.Buffer.LoadBounds(); err != nil {
			return err
		}
		machine.(BufferedMachine).SetBuffer(s.Buffer)
	}
	return machine.Load(s.Pebble)
}

// updateState stores what write writes, and then applied, atomically. After a crash, disk.open finds the applied record of
// the last flush and Raft hands out the entries after it again.
func (s *stateStore) updateState(applied *appliedRecord, write func(*pebble.Batch) error) error {
	return s.Update(func(batch *pebble.Batch) ([]byte, error) {
		err := write(batch)
		return rpc.Encode(applied), err
	})
}

// flushUnlessClosed is Flush for a background job, during which a snapshot may replace the database.
func (s *stateStore) flushUnlessClosed() error {
	if err := s.Flush(); !errors.Is(err, storage.ErrNotOpen) {
		return err
	}
	return nil
}

// takeSnapshot returns a snapshot with at least the entries that were applied before the call, and its applied record.
// It requires the guard.
func (s *stateStore) takeSnapshot() (statedb.Snapshot, appliedRecord, error) {
	snapshot, encoded, err := s.TakePebbleSnapshot()
	if err != nil {
		return statedb.Snapshot{}, appliedRecord{}, err
	}
	applied, err := s.decodeAppliedRecord(encoded)
	if err != nil {
		return statedb.Snapshot{}, applied, errors.Join(err, snapshot.Close())
	}
	return snapshot, applied, nil
}

// readFlushedRecord returns the applied record that a crash would leave.
func (s *stateStore) readFlushedRecord() (appliedRecord, error) {
	encoded, err := s.ReadFlushedApplied()
	if err != nil {
		return appliedRecord{}, err
	}
	return s.decodeAppliedRecord(encoded)
}

func (s *stateStore) decodeAppliedRecord(encoded []byte) (appliedRecord, error) {
	if encoded == nil { // Every replica starts from the same empty snapshot.
		return appliedRecord{Group: s.group, Position: wal.Position{Term: 1, Index: 1}}, nil
	}
	record, err := rpc.Decode[appliedRecord](encoded)
	if err != nil {
		return appliedRecord{}, err
	}
	return *record, nil
}
