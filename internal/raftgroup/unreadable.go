package raftgroup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/walarchive"
)

// An object is replaced once minUnreadableCount consecutive attempts over minUnreadableTime have listed it and failed to read it.
// That time doubles with each replacement that has not helped, up to maxUnreadableDoublings times.
const (
	minUnreadableCount     = 4
	minUnreadableTime      = 8 * time.Second
	maxUnreadableDoublings = 8
)

const (
	// headReadTicks leaves the time for a listing before the suspension.
	headReadTicks = suspensionTicks - 3
	// A first read counts as failing only after minHangingReadTicks, because an outage that has ended may have used up headReadTicks.
	minHangingReadTicks = 10
)

// readFailures finds the objects that a store which otherwise responds does not return, so that the leader replaces them.
type readFailures struct {
	// names is the argument of walarchive.Archive.WithUnreadableObjects, until the next snapshot or the end of a suspension.
	names sync.Map
	// replacementCount is the number of snapshots that have followed such failures since the last successful step of the scrub.
	// The last of them ended at replacementTime.
	replacementCount int
	replacementTime  time.Duration
	// isReplacing means that the next snapshot is such a replacement. The repair of a head is none, because it has not waited.
	isReplacing bool

	name      string
	count     int
	startTime time.Duration
}

// record takes the result of a call that reads objects. isOwn means that the archive's head has the group's generation.
func (f *readFailures) record(err error, now time.Duration, isOwn bool) {
	readError, matches := errors.AsType[*walarchive.ReadError](err)
	switch {
	case !matches:
		f.name = ""
	case readError.Name != f.name:
		f.name, f.count, f.startTime = readError.Name, 1, now
	default:
		if f.count++; f.count >= minUnreadableCount && now-f.startTime >= f.getReplacementDelay() {
			f.names.Store(f.name, isOwn)
		}
	}
}

// isUnreadable reports whether err is a failed read of an object in names.
func (f *readFailures) isUnreadable(err error) bool {
	readError, matches := errors.AsType[*walarchive.ReadError](err)
	if matches {
		_, matches = f.names.Load(readError.Name)
	}
	return matches
}

func (f *readFailures) getReplacementDelay() time.Duration {
	return minUnreadableTime << min(f.replacementCount, maxUnreadableDoublings)
}

func isReadError(err error) bool {
	_, matches := errors.AsType[*walarchive.ReadError](err)
	return matches
}

// diagnoseHead follows a failed read of the listed head. It is a separate call without a timeout, because a read that hangs has
// used up that of its own call. Each request has one.
func (a *archiver) diagnoseHead(readError error) {
	s := a.session
	if a.isDiagnosing {
		return
	}
	a.isDiagnosing = true
	listed, pauseCount, rejected := a.listedHead, a.callPauseCount, a.rejectedAppend
	needsProof := a.isUnprovenHead(listed) && !a.isForeignName(listed)
	var proven walarchive.Head
	s.runArchiveCall(a.ctx, 0, func(ctx context.Context) error {
		if needsProof {
			proven = s.config.Archive.FindProvenHead(ctx, listed, rejected)
			return nil // Unless that proves the head, the leader waits, because a replay would need the same objects.
		}
		return a.archive.DiagnoseError(ctx, readError)
	}, func(err error) {
		a.isDiagnosing = false
		if a.listedHead != listed || a.phase != phaseLocating && a.phase != phaseReading {
			return
		}
		a.recordProvenHead(proven)
		if _, isUnreadable := errors.AsType[*walarchive.UnreadableError](err); isUnreadable {
			a.unreadableHead = &listed
		} else if errors.Is(err, walarchive.ErrForeign) {
			s.archiveHealth.cause = err.Error()
			s.writerFence.observeOwnHead(pauseCount)
		}
	})
}

// recordProvenHead takes the result of Archive.FindProvenHead, which proves the archive up to there if the log has it.
func (a *archiver) recordProvenHead(proven walarchive.Head) {
	s := a.session
	own := s.getOwnHead()
	if proven.Generation != 0 && s.relateEntry(proven.Last) <= relationCompacted && (own.Generation != proven.Generation || own.Last.Index < proven.Last.Index) {
		s.recordOwnHead(proven)
	}
}

// giveUpHeadRead ends the failing reads of the group's own head: at once if the replicas know it, and otherwise shortly before they
// would suspend the archive, or after minUnreadableTime in a suspension. The generation that then follows needs no old object, and it
// fences a copy, which a suspension does not.
func (a *archiver) giveUpHeadRead() {
	health, listed := &a.session.archiveHealth, a.listedHead
	isReadFailing := a.phase == phaseReading && a.isCalling && (a.callTicks >= minHangingReadTicks || isReadError(health.lastError)) ||
		a.phase == phaseLocating && !a.isCalling && isReadError(health.lastError)
	if !isReadFailing || a.unreadableHead != nil || a.hasOtherKey() {
		return
	}
	isAwaited := a.record.IsActive || a.isCheckingDuringSuspension() && isReadError(health.lastError) // See fenceUnlessOwn.
	isOverdue := isAwaited && health.failedTicks >= headReadTicks || a.readFailures.isUnreadable(health.lastError)
	if a.isKnownHead(listed) || a.isReplacedHead(listed) || a.isGenerationOverdue(listed) ||
		isOverdue && listed.Generation == a.record.Generation && !a.isUnprovenHead(listed) {
		a.callCount++ // Abandons a read in progress.
		// The store has listed the head, so the term's first create, which decides between copies, gets the full suspensionTicks.
		if a.generation == 0 && !a.hasAbandonedRead {
			a.hasAbandonedRead, health.failedTicks = true, 0
		}
		a.phase, a.unreadableHead, a.isCalling, a.waitTicks = phaseLocating, &listed, false, 0
	}
}

// A repair replaces an object that the store does not return intact. No number of failed reads proves that the object is lost, so the
// leader deletes nothing, suspends nothing and keeps appending to the generation. It commits the start of the repair, so that
// the next leader continues it, and uploads a snapshot, whose pruning removes the object. A wrong diagnosis costs only that upload.

// handleUnreadableObject follows a failure of the scrub, or of locateSnapshot.
func (a *archiver) handleUnreadableObject(err *walarchive.UnreadableError) {
	// An object that seems corrupt is replaced at once, unless the last replacement has not helped.
	if f := &a.readFailures; err.IsCorrupt && f.replacementCount > 0 && a.session.config.Loop.Monotonic()-f.replacementTime < f.getReplacementDelay() {
		a.snapshots.waitTicks = suspendedRetryTicks
		return
	}
	a.session.config.Logger.Warn("replacing an unreadable object of the archive", "error", err)
	a.readFailures.isReplacing = true
	switch u := &a.snapshots; {
	case !u.isLocated: // The next leader fails to locate the snapshot too, so this needs no entry.
		*u = snapshotUploader{isLocated: true, isUnreadable: true, corruption: u.corruption}
	case err.IsBlob:
		a.proposeRepair(wal.RepairParts)
	default:
		a.proposeRepair(wal.RepairLog)
	}
}

func (a *archiver) proposeRepair(scope wal.RepairScope) (accepted bool) {
	s := a.session
	accepted = s.proposals.proposeEntry(append(wal.StartEntry(nil, wal.EntryRepair), byte(scope)), &pendingEntry{})
	if accepted {
		a.repairEntryIndex = s.tail.last.Index
	} else {
		a.snapshots.waitTicks = archiveRetryTicks
	}
	return accepted
}

// advanceRepair takes the next step of the repair that began at repairIndex.
func (a *archiver) advanceRepair(repairIndex uint64) {
	health := &a.session.archiveHealth
	switch {
	case a.snapshots.index >= repairIndex:
		if a.proposeRepair(wal.RepairNone) && a.record.IsActive {
			health.lastCause, health.cause = cmp.Or(health.cause, health.lastCause), "" // The end of a suspension may have moved it.
		}
	case a.head.FirstIndex > repairIndex:
		a.uploadSnapshot()
	case a.session.tail.last.Index < a.nextIndex:
		a.proposeEmptyEntry() // Pruning keeps the newest two objects, and a replay would wait for an unreadable one.
	}
}

func (r *archiveRecord) applyRepair(index uint64, payload []byte) error {
	if len(payload) != 1 || wal.RepairScope(payload[0]) > wal.RepairParts {
		return fmt.Errorf("the scope %x of a repair is unknown", payload)
	}
	scope := wal.RepairScope(payload[0])
	r.RepairIndex = index
	// A new leader proposes the repair of a head before it has applied an earlier repair, whose scope must remain.
	r.RepairsParts = scope == wal.RepairParts || scope == wal.RepairLog && r.RepairsParts
	if scope == wal.RepairNone {
		r.RepairIndex = 0
	}
	return nil
}
