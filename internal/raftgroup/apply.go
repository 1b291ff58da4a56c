package raftgroup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/walarchive"
)

// applier loads the state machine and applies entries to it. Apart from the installation of a snapshot, nothing else
// advances session.applied.
type applier struct {
	session *session

	isRepairing      bool // Load has found the external state behind the state database
	failedFetchCount int  // of that repair
	bufferFlush      bufferFlush
	applyingIndex    uint64 // of the entry that is being applied, or 0
}

// startStateMachine loads the state machine, after it has repaired its external state if need be.
func (a *applier) startStateMachine() {
	s := a.session
	err := s.state.loadMachine(s.config.StateMachine)
	external, ok := s.config.StateMachine.(ExternalState)
	a.isRepairing = ok && errors.Is(err, ErrExternalBehind)
	if !a.isRepairing {
		s.replica.recovery.observeStateLoaded()
		if a.checkLoad(err) {
			s.after(minScrubInterval, s.scrubber.scrubTable)
			s.tick()
		}
		return
	}
	s.config.Logger.Warn("repairing external state", "error", err)
	s.replica.override.finish(makeOverrideError(err.Error()))
	external.FetchExternal(raft.None, s.state.Pebble, func(err error) {
		if storage.IsCorruption(err) || storage.IsTransient(err) {
			s.fail(err)
		} else if err != nil {
			s.config.Logger.Warn("fetching external state failed; retrying", "error", err)
			a.failedFetchCount++
			if a.failedFetchCount%unhealthyCountPerRepair == 0 && !s.replica.recovery.hasReplacedState {
				s.replica.recovery.replaceDiskFromArchive(func(walarchive.Head) bool { return !s.detached && a.isRepairing })
			}
		}
		s.after(minReopenDelay, a.startStateMachine)
	})
}

// checkLoad fails the session if the state machine's Load has returned an error, and reports whether the session continues.
func (a *applier) checkLoad(err error) (ok bool) {
	s := a.session
	if err != nil {
		s.fail(fmt.Errorf("loading the state at index %d: %w", s.applied.Position.Index, err))
	}
	return !s.detached
}

// applyAndComplete applies an entry that is released and durable in the log, and completes the requests that waited for it.
func (a *applier) applyAndComplete(entry *raftpb.Entry) (ok bool) {
	s := a.session
	a.applyingIndex = entry.GetIndex()
	results, err := a.applyEntry(entry)
	if err != nil {
		s.fail(fmt.Errorf("applying entry %v: %w", wal.GetPosition(entry), err))
		return false
	}
	a.applyingIndex = 0
	s.replica.discarder.observeApplied(entry.GetIndex())
	s.voters.adoptMembership(s.applied.Membership)
	s.proposals.completePending(results)
	return !s.detached
}

func (a *applier) applyEntry(entry *raftpb.Entry) (results []any, err error) {
	s := a.session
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
			results, err = a.applyCommands(batch, payload)
		case wal.EntryOverride:
			err = a.applyOverride(batch, payload, &applied)
		case wal.EntryMembership:
			applied.Membership, err = decodeMembershipEntry(applied.Position, payload)
		case wal.EntrySuspend, wal.EntryResume, wal.EntryGeneration:
			err = applied.applyArchiveMark(entry)
		case wal.EntryRepair:
			err = applied.Archive.applyRepair(entry.GetIndex(), payload)
		default:
			err = fmt.Errorf("entry kind %d needs a newer version of this program", kind)
		}
		applied.trackCheck(s.config.StateMachine, kind, startsHistory)
		return err
	})
	if err != nil {
		return nil, err
	}
	if startsHistory || applied.Override != s.applied.Override || applied.UncheckedStart != s.applied.UncheckedStart {
		a.flushAppliedRecord()
	}
	s.applied = applied
	return results, a.flushFullBuffer()
}

func (a *applier) applyCommands(batch *pebble.Batch, payload []byte) (results []any, err error) {
	s := a.session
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

func (a *applier) applyOverride(batch *pebble.Batch, payload []byte, applied *appliedRecord) error {
	number, _ := binary.Uvarint(payload)
	if number <= applied.Override {
		return nil // Two successive leaders proposed the same override.
	}
	applied.Override = number
	applied.Lineage = slices.Clone(applied.Lineage)
	if len(applied.Lineage) > 0 {
		applied.Lineage[len(applied.Lineage)-1].Overridden = true
	}
	if observer, ok := a.session.config.StateMachine.(OverrideObserver); ok {
		return observer.ApplyOverride(batch)
	}
	return nil
}

// flushAppliedRecord makes the start or the check of a history durable, so that the replica reports it after a crash.
func (a *applier) flushAppliedRecord() {
	s := a.session
	s.runWork(s.state.flushUnlessClosed, func() {})
}
