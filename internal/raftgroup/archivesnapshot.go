package raftgroup

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"sync/atomic"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/walarchive"
	"heliotrope.example/mtca/internal/writebuffer"
)

const (
	// archiveEntryOverheadBytes is added to the size of each entry, because an object occupies at least a block.
	archiveEntryOverheadBytes = 4 << 10
	// A snapshot may read the whole state, so one is due only when the log has grown by a fraction of it. Each is random
	// in this range, so that equal shards do not upload together.
	minSnapshotFraction, maxSnapshotFraction = 0.5, 0.75

	scrubIntervalTicks = 10
	// The archive no longer counts as complete after maxFailedScrubCount consecutive failures to verify it.
	maxFailedScrubCount = 3
)

// snapshotUploader keeps a snapshot of the current generation in the archive, and verifies the archive in between. It runs
// beside the appends, one call at a time, and starts over whenever the archiver has examined a head.
type snapshotUploader struct {
	isCalling bool
	waitTicks int
	// isLocated means that the next four fields describe the newest snapshot, or are zero if there is none.
	isLocated  bool
	generation uint64
	index      uint64
	logBytes   uint64 // archiveRecord.LogBytes
	// intervalBytes of further log make the next snapshot due.
	intervalBytes uint64
	// isUnreadable means that those fields are zero because the store does not return the snapshot's manifest or lists.
	// skipsReads means that it may return no object at all.
	isUnreadable, skipsReads bool

	// corruption, unless it is nil, makes the next examineHead start a generation.
	corruption error
}

// snapshotUpload is an upload in progress. It outlasts a restart of the snapshotUploader.
type snapshotUpload struct {
	isPaced atomic.Bool
	// At overdueLogBytes the log has twice the size that made the snapshot due.
	overdueLogBytes uint64
}

// archivedState lets a snapshot skip the key ranges whose files have not changed since an earlier one (journal/incremental-snapshots.md).
type archivedState struct {
	files writebuffer.FileList
	parts walarchive.StateParts
}

func (u *snapshotUploader) isCurrent(generation uint64) bool {
	return u.isLocated && u.generation == generation && u.corruption == nil
}

// isDue also counts entries, because each may be an object, which costs the store memory and a replay a call.
func (u *snapshotUploader) isDue(applied *appliedRecord, limits *Limits) bool {
	return applied.Archive.LogBytes >= u.logBytes+u.intervalBytes ||
		applied.Position.Index >= u.index+limits.ArchiveSnapshotEntries
}

func (a *archiver) advanceSnapshots() {
	s := a.session
	applied := &s.applied.Archive
	u := &a.snapshots
	if a.upload != nil {
		a.updatePacing()
	}
	if u.isCalling || u.waitTicks > 0 || a.phase != phaseAppending || a.head.Generation != a.generation || applied.Generation != a.generation ||
		s.applied.Position.Index < a.repairEntryIndex {
		return
	}
	switch {
	case !u.isLocated:
		a.locateSnapshot()
	case u.isUnreadable:
		a.uploadSnapshot()
	case u.generation != a.generation && a.generation != a.unfinishedGeneration:
		a.reportArchiveCorruption(errors.New("the snapshot in the archive is missing or corrupt"))
	case u.generation == a.generation && applied.RepairIndex != 0:
		a.advanceRepair(applied.RepairIndex)
	case u.generation != a.generation, u.isDue(&s.applied, &s.config.Limits):
		a.uploadSnapshot()
	case applied.IsActive:
		if a.scrubber == nil {
			a.scrubber = s.config.Archive.NewScrubber(s.leaderTerm)
		}
		scrubber := a.scrubber
		a.callSnapshotStore(scrubber.Step, true, func() {
			u.waitTicks, a.failedScrubCount = max(scrubIntervalTicks, int(scrubber.GetDelay()/tickInterval)), 0
			a.readFailures.replacementCount = 0
		})
	}
}

// callSnapshotStore calls succeed only if call does and the uploader has not started over meanwhile.
func (a *archiver) callSnapshotStore(call func(context.Context) error, isRead bool, succeed func()) {
	s := a.session
	u, requiredIndex := &a.snapshots, a.requiredIndex
	u.isCalling = true
	s.runArchiveCall(a.ctx, 0, func(ctx context.Context) error {
		if isRead {
			return a.archive.DiagnoseError(ctx, call(ctx))
		}
		return call(ctx)
	}, func(err error) {
		u.isCalling, a.upload = false, nil
		unreadable, isUnreadable := errors.AsType[*walarchive.UnreadableError](err)
		if !isUnreadable && (err != nil || u.isLocated) { // locateSnapshot ends in either way between the attempts.
			a.readFailures.record(err, s.config.Loop.Monotonic(), a.phase == phaseAppending)
		}
		switch {
		case a.requiredIndex != requiredIndex:
		case isUnreadable:
			s.archiveHealth.cause, a.failedScrubCount = err.Error(), maxFailedScrubCount
			a.handleUnreadableObject(unreadable)
		case errors.Is(err, walarchive.ErrCorrupt):
			a.reportArchiveCorruption(err)
		case isRead && !u.isLocated && !a.record.IsActive && a.phase == phaseAppending && a.readFailures.isUnreadable(err):
			s.config.Logger.Warn("ending the suspension with a snapshot that needs no reads", "error", err)
			*u = snapshotUploader{isLocated: true, isUnreadable: true, skipsReads: true, corruption: u.corruption}
		case err != nil:
			s.config.Logger.Warn("maintaining the archive failed", "error", err)
			s.archiveHealth.cause = err.Error()
			u.isLocated, u.waitTicks = false, suspendedRetryTicks
			if isRead {
				a.failedScrubCount++
			}
		default:
			succeed()
		}
	})
}

func (a *archiver) reportArchiveCorruption(corruption error) {
	a.phase, a.waitTicks, a.snapshots.corruption = phaseLocating, archiveRetryTicks, corruption
	if a.record.IsActive {
		a.waitTicks = 0 // The archive counts as complete until the next generation starts, and another leader would not know better.
	}
}

func (a *archiver) locateSnapshot() {
	var snapshot *walarchive.Snapshot
	isActive := a.record.IsActive // Otherwise a new generation gives up no complete backup.
	a.callSnapshotStore(func(ctx context.Context) (err error) {
		snapshot, err = a.session.config.Archive.FindSnapshot(ctx)
		if _, isOneObject := errors.AsType[*walarchive.CorruptObjectError](err); (!isOneObject || !isActive) && errors.Is(err, walarchive.ErrCorrupt) {
			return nil // advanceSnapshots treats it as missing.
		}
		return err
	}, true, func() { a.recordSnapshot(snapshot) })
}

// recordSnapshot takes the newest snapshot, or nil.
func (a *archiver) recordSnapshot(snapshot *walarchive.Snapshot) {
	u := &a.snapshots
	*u = snapshotUploader{isLocated: true, corruption: u.corruption}
	if snapshot == nil {
		return
	}
	if applied, err := rpc.Decode[appliedRecord](snapshot.Metadata); err == nil {
		u.generation, u.index = snapshot.Generation, applied.Position.Index
		fraction := minSnapshotFraction + (maxSnapshotFraction-minSnapshotFraction)*hashToFraction(snapshot.Metadata)
		u.logBytes = applied.Archive.LogBytes
		u.intervalBytes = max(a.session.config.Limits.ArchiveSnapshotBytes, uint64(fraction*float64(snapshot.StateBytes)))
	}
	if u.generation == a.unfinishedGeneration {
		a.unfinishedGeneration = 0
	}
	if !a.record.IsActive {
		a.requestConfirmation() // It ends the suspension.
	}
}

// hashToFraction returns a number in [0, 1). For an applied record, which names its group, every leader gets the same.
func hashToFraction(data []byte) float64 { return float64(crc32.ChecksumIEEE(data)) / (1 << 32) }

// updatePacing lets an upload run at full speed while a repair or the end of a suspension waits for it, or once it has fallen behind the log.
func (a *archiver) updatePacing() {
	u, applied := &a.snapshots, &a.session.applied.Archive
	isAwaited := !a.record.IsActive && !u.isCurrent(a.record.Generation) || u.isUnreadable || applied.RepairIndex != 0
	a.upload.isPaced.Store(!isAwaited && applied.LogBytes < a.upload.overdueLogBytes)
}

// uploadSnapshot stores the applied state as keys and values, which are the same on every replica.
//
// Recovery: the snapshot counts once its manifest exists. The next leader reuses the parts of an unfinished one.
func (a *archiver) uploadSnapshot() {
	s := a.session
	state, upload := s.state, &snapshotUpload{overdueLogBytes: a.snapshots.logBytes + 2*a.snapshots.intervalBytes}
	a.upload = upload
	a.updatePacing()
	beginSnapshot := a.archive.BeginSnapshot
	if a.snapshots.skipsReads {
		beginSnapshot = a.archive.BeginSnapshotWithoutReads
	}
	var snapshot *walarchive.Snapshot
	a.callSnapshotStore(func(ctx context.Context) error {
		writer, err := beginSnapshot(ctx)
		if err != nil {
			return err
		}
		return state.Guard.Run(func() (err error) {
			snapshot, err = s.config.writeSnapshot(ctx, writer, state, upload.isPaced.Load)
			return err
		})
	}, false, func() {
		s.replica.metrics.archiveSnapshots.Inc()
		if a.readFailures.isReplacing {
			a.readFailures.isReplacing = false
			a.readFailures.replacementCount++
			a.readFailures.replacementTime = s.config.Loop.Monotonic()
		}
		if a.snapshots.isUnreadable && a.record.IsActive {
			s.archiveHealth.lastCause = s.archiveHealth.cause
		}
		a.readFailures.names.Clear()
		a.recordSnapshot(snapshot)
	})
}

func (c *Config) writeSnapshot(ctx context.Context, writer *walarchive.SnapshotWriter, state *stateStore, isPaced func() bool) (_ *walarchive.Snapshot, err error) {
	view, applied, err := state.takeSnapshot()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, view.Close()) }()
	if applied.Archive.RepairsParts {
		writer.DisableReuse()
	}
	options := walarchive.StateOptions{IsPaced: isPaced}
	if earlier := state.archived.Load(); earlier != nil {
		options.Earlier, options.IsUnchanged = earlier.parts, writebuffer.CompareFiles(earlier.files, view.Files)
	}
	parts, err := writer.WriteState(ctx, view, options)
	if err != nil {
		return nil, err
	}
	state.archived.Store(&archivedState{view.Files, parts})
	if external, ok := c.StateMachine.(ArchivedState); ok {
		if err := external.ExportExternal(ctx, view, writer); err != nil {
			return nil, fmt.Errorf("archiving the external state: %w", err)
		}
	}
	return writer.Commit(ctx, walarchive.SnapshotInfo{
		Generation: applied.Archive.Generation, Index: applied.Position.Index, Metadata: rpc.Encode(&applied), KeepsPrevious: applied.Archive.KeepsPrevious,
	})
}
