package raftgroup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"heliotrope.example/mtca/internal/raftgroup/wal"
)

// overrideRequest passes an operator's override to the restart rule. It outlives a session, because the override may first have to
// replace the disk.
type overrideRequest struct {
	isRequested bool        // no restart rule has taken the request yet
	done        func(error) // of the RequestOverride in progress, or nil
	// hasChangedData means that the request has begun what only an override permits, so that it must finish.
	hasChangedData bool
}

// take reports whether a request is waiting, and leaves it to the caller.
func (o *overrideRequest) take() (isRequested bool) {
	isRequested, o.isRequested = o.isRequested, false
	return isRequested
}

// renew leaves an unfinished request to the next session.
func (o *overrideRequest) renew() {
	o.hasChangedData = o.hasChangedData || o.done != nil && !o.isRequested
	o.isRequested = o.done != nil
}

// finish responds to the request, if there is one.
func (o *overrideRequest) finish(err error) {
	if done := o.done; done != nil {
		*o = overrideRequest{}
		done(err)
	}
}

// RequestOverride is OverrideRestartRule with a result. It calls done on the loop, once the override is durable or has failed.
func (r *Replica) RequestOverride(done func(error)) {
	switch {
	case r.override.done != nil:
		done(errors.New("another override is in progress"))
	case r.session == nil && r.recovery.haltCause != nil && !errors.Is(r.recovery.haltCause, errOtherHistory), r.session != nil && (r.session.applier.isRepairing || r.session.isLogOnly):
		done(makeOverrideError(r.Status().Reason))
	default:
		r.config.Logger.Warn("the operator overrides the restart rule")
		r.override = overrideRequest{isRequested: true, done: done}
	}
}

// OverrideUnlessServing is RequestOverride, but does nothing if the group serves, as it does after an override on another replica.
// It requests nothing once ctx has ended.
func (r *Replica) OverrideUnlessServing(ctx context.Context, done func(error)) {
	r.confirmServing(func(isServing bool) {
		if isServing {
			done(nil)
		} else if ctx.Err() == nil {
			r.RequestOverride(done)
		}
	})
}

// WithdrawOverride ends the request in progress, if there is one, without calling its done. It returns false if that request has
// begun to change the replica's data, and continues.
func (r *Replica) WithdrawOverride() (isWithdrawn bool) {
	if r.override.hasChangedData {
		return false
	}
	if s := r.session; s != nil && r.override.done != nil && !r.override.isRequested {
		s.restart.overridden = false
		s.restart.discardRound()
		s.replay.discardResult()
	}
	r.override = overrideRequest{}
	return true
}

// observeDataChange precedes a step that the replica takes only because of a request, if it has one.
func (rule *restartRule) observeDataChange() {
	if request := &rule.session.replica.override; rule.overridden && request.done != nil && !request.isRequested {
		request.hasChangedData = true
	}
}

func makeOverrideError(reason string) error {
	return fmt.Errorf("the replica cannot use its data (%s); repair the disk, unpack a complete backup, or move the data directory away to start empty", reason)
}

// takeOverride starts a requested override. A replica that has joined leaves and joins again, so that every override
// first takes what the archive and the other replicas have.
func (rule *restartRule) takeOverride() {
	s := rule.session
	if rule.hasMinimumPosition != (s.node != nil) || s.downloads.isBusy() || !s.replica.override.take() {
		return
	}
	start := func() {
		request := &s.replica.override
		rule.overridden, rule.queries = request.done != nil && !request.isRequested, nil // It may have been withdrawn while the node stopped.
		s.replay.discardResult()                                                         // An earlier generation may be of use now.
	}
	if s.node == nil {
		start()
		return
	}
	s.downloads.abort()
	s.stopNode(func() {
		*rule = restartRule{session: s, minimumTerm: rule.minimumTerm, ageTicks: rule.ageTicks}
		s.replay.isRollback = false // The override starts a history.
		start()
	})
}

// storeOverride gives the operator's override a number. A crash before it is durable fails the operator's command.
func (rule *restartRule) storeOverride() {
	s := rule.session
	rule.observeDataChange()
	s.hardState.Override, s.hardState.OverridePending = rule.makeOverrideNumber(), true
	s.writes.storeHardState(func() { s.replica.override.finish(nil) })
}

// retireOverride keeps an applied override from covering a later loss.
func (rule *restartRule) retireOverride() {
	s := rule.session
	if s.hardState.OverridePending && s.applied.Override >= s.hardState.Override {
		s.hardState.OverridePending, rule.overridden = false, false
		s.writes.storeHardState(nil)
	}
}

// RepeatOverride makes a leader commit another override entry before it serves again.
func (r *Replica) RepeatOverride() {
	if s := r.session; s != nil {
		s.post(func() { s.restart.adoptOverride(s.restart.makeOverrideNumber()) })
	}
}

// makeOverrideNumber returns a number above those of all earlier overrides. Terms supply that
// order even to a replica whose disk is empty.
func (rule *restartRule) makeOverrideNumber() uint64 {
	s := rule.session
	return max(s.hardState.Term, s.hardState.Override, s.applied.Override) + 1
}

// adoptOverride records an override durably, before any later vote or acknowledgment is sent.
// Every message carries the number, so a leader that depends on the overridden replica, directly
// or not, learns it and commits a wal.EntryOverride before it serves.
func (rule *restartRule) adoptOverride(number uint64) {
	s := rule.session
	if number > s.hardState.Override {
		s.hardState.Override = number
		s.writes.storeHardState(nil)
	}
}

// observePeerOverride adopts an override that gives up the missing head, because no replica campaigns until then.
func (rule *restartRule) observePeerOverride(number uint64) {
	s := rule.session
	if head := s.getMissingHead(); s.node != nil && head != nil && precedesOverride(*head, number) {
		s.raiseTerm(number - 1)
		rule.adoptOverride(number)
	}
}

// proposeOverride also starts a generation, because the archive may have the entries that the operator has given up.
func (a *archiver) proposeOverride() {
	s := a.session
	if s.proposals.proposedOverride >= s.hardState.Override || !a.proposeGeneration(false) {
		return
	}
	a.phase, a.requiredIndex, a.waitTicks, a.objection = phaseLocating, s.tail.last.Index, 0, ""
	s.writerFence.observeOwnHead(s.writerFence.pauseCount) // The operator has stopped all copies.
	if s.proposals.proposeEntry(binary.AppendUvarint(wal.StartEntry(nil, wal.EntryOverride), s.hardState.Override), &pendingEntry{}) {
		s.proposals.proposedOverride = s.hardState.Override
	}
}
