package raftgroup

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/rpc"
)

// applyEntries handles a MsgStorageApply, whose entries are committed and durable in the log.
func (s *session) applyEntries(m *raftpb.Message) {
	for _, entry := range m.GetEntries() {
		results, err := s.applyEntry(entry)
		if err != nil {
			s.fail(fmt.Errorf("applying entry %v: %w", getPosition(entry), err))
			return
		}
		s.completePending(results)
		if !s.detached {
			s.adoptMembership(s.applied.Membership)
		}
		if s.flushFullBuffer(); s.detached {
			return
		}
	}
	s.deliverResponses(m)
}

func (s *session) applyEntry(entry *raftpb.Entry) (results []any, err error) {
	kind, payload, err := parseEntry(entry.GetData())
	if err != nil {
		return nil, err
	}
	applied := s.applied
	applied.Position = getPosition(entry)
	err = s.state.update(&applied, func(batch *pebble.Batch) (err error) {
		switch kind {
		case entryEmpty:
		case entryCommands:
			results, err = s.applyCommands(batch, payload)
		case entryOverride:
			err = s.applyOverride(batch, payload, &applied)
		case entryMembership:
			applied.Membership, err = decodeMembershipEntry(applied.Position, payload)
		default:
			err = fmt.Errorf("entry kind %d needs a newer version of this program", kind)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	s.applied = applied
	return results, nil
}

// update stores what write writes, and then applied, atomically. They become durable with a later flush. After
// a crash, disk.open finds the applied record of the last flush and Raft hands out the entries after it again.
func (s *stateStore) update(applied *appliedRecord, write func(*pebble.Batch) error) error {
	if s.buffer != nil {
		return s.buffer.Update(func() error {
			err := write(nil)
			s.buffer.Set([]byte(appliedKey), rpc.Encode(applied))
			return err
		})
	}
	batch := s.db.NewIndexedBatch()
	defer batch.Close()
	if err := write(batch); err != nil {
		return err
	}
	if err := batch.Set([]byte(appliedKey), rpc.Encode(applied), nil); err != nil {
		return err
	}
	return commitSorted(s.db, batch)
}

func (s *session) applyCommands(batch *pebble.Batch, payload []byte) (results []any, err error) {
	commandCount := 0
	for ; len(payload) > 0; commandCount++ {
		var command []byte
		if command, payload, err = cutCommand(payload); err != nil {
			return nil, err
		}
		result, err := s.config.StateMachine.Apply(batch, command)
		if err != nil {
			return nil, err
		}
		if s.detached {
			return nil, errNotOpen // Apply called Halt.
		}
		if s.leaderTerm != 0 {
			results = append(results, result)
		}
	}
	if observer, ok := s.config.StateMachine.(EntryObserver); ok {
		observer.FinishEntry()
	}
	s.replica.metrics.commands.Add(float64(commandCount))
	return results, nil
}

func (s *session) applyOverride(batch *pebble.Batch, payload []byte, applied *appliedRecord) error {
	number, _ := binary.Uvarint(payload)
	if number <= applied.Override {
		return nil // Two successive leaders proposed the same override.
	}
	applied.Override = number
	if observer, ok := s.config.StateMachine.(OverrideObserver); ok {
		return observer.ApplyOverride(batch)
	}
	return nil
}
