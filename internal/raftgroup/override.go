package raftgroup

import (
	"errors"
	"fmt"
)

// RequestOverride is OverrideFloor with a result. It calls done on the loop, once the override is durable or has failed.
func (r *Replica) RequestOverride(done func(error)) {
	switch {
	case r.overrideDone != nil:
		done(errors.New("another override is in progress"))
	case r.session == nil && r.haltCause != nil && !errors.Is(r.haltCause, errOtherHistory), r.session != nil && (r.session.repairing || r.session.isLogOnly):
		done(makeOverrideError(r.Status().Reason))
	default:
		r.config.Logger.Warn("the operator overrides the restart rule")
		r.overrideRequested, r.overrideDone = true, done
	}
}

// OverrideUnlessServing is RequestOverride, but does nothing if the group serves, as it does after an override on another replica.
func (r *Replica) OverrideUnlessServing(done func(error)) {
	r.ConfirmServing(func(isServing bool) {
		if isServing {
			done(nil)
		} else {
			r.RequestOverride(done)
		}
	})
}

// ConfirmServing reports whether this replica is ready, and a leader proves that the group serves. Status.Ready is no
// proof, because it outlasts the loss of the quorum.
func (r *Replica) ConfirmServing(finish func(isServing bool)) {
	switch s := r.session; {
	case s == nil || !r.Status().Ready:
		finish(false)
	case s.serving:
		r.Read(func(err error) { finish(err == nil) })
	default:
		r.callPeers(methodRejoin, func(answers map[uint64]*report) {
			finish(answers[s.leaderID] != nil && s.peers[s.leaderID].ready)
		})
	}
}

func makeOverrideError(reason string) error {
	return fmt.Errorf("the replica cannot use its data (%s); repair the disk, unpack a complete backup, or move the data directory away to start empty", reason)
}

// finishOverride answers the request for an override, if there is one.
func (r *Replica) finishOverride(err error) {
	if done := r.overrideDone; done != nil {
		r.overrideRequested, r.overrideDone = false, nil
		done(err)
	}
}

// storeOverride gives the operator's override a number. A crash before it is durable fails the operator's command.
func (s *session) storeOverride() {
	s.hardState.Override, s.hardState.OverridePending = s.makeOverrideNumber(), true
	s.enqueueWrite(writeRequest{hardState: new(s.hardState), done: func() { s.replica.finishOverride(nil) }})
}

// retireOverride keeps an applied override from covering a later loss.
func (s *session) retireOverride() {
	if s.hardState.OverridePending && s.applied.Override >= s.hardState.Override {
		s.hardState.OverridePending = false
		s.enqueueWrite(writeRequest{hardState: new(s.hardState)})
	}
}

// RepeatOverride makes a leader commit another override entry before it serves again.
func (r *Replica) RepeatOverride() {
	if s := r.session; s != nil {
		s.post(func() { s.adoptOverride(s.makeOverrideNumber()) })
	}
}
