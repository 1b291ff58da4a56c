package raftgroup

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/raftgroup/statedb"
	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/rpc"
)

// offlineTerm is the term of all entries that an OfflineReplica applies.
const offlineTerm = initialTerm + 1

// OfflineReplica applies commands to the directory of a new replica, without a group and without logging them. The result is
// that of a replica which has just installed a snapshot, so copies of the directory start as a group.
// It is not safe for concurrent use. After an error or a crash, the directory must be deleted.
type OfflineReplica struct {
	disk    *disk
	state   *stateStore
	applied appliedRecord
	batch   *pebble.Batch // the commands of the current entry, or nil for a BufferedMachine
}

// CreateOffline uses the fields FS, Directory, Group, StateMachine, Logger and TunePebble of config. It never calls SetLeader.
func CreateOffline(config Config) (*OfflineReplica, error) {
	config = config.applyDefaults()
	d := &disk{config: &config, fence: statedb.NewFence(config.FS, func(error) {})} // A flush returns the fence's error.
	contents, err := d.open()
	if err == nil && contents.hardState.Term > initialTerm {
		err = fmt.Errorf("%s has term %d, expected a replica that has never run", config.Directory, contents.hardState.Term)
	}
	if err == nil {
		err = contents.state.loadMachine(config.StateMachine)
	}
	if err != nil {
		return nil, errors.Join(err, d.close())
	}
	contents.state.StopPacing() // No request competes with compactions.
	r := &OfflineReplica{disk: d, state: contents.state, applied: contents.applied}
	if r.state.Buffer == nil {
		r.batch = r.state.Pebble.NewIndexedBatch()
	}
	return r, nil
}

// Apply adds command to the current entry, and returns the state machine's result.
func (r *OfflineReplica) Apply(command []byte) (any, error) {
	return r.disk.config.StateMachine.Apply(r.batch, command) // No view or flush can see an incomplete entry in a buffer.
}

// CommitEntry ends the current entry.
func (r *OfflineReplica) CommitEntry() error {
	r.applied.Position = wal.Position{Term: offlineTerm, Index: r.applied.Position.Index + 1}
	if buffer := r.state.Buffer; buffer != nil {
		if err := r.state.updateState(&r.applied, func(*pebble.Batch) error { return nil }); err != nil || buffer.Size() < r.state.GetNominalBytes() {
			return err
		}
		return r.state.Flush()
	}
	err := errors.Join(r.state.CommitBatch(r.batch, rpc.Encode(&r.applied)), r.batch.Close())
	r.batch = r.state.Pebble.NewIndexedBatch()
	return err
}

// State returns the state after the last committed entry.
func (r *OfflineReplica) State() pebble.Reader { return r.state.Pebble }

// GetAppliedPosition returns the last committed entry.
func (r *OfflineReplica) GetAppliedPosition() (term, index uint64) {
	return r.applied.Position.Term, r.applied.Position.Index
}

// Close commits the current entry and makes the state durable. It waits for the compactions that are due, which each
// copy of the directory would otherwise repeat.
func (r *OfflineReplica) Close() error {
	err := errors.Join(r.CommitEntry(), r.state.Flush())
	for err == nil && r.state.Pebble.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(tickInterval)
		err = r.disk.fence.GetError()
	}
	if err == nil {
		r.disk.writer.HardState.Term = offlineTerm
		err = r.disk.writer.Reset(r.applied.Position)
	}
	return errors.Join(err, r.disk.close())
}
