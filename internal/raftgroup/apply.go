package raftgroup

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/raftgroup/wal"
)

// applyAndComplete applies an entry that is released and durable in the log, and answers the requests that waited for it.
func (s *session) applyAndComplete(entry *raftpb.Entry) (ok bool) {
	results, err := s.applyEntry(entry)
	if err != nil {
		s.fail(fmt.Errorf("applying entry %v: %w", wal.GetPosition(entry), err))
		return false
	}
	s.adoptMembership(s.applied.Membership)
	s.proposals.completePending(results)
	return !s.detached
}

func (s *session) applyEntry(entry *raftpb.Entry) (results []any, err error) {
	kind, payload, err := wal.ParseEntry(entry.GetData())
	if err != nil {
		return nil, err
	}
	applied := s.applied
	applied.Position, applied.Lineage = wal.GetPosition(entry), extendLineage(applied.Lineage, applied.Position, entry.GetTerm())
	header, _ := wal.SplitEntry(entry.GetData())
	applied.Checksum = header.ChainChecksum(applied.Checksum)
	startsHistory := entry.GetTerm() >= s.applied.Position.Term+historyTermGap
	if startsHistory && !applied.Archive.IsActive {
		applied.Archive.UnconfirmedHistory = entry.GetTerm()
	}
	applied.Archive.LogBytes += uint64(len(entry.GetData()) + archiveEntryOverheadBytes)
	err = s.state.updateState(&applied, func(batch *pebble.Batch) (err error) {
		switch kind {
		case wal.EntryEmpty:
		case wal.EntryCommands:
			results, err = s.applyCommands(batch, payload)
		case wal.EntryOverride:
			err = s.applyOverride(batch, payload, &applied)
		case wal.EntryMembership:
			applied.Membership, err = decodeMembershipEntry(applied.Position, payload)
		case wal.EntrySuspend, wal.EntryResume, wal.EntryGeneration:
			err = applied.applyArchiveMark(entry)
		default:
			err = fmt.Errorf("entry kind %d needs a newer version of this program", kind)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if startsHistory || applied.Override != s.applied.Override {
		s.flushAppliedRecord()
	}
	s.applied = applied
	return results, s.flushFullBuffer()
}

func (s *session) applyCommands(batch *pebble.Batch, payload []byte) (results []any, err error) {
	commandCount := 0
	for ; len(payload) > 0; commandCount++ {
		var command []byte
		if command, payload, err = wal.CutCommand(payload); err != nil {
			return nil, err
		}
		result, err := s.config.StateMachine.Apply(batch, command)
		if err != nil {
			return nil, err
		}
		if s.detached {
			return nil, storage.ErrNotOpen // Apply called Halt.
		}
		if s.leaderTerm != 0 {
			results = append(results, result)
		}
	}
	if finisher, ok := s.config.StateMachine.(EntryFinisher); ok {
		finisher.FinishEntry()
	}
	s.replica.metrics.commands.Add(float64(commandCount))
	return results, nil
}

func (r *appliedRecord) applyArchiveMark(entry *raftpb.Entry) error {
	mark, isMark := wal.ParseArchiveMark(entry.GetIndex(), entry.GetData())
	if !isMark {
		return fmt.Errorf("the payload of an entry of kind %d is malformed", mark.Kind)
	}
	r.Archive.applyMark(mark)
	if mark.Kind == wal.EntryGeneration {
		r.Archive.LogBytes = 0
		if len(r.Lineage) > 0 {
			r.Archive.UnconfirmedHistory = r.Lineage[len(r.Lineage)-1].Term
		}
	}
	return nil
}

func (s *session) applyOverride(batch *pebble.Batch, payload []byte, applied *appliedRecord) error {
	number, _ := binary.Uvarint(payload)
	if number <= applied.Override {
		return nil // Two successive leaders proposed the same override.
	}
	applied.Override = number
	if applied.Lineage = slices.Clone(applied.Lineage); len(applied.Lineage) > 0 {
		applied.Lineage[len(applied.Lineage)-1].Overridden = true
	}
	if observer, ok := s.config.StateMachine.(OverrideObserver); ok {
		return observer.ApplyOverride(batch)
	}
	return nil
}
