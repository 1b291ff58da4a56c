package raftgroup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/rpc"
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

// fail ends the session and starts the recovery that suits cause.
func (s *session) fail(cause error) {
	if s.detached {
		return
	}
	r := s.replica
	r.config.Logger.Error("replica halted", "error", cause)
	r.metrics.failures.Inc()
	r.session, r.haltCause = nil, cause
	if errors.Is(cause, errFilesDeleted) {
		r.appliedBeforeDeletion = s.applied.Position.Index
	}
	isUnusable := storage.IsCorruption(cause) || errors.Is(cause, errOtherHistory)
	r.unusable = &unusableDisk{lossReport: report{Term: s.hardState.Term, Incomplete: true, Waiting: true, KnownOverride: s.applied.Override}}
	isStateCorrupt := errors.Is(cause, storage.ErrStateCorrupt) || pebble.IsCorruptionError(cause)
	switch {
	case isStateCorrupt && s.opened:
		r.haltedReport = s.makeReport()
		r.haltedReport.LogOnly = true
	case isStateCorrupt:
		r.haltedReport = nil // until openLogOnly has read the log
	case isUnusable:
		r.haltedReport = new(r.unusable.lossReport)
	case s.opened:
		r.haltedReport = s.makeReport()
	}
	if !errors.Is(cause, errOtherHistory) || !r.overrideRequested {
		r.finishOverride(makeOverrideError(cause.Error()))
	}
	r.finishDiscard(cause)
	r.setStatus(Status{Reason: "halted: " + cause.Error()})
	s.fence.Activate(cause)
	s.detach()
	maxDelay := maxReopenDelay
	if s.node != nil {
		maxDelay = maxRejoinDelay
	}
	if r.config.Loop.Monotonic()-s.startTime > maxRejoinDelay {
		r.reopenDelay = 0
	}
	s.releaseInBackground(func() {
		switch {
		case isStateCorrupt:
			r.openLogOnly()
		case isUnusable:
			r.awaitHealthyGroup(r.unusable)
		case storage.IsTransient(cause) || errors.Is(cause, errPanic):
			r.retryLater(maxDelay, r.openSession)
		}
	})
}

func (r *Replica) retryLater(maxDelay time.Duration, attempt func()) {
	r.reopenDelay = min(max(2*r.reopenDelay, minReopenDelay), maxDelay)
	r.config.Loop.After(r.reopenDelay, attempt)
}

// unusableDisk describes the disk of a halted replica that has to be repaired or replaced.
type unusableDisk struct {
	// lossReport reports the disk as empty.
	lossReport report
	// unhealthyCount is the number of times that no leader has committed without this replica.
	unhealthyCount int
	// isLossAccepted means that an override, on any replica, has given up the history of the disk.
	isLossAccepted bool
	// archiveEnd, unless it is zero, is the last entry of an archive that has replaced the history of the disk.
	archiveEnd wal.Position
}

// awaitHealthyGroup discards an unusable disk once a leader has committed an entry without this
// replica. A fault that all replicas share, such as a bug, therefore deletes nothing.
func (r *Replica) awaitHealthyGroup(unusable *unusableDisk) {
	if r.stopped || r.unusable != unusable {
		return
	}
	renameDisk := func() { r.renameDisk(durablefile.MakeSupersededSuffix(r.config.Loop.Now())) }
	if r.overrideRequested || unusable.isLossAccepted {
		renameDisk()
		return
	}
	if unusable.archiveEnd != (wal.Position{}) {
		r.awaitYieldingPeers(unusable)
		return
	}
	r.callPeers(methodRejoin, func(answers map[uint64]*report) {
		mayBeOnlyCopy := errors.Is(r.haltCause, errOtherHistory)
		for _, answer := range answers {
			mayBeOnlyCopy = mayBeOnlyCopy || answer.KnownOverride > unusable.lossReport.KnownOverride
		}
		switch {
		case r.unusable != unusable:
		case len(answers) == 0:
			r.handleUnhealthyGroup(unusable)
		case mayBeOnlyCopy:
			r.haltedReport = &unusable.lossReport
			r.endRecovery(renameDisk)
		default:
			r.haltedReport = &unusable.lossReport
			r.endRecovery(r.discardDisk)
		}
	})
}

// awaitYieldingPeers keeps the replica halted while a peer has a history that excludes the archive's, because an empty
// disk would copy that history again. Each leader of it yields, and then the replicas that are left without one.
func (r *Replica) awaitYieldingPeers(unusable *unusableDisk) {
	r.callPeers(methodReport, func(reports map[uint64]*report) {
		hasOtherHistory := false
		for _, peer := range reports {
			hasOtherHistory = hasOtherHistory || excludesPosition(peer.Applied.Lineage, unusable.archiveEnd)
		}
		unusable.unhealthyCount++
		unusable.isLossAccepted = !hasOtherHistory || unusable.unhealthyCount >= maxYieldWaitCount
		r.config.Loop.After(minReopenDelay, func() { r.awaitHealthyGroup(unusable) })
	})
}

// callPeers calls method on all other replicas, and then done with the successful answers by ID.
func (r *Replica) callPeers(method *rpc.Method[address, report], done func(map[uint64]*report)) {
	answers, awaitedCount := make(map[uint64]*report), len(r.peerIDs)+1
	countResponse := func() {
		if awaitedCount--; awaitedCount == 0 {
			done(answers)
		}
	}
	for _, id := range r.peerIDs {
		method.Go(r.config.Peers[id], new(r.makeAddress(id)), callTimeout, func(answer *report, err error) {
			r.config.Loop.Post(func() {
				if err == nil {
					answers[id] = answer
				}
				countResponse()
			})
		})
	}
	countResponse()
}

// handleUnhealthyGroup tries to make use of the disk whenever the others have had time to elect a leader.
func (r *Replica) handleUnhealthyGroup(unusable *unusableDisk) {
	r.config.Loop.After(minReopenDelay, func() { r.awaitHealthyGroup(unusable) })
	if unusable.unhealthyCount++; unusable.unhealthyCount%unhealthyCountPerRepair != 0 {
		return
	}
	if r.haltedReport != nil && r.haltedReport.Incomplete && r.haltedReport.Last.Index == 0 && !errors.Is(r.haltCause, errOtherHistory) {
		r.replaceDiskFromArchive(func() bool { return r.unusable == unusable })
	}
	if r.session != nil {
		r.session.findStateSource()
	} else {
		r.retryUnreadableDisk()
	}
}

// replaceDiskFromArchive sets aside a disk that already counts as lost and that no peer has replaced, if the archive was
// complete and isNeeded still holds. It does so once until the replica is ready, so that a bug does not fill the disk.
func (r *Replica) replaceDiskFromArchive(isNeeded func() bool) {
	if r.config.Archive == nil || r.hasReplacedDisk.Load() {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	r.config.Loop.After(callTimeout, cancel)
	var head walarchive.Head
	var err error
	r.config.Loop.Go(func() { head, err = r.config.Archive.FindHead(ctx) }, func() {
		if err == nil && head.Generation != 0 && !head.IsSuspended && !head.IsCorrupt && !r.stopped && isNeeded() && !r.hasReplacedDisk.Swap(true) {
			r.endRecovery(func() { r.renameDisk(durablefile.MakeSupersededSuffix(r.config.Loop.Now())) })
		}
	})
}

func (r *Replica) retryUnreadableDisk() {
	if errors.Is(r.haltCause, storage.ErrUnreadable) {
		r.endRecovery(r.openSession)
	}
}

// endRecovery stops awaitHealthyGroup, closes the session of a damaged state if there is one, and calls next.
func (r *Replica) endRecovery(next func()) {
	s := r.session
	if r.unusable = nil; s == nil {
		next()
		return
	}
	s.detach()
	s.releaseInBackground(next)
}

func (s *session) releaseInBackground(next func()) {
	r := s.replica
	r.session, r.releasing = nil, s
	r.config.Loop.Go(s.closeFiles, func() {
		r.releasing = nil
		next()
	})
}

// renameDisk keeps all local data under names with suffix, and reopens the replica empty. A crash in between
// leaves external state that is ahead of an empty database, which ExternalState allows.
func (r *Replica) renameDisk(suffix string) {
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
			r.retryLater(maxReopenDelay, func() { r.renameDisk(suffix) })
			return
		}
		r.openSession()
	})
}

// discardDisk deletes all local data. A crash in between leaves a corrupt, old or empty disk,
// each of which the next start handles.
func (r *Replica) discardDisk() {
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
			r.retryLater(maxReopenDelay, r.discardDisk)
			return
		}
		r.openSession()
	})
}
