package raftgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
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
	if isCorruption(cause) {
		r.haltedReport = &report{Incomplete: true} // The disk is as good as empty.
	} else if s.opened {
		r.haltedReport = s.makeReport()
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
		case isCorruption(cause):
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

// awaitHealthyGroup discards the corrupt disk once a leader has committed an entry without this
// replica. A fault that all replicas share, such as a bug, therefore deletes nothing.
func (r *Replica) awaitHealthyGroup() {
	if r.stopped {
		return
	}
	if r.overrideRequested {
		r.discardDisk()
		return
	}
	healthy, awaitedCount := false, len(r.peerIDs)+1
	countAnswer := func() {
		if awaitedCount--; awaitedCount > 0 {
			return
		}
		if healthy {
			r.discardDisk()
		} else {
			r.config.Loop.After(minReopenDelay, r.awaitHealthyGroup)
		}
	}
	for _, id := range r.peerIDs {
		methodRejoin.Go(r.config.Peers[id], new(r.makeAddress(id)), callTimeout, func(_ *report, err error) {
			r.config.Loop.Post(func() {
				healthy = healthy || err == nil
				countAnswer()
			})
		})
	}
	countAnswer()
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
