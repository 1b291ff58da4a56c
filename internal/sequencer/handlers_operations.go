package sequencer

import (
	"cmp"
	"errors"
	"fmt"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

func newRejection(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", rpc.ErrRejected, fmt.Sprintf(format, arguments...))
}

func (l *leader) handleRevoke(request *sequencerapi.RevokeRequest, reply func(*sequencerapi.RevokeReply, error)) {
	logNumber, index := request.Serial.LogNumber(), request.Serial.Index()
	switch {
	case !sequencerapi.IsRevocationReason(request.Reason) || request.BlockKey && request.Reason != sequencerapi.ReasonKeyCompromise:
		reply(nil, newRejection("revocation reason %d is not allowed here", request.Reason))
		return
	case logNumber == 0 || logNumber > l.state.GetLogNumber() || index >= l.state.GetLog(logNumber).Size:
		reply(nil, newRejection("%s is not in the log", request.Serial.Describe()))
		return
	}
	log := l.state.GetStore(logNumber)
	var entry []byte
	var err error
	l.loop.Go(func() { entry, err = log.ReadEntry(index, request.ExpectedEntry) }, func() {
		if errors.Is(err, tilestore.ErrPruned) {
			reply(nil, newRejection("%s has expired and is pruned", request.Serial.Describe()))
		} else if err != nil {
			reply(nil, markUnavailable(err))
		} else {
			l.revocations.enqueue(l.loop, func() { l.revokeEntry(request, entry, reply) })
		}
	})
}

func (l *leader) revokeEntry(request *sequencerapi.RevokeRequest, entry []byte, reply func(*sequencerapi.RevokeReply, error)) {
	if !l.IsActive() {
		reply(nil, l.newNotLeaderError())
		return
	}
	notAfter, keyHash, err := mtc.SummarizeEntry(entry)
	if err != nil {
		reply(nil, newRejection("%s is not a certificate: %v", request.Serial.Describe(), err))
		return
	}
	revocation := &state.RevocationCommand{Revocation: sequencerapi.Revocation{
		Serial: request.Serial, Reason: request.Reason, NotAfter: notAfter, RequestID: request.RequestID, IsByOperator: request.IsByOperator,
	}, Cause: sequencerapi.CauseSubscriber, AuditRecord: request.AuditRecord}
	if request.IsByOperator {
		revocation.Cause = sequencerapi.CauseOperator
	}
	finish := replyWhenListed(l, reply)
	if request.BlockKey {
		revocation.BlockedKey = &sequencerapi.BlockedKey{Hash: keyHash, IsByOperator: request.IsByOperator}
		finish = l.continueWhenKeysAreCopied(request.IsByOperator, finish)
	}
	l.detector.proposeChecked(&state.Command{Revocation: revocation}, finish)
}

// checkSerialRange rejects a range that includes serial numbers yet to be issued, since a mistyped
// bound would otherwise affect future certificates.
func checkSerialRange(view *state.View, start, end mtc.Serial) error {
	next := mtc.NewSerial(view.GetLogNumber(), view.GetCurrentLog().Size)
	if start.LogNumber() == 0 || start >= end || end > next {
		return newRejection("the range from %s to before %s is empty or not issued; the next certificate is %s", start.Describe(), end.Describe(), next.Describe())
	}
	return nil
}

func (l *leader) handleRevokeRange(revoked *sequencerapi.RevokedRange, reply func(*rpc.Empty, error)) {
	if err := checkSerialRange(l.state, revoked.Start, revoked.End); err != nil {
		reply(nil, err)
		return
	}
	l.detector.proposeChecked(&state.Command{MergedRange: revoked}, replyWhenListed(l, reply))
}

func (l *leader) handleSetRenewalWindow(window *sequencerapi.RenewalWindow, reply func(*rpc.Empty, error)) {
	err := errors.Join(checkSerialRange(l.state, window.Start, window.End), checkIncidentWindow(l.state, window))
	if window.WindowStart >= window.WindowEnd {
		err = errors.Join(err, newRejection("the renewal window must end after its start"))
	}
	if l.state.CountRenewalWindows() >= state.MaxRenewalWindows {
		err = errors.Join(err, newRejection("the limit of %d renewal windows with unexpired certificates is reached", state.MaxRenewalWindows))
	}
	if urlErr := sequencerapi.ValidateExplanationURL(window.ExplanationURL); urlErr != nil {
		err = errors.Join(err, newRejection("%v", urlErr))
	}
	if err != nil {
		reply(nil, err)
		return
	}
	window.NextSerial = mtc.NewSerial(l.state.GetLogNumber(), l.state.GetCurrentLog().Size)
	if window.SetAt, err = l.readClock(); err != nil {
		reply(nil, err)
		return
	}
	window.FirstUnexpired = findFirstUnexpired(l.state, window.SetAt)
	l.detector.proposeChecked(&state.Command{RenewalWindow: window}, replyWithResult(reply))
}

// handleMoveToNextLog delays runs until the log is complete. If that takes longer than a long
// poll, the state machine rejects with rpc.ErrUnavailable, and the caller's retry extends the wait.
func (l *leader) handleMoveToNextLog(request *sequencerapi.NextLogRequest, reply func(*rpc.Empty, error)) {
	if last := l.ca.MaxSerial.LogNumber(); request.LogNumber >= last {
		reply(nil, newRejection("log %d cannot be closed: the CA certificate allows no log number above %d", request.LogNumber, last))
		return
	}
	switch isCurrentLog := request.LogNumber == l.log.Number; {
	case !isCurrentLog:
	case l.halted && request.Abandon && !request.IsSalvaged:
		reply(nil, newRejection("the sequencer has halted, and what it lost of log %d is not restored yet", l.log.Number))
		return
	case l.getPhase() != phaseCheckingHistory:
	case request.Abandon: // The log may have lost state, which only a halted sequencer takes back.
		l.propose(&state.Command{HaltReason: "the operator is closing a log whose rollback is not ruled out"}, func(_ any, err error) {
			reply(nil, cmp.Or(err, newRejection("the sequencer has halted, because a rollback of log %d is not ruled out", request.LogNumber)))
		})
		return
	default:
		reply(nil, l.checkHistory())
		return
	}
	move := func(bool) { l.propose(&state.Command{NextLog: request}, replyWithResult(reply)) }
	if l.halted || request.LogNumber != l.log.Number {
		request.LostNotBefore = l.computeLostNotBefore()
		move(true)
		return
	}
	if request.Abandon {
		l.abandonDeadline = l.loop.Monotonic() + 2*sequencerapi.LongPollTimeout
		l.longPolls.Wait(func() bool {
			return !l.IsActive() || !l.certifier.certifyTask.IsRunning() && !l.landmarks.needsLandmark()
		}, func(bool) {
			if !l.IsActive() { // It may have halted.
				reply(nil, l.newNotLeaderError())
				return
			}
			move(true)
		})
		l.advance()
		return
	}
	l.drainDeadline = l.loop.Monotonic() + 2*sequencerapi.LongPollTimeout
	l.longPolls.Wait(func() bool { return !l.IsActive() || l.runs.proposedEntryCount == 0 && l.state.IsComplete() }, move)
	l.advance()
}
