package sequencer

import (
	"slices"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

// handleAwaitHistoryCheck keeps waiver only for this leadership, so that it covers no later loss.
func (l *leader) handleAwaitHistoryCheck(waiver *sequencerapi.Waiver, reply func(*sequencerapi.HistoryStatus, error)) {
	if l.getPhase() == phaseCheckingHistory && waiver.LogNumber == l.log.Number {
		l.detector.history.waiver = *waiver
		l.advance()
	}
	isDecided := func() bool {
		return l.halted || l.detector.history.isVerified && l.detector.check.contradictionCount == 0
	}
	l.longPolls.Wait(func() bool { return !l.IsActive() || isDecided() }, func(bool) {
		replyLinearizably(l, reply, func() (*sequencerapi.HistoryStatus, error) {
			if !l.IsActive() {
				return nil, l.newNotLeaderError()
			}
			log := l.state.GetCurrentLog()
			status := &sequencerapi.HistoryStatus{LogNumber: l.log.Number, Size: log.Size, CertifiedSize: log.CertifiedSize, HaltReason: l.state.GetHaltReason()}
			if !isDecided() {
				status.WaitReason = l.detector.history.describeWait()
			}
			return status, nil
		})
	})
}

func (l *leader) handleRestore(step *sequencerapi.RestoreStep, reply func(*sequencerapi.Progress, error)) {
	l.propose(&state.Command{Restore: step}, replyWithResult(func(progress *sequencerapi.Progress, err error) {
		if err == nil {
			progress.Frontier, err = l.state.GetStore(progress.LogNumber).ReadFrontier(progress.Size)
			err = markUnavailable(err)
		}
		reply(progress, err)
	}))
}

// handleRepeatRevocations lets a reader revoke no serial number of the current log, which no lost history has shared.
func (l *leader) handleRepeatRevocations(list *sequencerapi.EventList, reply func(*rpc.Empty, error)) {
	closedEnd, expired := mtc.NewSerial(l.log.Number, 0), l.state.ListExpiredSizes()
	for _, event := range list.Events {
		if revoked := event.RevokedSet; revoked != nil {
			if err := revoked.Validate(); err != nil {
				reply(nil, newRejection("the event at position %#x is invalid: %v", event.Position, err))
				return
			}
		}
		first := mtc.NewSerial(1, 0)
		isValid := event.Position >= sequencerapi.GetFirstEvent(1) && event.Position < sequencerapi.GetFirstEvent(l.log.Number) && event.IsDeferrable(closedEnd)
		if revocation := event.Revocation; revocation != nil {
			isValid = isValid && revocation.Serial >= first && sequencerapi.IsRevocationReason(revocation.Reason)
		} else if revoked := event.RevokedRange; revoked != nil {
			isValid = isValid && first <= revoked.Start && revoked.Start < revoked.End
		}
		if !isValid || event.BlockedKey != nil && event.GetRevokedEnd() != 0 || event.Landmark != nil || event.RenewalWindow != nil || event.SetBlock != nil {
			reply(nil, newRejection("the event at position %#x is no revocation or blocked key of a closed log", event.Position))
			return
		}
	}
	repeated := slices.DeleteFunc(list.Events, func(event sequencerapi.Event) bool { return event.IsExpired(expired.Contains) })
	if len(repeated) == 0 {
		reply(&rpc.Empty{}, nil)
		return
	}
	l.propose(&state.Command{RepeatedEvents: repeated}, replyWithResult(reply))
}

func (l *leader) advanceDeferredEvents() {
	if l.state.HasDeferredEvents() {
		l.StartTask(&l.deferredTask, "repeat revocations", func(finish func(error)) { l.commit(&state.Command{AddDeferredEvents: true}, finish) })
	}
}
