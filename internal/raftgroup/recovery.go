package raftgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/durablefile"
)

const (
	minReopenDelay = 250 * time.Millisecond
	maxReopenDelay = 4 * time.Second
	// Joining deposes the leader (restart rule, step 2), so a replica that keeps failing afterwards
	// waits longer. A session that lasts for maxRejoinDelay resets the delay.
	maxRejoinDelay = 16 * time.Second
)

// errPanic marks a violated assertion. Reopening rebuilds all memory and repeats the restart rule.
var errPanic = errors.New("panic")

func isCorruption(err error) bool {
	return errors.Is(err, ErrCorrupt) || pebble.IsCorruptionError(err)
}

func isTransient(err error) bool {
	_, isErrno := errors.AsType[syscall.Errno](err)
	_, isPathError := errors.AsType[*fs.PathError](err)
	return isErrno || isPathError || errors.Is(err, ErrStorage) || errors.Is(err, errPanic)
}

// fail ends the session and starts the recovery that suits cause.
func (s *session) fail(cause error) {
	if s.detached {
		return
	}
	r := s.replica
	r.config.Logger.Error("replica halted", "error", cause)
	r.metrics.failures.Inc()
	r.session, r.releasing = nil, s
	r.haltCause = cause
	isUnusable := isCorruption(cause) || errors.Is(cause, errOtherHistory)
	if isUnusable {
		// The disk is as good as empty.
		r.haltedReport = &report{Term: s.hardState.Term, Incomplete: true, Waiting: true, KnownOverride: s.applied.Override}
	} else if s.opened {
		r.haltedReport = s.makeReport()
	}
	if !errors.Is(cause, errOtherHistory) || !r.overrideRequested {
		r.finishOverride(makeOverrideError(cause.Error()))
	}
	r.setStatus(Status{Reason: "halted: " + cause.Error()})
	s.fence.activate(cause)
	s.detach()
	maxDelay := maxReopenDelay
	if s.node != nil {
		maxDelay = maxRejoinDelay
	}
	if r.config.Loop.Monotonic()-s.startTime > maxRejoinDelay {
		r.reopenDelay = 0
	}
	r.config.Loop.Go(s.release, func() {
		r.releasing = nil
		switch {
		case isUnusable:
			r.awaitHealthyGroup()
		case isTransient(cause):
			r.retryLater(maxDelay, r.openSession)
		}
	})
}

func (r *Replica) retryLater(maxDelay time.Duration, attempt func()) {
	r.reopenDelay = min(max(2*r.reopenDelay, minReopenDelay), maxDelay)
	r.config.Loop.After(r.reopenDelay, attempt)
}

// awaitHealthyGroup discards an unusable disk once a leader has committed an entry without this
// replica. A fault that all replicas share, such as a bug, therefore deletes nothing.
func (r *Replica) awaitHealthyGroup() {
	if r.stopped {
		return
	}
	if r.overrideRequested {
		r.renameDisk(r.makeSupersededSuffix())
		return
	}
	healthy, awaitedCount := false, len(r.peerIDs)+1
	mayBeOnlyCopy := errors.Is(r.haltCause, errOtherHistory)
	countAnswer := func() {
		if awaitedCount--; awaitedCount > 0 {
			return
		}
		switch {
		case !healthy:
			r.config.Loop.After(minReopenDelay, r.awaitHealthyGroup)
		case mayBeOnlyCopy:
			r.renameDisk(r.makeSupersededSuffix())
		default:
			r.discardDisk()
		}
	}
	for _, id := range r.peerIDs {
		methodRejoin.Go(r.config.Peers[id], new(r.makeAddress(id)), callTimeout, func(answer *report, err error) {
			r.config.Loop.Post(func() {
				healthy = healthy || err == nil
				mayBeOnlyCopy = mayBeOnlyCopy || err == nil && answer.KnownOverride > r.haltedReport.KnownOverride
				countAnswer()
			})
		})
	}
	countAnswer()
}

func (r *Replica) makeSupersededSuffix() string {
	return ".superseded-" + r.config.Loop.Now().UTC().Format("20060102T150405.000000Z")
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
			r.retryLater(maxReopenDelay, r.awaitHealthyGroup)
			return
		}
		r.openSession()
	})
}
