package raftgroup

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/walarchive"
)

const (
	minReopenDelay = 250 * time.Millisecond
	maxReopenDelay = 4 * time.Second
	// Joining deposes the leader (restart rule, step 2), so a replica that keeps failing afterwards
	// waits longer. A session that lasts for maxRejoinDelay resets the delay.
	maxRejoinDelay = 16 * time.Second
	// unhealthyCountPerRepair times minReopenDelay outlasts an election.
	unhealthyCountPerRepair = 12
	// maxYieldWaitCount times minReopenDelay outlasts an election for each replica. It ends the wait for peers that cannot reach the archive.
	maxYieldWaitCount = 60
)

// errPanic marks a violated assertion. Reopening rebuilds all memory and repeats the restart rule.
var errPanic = errors.New("panic")

// recovery leads from a failed session to the next one. By the cause of the failure, it reopens the disk, replaces only the
// state database, or replaces the disk. It deletes data only after a leader has committed an entry without this replica.
type recovery struct {
	replica *Replica

	haltCause   error         // of the last session that failed
	unusable    *unusableDisk // of the last session that failed, until its recovery ends
	reopenDelay time.Duration
	// haltedReport, unless it is nil, is the response to restarted peers while no session is open. The replica
	// acknowledges nothing meanwhile, so the end of its last session's log stays an upper bound.
	haltedReport *report
	// hasReplacedState means that the state is a peer's and has not been loaded yet. That peer has its external state too.
	hasReplacedState bool
	hasReplacedDisk  atomic.Bool // by replaceDiskFromArchive, until the replica is ready
	// supersededHead is that of an archive whose history the replica has given up for a peer's.
	supersededHead walarchive.Head
	// appliedBeforeDeletion is the applied index of a session whose files were deleted, until the next one has opened the disk.
	appliedBeforeDeletion uint64
}

func (rec *recovery) takeAppliedBeforeDeletion() (index uint64) {
	index, rec.appliedBeforeDeletion = rec.appliedBeforeDeletion, 0
	return index
}

func (rec *recovery) observeStateLoaded() { rec.hasReplacedState = false }

func (rec *recovery) observeReady() { rec.hasReplacedDisk.Store(false) }

// handleFailure ends the session s and starts the recovery that suits cause.
func (rec *recovery) handleFailure(s *session, cause error) {
	r := rec.replica
	r.config.Logger.Error("replica halted", "error", cause)
	r.metrics.failures.Inc()
	r.session, rec.haltCause = nil, cause
	if errors.Is(cause, errFilesDeleted) {
		rec.appliedBeforeDeletion = s.applied.Position.Index
	}
	isUnusable := storage.IsCorruption(cause) || errors.Is(cause, errOtherHistory)
	rec.unusable = &unusableDisk{lossReport: report{Term: s.hardState.Term, Incomplete: true, Waiting: true, KnownOverride: s.applied.Override}}
	isStateCorrupt := errors.Is(cause, storage.ErrStateCorrupt) || pebble.IsCorruptionError(cause)
	switch {
	case isStateCorrupt && s.opened:
		rec.haltedReport = s.makeReport()
		rec.haltedReport.LogOnly = true
	case isStateCorrupt:
		rec.haltedReport = nil // until openLogOnly has read the log
	case isUnusable:
		rec.haltedReport = new(rec.unusable.lossReport)
	case s.opened:
		rec.haltedReport = s.makeReport()
	}
	if !errors.Is(cause, errOtherHistory) || !r.override.isRequested {
		r.override.finish(makeOverrideError(cause.Error()))
	}
	r.discarder.observeFailure(s.applier.applyingIndex, cause)
	r.setStatus(Status{Reason: "halted: " + cause.Error()})
	s.fence.Activate(cause)
	s.detach()
	maxDelay := maxReopenDelay
	if s.node != nil {
		maxDelay = maxRejoinDelay
	}
	if r.config.Loop.Monotonic()-s.startTime > maxRejoinDelay {
		rec.reopenDelay = 0
	}
	r.releaseSession(s, func() {
		switch {
		case isStateCorrupt:
			rec.openLogOnly()
		case isUnusable:
			rec.awaitHealthyGroup(rec.unusable)
		case storage.IsTransient(cause) || errors.Is(cause, errPanic):
			rec.retryLater(maxDelay, r.openSession)
		}
	})
}

// acceptLoss follows the failure of a session whose history an override has given up. lastReplay may be nil.
func (rec *recovery) acceptLoss(lastReplay *replayResult) {
	rec.unusable.isLossAccepted = true
	if lastReplay != nil {
		rec.supersededHead = lastReplay.head
	}
}

// yieldTo follows the failure of a session whose history gives way to an archive or a disk that ends at end.
func (rec *recovery) yieldTo(end wal.Position) { rec.unusable.archiveEnd = end }

// reopenWithoutReport opens the disk again, to shorten the log. Until then, peers get no report of it.
func (rec *recovery) reopenWithoutReport() {
	rec.haltedReport = nil
	rec.end(rec.replica.openSession)
}

func (rec *recovery) retryLater(maxDelay time.Duration, attempt func()) {
	rec.reopenDelay = min(max(2*rec.reopenDelay, minReopenDelay), maxDelay)
	rec.replica.config.Loop.After(rec.reopenDelay, attempt)
}

// unusableDisk describes the disk of a halted replica that has to be repaired or replaced.
type unusableDisk struct {
	// lossReport reports the disk as empty.
	lossReport report
	// unhealthyCount is the number of times that no leader has committed without this replica.
	unhealthyCount int
	// isLossAccepted means that an override, on any replica, has given up the history of the disk.
	isLossAccepted bool
	// archiveEnd, unless it is zero, is the last entry of an archive or a disk that has replaced the history of the disk.
	archiveEnd wal.Position
}

// awaitHealthyGroup discards an unusable disk once a leader has committed an entry without this
// replica. A fault that all replicas share, such as a bug, therefore deletes nothing.
func (rec *recovery) awaitHealthyGroup(unusable *unusableDisk) {
	r := rec.replica
	if r.stopped || rec.unusable != unusable {
		return
	}
	renameDisk := func() { rec.renameDisk(durablefile.MakeSupersededSuffix(r.config.Loop.Now())) }
	if r.override.isRequested || unusable.isLossAccepted {
		renameDisk()
		return
	}
	if unusable.archiveEnd != (wal.Position{}) {
		rec.awaitYieldingPeers(unusable)
		return
	}
	r.peers.callAll(methodRejoin, func(responses map[uint64]*report) {
		mayBeOnlyCopy := errors.Is(rec.haltCause, errOtherHistory)
		for _, response := range responses {
			mayBeOnlyCopy = mayBeOnlyCopy || response.KnownOverride > unusable.lossReport.KnownOverride
		}
		switch {
		case rec.unusable != unusable:
		case len(responses) == 0:
			rec.handleUnhealthyGroup(unusable)
		case mayBeOnlyCopy:
			rec.haltedReport = &unusable.lossReport
			rec.end(renameDisk)
		default:
			rec.haltedReport = &unusable.lossReport
			rec.end(rec.discardDisk)
		}
	})
}

// awaitYieldingPeers keeps the replica halted while a peer has a history that excludes the archive's, because an empty
// disk would copy that history again. Each leader of it yields, and then the replicas that are left without one.
func (rec *recovery) awaitYieldingPeers(unusable *unusableDisk) {
	r := rec.replica
	r.peers.callAll(methodReport, func(reports map[uint64]*report) {
		hasOtherHistory := false
		for _, peer := range reports {
			hasOtherHistory = hasOtherHistory || excludesPosition(peer.Applied.Lineage, unusable.archiveEnd)
		}
		unusable.unhealthyCount++
		unusable.isLossAccepted = !hasOtherHistory || unusable.unhealthyCount >= maxYieldWaitCount
		r.config.Loop.After(minReopenDelay, func() { rec.awaitHealthyGroup(unusable) })
	})
}

// handleUnhealthyGroup tries to make use of the disk whenever the others have had time to elect a leader.
func (rec *recovery) handleUnhealthyGroup(unusable *unusableDisk) {
	r := rec.replica
	r.config.Loop.After(minReopenDelay, func() { rec.awaitHealthyGroup(unusable) })
	unusable.unhealthyCount++
	if unusable.unhealthyCount%unhealthyCountPerRepair != 0 {
		return
	}
	if rec.haltedReport != nil && rec.haltedReport.Incomplete && rec.haltedReport.Last.Index == 0 && !errors.Is(rec.haltCause, errOtherHistory) {
		rec.replaceDiskFromArchive(func(walarchive.Head) bool { return rec.unusable == unusable })
	}
	if r.session != nil {
		rec.findStateSource(r.session)
	} else {
		rec.retryUnreadableDisk()
	}
}

// replaceDiskFromArchive sets aside a corrupt disk that no peer has replaced, if the archive was
// complete and isNeeded holds for its head. It does so once until the replica is ready, so that a bug does not fill the disk.
func (rec *recovery) replaceDiskFromArchive(isNeeded func(walarchive.Head) bool) {
	r := rec.replica
	if r.config.Archive == nil || rec.hasReplacedDisk.Load() {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	r.config.Loop.After(callTimeout, cancel)
	var head walarchive.Head
	var err error
	r.config.Loop.Go(func() { head, err = r.config.Archive.FindHead(ctx) }, func() {
		if err == nil && head.Generation != 0 && !head.IsSuspended && !head.IsCorrupt && !r.stopped && isNeeded(head) && !rec.hasReplacedDisk.Swap(true) {
			if rec.unusable != nil {
				rec.haltedReport = &rec.unusable.lossReport
			}
			rec.end(func() { rec.renameDisk(durablefile.MakeSupersededSuffix(r.config.Loop.Now())) })
		}
	})
}

func (rec *recovery) retryUnreadableDisk() {
	if errors.Is(rec.haltCause, storage.ErrUnreadable) {
		rec.end(rec.replica.openSession)
	}
}

// end stops awaitHealthyGroup, closes the session of a corrupt state if there is one, and calls next.
func (rec *recovery) end(next func()) {
	r := rec.replica
	s := r.session
	rec.unusable = nil
	if s == nil {
		next()
		return
	}
	s.detach()
	r.releaseSession(s, next)
}

// renameDisk keeps all local data under names with suffix, and reopens the replica empty. A crash in between
// leaves external state that is ahead of an empty database, which ExternalState allows.
func (rec *recovery) renameDisk(suffix string) {
	r := rec.replica
	if r.stopped {
		return
	}
	r.config.Logger.Warn("setting the local data aside, because it may hold writes that the group has lost", "directory", r.config.Directory+suffix)
	var err error
	r.config.Loop.Go(func() { err = durablefile.RenameWithSuffix(r.config.FS, r.config.Directory, suffix) }, func() {
		if r.stopped {
			return
		}
		if external, ok := r.config.StateMachine.(ExternalState); ok && err == nil {
			err = external.RenameExternal(suffix)
		}
		if err != nil {
			r.setStatus(Status{Reason: fmt.Sprintf("halted: setting the local data aside: %v", err)})
			rec.retryLater(maxReopenDelay, func() { rec.renameDisk(suffix) })
			return
		}
		r.openSession()
	})
}

// discardDisk deletes all local data. A crash in between leaves a corrupt, old or empty disk,
// each of which the next start handles.
func (rec *recovery) discardDisk() {
	r := rec.replica
	if r.stopped {
		return
	}
	r.config.Logger.Warn("discarding the corrupt disk", "directory", r.config.Directory)
	var err error
	if external, ok := r.config.StateMachine.(ExternalState); ok {
		err = external.DiscardExternal()
	}
	r.config.Loop.Go(func() {
		if err == nil {
			err = r.config.FS.RemoveAll(r.config.Directory)
		}
	}, func() {
		if err != nil {
			r.setStatus(Status{Reason: fmt.Sprintf("halted: discarding the corrupt disk: %v", err)})
			rec.retryLater(maxReopenDelay, rec.discardDisk)
			return
		}
		r.openSession()
	})
}
