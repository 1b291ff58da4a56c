package sequencer

import (
	"errors"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/clock"
	"heliotrope.example/mtca/internal/profile"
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
			if reopening := l.detector.findReopening(); reopening != nil {
				status.ReopenableLog = reopening.LogNumber
			}
			if !isDecided() {
				status.WaitReason = l.detector.history.describeWait()
			}
			return status, nil
		})
	})
}

func (l *leader) handleRestore(step *sequencerapi.RestoreStep, reply func(*sequencerapi.Progress, error)) {
	if step.AcceptedHalt != "" {
		if reopening := l.detector.findReopening(); reopening != nil && reopening.AcceptedHalt == step.AcceptedHalt {
			l.commit(&state.Command{Reopening: reopening}, func(err error) { reply(new(sequencerapi.Progress), err) })
		} else {
			reply(new(sequencerapi.Progress), nil) // The step is repeated, and the caller reads the status again.
		}
		return
	}
	step.DefersAllKinds = true
	l.propose(&state.Command{Restore: step}, replyWithResult(func(progress *sequencerapi.Progress, err error) {
		if err == nil {
			progress.Frontier, err = l.state.GetStore(progress.LogNumber).ReadFrontier(progress.Size)
			err = markUnavailable(err)
		}
		reply(progress, err)
	}))
}

// hasHaltStart reports whether the state's HaltStart belongs to its history.
func (s *Sequencer) hasHaltStart() bool {
	id, _ := s.replica.GetHistory()
	return id != 0 && id == s.state.GetHaltStart().HistoryID
}

// getHaltStart returns the stored start of the halt, or else that of this leadership.
func (l *leader) getHaltStart() state.HaltStart {
	if l.hasHaltStart() {
		return l.state.GetHaltStart()
	}
	id, _ := l.replica.GetHistory()
	return state.HaltStart{HistoryID: id, Time: l.loop.Now().Add(l.startTime - l.loop.Monotonic()).UnixNano()}
}

// recordHaltStart stores the start of the halt for later leaders, once the clock is confirmed.
func (l *leader) recordHaltStart() {
	if start := l.getHaltStart(); start.HistoryID != 0 && !l.hasHaltStart() && l.loop.CheckClock() == nil {
		l.StartTask(&l.haltStartTask, "record the start of the halt", func(finish func(error)) { l.commit(&state.Command{HaltStart: &start}, finish) })
	}
}

// computeLostNotBefore returns NextLogRequest.LostNotBefore. A lost history has ended before this one halted, but a
// frontend's clock may be ahead. The margin for that includes no entry from after the recovery.
func (l *leader) computeLostNotBefore() int64 {
	start := l.getHaltStart()
	return min(time.Unix(0, start.Time).Add(clock.MaxOffset).Unix(), l.loop.Now().Unix()) - int64(profile.Backdate.Seconds())
}

// handleRepeatRevocations lets a reader revoke no serial number of the current log, which no lost history has shared.
func (l *leader) handleRepeatRevocations(list *sequencerapi.EventList, reply func(*rpc.Empty, error)) {
	expired := l.state.ListExpiredSizes()
	for _, event := range list.Events {
		if err := checkRepeatedEvent(&event, l.log.Number); err != nil {
			reply(nil, newRejection("the event at position %#x cannot be repeated: %v", event.Position, err))
			return
		}
	}
	repeated := slices.DeleteFunc(list.Events, func(event sequencerapi.Event) bool { return event.IsExpired(expired.Contains) })
	if len(repeated) == 0 {
		reply(&rpc.Empty{}, nil)
		return
	}
	l.propose(&state.Command{RepeatedEvents: repeated, KeepsOriginalTimes: true}, replyWithResult(reply))
}

// checkRepeatedEvent accepts a valid event of one kind, other than a landmark, that concerns only the logs before logNumber.
func checkRepeatedEvent(event *sequencerapi.Event, logNumber uint16) (err error) {
	first, isValid, single := mtc.NewSerial(1, 0), true, sequencerapi.Event{Position: event.Position, OriginalTime: event.OriginalTime}
	switch {
	case event.Revocation != nil:
		single.Revocation, isValid = event.Revocation, event.Revocation.Serial >= first && sequencerapi.IsRevocationReason(event.Revocation.Reason)
	case event.RevokedRange != nil:
		single.RevokedRange, isValid = event.RevokedRange, first <= event.RevokedRange.Start && event.RevokedRange.Start < event.RevokedRange.End
	case event.RevokedSet != nil:
		single.RevokedSet, err = event.RevokedSet, event.RevokedSet.Validate()
	case event.SetBlock != nil:
		single.SetBlock, isValid, err = event.SetBlock, event.SetBlock.Serials.Start >= first, event.SetBlock.Serials.Validate()
	case event.RenewalWindow != nil:
		window := event.RenewalWindow
		single.RenewalWindow, isValid = window, first <= window.Start && window.Start < window.End && window.WindowStart < window.WindowEnd
		if err = sequencerapi.ValidateExplanationURL(window.ExplanationURL); err == nil && (window.SetID != 0 || window.IncidentName != "") {
			err = sequencerapi.ValidateIncidentName(window.IncidentName)
		}
	default:
		single.BlockedKey = event.BlockedKey
	}
	isOfClosedLog := event.Position >= sequencerapi.GetFirstEvent(1) && event.Position < sequencerapi.GetFirstEvent(logNumber)
	if err == nil && (!isValid || !isOfClosedLog || single != *event || !event.IsDeferrable(mtc.NewSerial(logNumber, 0))) {
		return errors.New("it is no revocation, blocked key, renewal window or set of a closed log")
	}
	return err
}

func (l *leader) advanceDeferredEvents() {
	if l.state.HasDeferredEvents() {
		l.StartTask(&l.deferredTask, "repeat revocations", func(finish func(error)) {
			l.commit(&state.Command{AddDeferredEvents: true, KeepsOriginalTimes: true}, finish)
		})
	}
}
