package raftgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/raftgroup/statedb"
	"heliotrope.example/mtca/internal/raftgroup/storage"
)

// CheckBeforeOverride returns an error if the replica's data is corrupt, because an override may make it the only copy.
// It reads the whole state database, so the loop must not call it. What a start has discarded is reported once after each start.
func (r *Replica) CheckBeforeOverride() error {
	for r.Status().Reason == reasonOpening {
		time.Sleep(tickInterval)
	}
	if corruption := r.discardedCorruption.Swap(nil); corruption != nil {
		return fmt.Errorf("the replica has started without corrupt data (%w); unpack a complete backup, or repeat the command to continue without that data", *corruption)
	}
	state := r.ShareState()
	err := state.Read(func(pebble.Reader) error {
		tables, err := statedb.ListTables(state.store.Pebble)
		for _, table := range tables {
			// A compaction that has replaced a table has also verified it.
			if err := state.store.VerifyTable(table); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		return err
	})
	if err == nil || errors.Is(err, storage.ErrNotOpen) { // RequestOverride decides about a disk that is not open.
		return nil
	}
	if storage.IsCorruption(err) {
		r.config.Loop.Post(func() {
			if r.ShareState() == state {
				r.Halt(err)
			}
		})
	}
	return makeOverrideError(err.Error())
}

// retireCut forgets discarded records once the group has replaced them.
func (s *session) retireCut() {
	if s.hardState.IsCut && s.replica.Status().Ready {
		s.hardState.IsCut = false
		s.writes.storeHardState(nil)
	}
}
